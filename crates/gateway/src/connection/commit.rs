//! The commit of a transaction that has definitions. They take effect in the epoch that accepts its
//! write, so the commit is one step. Only new views of older tables come later, once they are filled.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::access::Privilege;
use tidemark_catalog::{Catalog, Change, Definitions, Relation, TransactionStep, overtaken};
use tidemark_node::{Node, OpenTransaction, Snapshot, SpoolWriter};
use tidemark_sql::refusal;

use super::constraints::NewConstraints;
use super::draft::Draft;
use super::tentative::MAX_REDRAFTS;
use super::unsaved::{Unsaved, placed_table};
use super::{Connection, offload};
use crate::lease;
use crate::statement::Definition;

/// A transaction whose write may be sent, with the catalog before it and as its definitions leave that.
struct Ready {
    open: OpenTransaction,
    before: Arc<Catalog>,
    after: Arc<Catalog>,
    spool: Option<RelationId>,
}

impl Connection {
    /// Saves the transaction's rows, and makes its definitions.
    pub(super) async fn commit(&mut self) -> Result<()> {
        if self.transaction.repeat.is_some() {
            Box::pin(self.check_repeat()).await?;
        }
        match self.is_one_write()? {
            true => self.save().await,
            false => Box::pin(self.commit_draft()).await,
        }
    }

    fn is_one_write(&mut self) -> Result<bool> {
        let has_spool = self.transaction.unsaved.as_mut().map_or(Ok(false), Unsaved::has_spool)?;
        Ok(self.transaction.draft.is_empty() && !has_spool)
    }

    pub(super) fn spool(&self) -> Option<&SpoolWriter> {
        self.transaction.unsaved.as_ref()?.spool.as_deref()
    }

    /// Looks for a spool's conflicts, given the epoch of the transaction's lock.
    pub(super) async fn check_spool(&mut self, locked: &Snapshot) -> Result<()> {
        let (Some(spool), node) = (self.spool(), &self.shared.node) else { return Ok(()) };
        let checked = spool.check_conflicts(node, locked).await;
        if checked == Err(Node::rejection()) {
            let tables = spool.tables().filter(|it| !it.is_stream()).map(|it| it.id).collect();
            self.contention.note_conflict(node, tables).await;
        }
        checked
    }

    pub(super) async fn commit_draft(&mut self) -> Result<()> {
        let turns = self.contention.keep_turns();
        let mut redrafts = if self.transaction.draft.tentative() > 0 { MAX_REDRAFTS } else { 0 };
        let (draft, ready) = loop {
            if self.transaction.repeat.is_some() || self.is_one_write()? {
                let draft = std::mem::take(&mut self.transaction.draft);
                self.save().await?;
                return self.check_defined(&draft).await;
            }
            // Whatever its statements have named was there for them.
            let is_gone = |error: &Error| error.code == Code::UNDEFINED_TABLE;
            match self
                .prepare_commit()
                .await
                .map_err(|it| if is_gone(&it) { overtaken(it) } else { it })
            {
                Err(error) if error.code == Code::RETRY && redrafts > 0 => {
                    redrafts -= 1;
                    self.shared.node.await_definitions().await?;
                    self.redraft().await?;
                }
                Err(error) if error.code == Code::NOT_SUPPORTED && self.may_drop_first_try() => {
                    self.unless_repeat(error).await?;
                }
                ready => break (self.transaction.draft.clone(), ready?),
            }
        };
        let Some(Ready { open, before, after, spool }) = ready else {
            self.transaction.draft = Draft::default();
            let (notices, zone, only) =
                (self.take_notices(), self.settings.zone, &draft.steps()[0]);
            self.settings.zone = only.writer.zone;
            self.carry_out(&only.definition).await?;
            (self.settings.zone, self.notices) = (zone, notices);
            return Ok(());
        };

        let (mut unsaved, first_id) = (self.take_unsaved(), open.first_id);
        let (catalog, role) = (after.clone(), self.user.role);
        let place = move || {
            for table in unsaved.place_drafted(&catalog, first_id)? {
                catalog.rights(role)?.check(&table, Privilege::Insert)?;
            }
            Ok(unsaved)
        };
        self.transaction.unsaved = Some(offload(place).await?);
        let has_changed = self.save_with(Some(open.id)).await?;
        self.transaction.draft = Draft::default();
        drop(turns);
        if !has_changed {
            drop(open);
            return self.check_defined(&draft).await;
        }
        self.transaction.is_committed = true;
        let (node, views) = (self.shared.node.clone(), open.finish(&before, &after).await?);
        match draft.steps().iter().any(|step| matches!(step.definition, Definition::Access(_))) {
            true => lease::outlast(&node).await,
            false => self.announce_definition().await,
        }
        if let Some(id) = spool {
            node.await_spools(|it| it.id == id).await?;
        }
        let ids: Vec<_> = views.iter().map(|view| view.id).collect();
        for view in views {
            node.await_view(view).await?;
        }
        let catalog = node.known_catalog();
        let mut unfilled = ids.iter().filter(|id| catalog.home(**id).is_none());
        unfilled.find_map(|id| catalog.suspended.get(id)).cloned().map_or(Ok(()), Err)
    }

    /// A named write cannot drop anything. But its first try may have found nothing to drop, and
    /// have made what this one finds.
    fn may_drop_first_try(&self) -> bool {
        let removals = self.transaction.draft.removals();
        let are_optional =
            removals.map(|it| matches!(it, Definition::Drop { if_exists: true, .. }));
        self.is_writing() && are_optional.min() == Some(true)
    }

