//! The rows of a rollup's dimension that facts have met, ready to be met again.
//!
//! The same keys come in every epoch, and looking them up costs more than all the rest of a probe.
//! An owner keeps this for as long as its part of the dimension stays the same.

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
use crate::{Arrangement, codec, take_rows};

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
        let (sorted, places) = codec::encode_keys(keys, count).distinct();
        let (rows, owners) = rollups.dimension.1.lookup(dimension, &sorted)?;
        let (joinable, mut order) = (rollups.joinable(&rows).0, Vec::new());
        for place in places {
            let first = joinable.partition_point(|&row| owners[row as usize] < place);
            order
                .extend(joinable[first..].iter().take_while(|&&row| owners[row as usize] == place));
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
