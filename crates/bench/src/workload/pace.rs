//! When each producer writes, and how many rows.
//!
//! A producer whose rows one connection cannot carry has several. It writes that many times as
//! often, and they take its writes in turn.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::args::Settings;
use crate::clock::{Micros, SECOND};

/// One write of readings.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Batch {
    pub producer: u32,
    /// Counts from 0 at the start of the load. Preloaded history is negative.
    pub number: i64,
    /// When it is to be sent.
    pub due: Micros,
    pub rows: u32,
    /// How many of its last rows an epoch lacks.
    pub left_out: u32,
}

/// Evenly spaced writes of one producer, in a few bytes.
#[derive(Serialize, Deserialize)]
pub struct Run {
    producer: u32,
    /// Of the load or the history that they are in.
    start: Micros,
    numbers: Range<i64>,
    step: i64,
}

struct Producer {
    connections: u32,
    /// Between two of its writes.
    period: Micros,
    rows_per_write: f64,
}

pub struct Pace(Vec<Producer>);

impl Pace {
    /// `parts` has each producer's part of all rows.
    pub(super) fn new(settings: &Settings, parts: impl Iterator<Item = f64>) -> Self {
        let producer = |part: f64| {
            let rows_per_s = part * settings.offered_rows_per_s as f64;
            let connections = (rows_per_s / settings.connection_rows_per_s as f64).ceil().max(1.0);
            let writes_per_s = settings.writes_per_producer_per_s * connections;
            let period = ((SECOND as f64 / writes_per_s) as Micros).max(1);
            let rows_per_write = rows_per_s * period as f64 / SECOND as f64;
            Producer { connections: connections as u32, period, rows_per_write }
        };
        Self(parts.map(producer).collect())
    }

    pub fn producers(&self) -> Range<u32> {
        0..self.0.len() as u32
    }

    pub fn connections(&self, producer: u32) -> u32 {
        self.0[producer as usize].connections
    }

    pub fn period(&self, producer: u32) -> Micros {
        self.0[producer as usize].period
    }

    /// A producer's writes in some `seconds` of the load, counted from `start`.
    pub fn batches(
        &self,
        producer: u32,
        start: Micros,
        seconds: Range<i64>,
    ) -> impl Iterator<Item = Batch> {
        self.thinned(producer, start, seconds, 1)
    }

    /// One in every so many of those. Producers take turns.
    pub fn thinned(
        &self,
        producer: u32,
        start: Micros,
        seconds: Range<i64>,
        one_in: u32,
    ) -> impl Iterator<Item = Batch> {
        let number = |second: i64| (second * SECOND).div_euclid(self.period(producer));
        let turn = i64::from(producer) * i64::from(one_in.div_ceil(self.producers().end));
        let first = number(seconds.start);
        let first = first + (-first - turn).rem_euclid(one_in.into());
        self.numbered(producer, start, (first..number(seconds.end)).step_by(one_in as usize))
    }

    /// The same writes in less room, if each connection's come together and in order.
    pub fn runs(&self, batches: &[Batch]) -> Vec<Run> {
        let mut runs = Vec::<Run>::new();
        for &Batch { producer, number, due, .. } in batches {
            let start = due - self.offset(producer, number);
            if let Some(run) =
                runs.last_mut().filter(|r| (r.producer, r.start) == (producer, start))
            {
                let step = number - (run.numbers.end - 1);
                if step == run.step || step > 0 && run.numbers.start + 1 == run.numbers.end {
                    (run.step, run.numbers.end) = (step, number + 1);
                    continue;
                }
            }
            runs.push(Run { producer, start, numbers: number..number + 1, step: 1 });
        }
        runs
    }

    pub fn of_run(&self, run: &Run) -> impl Iterator<Item = Batch> {
        let numbers = run.numbers.clone().step_by(run.step.max(1) as usize);
        self.numbered(run.producer, run.start, numbers)
    }

    fn numbered(
        &self,
        producer: u32,
        start: Micros,
        numbers: impl Iterator<Item = i64>,
    ) -> impl Iterator<Item = Batch> {
        let batch = move |number| Batch {
            producer,
            number,
            due: start + self.offset(producer, number),
            rows: (self.rows_before(producer, number + 1) - self.rows_before(producer, number))
                as u32,
            left_out: 0,
        };
        numbers.map(batch).filter(|batch| batch.rows > 0)
    }

    /// How many rows the producer has sent since the load began, before this write.
    pub(super) fn rows_before(&self, producer: u32, number: i64) -> i64 {
        // The golden ratio spreads the producers' roundings, so the total rate is even.
        let rounding = (f64::from(producer) * 0.618_033_988_749_895).fract();
        (number as f64 * self.0[producer as usize].rows_per_write + rounding).floor() as i64
    }

    /// From the start of the load. Producers take turns evenly within each period.
    pub(super) fn offset(&self, producer: u32, number: i64) -> Micros {
        let period = self.period(producer);
        number * period + period * Micros::from(producer) / self.0.len() as Micros
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::args::Profile;
    use crate::clock::HOUR;

    #[test]
    fn runs_give_back_their_writes() {
        let pace = Pace::new(&Settings::of(Profile::Small, 1), [0.1; 10].into_iter());
        let thinned = pace.batches(7, -HOUR, -60..0).step_by(9);
        let with_a_gap = pace.batches(7, 0, 0..60).filter(|batch| batch.number != 100);
        let all: Vec<_> = thinned.chain(with_a_gap).chain(pace.batches(8, 0, 60..61)).collect();
        let runs = pace.runs(&all);
        assert_eq!(runs.len(), 4);
        assert_eq!(runs.iter().flat_map(|run| pace.of_run(run)).collect::<Vec<_>>(), all);
    }

    #[test]
    fn a_busy_producer_has_more_connections_and_the_same_rows() {
        let settings =
            Settings { connection_rows_per_s: 12_000, ..Settings::of(Profile::Small, 1) };
        let pace = Pace::new(&settings, [0.1, 0.9].into_iter());
        let of = |producer| {
            let rows: Vec<_> = pace.batches(producer, 0, 0..10).map(|batch| batch.rows).collect();
            (pace.connections(producer), rows.len(), rows.iter().sum::<u32>())
        };
        assert_eq!([of(0), of(1)], [(1, 50, 50_000), (4, 200, 450_000)]);
    }
}
