//! The commit of a transaction that has definitions. It is several steps, and a fault can come
//! between any two, so the order is such that no row is lost which the client cannot send again.
//!
//! Everything is checked first. Then come the definitions, in their order, with the write among
//! them: before the first DROP or TRUNCATE, unless its rows need that step or a later one. A
//! removal that must so come first is refused if the write's rows were read from what it removes,
//! or if a conflict could reject the write.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::Catalog;
use tidemark_catalog::access::Privilege;
use tidemark_sql::refusal;

use super::draft::Step;
use super::unsaved::Unsaved;
use super::{Connection, offload};

/// What a transaction's writes depend on.
#[derive(Default)]
pub struct Basis {
    pub reads: BTreeSet<RelationId>,
    pub is_guarded: bool,
}

impl Connection {
    pub(super) async fn commit_draft(&mut self) -> Result<()> {
        let draft = std::mem::take(&mut self.transaction.draft);
        let (steps, catalog) = (draft.steps().to_vec(), self.shared.node.catalog().await?);
        let (early, late) = steps.split_at(self.place_of_write(&steps));
        self.check_removals(&steps, early, &catalog)?;
        let after = offload(move || Ok(draft.repeated(&catalog)?.over(catalog))).await?;
        for (table, privilege) in self.transaction.needed_privileges() {
            after.rights(self.user.role)?.check(table, *privilege)?;
        }
        let unsaved = self.transaction.unsaved.take();
        self.carry_out_steps(early).await?;
        if let Some(unsaved) = unsaved {
            self.save_drafted(unsaved).await?;
        }
        self.carry_out_steps(late).await
    }

    /// How many of the steps come before the write.
    fn place_of_write(&self, steps: &[Arc<Step>]) -> usize {
        let Some(unsaved) = &self.transaction.unsaved else { return steps.len() };
        let is_needed = |(index, step): (usize, &Arc<Step>)| {
            let created = super::draft::provisional_id(index);
            step.targets.iter().chain([&created]).any(|&table| unsaved.has_rows_of(table))
        };
        let needed = steps.iter().enumerate().rposition(is_needed).map_or(0, |index| index + 1);
        let first_removal = steps.iter().position(|step| step.definition.removes_rows());
        first_removal.unwrap_or(steps.len()).max(needed)
    }

    fn check_removals(
        &self,
        all: &[Arc<Step>],
        early: &[Arc<Step>],
        catalog: &Catalog,
    ) -> Result<()> {
        let removed = |steps: &[Arc<Step>]| {
            let removals = steps.iter().filter(|step| step.definition.removes_rows());
            catalog.with_dependents(removals.flat_map(|step| step.targets.clone()).collect())
        };
        if !self.has_unsaved_writes() || removed(all).is_empty() {
            return Ok(());
        }
        // Sent again, it would remove the rows of its first try, and its name would skip the new.
        if self.settings.write_id.is_some() {
            return Err(Error::unsupported("a write_id for a transaction with DROP or TRUNCATE"));
        }
        let (Basis { reads, is_guarded }, removed) = (&self.transaction.basis, removed(early));
        if !removed.is_disjoint(reads) || *is_guarded && !removed.is_empty() {
            return Err(refusal(
                "a transaction that must DROP or TRUNCATE before it can save an UPDATE, a DELETE, \
                 or rows from what it removes",
                "COMMIT those first",
            ));
        }
        Ok(())
    }

    async fn carry_out_steps(&mut self, steps: &[Arc<Step>]) -> Result<()> {
        let (notices, zone) = (self.take_notices(), self.settings.zone);
        for step in steps {
            self.settings.zone = step.zone;
            self.carry_out(&step.definition).await?;
            self.transaction.is_half_committed = true;
        }
        (self.settings.zone, self.notices) = (zone, notices);
        Ok(())
    }

    async fn save_drafted(&mut self, mut unsaved: Unsaved) -> Result<()> {
        let catalog = self.shared.node.catalog().await?;
        let place = move || unsaved.place_drafted(&catalog).map(|tables| (unsaved, tables));
        let (unsaved, tables) = offload(place).await?;
        self.transaction.unsaved = Some(unsaved);
        for table in tables {
            self.authorize_write(&table, Privilege::Insert).await?;
        }
        self.save().await?;
        self.transaction.is_half_committed = true;
        Ok(())
    }
}

/// What an error becomes once a part of the commit is done.
pub fn stopped_halfway(error: Error) -> Error {
    Code::OUTCOME_UNKNOWN.error(format!("the commit stopped halfway: {error}"))
}
