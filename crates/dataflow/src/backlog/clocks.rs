//! Holding the end of a view's retention still while changes to its rows wait.
//!
//! A view that reads one with a retention gets only the changes to unexpired rows. A change that
//! waited must still count, so that clock stands still, for the operator that applies it and all that
//! it follows, from the epoch in which one of them gets a backlog until none has any. Every partition
//! is told of those backlogs in stage 0, and stores `operator -> times` alike.
//!
//! It also stands still while a view fails, so that a correction can reach the row to blame.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{ArrangementId, Result, Timestamp, codec as stored};

use super::Ledger;
use crate::arrangement::Overlay;
use crate::mail::{Inbox, Outbox, Port};
use crate::plan::{cohort_of, errors_of};
use crate::{Edits, Step};

/// The clocks that stand still, by the first arrangement of each vertex.
#[derive(Default)]
pub(crate) struct Clocks(BTreeMap<ArrangementId, Timestamp>);

impl Clocks {
    /// Tells all partitions which operators follow a backlog of this one's.
    pub fn announce(step: &Step, ledger: &Ledger, outbox: &mut Outbox) {
        for (operator, tasks) in &step.plan.expiries {
            let mut delayed = ledger.headers.keys().flat_map(|&id| &step.plan.gates[id].delays);
            if delayed.any(|task| tasks.binary_search(task).is_ok()) {
                outbox.broadcast(Port::Delayed.into(), &[], &stored::to_vec(operator));
            }
        }
    }

    pub fn set(step: &Step, overlay: &Overlay, ledger: &Ledger, inbox: &mut Inbox) -> Result<Self> {
        let (letters, mut clocks) = (inbox.take(Port::Delayed.into()), Self::default());
        let delayed = letters.open()?.into_iter().map(|(_, value)| stored::from_slice(value));
        let delayed: BTreeSet<usize> = delayed.collect::<Result<_>>()?;
        for (operator, tasks) in &step.plan.expiries {
            let state = step.plan.tasks[*operator].state;
            let (key, mut held, mut edits) = (state.0.to_be_bytes(), None, Edits::default());
            let mut all = overlay.arrangement(ArrangementId(errors_of(cohort_of(state)).0 + 2));
            all.get_many(&[&key], |_, value| held = Some(stored::from_slice(value)))?;
            match (
                held.transpose()?,
                delayed.contains(operator) || step.plan.held.contains(operator),
            ) {
                (None, false) => {}
                (Some(_), false) => edits.delete(&key),
                (held, true) => {
                    // Its own cohort may have stood still for longer than those before it.
                    let (cohort, usual) =
                        (cohort_of(state), step.expiry_clock(state).min(step.previous_now));
                    let times = held
                        .unwrap_or([usual, ledger.revived.get(&cohort).copied().unwrap_or(usual)]);
                    held.is_none().then(|| edits.put(&key, &stored::to_vec(&times)));
                    for &task in tasks {
                        let time = times[usize::from(step.plan.tasks[task].cohort == Some(cohort))];
                        let own = clocks.0.entry(step.plan.tasks[task].state).or_insert(time);
                        *own = time.min(*own);
                    }
                }
            }
            all.write(edits);
        }
        Ok(clocks)
    }

    /// The time by which a vertex counts retention.
    pub fn of(&self, step: &Step, state: ArrangementId) -> Timestamp {
        let usual = step.expiry_clock(state);
        self.0.get(&state).map_or(usual, |held| usual.min(*held))
    }
}
