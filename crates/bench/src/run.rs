//! One run, from an empty cluster to its report.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use tokio::task::{JoinSet, spawn_blocking};

use crate::args::Settings;
use crate::check::{self, Checked};
use crate::client::{Client, Copy, Execute, Failure, Nodes};
use crate::clock::{self, Micros};
use crate::cluster::Node;
use crate::fault;
use crate::load::{self, Bench, Load};
use crate::measure::{Meter, Report, Source, stored_bytes_per_row};
use crate::progress::Progress;
use crate::workload;

const STATEMENT_LIMIT: Duration = Duration::from_secs(60);
/// For the progress display, which must move on from a frozen node.
const GLANCE_LIMIT: Duration = Duration::from_secs(2);
/// How long a step before or after the load is retried.
const PATIENCE: Duration = Duration::from_secs(90);

/// The cluster to run on.
pub struct Target {
    pub urls: Vec<String>,
    /// The Flight address that goes with each of `urls`, if they are known.
    pub flight: Vec<String>,
    pub meters: Vec<Source>,
    /// The nodes, if the benchmark started them.
    pub local: Vec<Node>,
}

impl Target {
    pub fn local(nodes: Vec<Node>) -> Self {
        Self {
            urls: nodes.iter().map(|node| node.sql.clone()).collect(),
            flight: nodes.iter().map(|node| node.flight.clone()).collect(),
            meters: nodes
                .iter()
                .map(|node| Source::Process { pid: node.pid, argv: node.argv.clone() })
                .collect(),
            local: nodes,
        }
    }
}

pub async fn run(
    settings: Settings,
    target: Target,
    mut progress: Progress,
) -> anyhow::Result<Report> {
    let bench =
        Arc::new(Bench::new(settings, Nodes::parse(&target.urls)?.with_flight(&target.flight)));
    let mut client = bench.nodes.client(0, STATEMENT_LIMIT);
    progress.say("Creating the tables and views.");
    let views = create(&bench, &mut client).await?;
    if bench.settings.preload_s > 0 {
        progress.say("Loading the history.");
    }
    let history = load::preload(&bench).await?;
    client.insist(&Execute("FLUSH"), PATIENCE).await.context("FLUSH before the load")?;

    progress.say(&format!(
        "Streaming readings into {} views for {} s.\n",
        views.len(),
        bench.settings.seconds
    ));
    let load = Load::new(bench.clone(), history, &views);
    let clients = load.spawn();
    clock::sleep_until(load.start).await;
    let meter = Meter::start(target.meters);
    let deal = async {
        let dealt = fault::deal(load.clone(), bench.settings.fault?, target.local.clone()).await;
        dealt.map_err(|error| bench.note_problem(format!("during the fault: {error:#}"))).ok()
    };
    let (drained, dealt) = tokio::join!(watch(&load, clients, &mut progress), deal);
    let flushed = client.insist(&Execute("FLUSH"), PATIENCE).await.context("FLUSH after the load");
    tokio::time::sleep(Duration::from_millis(bench.settings.linger_ms)).await;
    let usage = meter.finish().await;

    progress.say("\nChecking the views against the input.");
    let checked = async {
        load.fetch_epochs(&mut client, PATIENCE).await.context("reading the epochs")?;
        flushed?;
        check::all(&load).await
    };
    let checked = checked.await.unwrap_or_else(|error| {
        bench.note_problem(format!("{error:#}"));
        Checked::default()
    });
    let dirs = target.local.into_iter().map(|node| node.dir).collect();
    let report =
        move || Report::new(&load, drained, dealt, checked, usage, stored_bytes_per_row(dirs));
    Ok(spawn_blocking(report).await?)
}

/// Creates the tables and the views, and fills the keyed tables. Returns the views that exist.
async fn create(bench: &Bench, client: &mut Client) -> anyhow::Result<Vec<String>> {
    client.connect().await.context("connecting to the first node")?;
    if let Some(interval_ms) = bench.settings.epoch_interval_ms {
        let sql = format!("ALTER SYSTEM SET epoch_interval = '{interval_ms}ms'");
        client.insist(&Execute(&sql), PATIENCE).await.context(sql.clone())?;
    }
    for table in workload::tables() {
        match define(client, &table).await {
            Err(failure) if failure.has_code("42P07") => {
                bail!("the cluster already has the workload's tables; use a new one ({failure})")
            }
            result => result.context("creating a table")?,
        }
    }
    let mut views = Vec::new();
    for (name, sql) in workload::chosen_views(&bench.settings) {
        match define(client, &sql).await {
            Ok(()) => views.push(name),
            Err(failure) if failure.is_transient() => bail!("creating {name}: {failure}"),
            Err(failure) => bench.note_problem(format!("the view {name} was refused: {failure}")),
        }
    }
    for (sql, csv) in bench.workload.grid.copies() {
        client.insist(&Copy(&sql, csv.into()), PATIENCE).await.context(sql)?;
    }
    Ok(views)
}

/// Runs a CREATE. If a try is cut short and the next finds the relation there, the first made it.
async fn define(client: &mut Client, sql: &str) -> Result<(), Failure> {
    match client.attempt(&Execute(sql)).await {
        Err(failure) if failure.is_transient() => {
            match client.insist(&Execute(sql), PATIENCE).await {
                Err(failure) if failure.has_code("42P07") => Ok(()),
                result => result,
            }
        }
        result => result,
    }
}

/// Follows the epochs and shows progress until all clients have ended, and says when that was.
async fn watch(load: &Load, clients: JoinSet<()>, progress: &mut Progress) -> Micros {
    let mut client = load.bench.nodes.client(0, GLANCE_LIMIT);
    let mut ended = std::pin::pin!(clients.join_all());
    let mut tick = load.start;
    loop {
        tick = (tick + progress.interval()).max(clock::now());
        tokio::select! {
            biased;
            () = clock::sleep_until(tick), if tick <= load.end => {}
            _ = &mut ended => return clock::now(),
        }
        // Pins are listed for ten minutes, so a later turn makes up for one that fails.
        let has_pins = load.fetch_epochs(&mut client, GLANCE_LIMIT / 4).await.is_ok();
        progress.show(load, &mut client, tick, has_pins).await;
    }
}
