//! A reader's part in corrections, beside passing on their rows like any other write's.

use arrow::array::RecordBatch;
use tidemark_base::{Parcel, Position, RegionId, RelationId, Result, WriteAt, codec};
use tidemark_catalog::Op;
use tidemark_dataflow::correct::{Correction, Objection, report_decided};
use tidemark_storage::SavedWrite;

use super::{Envelope, is_as_read};
use crate::compute::Planned;

/// Another thread works on a correction for this many more rows.
const ROWS_PER_THREAD: usize = 4096;

/// The parcels that a write's note calls for, if it has one.
pub(crate) fn read_note(
    planned: &Planned,
    region: RegionId,
    write: &SavedWrite,
    max_threads: usize,
) -> Result<Vec<Parcel>> {
    let Some(note) = write.parts.last().and_then(|part| part.note()) else { return Ok(Vec::new()) };
    let at = |position| WriteAt { region, position };
    if !write.guarded {
        let decided: Vec<_> =
            codec::from_slice::<Vec<Position>>(note)?.into_iter().map(at).collect();
        return Ok(report_decided(&planned.step, &decided));
    }
    let envelope: Envelope = codec::from_slice(note)?;
    let parts = |visit: &mut dyn FnMut(RelationId, Op, &RecordBatch)| {
        for part in write.parts.iter().filter(|it| envelope.definitions.contains_key(&it.table)) {
            visit(part.table, part.op, &part.decode(planned.catalog.get(part.table)?)?);
        }
        Ok(())
    };
    let rows: usize = write.parts.iter().map(|part| part.rows as usize).sum();
    let correction = Correction {
        step: &planned.step,
        at: at(write.position),
        note: &envelope.note,
        parts: &parts,
    };
    correction.read(objection(planned, &envelope), (rows / ROWS_PER_THREAD).min(max_threads))
}

fn objection(Planned { catalog, .. }: &Planned, envelope: &Envelope) -> Option<Objection> {
    let is_unchanged = |(id, read): (&_, &u64)| {
        catalog.get(*id).is_ok_and(|stream| is_as_read(catalog, stream, *read))
    };
    if !envelope.definitions.iter().all(is_unchanged) {
        return Some(Objection::Conflict);
    }
    envelope.definitions.keys().any(|id| catalog.is_frozen(*id)).then_some(Objection::NotNow)
}
