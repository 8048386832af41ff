//! How sources and sinks are doing: their system tables for the cluster, and the metrics of one node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::{Catalog, KafkaOptions, Offset, Offsets, Sink, Source};
use tidemark_cluster::requests;
use tidemark_node::{ListSinks, ListSources, TextRow};
use tidemark_storage::SourceOffsets;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use crate::Connectors;
use crate::stopped::check_not_stopped;

/// A failure that a change of leader explains is shown only once it has lasted this long.
const GRACE: Duration = Duration::from_secs(15);
/// The pause after a failure is a quarter of how long it has lasted, within these bounds.
const PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(5));
/// How long `system.sources` waits for a node, and for the brokers.
const PATIENCE: Duration = Duration::from_secs(5);

/// The last failure of a task, and since when it has not succeeded.
#[derive(Default)]
pub struct Health(Mutex<Option<(Error, Instant)>>);

#[derive(Default)]
pub struct Counts {
    pub records: AtomicU64,
    pub rejects: AtomicU64,
    pub sent_records: AtomicU64,
}

/// Of the partitions that one node reads, and the sinks that it runs.
pub struct Totals {
    pub records: u64,
    pub rejects: u64,
    pub lag_records: u64,
    pub failed_sources: usize,
    pub sent_records: u64,
    pub failed_sinks: usize,
}

#[derive(Serialize, Deserialize)]
struct AskProgress;

#[derive(Serialize, Deserialize)]
struct Progress {
    offsets: Vec<SourceOffsets>,
    errors: BTreeMap<RelationId, Error>,
    /// By id, each with the epoch that it has sent.
    sinks: BTreeMap<u64, (u64, Option<Error>)>,
}

requests! {
    AskProgress => Progress, 651, Control;
}

impl Health {
    pub fn succeed(&self) {
        *self.0.lock() = None;
    }

    /// Returns how long to wait before the next try.
    pub fn fail(&self, name: &str, error: Error) -> Duration {
        let mut last = self.0.lock();
        if last.as_ref().is_none_or(|(last, _)| last.code != error.code) {
            tracing::warn!(name, %error, "the exchange with Kafka has failed, and is tried again");
        }
        let since = last.as_ref().map_or_else(Instant::now, |(_, since)| *since);
        *last = Some((error, since));
        (since.elapsed() / 4).clamp(PAUSE.0, PAUSE.1)
    }

    pub fn error(&self) -> Option<Error> {
        let (error, since) = self.0.lock().clone()?;
        let is_passing = matches!(error.code, Code::RETRY | Code::OUTCOME_UNKNOWN);
        (!is_passing || since.elapsed() > GRACE).then_some(error)
    }
}

impl Connectors {
    pub fn totals(&self) -> Totals {
        let running = self.running.lock();
        Totals {
            records: self.counts.records.load(Relaxed),
            rejects: self.counts.rejects.load(Relaxed),
            lag_records: running.values().map(|it| it.context.seen.lock().1).sum(),
            sent_records: self.counts.sent_records.load(Relaxed),
            failed_sinks: self.sinks.lock().values().filter_map(|it| it.1.health.error()).count(),
            failed_sources: running.values().filter_map(|it| it.error()).count(),
        }
    }

    pub(crate) fn serve_status(self: &Arc<Self>) {
        let (net, clients) = (self.node.net(), Handle::current());
        net.serve_with(self, |own, _, AskProgress| async move { Ok(own.progress()) });
        net.serve_with(self, |own, _, ListSinks| own.list_sinks());
        // A panic of the brokers' client must not be on a thread that it would stop the node from.
        net.serve_with(self, move |own, _, ListSources| {
            let listing = clients.spawn(own.list());
            async move { listing.await.map_err(Error::internal)? }
        });
    }

    fn progress(&self) -> Progress {
        let offsets = self.node.offsets();
        let errors =
            self.running.lock().iter().filter_map(|(id, it)| Some((*id, it.error()?))).collect();
        let sinks = self.sinks.lock();
        let sinks = sinks
            .values()
            .map(|(it, task)| (it.sink.id, (it.sent.load(Relaxed), task.health.error())));
        Progress { offsets, errors, sinks: sinks.collect() }
    }

