//! A copy of the cluster's epochs and pins, which say what each epoch holds.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tokio_postgres::types::Type;

use super::{Entry, Load};
use crate::client::{Client, Failure, Place, Select, Table};
use crate::clock::Micros;
use crate::kafka;
use crate::value::{Row, Value};

const RECORDS: &str = "SELECT epoch, attempts, pinned_at, committed_at, lagging_regions \
    FROM system.epochs WHERE epoch > $1 AND committed_at IS NOT NULL";
const PINS: &str = "SELECT epoch, region_id, start_position, end_position FROM system.epoch_pins \
    WHERE epoch > $1 AND epoch <= $2";
/// The pins of this many epochs are asked for at once, so that a query's time has a bound.
const EPOCHS_AT_ONCE: usize = 10;

#[derive(Clone, Copy)]
pub struct Committed {
    pub attempts: u64,
    pub pinned_at: Micros,
    pub committed_at: Micros,
    pub lagging_regions: u64,
}

#[derive(Default)]
pub struct Epochs {
    pub records: BTreeMap<u64, Committed>,
    /// The last epoch whose pins are known.
    pub through: u64,
    /// For each region, the epochs in which its end moved, with the new end.
    ends: HashMap<u32, Vec<(u64, u64)>>,
}

/// The times of an epoch's oldest write. What never happened is at the end of time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Oldest {
    pub due: Micros,
    pub sent: Micros,
    pub saved: Micros,
    /// A statement is saved only when its epoch commits.
    pub is_statement: bool,
}

/// Whether a write is in an epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    In,
    Out,
    Unknown,
    /// Its first so many rows are. A source cuts a topic where it likes.
    Part(u32),
}

impl Epochs {
    /// The first epoch after `through` will seem to hold all writes up to it.
    pub fn after(through: u64) -> Self {
        Self { through, ..Self::default() }
    }

    /// Adds a region's next pin. Returns whether it starts where the last one ended.
    pub fn pin(&mut self, epoch: u64, region: u32, start: u64, end: u64) -> bool {
        self.through = self.through.max(epoch);
        let ends = self.ends.entry(region).or_default();
        let last_end = ends.last().map(|(_, end)| *end);
        if last_end.is_none_or(|last_end| end > last_end) {
            ends.push((epoch, end));
        }
        start <= end && last_end.is_none_or(|last_end| start == last_end)
    }

    /// The first known epoch that certainly holds the write.
    pub fn first_with(&self, entry: &Entry) -> Option<u64> {
        let Place { region, position } = entry.saved.get()?.place;
        let ends = self.ends.get(&region)?;
        ends.get(ends.partition_point(|(_, end)| *end < position)).map(|(epoch, _)| *epoch)
    }

    /// For each epoch, the oldest of the writes that first show in it. Those that are in no known
    /// epoch count for `u64::MAX`.
    pub fn oldest<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> BTreeMap<u64, Oldest> {
        let mut oldest = BTreeMap::new();
        for entry in entries {
            let own = Oldest {
                due: entry.due,
                sent: entry.sent.get().copied().unwrap_or(Micros::MAX),
                saved: entry.saved.get().map_or(Micros::MAX, |saved| saved.at),
                is_statement: entry.rows() == 0,
            };
            let known = oldest.entry(self.first_with(entry).unwrap_or(u64::MAX)).or_insert(own);
            *known = own.min(*known);
        }
        oldest
    }

    fn part_in(&self, entry: &Entry, epoch: u64) -> Option<u32> {
        let Place { region, position } = entry.saved.get()?.place;
        let ends = self.ends.get(&region).filter(|_| region >= kafka::FIRST_REGION)?;
        let (_, end) = ends[..ends.partition_point(|(own, _)| *own <= epoch)].last()?;
        Some((end + entry.rows()).checked_sub(position)? as u32).filter(|rows| *rows > 0)
    }

    /// `seen_at` is a time by which the epoch had committed.
    pub fn presence(&self, entry: &Entry, epoch: u64, seen_at: Micros) -> Presence {
        if self.first_with(entry).is_some_and(|first| first <= epoch) {
            Presence::In
        } else if let Some(rows) = self.part_in(entry, epoch) {
            Presence::Part(rows)
        } else if entry.is_in_doubt() && entry.sent.get().is_some_and(|sent| *sent < seen_at) {
            Presence::Unknown
        } else {
            Presence::Out
        }
    }
}

impl Load {
    /// Copies the epochs that are new since the last call. Calls must not overlap.
    pub async fn fetch_epochs(
        &self,
        client: &mut Client,
        patience: Duration,
    ) -> Result<(), Failure> {
        let mut after = self.epochs.lock().through as i64;
        let records = client.insist(&Select(RECORDS, &[(&after, Type::INT8)]), patience).await?;
        let mut of_epochs = self.bench.nodes.client(0, patience.max(super::FIRST_LIMIT));
        for records in sorted_integers::<5>(&records).chunks(EPOCHS_AT_ONCE) {
            let [last, ..] = records[records.len() - 1];
            let range = [(&after as _, Type::INT8), (&last as _, Type::INT8)];
            let pins = client.insist(&Select(PINS, &range), patience).await?;
            let mut offsets = Vec::new();
            for [epoch, ..] in records.iter().filter(|_| self.bench.topic.get().is_some()) {
                let ends = kafka::ends_at(&mut of_epochs, *epoch as u64, patience).await?;
                offsets.extend(ends.into_iter().map(|end| (*epoch as u64, end)));
            }
            for (epoch, Place { region, position }) in offsets {
                self.epochs.lock().ends.entry(region).or_default().push((epoch, position));
            }
            self.add_epochs(records, &sorted_integers(&pins));
            after = last;
        }
        Ok(())
    }

    fn add_epochs(&self, records: &[[i64; 5]], pins: &[[i64; 4]]) {
        let mut epochs = self.epochs.lock();
        for &[epoch, attempts, pinned_at, committed_at, lagging] in records {
            let (attempts, lagging_regions) = (attempts as u64, lagging as u64);
            let record = Committed { attempts, pinned_at, committed_at, lagging_regions };
            epochs.records.insert(epoch as u64, record);
        }
        for [epoch, region, start, end] in pins.iter().map(|pin| pin.map(|n| n as u64)) {
            if !epochs.pin(epoch, region as u32, start, end) {
                let pin = format!("epoch {epoch} pins region {region} to ({start}, {end}]");
                self.bench.note_wrong(format!("{pin}, which does not follow its last known pin"));
            }
        }
    }
}

fn sorted_integers<const N: usize>(table: &Table) -> Vec<[i64; N]> {
    let integers = |row: &Row| std::array::from_fn(|i| row.get(i).map_or(0, Value::integer));
    let mut rows: Vec<_> = table.rows.iter().map(integers).collect();
    rows.sort_unstable();
    rows
}
