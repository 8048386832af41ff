//! Minima and maxima of rows that can be retracted, which need every value.
//!
//! For each extreme, a group keeps its best few values in a [`Bag`], which is stored with its
//! accumulators. Values that are worse than all of those *overflow* into an ordered arrangement.
//! So a small group costs one entry, and a large one is scanned only when its bag runs out.
//!
//! The minimum and maximum of the same numbers are *twins*. Only the first is sent the values, and
//! while it has them all, the second's bag is a *mirror* of it and keeps none.
//!
//! Any other bag is empty only if nothing has overflowed.

use itertools::Itertools;
use tidemark_base::Result;
use tidemark_state::{KeyRange, Next};

use super::bag::{BAG_VALUES, Bag, Value, Word};
use super::groups::{self, Groups};
use super::layout::Slot;
use crate::operators::arrangement::Values;
use crate::row::codec::{malformed, put_bytes, take_bytes, take_varint};
use crate::{Arrangement, ByteRows, Edits, add_weights};

/// Format 1 kept a group's bags here. They move when the group next changes.
const FORMAT_1_BAGS: u8 = 1;
const OVERFLOW: u8 = 2;

/// The arrangement of stored groups. Those that are only in memory have none, and keep every value
/// in their bags.
pub(crate) type Home<'a> = Option<&'a Arrangement<'a>>;

fn apart(home: Home<'_>, number: u8) -> Option<Arrangement<'_>> {
    home.map(|it| it.after(number))
}

/// Changes to the overflow, whose keys are `group key | extreme | value`.
#[derive(Default)]
struct Overflow {
    keys: ByteRows,
    weights: Vec<i64>,
}

/// The overflow's prefix for one bag.
#[derive(Clone, Copy)]
struct Prefix<'a>(&'a [u8], usize);

impl Prefix<'_> {
    fn write(self, key: &mut Vec<u8>) {
        key.extend_from_slice(self.0);
        key.extend_from_slice(&(self.1 as u32).to_be_bytes());
    }

    fn range(self) -> KeyRange {
        let mut prefix = Vec::new();
        self.write(&mut prefix);
        KeyRange::prefix(&prefix)
    }
}

impl Overflow {
    fn add<'a>(&mut self, prefix: Prefix, value: impl Value<'a>, weight: i64) {
        self.weights.push(weight);
        self.keys.push_with(|key| {
            prefix.write(key);
            value.with_bytes(|value| key.extend_from_slice(value));
        });
    }

    fn write(self, home: Home) -> Result<()> {
        let overflow = apart(home, OVERFLOW).filter(|_| !self.keys.is_empty());
        overflow.map_or(Ok(()), |mut it| add_weights(&mut it, &self.keys, &self.weights))
    }
}

/// One aggregate's extremes, and its groups' bags as they are stored.
struct Extremes {
    slots: Vec<Slot>,
    /// For each, its earlier twin.
    twins: Vec<Option<usize>>,
    stored: Values,
    stored_apart: Values,
    can_overflow: bool,
}

/// Applies each group's candidates, and sets the extremes of the groups' new versions. Candidates
/// ascend by group, and each lists some `extreme's number | weight | value`.
pub(crate) fn update<'a>(
    home: Home,
    groups: &mut Groups,
    candidates: impl Iterator<Item = (u32, &'a [u8])>,
) -> Result<()> {
    let extremes = Extremes {
        slots: groups.schema.layout.extremes().map(|(_, slot, _)| slot).collect(),
        twins: groups.schema.layout.twins(),
        stored: std::mem::take(&mut groups.bags[0]),
        stored_apart: match apart(home, FORMAT_1_BAGS) {
            Some(bags) => bags.values_of(&groups.keys.slices())?,
            None => Values::of(groups.keys.len()),
        },
        can_overflow: home.is_some(),
    };
    groups.bags[1] = Values::like(&extremes.stored);
    let (candidates, refills) =
        (candidates.map(|(at, it)| (at as usize, it)), &mut ByteRows::default());
    if groups.schema.layout.has_long_extremes() {
        let drained = extremes.apply::<&[u8]>(home, groups, candidates)?;
        extremes.refill(home, groups, drained, refills)?;
    } else {
        let drained = extremes.apply::<Word>(home, groups, candidates)?;
        extremes.refill(home, groups, drained, refills)?;
    }
    groups.bags[0] = extremes.stored;
    Ok(())
}

/// Groups that have a drained bag, with all of their bags.
type Drained<V> = Vec<(usize, Vec<Bag<V>>)>;

