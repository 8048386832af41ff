//! The accumulators of many groups.
//!
//! A group's counts, extremes and sums are neighbours in memory, and all start as zero. What few
//! groups have, namely errors, wide sums and long extremes, is kept to one side.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::Error;
use tidemark_sql::NumericSum;

use super::exact::{Sum, Wide};
use super::layout::{Layout, Mapping, Slot};

const MAX_SPARE_GROUPS: usize = 1 << 17;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Rare {
    Errors(BTreeMap<Error, i64>),
    Wide(Wide),
    Best(Vec<u8>),
    /// All of a sum of numerics without a scale.
    Numerics(NumericSum),
}

#[derive(Clone, Debug)]
pub(crate) struct States {
    layout: Arc<Layout>,
    len: usize,
    /// The words and sums that each group has.
    pub words_each: usize,
    pub sums_each: usize,
    pub words: Vec<u64>,
    pub sums: Vec<i128>,
    /// Holds nothing that is zero or empty.
    rare: BTreeMap<usize, BTreeMap<Slot, Rare>>,
    pub(super) scratch: Vec<u8>,
}

impl States {
    pub fn new(layout: &Arc<Layout>, len: usize) -> Self {
        let (words_each, sums_each) = (layout.is_count.len(), layout.sums);
        let (words, sums) = (vec![0; len * words_each], vec![0; len * sums_each]);
        let (layout, rare) = (Arc::clone(layout), BTreeMap::new());
        Self { layout, len, words_each, sums_each, words, sums, rare, scratch: Vec::new() }
    }

    /// No groups, and room for this many. One that is [added](Self::resize) just before it is used
    /// is cleared in the cache, which saves a pass over memory.
    pub fn with_capacity(layout: &Arc<Layout>, groups: usize) -> Self {
        let mut states = Self::new(layout, 0);
        states.reserve(groups);
        states
    }

    /// Makes room for this many groups in all.
    pub fn reserve(&mut self, groups: usize) {
        let more = groups.saturating_sub(self.len);
        self.words.reserve_exact(more * self.words_each);
        self.sums.reserve_exact(more * self.sums_each);
    }

    /// Adds groups, or drops the last ones. A group may be given rare parts before it is added.
    #[inline]
    pub fn resize(&mut self, len: usize) {
        if len < self.len {
            while let Some(last) = self.rare.last_entry().filter(|last| *last.key() >= len) {
                last.remove();
            }
        }
        self.len = len;
        self.words.resize(len * self.words_each, 0);
        self.sums.resize(len * self.sums_each, 0);
    }

    pub(super) fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn group_bytes(&self) -> usize {
        self.words_each * size_of::<u64>() + self.sums_each * size_of::<i128>()
    }

    pub fn grow_to(&mut self, len: usize) {
        // Growing copies every group into fresh pages, so it is done in few, large steps.
        if len * self.words_each > self.words.capacity() {
            self.reserve((4 * len).min(len + MAX_SPARE_GROUPS));
        }
        self.resize(len);
    }

    #[inline]
    pub(super) fn words_of(&self, group: usize) -> &[u64] {
        &self.words[group * self.words_each..][..self.words_each]
    }

    #[inline]
    pub(super) fn sums_of(&self, group: usize) -> &[i128] {
        &self.sums[group * self.sums_each..][..self.sums_each]
    }

    /// A group's words, and whether each is a count.
    #[inline]
    pub(super) fn words_mut(&mut self, group: usize) -> (&mut [u64], &[bool]) {
        (&mut self.words[group * self.words_each..][..self.words_each], &self.layout.is_count)
    }

    #[inline]
    pub(super) fn rare_of(&self, group: usize) -> Option<&BTreeMap<Slot, Rare>> {
        self.rare.get(&group)
    }

    #[inline]
    fn rare(&self, group: usize, slot: Slot) -> Option<&Rare> {
        self.rare.get(&group)?.get(&slot)
    }

    pub fn has_rare(&self) -> bool {
        !self.rare.is_empty()
    }

    /// A count, or an extreme that fits a word.
    #[inline]
    pub fn word(&self, group: usize, slot: Slot) -> u64 {
        match slot {
            Slot::Count(index) | Slot::Word(index) => self.words[group * self.words_each + index],
            _ => unreachable!("the slot is a word"),
        }
    }

    #[inline]
    pub fn count(&self, group: usize, slot: Slot) -> i64 {
        self.word(group, slot) as i64
    }

