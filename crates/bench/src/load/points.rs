//! Point reads: customers' pages, which each ask a view about one random key.
//!
//! They are due at an even rate, and a read's time counts from then. A failed one is not retried.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::{Asked, FIRST_LIMIT, Load, ask};
use crate::clock::{self, Micros, SECOND};
use crate::measure::Spread;
use crate::workload::{Purpose, random};

/// A connection has so many reads a second.
const READS_PER_READER_S: u32 = 10;
/// The reads keep about so many answers in all, for the check.
const KEPT_ANSWERS: u64 = 60;

#[derive(Default, Serialize, Deserialize)]
pub struct Points {
    /// Of the reads that were answered.
    pub times: Spread,
    /// Those that failed, or whose turn had not come when the load ended.
    pub unanswered: u64,
    pub kept: Vec<Asked>,
}

impl Points {
    pub fn merge(&mut self, other: Self) {
        self.times.merge(&other.times);
        self.unanswered += other.unanswered;
        self.kept.extend(other.kept);
    }
}

pub(super) fn readers(reads_per_s: u32) -> u32 {
    reads_per_s.div_ceil(READS_PER_READER_S)
}

pub(super) async fn run(load: Arc<Load>, reader: u32) {
    let (bench, mut own) = (&load.bench, Points::default());
    let (rate, queries) = (bench.settings.point_reads_per_s, bench.workload.queries());
    let mut client = bench.reader(reader as usize, FIRST_LIMIT);
    let mut rng = random(bench.settings.seed, Purpose::PointReads, &[reader.into()]);
    // A failure here is met again, and counted, by the first read.
    _ = client.connect().await;
    let all = u64::from(rate) * u64::from(bench.settings.seconds);
    for number in (reader.into()..all).step_by(readers(rate) as usize) {
        let offset = number as Micros * SECOND / Micros::from(rate);
        clock::sleep_until(load.start + offset).await;
        if clock::now() > load.end + SECOND {
            own.unanswered += 1;
            continue;
        }
        let query = bench.queries.iter().filter(|at| queries[**at].weight == 0).choose(&mut rng);
        let Some(&query) = query else { break };
        let question = bench.workload.question(&mut rng, query, load.start, offset);
        let asked = ask(bench, &mut client, question).await;
        if asked.answer.is_err() {
            own.unanswered += 1;
            continue;
        }
        own.times.add_coarse(asked.finished - load.start - offset);
        if number % all.div_ceil(KEPT_ANSWERS) == 0 {
            own.kept.push(asked);
        }
    }
    load.points.lock().merge(own);
}
