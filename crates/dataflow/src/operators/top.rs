//! The first rows for each key of an append-only input.
//!
//! A row is its key and an *entry*: its ordering columns as a key, then whatever those two do not
//! give back. A key gives back nearly every double, so one is repeated only where it must be.
//! Entries compare as bytes, and a key's stored value lists its least ones.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Float64Type};
use tidemark_base::Result;
use tidemark_state::RunBuilder;

use crate::operators::multiset::assemble;
use crate::row::mail::Letters;
use crate::row::order::Order;
use crate::{Arrangement, Batch, ByteRows, Entries, Top, codec};

#[derive(Debug)]
pub(crate) struct Ranking {
    types: Vec<DataType>,
    pub keys: Vec<usize>,
    pub partition_keys: usize,
    pub order: Vec<usize>,
    pub options: Vec<SortOptions>,
    /// The columns that are not keys, then the last `repeated`, which keys may not give back.
    pub rest: Vec<usize>,
    repeated: usize,
    pub limit: usize,
}

impl Ranking {
    pub fn new(top: &Top, types: &[DataType]) -> Self {
        let (order, options): (Vec<usize>, _) = top.order.iter().copied().unzip();
        let is_key = |column: &usize| top.keys.contains(column) || order.contains(column);
        let (mut again, mut rest): (Vec<usize>, Vec<usize>) = (0..types.len()).partition(is_key);
        again.retain(|&column| !codec::key_is_lossless(&types[column]));
        let repeated = again.len();
        rest.extend(again);
        let (keys, partition_keys, limit) = (top.keys.clone(), top.partition_keys, top.limit);
        Self { types: types.to_vec(), keys, partition_keys, order, options, rest, repeated, limit }
    }

    fn types_of(&self, columns: &[usize]) -> Vec<DataType> {
        columns.iter().map(|&column| self.types[column].clone()).collect()
    }

    /// Each row's entry.
    pub fn entries(&self, rows: &Batch) -> ByteRows {
        codec::encode_ordered(&rows.select(&self.order), &self.options, rows.len())
            .joined_with(&self.encode_rest(&rows.select(&self.rest), rows.len()))
    }

    /// The end of each row's entry, from the columns `rest`.
    pub fn encode_rest(&self, columns: &[ArrayRef], rows: usize) -> ByteRows {
        let (own, repeated) = columns.split_at(columns.len() - self.repeated);
        let mut is_needed = vec![false; rows];
        for column in repeated {
            let Some(floats) = column.as_primitive_opt::<Float64Type>() else {
                return codec::encode_values(columns, rows);
            };
            for (is_needed, value) in is_needed.iter_mut().zip(floats) {
                *is_needed |= value.is_some_and(|v| v.is_nan() || v.to_bits() == (-0f64).to_bits());
            }
        }
        let short = codec::encode_values(own, rows);
        if !is_needed.contains(&true) {
            return short;
        }
        let long = codec::encode_values(columns, rows);
        (0..rows).map(|row| if is_needed[row] { long.get(row) } else { short.get(row) }).collect()
    }

    /// Merges the shortlists into the stored rows, and returns the rows that came and went.
    pub fn update(
        &self,
        arrangement: &mut Arrangement,
        letters: &Letters,
    ) -> Result<(Entries, Vec<i64>)> {
        let letters = letters.open()?;
        let offers = Order::by(letters.len(), |letter| letters[letter].0);
        let keys: Vec<&[u8]> = offers.groups().map(|equal| letters[equal[0] as usize].0).collect();
        let row_bytes = letters.first().map_or(0, |(key, entry)| key.len() + entry.len());
        let room = |rows: usize| ByteRows::with_capacity(rows, rows * row_bytes);
        let stored = arrangement.values_of(&keys)?;
        let mut edits = RunBuilder::with_capacity(keys.len() * (row_bytes + 4));
        let (mut changes, mut weights) =
            (Entries(room(2 * keys.len())), Vec::with_capacity(2 * keys.len()));
        // Each entry, with whether it is new. An old one goes first, so a tie changes nothing.
        let mut entries: Vec<(&[u8], bool)> = Vec::new();
        for (group, key) in keys.iter().enumerate() {
            entries.clear();
            let mut old = stored.get(group).unwrap_or_default();
            while !old.is_empty() {
                entries.push((codec::take_bytes(&mut old)?, false));
            }
            for &letter in offers.group(group) {
                let offer = letters[letter as usize].1;
                let place = entries.partition_point(|entry| codec::compare(entry.0, offer).is_le());
                if place < self.limit {
                    entries.insert(place, (offer, true));
                }
            }
            let changes_before = weights.len();
            for (place, &(entry, is_new)) in entries.iter().enumerate() {
                if is_new == (place < self.limit) {
                    changes.push(key, entry);
                    weights.push(if is_new { 1 } else { -1 });
                }
            }
            if weights.len() > changes_before {
                let kept = entries.iter().take(self.limit);
                edits.put_with(key, |value| {
                    kept.for_each(|(entry, _)| codec::put_bytes(value, entry))
                });
            }
        }
        arrangement.write_run(edits);
        Ok((changes, weights))
    }

    /// The rows that these stored values list.
    pub fn decode_stored(&self, keys: &ByteRows, values: &ByteRows) -> Result<Batch> {
        let mut rows = Entries::default();
        for (key, mut value) in keys.iter().zip(values.iter()) {
            while !value.is_empty() {
                rows.push(key, codec::take_bytes(&mut value)?);
            }
        }
        self.decode(&rows, vec![1; rows.0.len()])
    }

    pub fn decode(&self, rows: &Entries, weights: Vec<i64>) -> Result<Batch> {
        let rows = &mut rows.0.slices();
        let keys = codec::decode_keys(&self.types_of(&self.keys), rows)?;
        let order = codec::decode_ordered(&self.types_of(&self.order), &self.options, rows)?;
        let (own, repeated) = self.rest.split_at(self.rest.len() - self.repeated);
        let rest = codec::decode_values(&self.types_of(own), rows)?;
        let parts = [(&self.keys[..], keys), (&self.order, order), (own, rest)];
        let mut changes = Batch::new(assemble(parts), weights);
        if rows.iter().any(|row| !row.is_empty()) {
            let given = codec::encode_values(&changes.select(repeated), rows.len());
            let mut rows: Vec<&[u8]> = rows
                .iter()
                .zip(given.iter())
                .map(|(&row, given)| if row.is_empty() { given } else { row })
                .collect();
            let exact = codec::decode_values(&self.types_of(repeated), &mut rows)?;
            repeated.iter().zip(exact).for_each(|(&at, column)| changes.columns[at] = column);
        }
        Ok(changes)
    }
}

/// The items of each group, as linked lists.
pub(crate) struct Chains {
    lasts: Vec<Option<u32>>,
    previous: Vec<Option<u32>>,
}

impl Chains {
    pub fn new(groups: &[u32], count: usize) -> Self {
        let mut lasts = vec![None; count];
        let link = |(&group, item): (&u32, u32)| lasts[group as usize].replace(item);
        Self { previous: groups.iter().zip(0..).map(link).collect(), lasts }
    }

    pub fn of(&self, group: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(self.lasts[group], |&item| self.previous[item as usize])
            .map(|item| item as usize)
    }
}
