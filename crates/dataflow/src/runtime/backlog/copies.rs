//! What a cohort's tasks would make of rows that have long values, found before they make it.
//!
//! Each task may keep a copy of its input without asking, and many cannot wait. So a value that a
//! hundred of them keep is counted where it enters the cohort, and waits there, once.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use tidemark_sql::batch::{can_be_long, longest_bytes, value_bytes};

use crate::operators::aggregate::{Combine, Kind};
use crate::plan::gates::Gate;
use crate::plan::task::{Apply, Sender, Task, Work};
use crate::row::frame::{ExprId, Frame, Selection};
use crate::row::limits::{Allowance, LONG_VALUE_BYTES};
use crate::row::mail::TaskId;
use crate::row::meter::Meter;
use crate::{Batch, Errors, Step};

/// The tasks that get a source's rows as they are, or only mapped.
pub(crate) struct Copiers<'a> {
    step: &'a Step,
    gate: &'a Gate,
    /// Ascending.
    tasks: Vec<TaskId>,
}

impl<'a> Copiers<'a> {
    /// Those behind the gate of a source, and which of its rows they may copy too often.
    pub fn of(step: &'a Step, gate: &'a Gate, rows: &Batch) -> Option<(Self, Vec<u32>)> {
        let (all, mut long) = (&step.plan.tasks, long_rows(rows));
        if long.is_empty() && !all[gate.task..].iter().any(keeps_long_constant) {
            return None;
        }
        let mut tasks = gate.delays.clone();
        tasks.sort_unstable();
        tasks.dedup();
        for (id, task) in all.iter().enumerate().skip(gate.task) {
            let gives_rows = |&input: &TaskId| {
                tasks.binary_search(&input).is_ok() && passes_rows_on(&all[input].work)
            };
            if task.inputs.iter().any(gives_rows)
                && let Err(place) = tasks.binary_search(&id)
            {
                tasks.insert(place, id);
            }
        }
        if tasks.iter().any(|&id| keeps_long_constant(&all[id])) {
            long = (0..rows.len() as u32).collect();
        } else if tasks.iter().map(|&id| most_copies(&all[id])).sum::<usize>()
            <= step.duties.limits.free_growth
        {
            return None;
        }
        (!long.is_empty()).then_some((Self { step, gate, tasks }, long))
    }

    /// The size of the copies that they would keep of these rows' long values, beyond the free ones.
    pub fn excess_bytes(&self, rows: &Batch) -> usize {
        let (all, limits) = (&self.step.plan.tasks, &self.step.duties.limits);
        // What this trial reserves is given back at its end.
        let allowance = Allowance::new(limits.clone(), None);
        let (mut flows, mut bytes) = (BTreeMap::<TaskId, Vec<Batch>>::new(), 0usize);
        let most_bytes = limits.memory.limit_bytes().max(limits.spare_memory.limit_bytes());
        for &id in &self.tasks {
            let (task, meter) = (&all[id], Meter::new(&allowance));
            meter.allow_stop(true);
            let mut inputs: Vec<Batch> = task
                .inputs
                .iter()
                .filter_map(|input| flows.get(input))
                .flatten()
                .cloned()
                .collect();
            inputs.extend(self.gate.delays.contains(&id).then(|| rows.clone()));
            let mut flow = Vec::new();
            for input in inputs {
                meter.earn(&input);
                match &task.work {
                    Work::Stream(_) | Work::Import(_) => {
                        flow.push(input.narrowed(task.types.len()))
                    }
                    Work::Map(mapper) => {
                        let (wanted, errors) = (mapper.all_columns(), &mut Errors::new());
                        let mapped = mapper.map_rows(&input, &wanted, errors, Some(&meter));
                        flow.extend((!meter.has_stopped()).then_some(mapped));
                    }
                    Work::Send(Sender::Combine(combine)) => {
                        bytes += combined_bytes(combine, &input, &meter)
                    }
                    Work::Arrange(_) | Work::Operator(_) => {
                        let kept = input.columns.iter().map(|it| long_bytes(it, 0..input.len()));
                        bytes += kept.sum::<usize>();
                        flow.push(input);
                    }
                    _ => flow.push(input),
                }
            }
            if passes_rows_on(&task.work) {
                flows.insert(id, flow);
            }
            if bytes > most_bytes + limits.free_growth * rows.size_bytes() {
                break;
            }
        }
        bytes.saturating_sub(limits.free_growth * rows.size_bytes())
    }
}

