//! The commit of a transaction that has definitions. They take effect in the epoch that accepts its
//! write, so the commit is one step. Only new views of older tables come later, once they are filled.

use std::sync::Arc;

use tidemark_base::{Code, Error, Result};
use tidemark_catalog::access::Privilege;
use tidemark_catalog::{Catalog, Change};
use tidemark_sql::refusal;

use super::draft::Draft;
use super::{Connection, offload};
use crate::lease;
use crate::statement::Definition;

impl Connection {
    pub(super) async fn commit_draft(&mut self) -> Result<()> {
        let draft = std::mem::take(&mut self.transaction.draft);
        if self.transaction.repeat.is_some() {
            return self.save().await;
        }
        let (node, catalog) = (self.shared.node.clone(), self.shared.node.catalog().await?);
        self.check_removals(&draft, &catalog)?;
        let (own, before) = (draft.clone(), catalog.clone());
        let after = offload(move || Ok(own.repeated(&before, None)?.over(before))).await?;
        if let Some(unsaved) = &mut self.transaction.unsaved {
            unsaved.truncated.retain(|id, _| !draft.touches(*id) || after.get(*id).is_ok());
        }
        for (table, privilege) in self.transaction.needed_privileges() {
            after.rights(self.user.role)?.check(table, *privilege)?;
        }
        if let ([only], false) = (draft.steps(), self.has_unsaved_writes()) {
            let (notices, zone) = (self.take_notices(), self.settings.zone);
            self.settings.zone = only.zone;
            self.carry_out(&only.definition).await?;
            (self.settings.zone, self.notices) = (zone, notices);
            return Ok(());
        }

        let mut unsaved = self.take_unsaved();
        let mut open = node.begin_transaction(draft.creates(), unsaved.memory.bytes()).await?;
        let (first_id, before, role) = (open.first_id, catalog.clone(), self.user.role);
        let (definitions, unsaved, after) = offload(move || {
            let draft = draft.repeated(&before, Some(first_id))?;
            let after = draft.over(before);
            for table in unsaved.place_drafted(&after, first_id)? {
                after.rights(role)?.check(&table, Privilege::Insert)?;
            }
            Ok((draft.definitions(unsaved.truncated.keys().copied().collect()), unsaved, after))
        })
        .await?;
        let changes_access = definitions.changes.iter().any(|it| matches!(it, Change::Access(..)));
        open.prepare(definitions).await?;
        self.transaction.unsaved = Some(unsaved);
        if !self.save_with(Some(open.id)).await? {
            return Ok(());
        }
        self.transaction.is_committed = true;
        let views = open.finish(&catalog, &after).await?;
        match changes_access {
            true => lease::outlast(&node).await,
            false => self.announce_definition().await,
        }
        for view in views {
            node.await_view(view).await?;
        }
        Ok(())
    }

    fn check_removals(&self, draft: &Draft, catalog: &Arc<Catalog>) -> Result<()> {
        let Some(unsaved) = &self.transaction.unsaved else { return Ok(()) };
        let removals = || draft.steps().iter().filter(|step| step.definition.removes_rows());
        // Sent again, its statements may not find what they name.
        if self.settings.write_id.is_some() && removals().any(|step| !step.targets.is_empty()) {
            return Err(Error::unsupported("a write_id for a transaction with DROP or TRUNCATE"));
        }
        // A correction waits for the views that are being filled, and those would wait for it.
        let truncations =
            removals().filter(|it| matches!(it.definition, Definition::Truncate { .. }));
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
