//! Guides a scan to the keys whose later columns have wanted values, whatever their first ones are.
//!
//! It costs a seek or two for each value of the first columns, however many entries those have. So
//! the last hour of a view by site and minute costs the same with any history.

use arrow::datatypes::DataType;
use tidemark_base::{ArrangementId, Result};
use tidemark_state::{KeyRange, Next, StateRead};

use crate::row::codec;

/// It sorts after the first byte of any column.
const AFTER_ALL: u8 = u8::MAX;
/// Seeks pay if this many first entries have at most so many beginnings.
const SAMPLE_ENTRIES: usize = 512;
const MAX_SAMPLE_PREFIXES: usize = 16;

/// Encoded values of one column: ascending, disjoint stretches that include both ends.
pub(crate) type Stretches = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Debug)]
pub(crate) struct SkipScan {
    /// For each of the key's columns up to the last that is limited: its size, unless it is text,
    /// and the wanted values, unless all are.
    columns: Vec<(Option<usize>, Option<Stretches>)>,
}

impl SkipScan {
    /// `None` if no column is limited.
    pub fn new(types: &[DataType], mut wanted: Vec<Option<Stretches>>) -> Option<Self> {
        wanted.truncate(wanted.iter().rposition(Option::is_some)? + 1);
        Some(Self { columns: types.iter().map(codec::fixed_bytes).zip(wanted).collect() })
    }

    /// A [`tidemark_state::Guide`].
    pub fn guide(&self, key: &[u8], target: &mut Vec<u8>) -> bool {
        let mut start = 0;
        for (bytes, wanted) in &self.columns {
            let Some(value) = first_column(&key[start..], *bytes) else { return true };
            if let Some(wanted) = wanted {
                let next = wanted.get(wanted.partition_point(|(_, last)| **last < *value));
                let next = next.map_or(&[AFTER_ALL][..], |(first, _)| first);
                if value < next {
                    target.clear();
                    target.extend(key[..start].iter().chain(next));
                    return false;
                }
            }
            start += value.len();
        }
        true
    }

    /// Whether a seek passes many entries, to judge by an arrangement's first ones.
    pub fn pays(&self, state: &dyn StateRead, id: ArrangementId) -> Result<bool> {
        let free = self.columns.iter().take_while(|(_, wanted)| wanted.is_none());
        let (mut entries, mut prefixes, mut last) = (0, 0, Vec::new());
        state.scan(id, &[KeyRange::all()], &mut |_, key, _| {
            let end = free.clone().fold(0, |end, (bytes, _)| {
                end + first_column(&key[end..], *bytes).map_or(0, <[u8]>::len)
            });
            if key[..end] != last {
                key[..end].clone_into(&mut last);
                prefixes += 1;
            }
            entries += 1;
            match entries < SAMPLE_ENTRIES && prefixes <= MAX_SAMPLE_PREFIXES {
                true => Next::Continue,
                false => Next::Stop,
            }
        })?;
        Ok(prefixes <= MAX_SAMPLE_PREFIXES)
    }
}

#[inline]
fn first_column(key: &[u8], fixed_bytes: Option<usize>) -> Option<&[u8]> {
    let text_bytes = || Some(key.get(1..)?.iter().position(|&byte| byte == 0)? + 2);
    key.get(..fixed_bytes.or_else(text_bytes)?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int16Array, StringArray};
    use proptest::prelude::*;

    use super::*;

    fn encoded(column: impl arrow::array::Array + 'static) -> Vec<u8> {
        codec::encode_keys(&[Arc::new(column) as ArrayRef], 1).get(0).to_vec()
    }

    fn number(value: Option<i16>) -> Vec<u8> {
        encoded(Int16Array::from(vec![value]))
    }

    proptest! {
        #[test]
        fn it_finds_what_a_filter_does_and_skips_the_rest(
            rows in prop::collection::btree_set(
                (prop::option::of("[ab]{0,2}"), prop::option::of(-3..3i16), -40..40i16), 0..900),
            listed in prop::option::of(prop::collection::btree_set(-4..4i16, 0..3)),
            (low, high) in (-45..45i16, -45..45i16),
        ) {
            let key = |(text, middle, last): &(Option<String>, Option<i16>, i16)| {
                let text = encoded(StringArray::from(vec![text.clone()]));
                [text, number(*middle), number(Some(*last))].concat()
            };
            let stretch = |low, high| (number(Some(low)), number(Some(high)));
            let wanted = vec![
                None,
                listed.as_ref().map(|it| it.iter().map(|&it| stretch(it, it)).collect()),
                Some(Vec::from_iter((low <= high).then(|| stretch(low, high)))),
            ];
            let types = [DataType::Utf8, DataType::Int16, DataType::Int16];
            let skip = SkipScan::new(&types, wanted).unwrap();
            let keys: BTreeSet<_> = rows.iter().map(key).collect();
            let (mut found, mut seeks, mut at) = (BTreeSet::new(), 0, Vec::new());
            while let Some(key) = keys.range(at.clone()..).next() {
                if skip.guide(key, &mut at) {
                    found.insert(key.clone());
                    at = [&key[..], &[0]].concat();
                } else {
                    prop_assert!(at > *key);
                    seeks += 1;
                }
            }
            let passes = |(_, middle, last): &&(_, Option<i16>, i16)| {
                listed.as_ref().is_none_or(|it| middle.is_some_and(|middle| it.contains(&middle)))
                    && (low..=high).contains(last)
            };
            prop_assert_eq!(found, rows.iter().filter(passes).map(key).collect());
            // There are eight texts, and seven values of the middle column.
            prop_assert!(seeks <= 2 * 8 * 7);
        }
    }
}
