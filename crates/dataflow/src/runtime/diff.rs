//! A view's changes from one version of state to the next, worked out from the entries that differ.
//!
//! Most views are never made as rows in their epoch, because a read finishes them. So a subscriber
//! costs the epoch nothing, and pays for reading the changed entries twice.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_base::{ArrangementId, Budget, Code, RelationId, Reservation, Result};
use tidemark_state::{KeyRange, StateRead};

use crate::operators::arrangement::Chunk;
use crate::operators::pairs::GetMany;
use crate::operators::stored::Stored;
use crate::plan::deferral::Deferred;
use crate::runtime::deferral::Source;
use crate::{Batch, ByteRows, Edits, Errors, Plan};

/// Compares the stored rows of one view or keyed table.
pub struct Diff {
    stored: Arc<Stored>,
    deferred: Option<Deferred>,
}

/// One partition's version of them.
pub struct Side {
    state: Arc<dyn StateRead>,
    /// What its deferred rows make of the stored entries.
    edits: Edits,
    _reserved: Reservation,
}

impl Diff {
    pub fn new(plan: &Plan, relation: RelationId) -> Result<Self> {
        let missing = || Code::UNDEFINED_TABLE.error(format!("relation {relation} is not stored"));
        let stored = Arc::clone(&plan.relations.get(&relation).ok_or_else(missing)?.1);
        Ok(Self { deferred: plan.deferrals.by_target.get(&stored.state).cloned(), stored })
    }

    /// Opens a version of one of so many partitions.
    pub fn open(
        &self,
        state: Arc<dyn StateRead>,
        partitions: u32,
        memory: &Budget,
    ) -> Result<Side> {
        let (edits, _reserved) = match &self.deferred {
            Some(deferred) => {
                deferred.edits(Source { state: &*state, partitions, memory }, &[KeyRange::all()])?
            }
            None => (Edits::default(), memory.charge(0)),
        };
        Ok(Side { state, edits, _reserved })
    }

    /// Whether opening a version may have to combine rows that wait in one of these queues.
    pub fn is_deferred(&self, queues: &BTreeSet<ArrangementId>) -> bool {
        self.deferred.as_ref().is_some_and(|it| it.is_whole(&[KeyRange::all()], queues))
    }

    /// Where the rows are stored. Two versions can be compared only if that is the same in both.
    pub fn arrangement(&self) -> ArrangementId {
        self.stored.state
    }

    /// Visits in order, from `start` on and while `visit` is true, the keys whose rows may differ in
    /// `after` although their entries do not. `changed` does so for the entries of an arrangement.
    pub fn keys_changed_elsewhere(
        &self,
        changed: impl FnOnce(ArrangementId, &[u8], &mut dyn FnMut(&[u8]) -> bool) -> Result<()>,
        (after, start): (&Side, &[u8]),
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) -> Result<()> {
        let Some(pairs) = &self.stored.pairs else { return Ok(()) };
        pairs.keys_of_changed(changed, (after.state(), start), visit)
    }

    /// The rows that went and came under these ascending keys. An absent version has no rows.
    pub fn changes(&self, versions: [Option<&Side>; 2], keys: &ByteRows) -> Result<Batch> {
        let [before, after] = versions.map(|state| self.values(state, keys));
        let (before, after) = (before?, after?);
        let rows = |own: &[Option<Vec<u8>>], other: &[Option<Vec<u8>>]| {
            let mut chunk = Chunk::default();
            for (key, (own, other)) in keys.iter().zip(own.iter().zip(other)) {
                if let Some(value) = own.as_ref().filter(|_| own != other) {
                    chunk.keys.push(key);
                    chunk.values.push(value);
                }
            }
            let mut errors = Errors::new();
            let rows = self.stored.decode(chunk, &self.stored.mapper.all_columns(), &mut errors)?;
            errors.pop_first().map_or(Ok(rows), |(error, _)| Err(error))
        };
        let both = vec![rows(&before, &after)?.negated(), rows(&after, &before)?];
        Ok(Batch::concat(&self.stored.mapper.types(), both).consolidated())
    }

    fn values(&self, side: Option<&Side>, keys: &ByteRows) -> Result<Vec<Option<Vec<u8>>>> {
        let mut values = vec![None; keys.len()];
        if let Some(Side { state, edits, .. }) = side {
            state.get_many(self.stored.state, &keys.slices(), &mut |at, value| {
                values[at] = Some(value.to_vec())
            })?;
            for (key, value) in keys.iter().zip(&mut values) {
                edits.get(key).into_iter().for_each(|edit| *value = edit.map(Vec::from));
            }
            if let Some(pairs) = &self.stored.pairs {
                let mut left = std::mem::replace(&mut values, vec![None; keys.len()]);
                let get: &GetMany = &|id, keys, found| state.get_many(id, keys, found);
                pairs.right_rows(keys, (get, true), |at, [key, value]| {
                    values[at] = left[at].take().map(|left| [&left, key, value].concat());
                })?;
            }
        }
        Ok(values)
    }
}

impl Side {
    pub fn state(&self) -> &dyn StateRead {
        &*self.state
    }

    /// The keys from `start` on that deferred rows change, ascending.
    pub fn deferred_keys<'a>(&'a self, start: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.edits.keys().iter().skip_while(move |key| *key < start)
    }
}
