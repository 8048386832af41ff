//! Ordering a segment's rows by `(shard_by, time)`, NULLs first, with ties in log order.
//!
//! Keys are few and times arrive nearly in order. So rows are dealt into one bucket for each key,
//! and only the buckets are sorted, as plain integers that hold the time above the row's number.

use arrow::array::{Array, AsArray, PrimitiveArray, UInt32Array};
use arrow::compute::{max, min};
use arrow::datatypes::ArrowPrimitiveType;
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use tidemark_base::{Error, Map};
use tidemark_catalog::{Kind, Relation};

use super::MAX_ROWS;
use crate::filter::{OnIntegers, with_integers};
use crate::rows::{Part, decode_column};

const ROW_BITS: u32 = MAX_ROWS.ilog2();

pub struct Order {
    /// The rows' numbers, sorted.
    pub rows: UInt32Array,
    /// The inverse: where each row goes.
    pub places: Vec<u32>,
    /// One row for each distinct key.
    pub distinct: UInt32Array,
}

pub fn sort(
    rows: usize,
    key: Option<&dyn Array>,
    time: Option<&dyn Array>,
) -> Result<Order, ArrowError> {
    assert!(rows <= MAX_ROWS, "a row's number fits its bits");
    let ranks_of = |array: Option<&dyn Array>, limit| match array {
        Some(array) => ranks(array, limit),
        None => Ok(vec![0; rows]),
    };
    let keys = ranks_of(key, (4 * rows as u64).min(MAX_ROWS as u64))?;
    let times = ranks_of(time, u64::MAX >> ROW_BITS)?;

    let mut cursors = vec![0u32; keys.iter().max().map_or(0, |&key| key as usize + 1)];
    keys.iter().for_each(|&key| cursors[key as usize] += 1);
    let mut start = 0;
    for cursor in &mut cursors {
        start += std::mem::replace(cursor, start);
    }
    let mut slots = vec![0u64; rows];
    for (row, (&key, &time)) in keys.iter().zip(&times).enumerate() {
        let cursor = &mut cursors[key as usize];
        slots[*cursor as usize] = time << ROW_BITS | row as u64;
        *cursor += 1;
    }

    let row_of = |slot: &u64| (slot % MAX_ROWS as u64) as u32;
    let (mut distinct, mut start) = (Vec::new(), 0);
    for end in cursors.into_iter().map(|end| end as usize) {
        let bucket = &mut slots[std::mem::replace(&mut start, end)..end];
        bucket.sort_unstable();
        distinct.extend(bucket.first().map(row_of));
    }
    let (rows, mut places) = (slots.iter().map(row_of).collect::<Vec<_>>(), vec![0; rows]);
    (0..).zip(&rows).for_each(|(place, &row)| places[row as usize] = place);
    Ok(Order { rows: rows.into(), places, distinct: distinct.into() })
}

/// Each row's place among those of its part, as a segment would store them.
pub fn ranks_in_part(table: &Relation, part: &Part) -> tidemark_base::Result<Vec<u32>> {
    let key = if let Kind::Stream { shard_by } = table.kind { shard_by } else { None };
    let decode =
        |index: usize| decode_column([part].into_iter(), index, table.columns[index].data_type);
    let (key, time) = (key.map(decode).transpose()?, table.time_column.map(decode).transpose()?);
    let order = sort(part.rows as usize, key.as_deref(), time.as_deref());
    Ok(order.map_err(Error::internal)?.places)
}

/// Numbers that order as the values do, and are at most `limit` or the number of rows.
fn ranks(array: &dyn Array, limit: u64) -> Result<Vec<u64>, ArrowError> {
    if let Some(Some(distances)) = with_integers(array, Distances { limit }) {
        return Ok(distances);
    }
    if let Some(text) = array.as_string_opt::<i32>() {
        return Ok(dense_ranks(text.iter()));
    }
    let converter = RowConverter::new(vec![SortField::new(array.data_type().clone())])?;
    Ok(dense_ranks(converter.convert_columns(&[array.slice(0, array.len())])?.iter()))
}

/// Sorts only the distinct values.
fn dense_ranks<T: Copy + Ord + std::hash::Hash>(values: impl Iterator<Item = T>) -> Vec<u64> {
    let mut ids = Map::default();
    let identify = |value| {
        let next = ids.len() as u64;
        *ids.entry(value).or_insert(next)
    };
    let mut ranks: Vec<u64> = values.map(identify).collect();
    let mut distinct: Vec<_> = ids.into_iter().collect();
    distinct.sort_unstable();
    let mut rank_of = vec![0; distinct.len()];
    (0..).zip(distinct).for_each(|(rank, (_, id))| rank_of[id as usize] = rank);
    ranks.iter_mut().for_each(|id| *id = rank_of[*id as usize]);
    ranks
}

/// Each value's distance from one below the least, if all are within the limit. NULL is zero.
struct Distances {
    limit: u64,
}

impl OnIntegers for Distances {
    type Output = Option<Vec<u64>>;

    fn run<T: ArrowPrimitiveType<Native: Into<i64>>>(
        self,
        array: &PrimitiveArray<T>,
    ) -> Self::Output {
        let (least, greatest): (i64, i64) = (min(array)?.into(), max(array)?.into());
        if greatest.abs_diff(least) >= self.limit {
            return None;
        }
        let distance = |&value: &T::Native| value.into().wrapping_sub(least).wrapping_add(1) as u64;
        let mut distances: Vec<_> = array.values().iter().map(distance).collect();
        if let Some(nulls) = array.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| distances[row] = 0);
        }
        Some(distances)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, StringArray};
    use proptest::prelude::*;

    use super::*;

    fn values() -> impl Strategy<Value = Option<i64>> {
        prop::option::of(prop_oneof![30 => -3..3i64, 1 => any::<i64>()])
    }

    proptest! {
        #[test]
        fn the_order_is_that_of_a_stable_sort(
            rows in prop::collection::vec((values(), values()), 0..40), as_text: bool,
        ) {
            let times: Int64Array = rows.iter().map(|row| row.1).collect();
            let numbers: Int64Array = rows.iter().map(|row| row.0).collect();
            let as_sorted_text = |key: i64| format!("{:020}", key as u64 ^ 1 << 63);
            let text: StringArray = rows.iter().map(|row| row.0.map(as_sorted_text)).collect();
            let keys: &dyn Array = if as_text { &text } else { &numbers };
            let order = sort(rows.len(), Some(keys), Some(&times)).unwrap();

            let mut expected: Vec<u32> = (0..rows.len() as u32).collect();
            expected.sort_by_key(|&row| rows[row as usize]);
            prop_assert_eq!(&order.rows.values()[..], &expected[..]);
            expected.dedup_by_key(|row| rows[*row as usize].0);
            prop_assert_eq!(&order.distinct.values()[..], &expected[..]);
        }
    }
}
