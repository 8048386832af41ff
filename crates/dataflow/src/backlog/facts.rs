//! Changes to a rollup's facts that must wait for its [time](super::Times).
//!
//! Other views may share the facts, so their stored groups never wait. Instead the rollup keeps each
//! such group *as it has met it*, and logs the later versions in order of arrival. Only a group whose
//! change may have come too late waits: any other reaches the same readers, whenever it is taken.
//!
//! The gate's queue is `group -> how many versions wait | the version that was met`. A group that
//! does not exist has an empty version.

use std::collections::BTreeMap;

use arrow::array::ArrayRef;
use tidemark_base::{ArrangementId, Result, Timestamp};
use tidemark_state::{KeyRange, Next, StateRead, Visit};

use super::{Gate, GateId, Header, Mode, Queued, Times};
use crate::arrangement::{Chunk, Overlay, Values, scan_chunks};
use crate::meter::Meter;
use crate::{Batch, ByteRows, Edits, Step, codec};

/// One epoch at the gate of a rollup's probe.
pub(crate) struct FactsGate<'a> {
    step: &'a Step,
    overlay: &'a Overlay,
    gate: &'a Gate,
    /// When an unbroken view got this epoch's facts, and up to when it may take them.
    arrival: Timestamp,
    due: Timestamp,
    pub header: Option<Header>,
    /// How many backlogs share the limits.
    active: u32,
    /// The groups whose changes of this epoch wait, and until when they may.
    kept: ByteRows,
    deadline: Timestamp,
}

/// Groups whose time has come, with the versions that the rollup had met and those that it now meets.
#[derive(Default)]
pub(crate) struct DueFacts {
    pub keys: ByteRows,
    pub old: ByteRows,
    pub new: ByteRows,
}

