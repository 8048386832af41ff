//! Rows with signed weights: the changes that flow between operators.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, NullBufferBuilder, RecordBatch, UInt32Array, new_empty_array};
use arrow::compute::{concat, take};
use arrow::datatypes::{ArrowNativeType, DataType};
use tidemark_base::Map;

use crate::row::codec;

const WIDE_ROW_BYTES: usize = 1 << 10;

/// Changes to a multiset. A weight of 2 adds two copies of its row, and -1 removes one.
///
/// The order of rows means nothing. A row may appear several times, with weights that cancel.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Batch {
    pub columns: Vec<ArrayRef>,
    pub weights: Vec<i64>,
}

impl Batch {
    pub fn new(columns: Vec<ArrayRef>, weights: Vec<i64>) -> Self {
        debug_assert!(columns.iter().all(|column| column.len() == weights.len()));
        Self { columns, weights }
    }

    pub fn empty(types: &[DataType]) -> Self {
        Self::new(types.iter().map(new_empty_array).collect(), Vec::new())
    }

    /// One copy of each row.
    pub fn inserting(rows: &RecordBatch) -> Self {
        Self::new(rows.columns().to_vec(), vec![1; rows.num_rows()])
    }

    /// Joins batches that all have columns of these types.
    pub fn concat(types: &[DataType], mut batches: Vec<Batch>) -> Self {
        batches.retain(|batch| !batch.is_empty());
        if batches.len() <= 1 {
            return batches.pop().unwrap_or_else(|| Self::empty(types));
        }
        let column = |index: usize| {
            let parts: Vec<&dyn Array> = batches.iter().map(|b| &*b.columns[index]).collect();
            concat(&parts).expect("the batches of one edge have the same types")
        };
        let weights = batches.iter().flat_map(|batch| &batch.weights).copied().collect();
        Self::new((0..types.len()).map(column).collect(), weights)
    }

    pub fn len(&self) -> usize {
        self.weights.len()
    }

    pub fn is_empty(&self) -> bool {
        self.weights.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        tidemark_sql::batch::columns_bytes(&self.columns)
    }

    pub fn types(&self) -> Vec<DataType> {
        self.columns.iter().map(|column| column.data_type().clone()).collect()
    }

    /// The columns at these positions.
    pub fn select(&self, columns: &[usize]) -> Vec<ArrayRef> {
        columns.iter().map(|&column| Arc::clone(&self.columns[column])).collect()
    }

    /// The rows at these positions, with their weights.
    pub fn take(&self, rows: &[u32]) -> Self {
        let weights = rows.iter().map(|&row| self.weights[row as usize]).collect();
        Self::new(take_rows(&self.columns, rows), weights)
    }

    /// Cuts it into equal pieces of about `rows`.
    pub fn split(&self, rows: usize) -> impl Iterator<Item = Batch> {
        let pieces = ((self.len() + rows / 2) / rows).max(1);
        let rows = self.len().div_ceil(pieces).max(1);
        self.weights.chunks(rows).enumerate().map(move |(piece, weights)| {
            let columns =
                self.columns.iter().map(|column| column.slice(piece * rows, weights.len()));
            Self::new(columns.collect(), weights.to_vec())
        })
    }

    /// Whether its rows are so long that their size counts for more than their number.
    pub(crate) fn is_wide(&self) -> bool {
        !self.is_empty() && self.size_bytes() >= self.len() * WIDE_ROW_BYTES
    }

    #[must_use]
    /// Without the columns that were added to a table after a view was defined.
    pub fn narrowed(mut self, width: usize) -> Self {
        self.columns.truncate(width);
        self
    }

    pub fn negated(mut self) -> Self {
        self.weights.iter_mut().for_each(|weight| *weight = -*weight);
        self
    }

    /// Lists each distinct row once, and leaves out those whose weights cancel.
    #[must_use]
    pub fn consolidated(&self) -> Self {
        let encoded = codec::encode_values(&self.columns, self.len());
        let mut firsts: Map<&[u8], usize> = Map::default();
        firsts.reserve(self.len());
        let mut totals = vec![0; self.len()];
        for (row, bytes) in encoded.iter().enumerate() {
            totals[*firsts.entry(bytes).or_insert(row)] += self.weights[row];
        }
        let rows: Vec<u32> = (0..self.len() as u32).filter(|&r| totals[r as usize] != 0).collect();
        totals.retain(|&total| total != 0);
        Self::new(take_rows(&self.columns, &rows), totals)
    }
}

/// The rows of `columns` at these positions.
pub fn take_rows(columns: &[ArrayRef], rows: &[u32]) -> Vec<ArrayRef> {
    let rows = UInt32Array::from(rows.to_vec());
    let taken = |column: &ArrayRef| take(column, &rows, None).expect("the rows are in range");
    columns.iter().map(taken).collect()
}

/// The values of at least one array, in order.
pub(crate) fn joined(parts: &[ArrayRef]) -> ArrayRef {
    match parts {
        [whole] => ArrayRef::clone(whole),
        _ => arrow::compute::concat(&parts.iter().map(|part| &**part).collect::<Vec<_>>())
            .expect("the parts have one type"),
    }
}

/// The values of at least one array, each put at its place. `places` has every position once.
pub(crate) fn scattered(parts: &[ArrayRef], places: &[u32]) -> ArrayRef {
    fn scatter<T: ArrowNativeType>(parts: &[ArrayRef], mut places: &[u32]) -> ArrayRef {
        let (mut values, mut nulls) =
            (vec![T::default(); places.len()], NullBufferBuilder::new(places.len()));
        nulls.append_n_non_nulls(places.len());
        for part in parts {
            let own = places.split_off(..part.len()).expect("each row has a place");
            for (&value, &place) in codec::natives::<T>(part).iter().zip(own) {
                values[place as usize] = value;
            }
            if let Some(valid) = part.nulls() {
                (!valid.inner())
                    .set_indices()
                    .for_each(|row| nulls.set_bit(own[row] as usize, false));
            }
        }
        codec::primitive(parts[0].data_type(), values, nulls.finish())
    }
    match parts[0].data_type().primitive_width() {
        Some(2) => scatter::<u16>(parts, places),
        Some(4) => scatter::<u32>(parts, places),
        Some(8) => scatter::<u64>(parts, places),
        _ => {
            let mut order = vec![0; places.len()];
            places.iter().zip(0..).for_each(|(&place, row)| order[place as usize] = row);
            take_rows(&[joined(parts)], &order).remove(0)
        }
    }
}
