//! How the sources are doing: `system.sources` for the cluster, and the metrics of one node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::{Catalog, KafkaOptions, Offsets, Source};
use tidemark_cluster::requests;
use tidemark_node::{ListSources, SourceRow};
use tidemark_storage::SourceOffsets;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use crate::Sources;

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
}

/// Of the partitions that one node reads.
pub struct Totals {
    pub records: u64,
    pub rejects: u64,
    pub lag_records: u64,
    pub failed_sources: usize,
}

#[derive(Serialize, Deserialize)]
struct AskProgress;

#[derive(Serialize, Deserialize)]
struct Progress {
    offsets: Vec<SourceOffsets>,
    errors: BTreeMap<RelationId, Error>,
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

impl Sources {
    pub fn totals(&self) -> Totals {
        let running = self.running.lock();
        Totals {
            records: self.counts.records.load(Relaxed),
            rejects: self.counts.rejects.load(Relaxed),
            lag_records: running.values().map(|it| it.context.seen.lock().1).sum(),
            failed_sources: running.values().filter_map(|it| it.error()).count(),
        }
    }

    pub(crate) fn serve_status(self: &Arc<Self>) {
        let (net, clients) = (self.node.net(), Handle::current());
        net.serve_with(self, |sources, _, AskProgress| async move { Ok(sources.progress()) });
        // A panic of the brokers' client must not be on a thread that it would stop the node from.
        net.serve_with(self, move |sources, _, ListSources| {
            let listing = clients.spawn(sources.list());
            async move { listing.await.map_err(Error::internal)? }
        });
    }

    fn progress(&self) -> Progress {
        let offsets = self.node.offsets();
        let errors =
            self.running.lock().iter().filter_map(|(id, it)| Some((*id, it.error()?))).collect();
        Progress { offsets, errors }
    }

    /// The brokers are asked first, so a lag of 0 means that all earlier records are saved.
    async fn list(self: Arc<Self>) -> Result<Vec<SourceRow>> {
        let catalog = self.node.catalog().await?;
        if catalog.sources.is_empty() {
            return Ok(Vec::new());
        }
        let ends = join_all(catalog.sources.values().map(|source| self.ends(source))).await;
        let ask = |node| timeout(PATIENCE, self.node.net().call(node, AskProgress));
        let nodes = join_all(self.node.live_nodes().into_iter().map(ask)).await;
        let nodes = nodes.into_iter().flatten().flatten().collect_vec();
        catalog
            .sources
            .values()
            .zip(ends)
            .map(|(it, ends)| row(&catalog, it, ends, &nodes))
            .collect()
    }

    async fn ends(&self, source: &Arc<Source>) -> Result<Offsets> {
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
) -> Result<SourceRow> {
    let mut reached = source.clone();
    let replicas = nodes.iter().flat_map(|node| &node.offsets);
    replicas.filter_map(|it| it.get(&source.id)).for_each(|saved| reached.skip_to(saved));
    let lag = |(partition, end): (&u32, &u64)| {
        end.saturating_sub(source.next_offset(*partition, &reached.starts))
    };
    let error =
        ends.as_ref().err().or_else(|| nodes.iter().find_map(|it| it.errors.get(&source.id)));
    Ok(SourceRow {
        name: source.name.clone(),
        state: if error.is_some() { "failed" } else { "running" }.into(),
        lag_records: ends.as_ref().ok().map(|ends| ends.iter().map(lag).sum()),
        error: error.map(|error| error.message.clone()),
        table: catalog.get(source.table)?.name.clone(),
        offsets: reached.starts.iter().map(|(partition, at)| format!("{partition}:{at}")).join(","),
        options: shown(&source.options),
    })
}

fn shown(options: &KafkaOptions) -> String {
    let public = options.without_secrets().0.into_iter();
    public.map(|(name, value)| format!("{name} = '{}'", value.replace('\'', "''"))).join(", ")
}
