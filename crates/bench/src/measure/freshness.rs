//! Freshness: when a dashboard has its whole result, the age of the oldest write that was due and
//! is not in that result's epoch.
//!
//! A stall can never look good. A write counts from when it was due, sent or not. A failed read
//! counts with the dashboard's last good result, and so does the end of each second in which no
//! read finished, so that a read that hangs for ten seconds weighs ten times.

use std::collections::BTreeMap;

use crate::clock::{Micros, SECOND};
use crate::load::{Glance, Oldest, Watched};

/// How stale one dashboard was at one time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Age {
    pub at: Micros,
    pub age: Micros,
}

/// Why one read was as stale as it was.
#[derive(Default)]
pub struct Cause {
    /// Until the oldest missing write was sent, until it was saved, until the read began, and until
    /// that ended.
    pub parts: [Micros; 4],
    pub is_statement: bool,
}

/// For each epoch, the oldest write that first shows in it or later.
struct Missing(BTreeMap<u64, Oldest>);

impl Missing {
    fn new(mut oldest: BTreeMap<u64, Oldest>) -> Self {
        let mut later = None;
        for own in oldest.values_mut().rev() {
            *own = later.unwrap_or(*own).min(*own);
            later = Some(*own);
        }
        Self(oldest)
    }

    fn from(&self, epoch: u64) -> Option<&Oldest> {
        self.0.range(epoch.saturating_add(1)..).next().map(|(_, oldest)| oldest)
    }

    fn age(&self, epoch: u64, at: Micros) -> Age {
        Age { at, age: self.from(epoch).map_or(0, |oldest| (at - oldest.due).max(0)) }
    }

    /// One dashboard's ages, with its seconds counted from `first_tick` up to `until`.
    fn ages(&self, glances: &[Glance], first_tick: Micros, until: Micros, ages: &mut Vec<Age>) {
        let mut glances = glances.iter().peekable();
        // Epoch 0 holds nothing.
        let mut shown = 0;
        let mut second_ends = first_tick + SECOND;
        while second_ends <= until || glances.peek().is_some() {
            let before = ages.len();
            while let Some(glance) = glances.next_if(|glance| glance.finished < second_ends) {
                shown = glance.epoch.unwrap_or(shown);
                ages.push(self.age(shown, glance.finished));
            }
            if ages.len() == before {
                ages.push(self.age(shown, second_ends));
            }
            second_ends += SECOND;
        }
    }
}

/// Each view's dashboards' ages up to `until`, given the oldest write that first shows in each epoch.
pub fn ages(
    oldest: BTreeMap<u64, Oldest>,
    watched: &[Watched],
    until: Micros,
) -> BTreeMap<&str, Vec<Age>> {
    let (missing, mut ages) = (Missing::new(oldest), BTreeMap::new());
    for Watched { view, glances, first_tick } in watched {
        missing.ages(glances, *first_tick, until, ages.entry(view.as_str()).or_default());
    }
    ages
}

/// Of the reads that were answered.
pub fn causes(oldest: &BTreeMap<u64, Oldest>, watched: &[Watched]) -> Vec<Cause> {
    let missing = Missing::new(oldest.clone());
    let cause = |&Glance { began, finished, epoch, .. }: &Glance| {
        let Some(write) = missing.from(epoch?).filter(|write| write.due < finished) else {
            return Some(Cause::default());
        };
        let [sent, saved, began] =
            [write.sent, write.saved, began].map(|time| time.min(began).max(write.due));
        let parts = [sent - write.due, saved - sent, began - saved, finished - began];
        Some(Cause { parts, is_statement: write.is_statement })
    };
    watched.iter().flat_map(|one| &one.glances).filter_map(cause).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Place;
    use crate::load::{Content, Entry, Epochs};
    use crate::workload::Statement;
    use crate::workload::halvard::Change;

    const MS: Micros = 1000;

    /// Writes are `(due, region, position)`, with position 0 for one that is never saved. Epoch `n`
    /// pins both regions to position `10 * n`. Reads are `(finished, epoch)`. Times are in ms.
    fn ages_ms(
        writes: &[(Micros, u32, u64)],
        reads: &[(Micros, Option<u64>)],
        until: Micros,
    ) -> Vec<Micros> {
        let entry = |&(due, region, position): &(Micros, u32, u64)| {
            let entry = Entry::new(
                due * MS,
                Content::Statement(Box::new(Statement::Halvard(Change::District(1, 1)))),
            );
            if position > 0 {
                entry.save(due * MS, Place { region, position });
            }
            entry
        };
        let entries: Vec<_> = writes.iter().map(entry).collect();
        let mut epochs = Epochs::default();
        for (epoch, region) in (1..=9).flat_map(|epoch| [(epoch, 0), (epoch, 1)]) {
            assert!(epochs.pin(epoch, region, 10 * (epoch - 1), 10 * epoch));
        }
        let glance = |&(at, epoch)| Glance {
            began: 0,
            finished: at * MS,
            epoch,
            readings: None,
            small_read: None,
        };
        let glances: Vec<_> = reads.iter().map(glance).collect();
        let mut ages = Vec::new();
        Missing::new(epochs.oldest(entries.iter())).ages(&glances, 0, until * MS, &mut ages);
        ages.iter().map(|age| age.age / MS).collect()
    }

    #[test]
    fn the_oldest_missing_write_of_any_region_counts() {
        let writes = [(100, 0, 10), (200, 1, 21), (300, 0, 11), (2500, 0, 31)];
        let reads = [(900, Some(1)), (1900, Some(2)), (2100, Some(3)), (3100, Some(4))];
        assert_eq!(ages_ms(&writes, &reads, 4000), [700, 1700, 0, 0]);
    }

    #[test]
    fn the_parts_of_freshness_end_where_the_read_begins() {
        let oldest = [(2, Oldest { due: 100, sent: 110, saved: 150, is_statement: false })].into();
        let of = |began, epoch| {
            let glance =
                Glance { began, finished: began + 7, epoch, readings: None, small_read: None };
            let watched = Watched { view: String::new(), first_tick: 0, glances: vec![glance] };
            Vec::from_iter(causes(&oldest, &[watched]).into_iter().map(|cause| cause.parts))
        };
        assert_eq!(of(400, Some(1)), [[10, 40, 250, 7]]);
        assert_eq!(of(120, Some(1)), [[10, 10, 0, 7]]);
        assert_eq!(of(95, Some(1)), [[0, 0, 0, 2]]);
        assert_eq!(of(400, Some(2)), [[0; 4]]);
        assert!(of(400, None).is_empty());
    }

    #[test]
    fn a_write_that_is_never_saved_ages_for_ever() {
        let reads = [(500, Some(1)), (1500, Some(9))];
        assert_eq!(ages_ms(&[(100, 0, 0), (200, 0, 1)], &reads, 2000), [400, 1400]);
    }

    #[test]
    fn failed_hung_and_absent_reads_count_from_the_last_good_result() {
        let writes = [(100, 0, 1), (400, 0, 11), (4000, 0, 21)];
        let reads = [(500, Some(1)), (1500, None), (4500, Some(2))];
        assert_eq!(ages_ms(&writes, &reads, 7000), [100, 1100, 2600, 3600, 500, 2000, 3000]);
        assert_eq!(ages_ms(&writes, &[], 2000), [900, 1900]);
    }
}
