//! The time that each task has come to: that at which an unbroken view took what this one takes now.
//!
//! It is the epoch's, unless the task or one before it has a backlog. Then it stands still until that
//! queue is empty in all partitions, and newer input waits [apart](super::later). It next moves to
//! the first [deadline](super::horizons) of that input, and all that had arrived by then is queued.
//! The operator that ends a retention goes by its own time, so it drops just what came too late.
//! While a reader fails, that operator drops nothing, and any change may be the one that heals it.
//! So the time then moves only to the next arrival.
//!
//! Invariants: all partitions agree on each time, no time goes back, and none is after an input's.
//!
//! Input cannot wait in order at a reader's gate, at a [unit](super::Unit)'s, or without a gate. There
//! it is taken *early*, at the task's older time, so no change that came in time is lost. But a
//! late one may be counted, which is [noticed](super::Doubts).

use std::collections::BTreeSet;

use itertools::Itertools;
use tidemark_base::{RelationId, Result, Timestamp, codec as stored};

use super::{Gate, GateId, Ledger};
use crate::Step;
use crate::mail::{Inbox, Outbox, Port};
use crate::task::{READERS, TaskId, Work};

const BACKLOG: &[u8] = &[];
const FAILING: &[u8] = &[1];
const WRITTEN: &[u8] = &[2];

/// The lists are by task, and empty while no gate has a backlog.
#[derive(Default)]
pub(crate) struct Times {
    now: Timestamp,
    own: Vec<Timestamp>,
    /// What a task is given may be of this time, whatever its inputs' own.
    given: Vec<Timestamp>,
    /// The gates that keep no input apart.
    merged: BTreeSet<GateId>,
    /// The tasks that may take late input early in this epoch.
    early: BTreeSet<TaskId>,
}

impl Times {
    /// Tells all partitions how far this one's backlogs let their tasks' times go, and which
    /// operators that end a retention have a reader that is `failing` here.
    pub fn announce(ledger: &Ledger, failing: &BTreeSet<TaskId>, outbox: &mut Outbox) {
        for (gate, header) in &ledger.headers {
            let news = (gate, header.latest_times(), header.timing.is_merged);
            outbox.broadcast(Port::Times.into(), BACKLOG, &stored::to_vec(&news));
        }
        for operator in failing {
            outbox.broadcast(Port::Times.into(), FAILING, &stored::to_vec(operator));
        }
    }

    /// Tells all partitions which backlogs may be passed by late rows that a reader got for `streams`.
    pub fn announce_writes(step: &Step, streams: &BTreeSet<RelationId>, outbox: &mut Outbox) {
        for &id in &step.backlogs {
            let gate = &step.plan.gates[id];
            let mut routes = streams.iter().filter_map(|it| step.plan.routes.get(it));
            if gate.is_timed && routes.any(|route| route.binary_search(&gate.task).is_ok()) {
                outbox.broadcast(Port::Times.into(), WRITTEN, &stored::to_vec(&id));
            }
        }
    }

    pub fn set(step: &Step, inbox: &mut Inbox) -> Result<Self> {
        let (plan, letters) = (&step.plan, inbox.take(Port::Times.into()));
        let (backlogs, others): (Vec<_>, Vec<_>) =
            letters.open()?.into_iter().partition(|(kind, _)| *kind == BACKLOG);
        let named = |kind: &[u8]| -> Result<BTreeSet<usize>> {
            others.iter().filter(|it| it.0 == kind).map(|it| stored::from_slice(it.1)).collect()
        };
        let (failing, written, mut early) = (named(FAILING)?, named(WRITTEN)?, BTreeSet::new());
        let all = vec![step.now; if backlogs.is_empty() { 0 } else { plan.tasks.len() }];
        let (mut own, mut given, mut merged) = (all.clone(), all, BTreeSet::new());
        let mut at_readers = BTreeSet::new();
        for (_, news) in backlogs {
            let (id, times, is_merged): (GateId, [Timestamp; 2], bool) = stored::from_slice(news)?;
            let gate = &plan.gates[id];
            let fails = failing.iter().any(|it| plan.expiries[it].contains(&gate.task));
            let time = times[usize::from(fails)];
            merged.extend(is_merged.then_some(id));
            if gate.unit.is_none() && plan.tasks[gate.task].stage != READERS {
                own[gate.task] = time.min(own[gate.task]);
                continue;
            }
            if time < step.now && (written.contains(&id) || plan.tasks[gate.task].stage != READERS)
            {
                early.extend(&gate.delays);
            }
            at_readers.extend((plan.tasks[gate.task].stage == READERS).then_some((id, time)));
            // An aggregate gets its rows through a combine, whose own units may queue them again.
            let combine_of = |&task: &TaskId| {
                let is_merge = matches!(plan.tasks[task].work, Work::Merge(_));
                is_merge.then(|| plan.tasks[plan.tasks[task].inputs[0]].inputs[0])
            };
            let combines = gate.delays.iter().filter_map(combine_of).filter(|it| *it != gate.task);
            for task in gate.delays.iter().copied().chain(combines) {
                given[task] = time.min(given[task]);
            }
        }
        // One gate's slices may pass an older backlog further on, as new rows do.
        for (&(first, time), &(second, older)) in at_readers.iter().tuple_combinations() {
            let gates = [first, second].map(|id| &plan.gates[id]);
            if older < time.min(step.now)
                && gates.iter().all(|gate| gate.is_timed)
                && gates[0].task != gates[1].task
                && plan.upstream(gates[1].task).contains(&gates[0].task)
            {
                early.extend(&gates[1].delays);
            }
        }
        for (id, task) in plan.tasks.iter().enumerate().take(own.len()) {
            // A dimension's changes meet the facts that the next task takes, and those that wait for it.
            let probe = matches!(task.work, Work::Reprobe(_)).then_some(id + 1);
            let facts = probe.into_iter().flat_map(|probe| [probe, plan.tasks[probe].inputs[0]]);
            let inputs = task.inputs.iter().copied().chain(facts).map(|input| own[input]);
            own[id] = inputs.fold(own[id].min(given[id]), Ord::min);
            let inputs = || task.inputs.iter().map(|&input| own[input]);
            let taken_at = match plan.gates.before(id).filter(|_| task.stage != READERS) {
                Some(gate) => merged.contains(&gate).then_some(own[id]),
                None => inputs().min(),
            };
            early.extend(taken_at.filter(|&time| inputs().any(|it| it > time)).map(|_| id));
        }
        Ok(Self { now: step.now, own, given, merged, early })
    }

    pub fn of(&self, task: TaskId) -> Timestamp {
        self.own.get(task).copied().unwrap_or(self.now)
    }

    /// When an unbroken view got what a task now gets from one of its inputs.
    pub fn arrival(&self, task: TaskId, input: TaskId) -> Timestamp {
        self.of(input).min(self.given.get(task).copied().unwrap_or(self.now))
    }

    pub fn is_early(&self, task: TaskId) -> bool {
        self.early.contains(&task)
    }

    pub fn is_merged(&self, gate: GateId) -> bool {
        self.merged.contains(&gate)
    }

    /// The time up to which a gate's input goes to its queue.
    pub fn due(&self, id: GateId, gate: &Gate) -> Timestamp {
        match gate.is_timed && !self.is_merged(id) {
            true => self.of(gate.task),
            false => Timestamp(i64::MAX),
        }
    }
}
