//! A combine at work, some of whose [units](super::Unit) may have to leave their rows for later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::Result;

use super::Header;
use crate::operators::aggregate::{Combine, Combiner};
use crate::operators::arrangement::Overlay;
use crate::operators::queue::Queued;
use crate::plan::gates::{GateId, Gates, Mode};
use crate::plan::units::Unit;
use crate::row::frame::{ExprId, Frame};
use crate::row::limits::BATCH_ROWS;
use crate::row::mail::{Outbox, TaskId};
use crate::row::meter::Meter;
use crate::runtime::deferral::Splitter;
use crate::{Batch, Step};

pub(crate) struct Combining {
    combine: Arc<Combine>,
    combiner: Combiner,
    units: Vec<(GateId, Arc<Unit>)>,
    /// The one unit that takes the rows, if they are a slice of its backlog.
    only: Option<GateId>,
    /// The units that the combiner's pending results are without.
    left_out: BTreeSet<GateId>,
    /// Takes the rows that every unit gets, if they can be deferred.
    pub splitter: Option<Splitter>,
}

impl Combining {
    pub fn new(combine: &Arc<Combine>, task: TaskId, gates: &Gates, only: Option<GateId>) -> Self {
        let units = gates.of(task).filter_map(|id| Some((id, gates[id].unit.clone()?))).collect();
        let (combiner, combine) = (Combiner::new(combine, task), Arc::clone(combine));
        let mut this =
            Self { combine, combiner, units, only, left_out: BTreeSet::new(), splitter: None };
        if only.is_some() {
            this.leave_out(BTreeSet::new());
        }
        this
    }

    /// Gives all of the batches to each unit, or none of them. Returns the units that got none:
    /// those that are `held`, and those that the meter stopped. It stops only those that `may_wait`.
    pub fn push(
        &mut self,
        (gates, batches): (&Gates, &[Batch]),
        mut held: BTreeSet<GateId>,
        may_wait: impl Fn(&Unit) -> bool,
        meter: &Meter,
        outbox: &mut Outbox,
    ) -> BTreeSet<GateId> {
        let combine = Arc::clone(&self.combine);
        let program = &combine.program;
        let frames: Vec<_> = batches
            .iter()
            .map(|rows| Frame::new(program, &rows.columns, rows.len()).metered(Some(meter)))
            .collect();
        for (id, unit) in &self.units {
            if held.contains(id) || self.only.is_some_and(|only| only != *id) {
                continue;
            }
            meter.allow_stop(may_wait(unit));
            let stops = |frame| {
                unit.evaluate(frame);
                meter.take_stop()
            };
            if meter.allowance().watch(gates[*id].queue, || frames.iter().any(stops)) {
                held.insert(*id);
            }
        }
        meter.commit();
        if held != self.left_out {
            self.combiner.flush(outbox);
            self.leave_out(held.clone());
        }
        let mut spared = self.unused();
        let exprs = self.units.iter().flat_map(|(_, unit)| &unit.exprs);
        spared.extend(exprs.filter(|&&expr| program.scalar(expr).is_lazy()));
        for (frame, rows) in frames.iter().zip(batches) {
            spared.iter().for_each(|&expr| frame.freeze(expr));
            let splitter = self.splitter.as_mut().filter(|_| held.is_empty());
            if !splitter.is_some_and(|splitter| splitter.push(frame, rows, outbox)) {
                self.combiner.push(frame, &rows.weights, outbox);
            }
        }
        held
    }

    pub fn made_bytes(&self) -> usize {
        self.combiner.made_bytes()
    }

    pub fn finish(mut self, outbox: &mut Outbox) -> Option<Splitter> {
        self.combiner.flush(outbox);
        self.splitter
    }

    /// The units that need an expression, and take the rows.
    fn users(
        &self,
        expr: ExprId,
        held: &BTreeSet<GateId>,
    ) -> impl Iterator<Item = (GateId, &Unit)> {
        self.units.iter().map(|(id, unit)| (*id, &**unit)).filter(move |(id, unit)| {
            unit.exprs.contains(&expr)
                && !held.contains(id)
                && self.only.is_none_or(|only| only == *id)
        })
    }

    /// The expressions that only the units which are left out need.
    fn unused(&self) -> BTreeSet<ExprId> {
        let is_out =
            |id: &GateId| self.left_out.contains(id) || self.only.is_some_and(|it| it != *id);
        let out = self.units.iter().filter(|(id, _)| is_out(id)).flat_map(|(_, unit)| &unit.exprs);
        out.copied().filter(|&expr| self.users(expr, &self.left_out).next().is_none()).collect()
    }

    fn leave_out(&mut self, held: BTreeSet<GateId>) {
        self.left_out = held;
        let unused = self.unused();
        let takes_rows = |exprs: &BTreeSet<ExprId>| {
            let own = self.units.iter().find(|(_, unit)| unit.exprs == *exprs).map(|unit| unit.0);
            exprs.is_disjoint(&unused)
                && own.is_none_or(|id| !self.left_out.contains(&id))
                && (self.only.is_none() || self.only == own)
        };
        let mask = self.combine.mask(takes_rows, self.only.is_none());
        self.combiner.restrict(mask);
    }
}

/// An owner's turn at a combine. `headers` are the backlogs of its units, before and after, and
/// `active` backlogs share the limits. Returns the meters of the slices that it took.
pub(crate) fn combine_at_owner(
    (step, overlay): (&Step, &Overlay),
    (combine, task): (&Arc<Combine>, TaskId),
    rows: Option<&Batch>,
    (headers, active): (&mut BTreeMap<GateId, Header>, u32),
    meter: &Meter,
    outbox: &mut Outbox,
) -> Result<Vec<(GateId, Meter)>> {
    let (gates, behind) = (&step.plan.gates, BTreeSet::from_iter(headers.keys().copied()));
    let mut run = |rows: &Batch, only, held, can_stop: bool, meter: &Meter| {
        let mut combining = Combining::new(combine, task, gates, only);
        let batches: Vec<_> = rows.split(BATCH_ROWS).collect();
        let held = combining.push((gates, &batches), held, |_| can_stop, meter, outbox);
        combining.finish(outbox);
        held
    };
    if let Some(rows) = rows {
        meter.earn(rows);
        let paused = gates.of(task).filter(|&id| step.mode(&gates[id]) == Mode::Paused);
        for id in run(rows, None, paused.chain(behind.clone()).collect(), true, meter) {
            let mut queued = Queued::default();
            gates[id].layouts[0].encode(0, rows, &mut queued);
            let header = headers.entry(id).or_insert_with(|| Header::overrun(step.now, rows.len()));
            header.enqueue(overlay, &gates[id], &queued)?;
        }
    }
    let mut meters = Vec::new();
    for (&id, header) in headers.iter_mut().filter(|(id, _)| behind.contains(id)) {
        if step.mode(&gates[id]) != Mode::Running {
            continue;
        }
        let meter = Meter::for_slice(&step.allowance, active);
        rows.into_iter().for_each(|rows| meter.earn(rows));
        let slice = header.slice(overlay, &gates[id], &meter)?;
        let taken = gates[id].layouts[0].decode(0, &slice.queued)?;
        match run(&taken, Some(id), BTreeSet::new(), meter.can_stop(), &meter).is_empty() {
            true => header.advance(overlay, &gates[id], &slice, meter.load()),
            false => header.shrink(taken.len()),
        }
        meters.push((id, meter));
    }
    Ok(meters)
}
