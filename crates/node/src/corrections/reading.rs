//! A reader's part in corrections, beside passing on their rows like any other write's.

use tidemark_base::{Position, RegionId, Result, WriteAt, codec};
use tidemark_dataflow::Parcel;
use tidemark_dataflow::correct::{Correction, Objection, report_decided};
use tidemark_storage::SavedWrite;

use super::{Envelope, fingerprint};
use crate::compute::Planned;

/// The parcels that a write's note calls for, if it has one.
pub(crate) fn read_note(
    planned: &Planned,
    region: RegionId,
    write: &SavedWrite,
) -> Result<Vec<Parcel>> {
    let Some(note) = write.parts.last().and_then(|part| part.note()) else { return Ok(Vec::new()) };
    let at = |position| WriteAt { region, position };
    if !write.guarded {
        let decided: Vec<_> =
            codec::from_slice::<Vec<Position>>(note)?.into_iter().map(at).collect();
        return Ok(report_decided(&planned.step, &decided));
    }
    let envelope: Envelope = codec::from_slice(note)?;
    let objection = objection(planned, &envelope);
    let mut correction = Correction::new(&planned.step, at(write.position))?;
    for part in &write.parts {
        if objection.is_none() && envelope.definitions.contains_key(&part.table) {
            correction.push(part.table, part.op, &part.decode(planned.catalog.get(part.table)?)?);
        }
    }
    Ok(correction.finish(envelope.note, objection))
}

fn objection(Planned { catalog, .. }: &Planned, envelope: &Envelope) -> Option<Objection> {
    let is_as_read = |(id, read): (&_, &u64)| {
        catalog.get(*id).is_ok_and(|stream| fingerprint(catalog, stream) == *read)
    };
    if !envelope.definitions.iter().all(is_as_read) {
        return Some(Objection::Conflict);
    }
    // The rows that a view is being filled from must stay as they are.
    let mut sources =
        catalog.fillings().flat_map(|(id, _)| catalog.sources_of(&catalog.members(id).collect()));
    sources.any(|id| envelope.definitions.contains_key(&id)).then_some(Objection::NotNow)
}
