//! The stream that is corrected, and what it must hold.
//!
//! A correction picks rows by values that never change, and only of writes that were acknowledged
//! before it began. So the promises leave it one outcome, whichever epoch it read: that of running
//! the saved corrections one after another, in the order of their places. For that, only rows of
//! even writes are picked by key, and only those of odd ones get another key.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::record::{Answer, Digest};
use crate::schema::{KEYS, NULL, RARE, Row, TOP};
use crate::shapes::Shape;

/// Values start below this, so a shift by more makes a row an extreme.
pub const VALUES: i64 = 1_000_003;
/// More than the rows of a write, and than the positions of a region.
pub const SPAN: i64 = 1 << 32;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Correction {
    pub writes: [u64; 2],
    pub key: Option<i64>,
    /// It takes the ordinals that are multiples of this.
    pub step: i64,
    /// What an UPDATE adds after scrambling the value. None for a DELETE.
    pub shift: Option<i64>,
}

impl Correction {
    pub fn sql(&self, id: u64) -> String {
        let Self { writes: [first, second], key, step, shift } = self;
        let action = match shift {
            Some(shift) => format!(
                "UPDATE history_samples SET v = (v * 3 + {id}) % {VALUES} + ({shift}), \
                 k = (k + w % 2) % {KEYS}"
            ),
            None => "DELETE FROM history_samples".to_owned(),
        };
        let key = key.map(|key| format!(" AND k = {key}")).unwrap_or_default();
        format!("{action} WHERE w IN ({first}, {second}) AND n % {step} = 0{key}")
    }
}

pub fn insert_sql(id: u64, rows: u32) -> String {
    format!(
        "INSERT INTO history_samples (w, n, k, v) SELECT {id}, n, ({id} + n) % {KEYS}, \
         ({id} * 7919::bigint + n * 104729::bigint) % {VALUES} FROM generate_series(1, {rows}) s(n)"
    )
}

#[derive(Clone, Copy)]
struct Sample {
    write: i64,
    ordinal: i64,
    key: i64,
    value: i64,
    /// The region and position of the write that last gave it a value, as one number.
    place: i64,
}

impl Sample {
    fn looked_up(&self) -> Row {
        [self.write * SPAN + self.ordinal, self.value, self.place]
    }
}

#[derive(Default)]
struct Key {
    /// Value, write and ordinal.
    ordered: BTreeSet<Row>,
    sum: i64,
    lookup: Digest,
}

#[derive(Default)]
pub struct Samples {
    /// By write and ordinal.
    rows: BTreeMap<(i64, i64), Sample>,
    keys: [Key; KEYS as usize],
    rare: Digest,
}

impl Samples {
    pub fn append(&mut self, write: i64, rows: u32, place: i64) {
        for ordinal in 1..=i64::from(rows) {
            let value = (write * 7919 + ordinal * 104_729) % VALUES;
            self.insert(Sample { write, ordinal, key: (write + ordinal) % KEYS, value, place });
        }
    }

    /// Returns how many rows it changes.
    pub fn correct(&mut self, id: i64, correction: &Correction, place: i64) -> u64 {
        let writes = BTreeSet::from(correction.writes.map(|write| write as i64));
        let rows = writes.iter().flat_map(|&write| self.rows.range((write, 0)..(write + 1, 0)));
        let is_picked = |row: &Sample| {
            row.ordinal % correction.step == 0 && correction.key.is_none_or(|key| key == row.key)
        };
        let picked: Vec<_> = rows.map(|(_, &row)| row).filter(is_picked).collect();
        for &row in &picked {
            self.remove(row);
            if let Some(shift) = correction.shift {
                let value = (row.value * 3 + id) % VALUES + shift;
                let key = (row.key + row.write % 2) % KEYS;
                self.insert(Sample { key, value, place, ..row });
            }
        }
        picked.len() as u64
    }

    fn insert(&mut self, row: Sample) {
        self.rows.insert((row.write, row.ordinal), row);
        let key = &mut self.keys[row.key as usize];
        key.ordered.insert([row.value, row.write, row.ordinal]);
        key.sum += row.value;
        key.lookup.add(row.looked_up());
        if row.value % RARE == 0 {
            self.rare.add([row.write, row.ordinal, row.value]);
        }
    }

    fn remove(&mut self, row: Sample) {
        self.rows.remove(&(row.write, row.ordinal));
        let key = &mut self.keys[row.key as usize];
        key.ordered.remove(&[row.value, row.write, row.ordinal]);
        key.sum -= row.value;
        key.lookup.remove(row.looked_up());
        if row.value % RARE == 0 {
            self.rare.remove([row.write, row.ordinal, row.value]);
        }
    }

    /// None for a shape that does not read this stream.
    pub fn answer(&self, shape: Shape, groups: &BTreeMap<i64, i64>) -> Option<Answer> {
        let keys = || (0..).zip(&self.keys).filter(|(_, key)| !key.ordered.is_empty());
        let extremes = || {
            keys().filter_map(|(k, key)| Some([k, key.ordered.first()?[0], key.ordered.last()?[0]]))
        };
        Some(match shape {
            Shape::SampleTotals => {
                keys().map(|(k, key)| [k, key.ordered.len() as i64, key.sum]).collect()
            }
            Shape::SampleExtremes => extremes().collect(),
            Shape::SampleRange => {
                let min = extremes().map(|row| row[1]).min().unwrap_or(NULL);
                let max = extremes().map(|row| row[2]).max().unwrap_or(NULL);
                Answer::from_iter([[self.rows.len() as i64, min, max]])
            }
            Shape::SampleGroups => {
                let mut rows = BTreeMap::<i64, Row>::new();
                for [key, min, max] in extremes() {
                    let Some(&group) = groups.get(&key) else { continue };
                    let row = rows.entry(group).or_insert([group, min, max]);
                    *row = [group, row[1].min(min), row[2].max(max)];
                }
                rows.into_values().collect()
            }
            Shape::SampleTop => {
                let best: BTreeSet<_> =
                    keys().flat_map(|(_, key)| key.ordered.iter().rev().take(TOP)).collect();
                best.into_iter().rev().take(TOP).map(|&[v, w, n]| [w, n, v]).collect()
            }
            Shape::SampleRare => self.rare.into(),
            Shape::SampleKey(key) => self.keys[key as usize].lookup.into(),
            _ => return None,
        })
    }
}
