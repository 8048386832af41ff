//! The course of a run: set up, load and faults, then the last reads that the checker rests on.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use fastrand::Rng;
use tokio::task::JoinSet;

use crate::cluster::Cluster;
use crate::connection::{Connection, Shared, epoch_of};
use crate::faults::{Fault, Injector};
use crate::record::{Action, Failure, Placed, Recorder, When};
use crate::schema::{self, Shape, Source, Write};
use crate::summary::Report;
use crate::workload::{Client, Role, list_epochs};
use crate::writing::Style;

/// How long the cluster gets for anything that it must do. It catches a hang, not a slow machine.
pub const PATIENCE: Duration = Duration::from_secs(90);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
const SENTINELS_PER_NODE: usize = 2;
/// In a large cluster, only so many nodes have sentinels, and give every last answer.
const MOST_WATCHED_NODES: usize = 8;
const LOADERS: u32 = 2;

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Decides what each client sends, and the faults. Their timing is not repeatable.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The least length of the load.
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// How many clients append, and how many update, correct, subscribe and read. Half as many define,
    /// and a quarter run a large join.
    #[arg(long, default_value_t = 4)]
    pub clients: u16,
    /// Rows a second of background COPY.
    #[arg(long, default_value_t = 50_000)]
    pub bulk_rate: u32,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Local {
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    /// Each node's `--memory`.
    #[arg(long, default_value = "1GiB")]
    pub memory: String,
    /// Faults to inject, in this order and again until the time is up [default: drawn from all].
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Fault>,
}

/// Loads a running cluster, whose faults are someone else's to inject. The record goes in `dir`.
pub async fn drive(urls: Vec<String>, dir: &Path, load: &Load) -> anyhow::Result<Report> {
    std::fs::create_dir_all(dir)?;
    let shared = Shared::new(Recorder::create(&record_path(dir))?, urls);
    let wait = async {
        tokio::time::sleep(Duration::from_secs(load.seconds)).await;
        Ok(())
    };
    conduct(&shared, load, wait).await?;
    judge(&shared, dir)
}

/// Starts a cluster in `dir`, which must hold none yet, and loads it under faults.
pub async fn run_local(
    binary: &Path,
    dir: &Path,
    load: &Load,
    local: &Local,
) -> anyhow::Result<Report> {
    let mut cluster = Cluster::start(binary, &dir.join("cluster"), local).await?;
    let shared = Shared::new(Recorder::create(&record_path(dir))?, cluster.urls());
    let mut injector = Injector::new(&shared, &mut cluster, Rng::with_seed(!load.seed));
    conduct(&shared, load, injector.run(&local.faults, Duration::from_secs(load.seconds))).await?;
    // A node that has died by itself fails a demand, which the record then holds.
    let _ = injector.demand_no_exit().await;
    drop(cluster);
    judge(&shared, dir)
}

fn record_path(dir: &Path) -> PathBuf {
    dir.join("record.jsonl")
}

fn judge(shared: &Shared, dir: &Path) -> anyhow::Result<Report> {
    shared.recorder.flush()?;
    Ok(Report::of(&crate::record::load(&record_path(dir))?))
}

async fn conduct(
    shared: &Arc<Shared>,
    load: &Load,
    faults: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let first_epoch = set_up(shared).await?;
    let mut clients = spawn_clients(shared, load, first_epoch);
    let faults = faults.await;
    shared.is_stopping.store(true, Ordering::Relaxed);
    while let Some(result) = clients.join_next().await {
        result.context("a client failed")?;
    }
    let start_us = shared.recorder.now_us();
    let outcome = faults.and(conclude(shared, first_epoch).await).map_err(|e| format!("{e:#}"));
    shared.recorder.push(start_us, 0, 0, Action::Demand("the run ends".into(), outcome));
    Ok(())
}

