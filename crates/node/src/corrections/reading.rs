//! A reader's part in corrections, beside passing on their rows like any other write's.

use arrow::array::RecordBatch;
use tidemark_base::{
    Attempt, CohortId, Parcel, Position, RegionId, RelationId, Result, WriteAt, codec,
};
use tidemark_catalog::{Op, Relation};
use tidemark_dataflow::correct::{Correction, Note, Objection, report_decided};
use tidemark_storage::SavedWrite;

use super::{Envelope, Spared, is_as_read};
use crate::compute::Planned;

/// Another thread works on a correction for this many more rows.
const ROWS_PER_THREAD: usize = 4096;

/// The parcels that a write's note calls for, if it has one, and the deletions that it spares cohorts.
pub(crate) fn read_note(
    planned: &Planned,
    region: RegionId,
    write: &SavedWrite,
    max_threads: usize,
) -> Result<(Vec<Parcel>, Spared)> {
    let Some(note) = write.parts.last().and_then(|part| part.note()) else {
        return Ok(Default::default());
    };
    let at = |position| WriteAt { region, position };
    if !write.guarded {
        let decided: Vec<_> =
            codec::from_slice::<Vec<Position>>(note)?.into_iter().map(at).collect();
        return Ok((report_decided(&planned.step, &decided), Spared::default()));
    }
    let (envelope, rest) = codec::split::<Envelope>(note)?;
    let envelope = envelope.mixed_with(&planned.homes);
    let (spared, pause) = Spared::decode(rest)?;
    let parts = |cohort: CohortId, visit: &mut dyn FnMut(RelationId, Op, &RecordBatch)| {
        let all = write.parts.iter().enumerate();
        for (index, part) in all.filter(|(_, it)| envelope.definitions.contains_key(&it.table)) {
            let rows = part.decode(planned.catalog.get(part.table)?)?;
            let taken = spared.taken_by(cohort, (write, index), &rows)?.unwrap_or(rows);
            if taken.num_rows() > 0 {
                visit(part.table, part.op, &taken);
            }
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
    let threads = (rows / ROWS_PER_THREAD).min(max_threads);
    Ok((correction.read(objection(planned, write, (&envelope, pause)), threads)?, spared))
}

/// The note of a correction or a move.
pub fn note_of(write: &SavedWrite) -> Result<Option<Note>> {
    let note = write.parts.last().and_then(|part| part.note()).filter(|_| write.guarded);
    note.map(|note| Ok(codec::split::<Envelope>(note)?.0.note)).transpose()
}

fn objection(
    Planned { catalog, paused_since, .. }: &Planned,
    write: &SavedWrite,
    (envelope, pause): (&Envelope, Option<Attempt>),
) -> Option<Objection> {
    let is_unchanged = |(id, read): (&_, &u64)| {
        let Ok(stream) = catalog.get(*id) else { return false };
        // Columns that the stream has gained do not matter if the write's rows have them too.
        let mut parts = write.parts.iter().filter(|part| part.table == *id);
        let narrowed =
            |width| Relation { columns: stream.columns[..width].into(), ..Relation::clone(stream) };
        is_as_read(catalog, stream, *read)
            || parts.all(|part| part.width() == stream.columns.len())
                && (1..stream.columns.len())
                    .rev()
                    .any(|it| is_as_read(catalog, &narrowed(it), *read))
    };
    if !envelope.definitions.iter().all(is_unchanged) {
        return Some(Objection::Conflict);
    }
    let mut streams = envelope.definitions.keys();
    let knows_fills = match pause {
        None => !streams.any(|id| catalog.is_frozen(*id)),
        own => own == *paused_since && streams.all(|id| catalog.is_correctable_in_pause(*id)),
    };
    (!knows_fills).then_some(Objection::NotNow)
}
