//! Whole rows in an arrangement, in the order of some of their columns.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::DataType;
use tidemark_base::Result;
use tidemark_state::{KeyRange, Next, RunBuilder};

use crate::operators::arrangement::Arrangement;
use crate::row::byte_rows::append;
use crate::row::order::Order;
use crate::{Batch, ByteRows, Expiry, codec};

/// Splits rows into a key and the rest: every column that the key does not give back exactly.
#[derive(Clone, Debug)]
pub struct RowLayout {
    types: Vec<DataType>,
    keys: Vec<usize>,
    rest: Vec<usize>,
}

impl RowLayout {
    pub fn new(types: &[DataType], keys: &[usize]) -> Self {
        let is_in_key = |c: &usize| keys.contains(c) && codec::key_is_lossless(&types[*c]);
        let rest = (0..types.len()).filter(|column| !is_in_key(column)).collect();
        Self { types: types.to_vec(), keys: keys.to_vec(), rest }
    }

    pub fn types(&self) -> &[DataType] {
        &self.types
    }

    pub fn keys(&self) -> &[usize] {
        &self.keys
    }

    pub fn encode_keys(&self, rows: &Batch) -> ByteRows {
        codec::encode_keys(&rows.select(&self.keys), rows.len())
    }

    pub fn encode_rest(&self, rows: &Batch) -> ByteRows {
        codec::encode_values(&rows.select(&self.rest), rows.len())
    }

    /// Rebuilds rows that are each a key followed by its rest.
    pub fn decode(&self, rows: &mut [&[u8]]) -> Result<Vec<ArrayRef>> {
        let types = |columns: &[usize]| -> Vec<DataType> {
            columns.iter().map(|&column| self.types[column].clone()).collect()
        };
        let keys = codec::decode_keys(&types(&self.keys), rows)?;
        let rest = codec::decode_values(&types(&self.rest), rows)?;
        Ok(assemble([(&self.keys[..], keys), (&self.rest, rest)]))
    }

    /// The same for rows that nothing follows. One that was stored before its table got its last
    /// columns ends early, and is NULL in those.
    pub fn decode_padded(&self, rows: &mut [&[u8]]) -> Result<Vec<ArrayRef>> {
        let types: Vec<_> = self.keys.iter().map(|&key| self.types[key].clone()).collect();
        let (keys, mut rest) = (codec::decode_keys(&types, rows)?, Vec::new());
        for types in self.rest.iter().map(|&column| &self.types[column..=column]) {
            if rows.iter().all(|row| !row.is_empty()) {
                rest.extend(codec::decode_values(types, rows)?);
                continue;
            }
            let null = codec::encode_values(&[new_null_array(&types[0], 1)], 1);
            let mut padded: Vec<_> =
                rows.iter().map(|&it| if it.is_empty() { null.get(0) } else { it }).collect();
            rest.extend(codec::decode_values(types, &mut padded)?);
            rows.iter_mut()
                .zip(padded)
                .for_each(|(row, left)| *row = &row[row.len() - left.len()..]);
        }
        Ok(assemble([(&self.keys[..], keys), (&self.rest, rest)]))
    }
}

/// Puts columns at their positions. A later one replaces an earlier.
pub(crate) fn assemble<const N: usize>(parts: [(&[usize], Vec<ArrayRef>); N]) -> Vec<ArrayRef> {
    let columns = parts.into_iter().flat_map(|(positions, columns)| positions.iter().zip(columns));
    let mut placed = BTreeMap::new();
    placed.extend(columns);
    placed.into_values().collect()
}

/// A multiset stored as `key | rest -> weight`, so that one key's rows are neighbours. If no key
/// ever has two rows it is `key -> rest | weight`, and a row is replaced without being read.
#[derive(Clone, Debug)]
pub struct Multiset {
    layout: RowLayout,
    is_unique: bool,
}

impl Multiset {
    pub fn new(types: &[DataType], keys: &[usize], is_unique: bool) -> Self {
        Self { layout: RowLayout::new(types, keys), is_unique }
    }

    pub fn layout(&self) -> &RowLayout {
        &self.layout
    }

    pub(crate) fn is_unique(&self) -> bool {
        self.is_unique
    }

    /// Applies changes.
    pub fn update(&self, arrangement: &mut Arrangement, changes: &Batch) -> Result<()> {
        let (keys, rests) = (self.layout.encode_keys(changes), self.layout.encode_rest(changes));
        if !self.is_unique {
            return add_weights(arrangement, &keys.joined_with(&rests), &changes.weights);
        }
        let mut edits = RunBuilder::with_capacity(keys.size_bytes() + rests.size_bytes());
        let mut totals: Vec<(&[u8], i64)> = Vec::new();
        for rows in Order::of(&keys).groups() {
            // Besides the row that goes and the one that comes, a few may do both.
            totals.clear();
            for &row in rows {
                let (rest, weight) = (rests.get(row as usize), changes.weights[row as usize]);
                match totals.iter().position(|total| codec::same(total.0, rest)) {
                    Some(at) if totals[at].1 == -weight => drop(totals.swap_remove(at)),
                    Some(at) => totals[at].1 += weight,
                    None => totals.extend((weight != 0).then_some((rest, weight))),
                }
            }
            let key = keys.get(rows[0] as usize);
            match totals.iter().find(|total| total.1 > 0) {
                Some(&(rest, weight)) => edits.put_with(key, |value| {
                    append(value, rest);
                    codec::put_varint(value, weight);
                }),
                None if totals.is_empty() => {}
                None => edits.delete(key),
            }
        }
        arrangement.write_run(edits);
        Ok(())
    }