    #[inline]
    pub fn sum(&self, group: usize, slot: Slot) -> Sum<'_> {
        let Slot::Sum(index) = slot else { unreachable!("the slot is a sum") };
        let wide = match self.rare(group, slot) {
            Some(Rare::Wide(wide)) => Some(wide),
            _ => None,
        };
        Sum { fixed: self.sums[group * self.sums_each + index], wide }
    }

    pub fn numerics(&self, group: usize, slot: Slot) -> Option<&NumericSum> {
        match self.rare(group, slot) {
            Some(Rare::Numerics(sum)) => Some(sum),
            _ => None,
        }
    }

    pub fn long(&self, group: usize, slot: Slot) -> Option<&[u8]> {
        match self.rare(group, slot) {
            Some(Rare::Best(bytes)) => Some(bytes),
            _ => None,
        }
    }

    /// Every error, with its group and slot.
    pub fn errors(&self) -> impl Iterator<Item = (usize, Slot, &Error)> {
        let all = self.rare.iter().flat_map(|(&group, rare)| rare.iter().map(move |r| (group, r)));
        all.flat_map(|(group, (&slot, rare))| {
            let errors = if let Rare::Errors(errors) = rare { Some(errors) } else { None };
            errors.into_iter().flat_map(BTreeMap::keys).map(move |error| (group, slot, error))
        })
    }

    /// Whether some row has been counted.
    #[inline]
    pub fn has_rows(&self, group: usize) -> bool {
        let mut words = self.words_of(group).iter().zip(&self.layout.is_count);
        words.any(|(&word, &is_count)| is_count && word != 0)
    }

    pub fn has_errors(&self, group: usize) -> bool {
        let rare = self.rare.get(&group);
        rare.is_some_and(|rare| rare.values().any(|rare| matches!(rare, Rare::Errors(_))))
    }

    /// Whether merging the group through `mapping` could change anything.
    #[inline]
    pub fn contributes(&self, group: usize, mapping: &Mapping) -> bool {
        let (words, sums) = (self.words_of(group), self.sums_of(group));
        mapping.counts.iter().any(|&(from, _)| words[from] != 0)
            || mapping.sums.iter().any(|&(from, _)| sums[from] != 0)
            // A correction can leave the counts as they were, and yet bring a new extreme.
            || mapping.words.iter().any(|&(from, _)| words[from] != 0)
            || self
                .rare
                .get(&group)
                .is_some_and(|rare| mapping.slots.iter().any(|(from, _)| rare.contains_key(from)))
    }

    #[inline]
    pub fn are_equal(&self, a: usize, b: usize) -> bool {
        self.words_of(a).iter().eq(self.words_of(b))
            && self.sums_of(a).iter().eq(self.sums_of(b))
            && self.rare.get(&a) == self.rare.get(&b)
    }

    #[inline]
    pub fn are_equal_in(&self, a: usize, b: usize, slots: &[Slot]) -> bool {
        slots.iter().all(|&slot| {
            let is_same = match slot {
                Slot::Count(_) | Slot::Word(_) => self.word(a, slot) == self.word(b, slot),
                Slot::Sum(index) => self.sums_of(a)[index] == self.sums_of(b)[index],
                Slot::Long(_) => true,
            };
            is_same && self.rare(a, slot) == self.rare(b, slot)
        })
    }

    /// Makes the group `to` a copy of `from`.
    #[inline]
    pub fn copy(&mut self, from: usize, to: usize) {
        let (words, sums) = (self.words_each, self.sums_each);
        self.words.copy_within(from * words..(from + 1) * words, to * words);
        self.sums.copy_within(from * sums..(from + 1) * sums, to * sums);
        match self.rare.get(&from) {
            Some(rare) => self.rare.insert(to, rare.clone()),
            None => self.rare.remove(&to),
        };
    }

    /// The same from other states of this layout.
    pub fn copy_from(&mut self, source: &States, from: usize, to: usize) {
        self.words_mut(to).0.copy_from_slice(source.words_of(from));
        self.sums[to * self.sums_each..][..self.sums_each].copy_from_slice(source.sums_of(from));
        self.rare.remove(&to);
        self.rare.extend(source.rare_of(from).map(|rare| (to, rare.clone())));
    }

    #[inline]
    pub fn add_fixed(&mut self, group: usize, index: usize, term: i128, weight: i64) {
        let sum = &mut self.sums[group * self.sums_each + index];
        let total = match weight {
            1 => sum.checked_add(term),
            -1 => sum.checked_sub(term),
            _ => term.checked_mul(weight.into()).and_then(|term| sum.checked_add(term)),
        };
        match total {
            Some(total) => *sum = total,
            None => self.spill(group, index, term, weight),
        }
    }

    /// Adds one term to each of a group's first sums.
    #[inline(always)]
    pub(super) fn add_sums(&mut self, group: usize, mut terms: impl Iterator<Item = i128>) {
        let mut added = 0;
        loop {
            let sums = &mut self.sums[group * self.sums_each..][added..self.sums_each];
            let overflowing = sums.iter_mut().zip(terms.by_ref()).find_map(|(sum, term)| {
                added += 1;
                sum.checked_add(term).map(|total| *sum = total).is_none().then_some(term)
            });
            let Some(term) = overflowing else { return };
            self.spill(group, added - 1, term, 1);
        }
    }

    /// Empties a full fixed part into the wide part, so that the next additions fit again.
    #[cold]
    fn spill(&mut self, group: usize, index: usize, term: i128, weight: i64) {
        let mut wide =
            Wide::of_fixed(std::mem::take(&mut self.sums[group * self.sums_each + index]));
        wide.add(&Wide::of_fixed(term), weight);
        self.add_wide(group, Slot::Sum(index), wide, 1);
    }

    pub fn add_wide(&mut self, group: usize, slot: Slot, wide: Wide, weight: i64) {
        self.add_rare(group, slot, &Rare::Wide(wide), weight);
    }

    /// Counts an error, without the value that it quotes: a group must not grow with its bad rows.
    pub fn add_error(&mut self, group: usize, slot: Slot, error: &Error, weight: i64) {
        let mut error = error.clone();
        if let (Some(open), Some(close)) = (error.message.find('"'), error.message.rfind('"'))
            && open < close
        {
            error.message.replace_range(open + 1..close, "...");
        }
        self.add_rare(group, slot, &Rare::Errors([(error, 1)].into()), weight);
    }

    /// Keeps `value` if it is better than the long extreme.
    pub fn offer_long(&mut self, group: usize, slot: Slot, value: &[u8]) {
        if self.long(group, slot).is_none_or(|best| value < best) {
            self.set_rare(group, slot, Some(Rare::Best(value.to_vec())));
        }
    }

    /// Replaces an extreme with a value in the form of [`super::extreme`].
    pub fn set_extreme(&mut self, group: usize, slot: Slot, value: Option<&[u8]>) {
        match slot {
            Slot::Word(index) => {
                self.words[group * self.words_each + index] =
                    value.map_or(0, super::extreme::word_of);
            }
            _ => self.set_rare(group, slot, value.map(|value| Rare::Best(value.to_vec()))),
        }
    }

    /// Whether the extreme in `group` is at least as good as `other`'s in `other_group`.
    pub fn reaches(&self, group: usize, other: &States, other_group: usize, slot: Slot) -> bool {
        match slot {
            Slot::Word(_) => self.word(group, slot) >= other.word(other_group, slot),
            _ => match (self.long(group, slot), other.long(other_group, slot)) {
                (Some(ours), Some(theirs)) => ours <= theirs,
                (_, theirs) => theirs.is_none(),
            },
        }
    }

    fn set_rare(&mut self, group: usize, slot: Slot, rare: Option<Rare>) {
        let slots = self.rare.entry(group).or_default();
        match rare {
            Some(rare) => slots.insert(slot, rare),
            None => slots.remove(&slot),
        };
        if slots.is_empty() {
            self.rare.remove(&group);
        }
    }

    #[cold]
    pub(super) fn add_rare(&mut self, group: usize, slot: Slot, rare: &Rare, weight: i64) {
        let mut current = || self.rare.get_mut(&group).and_then(|slots| slots.remove(&slot));
        let total = match rare {
            Rare::Best(value) if weight > 0 => return self.offer_long(group, slot, value),
            Rare::Best(_) => return,
            Rare::Wide(wide) => {
                let mut total =
                    if let Some(Rare::Wide(total)) = current() { total } else { Wide::default() };
                total.add(wide, weight);
                (!total.is_zero()).then_some(Rare::Wide(total))
            }
            Rare::Numerics(sum) => {
                let mut total = if let Some(Rare::Numerics(total)) = current() {
                    total
                } else {
                    Default::default()
                };
                total.merge(sum, weight);
                (!total.is_empty()).then_some(Rare::Numerics(total))
            }
            Rare::Errors(errors) => {
                let mut total =
                    if let Some(Rare::Errors(total)) = current() { total } else { BTreeMap::new() };
                for (error, rows) in errors {
                    *total.entry(error.clone()).or_default() += rows * weight;
                    if total[error] == 0 {
                        total.remove(error);
                    }
                }
                (!total.is_empty()).then_some(Rare::Errors(total))
            }
        };
        self.set_rare(group, slot, total);
    }

    /// Adds `weight` copies of `source`'s group `from` to `to`. A negative weight leaves the
    /// extremes alone.
    #[inline]
    pub fn merge(
        &mut self,
        to: usize,
        source: &States,
        from: usize,
        mapping: &Mapping,
        weight: i64,
    ) {
        let (words, sums) = (source.words_of(from), source.sums_of(from));
        let totals = &mut self.words[to * self.words_each..][..self.words_each];
        for &(from, to) in &mapping.counts {
            totals[to] = totals[to].wrapping_add(words[from].wrapping_mul(weight as u64));
        }
        if weight > 0 {
            mapping.words.iter().for_each(|&(from, to)| totals[to] = totals[to].max(words[from]));
        }
        if weight == 1 && mapping.fills_first_sums {
            self.add_sums(to, mapping.sums.iter().map(|&(from, _)| sums[from]));
        } else {
            for &(from, index) in &mapping.sums {
                self.add_fixed(to, index, sums[from], weight);
            }
        }
        if let Some(rare) = source.rare.get(&from) {
            for (from, slot) in &mapping.slots {
                rare.get(from).into_iter().for_each(|rare| self.add_rare(to, *slot, rare, weight));
            }
        }
    }
}
