//! Rows that a transaction has written before it altered their table.
//!
//! An ALTER only adds positions, so they stay as they are, like rows that were saved before it. The
//! commit pads them, and tests them against the table's last constraints in place of those that they replace.

use std::collections::HashSet;

use arrow::array::RecordBatch;
use tidemark_base::{RelationId, Reservation, Result, RowSet};
use tidemark_catalog::{Catalog, Relation, overtaken};
use tidemark_ingest::rows::check_older;
use tidemark_sql::{Writer, refusal};
use tidemark_storage::identities;

use super::{KEY_OVERHEAD_BYTES, Unsaved, keys_of};
use crate::connection::draft::Draft;

/// The stored rows of a table that a transaction replaces or deletes.
pub enum Replaced {
    All,
    Keys(HashSet<Vec<u8>>, #[expect(dead_code, reason = "it is only held")] Reservation),
    Identities(RowSet),
}

impl Replaced {
    /// Whether it has all of some rows, as the plan of a DELETE gives them.
    pub fn covers(&self, table: &Relation, rows: &RecordBatch) -> bool {
        match self {
            Self::All => true,
            Self::Keys(own, _) => keys_of(table, rows).iter().all(|key| own.contains(key)),
            Self::Identities(own) => identities(&rows.columns()[table.columns.len()..])
                .all(|(at, ordinal)| own.get(&at).is_some_and(|it| it.contains(ordinal))),
        }
    }
}

impl Unsaved {
    /// Comes before an ALTER of a table that has rows here.
    pub fn expect_alteration(&mut self, table: RelationId) -> Result<()> {
        self.end_run()?;
        if let Some(table) = self.spooled(table) {
            let what = format!("altering \"{}\" after giving it so many rows", table.name);
            return Err(refusal(&what, "COMMIT first"));
        }
        (self.streak, self.is_reshaped) = (None, true);
        Ok(())
    }

    /// `None` if it leaves all of them. `memory` is for the keys.
    pub fn replaced_in(
        &mut self,
        table: &Relation,
        mut memory: Reservation,
    ) -> Result<Option<Replaced>> {
        if self.truncated.contains_key(&table.id) {
            return Ok(Some(Replaced::All));
        } else if !self.has_rows_of(table.id) {
            return Ok(None);
        } else if table.is_stream() {
            return Ok(Some(Replaced::Identities(self.deletions.rows_of(table.id))));
        }
        self.end_run()?;
        let parts = self.builder.parts().filter(|it| !matches!(it, Ok(it) if it.table != table.id));
        let drafted = self.drafted.iter().filter(|(target, _)| target.table.id == table.id);
        let mut keys = HashSet::new();
        for rows in parts.map(|it| it?.decode(table)).chain(drafted.map(|it| Ok(it.1.clone()))) {
            for key in keys_of(table, &rows?).iter() {
                memory.try_grow(key.len() + KEY_OVERHEAD_BYTES)?;
                keys.insert(key.to_vec());
            }
        }
        Ok(Some(Replaced::Keys(keys, memory)))
    }

    /// Encodes again what was written before the draft touched its table. `catalog` has the draft.
    pub(super) fn reshape_encoded(
        &mut self,
        (draft, writer): (&Draft, &Writer),
        catalog: &Catalog,
    ) -> Result<()> {
        if !self.is_reshaped {
            return Ok(());
        }
        for part in std::mem::take(&mut self.builder).parts() {
            let part = part?;
            let table = catalog.get(part.table).map_err(overtaken)?;
            let rows = part.decode(table)?;
            if draft.touches(table.id) {
                check_older(table, part.op, &rows, writer)?;
            }
            self.builder.push(table, part.op, &rows)?;
        }
        Ok(())
    }
}
