//! Noticing that the readers of a view with a retention may have counted a late change.
//!
//! Some input cannot wait for its [time](Times), and is taken early. From then on nothing tells its
//! changes from those that came in time. That matters only if the operator that ends the retention
//! passes on a change to a row that had expired when such input arrived. It then keeps a mark, for
//! as long as its readers keep their state.
//!
//! It does so too if it passes on late changes for a reader that fails and is behind, since nothing
//! tells whether that one would have been failing when they came. And it is marked if a late
//! change [may have failed its view](super::thawed), which stops its clock without need.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_base::{Result, Timestamp, codec as stored};

use super::{Ledger, Times};
use crate::arrangement::Overlay;
use crate::task::{TaskId, Work};
use crate::{Batch, Edits, Lifetime, Plan, Step};

/// In the operator's first arrangement.
const KEY: &[u8] = b"doubt";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Doubt {
    /// Input that arrived up to this time was taken early, and the operator has yet to reach it.
    Until(Timestamp),
    Counted,
}

/// One partition's, by operator.
#[derive(Default)]
pub(crate) struct Doubts {
    stored: BTreeMap<TaskId, Doubt>,
    current: BTreeMap<TaskId, Doubt>,
    /// Those whose clocks may stand still without need in this epoch.
    suspects: BTreeSet<TaskId>,
    /// Those whose clocks have gone back, and from which times.
    rewound: BTreeMap<TaskId, Timestamp>,
}

impl Doubts {
    pub fn load(step: &Step, overlay: &Overlay, ledger: &Ledger, times: &Times) -> Result<Self> {
        let (plan, mut doubts) = (&step.plan, Self::default());
        // A cohort that had no graph has kept no order.
        let is_early = |&task: &TaskId| {
            times.is_early(task)
                || plan.tasks[task].cohort.is_some_and(|it| ledger.revived.contains_key(&it))
        };
        for (&operator, tasks) in plan.expiries.iter().filter(|it| !plan.is_filling(*it.0)) {
            let (state, mut found) = (overlay.arrangement(plan.tasks[operator].state), None);
            state.get_many(&[KEY], |_, it| found = Some(stored::from_slice(it)))?;
            let found = found.transpose()?;
            let current = match found {
                Some(Doubt::Counted) => found,
                _ if tasks.iter().any(is_early) => Some(Doubt::Until(step.now)),
                Some(Doubt::Until(time)) if times.of(operator) < time => found,
                _ => None,
            };
            doubts.stored.extend(found.map(|it| (operator, it)));
            doubts.current.extend(current.map(|it| (operator, it)));
        }
        Ok(doubts)
    }

    /// Takes note of an operator that serves a reader which fails and is or was behind. One that
    /// `releases` [parked](super::Parked) changes passes on late ones for certain.
    pub fn suspect(&mut self, plan: &Plan, operator: TaskId, releases: bool) {
        if !plan.is_filling(operator) {
            self.suspects.insert(operator);
            self.current.extend(releases.then_some((operator, Doubt::Counted)));
        }
    }

    /// Takes note of an operator whose clock has gone back `from` a time, and has yet to return.
    pub fn rewind(&mut self, plan: &Plan, operator: TaskId, from: Timestamp) {
        self.rewound.extend((!plan.is_filling(operator)).then_some((operator, from)));
    }

    /// Marks the operators whose clocks stand still for a task's needless error: all that follow a
    /// view with a retention which is under one of its readers.
    pub fn blame(&mut self, plan: &Plan, task: TaskId) {
        let is_held = |it: &&TaskId| matches!(plan.tasks[**it].work, Work::View { id, .. } if plan.expiring.contains_key(&id));
        let fed = plan.expiries.values().filter(|tasks| tasks.binary_search(&task).is_ok());
        let held: BTreeSet<_> = fed.flatten().filter(is_held).collect();
        for (&operator, tasks) in &plan.expiries {
            if tasks.iter().any(|it| held.contains(it)) {
                self.suspect(plan, operator, true);
            }
        }
    }

    /// Looks at the changes that an operator takes at its `time`, and judges by its `clock`.
    pub fn watch(
        &mut self,
        (operator, lifetime): (TaskId, Lifetime),
        changes: &Batch,
        [clock, time]: [Timestamp; 2],
    ) -> Result<()> {
        let from = if self.suspects.contains(&operator) { clock } else { time };
        let to = match self.current.get(&operator) {
            Some(&Doubt::Until(arrival)) => arrival,
            _ => time,
        };
        let rewound = self.rewound.get(&operator).map(|&from| [clock, from]);
        for [from, to] in rewound.into_iter().chain([[from, to]]) {
            if from < to && !lifetime.expired_between(changes, [from, to])?.is_empty() {
                self.current.insert(operator, Doubt::Counted);
            }
        }
        Ok(())
    }

    /// Whether one of some ascending tasks may have passed on a late change.
    pub fn concern(&self, tasks: &[TaskId]) -> bool {
        let mut marked = self.current.iter().filter(|(_, doubt)| **doubt == Doubt::Counted);
        marked.any(|(operator, _)| tasks.binary_search(operator).is_ok())
    }

    pub fn save(&self, plan: &Plan, overlay: &Overlay) {
        for operator in plan.expiries.keys() {
            let mut edits = Edits::default();
            match self.current.get(operator) {
                doubt if doubt == self.stored.get(operator) => continue,
                Some(doubt) => edits.put(KEY, &stored::to_vec(doubt)),
                None => edits.delete(KEY),
            }
            overlay.arrangement(plan.tasks[*operator].state).write(edits);
        }
    }
}
