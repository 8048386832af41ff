//! A view's changes from one version of state to the next, worked out from the entries that differ.
//!
//! Most views are never made as rows in their epoch, because a read finishes them. So a subscriber
//! costs the epoch nothing, and pays for reading the changed entries twice.

use std::sync::Arc;

use tidemark_base::{ArrangementId, Code, RelationId, Result};
use tidemark_state::StateRead;

use crate::arrangement::Chunk;
use crate::read::Stored;
use crate::{Batch, ByteRows, Errors, Plan};

/// Compares the stored rows of one view or keyed table.
pub struct Diff(Arc<Stored>);

impl Diff {
    pub fn new(plan: &Plan, relation: RelationId) -> Result<Self> {
        let missing = || Code::UNDEFINED_TABLE.error(format!("relation {relation} is not stored"));
        Ok(Self(Arc::clone(&plan.relations.get(&relation).ok_or_else(missing)?.1)))
    }

    /// Where the rows are stored. Two versions can be compared only if that is the same in both.
    pub fn arrangement(&self) -> ArrangementId {
        self.0.state
    }

    /// The rows that went and came under these ascending keys. An absent version has no rows.
    pub fn changes(&self, versions: [Option<&dyn StateRead>; 2], keys: &ByteRows) -> Result<Batch> {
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
            let rows = self.0.decode(chunk, &self.0.mapper.all_columns(), &mut errors)?;
            errors.pop_first().map_or(Ok(rows), |(error, _)| Err(error))
        };
        let both = vec![rows(&before, &after)?.negated(), rows(&after, &before)?];
        Ok(Batch::concat(&self.0.mapper.types(), both).consolidated())
    }

    fn values(
        &self,
        state: Option<&dyn StateRead>,
        keys: &ByteRows,
    ) -> Result<Vec<Option<Vec<u8>>>> {
        let mut values = vec![None; keys.len()];
        if let Some(state) = state {
            state.get_many(self.0.state, &keys.slices(), &mut |at, value| {
                values[at] = Some(value.to_vec())
            })?;
        }
        Ok(values)
    }
}