    /// The changes to rows that have not expired. An expired row stays until it is swept, unless
    /// another takes its unique key: it is then retracted here, as the sweep would have.
    pub(crate) fn unfrozen(
        &self,
        arrangement: &Arrangement,
        changes: &Batch,
        expiry: Expiry,
    ) -> Result<Batch> {
        let changes = expiry.unexpired(changes)?;
        if !self.is_unique || self.layout.keys.contains(&expiry.column) {
            return Ok(changes);
        }
        let (stored, _) =
            self.lookup(arrangement, &self.layout.encode_keys(&changes).distinct().0)?;
        let expired = expiry.expired(&stored.columns[expiry.column])?;
        let displaced = stored.take(&expired.set_indices_u32().collect::<Vec<_>>()).negated();
        Ok(Batch::concat(&self.layout.types, vec![displaced, changes]))
    }

    /// The rows under each of the ascending, encoded `keys`, and for each row its key's index.
    pub fn lookup(&self, arrangement: &Arrangement, keys: &ByteRows) -> Result<(Batch, Vec<u32>)> {
        if !self.is_unique {
            return self.scan(arrangement, &keys.iter().map(KeyRange::prefix).collect::<Vec<_>>());
        }
        let (mut entries, mut found) = (Entries::default(), Vec::with_capacity(keys.len()));
        arrangement.get_many(&keys.slices(), |index, value| {
            found.push((index as u32, found.len() as u32));
            entries.push(keys.get(index), value);
        })?;
        // Each layer's finds are already in order.
        found.sort();
        let (indexes, rows): (Vec<u32>, Vec<u32>) = found.into_iter().unzip();
        let rows = rows.into_iter().map(|row| entries.0.get(row as usize));
        Ok((self.decode_front(&mut rows.collect::<Vec<_>>())?, indexes))
    }

    /// The rows in each range, in order, and for each row its range's index.
    pub fn scan(
        &self,
        arrangement: &Arrangement,
        ranges: &[KeyRange],
    ) -> Result<(Batch, Vec<u32>)> {
        let (mut entries, mut indexes) = (Entries::default(), Vec::new());
        arrangement.scan(ranges, |range, key, value| {
            entries.push(key, value);
            indexes.push(range as u32);
            Next::Continue
        })?;
        Ok((self.decode(&entries)?, indexes))
    }

    /// A bounded number of rows from the entry `start` on, and the entry after them.
    pub(crate) fn chunk_from(
        &self,
        arrangement: &Arrangement,
        start: Vec<u8>,
    ) -> Result<(Batch, Option<Vec<u8>>)> {
        let mut entries = Entries::default();
        let next = arrangement.scan_chunk(start, |key, value| entries.push(key, value))?;
        Ok((self.decode(&entries)?, next))
    }

    pub fn decode(&self, entries: &Entries) -> Result<Batch> {
        self.decode_front(&mut entries.0.slices())
    }

    /// Reads a key and its value from the front of each row, and leaves the rest there.
    pub(crate) fn decode_front(&self, rows: &mut [&[u8]]) -> Result<Batch> {
        let columns = self.layout.decode(rows)?;
        let weights = rows.iter_mut().map(codec::take_varint).collect::<Result<_>>()?;
        Ok(Batch::new(columns, weights))
    }
}

/// Entries that were read from an arrangement, each as its key followed by its value.
#[derive(Clone, Debug, Default)]
pub struct Entries(pub ByteRows);

impl Entries {
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.0.push_with(|row| {
            append(row, key);
            append(row, value);
        });
    }
}

/// Adds to the weights that are stored, as varints, under `keys`. A key goes when it reaches zero.
pub fn add_weights(arrangement: &mut Arrangement, keys: &ByteRows, weights: &[i64]) -> Result<()> {
    let order = Order::of(keys);
    let total = |equal: &[u32]| {
        (keys.get(equal[0] as usize), equal.iter().map(|&row| weights[row as usize]).sum::<i64>())
    };
    let (keys, mut totals): (Vec<&[u8]>, Vec<i64>) =
        order.groups().map(total).filter(|(_, total)| *total != 0).unzip();
    let mut outcome = Ok(());
    arrangement.get_many(&keys, |index, mut value| match codec::take_varint(&mut value) {
        Ok(weight) => totals[index] += weight,
        Err(error) => outcome = Err(error),
    })?;
    let mut edits = RunBuilder::new();
    for (key, total) in keys.into_iter().zip(totals) {
        match total {
            0 => edits.delete(key),
            _ => edits.put_with(key, |value| codec::put_varint(value, total)),
        }
    }
    arrangement.write_run(edits);
    outcome
}
