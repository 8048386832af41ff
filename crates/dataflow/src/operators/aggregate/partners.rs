//! The rows of a rollup's dimension that facts have met, ready to be met again.
//!
//! Where the same keys come in every epoch, looking them up costs more than all the rest of a probe.
//! An owner keeps this for as long as its part of the dimension is small, and stays the same.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use parking_lot::Mutex;
use tidemark_base::{ArrangementId, Result};

use super::Rollups;
use super::blend::Kinds;
use crate::row::grouper::Grouper;
use crate::row::mail::TaskId;
use crate::{Arrangement, Batch, codec, take_rows};

/// About what a key and a row take.
const KEY_BYTES: usize = 64;

/// By the task that probes them: the arrangement of a rollup's dimension, and its rows.
pub(crate) type KnownPartners = Mutex<BTreeMap<TaskId, (ArrangementId, Partners)>>;

pub(crate) struct Partners {
    keys: Grouper,
    /// Where each key's rows start, and then the end.
    starts: Vec<u32>,
    pub(super) weights: Vec<i64>,
    /// By blend.
    pub(super) kinds: Vec<Kinds>,
}

impl Partners {
    pub(super) fn new(key_types: &[DataType], blends: usize) -> Self {
        let kinds = (0..blends).map(|_| Kinds::default()).collect();
        Self { keys: Grouper::new(key_types), starts: vec![0], weights: Vec::new(), kinds }
    }

    pub fn size_bytes(&self) -> usize {
        self.starts.len() * KEY_BYTES + self.kinds.iter().map(Kinds::size_bytes).sum::<usize>()
    }

    /// Numbers the join `keys` of so many facts.
    pub(super) fn meet(
        &mut self,
        (rollups, dimension): (&Rollups, &Arrangement),
        keys: &[ArrayRef],
        facts: usize,
    ) -> Result<Vec<u32>> {
        let (mut next, numbers) = (self.keys.len() as u32, self.keys.assign(keys, facts));
        // Keys are numbered as they come.
        let is_new = |&fact: &u32| (numbers[fact as usize] == next).then(|| next += 1).is_some();
        let new: Vec<u32> = (0..numbers.len() as u32).filter(is_new).collect();
        if !new.is_empty() {
            self.learn(rollups, dimension, &take_rows(keys, &new), new.len())?;
        }
        Ok(numbers)
    }

    /// The rows of the key with this number.
    pub(super) fn rows_of(&self, key: u32) -> Range<u32> {
        self.starts[key as usize]..self.starts[key as usize + 1]
    }

    /// Reads the rows of the next keys.
    fn learn(
        &mut self,
        rollups: &Rollups,
        dimension: &Arrangement,
        keys: &[ArrayRef],
        count: usize,
    ) -> Result<()> {
        let (Found { rows, starts, places }, mut order) =
            (Found::look_up((rollups, dimension), keys, count)?, Vec::new());
        for place in places.into_iter().map(|place| place as usize) {
            order.extend(starts[place]..starts[place + 1]);
            self.starts.push((self.weights.len() + order.len()) as u32);
        }
        let rows = rows.take(&order);
        rollups
            .blends
            .iter()
            .zip(&mut self.kinds)
            .for_each(|(blend, kinds)| kinds.extend(blend, &rows));
        self.weights.extend(rows.weights);
        Ok(())
    }
}

/// The rows of a dimension that some join keys have.
pub(super) struct Found {
    pub rows: Batch,
    /// Where each distinct key's rows start, and then the end.
    starts: Vec<u32>,
    /// For each key, its place among those.
    places: Vec<u32>,
}

impl Found {
    pub fn look_up(
        (rollups, dimension): (&Rollups, &Arrangement),
        keys: &[ArrayRef],
        count: usize,
    ) -> Result<Self> {
        let (sorted, places) = codec::encode_keys(keys, count).distinct();
        let (mut rows, mut owners) = rollups.dimension.1.lookup(dimension, &sorted)?;
        if keys.iter().any(|key| key.logical_null_count() > 0) {
            let joinable = rollups.joinable(&rows).0;
            owners = joinable.iter().map(|&row| owners[row as usize]).collect();
            rows = rows.take(&joinable);
        }
        let mut starts = vec![0; sorted.len() + 1];
        owners.into_iter().for_each(|owner| starts[owner as usize + 1] += 1);
        (0..sorted.len()).for_each(|key| starts[key + 1] += starts[key]);
        Ok(Self { rows, starts, places })
    }

    /// The rows of the key at this position.
    pub fn rows_of(&self, key: u32) -> Range<u32> {
        let place = self.places[key as usize] as usize;
        self.starts[place]..self.starts[place + 1]
    }
}
