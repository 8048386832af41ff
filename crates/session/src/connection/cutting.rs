//! One point at which a transaction empties all its tables.
//!
//! | a table | loses the rows that were saved before |
//! |---|---|
//! | A stream whose views are filled again | that fill's start |
//! | A stream whose `TRUNCATE` runs as a `DELETE` | its rows were read |
//! | A keyed or dropped table | the commit |
//!
//! Another's write between two such points would lose only some of its rows. So a commit with several
//! locks the tables of the last two kinds before the fill starts, and then deletes the rows that the
//! second kind has gained. No write to them then falls between any two of the points.
//! The same lock ends the test of [new constraints](super::constraints), and keeps others from the keyed tables of a spool.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::compute::filter_record_batch;
use futures::TryStreamExt;
use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::{Catalog, Change};
use tidemark_node::{OpenTransaction, Snapshot};
use tidemark_storage::identities;

use super::Connection;
use super::constraints::NewConstraints;
use super::draft::is_provisional;
use tidemark_sql::statement::{Definition, qualified};

impl Connection {
    /// `keyed` are the keyed tables that the transaction truncates, and the catalogs are those without
    /// and with its draft. If this reads more rows to delete, it returns what the commit must check.
    pub(super) async fn cut_together(
        &mut self,
        open: &mut OpenTransaction,
        keyed: &BTreeSet<RelationId>,
        [before, after]: [&Catalog; 2],
        mut constraints: NewConstraints,
    ) -> Result<Option<Change>> {
        let (mut deleted, mut refills) = (BTreeSet::new(), false);
        for step in self.transaction.draft.steps() {
            match &step.definition {
                Definition::Truncate { .. } => refills = true,
                Definition::EndTruncation(change)
                    if let Change::CountTruncation(streams) = &**change =>
                {
                    deleted.extend(streams.iter().filter(|id| after.get(**id).is_ok()));
                }
                _ => {}
            }
        }
        let dropped = before.live().filter(|it| !it.is_view() && after.get(it.id).is_err());
        let at_commit: BTreeSet<_> = dropped.map(|it| it.id).chain(keyed.iter().copied()).collect();
        let mut tested = constraints.tables();
        let spooled = self.spool().into_iter().flat_map(|it| it.tables());
        tested
            .extend(spooled.filter(|it| !it.is_stream() && !is_provisional(it.id)).map(|it| it.id));
        if usize::from(refills) + deleted.len() + usize::from(!at_commit.is_empty()) < 2
            && tested.is_empty()
        {
            return Ok(None);
        }
        let locked = &(&at_commit | &deleted) | &tested;
        let written = self.transaction.unsaved.iter().flat_map(|it| it.bindings.keys().copied());
        let mut changed = BTreeSet::from_iter(written.chain(self.transaction.draft.altered()));
        changed.extend(self.spool().into_iter().flat_map(|it| it.tables()).map(|it| it.id));
        let keeps_to_them = !refills
            && deleted.is_empty()
            && at_commit.is_empty()
            && changed.difference(&locked).all(|id| is_provisional(*id));
        let snapshot = open.lock(locked, keeps_to_them).await?.with_held_rows();
        self.check_spool(&snapshot).await?;
        self.test_the_rest(&mut constraints, &snapshot).await?;
        let mut emptied = BTreeSet::new();
        for stream in deleted {
            if self.delete_the_rest(stream, &snapshot).await? {
                emptied.insert(stream);
            }
        }
        Ok((!emptied.is_empty()).then(|| Change::CheckTruncation { counts: [].into(), emptied }))
    }

    /// Deletes the rows of a stream that the transaction does not delete yet. Says whether it has any rows.
    async fn delete_the_rest(&mut self, id: RelationId, snapshot: &Arc<Snapshot>) -> Result<bool> {
        let (Ok(stream), Some(unsaved)) = (snapshot.catalog.get(id), &self.transaction.unsaved)
        else {
            return Ok(false);
        };
        let (deleted, mut has_rows) = (unsaved.deletions.rows_of(id), false);
        let sql = format!("DELETE FROM {}", qualified(&snapshot.catalog, &stream.name));
        let mut rows = self.start_for_server(&sql, snapshot.clone())?;
        while let Some(batch) = rows.try_next().await? {
            has_rows |= batch.num_rows() > 0;
            let is_new = identities(&batch.columns()[stream.columns.len()..])
                .map(|(at, ordinal)| !deleted.get(&at).is_some_and(|it| it.contains(ordinal)));
            let is_new = BooleanArray::from(Vec::from_iter(is_new));
            if is_new.true_count() == 0 {
                continue;
            }
            if self.transaction.draft.touches(id) {
                let message = format!("\"{}\" has been written during the TRUNCATE", stream.name);
                return Err(Code::RETRY.error(message));
            }
            let new = filter_record_batch(&batch, &is_new).map_err(Error::internal)?;
            self.correct(stream, snapshot, new).await?;
        }
        Ok(has_rows)
    }
}
