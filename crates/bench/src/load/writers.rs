//! Producers: each sends its lane's writes when they are due, named, until they are saved.
//!
//! A lane has one write under way at a time, which keeps its order. For a COPY it borrows a
//! connection to its node, so a stalled write holds up no other producer, and there are only as
//! many connections as writes under way.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::ledger::{Content, Entry, Lane, Ledger};
use super::{Bench, FIRST_LIMIT, Load};
use crate::args::Writer;
use crate::client::{Client, Failure, Link, NamedCopy, Pipe, Place, RETRY_PAUSE, Request, Write};
use crate::clock::{self, MINUTE, Micros, SECOND};
use crate::flight::Ingest;
use crate::workload::{Filling, Workload};

/// A row counts as saved in time up to this long after it was due.
pub const SAVE_WITHIN: Micros = 10 * SECOND;
/// How long a write that was begun is still tried once it is too late to count. The views cannot be
/// checked while a write is in doubt.
const SETTLE_WITHIN: Micros = MINUTE;
/// A statement is acknowledged only when its epoch commits, and a retry would make it look later
/// than it was. So it is left to the probe to notice a frozen node.
const STATEMENT_LIMIT: Duration = Duration::from_secs(10);
/// How many producers load their history at once: so many for each node, and in all at least.
const PRELOADERS_PER_NODE: usize = 4;
const MIN_PRELOADERS: usize = 48;
/// How many writes of a share fill the keyed tables at once, and how long each may take.
const FILLERS: usize = 4;
const FILLING_LIMIT: Duration = Duration::from_secs(120);

struct Producer<'a> {
    bench: &'a Bench,
    lane: &'a Lane,
    number: usize,
    copies: Client<Pipe>,
    /// For statements and for Flight.
    own: Client,
}

