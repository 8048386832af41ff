//! A view that is read from a join's own state, so that its pairs are never stored.
//!
//! The join is inner, on one timestamp or on no key, with one right row for each. The view's entries are the left
//! side's, and each is *completed* with its right row when it is read. So a right row that changes
//! is one write, however many rows of the view it is in. The epoch makes those pairs only if
//! they could change the view's errors or its count, or if it has readers.

use tidemark_base::{ArrangementId, Result};
use tidemark_state::{KeyRange, Next, StateRead};

use crate::operators::arrangement::Chunk;
use crate::row::byte_rows::{append, compare};
use crate::row::tame::are_moderate;
use crate::{Arrangement, Batch, ByteRows, Context, Edits, Multiset, Operator, codec};

/// The size of an encoded timestamp.
const KEY_BYTES: usize = 9;
/// The join's arrangements besides its left side.
const RIGHT: u64 = 1;
pub(crate) const HALF_DONE: u8 = 2;
/// It has an entry if all left rows that the join has ever had are [moderate](are_moderate).
const MODERATE: u8 = 3;

/// Looks up ascending keys in an arrangement.
pub(crate) type GetMany<'a> =
    dyn Fn(ArrangementId, &[&[u8]], &mut dyn FnMut(usize, &[u8])) -> Result<()> + 'a;

/// How the sides of such a join are stored.
#[derive(Clone, Debug)]
pub struct Sides {
    pub(crate) left: Multiset,
    pub(crate) right: Multiset,
}

#[derive(Debug)]
pub(crate) struct Pairs {
    /// The join's first arrangement.
    pub state: ArrangementId,
    pub sides: Sides,
}

/// Notes how far the join has come with a change of the right row `key`, unless it is done. The left
/// entries before `next` have met the `new` weight and entry, and the others still the stored one.
pub(crate) fn note_half_done(
    notes: &mut Arrangement,
    key: &[u8],
    next: Option<&[u8]>,
    new: Option<(&i64, &[u8])>,
) {
    let mut edits = Edits::default();
    match next {
        None => edits.delete(key),
        Some(next) => edits.put_with(key, |value| {
            codec::put_bytes(value, next);
            if let Some((&weight, entry)) = new {
                value.extend_from_slice(&entry[key.len()..]);
                codec::put_varint(value, weight);
            }
        }),
    }
    notes.write(edits);
}

pub(super) fn note_left_rows(context: &mut Context, changes: &Batch) {
    let mut edits = Edits::default();
    if !is_moderate(changes) {
        edits.delete(&[]);
    } else if context.previous_now().is_none() {
        edits.put(&[], &[1]);
    }
    context.arrangement(MODERATE).write(edits);
}

/// Whether nothing can tell if some of these right rows take the place of others.
pub(super) fn needs_no_pairs(context: &mut Context, changes: &Batch) -> Result<bool> {
    let mut is_marked = false;
    if context.is_only_counted && is_moderate(changes) {
        context.arrangement(MODERATE).get_many(&[&[]], |_, _| is_marked = true)?;
    }
    Ok(is_marked)
}

fn is_moderate(rows: &Batch) -> bool {
    rows.columns.iter().all(|column| are_moderate(column))
}

impl Sides {
    /// The columns with whose keys a left entry begins.
    pub(crate) fn sorted_by(&self) -> Vec<usize> {
        let (keys, types) = (self.left.layout().keys(), self.left.layout().types());
        let second = (0..types.len()).find(|column| !keys.contains(column));
        keys.iter()
            .copied()
            .chain(second.filter(|&it| codec::key_is_lossless(&types[it])))
            .collect()
    }

    /// How many of those choose the partition. Without a key, no number of them does.
    pub(crate) fn partition_keys(&self) -> usize {
        if self.left.layout().keys().is_empty() { usize::MAX } else { 1 }
    }
}