    /// That of each node that answers.
    async fn all_progress(&self) -> Vec<Progress> {
        let ask = |node| timeout(PATIENCE, self.node.net().call(node, AskProgress));
        join_all(self.node.live_nodes().into_iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .flatten()
            .collect()
    }

    async fn list_sinks(self: Arc<Self>) -> Result<Vec<TextRow>> {
        let snapshot = self.node.snapshot(&[]).await?;
        let sinks = &snapshot.catalog.sinks;
        let nodes = if sinks.is_empty() { Vec::new() } else { self.all_progress().await };
        let row = |sink: &Arc<Sink>| {
            let reports = || nodes.iter().filter_map(|node| node.sinks.get(&sink.id));
            let sent = reports().map(|it| it.0).max().filter(|epoch| *epoch > 0);
            let error = reports().find_map(|it| it.1.as_ref());
            [
                Some(sink.name.clone()),
                Some(if sink.is_suspended { "suspended".into() } else { state(error) }),
                sent.map(|epoch| snapshot.epoch.0.saturating_sub(epoch).to_string()),
                error.map(Error::to_string),
                Some(sink.view.clone()),
                sent.map(|epoch| epoch.to_string()),
                Some(shown(&sink.options)),
            ]
        };
        Ok(sinks.values().map(row).collect())
    }

    /// The brokers are asked first, so a lag of 0 means that all earlier records are saved.
    async fn list(self: Arc<Self>) -> Result<Vec<TextRow>> {
        let catalog = self.node.catalog().await?;
        if catalog.sources.is_empty() {
            return Ok(Vec::new());
        }
        let ends = join_all(catalog.sources.values().map(|it| self.ends(&catalog, it))).await;
        let nodes = self.all_progress().await;
        catalog
            .sources
            .values()
            .zip(ends)
            .map(|(it, ends)| row(&catalog, it, ends, &nodes))
            .collect()
    }

    async fn ends(&self, catalog: &Catalog, source: &Arc<Source>) -> Result<Offsets> {
        // A stopped source has no lag, since 0 would say that all its records are saved.
        check_not_stopped(catalog, source)?;
        let known = self.running.lock().get(&source.id).map(|it| it.context.clone());
        let known = known.filter(|it| it.source == *source);
        let context = known.unwrap_or_else(|| self.context_for(source));
        let ask = async {
            let topic = context.topic().await?;
            topic.ends(0..topic.partitions(source.topic_id).await?).await
        };
        let silent = |_| Code::IO_ERROR.error("Kafka: the brokers do not answer");
        timeout(PATIENCE, ask).await.map_err(silent)?
    }
}

fn row(
    catalog: &Catalog,
    source: &Source,
    ends: Result<Offsets>,
    nodes: &[Progress],
) -> Result<TextRow> {
    let mut reached = source.clone();
    let replicas = nodes.iter().flat_map(|node| &node.offsets);
    replicas.filter_map(|it| it.get(&source.id)).for_each(|saved| reached.skip_to(saved));
    let lag = |(partition, end): (&u32, &Offset)| {
        end.next.saturating_sub(source.offset(*partition, &reached.starts).next)
    };
    let error =
        ends.as_ref().err().or_else(|| nodes.iter().find_map(|it| it.errors.get(&source.id)));
    Ok([
        Some(source.name.clone()),
        Some(state(error)),
        ends.as_ref().ok().map(|ends| ends.iter().map(lag).sum::<u64>().to_string()),
        error.map(Error::to_string),
        Some(catalog.get(source.table)?.name.clone()),
        Some(
            reached
                .starts
                .iter()
                .map(|(partition, at)| format!("{partition}:{}", at.next))
                .join(","),
        ),
        Some(shown(&source.options)),
    ])
}

fn state(error: Option<&Error>) -> String {
    if error.is_some() { "failed" } else { "running" }.into()
}

fn shown(options: &KafkaOptions) -> String {
    let public = options.without_secrets().0.into_iter();
    public.map(|(name, value)| format!("{name} = '{}'", value.replace('\'', "''"))).join(", ")
}
