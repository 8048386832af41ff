//! Definitions that are sent together with other statements, but outside a block.
//!
//! They are *tentative*: they wait for the commit as a block's do, so a failure leaves none of them.
//! But they must not be refused where a block's would be. So later statements can read what they
//! define, and they are drafted again if another connection's definition comes first.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{Catalog, overtaken};
use tidemark_query::Prepared as Plan;

use super::draft::{Step, is_provisional};
use super::transaction::Transaction;
use super::{Block, Connection, Prepared, offload};
use crate::statement::{Definition, Statement};

/// How often tentative definitions are drafted again because another connection's came first.
pub const MAX_REDRAFTS: u32 = 8;

impl Connection {
    /// Drafts a definition, and first the earlier ones again if another connection's has overtaken them.
    pub(super) async fn draft_after_others(
        &mut self,
        definition: &Definition,
        is_tentative: bool,
    ) -> Result<()> {
        for _ in 0..MAX_REDRAFTS {
            let can_redraft = self.can_redraft();
            match self.draft_as(definition, is_tentative).await {
                Err(error) if error.code == Code::RETRY && can_redraft => {
                    Box::pin(self.redraft(0)).await?
                }
                outcome => return outcome,
            }
        }
        self.draft_as(definition, is_tentative).await
    }

    fn can_redraft(&self) -> bool {
        let Transaction { draft, savepoints, is_redrafting, .. } = &self.transaction;
        draft.tentative() > 0 && savepoints.is_empty() && !is_redrafting
    }

    /// Drafts the definitions again if a plan reads under a name that both they and another
    /// connection have created, as it would miss the work of one of them. Says whether it has.
    pub(super) async fn redraft_for(&mut self, plan: &Plan, at: &Arc<Catalog>) -> Result<bool> {
        let (draft, newest) = (&self.transaction.draft, self.shared.node.known_catalog());
        if draft.tentative() == 0 || plan.reads.is_empty() {
            return Ok(false);
        }
        let own = draft.over(at.clone());
        let reached = own.with_sources(plan.reads.iter().map(|read| read.id));
        let is_read = |name: &String| {
            reached.iter().any(|id| own.relations[id].name == *name && !draft.seals(*id))
        };
        let rival = draft.rivals(at).find(|it| !newest.was_dropped(it.id) && is_read(&it.name));
        let Some(name) = rival.map(|it| it.name.clone()) else { return Ok(false) };
        if !self.can_redraft() {
            return Err(created_first(&name));
        }
        Box::pin(self.redraft(0)).await.map(|()| true)
    }

    /// Whether a definition can be tentative. Only the replacement of a view that exists cannot.
    pub(super) async fn can_wait(&self, definition: &Definition) -> Result<bool> {
        Ok(definition.can_wait() || !is_instant(definition, &*self.catalog().await?))
    }

    /// Makes the tentative definitions now, if a statement works on what only the cluster can have.
    /// Says whether it has.
    pub(super) async fn define_for(&mut self, prepared: &Prepared) -> Result<bool> {
        let tentative = self.transaction.draft.tentative();
        let is_needed = tentative > 0
            && self.block() == Block::None
            && (self.needs_filled_rows(prepared)
                || Box::pin(self.needs_draft(&prepared.statement)).await?);
        if is_needed {
            Box::pin(self.redraft(tentative)).await?;
        }
        Ok(is_needed)
    }

    /// Whether a statement would be refused for the rows of a tentative CREATE TABLE AS.
    fn needs_filled_rows(&self, prepared: &Prepared) -> bool {
        let Transaction { draft, unsaved: Some(unsaved), .. } = &self.transaction else {
            return false;
        };
        let mut filled = draft.filled.keys().filter(|id| !draft.seals(**id));
        let Some(_) = filled.clone().find(|id| unsaved.has_rows_of(**id)) else { return false };
        // A plan may be older than the draft, so relations go by their names.
        let plan = prepared.plan().ok();
        let names: Vec<_> = match &*prepared.statement {
            Statement::Begin(_) => return true,
            Statement::Truncate { names, .. }
            | Statement::Define(Definition::Drop { names, .. }) => names.iter().collect(),
            Statement::Define(Definition::AddColumn { table, .. }) => vec![table],
            _ => plan.iter().flat_map(|plan| &plan.reads).map(|read| &read.name).collect(),
        };
        let catalog = draft.over(self.shared.node.known_catalog());
        let named = names.into_iter().filter_map(|name| Some(catalog.find(name).ok()?.id));
        let reached = catalog.with_sources(named);
        filled.any(|id| reached.contains(id) && unsaved.has_rows_of(*id))
    }

