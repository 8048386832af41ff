//! Draining what format 3 stored to take a backlog in the order of its arrival.
//!
//! A gate had a *log* of the input that its task's time had not reached, which now moves to its queue.
//! The operator that ends a retention had a time of its own, and *parked* the changes that it dropped
//! while a reader was behind. It keeps that time, and goes on parking, until its view's clock starts again.
//! Its other readers have dropped those changes, so it passes them on only if a reader fails and may need one.
//! A reader is fenced if it gets a change to a row that its source no longer shows.

use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Result, Timestamp, codec as stored};
use tidemark_state::{KeyRange, Next};

use super::{Header, Ledger};
use crate::operators::arrangement::Overlay;
use crate::operators::ids::cohort_of;
use crate::operators::queue::{Extent, Queued};
use crate::plan::gates::Gate;
use crate::row::mail::TaskId;
use crate::runtime::clocks::{Clocks, keep};
use crate::{Batch, Context, Edits, Lifetime, Plan, Step, codec};

/// In the first arrangement of the operator that ends a retention.
const PARKED_KEY: &[u8] = b"parked";
/// The entry there that says that the operator may have passed on a late change.
const DOUBT: (&[u8], &[u8]) = (b"doubt", &[1]);

/// Where an operator had stopped the vertices before it: those of other cohorts, and those of its own.
type Times = [Timestamp; 2];

/// What followed a backlog's header.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Timing {
    _busy_at: Option<Timestamp>,
    pub log: Log,
    _is_merged: bool,
    /// Present if the gate has [stored](ticks_of) the `now()` of each epoch that its task had missed.
    pub ticks: Option<[Timestamp; 3]>,
}

/// An entry is `arrival | number -> deadline | entries of the gate's queue`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Log {
    pub size: Extent,
    _deadline: Option<Timestamp>,
    /// No entry arrived earlier, so no scan goes over what was deleted.
    first_arrival: Timestamp,
    next_number: u64,
    /// Of the sum of its rows, if the gate keeps that.
    sum: Extent,
}

#[derive(Serialize, Deserialize)]
struct Parked {
    since: Times,
    rows: Log,
}

impl Parked {
    fn load(overlay: &Overlay, operator: ArrangementId) -> Result<Option<Self>> {
        let mut found = None;
        let own = overlay.arrangement(operator);
        own.get_many(&[PARKED_KEY], |_, it| found = Some(stored::from_slice(it)))?;
        found.transpose()
    }

    fn save(parked: Option<&Self>, overlay: &Overlay, operator: ArrangementId) {
        let mut edits = Edits::default();
        match parked {
            Some(parked) => edits.put(PARKED_KEY, &stored::to_vec(parked)),
            None => edits.delete(PARKED_KEY),
        }
        overlay.arrangement(operator).write(edits);
    }
}

fn take_doubt(overlay: &Overlay, operator: ArrangementId) -> Result<bool> {
    let (mut own, mut is_doubted) = (overlay.arrangement(operator), false);
    own.get_many(&[DOUBT.0], |_, it| is_doubted = it == DOUBT.1)?;
    if is_doubted {
        let mut edits = Edits::default();
        edits.delete(DOUBT.0);
        own.write(edits);
    }
    Ok(is_doubted)
}

fn log_of(gate: &Gate) -> ArrangementId {
    ArrangementId(gate.queue.0 + 2)
}

/// A queue with the same rows as a gate's log, in which they can be looked up.
pub(super) fn sum_of(gate: &Gate) -> ArrangementId {
    ArrangementId(gate.queue.0 + 3)
}

pub(super) fn ticks_of(gate: &Gate) -> ArrangementId {
    ArrangementId(gate.queue.0 + 4)
}

impl Log {
    pub fn is_empty(&self) -> bool {
        self.size.rows == 0
    }

    /// Removes about so many bytes of its oldest rows, and at least one entry.
    pub fn take(&mut self, (overlay, gate): (&Overlay, &Gate), bytes: usize) -> Result<Queued> {
        let mut log = overlay.arrangement(log_of(gate));
        let start = (self.first_arrival.0 ^ i64::MIN).to_be_bytes().to_vec();
        let (mut taken, mut edits, mut taken_bytes) = (Queued::default(), Edits::default(), 0);
        let mut visit = |key: &[u8], mut value: &[u8]| {
            let arrival = i64::from_be_bytes(*key.first_chunk().ok_or_else(codec::malformed)?);
            self.first_arrival = Timestamp(arrival ^ i64::MIN);
            taken_bytes += value.len();
            let _deadline = codec::take_varint(&mut value)?;
            while !value.is_empty() {
                let weight = codec::take_varint(&mut value)?;
                let key = codec::take_bytes(&mut value)?;
                taken.push(key, codec::take_bytes(&mut value)?, weight);
            }
            edits.delete(key);
            Ok(if taken_bytes < bytes { Next::Continue } else { Next::Stop })
        };
        let mut next: Result<Next> = Ok(Next::Stop);
        log.scan(&[KeyRange { start, end: None }], |_, key, value| {
            next = visit(key, value);
            next.as_ref().map_or(Next::Stop, |next| *next)
        })?;
        next?;
        log.write(edits);
        self.size.rows -= taken.len() as u64;
        self.size.bytes -= taken_bytes as u64;
        if gate.is_looked_into {
            taken.negate();
            self.sum.add(&mut overlay.arrangement(sum_of(gate)), &taken)?;
            taken.negate();
        }
        Ok(taken)
    }

