//! A sample of the analysts' answers, against the queries over the writes in their epochs.

use std::sync::Arc;
use std::time::Duration;

use super::expected::{ROUNDED_OFTEN, compare_in_order};
use super::written::Written;
use super::{PATIENCE, READ_LIMIT, halvard, meters};
use crate::client::Failure;
use crate::clock::{self, Micros};
use crate::load::{Asked, Load, ask};
use crate::workload::{Purpose, Workload, random};

/// How many answers to each query are checked, and how many are tried to find them.
const ANSWERS_PER_QUERY: usize = 2;
const TRIES_PER_QUERY: usize = 8;
/// A point read's check makes only one producer's rows again, so there can be so many times as many.
const POINT_FACTOR: usize = 10;

/// Asks each query once more, untimed, so that even a short run checks them all.
pub async fn closing_round(load: &Load) -> Vec<Asked> {
    let bench = &load.bench;
    let mut client = bench.nodes.client(0, READ_LIMIT);
    let mut rng = random(bench.settings.seed, Purpose::Analyst, &[]);
    let mut round = Vec::new();
    for &query in &bench.queries {
        let question = bench.workload.question(&mut rng, query, load.start, load.end - load.start);
        let deadline = clock::now() + PATIENCE.as_micros() as Micros;
        let mut asked = ask(bench, &mut client, question).await;
        while asked.answer.as_ref().is_err_and(Failure::is_transient) && clock::now() < deadline {
            tokio::time::sleep(Duration::from_secs(1)).await;
            asked = ask(bench, &mut client, question).await;
        }
        if let Err(failure) = &asked.answer {
            bench.note_problem(format!("{question:?} fails on an idle cluster: {failure}"));
        }
        round.push(asked);
    }
    round
}

/// Checks the first share's choice of `asked`, the last first, and counts them.
pub async fn sample(load: &Arc<Load>, asked: &[Asked]) -> anyhow::Result<usize> {
    let (team, mut total) = (&load.bench.team, 0);
    for (query, traits) in load.bench.workload.queries().iter().enumerate() {
        let factor = if traits.weight == 0 { POINT_FACTOR } else { 1 };
        let answered = asked.iter().rev().filter(|a| a.question.query == query && a.answer.is_ok());
        let (mut candidates, mut checked) = (answered.take(TRIES_PER_QUERY * factor), 0);
        loop {
            let next = candidates.next().filter(|_| checked < ANSWERS_PER_QUERY * factor).cloned();
            let Some(asked) = team.announce(async { Ok(next) }).await? else { break };
            checked += usize::from(check(load, asked).await?);
        }
        total += checked;
    }
    Ok(total)
}

/// Tells the first share whether the right answer was certain.
async fn check(load: &Arc<Load>, asked: Asked) -> anyhow::Result<bool> {
    let Asked { question, finished, answer: Ok((table, epoch)), .. } = asked else {
        return Ok(false);
    };
    let Some(written) = Written::at(load, epoch, finished).await? else { return Ok(false) };
    let expected = match &load.bench.workload {
        Workload::Halvard(it) => halvard::answer(&load.bench.team, it, written, question).await?,
        Workload::Meters(it) => meters::answer(&load.bench.team, it, written, question).await?,
    };
    let Some(expected) = expected else { return Ok(false) };
    if let Err(difference) = compare_in_order(&expected, &table.rows, ROUNDED_OFTEN) {
        load.bench.note_wrong(format!("{question:?} at epoch {epoch} {difference}"));
    }
    Ok(true)
}
