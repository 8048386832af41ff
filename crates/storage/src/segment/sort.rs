//! Ordering a segment's rows by `(shard_by, time)`, NULLs first, with ties in log order.
//!
//! Keys are few and times arrive nearly in order. So rows are dealt into one bucket for each key,
//! and only the buckets are sorted, as plain integers that hold the time above the row's number.
//! A bucket that is in order already is left as it was dealt.

use std::ops::Range;

use arrow::array::{Array, AsArray, PrimitiveArray, UInt32Array};
use arrow::compute::{max, min};
use arrow::datatypes::ArrowPrimitiveType;
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use tidemark_base::{Error, Map};
use tidemark_catalog::{Kind, Relation};

use super::MAX_ROWS;
use crate::bits;
use crate::filter::{OnIntegers, with_integers};
use crate::rows::{Part, decode_column};

const ROW_BITS: u32 = MAX_ROWS.ilog2();
/// Ranks are worked out for this many rows at a time, so that they stay in the cache.
const BLOCK_ROWS: usize = 1024;

pub struct Order {
    /// Where each row goes.
    pub places: Vec<u32>,
    /// One row for each distinct key.
    pub distinct: UInt32Array,
}

impl Order {
    /// The rows' numbers, sorted.
    pub fn rows(&self) -> UInt32Array {
        let mut rows = vec![0; self.places.len()];
        (0..).zip(&self.places).for_each(|(row, &place)| rows[place as usize] = row);
        rows.into()
    }
}

pub fn sort(
    rows: usize,
    key: Option<&dyn Array>,
    time: Option<&dyn Array>,
) -> Result<Order, ArrowError> {
    assert!(rows <= MAX_ROWS, "a row's number fits its bits");
    let keys = Ranks::of(key, (4 * rows as u64).min(MAX_ROWS as u64))?;
    let times = Ranks::of(time, u64::MAX >> ROW_BITS)?;
    let blocks = || (0..rows).step_by(BLOCK_ROWS).map(|start| start..rows.min(start + BLOCK_ROWS));
    let (mut key_block, mut time_block) = (Vec::new(), Vec::new());

    let mut cursors = vec![0u32; keys.greatest as usize + 1];
    for block in blocks() {
        keys.get(block, &mut key_block).iter().for_each(|&key| cursors[key as usize] += 1);
    }
    let mut start = 0;
    for cursor in &mut cursors {
        start += std::mem::replace(cursor, start);
    }
    let (mut slots, mut places) = (vec![0u64; rows], Vec::with_capacity(rows));
    for block in blocks() {
        let keys = keys.get(block.clone(), &mut key_block);
        let ranks = keys.iter().zip(times.get(block.clone(), &mut time_block));
        places.extend(block.zip(ranks).map(|(row, (&key, &time))| {
            let place = cursors[key as usize];
            (slots[place as usize], cursors[key as usize]) =
                (time << ROW_BITS | row as u64, place + 1);
            place
        }));
    }

    let row_of = |slot: &u64| (slot % MAX_ROWS as u64) as u32;
    let (mut distinct, mut start) = (Vec::new(), 0);
    for end in cursors {
        let bucket = &mut slots[start as usize..end as usize];
        if !bucket.is_sorted() {
            bucket.sort_unstable();
            (start..).zip(&*bucket).for_each(|(place, slot)| places[row_of(slot) as usize] = place);
        }
        distinct.extend(bucket.first().map(row_of));
        start = end;
    }
    Ok(Order { places, distinct: distinct.into() })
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

/// Numbers that order as a column's values do.
struct Ranks<'a> {
    greatest: u64,
    form: Form<'a>,
}

enum Form<'a> {
    /// There is no such column.
    Alike,
    /// Each value's distance from one below this, the least. NULL is zero.
    Distances(&'a dyn Array, i64),
    Listed(Vec<u64>),
}

impl<'a> Ranks<'a> {
    /// They are at most `limit` or the number of rows.
    fn of(array: Option<&'a dyn Array>, limit: u64) -> Result<Self, ArrowError> {
        let Some(array) = array else { return Ok(Self { greatest: 0, form: Form::Alike }) };
        if let Some(Some((least, greatest))) = with_integers(array, Extremes)
            && greatest.abs_diff(least) < limit
        {
            let form = Form::Distances(array, least);
            return Ok(Self { greatest: greatest.abs_diff(least) + 1, form });
        }
        let ranks = match array.as_string_opt::<i32>() {
            Some(text) => dense_ranks(text.iter()),
            None => {
                let converter = RowConverter::new(vec![SortField::new(array.data_type().clone())])?;
                dense_ranks(converter.convert_columns(&[array.slice(0, array.len())])?.iter())
            }
        };
        Ok(Self { greatest: ranks.iter().copied().max().unwrap_or(0), form: Form::Listed(ranks) })
    }

    fn get<'b>(&'b self, rows: Range<usize>, buffer: &'b mut Vec<u64>) -> &'b [u64] {
        buffer.clear();
        match self.form {
            Form::Alike => buffer.resize(rows.len(), 0),
            Form::Distances(array, least) => {
                with_integers(array, Distances { rows, least, out: buffer });
            }
            Form::Listed(ref ranks) => return &ranks[rows],
        }
        buffer
    }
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

/// The least and the greatest value that is not NULL.
struct Extremes;

impl OnIntegers for Extremes {
    type Output = Option<(i64, i64)>;

    fn run<T: ArrowPrimitiveType<Native: Ord + Into<i64>>>(
        self,
        array: &PrimitiveArray<T>,
    ) -> Self::Output {
        let (least, greatest) = match array.null_count() {
            0 => bits::bounds(array.values())?,
            _ => min(array).zip(max(array))?,
        };
        Some((least.into(), greatest.into()))
    }
}

struct Distances<'a> {
    rows: Range<usize>,
    least: i64,
    out: &'a mut Vec<u64>,
}

impl OnIntegers for Distances<'_> {
    type Output = ();

    fn run<T: ArrowPrimitiveType<Native: Into<i64>>>(self, array: &PrimitiveArray<T>) {
        let Self { rows, least, out } = self;
        let distance = |&value: &T::Native| value.into().wrapping_sub(least).wrapping_add(1) as u64;
        out.extend(array.values()[rows.clone()].iter().map(distance));
        if let Some(nulls) = array.nulls() {
            let nulls = !&nulls.inner().slice(rows.start, rows.len());
            nulls.set_indices().for_each(|row| out[row] = 0);
        }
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
            repeats in prop_oneof![9 => Just(1), 1 => Just(BLOCK_ROWS / 10)],
        ) {
            let rows = rows.repeat(repeats);
            let times: Int64Array = rows.iter().map(|row| row.1).collect();
            let numbers: Int64Array = rows.iter().map(|row| row.0).collect();
            let as_sorted_text = |key: i64| format!("{:020}", key as u64 ^ 1 << 63);
            let text: StringArray = rows.iter().map(|row| row.0.map(as_sorted_text)).collect();
            let keys: &dyn Array = if as_text { &text } else { &numbers };
            let order = sort(rows.len(), Some(keys), Some(&times)).unwrap();

            let mut expected: Vec<u32> = (0..rows.len() as u32).collect();
            expected.sort_by_key(|&row| rows[row as usize]);
            prop_assert_eq!(order.rows().values().to_vec(), &expected[..]);
            expected.dedup_by_key(|row| rows[*row as usize].0);
            prop_assert_eq!(&order.distinct.values()[..], &expected[..]);
        }
    }
}