    /// Adds an entry for each row.
    fn add(&mut self, (overlay, gate): (&Overlay, &Gate), arrival: Timestamp, queued: &Queued) {
        let mut edits = Edits::default();
        for (key, long_row, weight) in queued.iter() {
            let mut value = Vec::new();
            [arrival.0, weight].into_iter().for_each(|it| codec::put_varint(&mut value, it));
            [key, long_row].into_iter().for_each(|it| codec::put_bytes(&mut value, it));
            let place = [(arrival.0 ^ i64::MIN).to_be_bytes(), self.next_number.to_be_bytes()];
            edits.put(&place.concat(), &value);
            self.next_number += 1;
            self.size.rows += 1;
            self.size.bytes += value.len() as u64;
        }
        self.first_arrival = self.first_arrival.min(arrival);
        overlay.arrangement(log_of(gate)).write(edits);
    }
}

/// If an operator that ends a retention parks changes, keeps those of these that it is about to drop
/// and would have taken when it began to.
pub(crate) fn park(
    context: &Context,
    plan: &Plan,
    (operator, lifetime): (TaskId, Lifetime),
    changes: &Batch,
) -> Result<()> {
    let &Context { overlay, first_arrangement: state, expiry_clock: clock, .. } = context;
    if plan.retentions.stopped_at_upgrade.contains_key(&operator)
        && let Some((mut parked, gate)) =
            Parked::load(overlay, state)?.zip(plan.gates.before(operator))
    {
        let late = lifetime.expired_between(changes, [parked.since[1], clock])?;
        let (gate, mut queued) = (&plan.gates[gate], Queued::default());
        gate.layouts[0].encode(0, &late, &mut queued);
        parked.rows.add((overlay, gate), clock, &queued);
        Parked::save(Some(&parked), overlay, state);
    }
    Ok(())
}

/// For the views that have stood still since the upgrade: sets the clocks back to where format 3 had
/// stopped them, and makes a backlog of what is parked for a reader that fails.
pub(crate) fn resume_format_3(
    step: &Step,
    overlay: &Overlay,
    ledger: &mut Ledger,
    clocks: &mut Clocks,
) -> Result<()> {
    let Step { plan, previous, .. } = step;
    let were_stopped = previous.retentions.stopped_at_upgrade.keys().filter_map(|&operator| {
        Some(
            &plan.gates
                [plan.gates.find(&previous.gates[previous.gates.before(operator)?].queue)?],
        )
    });
    let started =
        were_stopped.filter(|gate| !plan.retentions.stopped_at_upgrade.contains_key(&gate.task));
    ledger.obsolete.extend(started.map(log_of));
    for (&operator, upstream) in &plan.retentions.stopped_at_upgrade {
        let state = plan.tasks[operator].state;
        ledger.doubted.extend(take_doubt(overlay, state)?.then_some(operator));
        let mut failing = step.duties.failing.iter().filter_map(|view| plan.relations.get(view));
        let fails = failing.any(|(last, _)| plan.views[last].contains(&operator));
        let mut parked = Parked::load(overlay, state)?;
        let released = parked.take_if(|_| fails);
        if let Some((released, gate)) = released.as_ref().zip(plan.gates.before(operator)) {
            let new = || Header::new(step.now, Some(step.previous_now));
            ledger.headers.entry(gate).or_insert_with(new).timing.log = released.rows.clone();
            Parked::save(None, overlay, state);
        }
        // A cohort that had no graph has stood still since it last had one.
        let revived = ledger.revived.get(&cohort_of(state)).map(|it| [Timestamp(i64::MAX), *it]);
        let next = |kept: Option<Times>| {
            let all = [kept, released.map(|it| it.since), revived].into_iter().flatten();
            all.reduce(|a, b| [a[0].min(b[0]), a[1].min(b[1])])
        };
        let own = keep(overlay, state, next)?;
        own.iter().for_each(|times| clocks.set_back(state, times[1]));
        // What comes before the operator must pass on the changes that it parks.
        for times in own.into_iter().chain(parked.map(|it| it.since)) {
            let vertices = upstream.iter().map(|&task| plan.tasks[task].state);
            for vertex in vertices.filter(|it| plan.retentions.sweeps.contains_key(it)) {
                clocks.set_back(vertex, times[usize::from(cohort_of(vertex) == cohort_of(state))]);
            }
        }
    }
    Ok(())
}
