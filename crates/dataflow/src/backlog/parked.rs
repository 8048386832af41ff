//! Late changes that are kept from a view's readers while one of those is behind.
//!
//! That reader may yet fail, on a row that has expired meanwhile. Unbroken, it would have failed at
//! once and stopped the clock, so that the row could be corrected. So what the end of the retention
//! drops in that time is kept. If that reader does fail, the clock goes back and all of it is
//! passed on. It is discarded once they have all caught up without error.

use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Result, Timestamp, codec as stored};

use super::later::{Later, log_of};
use super::{GateId, Header, Ledger, Queued};
use crate::arrangement::Overlay;
use crate::task::{TaskId, Work};
use crate::{Batch, Edits, Step};

const KEY: &[u8] = b"parked";

/// It is stored by the operator that ends a retention. All partitions have the same `since`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Parked {
    /// The clocks of other cohorts, and of its own, when the reader fell behind.
    pub since: [Timestamp; 2],
    rows: Later,
}

impl Parked {
    pub fn new(since: [Timestamp; 2]) -> Self {
        Self { since, rows: Later::default() }
    }

    pub fn has_rows(&self) -> bool {
        !self.rows.is_empty()
    }

    pub fn load(overlay: &Overlay, state: ArrangementId) -> Result<Option<Self>> {
        let mut found = None;
        overlay
            .arrangement(state)
            .get_many(&[KEY], |_, it| found = Some(stored::from_slice(it)))?;
        found.transpose()
    }

    pub fn save(parked: Option<&Self>, overlay: &Overlay, state: ArrangementId) {
        let mut edits = Edits::default();
        match parked {
            Some(parked) => edits.put(KEY, &stored::to_vec(parked)),
            None => edits.delete(KEY),
        }
        overlay.arrangement(state).write(edits);
    }

    /// If a task parks changes, keeps those of these that have expired only since then, by `clock`.
    pub fn add(
        (step, overlay): (&Step, &Overlay),
        task: TaskId,
        changes: &Batch,
        clock: Timestamp,
    ) -> Result<()> {
        let (state, gate) = (step.plan.tasks[task].state, step.plan.gates.before(task));
        let Work::Operator { operator, .. } = &step.plan.tasks[task].work else { return Ok(()) };
        let Some((lifetime, gate)) = operator.lifetime().zip(gate) else { return Ok(()) };
        let Some(mut parked) = Self::load(overlay, state)? else { return Ok(()) };
        let (gate, mut queued) = (&step.plan.gates[gate], Queued::default());
        let late = lifetime.expired_between(changes, [parked.since[1], clock])?;
        if !late.is_empty() {
            gate.layouts[0].encode(0, &changes.take(&late), &mut queued);
            parked.rows.add((overlay, gate), [clock, Timestamp(i64::MAX)], &queued)?;
            Self::save(Some(&parked), overlay, state);
        }
        Ok(())
    }

    /// Makes its rows the backlog of the operator's gate.
    pub fn release(self, step: &Step, gate: GateId, ledger: &mut Ledger) {
        if self.has_rows() {
            let new = || Header::new(step.now, Some(step.previous_now));
            ledger.headers.entry(gate).or_insert_with(new).timing.later = self.rows;
        }
    }

    /// The arrangement that is to be dropped.
    pub fn discard(self, step: &Step, gate: GateId) -> Option<ArrangementId> {
        self.has_rows().then(|| log_of(&step.plan.gates[gate]))
    }
}
