//! Draining the changes to a rollup's facts that [format 3](super::format_3) had kept waiting.
//!
//! Other views may share the facts, so their stored groups never waited. Instead the rollup kept each
//! such group *as it had met it*. It now goes from that version to the stored one, a slice at a time.
//!
//! The gate's queue is `group -> how many versions waited | the version that was met`. A group that
//! does not exist has an empty version. The gate's log has the versions in between, which are discarded.

use arrow::array::ArrayRef;
use tidemark_base::Result;
use tidemark_state::{KeyRange, Next, Visit};

use super::Header;
use crate::operators::aggregate::met::{DueFacts, WaitingFacts};
use crate::operators::arrangement::{Overlay, Values};
use crate::plan::gates::{Gate, Mode};
use crate::{ByteRows, Edits, Step, codec};

/// So much of the log is discarded in an epoch.
const DISCARDED_BYTES: usize = 4 << 20;

/// One epoch at the gate of a rollup's probe.
pub(crate) struct FactsGate<'a> {
    pub step: &'a Step,
    pub overlay: &'a Overlay,
    pub gate: &'a Gate,
    pub header: Option<Header>,
}

impl WaitingFacts for FactsGate<'_> {
    fn is_open(&self) -> bool {
        self.header.is_none()
    }

    fn admit(&self, keys: &[ArrayRef], changes: &[(u32, u32)]) -> Result<Vec<(u32, u32)>> {
        let groups: Vec<u32> = changes.iter().map(|change| change.1).collect();
        let encoded = codec::encode_keys(&crate::take_rows(keys, &groups), groups.len());
        let (distinct, places) = encoded.distinct();
        let waiting = self.overlay.arrangement(self.gate.queue).values_of(&distinct.slices())?;
        let passed = changes.iter().zip(places).filter(|it| waiting.get(it.1 as usize).is_none());
        Ok(passed.map(|it| *it.0).collect())
    }

    /// The backlog lasts until the log has gone too.
    fn settle(&mut self) -> Result<DueFacts> {
        let (Self { step, overlay, gate, .. }, mut facts) = (&*self, DueFacts::default());
        let (step, overlay, gate) = (*step, *overlay, *gate);
        let Some(header) = self.header.as_mut().filter(|_| step.mode(gate) == Mode::Running) else {
            return Ok(facts);
        };
        let (mut queue, mut met, mut edits) =
            (overlay.arrangement(gate.queue), ByteRows::default(), Edits::default());
        let rest = queue.scan_chunk(Vec::new(), |key, value| {
            facts.keys.push(key);
            met.push(value);
            edits.delete(key);
        })?;
        queue.write(edits);
        let ranges: Vec<_> = facts.keys.iter().map(KeyRange::prefix).collect();
        let mut new = Values::of(ranges.len());
        let visit: &mut Visit = &mut |at, _, value| (new.set(at, value), Next::Continue).1;
        let stored = step.plan.tasks[step.plan.tasks[gate.task].inputs[0]].state;
        step.plan.scan((overlay, step.partitions), stored, &ranges, visit)?;
        for (index, mut old) in met.iter().enumerate() {
            let _versions = codec::take_varint(&mut old)?;
            facts.old.push(old);
            facts.new.push(new.get(index).unwrap_or_default());
        }
        if rest.is_none() {
            header.timing.log.take((overlay, gate), DISCARDED_BYTES)?;
        }
        Ok(facts)
    }
}
