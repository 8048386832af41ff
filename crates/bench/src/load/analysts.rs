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
use crate::clock::{self, MINUTE, Micros, SECOND};
use crate::workload::{DISTRICTS, Purpose, Query, Question, SUBSTATIONS, random};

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
        let query =
            *Query::ALL.choose_weighted(&mut rng, |query| query.class().1).expect("weights");
        let asked = ask(bench, &mut client, question(&mut rng, query, asks_at)).await;
        asks_at = after(asked.finished, rng.sample(Exp1));
        load.asked.lock().push(asked);
    }
}

/// The query about a random substation and district, over its period up to `to`.
pub fn question(rng: &mut impl Rng, query: Query, to: Micros) -> Question {
    Question {
        query,
        substation: rng.random_range(1..=SUBSTATIONS),
        district: rng.random_range(1..=DISTRICTS),
        from: to - query.class().2 * MINUTE,
        to,
    }
}

pub async fn ask(bench: &Bench, client: &mut Client, question: Question) -> Asked {
    let (from, to) = (clock::date_time(question.from), clock::date_time(question.to));
    let parameters = [
        (&question.substation as _, Type::INT4),
        (&question.district as _, Type::INT4),
        (&from as _, Type::TIMESTAMPTZ),
        (&to as _, Type::TIMESTAMPTZ),
    ];
    let began = clock::now();
    let answer = bench.read(client, &question.query.sql(), &parameters).await;
    if let Err(failure) = &answer {
        bench.note_failure("analyst", failure);
    }
    Asked { question, began, finished: clock::now(), answer }
}