    async fn needs_draft(&self, statement: &Statement) -> Result<bool> {
        let draft = &self.transaction.draft;
        let is_view = |step: &Arc<Step>| matches!(step.definition, Definition::CreateView { .. });
        Ok(match statement {
            Statement::Define(_) if draft.is_full() => true,
            Statement::Define(_) if self.transaction.is_drafting => false,
            Statement::Define(own @ Definition::CreateView { name, query, options, .. })
                if !self.can_wait(own).await? =>
            {
                let (catalog, zone) = (self.catalog().await?, self.settings.zone);
                let (name, query, options) = (name.clone(), query.clone(), options.clone());
                let view = offload(move || options.describe(&catalog, &name, &query, zone)).await?;
                view.sources().into_iter().any(|source| draft.touches(source))
                    || draft.changes_rights()
                    || draft.steps().iter().any(is_view)
            }
            Statement::Define(Definition::SuspendView(_)) => draft.steps().iter().any(is_view),
            Statement::Define(Definition::ResumeView(view))
            | Statement::CopyTo { subscription: Some((view, _)), .. }
            | Statement::ExplainView(view) => {
                self.catalog().await?.find(view).is_ok_and(|view| is_provisional(view.id))
            }
            _ => false,
        })
    }

    /// Carries out so many of the draft's steps, and drafts the others again over the current catalog.
    pub(super) async fn redraft(&mut self, carried_out: usize) -> Result<()> {
        let was_redrafting = std::mem::replace(&mut self.transaction.is_redrafting, true);
        let outcome = self.redraft_steps(carried_out).await;
        self.transaction.is_redrafting = was_redrafting;
        outcome
    }

    async fn redraft_steps(&mut self, carried_out: usize) -> Result<()> {
        let (current, zone) = (self.shared.node.catalog().await?, self.settings.zone);
        let (old, mut unsaved) =
            (std::mem::take(&mut self.transaction.draft), self.transaction.unsaved.take());
        // Another connection may have created the view that one of them was to create or replace.
        let replacement = old.steps().iter().rposition(|it| is_instant(&it.definition, &current));
        if replacement.is_some() && self.transaction.is_explicit {
            return Err(overtaken(Code::RETRY.error("a block cannot replace its view")));
        }
        let carried_out = carried_out.max(replacement.map_or(0, |index| index + 1));
        for (index, step) in old.steps().iter().enumerate() {
            self.settings.zone = step.zone;
            let filled = old.filled_by(index);
            let mut take_rows = || match filled.zip(unsaved.as_mut()) {
                Some(((id, count), unsaved)) => unsaved.take_batches(id, count),
                None => Ok(Vec::new()),
            };
            if index >= carried_out {
                let next = self.transaction.draft.steps().len();
                self.draft_as(&step.definition, step.is_tentative).await?;
                if index < old.unnamed {
                    self.transaction.draft.unnamed = self.transaction.draft.steps().len();
                }
                match (filled, self.transaction.draft.created_by(next)) {
                    (Some((_, count)), Some(id)) => {
                        _ = self.transaction.draft.filled.insert(id, count)
                    }
                    // IF NOT EXISTS has applied to the rows too.
                    _ => _ = take_rows()?,
                }
            } else if filled.is_some() {
                Box::pin(self.commit_table_as(&step.definition, take_rows()?)).await?;
            } else {
                self.carry_out(&step.definition).await?;
            }
        }
        let unsaved = unsaved.filter(|it| old.filled.is_empty() || !it.bindings.is_empty());
        (self.settings.zone, self.transaction.unsaved) = (zone, unsaved);
        // A table that was empty because it was new may now be another connection's.
        for (name, &forgets_expired) in &old.emptied {
            match self.catalog().await?.find(name).map(|table| is_provisional(table.id)) {
                Ok(true) => {
                    _ = self.transaction.draft.emptied.insert(name.clone(), forgets_expired)
                }
                Ok(false) => {
                    let names = std::slice::from_ref(name);
                    let truncated = Box::pin(self.truncate(names, forgets_expired, false));
                    truncated.await.map_err(overtaken)?;
                }
                Err(_) => {}
            }
        }
        let catalog = self.catalog().await?;
        let (transaction, mut successors) = (&mut self.transaction, BTreeMap::new());
        let Some(unsaved) = &mut transaction.unsaved else { return Ok(()) };
        for table in old.tables().filter(|it| unsaved.bindings.contains_key(&it.id)) {
            // Rows that were read from one table say nothing of another.
            let was_read = transaction.may_conflict && !is_provisional(table.id);
            let new = catalog.find(&table.name).ok().filter(|new| new.id == table.id || !was_read);
            let new = new.filter(|new| (&new.columns, &new.kind) == (&table.columns, &table.kind));
            let altered = || Code::RETRY.error(format!("\"{}\" has been altered", table.name));
            match new {
                Some(new) => _ = successors.insert(table.id, new.clone()),
                None if was_read || unsaved.has_rows_of(table.id) => return Err(altered()),
                None => {}
            }
        }
        for (table, _) in &mut transaction.used_privileges {
            *table = successors.get(&table.id).unwrap_or(table).clone();
        }
        unsaved.redirect(&successors, |table| transaction.draft.touches(table))
    }
}

pub(super) fn created_first(name: &str) -> Error {
    Code::RETRY.error(format!("another connection has created \"{name}\""))
}

/// Whether a definition takes effect by itself, and so cannot be part of a commit.
fn is_instant(definition: &Definition, catalog: &Catalog) -> bool {
    match definition {
        Definition::CreateView { name, options, .. } => {
            options.replaces && catalog.find_even_pending(name).is_ok()
        }
        other => !other.can_wait(),
    }
}
