//! Every write that is due from one share, listed before the first is sent, and what became of it.
//!
//! The list does not depend on the cluster's pace. That is what makes the load open-loop: a write
//! that waits behind a stalled one is late by the same clock as the stalled one.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use rayon::prelude::*;

use super::Bench;
use crate::client::{Failure, Place};
use crate::clock::Micros;
use crate::workload::{Batch, Scheduled, Statement};

#[derive(Default)]
pub struct Ledger {
    pub lanes: Vec<Lane>,
}

/// The writes that one of a producer's connections sends, in order.
pub struct Lane {
    pub producer: String,
    /// The number in the first write's name. It comes from the time, so that no earlier run or
    /// preload on the same cluster has used these names.
    pub first_name: i64,
    /// The numbers in between are those of the producer's other lanes.
    pub name_step: i64,
    pub entries: Box<[Entry]>,
}

pub enum Content {
    Readings(Batch),
    Statement(Box<Statement>),
}

pub struct Entry {
    pub due: Micros,
    pub content: Content,
    /// When the first try began.
    pub sent: OnceLock<Micros>,
    pub saved: OnceLock<Saved>,
    in_doubt: AtomicBool,
    has_failed: AtomicBool,
}

#[derive(Clone, Copy)]
pub struct Saved {
    pub at: Micros,
    pub place: Place,
}

impl Entry {
    pub fn new(due: Micros, content: Content) -> Self {
        Self {
            due,
            content,
            sent: OnceLock::new(),
            saved: OnceLock::new(),
            in_doubt: false.into(),
            has_failed: false.into(),
        }
    }

    /// The rows of readings.
    pub fn rows(&self) -> u64 {
        match &self.content {
            Content::Readings(batch) => batch.rows.into(),
            Content::Statement(_) => 0,
        }
    }

    pub fn may_delete_readings(&self) -> bool {
        matches!(&self.content, Content::Statement(it) if it.may_delete_readings())
    }

    /// Whether a try got no verdict. That try may have been saved, before the known place if any.
    pub fn is_in_doubt(&self) -> bool {
        self.in_doubt.load(Ordering::Relaxed)
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Notes a failed try.
    pub fn fail(&self, failure: &Failure) {
        self.has_failed.store(true, Ordering::Relaxed);
        self.in_doubt.fetch_or(failure.leaves_doubt(), Ordering::Relaxed);
    }

    pub fn save(&self, at: Micros, place: Place) {
        self.saved.get_or_init(|| Saved { at, place });
    }
}

impl Ledger {
    /// The history that ends at `end`.
    pub fn history(bench: &Bench, end: Micros) -> Self {
        Self::of_readings(
            bench,
            end,
            -(bench.settings.preload_s as i64)..0,
            bench.settings.preload_one_in,
        )
    }

    pub fn live(bench: &Bench, start: Micros) -> Self {
        let mut ledger = Self::of_readings(bench, start, 0..bench.settings.seconds.into(), 1);
        let share = bench.team.share;
        let entry = |Scheduled { offset, change }| {
            Entry::new(start + offset, Content::Statement(Box::new(change)))
        };
        for (number, changes) in bench.workload.changes(start).into_iter().enumerate() {
            // Only a producer's own share knows when its writes are saved. The other lanes go to
            // the last share, for the first has other work of its own.
            let awaited = changes.first().and_then(|first| first.change.awaits());
            if share.owns(awaited.map_or(share.count - 1, |(producer, _)| producer as usize)) {
                ledger.lanes.push(Lane {
                    producer: format!("clerk-{number}"),
                    first_name: start,
                    name_step: 1,
                    entries: changes.into_iter().map(entry).collect(),
                });
            }
        }
        ledger
    }

    /// Keeps one write of each producer's `one_in`.
    fn of_readings(bench: &Bench, start: Micros, seconds: Range<i64>, one_in: u32) -> Self {
        let pace = bench.workload.pace();
        let lanes = |producer: u32| {
            let (seconds, connections) = (seconds.clone(), pace.connections(producer) as usize);
            (0..connections).map(move |turn| {
                let all = pace.thinned(producer, start, seconds.clone(), one_in);
                let own = all.skip(turn).step_by(connections);
                Lane {
                    // A producer goes by the id of its first substation.
                    producer: (producer + 1).to_string(),
                    first_name: start + turn as i64,
                    name_step: connections as i64,
                    entries: own.map(|it| Entry::new(it.due, Content::Readings(it))).collect(),
                }
            })
        };
        let own = pace.producers().into_par_iter().filter(|p| bench.team.share.owns(*p as usize));
        Self { lanes: own.flat_map_iter(lanes).collect() }
    }

    /// A producer's write of this number.
    pub fn find(&self, (producer, number): (u32, i64)) -> Option<&Entry> {
        let name = (producer + 1).to_string();
        let mut own = self.lanes.iter().filter(|it| it.producer == name).flat_map(|it| &it.entries);
        own.find(|entry| matches!(entry.content, Content::Readings(it) if it.number == number))
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.lanes.iter().flat_map(|lane| &lane.entries)
    }

    pub fn due_in(&self, times: Range<Micros>) -> impl Iterator<Item = &Entry> {
        self.lanes.iter().flat_map(move |Lane { entries, .. }| {
            let before = |time| entries.partition_point(|entry| entry.due < time);
            &entries[before(times.start)..before(times.end)]
        })
    }
}
