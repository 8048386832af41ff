//! A scan for given values of a key's second column, whatever its first is.
//!
//! It reads on while matches are close together, and seeks once it has passed several entries in
//! vain. So it costs a seek for each value of the first column, or a plain scan if that is less.

use tidemark_base::Result;
use tidemark_state::{KeyRange, Next, Visit};

/// About as many entries as take the time of a seek.
const MAX_MISSES: usize = 12;

#[derive(Debug)]
pub(crate) struct SkipScan {
    /// The size of the encoded first column.
    pub prefix_bytes: usize,
    /// Encoded, ascending and distinct.
    pub values: Vec<Vec<u8>>,
}

impl SkipScan {
    /// More would make a seek dearer than what it skips.
    pub const MAX_VALUES: usize = 16;

    /// Visits the matches in a range that ends between two values of the first column.
    pub fn run(
        &self,
        scan: impl Fn(&[KeyRange], &mut Visit) -> Result<()>,
        whole: &KeyRange,
        visit: &mut Visit,
    ) -> Result<()> {
        // The matches that are left under one first column, and all that follows those.
        let (mut ranges, mut rest) = (Vec::new(), Some(whole.clone()));
        while !ranges.is_empty() || rest.is_some() {
            let (sought, mut missed, mut misses) = (ranges.len(), Vec::new(), 0);
            ranges.extend(rest.take());
            scan(&ranges, &mut |range, key, value| {
                let (prefix, tail) = key.split_at(self.prefix_bytes.min(key.len()));
                if range < sought || self.values.iter().any(|value| tail.starts_with(value)) {
                    return visit(0, key, value);
                }
                misses = if missed.starts_with(prefix) { misses + 1 } else { 1 };
                key.clone_into(&mut missed);
                if misses < MAX_MISSES { Next::Continue } else { Next::Stop }
            })?;
            ranges.clear();
            if misses == MAX_MISSES {
                let prefix = &missed[..self.prefix_bytes];
                let starts = self.values.iter().map(|value| [prefix, value].concat());
                ranges.extend(starts.filter(|it| *it > missed).map(|it| KeyRange::prefix(&it)));
                let next = KeyRange::prefix(prefix).end.filter(|next| whole.reaches(next));
                rest = next.map(|start| KeyRange { start, end: whole.end.clone() });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_what_a_filter_does_and_skips_the_rest(
            keys in prop::collection::btree_set((250..=255u8, 0..60u8, 0..2u8), 0..500),
            values in prop::collection::btree_set(0..60u8, 0..4),
            (start, end) in (249..=255u8, prop::option::of(251..=255u8)),
        ) {
            let keys: BTreeSet<_> = keys.into_iter().map(|(a, b, c)| vec![a, b, c]).collect();
            let whole = KeyRange { start: vec![start], end: end.map(|end| vec![end]) };
            let within = |range: &KeyRange, key: &[u8]| *key >= *range.start && range.reaches(key);
            let read = Cell::new(0);
            let scan = |ranges: &[KeyRange], visit: &mut Visit| {
                let all = ranges.iter().enumerate().flat_map(|(at, range)| {
                    keys.iter().filter(move |key| within(range, key)).map(move |key| (at, key))
                });
                let mut all = all.inspect(|_| read.set(read.get() + 1));
                all.find(|(at, key)| visit(*at, key, &[]) == Next::Stop);
                Ok(())
            };
            let skip = SkipScan { prefix_bytes: 1, values: values.iter().map(|it| vec![*it]).collect() };
            let mut found = Vec::new();
            skip.run(scan, &whole, &mut |_, key, _| {
                found.push(key.to_vec());
                Next::Continue
            }).unwrap();
            let wanted = keys.iter().filter(|key| within(&whole, key) && values.contains(&key[1]));
            prop_assert_eq!(&found, &wanted.cloned().collect::<Vec<_>>());
            prop_assert!(read.get() <= found.len() + 6 * MAX_MISSES);
        }
    }
}
