//! The answers to the analysts' queries and to point reads.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::by_meter::ByMeter;
use super::columns::Unit::{Time, Whole};
use super::columns::{KWH, TOTAL_KWH, Tally, VOLTS, row};
use super::input::Input;
use super::model::Groups;
use crate::check::expected::Expected;
use crate::clock::{self, HOUR};
use crate::workload::Question;
use crate::workload::meters::{Meter, Read, Topic};

const LAST_READS: usize = 96;
const LOW_VOLTAGES: usize = 20;

/// What some readings give to an answer: themselves if it is about one meter, or else their sums.
#[derive(Default, Serialize, Deserialize)]
pub struct Gathered {
    reads: Vec<Read>,
    groups: Groups,
}

impl Gathered {
    pub fn of(input: &Input, question: &Question) -> Self {
        let is_of_one = matches!(Topic::of(question), Topic::LastReads | Topic::Point(_));
        let add = |mut gathered: Self, batch| {
            input.rows(batch).for_each(|read| gathered.add(input, question, read));
            gathered
        };
        let batches = input.batches(is_of_one.then_some(question.key));
        batches.fold(Self::default, add).reduce(Self::default, Self::merge)
    }

    fn add(&mut self, input: &Input, question: &Question, read: Read) {
        let mut count = |id, time| self.groups.add(id, time, &Tally::of(&[read]));
        match Topic::of(question) {
            Topic::Point(_) if read.meter == question.key => self.reads.push(read),
            _ if !(question.from..question.to).contains(&read.ts) => {}
            Topic::LastReads if read.meter == question.key => self.reads.push(read),
            Topic::LowVoltages if input.meter(read.meter).feeder == question.group => {
                count(read.meter, 0);
            }
            Topic::Qualities => count(read.quality.into(), 0),
            Topic::Hours => count(0, clock::bucket(read.ts, HOUR)),
            _ => {}
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.reads.extend(other.reads);
        self.groups.merge(other.groups);
        self
    }

    /// The rows in their order. `meter` is the one that was asked about.
    pub fn answer(self, topic: Topic, meter: Meter) -> Vec<Expected> {
        let (mut reads, mut groups) = (self.reads, Vec::from_iter(self.groups.0));
        reads.sort_unstable_by_key(|read| read.ts);
        groups.sort_unstable_by_key(|(key, _)| *key);
        match topic {
            Topic::Point(view) => {
                ByMeter::named(view).expect("a view by meter").rows(&reads, meter.tariff)
            }
            Topic::LastReads => {
                let values = |it: &Read| [it.ts, it.wh.into(), it.register, it.quality.into()];
                let last = reads.iter().rev().take(LAST_READS);
                last.map(|read| row([Time, KWH, Whole, Whole], &values(read))).collect()
            }
            Topic::LowVoltages => {
                groups.sort_by_key(|(_, tally)| tally.low());
                let units = [Whole, VOLTS, Whole, TOTAL_KWH];
                let lowest = groups.into_iter().take(LOW_VOLTAGES);
                lowest
                    .map(|((id, _), it)| row(units, &[id.into(), it.low(), it.n, it.wh]))
                    .collect()
            }
            Topic::Qualities => {
                let (units, all) = ([Whole, Whole, TOTAL_KWH, VOLTS], groups.into_iter());
                all.map(|((id, _), it)| row(units, &[id.into(), it.n, it.wh, it.low()])).collect()
            }
            Topic::Hours => {
                let (units, all) = ([Time, Whole, TOTAL_KWH, KWH], groups.into_iter());
                all.map(|((_, at), it)| row(units, &[at, it.n, it.wh, it.peak()])).collect()
            }
        }
    }
}