    /// Checks the draft again, and has the meta group expect its write. That is needless if it is one
    /// definition without a write. After a failure the transaction still has all that it had.
    async fn prepare_commit(&mut self) -> Result<Option<Ready>> {
        let (node, draft) = (self.shared.node.clone(), self.transaction.draft.clone());
        if let Some(spool) = self.transaction.unsaved.as_mut().and_then(|it| it.spool.as_mut()) {
            spool.flush(&node).await?;
            let own: BTreeSet<_> = spool.tables().map(|it| it.id).collect();
            node.await_spools(|it| it.tables.values().any(|id| own.contains(id))).await?;
        }
        let before = node.catalog().await?;
        self.check_removals(&draft, &before)?;
        let repeated = |first_id| {
            let (draft, before) = (draft.clone(), before.clone());
            offload(move || draft.repeated(&before, first_id))
        };
        let after = repeated(None).await?.over(before.clone());
        if let Some(unsaved) = &mut self.transaction.unsaved {
            unsaved.truncated.retain(|id, _| !draft.touches(*id) || after.get(*id).is_ok());
        }
        for (table, privilege) in self.transaction.needed_privileges() {
            after.rights(self.user.role)?.check(table, *privilege)?;
        }
        let unsaved = self.transaction.unsaved.as_ref();
        let is_lone = draft.steps().len() == 1 && unsaved.is_none() && draft.emptied.is_empty();
        if is_lone && !draft.alters() && self.transaction.oids.is_empty() {
            return Ok(None);
        }
        let emptied: BTreeSet<_> =
            unsaved.iter().flat_map(|it| it.truncated.keys().copied()).collect();
        let bytes = unsaved.map_or(0, |it| it.memory.bytes());
        let mut constraints = NewConstraints::of(draft.tables(), &before);
        Box::pin(self.test_most_rows(&mut constraints)).await?;
        let mut open = node.begin_transaction(draft.creates(), bytes).await?;
        let check =
            Box::pin(self.cut_together(&mut open, &emptied, [&before, &after], constraints))
                .await?;
        if check.is_some() {
            self.check_removals(&draft, &before)?;
        }
        let (draft, take_turns) = (repeated(Some(open.first_id)).await?, draft.tentative() > 0);
        let mut definitions = Definitions { emptied, take_turns, ..draft.definitions() };
        self.transaction.oids.assign(&mut definitions.changes, open.first_id);
        definitions.changes.extend(check);
        let after = draft.over(before.clone());
        let id_of = |table: &Relation| match self.transaction.draft.touches(table.id) {
            true => {
                let table = placed_table(table, &after, open.first_id)?;
                after.rights(self.user.role)?.check(table, Privilege::Insert).map(|()| table.id)
            }
            false => Ok(table.id),
        };
        let spool = self.spool().map(|it| it.to_commit(open.id, id_of)).transpose()?;
        let id = spool.as_ref().map(|it| it.id);
        definitions.changes.extend(spool.map(TransactionStep::Apply).map(Change::Transaction));
        open.prepare(definitions).await?;
        if let Some(spool) = self.spool() {
            spool.check_expiry(&node).await?;
        }
        Ok(Some(Ready { open, after, before, spool: id }))
    }

    fn check_removals(&self, draft: &Draft, catalog: &Arc<Catalog>) -> Result<()> {
        draft
            .steps()
            .iter()
            .try_for_each(|it| self.transaction.check_serializable(&it.definition))?;
        let Some(unsaved) = &self.transaction.unsaved else { return Ok(()) };
        // Sent again, its statements may not find what they name.
        if self.settings.write_id.is_some() && draft.removals().next().is_some() {
            return Err(Error::unsupported("a write_id for a transaction with DROP or TRUNCATE"));
        }
        // An epoch rejects a correction of a stream that has changed since it was read, on every try.
        if draft.altered().any(|id| !unsaved.deletions.rows_of(id).is_empty()) {
            return Err(refusal(
                "a transaction that alters a stream, and has an UPDATE or DELETE of it",
                "COMMIT the ALTER TABLE first",
            ));
        }
        // A correction waits for the views that are being filled, and those would wait for it.
        let truncations =
            draft.steps().iter().filter(|it| matches!(it.definition, Definition::Truncate { .. }));
        let mut streams = truncations.flat_map(|step| &step.targets);
        let has_views = |stream: &_| catalog.with_dependents([*stream].into()).len() > 1;
        if !unsaved.deletions.is_empty() && streams.any(has_views) {
            return Err(refusal(
                "a transaction that truncates a stream with views, and has an UPDATE or DELETE of \
                 another stream",
                "COMMIT those first",
            ));
        }
        let keyed = draft.steps().iter().flat_map(|step| match &step.definition {
            Definition::EndTruncation(change) => change.truncates(),
            _ => &[],
        });
        let views = catalog.chains_of_history(&keyed.copied().collect()).into_values().flatten();
        let mut sources = catalog.sources_of(&views.collect()).into_iter();
        if !unsaved.deletions.is_empty()
            && sources.any(|id| unsaved.tables.get(&id) == Some(&false))
        {
            return Err(refusal(
                "a transaction with an UPDATE or DELETE of a stream, and a TRUNCATE that may fill \
                 a view of that stream again",
                "COMMIT those first",
            ));
        }
        Ok(())
    }
}

/// What an error becomes once the commit itself is done.
pub fn after_commit(error: Error) -> Error {
    Code::OUTCOME_UNKNOWN.error(format!("the transaction is committed, but then: {error}"))
}
