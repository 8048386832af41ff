//! Waiting for views that are behind.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tidemark_base::{Code, RelationId, Result};
use tidemark_cluster::Need;
use tokio::time::timeout;

use crate::writes::in_doubt;
use crate::{Node, Snapshot};

/// A read waits this long for its views to catch up, before it is told to try again.
const READ_PATIENCE: Duration = Duration::from_secs(60);

impl Snapshot {
    fn is_catching_up(&self, view: &RelationId) -> bool {
        self.record().backlogs.contains_key(view) && !self.catalog.suspended.contains_key(view)
            || self.catalog.spool_error(*view).is_some()
    }
}

impl Node {
    /// The epoch in which to read these relations: this one, or a later one if some are behind.
    pub async fn snapshot_with(
        &self,
        snapshot: Arc<Snapshot>,
        relations: impl Iterator<Item = RelationId>,
    ) -> Result<Arc<Snapshot>> {
        let snapshot = self.once_reviewed(snapshot).await?;
        if snapshot.record().backlogs.is_empty() && snapshot.catalog.transactions.spools.is_empty()
        {
            return Ok(snapshot);
        }
        let relations: Vec<_> = relations.collect();
        let caught_up = timeout(READ_PATIENCE, self.until_caught_up(snapshot, &relations)).await;
        match caught_up {
            Ok(snapshot) => snapshot,
            Err(_) => self.snapshot(&[]).await,
        }
    }

    /// Returns once a view that was resumed, and those that read it, have no backlog.
    pub(crate) async fn await_resumed(&self, view: RelationId) -> Result<()> {
        let snapshot = self.snapshot(&[]).await.map_err(in_doubt)?;
        let views = Vec::from_iter(snapshot.catalog.with_dependents([view].into()));
        let snapshot = self.until_caught_up(snapshot, &views).await.map_err(in_doubt)?;
        let catalog = &snapshot.catalog;
        catalog.suspended.get(&catalog.get(view)?.id).cloned().map_or(Ok(()), Err)
    }

    /// Refuses a correction of these streams that would wait for a suspended view.
    pub(crate) fn check_correctable<'a>(
        &self,
        snapshot: &Snapshot,
        mut streams: impl Iterator<Item = &'a RelationId>,
    ) -> Result<()> {
        let (plan, record, catalog) = (self.plan(snapshot)?, snapshot.record(), &snapshot.catalog);
        let Some(&stream) = streams.find(|it| plan.suspends_corrections(**it, &record.queues))
        else {
            return Ok(());
        };
        let readers = catalog.with_dependents([stream].into());
        let views = readers.iter().filter(|it| record.backlogs.contains_key(it));
        let names = views.map(|it| &catalog.relations[it].name).join(", ");
        Err(Code::WRONG_STATE.error(format!(
            "rows of \"{}\" cannot be corrected while they wait for a suspended view; \
             resume or drop {names}",
            catalog.relations[&stream].name
        )))
    }

    async fn until_caught_up(
        &self,
        mut snapshot: Arc<Snapshot>,
        views: &[RelationId],
    ) -> Result<Arc<Snapshot>> {
        while views.iter().any(|view| snapshot.is_catching_up(view)) {
            let need = Need { epoch: snapshot.epoch.next(), ..Need::default() };
            // An epoch that is held keeps its version of all state.
            drop(snapshot);
            snapshot = Snapshot::of(self.cluster()?.await_epoch(need, None).await?);
        }
        Ok(snapshot)
    }
}
