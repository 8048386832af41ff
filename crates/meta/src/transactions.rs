//! Committing a transaction's definitions in the same epoch as its write.
//!
//! 1. A reader that meets the write ends its pin before it, and reports it as *due*.
//! 2. The next attempt is a *trial*: its catalog has the definitions, and its readers take the write.
//! 3. The trial commits only if it has accepted the write. Otherwise the next attempt goes back to
//!    the catalog before it. No statement changes the catalog during a trial.
//!
//! Invariant: an epoch has a transaction's definitions exactly if it, or an earlier one, has
//! accepted the transaction's write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, CohortId, RelationId, Result, Timestamp, WriteAt};
use tidemark_catalog::{Catalog, Omission, TransactionId, aborted};

use crate::views::Views;
use crate::{Commit, MetaState, RelationStats};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Transactions {
    due: Option<(TransactionId, WriteAt)>,
    trial: Option<Trial>,
    /// The writes that a trial has rejected and no epoch has pinned yet. They are judged once
    /// more, because a correction learns from its rejection what to look for.
    doomed: BTreeMap<WriteAt, TransactionId>,
    /// The held cohorts that had all their history in the last epoch.
    filled: BTreeSet<CohortId>,
    /// By the epochs' clock.
    deadlines: BTreeMap<TransactionId, Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Trial {
    id: TransactionId,
    write: WriteAt,
    /// These three are as they were before it.
    catalog: Arc<Catalog>,
    views: Views,
    stats: BTreeMap<RelationId, RelationStats>,
}

impl Commit {
    fn covers(&self, write: WriteAt) -> bool {
        self.pins.get(write.region.index()).is_some_and(|pin| write.position <= pin.end)
    }

    fn accepts(&self, write: WriteAt) -> bool {
        self.covers(write) && !self.owners.iter().any(|owner| owner.rejected.contains(&write))
    }
}

impl MetaState {
    pub(crate) fn is_on_trial(&self) -> bool {
        self.transactions.trial.is_some()
    }

    /// Gives the transactions that the next catalog renews all their time again.
    pub(crate) fn note_renewals(&mut self, next: &Catalog) {
        let last = self.catalog().clone();
        let renewals = |it: &Catalog, id: &_| it.transactions.open.get(id).map(|it| it.renewals);
        self.transactions
            .deadlines
            .retain(|id, _| renewals(next, id) <= renewals(&last, id).or(Some(0)));
    }

    /// Whether the open trial has views to fill. That would freeze their streams, and so have the
    /// trial reject the transaction's own correction.
    pub(crate) fn trial_needs_fill(&self) -> bool {
        self.transactions.trial.as_ref().is_some_and(|trial| {
            self.catalog().unfilled.keys().any(|view| !trial.catalog.unfilled.contains_key(view))
        })
    }

    /// Makes the attempt that is about to begin a trial, if a write is due.
    pub(crate) fn begin_trial(&mut self, now: Timestamp) {
        let Some((id, write)) = self.transactions.due.take() else { return };
        let (catalog, views, stats) =
            (self.catalog().clone(), self.views.clone(), self.stats.clone());
        self.transactions.trial = Some(Trial { id, write, catalog, views, stats });
        if self.make_changes(id, write, now).is_err() {
            self.roll_back_trial();
            self.amend(|catalog, _| catalog.abort(id));
        }
    }

    fn make_changes(&mut self, id: TransactionId, write: WriteAt, now: Timestamp) -> Result<()> {
        let (catalog, last) = (self.catalog().clone(), self.epochs.current().clone());
        let transaction = catalog.transactions.open.get(&id).ok_or_else(aborted)?;
        let cohorts = catalog.cohorts_to_commit(transaction);
        let cohorts =
            cohorts.filter(|it| it.is_subset(&self.transactions.filled)).ok_or_else(aborted)?;
        let now = now.max(last.pinned_at);
        catalog.check_keyed_truncations(transaction, &cohorts, &self.expired(now))?;
        if !self.replays_before(5) {
            let swept = catalog.swept_by_swaps(&transaction.definitions.changes);
            catalog
                .check_swept(&swept, &crate::expired_or_held(&catalog, &self.stats, &last, now))?;
        }
        for stream in transaction.truncates().filter(|it| !catalog.truncating.contains(it)) {
            self.stats.remove(&stream);
        }
        self.amend(|next, _| next.close(id, write, &last.ends, last.pinned_at));
        if !cohorts.into_iter().all(|cohort| self.finish_fill(cohort)) {
            return Err(aborted());
        }
        let expired = self.expired(now);
        let mut next = self.catalog().successor().with_changes_of(transaction, &expired)?;
        let moment = |expired_at| Omission { expired_at, ends: last.ends.clone() };
        if next.is_changing_retentions() && !self.replays_before(5) {
            // Its views start as the old retentions end, and so get the rows that it was shown.
            next.start_views(&catalog, moment(self.last_time_used()));
            let unheld = next.missing_holds_for_fills();
            next.revise_holds(&unheld, &BTreeSet::new(), moment(self.last_time_used()));
        } else if !self.replays_before(3) {
            next.start_views(&catalog, moment(now));
        }
        self.change_retentions(&mut next);
        self.adopt(next);
        self.views.await_quiet(last.clock);
        Ok(())
    }

    pub(crate) fn roll_back_trial(&mut self) {
        let Some(Trial { id, write, catalog, views, stats }) = self.transactions.trial.take()
        else {
            return;
        };
        let mut next = self.catalog().rolled_back_to(&catalog);
        if self.transactions.doomed.contains_key(&write) {
            next.transactions.open.entry(id).and_modify(|open| open.rejected = Some(write));
        }
        (self.views, self.stats) = (views, stats);
        self.adopt(next);
    }

    /// Refuses the open attempt's commit if that would part a write from its definitions.
    pub(crate) fn check_transactions(&mut self, commit: &Commit) -> Result<()> {
        let refusal = |why| {
            Err(Code::RETRY.error(format!("attempt {} cannot commit: {why}", commit.attempt)))
        };
        let Transactions { trial, doomed, .. } = &mut self.transactions;
        if let Some(trial) = trial.as_ref().filter(|trial| !commit.accepts(trial.write)) {
            doomed.extend(commit.covers(trial.write).then_some((trial.write, trial.id)));
            return refusal("it has a transaction's definitions without its write");
        }
        let Some((_, &id)) = doomed.iter().find(|(write, _)| commit.accepts(**write)) else {
            return Ok(());
        };
        self.amend(|catalog, _| catalog.abort(id));
        refusal("it has a transaction's write without its definitions")
    }

    /// Keeps a cohort that has all its history from taking over, if a transaction holds it.
    pub(crate) fn hold(&mut self, cohort: CohortId) -> bool {
        let catalog = self.catalog();
        let mut streams = catalog.filling(cohort).into_iter().flat_map(|it| it.truncates.keys());
        let is_held = streams.any(|stream| catalog.is_held(*stream));
        if is_held {
            self.transactions.filled.insert(cohort);
        }
        is_held
    }

    /// Takes in what the epoch that has just committed did to transactions.
    pub(crate) fn advance_transactions(&mut self, commit: &Commit) {
        if let Some(trial) = self.transactions.trial.take() {
            self.note_dropped_tables(&trial.catalog);
        }
        let (catalog, now) = (self.catalog().clone(), self.epochs.current().clock);
        let (own, open) = (&mut self.transactions, &catalog.transactions.open);
        own.due = commit.due.iter().copied().filter(|(id, _)| open.contains_key(id)).min();
        own.doomed.retain(|write, _| !commit.covers(*write));
        own.filled.retain(|cohort| catalog.filling(*cohort).is_some());
        own.deadlines.retain(|id, _| open.contains_key(id));
        for (&id, transaction) in open {
            let is_filling = !transaction.is_ready && transaction.truncates().next().is_some();
            let cohorts = catalog.cohorts_to_commit(transaction);
            // The fill of its other tables would be held for ever.
            let has_failed = transaction.truncates().any(|it| catalog.failure(it).is_some())
                && !self.replays_before(3);
            let own = &mut self.transactions;
            let deadline = || now + transaction.patience;
            if is_filling && cohorts.is_some_and(|cohorts| cohorts.is_subset(&own.filled)) {
                own.deadlines.insert(id, deadline());
                self.amend(|next, _| {
                    _ = next.transactions.open.entry(id).and_modify(|it| it.is_ready = true)
                });
            } else if !(is_filling
                && !has_failed
                && transaction.truncates().any(|it| catalog.truncating.contains(&it)))
                && (is_filling || *own.deadlines.entry(id).or_insert_with(deadline) < now)
            {
                self.amend(|next, _| next.abort(id));
            }
        }
    }
}
