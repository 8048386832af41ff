//! Which of a transaction's rows go to its [spool](tidemark_catalog::Spool).
//!
//! Once a table has rows there, all its later ones follow, since the write takes effect first.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use tidemark_base::{Code, RelationId, Result};
use tidemark_catalog::{Op, Relation};
use tidemark_node::SpoolWriter;
use tidemark_sql::batch::size_bytes;
use tidemark_storage::{MAX_WRITE_BYTES, WriteMark, working_bytes};

use super::{Target, Unsaved};
use crate::connection::draft::is_provisional;
use crate::connection::tentative::created_first;

/// More rows than this would hold up their epoch, if it has to store them or to give them to views,
const MAX_COSTLY_ROWS: usize = 1 << 20;
/// and more than this in any case.
const MAX_ROWS: usize = 1 << 24;

/// The last rows of the write, as far back as they do the same to one table and follow every savepoint.
pub(super) struct Streak {
    of: (RelationId, Op, bool),
    rows: usize,
    /// Where they begin in their builder, and among the drafted batches.
    start: (WriteMark, usize),
}

impl Unsaved {
    pub fn spooled(&self, table: RelationId) -> Option<&Arc<Relation>> {
        self.spool.as_ref()?.tables().find(|it| it.id == table)
    }

    /// Whether it has a spool, once all its rows are encoded.
    pub fn has_spool(&mut self) -> Result<bool> {
        self.end_run().map(|()| self.spool.is_some())
    }

    /// Adds rows to the write, or to the spool.
    pub(super) fn encode(&mut self, target: &Target, rows: RecordBatch) -> Result<()> {
        if self.spooled(target.table.id).is_none() {
            let of = (target.table.id, target.op, target.is_drafted);
            let builder = if target.is_drafted { &self.rehearsal } else { &self.builder };
            let new = Streak { of, rows: 0, start: (builder.mark(), self.drafted.len()) };
            let mut streak = self.streak.take().filter(|it| it.of == of).unwrap_or(new);
            streak.rows += rows.num_rows();
            let may_spool = self.may_spool(target);
            if !may_spool || !self.is_large(target, streak.rows, &rows) {
                match self.keep(target, rows.clone()) {
                    // Other transactions have the rest of the memory.
                    Err(error) if error.code == Code::OUT_OF_MEMORY && may_spool => {}
                    kept => {
                        self.streak = Some(streak);
                        return kept;
                    }
                }
            }
            self.spool_streak(target, streak)?;
        }
        self.spool_rows(target, &rows)
    }

    fn is_large(&self, target: &Target, count: usize, more: &RecordBatch) -> bool {
        let Target { table, op, has_views, is_drafted, .. } = target;
        // These lose something in a spool: conflicts by row, or being read by their transaction.
        let is_last_resort = op.read_at().is_some() || is_provisional(table.id);
        let is_costly = (*has_views || !table.is_stream()) && !is_last_resort;
        let max_bytes = self.memory.budget().limit_bytes().min(MAX_WRITE_BYTES) / 4 * 3;
        count > if is_costly { MAX_COSTLY_ROWS } else { MAX_ROWS }
            || self.memory.bytes() + working_bytes(more) * (1 + usize::from(*is_drafted))
                > max_bytes
    }

    fn may_spool(&self, Target { table, op, stays_whole, .. }: &Target) -> bool {
        // A new table's clock cannot be stopped before the commit.
        let may_expire = is_provisional(table.id) && table.has_clock();
        !self.stays_whole && !stays_whole && !may_expire && SpoolWriter::can_take(table, *op)
    }

    fn spool_streak(&mut self, target: &Target, Streak { start, .. }: Streak) -> Result<()> {
        let builder = if target.is_drafted { &mut self.rehearsal } else { &mut self.builder };
        let before = builder.memory_bytes();
        let parts = builder.split_off(start.0)?;
        let drafted: usize = self.drafted.drain(start.1..).map(|(_, rows)| size_bytes(&rows)).sum();
        let freed = before - builder.memory_bytes() + drafted;
        self.memory.resize(self.memory.bytes().saturating_sub(freed));
        parts.into_iter().try_for_each(|it| self.spool_rows(target, &it.decode(&target.table)?))
    }

    fn spool_rows(&mut self, target: &Target, rows: &RecordBatch) -> Result<()> {
        let new = || SpoolWriter::new(self.regions, self.memory.budget().clone()).into();
        let spool = self.spool.get_or_insert_with(new);
        spool.push((&target.table, target.has_views), target.op, rows)?;
        self.copies.push(&target.table, rows);
        Ok(())
    }

    /// Fails if spooled rows would have to go to another table, or to follow rows that do.
    pub(super) fn redirect_spool(
        &mut self,
        successors: &BTreeMap<RelationId, Arc<Relation>>,
    ) -> Result<()> {
        self.streak = None;
        let has_moved =
            |it: &&Arc<Relation>| successors.get(&it.id).is_some_and(|new| new.id != it.id);
        let has_gained = |it: &&Arc<Relation>| {
            successors.iter().any(|(id, new)| new.id == it.id && *id != it.id)
        };
        let mut tables = self.spool.iter().flat_map(|it| it.tables());
        tables
            .find(|it| has_moved(it) || has_gained(it))
            .map_or(Ok(()), |it| Err(created_first(&it.name)))
    }
}