async fn set_up(shared: &Arc<Shared>) -> anyhow::Result<i64> {
    let attempt = async || {
        let connection = Connection::open(shared, 0, PATIENCE).await?;
        for sql in schema::setup_sql() {
            connection.statement(&sql).await?;
        }
        connection.read(When::Latest, Vec::new()).await
    };
    shared.demand("the tables are set up", PATIENCE, attempt).await
}

fn spawn_clients(shared: &Arc<Shared>, load: &Load, first_epoch: i64) -> JoinSet<()> {
    let nodes = shared.nodes().len();
    let watched = nodes.min(MOST_WATCHED_NODES);
    let of = i64::from(load.clients);
    let mut roles = vec![Role::Sentinel; watched * SENTINELS_PER_NODE];
    roles.extend((0..of).flat_map(|index| {
        [
            Role::Updater { index, of },
            Role::Appender,
            Role::Corrector,
            Role::Subscriber,
            Role::Reader,
        ]
    }));
    roles.extend(vec![Role::Definer; load.clients.div_ceil(2).into()]);
    roles.extend(vec![Role::Analyst; (load.clients / 4).into()]);
    roles.extend([Role::Jotter, Role::Watcher]);
    if load.bulk_rate > 0 {
        roles.extend([Role::Loader { rows_per_s: load.bulk_rate / LOADERS }; LOADERS as usize]);
    }
    let mut random = Rng::with_seed(load.seed);
    let spawn = |(index, role)| {
        let node =
            if matches!(role, Role::Sentinel) { index % watched } else { random.usize(..nodes) };
        Client::new(shared, role, node, random.fork(), first_epoch).run()
    };
    roles.into_iter().enumerate().map(spawn).collect()
}

/// Demands that a node takes a write, flushes every region and answers from a view.
pub async fn demand_service(shared: &Arc<Shared>, node: usize, when: &str) -> anyhow::Result<()> {
    let attempt = async || {
        let connection = Connection::open(shared, node, PROBE_TIMEOUT).await?;
        let write = Write { id: shared.next_id(), rows: [1, 1, 0], ..Write::default() };
        connection.write(&write, Style::Plain).await?;
        connection.flush().await?;
        connection.read(When::Latest, vec![Source::view(Shape::ByKey)]).await.map(drop)
    };
    shared.demand(&format!("a node serves {when}"), PATIENCE, attempt).await
}

/// Reads everything on every watched node, then takes the census, whose epoch is thus the last one read.
async fn conclude(shared: &Arc<Shared>, first_epoch: i64) -> anyhow::Result<()> {
    let nodes = shared.nodes();
    for &node in nodes.iter().step_by(nodes.len().div_ceil(MOST_WATCHED_NODES)) {
        demand_service(shared, node, "after the faults").await?;
        let attempt = async || {
            let connection = Connection::open(shared, node, PATIENCE).await?;
            connection.read(When::Latest, Shape::VIEWED.map(Source::view).into()).await?;
            for shape in Shape::VIEWED.into_iter().chain(Shape::SCANS) {
                connection.read(When::Latest, vec![Source::query(shape)]).await?;
            }
            Ok(())
        };
        shared.demand("a node answers every query", PATIENCE, attempt).await?;
    }
    let attempt = async || {
        let connection = Connection::open(shared, nodes[0], PATIENCE).await?;
        connection.observe(&schema::census_sql(), census).await?;
        list_epochs(&connection, first_epoch).await.map(drop)
    };
    shared.demand("the streams and pins are listed", PATIENCE, attempt).await
}

fn census(rows: Vec<[i64; 6]>) -> Result<Action, Failure> {
    let placed = |&[stream, write, region, position, count, sum]: &[i64; 6]| {
        let stream = usize::try_from(stream).ok()?;
        Some(Placed { stream, write: write as u64, region, position, count, sum })
    };
    Ok(Action::Census(epoch_of(&rows)?, rows.iter().filter_map(placed).collect()))
}
