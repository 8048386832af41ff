//! Noticing that a late change may have failed a view with a retention.
//!
//! While changes are [parked](super::Parked), the view's expired rows are *thawed*: they take the
//! changes that an unbroken view drops, and so their errors too.

use arrow::array::ArrayRef;
use tidemark_base::Result;

use super::Clocks;
use crate::Step;
use crate::errors::Errors;
use crate::task::{Flow, Task, TaskId, Work};

/// Whether a thawed row may be to blame for one of the `errors` that a task has raised on `input`.
pub(crate) fn may_have_failed(
    (step, clocks): (&Step, &Clocks),
    task: &Task,
    input: &Flow,
    errors: &Errors,
) -> Result<bool> {
    if errors.values().all(|&rows| rows <= 0) || task.work.mapping().is_none() {
        return Ok(false);
    }
    let &Task { ref work, state, .. } = &step.plan.tasks[task.inputs[0]];
    let Some((sweep, times)) = step.plan.sweeps.get(&state).zip(clocks.thawed(step, state)) else {
        return Ok(passes_thawed(step, clocks, task.inputs[0]));
    };
    let [from, to] = times.map(|time| sweep.expiry(time));
    let thawed = |columns: &[ArrayRef]| -> Result<_> {
        Ok(&to.expired(&columns[to.column])? & &!&from.expired(&columns[to.column])?)
    };
    Ok(match (input, work) {
        (Flow::Groups(groups), _) => groups.may_raise(&thawed(groups.key_columns()?)?, errors),
        (Flow::Rows(rows), Work::Arrange(_)) => thawed(&rows.columns)?.count_set_bits() > 0,
        _ => true,
    })
}

/// Whether a task passes on the rows of a vertex that has thawed ones.
fn passes_thawed(step: &Step, clocks: &Clocks, task: TaskId) -> bool {
    let Task { work, inputs, state, .. } = &step.plan.tasks[task];
    match work {
        Work::Map(_) | Work::Union => inputs.iter().any(|&it| passes_thawed(step, clocks, it)),
        _ => step.plan.sweeps.contains_key(state) && clocks.thawed(step, *state).is_some(),
    }
}
