//! Holding the end of a view's retention still, while changes to its rows wait or a view fails.
//!
//! A view that reads one with a retention gets only the changes to unexpired rows. A change that
//! waited must still count, so that clock stands still, for the operator that applies it and all that
//! it follows, from the epoch in which one of them gets a backlog until none has any. It also stands
//! still while a reader fails, so that a correction can reach the row to blame.
//!
//! For the same reason a stored vertex freezes no more rows while a view that rests on it has an
//! error, or has a retention and a backlog, which may hold one.
//!
//! Every partition is told of those tasks in stage 0, and stores their times alike.
//!
//! Invariant: no vertex's clock goes back. A row that thawed would take the retraction of a change
//! that it has dropped. So each stops at the time that it had in the last epoch.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_base::{ArrangementId, CohortId, Result, Timestamp, codec as stored};

use super::Ledger;
use crate::arrangement::Overlay;
use crate::mail::{Inbox, Outbox, Port};
use crate::plan::{cohort_of, errors_of};
use crate::task::{TaskId, Work};
use crate::{Edits, Step, errors};

/// The clocks that stand still, by the first arrangement of each vertex.
#[derive(Default)]
pub(crate) struct Clocks(BTreeMap<ArrangementId, Timestamp>);

impl Clocks {
    /// Tells all partitions which clocks must stand still for this one's backlogs and errors.
    pub fn announce(
        step: &Step,
        overlay: &Overlay,
        ledger: &Ledger,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let plan = &step.plan;
        if plan.expiring_under.is_empty() {
            return Ok(());
        }
        let delayed = ledger.headers.keys().flat_map(|&id| &plan.gates[id].delays);
        let (delayed, failed) = (delayed.copied().collect(), failed_tasks(step, overlay)?);
        let has_any = |tasks: &[TaskId], some: &BTreeSet<TaskId>| {
            some.iter().any(|task| tasks.binary_search(task).is_ok())
        };
        let behind = plan.expiries.iter().filter(|(_, tasks)| has_any(tasks, &delayed));
        let mut stopped: BTreeSet<TaskId> = behind.map(|(operator, _)| *operator).collect();
        for (view, expiring) in &plan.expiring_under {
            let (task, tasks) = (&plan.tasks[*view], &plan.views[view]);
            let expires =
                matches!(task.work, Work::View { id, .. } if plan.expiring.contains_key(&id));
            let fails = has_any(tasks, &failed);
            // The catalog holds a failing view's sources only once that has been served.
            if fails && task.cohort.is_some_and(|cohort| step.takes_over(cohort)) {
                stopped.extend(expiring);
            } else if fails || expires && has_any(tasks, &delayed) {
                stopped.extend(expiring.iter().filter(|it| !plan.expiries.contains_key(it)));
            }
        }
        for task in stopped {
            outbox.broadcast(Port::Delayed.into(), &[], &stored::to_vec(&task));
        }
        Ok(())
    }

    pub fn set(step: &Step, overlay: &Overlay, ledger: &Ledger, inbox: &mut Inbox) -> Result<Self> {
        let (plan, letters) = (&step.plan, inbox.take(Port::Delayed.into()));
        let stopped = letters.open()?.into_iter().map(|(_, value)| stored::from_slice(value));
        let (stopped, mut clocks) =
            (stopped.collect::<Result<BTreeSet<TaskId>>>()?, Self::default());
        // A cohort that was filled, or had no graph, has stood still for longer than the others.
        let last_clock = |cohort: CohortId| {
            let revived = ledger.revived.get(&cohort).copied();
            revived.unwrap_or_else(|| step.previous_expiry_clock(cohort))
        };
        for (operator, tasks) in &plan.expiries {
            let state = plan.tasks[*operator].state;
            let is_stopped = stopped.contains(operator) || plan.held.contains(operator);
            let times = || [step.previous_now, last_clock(cohort_of(state))];
            let Some(times) = keep(overlay, state, is_stopped.then(times))? else { continue };
            for task in tasks.iter().map(|&task| &plan.tasks[task]) {
                clocks.stop(task.state, times[usize::from(task.cohort == Some(cohort_of(state)))]);
            }
        }
        let stopped: BTreeSet<_> = stopped.into_iter().map(|task| plan.tasks[task].state).collect();
        for (&state, sweep) in &plan.sweeps {
            // It is the end of the retention that stands still, even if that is made shorter.
            let oldest_kept = || {
                let (cohort, previous) = (cohort_of(state), &step.previous);
                let had_graph =
                    previous.cohorts.contains(&cohort) && !previous.unplanned.contains_key(&cohort);
                let last = if had_graph { previous.sweeps.get(&state) } else { Some(sweep) };
                last.map_or(i64::MIN, |it| last_clock(cohort).0.saturating_sub(it.retention_us()))
            };
            if let Some(oldest) = keep(overlay, state, stopped.contains(&state).then(oldest_kept))?
            {
                clocks.stop(state, Timestamp(oldest.saturating_add(sweep.retention_us())));
            }
        }
        Ok(clocks)
    }

    fn stop(&mut self, state: ArrangementId, time: Timestamp) {
        self.0.entry(state).and_modify(|own| *own = time.min(*own)).or_insert(time);
    }

    /// The time by which a vertex counts retention.
    pub fn of(&self, step: &Step, state: ArrangementId) -> Timestamp {
        let usual = step.expiry_clock(state);
        self.0.get(&state).map_or(usual, |held| usual.min(*held))
    }
}

/// The tasks that have stored errors in this partition.
fn failed_tasks(step: &Step, overlay: &Overlay) -> Result<BTreeSet<TaskId>> {
    let mut failed = BTreeSet::new();
    for &cohort in &step.plan.cohorts {
        for site in errors::first_of_each_site(&overlay.arrangement(errors_of(cohort)))?.keys() {
            let tasks = (0..).zip(&step.plan.tasks);
            let own = tasks.filter(|(_, it)| (it.cohort, it.site) == (Some(cohort), Some(*site)));
            failed.extend(own.map(|(id, _)| id));
        }
    }
    Ok(failed)
}

/// Where a vertex stands still: the first that was `offered`, of the epochs in a row that offered any.
fn keep<T: Serialize + DeserializeOwned>(
    overlay: &Overlay,
    vertex: ArrangementId,
    offered: Option<T>,
) -> Result<Option<T>> {
    let (key, mut held, mut edits) = (vertex.0.to_be_bytes(), None, Edits::default());
    let mut all = overlay.arrangement(ArrangementId(errors_of(cohort_of(vertex)).0 + 2));
    all.get_many(&[&key], |_, value| held = Some(stored::from_slice::<T>(value)))?;
    let held = held.transpose()?;
    match (&held, &offered) {
        (None, Some(first)) => edits.put(&key, &stored::to_vec(first)),
        (Some(_), None) => edits.delete(&key),
        _ => {}
    }
    all.write(edits);
    Ok(offered.map(|offered| held.unwrap_or(offered)))
}