fn passes_rows_on(work: &Work) -> bool {
    use Work::*;
    matches!(
        work,
        Stream(_)
            | Import(_)
            | Map(_)
            | Union
            | Spool
            | Send(Sender::Rows(_))
            | Receive
            | Arrange(_)
    )
}

/// A bound on the copies that a task adds, by which a small cohort is spared the trial.
fn most_copies(task: &Task) -> usize {
    match &task.work {
        Work::Send(Sender::Combine(combine)) => kept_texts(combine).count(),
        Work::Union if task.inputs.len() > 1 => usize::from(u16::MAX),
        Work::Arrange(_) => task.types.iter().filter(|it| can_be_long(it)).count(),
        Work::Operator(Apply { input_types, .. }) => {
            input_types.iter().flatten().filter(|it| can_be_long(it)).count()
        }
        _ => 0,
    }
}

fn keeps_long_constant(task: &Task) -> bool {
    matches!(&task.work, Work::Send(Sender::Combine(it)) if it.program.has_long_constant() && kept_texts(it).any(|(text, _)| it.program.scalar(text).long_constant_bytes() > 0))
}

/// Each text, document or array that a combine's aggregates and tops keep, of the rows that pass any of some filters.
fn kept_texts(combine: &Combine) -> impl Iterator<Item = (ExprId, Vec<&[ExprId]>)> {
    let of_members = combine.members.iter().flat_map(|member| {
        let parts = || member.schema.layout.parts.iter().map(|(part, _)| part);
        let extremes = parts().filter(|part| matches!(part.kind, Kind::Extreme { .. }));
        let filters = move || parts().map(|part| &part.filter[..]).collect();
        let keys = member.keys.leading.iter().map(move |&key| (key, filters()));
        keys.chain(extremes.filter_map(|part| Some((part.argument?, vec![&part.filter[..]]))))
    });
    let of_tops = combine
        .tops
        .iter()
        .flat_map(|top| top.columns.iter().map(|&column| (column, vec![&top.filter[..]])));
    of_members
        .chain(of_tops)
        .filter(|(text, _)| can_be_long(combine.program.scalar(*text).data_type()))
}

/// Each row is taken for a group of its own.
fn combined_bytes(combine: &Arc<Combine>, rows: &Batch, meter: &Meter) -> usize {
    let frame = Frame::new(&combine.program, &rows.columns, rows.len()).metered(Some(meter));
    let bytes = |(text, filters): (ExprId, Vec<&[ExprId]>)| {
        let selections: Vec<_> = filters.into_iter().map(|filter| frame.select(filter)).collect();
        let taken = Selection::union(rows.len(), selections.iter());
        let bytes = match combine.program.scalar(text).long_constant_bytes() {
            0 => long_bytes(&frame.values(text, &taken).values, taken.mask().set_indices()),
            each => each * taken.count(),
        };
        // What is too slow here will wait at its own gate.
        meter.take_stop();
        bytes
    };
    kept_texts(combine).map(bytes).sum()
}

fn may_have_long(column: &ArrayRef) -> bool {
    can_be_long(column.data_type()) && longest_bytes(column) >= LONG_VALUE_BYTES
}

fn long_bytes(column: &ArrayRef, rows: impl Iterator<Item = usize>) -> usize {
    if !may_have_long(column) {
        return 0;
    }
    let lengths = rows.filter(|&row| column.is_valid(row)).map(|row| value_bytes(column, row));
    lengths.filter(|&bytes| bytes >= LONG_VALUE_BYTES).sum()
}

/// Ascending.
fn long_rows(rows: &Batch) -> Vec<u32> {
    let mut long = Vec::new();
    for column in rows.columns.iter().filter(|column| may_have_long(column)) {
        let is_long = |row: &u32| value_bytes(column, *row as usize) >= LONG_VALUE_BYTES;
        long.extend((0..column.len() as u32).filter(is_long));
    }
    long.sort_unstable();
    long.dedup();
    long
}
