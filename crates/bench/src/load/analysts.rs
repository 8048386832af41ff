//! Analysts: each thinks, asks one query, and waits for its answer. A failed query is not retried.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use tokio_postgres::types::Type;

use super::{Bench, Load};
use crate::client::{Client, Failure, Table};
use crate::clock::{self, Micros, SECOND};
use crate::workload::{Purpose, Question, random};

const LIMIT: Duration = Duration::from_secs(120);

#[derive(Clone, Serialize, Deserialize)]
pub struct Asked {
    pub question: Question,
    pub began: Micros,
    pub finished: Micros,
    /// The result and its epoch.
    pub answer: Result<(Table, u64), Failure>,
}

impl Asked {
    pub fn epoch(&self) -> Option<u64> {
        self.answer.as_ref().ok().map(|(_, epoch)| *epoch)
    }
}

pub(super) async fn run(load: Arc<Load>, number: u32) {
    let bench = &load.bench;
    let mut client = bench.reader(number as usize, LIMIT);
    let mut rng = random(bench.settings.seed, Purpose::Analyst, &[number.into()]);
    let think = f64::from(bench.settings.think_s) * SECOND as f64;
    let after = |time: Micros, think_times: f64| time + (think_times * think) as Micros;
    // The first queries are spread evenly, so that a short run with few analysts has some.
    let turn = (f64::from(number) + 0.5) / f64::from(bench.settings.analysts);
    let mut asks_at = after(load.start, turn);
    while asks_at < load.end {
        clock::sleep_until(asks_at).await;
        let weight = |query: &usize| bench.workload.queries()[*query].weight;
        let query = *bench.queries.choose_weighted(&mut rng, weight).expect("weights");
        let question = bench.workload.question(&mut rng, query, load.start, asks_at - load.start);
        let asked = ask(bench, &mut client, question).await;
        asks_at = after(asked.finished, rng.sample(Exp1));
        load.asked.lock().push(asked);
    }
}

pub async fn ask(bench: &Bench, client: &mut Client, question: Question) -> Asked {
    let (from, to) = (clock::date_time(question.from), clock::date_time(question.to));
    let parameters = [
        (&question.key as _, Type::INT4),
        (&question.group as _, Type::INT4),
        (&from as _, Type::TIMESTAMPTZ),
        (&to as _, Type::TIMESTAMPTZ),
    ];
    let (query, began) = (&bench.workload.queries()[question.query], clock::now());
    let answer = bench.read(client, &query.sql, &parameters).await;
    if let Err(failure) = &answer {
        bench.note_failure(if query.weight > 0 { "analyst" } else { "point read" }, failure);
    }
    Asked { question, began, finished: clock::now(), answer }
}
