//! An inner join of two stored vertices on their keys, which keeps nothing.
//!
//! The left side's changes meet the new right rows, and the right side's the old left rows. Both
//! are read from their [origins](Origin). A key has one row on each side, so a change makes one pair
//! at most.

use std::sync::Arc;

use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use tidemark_base::Result;

use super::origin::Version;
use super::{Describe, Origin};
use crate::row::byte_rows::same;
use crate::{Batch, Context, Need, Operator, Rows, Shape, codec, take_rows};

/// The left columns, then the right ones. NULL joins nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct LookupJoin {
    /// For each side, the columns that copy its origin's keys, all of which choose the partition.
    pub keys: [Vec<usize>; 2],
}

#[derive(Debug)]
struct Looker {
    spec: LookupJoin,
    /// The output's types.
    types: Vec<DataType>,
    origins: Vec<Origin>,
}

impl Describe for LookupJoin {
    fn build(&self, inputs: &[Rows]) -> Result<Arc<dyn Operator>> {
        let types = inputs.iter().flat_map(|input| input.types.clone()).collect();
        Ok(Arc::new(Looker { spec: self.clone(), types, origins: Vec::new() }))
    }
}

impl Operator for Looker {
    fn rests(&self) -> bool {
        true
    }

    fn shape(&self, _: &[Rows]) -> Result<Shape> {
        Ok(Shape {
            rows: Rows { types: self.types.clone(), append_only: false },
            needs: self.spec.keys.iter().cloned().map(Need::By).collect(),
            placed_by: Some(self.spec.keys[0].clone()),
        })
    }

    fn run(&self, context: &mut Context, inputs: Vec<Batch>) -> Result<Batch> {
        let turns = [(0, Version::New), (1, Version::Old)].into_iter();
        let turns = turns.filter(|&(side, _)| !inputs[side].is_empty());
        let pairs = turns.map(|(side, version)| self.turn(context, side, &inputs[side], version));
        Ok(Batch::concat(&self.types, pairs.collect::<Result<_>>()?))
    }

    fn reads_origins(&self) -> bool {
        true
    }

    fn with_origins(&self, origins: Vec<Origin>) -> Option<Arc<dyn Operator>> {
        Some(Arc::new(Self { spec: self.spec.clone(), types: self.types.clone(), origins }))
    }
}

impl Looker {
    /// Pairs one side's changes with a version of the other's rows.
    fn turn(&self, context: &Context, side: usize, changes: &Batch, at: Version) -> Result<Batch> {
        let columns = changes.select(&self.spec.keys[side]);
        let (keys, key_of_change) = codec::encode_keys(&columns, changes.len()).distinct();
        let found = self.origins[1 - side].get(context, &keys, at)?;
        let found_keys = codec::encode_keys(&found.select(&self.spec.keys[1 - side]), found.len());
        let mut rows = (0..).zip(found_keys.iter()).peekable();
        let row_of = |key| rows.next_if(|(_, found)| same(found, key)).map(|(row, _)| row);
        let row_of_key: Vec<Option<u32>> = keys.iter().map(row_of).collect();
        let nulls = columns.iter().fold(None, |nulls, column| {
            NullBuffer::union(nulls.as_ref(), column.logical_nulls().as_ref())
        });
        let pair = |(change, &key): (u32, &u32)| {
            let has_key = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(change as usize));
            Some((change, row_of_key[key as usize].filter(|_| has_key)?))
        };
        let (ours, theirs): (Vec<u32>, Vec<u32>) =
            (0..).zip(&key_of_change).filter_map(pair).unzip();
        let ours = if ours.len() == changes.len() { changes.clone() } else { changes.take(&ours) };
        let mut halves = [ours.columns, take_rows(&found.columns, &theirs)];
        halves.swap(0, side);
        Ok(Batch::new(halves.concat(), ours.weights))
    }
}
