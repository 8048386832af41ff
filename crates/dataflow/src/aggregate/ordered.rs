//! Minima and maxima of rows that can be retracted, which need every value.
//!
//! For each extreme, a group keeps its best few values in a *bag*, and all of a group's bags are
//! one stored row. Values that are worse than all of those *overflow* into an ordered arrangement.
//! So a small group costs one row, and a large one is scanned only when its bag runs out.
//!
//! A bag is empty only if nothing has overflowed.

use smallvec::SmallVec;
use tidemark_base::Result;
use tidemark_state::{KeyRange, Next, RunBuilder};

use super::groups::{self, Groups};
use super::layout::Slot;
use crate::codec::{compare, put_bytes, put_varint, take_bytes, take_varint};
use crate::{ByteRows, Context, add_weights};

const BAGS: u8 = 1;
const OVERFLOW: u8 = 2;
/// A bag is refilled to this many values, and cut back to it when it holds twice as many.
const BAG_VALUES: usize = 8;

/// Copies of a value that come to or leave one extreme of one group.
#[derive(Clone, Copy)]
pub(crate) struct Change<'a> {
    pub group: u32,
    pub extreme: u32,
    pub value: &'a [u8],
    pub weight: i64,
}

#[derive(Clone, Default)]
struct Bag<'a> {
    /// Ascending, with their weights.
    values: SmallVec<[(&'a [u8], i64); 6]>,
    overflowed_weight: i64,
}

/// Changes to the overflow, whose keys are `group key | extreme | value`.
#[derive(Default)]
struct Overflow {
    keys: ByteRows,
    weights: Vec<i64>,
}

/// The overflow's prefix for one bag.
#[derive(Clone, Copy)]
struct Prefix<'a>(&'a [u8], u32);

impl Prefix<'_> {
    fn write(self, key: &mut Vec<u8>) {
        key.extend_from_slice(self.0);
        key.extend_from_slice(&self.1.to_be_bytes());
    }

    fn range(self) -> KeyRange {
        let mut prefix = Vec::new();
        self.write(&mut prefix);
        KeyRange::prefix(&prefix)
    }
}

impl Overflow {
    fn add(&mut self, prefix: Prefix, bag: &mut i64, value: &[u8], weight: i64) {
        *bag += weight;
        self.weights.push(weight);
        self.keys.push_with(|key| {
            prefix.write(key);
            key.extend_from_slice(value);
        });
    }

    fn write(&mut self, context: &mut Context) -> Result<()> {
        let Self { keys, weights } = std::mem::take(self);
        add_weights(&mut context.arrangement(OVERFLOW), &keys, &weights)
    }
}

impl<'a> Bag<'a> {
    fn decode(bytes: &mut &'a [u8]) -> Result<Self> {
        let mut bag = Self { overflowed_weight: take_varint(bytes)?, ..Self::default() };
        for _ in 0..take_varint(bytes)? {
            bag.values.push((take_bytes(bytes)?, take_varint(bytes)?));
        }
        Ok(bag)
    }

    fn encode(&self, bytes: &mut Vec<u8>) {
        put_varint(bytes, self.overflowed_weight);
        put_varint(bytes, self.values.len() as i64);
        for &(value, weight) in &self.values {
            put_bytes(bytes, value);
            put_varint(bytes, weight);
        }
    }

