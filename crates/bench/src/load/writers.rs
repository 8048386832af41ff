//! Producers: each sends its lane's writes when they are due, named, until they are saved.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::task::JoinSet;

use super::ledger::{Content, Entry, Lane, Ledger};
use super::{Bench, FIRST_LIMIT, Load};
use crate::args::Writer;
use crate::client::{Client, Failure, Place, RETRY_PAUSE, Request, Write};
use crate::clock::{self, MINUTE, Micros, SECOND};
use crate::flight::Ingest;
use crate::workload::{COPY_READINGS, encode_columns, encode_copy};

/// A row counts as saved in time up to this long after it was due.
pub const SAVE_WITHIN: Micros = 10 * SECOND;
/// How long a write that was begun is still tried once it is too late to count. The views cannot be
/// checked while a write is in doubt.
const SETTLE_WITHIN: Micros = MINUTE;
/// A statement is acknowledged only when its epoch commits, and a retry would make it look later
/// than it was. So it is left to the probe to notice a frozen node.
const STATEMENT_LIMIT: Duration = Duration::from_secs(10);

pub(super) async fn run(load: Arc<Load>, number: usize) {
    let (bench, lane) = (&load.bench, &load.ledger.lanes[number]);
    let has_rows = lane.entries.iter().any(|entry| entry.rows() > 0);
    let mut client =
        bench.nodes.client(number, if has_rows { FIRST_LIMIT } else { STATEMENT_LIMIT });
    if !lane.entries.is_empty() {
        // A failure here is met again, and counted, by the first write.
        _ = client.connect().await;
    }
    let too_late = load.end + SAVE_WITHIN;
    for (index, entry) in lane.entries.iter().enumerate() {
        clock::sleep_until(entry.due).await;
        if clock::now() > too_late {
            return;
        }
        if let Err(failure) = save(bench, &mut client, lane, index, too_late + SETTLE_WITHIN).await
        {
            bench.note_problem(format!("a write was not saved: {failure}"));
        }
    }
}

/// Sends the history as fast as the cluster takes it.
pub async fn preload(bench: &Arc<Bench>) -> anyhow::Result<Ledger> {
    let history = Arc::new(Ledger::history(bench, clock::now()));
    let mut writers = JoinSet::new();
    for number in 0..history.lanes.len() {
        let (bench, history) = (bench.clone(), history.clone());
        writers.spawn(async move {
            let (mut client, lane) =
                (bench.nodes.client(number, FIRST_LIMIT), &history.lanes[number]);
            for index in 0..lane.entries.len() {
                save(&bench, &mut client, lane, index, clock::now() + SETTLE_WITHIN).await?;
            }
            anyhow::Ok(())
        });
    }
    while let Some(result) = writers.join_next().await {
        result?.context("preloading")?;
    }
    Arc::into_inner(history).context("the writers have ended")
}

async fn save(
    bench: &Bench,
    client: &mut Client,
    lane: &Lane,
    index: usize,
    give_up: Micros,
) -> Result<(), Failure> {
    let entry: &Entry = &lane.entries[index];
    let name = &format!("{}:{}", lane.producer, lane.first_name + index as i64);
    let write = match &entry.content {
        Content::Readings(batch) if bench.settings.writer == Writer::Flight => {
            let rows = encode_columns(bench.workload.generator.rows(batch));
            let write = Ingest { name, table: "readings", rows };
            return insist(bench, client, entry, &write, give_up).await;
        }
        Content::Readings(batch) => {
            let data = encode_copy(bench.workload.generator.rows(batch));
            Write { name, sql: COPY_READINGS, data: Some(data) }
        }
        Content::Statement(change) => Write { name, sql: &change.sql(), data: None },
    };
    insist(bench, client, entry, &write, give_up).await
}

async fn insist(
    bench: &Bench,
    client: &mut Client,
    entry: &Entry,
    write: &impl Request<Reply = Place>,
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
        if failure.leaves_doubt() {
            entry.doubt();
        }
        if !failure.is_transient() || clock::now() > give_up {
            return Err(failure);
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