impl<'a> FactsGate<'a> {
    pub fn new(
        (step, times): (&'a Step, &Times),
        overlay: &'a Overlay,
        id: GateId,
        (header, active): (Option<Header>, u32),
    ) -> Self {
        let gate = &step.plan.gates[id];
        let arrival = times.arrival(gate.task, step.plan.tasks[gate.task].inputs[0]);
        let (due, kept, deadline) = (times.due(id, gate), ByteRows::default(), Timestamp(i64::MAX));
        Self { step, overlay, gate, arrival, due, header, active, kept, deadline }
    }

    /// Whether all facts pass.
    pub fn is_open(&self) -> bool {
        self.header.is_none() && self.arrival <= self.due
    }

    /// Those of some changes that pass. Each is a partial result, and its group among `keys`.
    pub fn admit(&mut self, keys: &[ArrayRef], changes: &[(u32, u32)]) -> Result<Vec<(u32, u32)>> {
        let groups: Vec<u32> = changes.iter().map(|change| change.1).collect();
        let rows = Batch::new(crate::take_rows(keys, &groups), vec![1; groups.len()]);
        let encoded = codec::encode_keys(&rows.columns, rows.len());
        let (distinct, places) = encoded.distinct();
        let known = self.overlay.arrangement(self.gate.queue).values_of(&distinct.slices())?;
        let mut waits: Vec<_> = places.iter().map(|&it| known.get(it as usize).is_some()).collect();
        let horizons = || self.step.plan.horizons.get(&self.gate.feeders[0]).into_iter().flatten();
        for horizon in horizons().filter(|_| self.arrival > self.due) {
            let late = horizon.may_be_late(&rows, self.arrival)?;
            waits.iter_mut().zip(late).for_each(|(waits, is_late)| *waits |= is_late);
        }
        let kept: Vec<u32> = (0..).zip(&waits).filter(|it| *it.1).map(|it| it.0).collect();
        if !kept.is_empty() {
            let rows = rows.take(&kept);
            for horizon in horizons() {
                let own = horizon.deadline((&rows, |_| true), self.arrival)?;
                self.deadline = self.deadline.min(own);
            }
            kept.iter().for_each(|&row| self.kept.push(encoded.get(row as usize)));
        }
        Ok(changes.iter().zip(waits).filter(|it| !it.1).map(|it| *it.0).collect())
    }

    /// Logs the changes that did not pass, and takes a slice of those that are due.
    pub fn settle(&mut self) -> Result<DueFacts> {
        let added_bytes = self.log()?;
        let Self { step, overlay, gate, due, .. } = *self;
        let later = self.header.as_mut().map(|header| &mut header.timing.later);
        let Some(later) = later.filter(|it| it.has_any_of(due) && step.mode(gate) == Mode::Running)
        else {
            return Ok(DueFacts::default());
        };
        let room = Meter::for_slice(&step.allowance, self.active)
            .room_for_slice(later.size.memory_bytes());
        let taken = later.take((overlay, gate), due, room + 2 * added_bytes)?;
        let mut newest = BTreeMap::<&[u8], (i64, &[u8])>::new();
        for (key, version, _) in taken.iter() {
            let known = newest.entry(key).or_default();
            *known = (known.0 + 1, version);
        }
        let mut queue = overlay.arrangement(gate.queue);
        let met = queue.values_of(&Vec::from_iter(newest.keys().copied()))?;
        let (mut facts, mut edits) = (DueFacts::default(), Edits::default());
        for (index, (key, (versions, new))) in newest.into_iter().enumerate() {
            let mut old = met.get(index).ok_or_else(codec::malformed)?;
            put(&mut edits, key, codec::take_varint(&mut old)? - versions, new);
            facts.keys.push(key);
            facts.old.push(old);
            facts.new.push(new);
        }
        queue.write(edits);
        Ok(facts)
    }

    /// Returns the size of what it has added.
    fn log(&mut self) -> Result<usize> {
        if self.kept.is_empty() {
            return Ok(0);
        }
        let (Self { step, overlay, gate, .. }, keys) = (&*self, self.kept.distinct().0);
        let ranges: Vec<_> = keys.iter().map(KeyRange::prefix).collect();
        let versions = |state: &dyn StateRead| {
            let mut found = Values::of(keys.len());
            let visit: &mut Visit = &mut |at, _, value| (found.set(at, value), Next::Continue).1;
            step.plan
                .scan((state, step.partitions), gate.feeders[0], &ranges, visit)
                .map(|()| found)
        };
        let (old, new) = (versions(overlay.committed())?, versions(*overlay)?);
        let mut queue = overlay.arrangement(gate.queue);
        let met = queue.values_of(&keys.slices())?;
        let (mut queued, mut edits) = (Queued::default(), Edits::default());
        for (index, key) in keys.iter().enumerate() {
            match met.get(index) {
                Some(mut met) => put(&mut edits, key, codec::take_varint(&mut met)? + 1, met),
                None => put(&mut edits, key, 1, old.get(index).unwrap_or_default()),
            }
            queued.push(key, new.get(index).unwrap_or_default(), 1);
        }
        queue.write(edits);
        let (place, now) = ((self.overlay, self.gate), self.step.now);
        let later = &mut self.header.get_or_insert_with(|| Header::new(now, None)).timing.later;
        later.add(place, [self.arrival, self.deadline], &queued)?;
        Ok(queued.keys.size_bytes() + queued.long_rows.size_bytes())
    }
}

fn put(edits: &mut Edits, group: &[u8], waiting: i64, met: &[u8]) {
    match waiting {
        0 => edits.delete(group),
        _ => edits.put_with(group, |value| {
            codec::put_varint(value, waiting);
            value.extend_from_slice(met);
        }),
    }
}

/// Gives `take` the groups in some ranges as a rollup has met them, in no order. `stored` scans
/// those ranges of its facts, and `queue` is that of its probe.
pub(crate) fn facts_as_met(
    (state, queue): (&dyn StateRead, ArrangementId),
    ranges: &[KeyRange],
    stored: impl FnOnce(&mut Visit) -> Result<()>,
    mut take: impl FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let mut has_waiting = false;
    scan_chunks(
        |visit| state.scan(queue, ranges, visit),
        |chunk| {
            has_waiting = true;
            let version = |index| {
                let mut met = chunk.values.get(index);
                codec::take_varint(&mut met).map(|_| met)
            };
            take(with_values(&chunk, version)?).map(|()| true)
        },
    )?;
    scan_chunks(stored, |chunk| {
        if !has_waiting {
            return take(chunk).map(|()| true);
        }
        let (distinct, places) = chunk.keys.distinct();
        let mut waits = vec![false; distinct.len()];
        state.get_many(queue, &distinct.slices(), &mut |index, _| waits[index] = true)?;
        let version = |index: usize| match waits[places[index] as usize] {
            true => Ok(&[][..]),
            false => Ok(chunk.values.get(index)),
        };
        take(with_values(&chunk, version)?).map(|()| true)
    })
}

/// A chunk's entries with other values, but for those whose value is empty.
fn with_values<'a>(chunk: &Chunk, value: impl Fn(usize) -> Result<&'a [u8]>) -> Result<Chunk> {
    let mut kept = Chunk::default();
    for (index, (key, &range)) in chunk.keys.iter().zip(&chunk.ranges).enumerate() {
        let value = value(index)?;
        if !value.is_empty() {
            kept.keys.push(key);
            kept.values.push(value);
            kept.ranges.push(range);
        }
    }
    Ok(kept)
}
