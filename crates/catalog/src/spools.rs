//! Transactions that are too large for one write.
//!
//! 1. The gateway saves their rows in a *spool*: numbered pieces in a few regions, which no one reads.
//!    Its id is set aside by an open transaction of its own, so it ends with its gateway.
//! 2. A small write commits the spool, like a definition.
//! 3. The regions' leaders *apply* the pieces, as ordinary writes, and report when they are done.
//!
//! Invariant: an epoch whose catalog has a spool may have any part of its rows, so its tables and
//! their views cannot be read in it. Any other epoch has all of them or none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, RegionId, RelationId, Result};

use crate::{Catalog, Change, TransactionId, TransactionStep, aborted};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spool {
    pub id: RelationId,
    /// The transaction that has set the id aside.
    pub holder: TransactionId,
    /// The one that commits it.
    pub transaction: TransactionId,
    /// By the label that their pieces have. Other pieces are left out.
    pub tables: BTreeMap<u32, RelationId>,
    /// The numbers of the pieces that count, in each region that is not done.
    pub pieces: BTreeMap<RegionId, Vec<Range<u64>>>,
}

impl Change {
    /// The tables of the spools that it commits.
    fn spools_into(&self) -> Vec<RelationId> {
        match self {
            Self::Transaction(TransactionStep::Apply(spool)) => {
                spool.tables.values().copied().collect()
            }
            Self::Transaction(TransactionStep::Prepare(_, all)) => {
                all.changes.iter().flat_map(Self::spools_into).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether it would take some pieces of a spool for this table otherwise than the rest.
    fn disturbs(&self, table: RelationId) -> bool {
        match self {
            Self::Transaction(TransactionStep::Prepare(_, all)) => {
                all.changes.iter().any(|it| it.disturbs(table))
            }
            Self::Alter(alterations) => alterations.steps.iter().any(|it| it.0 == table),
            Self::AddColumn(own, _) => *own == table,
            _ => self.truncates().contains(&table) || self.spools_into().contains(&table),
        }
    }

    pub(crate) fn is_disturbed_by(&self, other: &Self) -> bool {
        self.spools_into().into_iter().any(|table| other.disturbs(table))
    }
}

impl Catalog {
    pub(crate) fn commit_spool(&mut self, spool: Spool) -> Result<()> {
        self.transactions.open.remove(&spool.holder).ok_or_else(aborted)?;
        spool.tables.values().try_for_each(|table| self.get(*table).map(drop))?;
        self.transactions.spools.extend((!spool.pieces.is_empty()).then_some((spool.id, spool)));
        Ok(())
    }

    pub(crate) fn note_applied(&mut self, id: RelationId, region: RegionId) {
        let spools = &mut self.transactions.spools;
        spools.entry(id).and_modify(|it| _ = it.pieces.remove(&region));
        spools.retain(|_, it| !it.pieces.is_empty());
    }

    /// Whether a spool's pieces may still be needed.
    pub fn keeps_spool(&self, id: RelationId) -> bool {
        !self.was_dropped(id) || self.transactions.spools.contains_key(&id)
    }

    /// The tables to which a spool is being applied.
    pub fn spooled_tables(&self) -> impl Iterator<Item = RelationId> {
        let all = self.transactions.spools.values().flat_map(|it| it.tables.values().copied());
        all.filter(|table| self.get(*table).is_ok())
    }

    /// What a reader is told, if a relation is such a table or rests on one.
    pub fn spool_error(&self, id: RelationId) -> Option<Error> {
        let rests_on = |table: &_| self.with_dependents([*table].into()).contains(&id);
        let name = &self.relations[&self.spooled_tables().find(rests_on)?].name;
        Some(Code::RETRY.error(format!("\"{name}\" is catching up with a large transaction")))
    }

    /// The relations whose clocks stand still, so that no row expires between two pieces.
    pub(crate) fn stilled_by_spools(&self) -> BTreeSet<RelationId> {
        let prepared = self.transactions.open.values().flat_map(|it| &it.definitions.changes);
        let tables = prepared.flat_map(Change::spools_into).chain(self.spooled_tables());
        let tables: BTreeSet<_> = tables.filter(|table| self.get(*table).is_ok()).collect();
        if tables.is_empty() { tables } else { self.with_dependents(tables) }
    }

    /// Whether a fill for these views and truncations could leave out a spool's expired rows so far,
    /// and take those of its later pieces.
    pub(crate) fn would_split_spool(&self, waiting: BTreeSet<RelationId>) -> bool {
        let mut expiring =
            self.spooled_tables().filter(|it| self.relations[it].retention.is_some());
        expiring.any(|it| self.with_sources(self.with_dependents(waiting.clone())).contains(&it))
    }

    pub(crate) fn must_wait_for_spool(&self, change: &Change) -> bool {
        self.spooled_tables().any(|table| change.disturbs(table))
            || change.spools_into().iter().any(|table| self.truncating.contains(table))
    }
}
