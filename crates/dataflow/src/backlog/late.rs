//! A stream's late rows, while a huge write holds the [time](super::Times) of a reader's gate still.
//!
//! Newer rows pass that backlog, and so are taken too early. That changes nothing for a row that came
//! in time, but a late one would count. So late rows go to a second queue, which holds no time still,
//! and of which no slice is taken until the first is empty in all partitions.
//!
//! Only the gates that have chunks do this. Corrections wait for those, so no retraction can end up
//! in another queue than its row.

use tidemark_base::ArrangementId;

use super::{Gate, Horizon};
use crate::task::Work;
use crate::{Plan, Step};

impl Gate {
    /// An epoch's record lists it for as long as late rows must wait in it.
    pub fn late_queue(&self) -> ArrangementId {
        ArrangementId(self.queue.0 + 5)
    }
}

impl Plan {
    /// What tells which of a gate's rows are late, if that is the same for all readers.
    pub(crate) fn lateness_at(&self, gate: &Gate) -> Option<Horizon> {
        let task = &self.tasks[gate.task];
        let feeders = match task.work {
            Work::Stream(_) => &gate.delays,
            Work::Spool => &task.inputs,
            _ => return None,
        };
        // While a reader fails, the end of the retention is not the epoch's.
        let is_held = self.held.iter().any(|it| self.expiries[it].contains(&gate.task));
        if is_held || !gate.is_timed {
            return None;
        }
        let horizons = feeders.iter().filter_map(|&it| self.horizons.get(&self.tasks[it].state));
        Horizon::common(&Vec::from_iter(horizons.flatten()))
    }
}

impl Step {
    /// Whether late rows must wait at a gate in this epoch.
    pub(crate) fn holds_late_rows(&self, gate: &Gate) -> bool {
        gate.lateness.is_some() && self.duties.queues.contains(&gate.late_queue())
    }
}
