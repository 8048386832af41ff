//! The first rows for each key of an append-only input.
//!
//! A row is its key and an *entry*: its ordering columns as a key, then whatever those two do not
//! give back. Entries compare as bytes, and a key's stored value lists its least ones.

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use tidemark_base::Result;

use crate::mail::Letters;
use crate::multiset::assemble;
use crate::{Arrangement, Batch, ByteRows, Edits, Entries, Top, codec};

#[derive(Debug)]
pub(crate) struct Ranking {
    types: Vec<DataType>,
    pub keys: Vec<usize>,
    pub partition_keys: usize,
    pub order: Vec<usize>,
    pub options: Vec<SortOptions>,
    pub rest: Vec<usize>,
    pub limit: usize,
}

impl Ranking {
    pub fn new(top: &Top, types: &[DataType]) -> Self {
        let (order, options): (Vec<usize>, _) = top.order.iter().copied().unzip();
        let is_given = |c: &usize| {
            (top.keys.contains(c) || order.contains(c)) && codec::key_is_lossless(&types[*c])
        };
        let rest = (0..types.len()).filter(|column| !is_given(column)).collect();
        let (keys, partition_keys, limit) = (top.keys.clone(), top.partition_keys, top.limit);
        Self { types: types.to_vec(), keys, partition_keys, order, options, rest, limit }
    }

    fn types_of(&self, columns: &[usize]) -> Vec<DataType> {
        columns.iter().map(|&column| self.types[column].clone()).collect()
    }

    /// Merges the shortlists into the stored rows, and returns the rows that came and went.
    pub fn update(
        &self,
        arrangement: &mut Arrangement,
        letters: &Letters,
    ) -> Result<(Entries, Vec<i64>)> {
        let letters = letters.open()?;
        let (keys, groups) = letters.iter().map(|letter| letter.0).collect::<ByteRows>().distinct();
        let offers = Chains::new(&groups, keys.len());
        let (mut stored, mut places) = (ByteRows::default(), vec![None; keys.len()]);
        arrangement.get_many(&keys.slices(), |group, value| {
            places[group] = Some(stored.len());
            stored.push(value);
        })?;
        let entry_bytes = letters.first().map_or(0, |letter| letter.1.len());
        let mut edits = Edits::with_room(&keys, entry_bytes + 1);
        let changes = ByteRows::with_capacity(
            2 * keys.len(),
            2 * (keys.size_bytes() + keys.len() * entry_bytes),
        );
        let (mut changes, mut weights) = (Entries(changes), Vec::with_capacity(2 * keys.len()));
        // Each entry, with whether it is new. An old one goes first, so a tie changes nothing.
        let mut entries: Vec<(&[u8], bool)> = Vec::new();
        for (group, key) in keys.iter().enumerate() {
            entries.clear();
            let mut old = places[group].map_or(&[][..], |place| stored.get(place));
            while !old.is_empty() {
                entries.push((codec::take_bytes(&mut old)?, false));
            }
            entries.extend(offers.of(group).map(|letter| (letters[letter].1, true)));
            entries.sort_unstable_by(|a, b| codec::compare(a.0, b.0).then(a.1.cmp(&b.1)));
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
        arrangement.write(edits);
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
        let rest = codec::decode_values(&self.types_of(&self.rest), rows)?;
        Ok(Batch::new(
            assemble([(&self.keys, keys), (&self.order, order), (&self.rest, rest)]),
            weights,
        ))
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