impl Extremes {
    /// Stores the groups that need no refill.
    fn apply<'a, V: Value<'a>>(
        &'a self,
        home: Home,
        groups: &mut Groups,
        candidates: impl Iterator<Item = (usize, &'a [u8])>,
    ) -> Result<Drained<V>> {
        let count = self.slots.len();
        let (mut bags, mut changes) = (vec![Bag::<V>::new(); count], vec![vec![]; count]);
        let (mut overflow, mut moved, mut drained) =
            (Overflow::default(), Edits::default(), vec![]);
        for (group, own) in &candidates.chunk_by(|candidate| candidate.0) {
            changes.iter_mut().for_each(Vec::clear);
            for (_, mut rest) in own {
                while !rest.is_empty() {
                    let (extreme, weight) = (take_varint(&mut rest)?, take_varint(&mut rest)?);
                    let changes = changes.get_mut(extreme as usize).ok_or_else(malformed)?;
                    changes.push((V::of(take_bytes(&mut rest)?), weight));
                }
            }
            let (key, apart) = (groups.keys.get(group), self.stored_apart.get(group));
            apart.inspect(|_| moved.delete(key));
            let mut stored = self.stored.get(group).or(apart).unwrap_or_default();
            for (bag, twin) in bags.iter_mut().zip(&self.twins) {
                bag.decode(&mut stored, twin.is_some())?;
            }
            self.change(key, &mut bags, &changes, &mut overflow);
            match bags.iter().any(Bag::is_drained) {
                true => drained.push((group, bags.clone())),
                false => self.store(groups, group, &bags),
            }
        }
        if let Some(mut bags) = apart(home, FORMAT_1_BAGS) {
            bags.write(moved);
        }
        overflow.write(home).map(|()| drained)
    }

    /// Applies each extreme's changes to one group's bags.
    #[inline]
    fn change<'a, V: Value<'a>>(
        &self,
        key: &[u8],
        bags: &mut [Bag<V>],
        changes: &[Vec<(V, i64)>],
        overflow: &mut Overflow,
    ) {
        let mirrored = |&(value, weight): &(V, i64)| (value.mirrored(), weight);
        for (at, &twin) in self.twins.iter().enumerate() {
            let (earlier, [bag, ..]) = bags.split_at_mut(at) else { break };
            let spill = |value, weight| overflow.add(Prefix(key, at), value, weight);
            let Some(twin) = twin else {
                bag.add(changes[at].iter().copied(), spill);
                continue;
            };
            let has_all = earlier[twin].overflowed_weight == 0
                && !(self.can_overflow && earlier[twin].is_overfull());
            if bag.is_mirror {
                bag.values
                    .extend(earlier[twin].values.iter().rev().filter(|_| !has_all).map(mirrored));
            } else {
                bag.add(changes[twin].iter().map(mirrored), spill);
            }
            bag.is_mirror = has_all && bag.overflowed_weight == 0;
            if bag.is_mirror {
                bag.values.clear();
            }
        }
        for (at, bag) in bags.iter_mut().enumerate().filter(|_| self.can_overflow) {
            bag.trim(|value, weight| overflow.add(Prefix(key, at), value, weight));
        }
    }

    /// Fills these groups' drained bags from the overflow, and stores them.
    fn refill<'a, V: Value<'a>>(
        &self,
        home: Home,
        groups: &mut Groups,
        mut drained: Drained<V>,
        entries: &'a mut ByteRows,
    ) -> Result<()> {
        if drained.is_empty() {
            return Ok(());
        }
        let (mut empty, mut overflow) = (Vec::new(), Overflow::default());
        for (group, bags) in &mut drained {
            let bags = bags.iter_mut().zip(0..).filter(|(bag, _)| bag.is_drained());
            empty.extend(bags.map(|(bag, at)| (bag, Prefix(groups.keys.get(*group), at))));
        }
        let ranges: Vec<KeyRange> = empty.iter().map(|(_, prefix)| prefix.range()).collect();
        let takers = best_overflowed(home, &ranges, entries)?;
        for (range, mut entry) in takers.into_iter().zip(entries.iter()) {
            let (bag, prefix) = &mut empty[range];
            let (value, weight) = (V::of(take_bytes(&mut entry)?), take_varint(&mut entry)?);
            bag.values.push((value, weight));
            bag.overflowed_weight -= weight;
            overflow.add(*prefix, value, -weight);
        }
        drained.iter().for_each(|(group, bags)| self.store(groups, *group, bags));
        overflow.write(home)
    }

    /// Gives a group its new bags, and makes their best values its new extremes.
    #[inline]
    fn store<'a, V: Value<'a>>(&self, groups: &mut Groups, group: usize, bags: &[Bag<V>]) {
        for ((bag, &slot), twin) in bags.iter().zip(&self.slots).zip(&self.twins) {
            let best = match twin.filter(|_| bag.is_mirror) {
                Some(twin) => bags[twin].values.last().map(|worst| worst.0.mirrored()),
                None => bag.values.first().map(|best| best.0),
            };
            let mut set =
                |best: Option<&[u8]>| groups.versions.set_extreme(groups::new(group), slot, best);
            match best {
                Some(best) => best.with_bytes(|best| set(Some(best))),
                None => set(None),
            }
        }
        let kept = if bags.iter().all(|bag| bag.values.is_empty()) { &[] } else { bags };
        groups.bags[1].set_with(group, |value| kept.iter().for_each(|bag| bag.encode(value)));
    }
}

/// Reads a bagful from the front of each range, as `value | weight`. Returns each entry's range.
fn best_overflowed(home: Home, ranges: &[KeyRange], entries: &mut ByteRows) -> Result<Vec<usize>> {
    let mut takers = Vec::new();
    apart(home, OVERFLOW).ok_or_else(malformed)?.scan(ranges, |range, key, weight| {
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
