//! What would be checked of a spool's rows, if they were in ordinary writes.
//!
//! No piece may be rejected once the spool has committed. So the gateway checks before, and does
//! that for keyed rows while their tables are locked and their clocks stand still.

use tidemark_base::{Code, GroupId, Result};
use tidemark_catalog::Relation;
use tidemark_storage::list_bytes_for;

use super::{SpoolWriter, Spooled};
use crate::{Node, Snapshot};

impl SpoolWriter {
    /// Fails with `53200` if this node could not list its share of the segments that the rows become.
    /// One that has none of their regions stands for a node that has one.
    pub(super) fn check_room_for_segments(&self, node: &Node) -> Result<()> {
        let streams = self.contents.tables.values().filter(|it| it.table.is_stream());
        let bytes: usize =
            streams.map(|it| list_bytes_for(&it.table, it.bytes, &node.budgets.tails)).sum();
        let here =
            self.regions.iter().filter_map(|(id, _)| node.replicas.get(GroupId::Region(*id)));
        node.budgets.segments.check_growth(bytes * here.count().max(1) / self.regions.len())
    }

    /// Fails with `40001` if a table has changed since rows were made from it. `locked` has all
    /// the writes to it that come before the commit.
    pub async fn check_conflicts(&self, node: &Node, locked: &Snapshot) -> Result<()> {
        let (epoch, stats) = node.cluster()?.census().await?;
        for Spooled { table, read_at, .. } in self.contents.tables.values() {
            let Some(read_at) = *read_at else { continue };
            if stats.get(&table.id).is_some_and(|it| it.written_in > read_at)
                || epoch < locked.epoch
                || read_at.era() != locked.epoch.era()
                || locked.catalog.spool_error(table.id).is_some()
            {
                return Err(Node::rejection());
            }
        }
        Ok(())
    }

    /// Fails with `40001` if a keyed row has expired. The transaction must be prepared.
    pub async fn check_expiry(&self, node: &Node) -> Result<()> {
        for Spooled { table, oldest, .. } in self.contents.tables.values() {
            let Some(oldest) = *oldest else { continue };
            let now = node.snapshot(&[]).await?;
            let Relation { clock, .. } = **now.catalog.get(table.id).unwrap_or(table);
            if table
                .cutoff(clock.at(now.pinned_at))
                .is_some_and(|it| oldest < table.least_time_from(it))
            {
                let message = format!("a row for \"{}\" has expired before its commit", table.name);
                return Err(Code::RETRY.error(message));
            }
        }
        Ok(())
    }
}