pub(super) async fn run(load: Arc<Load>, number: usize) {
    let (bench, lane) = (&load.bench, &load.ledger.lanes[number]);
    let mut producer = Producer::new(bench, lane, number);
    if lane
        .entries
        .first()
        .is_some_and(|e| e.rows() == 0 || bench.settings.writer == Writer::Flight)
    {
        // A failure here is met again, and counted, by the first write.
        _ = producer.own.connect().await;
    }
    let too_late = load.end + SAVE_WITHIN;
    for (index, entry) in lane.entries.iter().enumerate() {
        clock::sleep_until(entry.due).await;
        if let Content::Statement(statement) = &entry.content
            && let Some(write) = statement.awaits().and_then(|write| load.ledger.find(write))
        {
            while write.saved.get().is_none() && clock::now() <= too_late {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
        if clock::now() > too_late {
            return;
        }
        match producer.save(index, too_late + SETTLE_WITHIN).await {
            Ok(()) => _ = load.rows_saved.fetch_add(entry.rows(), Ordering::Relaxed),
            Err(failure) => bench.note_problem(format!("a write was not saved: {failure}")),
        }
        if let Some(leader) = entry.saved.get().and_then(|it| load.routes.leader(it.place.region)) {
            producer.copies.prefer(leader);
        }
    }
}

/// Sends this share of the keyed tables' first rows. `now` makes the writes' names new.
pub async fn fill(bench: &Arc<Bench>, now: Micros) -> anyhow::Result<()> {
    let fillings = bench.workload.fillings().into_iter().enumerate();
    let send = |(number, filling): (usize, Filling)| {
        let bench = bench.clone();
        tokio::spawn(async move {
            let name = &format!("filler-{number}:{now}");
            let sql = &format!("COPY {} FROM STDIN (FORMAT csv)", filling.table);
            let write = NamedCopy { name, sql, data: bench.workload.csv(&filling).into() };
            let mut client = bench.nodes.client_over(number, FILLING_LIMIT);
            client.insist(&write, FILLING_LIMIT).await.context(sql.clone())
        })
    };
    let own = fillings.filter(|(number, _)| bench.team.share.owns(*number));
    let mut sent = stream::iter(own).map(send).buffer_unordered(FILLERS);
    while let Some(result) = sent.next().await {
        result??;
    }
    Ok(())
}

/// Sends this share of the history that ends at `end`, as fast as the cluster takes it.
pub async fn preload(bench: &Arc<Bench>, end: Micros) -> anyhow::Result<Ledger> {
    let history = Arc::new(Ledger::history(bench, end));
    let at_once = (PRELOADERS_PER_NODE * bench.nodes.count()).max(MIN_PRELOADERS);
    let (turns, mut writers) = (Arc::new(Semaphore::new(at_once)), JoinSet::new());
    for number in 0..history.lanes.len() {
        let (bench, history, turns) = (bench.clone(), history.clone(), turns.clone());
        writers.spawn(async move {
            let _turn = turns.acquire().await?;
            let mut producer = Producer::new(&bench, &history.lanes[number], number);
            for index in 0..producer.lane.entries.len() {
                producer.save(index, clock::now() + SETTLE_WITHIN).await?;
            }
            anyhow::Ok(())
        });
    }
    while let Some(result) = writers.join_next().await {
        result?.context("preloading")?;
    }
    Arc::into_inner(history).context("the writers have ended")
}

impl<'a> Producer<'a> {
    fn new(bench: &'a Bench, lane: &'a Lane, number: usize) -> Self {
        let has_rows = lane.entries.iter().any(|entry| entry.rows() > 0);
        let own = bench.nodes.client(number, if has_rows { FIRST_LIMIT } else { STATEMENT_LIMIT });
        Self { bench, lane, number, copies: bench.nodes.client_over(number, FIRST_LIMIT), own }
    }

    async fn save(&mut self, index: usize, give_up: Micros) -> Result<(), Failure> {
        let Self { bench, lane, number, copies, own } = self;
        let entry = &lane.entries[index];
        let name =
            &format!("{}:{}", lane.producer, lane.first_name + index as i64 * lane.name_step);
        let (workload, table) = (&bench.workload, bench.workload.stream());
        match &entry.content {
            Content::Readings(batch)
                if let (Some(topic), Workload::Halvard(halvard)) =
                    (bench.topic.get(), workload) =>
            {
                entry.sent.get_or_init(clock::now);
                let place = Box::pin(topic.send(*number, halvard.generator.rows(batch))).await;
                let place = place.map_err(|error| Failure::Silent(format!("Kafka: {error}")));
                place.inspect_err(|it| entry.fail(it)).map(|place| entry.save(clock::now(), place))
            }
            Content::Readings(batch) if bench.settings.writer == Writer::Flight => {
                let write = Ingest { name, table, rows: workload.columns(batch) };
                Box::pin(insist(bench, own, entry, &write, give_up)).await
            }
            Content::Readings(batch) => {
                let sql = &format!("COPY {table} FROM STDIN (FORMAT binary)");
                let write = NamedCopy { name, sql, data: workload.copy(batch) };
                insist(bench, copies, entry, &write, give_up).await
            }
            Content::Statement(change) => {
                let write = Write { name, sql: &change.sql() };
                Box::pin(insist(bench, own, entry, &write, give_up)).await
            }
        }
    }
}

async fn insist<L: Link>(
    bench: &Bench,
    client: &mut Client<L>,
    entry: &Entry,
    write: &impl Request<L, Reply = Place>,
    give_up: Micros,
) -> Result<(), Failure> {
    entry.sent.get_or_init(clock::now);
    loop {
        let failure = match client.attempt(write).await {
            Ok(place) => {
                entry.save(clock::now(), place);
                return Ok(());
            }
            Err(failure) => failure,
        };
        bench.note_failure("writer", &failure);
        entry.fail(&failure);
        if !failure.is_transient() || clock::now() > give_up {
            return Err(failure);
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