impl Pairs {
    /// If the operator is such a join.
    pub fn of(operator: &dyn Operator, state: ArrangementId) -> Option<Self> {
        Some(Self { state, sides: operator.sides()? })
    }

    fn key_bytes(&self) -> usize {
        self.sides.right.layout().keys().len() * KEY_BYTES
    }

    pub fn right_state(&self) -> ArrangementId {
        ArrangementId(self.state.0 + RIGHT)
    }

    /// Gives `found` the index of each of some ascending left keys that has a right row, and what
    /// completes its value. A view that is not `current` may be behind.
    pub fn right_rows(
        &self,
        keys: &ByteRows,
        (get, is_current): (&GetMany, bool),
        mut found: impl FnMut(usize, [&[u8]; 2]),
    ) -> Result<()> {
        let mut distinct = ByteRows::default();
        let prefix = |key: &[u8]| key.get(..self.key_bytes()).map(|it| distinct.push_distinct(it));
        let places = keys.iter().map(prefix).collect::<Option<Vec<_>>>();
        let (places, distinct) = (places.ok_or_else(codec::malformed)?, distinct.slices());
        let values = |state| {
            let mut values = vec![Vec::new(); distinct.len()];
            get(state, &distinct, &mut |at, value| values[at] = value.to_vec()).map(|()| values)
        };
        let half_done = ArrangementId(self.state.0 + u64::from(HALF_DONE));
        let half_done = if is_current { Vec::new() } else { values(half_done)? };
        let stored = values(self.right_state())?;
        for (index, (key, place)) in keys.iter().zip(places).enumerate() {
            let mut value = &stored[place as usize][..];
            if let Some(note) = half_done.get(place as usize).filter(|note| !note.is_empty()) {
                let mut new = &note[..];
                if compare(key, codec::take_bytes(&mut new)?).is_lt() {
                    value = new;
                }
            }
            if !value.is_empty() {
                found(index, [distinct[place as usize], value]);
            }
        }
        Ok(())
    }

    /// The left entries that have a right row, each followed by it.
    pub fn complete(&self, left: &Chunk, from: (&GetMany, bool)) -> Result<Chunk> {
        let mut whole = Chunk::default();
        self.right_rows(&left.keys, from, |index, right| {
            whole.keys.push(left.keys.get(index));
            whole.values.push_with(|value| {
                append(value, left.values.get(index));
                right.iter().for_each(|part| append(value, part));
            });
        })?;
        Ok(whole)
    }

    /// The pairs of completed entries.
    pub fn decode(&self, Chunk { keys, values, .. }: Chunk) -> Result<Batch> {
        let entries = keys.joined_with(&values);
        let mut rows = entries.slices();
        let mut pairs = self.sides.left.decode_front(&mut rows)?;
        let right = self.sides.right.decode_front(&mut rows)?;
        pairs.weights.iter_mut().zip(right.weights).for_each(|(left, right)| *left *= right);
        pairs.columns.extend(right.columns);
        Ok(pairs)
    }

    /// Visits in order, from `start` on and while `visit` is true, the left keys of `state` whose
    /// right row is among those that `changed` visits.
    pub fn keys_of_changed(
        &self,
        changed: impl FnOnce(ArrangementId, &[u8], &mut dyn FnMut(&[u8]) -> bool) -> Result<()>,
        (state, start): (&dyn StateRead, &[u8]),
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) -> Result<()> {
        let mut goes_on = Ok(true);
        changed(self.right_state(), &start[..start.len().min(self.key_bytes())], &mut |right| {
            let range = KeyRange { start: right.max(start).to_vec(), ..KeyRange::prefix(right) };
            let mut wants_more = true;
            let scanned = state.scan(self.state, &[range], &mut |_, key, _| {
                wants_more = visit(key);
                if wants_more { Next::Continue } else { Next::Stop }
            });
            goes_on = scanned.map(|()| wants_more);
            goes_on == Ok(true)
        })?;
        goes_on.map(drop)
    }
}
