//! Definitions that are sent together with other statements, but outside a block.
//!
//! They are *tentative*: they wait for the commit as a block's do, so a failure leaves none of them.
//! But they must not be refused where a block's would be. So they are made at once if a later statement
//! needs them, and drafted again if another connection's definition comes first.

use std::collections::BTreeMap;

use tidemark_base::{Code, Result};
use tidemark_query::{Action, Prepared as Plan};

use super::draft::is_provisional;
use super::{Connection, Prepared};
use crate::statement::{Definition, Statement};

impl Connection {
    pub(super) async fn draft_tentatively(&mut self, definition: &Definition) -> Result<()> {
        self.draft(definition).await?;
        let transaction = &mut self.transaction;
        (transaction.is_drafting, transaction.tentative) = (false, transaction.draft.steps().len());
        Ok(())
    }

    /// Makes the tentative definitions now, if a statement could not run before their commit.
    pub(super) async fn define_for(&mut self, prepared: &Prepared) -> Result<()> {
        let (draft, tentative) = (&self.transaction.draft, self.transaction.tentative);
        let is_needed = tentative > 0
            && match &*prepared.statement {
                Statement::Begin(_) | Statement::ExplainView(_) | Statement::CreateTableAs(_) => {
                    true
                }
                Statement::Define(definition) => !definition.can_wait() || draft.is_full(),
                Statement::Truncate { names, .. } => self.reaches_draft(names.iter()),
                Statement::CopyFrom { table, .. } => {
                    self.may_have_other_rights([table].into_iter())
                }
                _ => prepared.plan().is_ok_and(|plan| self.plan_needs_draft(&plan)),
            };
        if is_needed { Box::pin(self.redraft(tentative)).await } else { Ok(()) }
    }

    fn plan_needs_draft(&self, plan: &Plan) -> bool {
        let (corrected, written) = match &plan.action {
            Action::Read => (None, None),
            Action::Insert(table) => (None, Some(&table.name)),
            Action::Update(table) | Action::Delete(table) => (Some(table), None),
        };
        let read = || plan.reads.iter().chain(corrected).map(|relation| &relation.name);
        // An epoch that is held from now on could not show them to a later statement.
        plan.needs_snapshot && self.transaction.holds_epoch()
            || plan.reads_system_table
            || self.reaches_draft(read())
            || self.may_have_other_rights(written.into_iter())
    }

    /// Whether reading these relations depends on the draft. A plan may be older than that, so they
    /// go by their names.
    fn reaches_draft<'a>(&self, names: impl Iterator<Item = &'a String> + Clone) -> bool {
        let draft = &self.transaction.draft;
        let catalog = draft.over(self.shared.node.known_catalog());
        let named = names.clone().filter_map(|name| Some(catalog.find(name).ok()?.id));
        let (reached, unsaved) = (catalog.with_sources(named), self.transaction.unsaved.as_ref());
        let mut drafted = reached.into_iter().filter(|id| draft.touches(*id)).peekable();
        match drafted.peek() {
            // Reading the transaction's own rows is refused in any case.
            Some(_) => !drafted.any(|id| unsaved.is_some_and(|unsaved| unsaved.has_rows_of(id))),
            None => self.may_have_other_rights(names),
        }
    }

    /// Whether the draft may change what the user can do with one of these relations.
    fn may_have_other_rights<'a>(&self, mut names: impl Iterator<Item = &'a String>) -> bool {
        let draft = &self.transaction.draft;
        let is_older = |name: &String| {
            let catalog = draft.over(self.shared.node.known_catalog());
            !catalog.find(name).is_ok_and(|it| is_provisional(it.id))
        };
        !self.user.is_tidemark()
            && draft.steps().iter().any(|step| matches!(step.definition, Definition::Access(_)))
            && names.any(is_older)
    }

    /// Carries out so many of the draft's steps, and drafts the others again over the current catalog.
    pub(super) async fn redraft(&mut self, carried_out: usize) -> Result<()> {
        let (old, unsaved) =
            (std::mem::take(&mut self.transaction.draft), self.transaction.unsaved.take());
        let (zone, tentative) =
            (self.settings.zone, std::mem::take(&mut self.transaction.tentative));
        for (index, step) in old.steps().iter().enumerate() {
            self.settings.zone = step.zone;
            match index {
                _ if index < carried_out => self.carry_out(&step.definition).await?,
                _ if index < tentative => self.draft_tentatively(&step.definition).await?,
                _ => self.draft(&step.definition).await?,
            }
        }
        self.settings.zone = zone;
        let Some(mut unsaved) = unsaved else { return Ok(()) };
        let (catalog, mut successors) = (self.catalog().await?, BTreeMap::new());
        for table in old.tables().filter(|it| unsaved.bindings.contains_key(&it.id)) {
            let new = catalog.find(&table.name).ok();
            let new = new.filter(|new| (&new.columns, &new.kind) == (&table.columns, &table.kind));
            let altered = || Code::RETRY.error(format!("\"{}\" has been altered", table.name));
            match new {
                Some(new) => _ = successors.insert(table.id, new.clone()),
                None if unsaved.has_rows_of(table.id) => return Err(altered()),
                None => {}
            }
        }
        let transaction = &mut self.transaction;
        for (table, _) in &mut transaction.used_privileges {
            *table = successors.get(&table.id).unwrap_or(table).clone();
        }
        unsaved.redirect(&successors, |table| transaction.draft.touches(table))?;
        transaction.unsaved = Some(unsaved);
        Ok(())
    }
}
