//! The `now()` of each epoch that a task's [time](super::Times) has yet to reach.
//!
//! To a task that follows the clock, each such *tick* is input, which arrives in its epoch. So the
//! task runs at the last tick that is due, and its time stops at the next one that changes anything.
//! All partitions log the same ticks, each as a key without a value.

use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Result, Timestamp};
use tidemark_state::{KeyRange, Next};

use super::Gate;
use super::later::{arrival_in, key_of};
use crate::arrangement::Overlay;
use crate::task::Work;
use crate::{Edits, Plan};

/// So many are taken, or looked at, in one epoch.
const TICKS_AT_A_TIME: usize = 4 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Ticks {
    /// The `now()` at which the task is to run. The log has those after it.
    pub reached: Timestamp,
    /// No earlier tick in the log changes the task's output.
    pub next_change: Timestamp,
    /// The [deadline](super::horizons) of that change.
    pub deadline: Timestamp,
}

fn log_of(gate: &Gate) -> ArrangementId {
    ArrangementId(gate.queue.0 + 4)
}

impl Ticks {
    pub fn after(reached: Timestamp) -> Self {
        Self { reached, next_change: reached, deadline: reached }
    }

    /// Logs this epoch's tick, and takes those that are `due`. Returns whether there were any.
    pub fn advance(
        &mut self,
        (plan, overlay, gate): (&Plan, &Overlay, &Gate),
        [now, due]: [Timestamp; 2],
    ) -> Result<bool> {
        let (mut added, mut taken) = (Edits::default(), Edits::default());
        added.put(&key_of(now, 0), &[]);
        overlay.arrangement(log_of(gate)).write(added);
        let (before, mut ticks) = (self.reached, self.upcoming((overlay, gate), due)?);
        let next = ticks.pop_if(|last| *last > due || *last < now);
        for tick in ticks {
            taken.delete(&key_of(tick, 0));
            self.reached = tick;
        }
        overlay.arrangement(log_of(gate)).write(taken);
        self.stop_for(plan, gate, next);
        Ok(self.reached > before)
    }

    /// Lets the time of a task that has done all its work pass the ticks that change nothing.
    pub fn look_ahead(&mut self, (plan, overlay, gate): (&Plan, &Overlay, &Gate)) -> Result<()> {
        let task = &plan.tasks[gate.task];
        let Work::Operator { operator, .. } = &task.work else { return Ok(()) };
        let ticks = self.upcoming((overlay, gate), Timestamp(i64::MAX))?;
        let idle = operator.idle_ticks(&overlay.arrangement(task.state), self.reached, &ticks)?;
        self.stop_for(plan, gate, ticks.get(idle.min(TICKS_AT_A_TIME - 1)).copied());
        Ok(())
    }

    fn stop_for(&mut self, plan: &Plan, gate: &Gate, tick: Option<Timestamp>) {
        let horizons = plan.horizons.get(&plan.tasks[gate.task].state).into_iter().flatten();
        self.next_change = tick.unwrap_or(Timestamp(i64::MAX));
        let deadlines = horizons.filter_map(|it| Some(it.deadline_of_any(tick?)));
        self.deadline = deadlines.min().unwrap_or(self.next_change);
    }

    /// The first ticks of the log, at most up to the first that is after `time`.
    fn upcoming(
        &self,
        (overlay, gate): (&Overlay, &Gate),
        time: Timestamp,
    ) -> Result<Vec<Timestamp>> {
        let (range, mut ticks) =
            (KeyRange { start: key_of(self.reached, 1), end: None }, Vec::new());
        overlay.arrangement(log_of(gate)).scan(&[range], |_, key, _| {
            let tick = arrival_in(key);
            let is_due = tick.as_ref().is_ok_and(|tick| *tick <= time);
            ticks.push(tick);
            if is_due && ticks.len() < TICKS_AT_A_TIME { Next::Continue } else { Next::Stop }
        })?;
        ticks.into_iter().collect()
    }
}
