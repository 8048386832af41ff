//! Draining what format 3 stored to take a backlog in the order of its arrival. Nothing adds to it.
//!
//! A gate had a *log* of the input that its task's time had not reached, which now moves to its queue.
//! The operator that ends a retention had a time of its own, and *parked* the changes that it dropped
//! while a reader was behind. It now takes those, and keeps its time until its view's clock starts again.

use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Result, Timestamp, codec as stored};
use tidemark_state::{KeyRange, Next};

use super::queue::Extent;
use super::{Gate, Header, Ledger, Queued};
use crate::arrangement::Overlay;
use crate::clocks::{Clocks, keep};
use crate::plan::cohort_of;
use crate::{Edits, Step, codec};

/// In the first arrangement of the operator that ends a retention.
const PARKED_KEY: &[u8] = b"parked";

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
    _next_number: u64,
    /// Of the sum of its rows, if the gate keeps that.
    sum: Extent,
}

#[derive(Deserialize)]
struct Parked {
    since: Times,
    rows: Log,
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
        let mut log = overlay.arrangement(ArrangementId(gate.queue.0 + 2));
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

    /// Takes in other entries of the same arrangement.
    fn absorb(&mut self, other: &Self) {
        self.first_arrival = self.first_arrival.min(other.first_arrival);
        self.size.rows += other.size.rows;
        self.size.bytes += other.size.bytes;
    }
}

/// For the views that have stood still since the upgrade: makes backlogs of the parked changes, and sets
/// the clocks back to where format 3 had stopped them.
pub(crate) fn resume_format_3(
    step: &Step,
    overlay: &Overlay,
    ledger: &mut Ledger,
    clocks: &mut Clocks,
) -> Result<()> {
    let plan = &step.plan;
    for (&operator, upstream) in &plan.stopped_at_upgrade {
        let (state, mut parked) = (plan.tasks[operator].state, None);
        let mut own = overlay.arrangement(state);
        own.get_many(&[PARKED_KEY], |_, it| parked = Some(stored::from_slice::<Parked>(it)))?;
        let parked = parked.transpose()?;
        if let Some((Parked { rows, .. }, gate)) = parked.as_ref().zip(plan.gates.before(operator))
        {
            let new = || Header::new(step.now, Some(step.previous_now));
            ledger.headers.entry(gate).or_insert_with(new).timing.log.absorb(rows);
            let mut edits = Edits::default();
            edits.delete(PARKED_KEY);
            own.write(edits);
        }
        // A cohort that had no graph has stood still since it last had one.
        let revived = ledger.revived.get(&cohort_of(state)).map(|it| [Timestamp(i64::MAX), *it]);
        let next = |kept: Option<Times>| {
            let all = [kept, parked.map(|it| it.since), revived].into_iter().flatten();
            all.reduce(|a, b| [a[0].min(b[0]), a[1].min(b[1])])
        };
        let Some(times) = keep(overlay, state, next)? else { continue };
        clocks.set_back(state, times[1]);
        let vertices = upstream.iter().map(|&task| plan.tasks[task].state);
        for vertex in vertices.filter(|it| plan.sweeps.contains_key(it)) {
            clocks.set_back(vertex, times[usize::from(cohort_of(vertex) == cohort_of(state))]);
        }
    }
    Ok(())
}
