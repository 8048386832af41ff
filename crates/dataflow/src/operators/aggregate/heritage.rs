//! How an heir gets the history of the view that it replaces: that view's groups, less their *copy*.
//!
//! The copy has the old expressions, and gets just the rows that the heir gets. Once the fill has read
//! all, the difference is the same after every epoch that leaves neither with a backlog. So it is
//! added a slice at a time, in the order of its keys, as partial results like any others. All three
//! aggregates have a group in the same partition.

use std::collections::BTreeMap;

use tidemark_base::{ArrangementId, Result};
use tidemark_catalog::SUSPENDED;
use tidemark_state::{KeyRange, Next};

use super::layout::Mapping;
use super::{Schema, Slot, States};
use crate::operators::arrangement::Overlay;
use crate::plan::state_of;
use crate::plan::task::{Task, TaskId, Work};
use crate::runtime::backlog::Mode;
use crate::runtime::import::{cursor_of, move_cursor};
use crate::{Bequest, Graph, Plan, Step};

/// A slice ends once its keys and accumulators take this much.
const MAX_SLICE_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(crate) struct Heritage {
    bequest: Bequest,
    /// The task that ends the heir.
    view: TaskId,
    /// The task that stores the copy.
    pub copy: TaskId,
    /// That of the copy's source, which has no other use.
    pub cursor: ArrangementId,
}

/// The task that keeps an aggregate's groups, and how they are stored.
fn merge_of(plan: &Plan, state: ArrangementId) -> Option<(TaskId, &Schema)> {
    plan.tasks.iter().enumerate().find_map(|(id, task)| match &task.work {
        Work::Merge(merge) if task.state == state => Some((id, &*merge.schema)),
        _ => None,
    })
}

/// The fill is given up for this, and the old view stays as it is.
fn refusal<T>(why: &str) -> Result<T> {
    Err(SUSPENDED.error(format!("its history cannot be taken over, since {why}")))
}

impl Heritage {
    /// That of a graph whose heir is computed, with the task that gathers the heir's partial results.
    pub fn of(graph: &Graph, plan: &Plan) -> Option<(TaskId, Self)> {
        let (bequest, tasks) = (graph.bequest.clone()?, &plan.tasks);
        let is_heir = |it: &Task| matches!(it.work, Work::View { id, .. } if id == bequest.new);
        let view = tasks.iter().position(is_heir)?;
        let task = |id| merge_of(plan, state_of(graph.cohort, id)).expect("the heir rests on it").0;
        let (gather, copy) = (tasks[task(bequest.heir)].inputs[0], task(bequest.copy));
        let cursor = state_of(graph.cohort, graph.vertex(bequest.copy).inputs()[0]);
        Some((gather, Self { bequest, view, copy, cursor }))
    }

    /// Gives the next slice to `add`, if one is due: each key, with its encoded accumulators.
    pub fn take_slice(
        &self,
        (step, overlay): (&Step, &Overlay),
        mut add: impl FnMut(&[u8], &[u8]),
    ) -> Result<()> {
        let (plan, cohort) = (&step.plan, step.plan.tasks[self.copy].cohort);
        let slice = step.duties.slice.filter(|it| Some(it.cohort) == cohort && it.has_read_all);
        let Some(slice) = slice else { return Ok(()) };
        let Some(start) = cursor_of(&overlay.arrangement(self.cursor))? else { return Ok(()) };
        let was_kept = step.previous.relations.contains_key(&self.bequest.old);
        let old = state_of(self.bequest.from.0, self.bequest.from.1);
        let [copy, heir] =
            [self.bequest.copy, self.bequest.heir].map(|id| state_of(slice.cohort, id));
        let schemas = [old, copy, heir].map(|state| merge_of(plan, state).map(|it| it.1));
        let old_view = plan.relations.get(&self.bequest.old).filter(|_| was_kept);
        let (Some((old_view, _)), [Some(of_old), Some(of_copy), Some(of_heir)]) =
            (old_view, schemas)
        else {
            return refusal("its state is not kept up");
        };
        let rests_on = |task| [*old_view, self.view].iter().any(|it| plan.views[it].contains(task));
        let mut gates = step.backlogs.iter().map(|&id| &plan.gates[id]);
        match gates.find(|gate| gate.delays.iter().any(rests_on)).map(|gate| step.mode(gate)) {
            Some(Mode::Running) => return Ok(()),
            Some(_) => return refusal("it is suspended"),
            None => {}
        }

        let (mut groups, mut states) = (BTreeMap::new(), States::new(&of_heir.layout, 0));
        let (mut range, calls) = (KeyRange { start, end: None }, &self.bequest.calls);
        let sides = [
            (old, of_old, calls.values().copied().collect(), 1),
            (copy, of_copy, Vec::from_iter(0..calls.len()), -1),
        ];
        for (state, schema, own_calls, weight) in sides {
            let mapping = self.mapping((schema, &own_calls), of_heir)?;
            let (ranges, mut bytes, mut outcome) = ([range.clone()], 0, Ok(()));
            // Only the last plan can add in the rows that it deferred.
            let stored = (overlay.unmirrored(), step.partitions);
            step.previous.scan(stored, state, &ranges, &mut |_, key, mut value| {
                let is_full = groups.len() as u64 > slice.rows || bytes >= MAX_SLICE_BYTES;
                if weight > 0 && is_full {
                    range.end = Some(key.to_vec());
                    return Next::Stop;
                }
                bytes += key.len() + value.len() + states.group_bytes();
                let group = *groups.entry(key.to_vec()).or_insert(states.len());
                states.resize(groups.len());
                let mut own = States::new(&schema.layout, 1);
                outcome = own.add_encoded(0, &mut value);
                states.merge(group, &own, 0, &mapping, weight);
                if outcome.is_ok() { Next::Continue } else { Next::Stop }
            })?;
            outcome?;
        }
        for (key, group) in groups {
            let is_negative =
                |slot| matches!(slot, Slot::Count(_)) && states.count(group, slot) < 0;
            if states.has_errors(group) || of_heir.layout.parts.iter().any(|it| is_negative(it.1)) {
                return refusal("its state does not match the rows of its table");
            }
            if states.has_rows(group) {
                let mut value = Vec::new();
                states.encode(group, &mut value);
                add(&key, &value);
            }
        }
        move_cursor(&mut overlay.arrangement(self.cursor), range.end);
        Ok(())
    }

    /// Feeds the heir's accumulators from those of some calls, which are in the bequest's order.
    fn mapping(&self, (from, calls): (&Schema, &[usize]), heir: &Schema) -> Result<Mapping> {
        let mut sources = BTreeMap::new();
        for (&new, &old) in self.bequest.calls.keys().zip(calls) {
            for (&to, &source) in heir.calls[new].slots.iter().zip(&from.calls[old].slots) {
                if *sources.entry(to).or_insert(source) != source {
                    return refusal("two of its totals have become one");
                }
            }
        }
        Ok(sources.into_iter().map(|(to, from)| (from, to)).collect())
    }
}
