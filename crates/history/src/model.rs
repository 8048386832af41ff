//! What every query must answer, given the writes so far. It shares no code with the engine.

use std::collections::BTreeMap;

use crate::readings::{self, Readings};
use crate::record::{Answer, Digest};
use crate::samples::{SPAN, Samples};
use crate::schema::{self, BULK, Change, EVENTS, NOTES, NULL, Row, Write};
use crate::shapes::{RANKED_KEYS, Shape};
use crate::stamps::{Stamps, Times};

#[derive(Clone, Copy)]
struct Totals {
    count: i64,
    sum: i64,
    min: i64,
    max: i64,
}

impl Default for Totals {
    fn default() -> Self {
        Self { count: 0, sum: 0, min: i64::MAX, max: i64::MIN }
    }
}

#[derive(Default)]
pub struct Model {
    pub times: Times,
    /// For each stream and key.
    totals: [[Totals; schema::KEYS as usize]; 3],
    groups: BTreeMap<i64, i64>,
    /// Each account's balance and hits.
    accounts: [(i64, i64); schema::ACCOUNTS as usize],
    /// The greatest events, as value, write and ordinal.
    top: Vec<Row>,
    by_write: Digest,
    rare: Digest,
    event_rows: Digest,
    bulk_rows: Digest,
    places: Digest,
    paired: Digest,
    bulk_writes: i64,
    samples: Samples,
    stamps: Stamps,
    readings: Readings,
}

impl Model {
    /// Returns how many rows it changes, if it is a correction.
    pub fn apply(&mut self, write: &Write, region: i64, position: i64) -> Option<u64> {
        let id = write.id as i64;
        for stream in [EVENTS, NOTES, BULK] {
            write.rows_of(stream).for_each(|row| self.append(stream, id, row));
        }
        let values =
            || write.rows_of(EVENTS).chain(write.rows_of(NOTES)).map(|[_, _, value]| value);
        if values().next().is_some() {
            self.by_write.add([id, values().count() as i64, values().sum()]);
        }
        if write.rows[NOTES] > 0 {
            self.places.add([id, region, position]);
        }
        for (event, note) in write.rows_of(EVENTS).zip(write.rows_of(NOTES)) {
            self.paired.add([id, event[2], note[2]]);
        }
        self.bulk_writes += i64::from(write.rows[BULK] > 0);
        let place = region * SPAN + position;
        match write.change {
            Some(Change::Sample { rows }) => self.samples.append(id, rows, place),
            Some(Change::Correct(how)) => return Some(self.samples.correct(id, &how, place)),
            Some(Change::Meter { rows, at_s }) => {
                self.readings.append(readings::rows_of(write.id, rows, at_s))
            }
            Some(Change::Amend(how)) => return Some(self.readings.amend(&how)),
            Some(Change::Move { first, site }) => self.readings.move_meters(first, site),
            Some(Change::Stamp { at_us, value }) => self.stamps.append(id, at_us, value),
            Some(Change::Unstamp { write }) => return Some(self.stamps.remove(write as i64)),
            Some(Change::Transfer { from, to, amount }) => {
                for (account, amount) in [(from, -amount), (to, amount)] {
                    let (balance, hits) = &mut self.accounts[account as usize];
                    *balance += amount;
                    *hits += 1;
                }
            }
            Some(Change::Assign { key, group }) => _ = self.groups.insert(key, group),
            Some(Change::Unassign { key }) => _ = self.groups.remove(&key),
            _ => {}
        }
        None
    }

    fn append(&mut self, stream: usize, id: i64, [ordinal, key, value]: Row) {
        let totals = &mut self.totals[stream][key as usize];
        totals.count += 1;
        totals.sum += value;
        totals.min = totals.min.min(value);
        totals.max = totals.max.max(value);
        if stream == BULK && key == 0 {
            self.bulk_rows.add([id, ordinal, value]);
        }
        if stream == EVENTS {
            self.event_rows.add([id, ordinal, value]);
            if value % schema::RARE == 0 {
                self.rare.add([id, ordinal, value]);
            }
            self.top.push([value, id, ordinal]);
            self.top.sort_unstable_by(|a, b| b.cmp(a));
            self.top.truncate(schema::TOP);
        }
    }

    fn keys(&self, stream: usize) -> impl Iterator<Item = (i64, &Totals)> {
        (0..).zip(&self.totals[stream]).filter(|(_, totals)| totals.count > 0)
    }

