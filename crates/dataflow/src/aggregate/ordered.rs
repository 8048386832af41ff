//! Minima and maxima of rows that can be retracted, which need every value.
//!
//! For each extreme, a group keeps its best few values in a *bag*, and all of a group's bags are
//! one stored row. Values that are worse than all of those *overflow* into an ordered arrangement.
//! So a small group costs one row, and a large one is scanned only when its bag runs out.
//!
//! A bag is empty only if nothing has overflowed.

use itertools::Itertools;
use tidemark_base::Result;
use tidemark_state::{KeyRange, Next, RunBuilder};

use super::groups::{self, Groups};
use super::layout::Slot;
use crate::codec::{compare, malformed, put_bytes, put_varint, take_bytes, take_varint};
use crate::{ByteRows, Context, add_weights};

const BAGS: u8 = 1;
const OVERFLOW: u8 = 2;
/// A bag is refilled to this many values, and cut back to it when it holds twice as many.
const BAG_VALUES: usize = 8;
/// About what a bag of a few numbers takes.
const BAG_BYTES: usize = 40;

/// A value, and how many copies of it come or go.
type Change<'a> = (&'a [u8], i64);

#[derive(Clone, Default)]
struct Bag<'a> {
    /// Ascending, with their weights.
    values: Vec<(&'a [u8], i64)>,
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
    /// Replaces its contents with those at the front of `bytes`, if there are any.
    fn decode(&mut self, bytes: &mut &'a [u8]) -> Result<()> {
        self.values.clear();
        self.overflowed_weight = 0;
        if !bytes.is_empty() {
            self.overflowed_weight = take_varint(bytes)?;
            for _ in 0..take_varint(bytes)? {
                self.values.push((take_bytes(bytes)?, take_varint(bytes)?));
            }
        }
        Ok(())
    }

    fn is_drained(&self) -> bool {
        self.values.is_empty() && self.overflowed_weight != 0
    }

    fn encode(&self, bytes: &mut Vec<u8>) {
        put_varint(bytes, self.overflowed_weight);
        put_varint(bytes, self.values.len() as i64);
        for &(value, weight) in &self.values {
            put_bytes(bytes, value);
            put_varint(bytes, weight);
        }
    }

    fn apply(&mut self, changes: &mut Vec<Change<'a>>, prefix: Prefix, overflow: &mut Overflow) {
        if changes.len() > BAG_VALUES {
            // In this order each is inserted near the end.
            changes.sort_unstable_by(|a, b| compare(a.0, b.0));
        }
        let worst = self.values.last().filter(|_| self.overflowed_weight != 0).map(|last| last.0);
        for (value, weight) in changes.drain(..) {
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

/// Applies each group's candidates, and sets the extremes of the groups' new versions. Candidates
/// ascend by group, and each lists some `extreme's number | weight | value`.
pub(crate) fn update<'a>(
    context: &mut Context,
    groups: &mut Groups,
    candidates: impl Iterator<Item = (u32, &'a [u8])>,
) -> Result<()> {
    let slots: Vec<Slot> = groups.schema.layout.extremes().map(|(_, slot, _)| slot).collect();
    let stored = context.arrangement(BAGS).values_of(&groups.keys.slices())?;
    let (mut bags, mut changes) = (vec![Bag::default(); slots.len()], vec![vec![]; slots.len()]);
    let (mut overflow, mut drained) = (Overflow::default(), Vec::new());
    let mut edits = RunBuilder::with_capacity(groups.keys.len() * slots.len() * BAG_BYTES);
    for (group, own) in &candidates.chunk_by(|candidate| candidate.0 as usize) {
        for (_, mut rest) in own {
            while !rest.is_empty() {
                let (extreme, weight) = (take_varint(&mut rest)?, take_varint(&mut rest)?);
                let changes = changes.get_mut(extreme as usize).ok_or_else(malformed)?;
                changes.push((take_bytes(&mut rest)?, weight));
            }
        }
        let (key, mut value) = (groups.keys.get(group), stored.get(group).unwrap_or_default());
        for ((bag, changes), extreme) in bags.iter_mut().zip(&mut changes).zip(0..) {
            bag.decode(&mut value)?;
            bag.apply(changes, Prefix(key, extreme), &mut overflow);
        }
        match bags.iter().any(Bag::is_drained) {
            true => drained.push((group, bags.clone())),
            false => store(groups, group, (&bags, &slots), &mut edits),
        }
    }
    context.arrangement(BAGS).write_run(edits);
    overflow.write(context)?;
    refill(context, groups, drained, &slots)
}

/// Fills these groups' drained bags from the overflow, and stores them.
fn refill(
    context: &mut Context,
    groups: &mut Groups,
    drained: Vec<(usize, Vec<Bag>)>,
    slots: &[Slot],
) -> Result<()> {
    if drained.is_empty() {
        return Ok(());
    }
    let mut entries = ByteRows::default();
    let (mut drained, mut overflow): (Vec<(_, Vec<Bag>)>, _) = (drained, Overflow::default());
    let mut empty = Vec::new();
    for (group, bags) in &mut drained {
        let bags = bags.iter_mut().zip(0..).filter(|(bag, _)| bag.is_drained());
        empty.extend(bags.map(|(bag, extreme)| (bag, Prefix(groups.keys.get(*group), extreme))));
    }
    let ranges: Vec<KeyRange> = empty.iter().map(|(_, prefix)| prefix.range()).collect();
    let takers = best_overflowed(context, &ranges, &mut entries)?;
    for (range, mut entry) in takers.into_iter().zip(entries.iter()) {
        let (bag, prefix) = &mut empty[range];
        let (value, weight) = (take_bytes(&mut entry)?, take_varint(&mut entry)?);
        bag.values.push((value, weight));
        overflow.add(*prefix, &mut bag.overflowed_weight, value, -weight);
    }
    overflow.write(context)?;
    let mut edits = RunBuilder::new();
    drained.iter().for_each(|(group, bags)| store(groups, *group, (bags, slots), &mut edits));
    context.arrangement(BAGS).write_run(edits);
    Ok(())
}

/// Writes a group's bags, and makes their best values its new extremes.
fn store(groups: &mut Groups, group: usize, bags: (&[Bag], &[Slot]), edits: &mut RunBuilder) {
    let ((bags, slots), key) = (bags, groups.keys.get(group));
    for (bag, &slot) in bags.iter().zip(slots) {
        let best = bag.values.first().map(|best| best.0);
        groups.versions.set_extreme(groups::new(group), slot, best);
    }
    match bags.iter().all(|bag| bag.values.is_empty()) {
        true => edits.delete(key),
        false => edits.put_with(key, |value| bags.iter().for_each(|bag| bag.encode(value))),
    }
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