    fn apply<'c: 'a>(
        &mut self,
        changes: &mut [Change<'c>],
        prefix: Prefix,
        overflow: &mut Overflow,
    ) {
        if changes.len() > BAG_VALUES {
            // In this order each is inserted near the end.
            changes.sort_unstable_by(|a, b| compare(a.value, b.value));
        }
        let worst = self.values.last().filter(|_| self.overflowed_weight != 0).map(|last| last.0);
        for &Change { value, weight, .. } in &*changes {
            if worst.is_some_and(|worst| value > worst) {
                overflow.add(prefix, &mut self.overflowed_weight, value, weight);
                continue;
            }
            match self.values.binary_search_by(|entry| compare(entry.0, value)) {
                Ok(at) => self.values[at].1 += weight,
                Err(at) => self.values.insert(at, (value, weight)),
            }
        }
        self.values.retain(|entry| entry.1 != 0);
        if self.values.len() > 2 * BAG_VALUES {
            for (value, weight) in self.values.drain(BAG_VALUES..) {
                overflow.add(prefix, &mut self.overflowed_weight, value, weight);
            }
        }
    }
}

/// Applies `changes`, and sets the extremes of the groups' new versions.
pub(crate) fn update(
    context: &mut Context,
    groups: &mut Groups,
    mut changes: Vec<Change>,
) -> Result<()> {
    let slots: Vec<Slot> = groups.schema.layout.extremes().map(|(_, slot, _)| slot).collect();
    let keys = groups.keys.slices();
    let prefix = |bag: usize| Prefix(keys[bag / slots.len()], (bag % slots.len()) as u32);

    let (mut stored, mut owners) = (ByteRows::default(), Vec::new());
    context.arrangement(BAGS).get_many(&keys, |group, value| {
        stored.push(value);
        owners.push(group);
    })?;
    let mut refills = ByteRows::default();
    let mut bags = vec![Bag::default(); keys.len() * slots.len()];
    for (group, mut value) in owners.into_iter().zip(stored.iter()) {
        for bag in &mut bags[group * slots.len()..][..slots.len()] {
            *bag = Bag::decode(&mut value)?;
        }
    }

    changes.sort_by_key(|change| (change.group, change.extreme));
    let (mut overflow, mut is_changed) = (Overflow::default(), vec![false; keys.len()]);
    for changes in changes.chunk_by_mut(|a, b| (a.group, a.extreme) == (b.group, b.extreme)) {
        let bag = changes[0].group as usize * slots.len() + changes[0].extreme as usize;
        bags.get_mut(bag).ok_or_else(crate::codec::malformed)?.apply(
            changes,
            prefix(bag),
            &mut overflow,
        );
        is_changed[changes[0].group as usize] = true;
    }
    overflow.write(context)?;

    let is_drained =
        |bag: &usize| bags[*bag].values.is_empty() && bags[*bag].overflowed_weight != 0;
    let drained: Vec<usize> = (0..bags.len()).filter(is_drained).collect();
    let ranges: Vec<KeyRange> = drained.iter().map(|&bag| prefix(bag).range()).collect();
    let takers = best_overflowed(context, &ranges, &mut refills)?;
    for (range, mut entry) in takers.into_iter().zip(refills.iter()) {
        let (bag, value, weight) =
            (drained[range], take_bytes(&mut entry)?, take_varint(&mut entry)?);
        bags[bag].values.push((value, weight));
        overflow.add(prefix(bag), &mut bags[bag].overflowed_weight, value, -weight);
    }
    overflow.write(context)?;

    let mut edits = RunBuilder::with_capacity(stored.size_bytes() + 8 * keys.len());
    for (group, bags) in
        bags.chunks(slots.len()).enumerate().filter(|(group, _)| is_changed[*group])
    {
        for (bag, &slot) in bags.iter().zip(&slots) {
            groups.versions.set_extreme(
                groups::new(group),
                slot,
                bag.values.first().map(|best| best.0),
            );
        }
        match bags.iter().all(|bag| bag.values.is_empty()) {
            true => edits.delete(keys[group]),
            false => {
                edits.put_with(keys[group], |value| bags.iter().for_each(|bag| bag.encode(value)))
            }
        }
    }
    context.arrangement(BAGS).write_run(edits);
    Ok(())
}

/// Reads a bagful from the front of each range, as `value | weight`. Returns each entry's range.
fn best_overflowed(
    context: &mut Context,
    ranges: &[KeyRange],
    entries: &mut ByteRows,
) -> Result<Vec<usize>> {
    let mut takers = Vec::new();
    context.arrangement(OVERFLOW).scan(ranges, |range, key, weight| {
        entries.push_with(|entry| {
            put_bytes(entry, &key[ranges[range].start.len()..]);
            entry.extend_from_slice(weight);
        });
        takers.push(range);
        let is_full =
            takers.len().checked_sub(BAG_VALUES).is_some_and(|first| takers[first] == range);
        if is_full { Next::NextRange } else { Next::Continue }
    })?;
    Ok(takers)
}