    /// Whether [`Shape::Fragile`] must fail.
    pub fn divides_by_zero(&self) -> bool {
        self.accounts[0].1 % 3 == 0
    }

    /// None for the tables whose writes have no known epoch.
    pub fn answer(&self, shape: Shape) -> Option<Answer> {
        let by_key =
            |stream| self.keys(stream).map(|(key, totals)| [key, totals.count, totals.sum]);
        let accounts = || (0..).zip(self.accounts).map(|(id, (balance, hits))| [id, balance, hits]);
        Some(match shape {
            Shape::ByKey => by_key(EVENTS).collect(),
            Shape::BulkByKey | Shape::Shuffled => by_key(BULK).collect(),
            Shape::Extremes => {
                self.keys(NOTES).map(|(key, totals)| [key, totals.min, totals.max]).collect()
            }
            Shape::ByGroup => {
                let mut groups = BTreeMap::<i64, Row>::new();
                for [key, count, sum] in by_key(EVENTS) {
                    let Some(&group) = self.groups.get(&key) else { continue };
                    let row = groups.entry(group).or_insert([group, 0, 0]);
                    row[1] += count;
                    row[2] += sum;
                }
                groups.into_values().collect()
            }
            Shape::Busiest => {
                let column = |index: usize| by_key(EVENTS).map(move |row| row[index]);
                let (max, min) = (column(1).max().unwrap_or(NULL), column(2).min().unwrap_or(NULL));
                Answer::from_iter([[column(0).count() as i64, max, min]])
            }
            Shape::Top => {
                self.top.iter().map(|&[value, id, ordinal]| [id, ordinal, value]).collect()
            }
            Shape::Accounts => accounts().collect(),
            Shape::Ledger => {
                let column = |index: usize| accounts().map(move |row| row[index]);
                Answer::from_iter([[column(1).sum(), column(2).sum(), column(1).min()?]])
            }
            Shape::Clock => {
                accounts().map(|[id, _, hits]| [self.times.pinned_us, id, hits]).collect()
            }
            Shape::Fragile => {
                let hits = self.accounts[0].1;
                Answer::from_iter([[0, 6_i64.checked_div(hits % 3).unwrap_or(NULL), hits]])
            }
            Shape::Metered(panel, slice) => self.readings.answer(panel, slice),
            Shape::ByWrite => self.by_write.into(),
            Shape::Rare => self.rare.into(),
            Shape::EventRows => self.event_rows.into(),
            Shape::BulkRows => self.bulk_rows.into(),
            Shape::Places => self.places.into(),
            Shape::Paired => self.paired.into(),
            Shape::BulkKey(key) => Answer::from_iter([match self.totals[BULK][key as usize] {
                Totals { count: 0, .. } => [0, NULL, NULL],
                Totals { count, sum, max, .. } => [count, sum, max],
            }]),
            _ => {
                let samples = || self.samples.answer(shape, &self.groups);
                let stamps = || self.stamps.answer(shape, self.times, &self.groups);
                return self.analysis(shape).or_else(samples).or_else(stamps);
            }
        })
    }

    fn analysis(&self, shape: Shape) -> Option<Answer> {
        let rows = || self.keys(BULK).map(|(key, totals)| [key, totals.count, totals.sum]);
        let totals = |is_picked: &dyn Fn(i64) -> bool| {
            let picked = rows().filter(|row| is_picked(row[0])).map(|row| (row[1], row[2]));
            picked.reduce(|a, b| (a.0 + b.0, a.1 + b.1)).unwrap_or((0, NULL))
        };
        Some(match shape {
            Shape::Ranked => {
                let (count, sum) = totals(&|key| key < RANKED_KEYS);
                let ranks = if count == 0 { NULL } else { count * (count + 1) / 2 };
                Answer::from_iter([[count, ranks, sum]])
            }
            Shape::Unequal => {
                let matches = |id| (id, totals(&|key| key == id * 4 + 1));
                let all = (0..schema::ACCOUNTS).map(matches);
                all.map(|(id, (count, sum))| [id, count, sum]).collect()
            }
            Shape::Marked => {
                rows().filter(|row| row[0] == 0 || self.groups.contains_key(&row[0])).collect()
            }
            Shape::Distincts => {
                Answer::from_iter([[rows().count() as i64, self.bulk_writes, totals(&|_| true).0]])
            }
            _ => return None,
        })
    }
}
