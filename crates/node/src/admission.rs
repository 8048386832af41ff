//! What a reader does with a guarded write that rests on definitions.

use tidemark_base::{Parcel, Position, RegionId, Result, WriteAt};
use tidemark_catalog::{Admission, Catalog, Op, TransactionId};
use tidemark_dataflow::correct::{Correction, Note, Objection};
use tidemark_storage::{Part, Range, SavedWrite};

use crate::compute::Planned;

/// Ends a range before the first write that waits for its transaction's definitions.
pub(crate) fn stop_before_due(
    catalog: &Catalog,
    region: RegionId,
    range: &mut Range,
) -> Option<(TransactionId, WriteAt)> {
    let (index, id, at) = range.writes.iter().enumerate().find_map(|(index, write)| {
        let (id, at) = (write.transaction()?, WriteAt { region, position: write.position });
        (catalog.admission(id, at) == Admission::Wait).then_some((index, id, at))
    })?;
    range.writes.truncate(index);
    // The settle entry for this write will also stand for any that the range has.
    (range.end, range.settled) = (Position(at.position.0 - 1), None);
    Some((id, at))
}

/// The parcels that reject a write, if its transaction was aborted, or if it would empty a column
/// that its statement did not know.
pub(crate) fn rejection(
    Planned { step, catalog }: &Planned,
    at: WriteAt,
    write: &SavedWrite,
) -> Result<Option<Vec<Parcel>>> {
    let is_outdated = |part: &Part| match part.op {
        Op::Commit(id) => catalog.admission(id, at) != Admission::Take,
        Op::Upsert { .. } => {
            catalog.get(part.table).is_ok_and(|it| part.width() < it.columns.len())
        }
        _ => false,
    };
    if !write.guarded || !write.parts.iter().any(is_outdated) {
        return Ok(None);
    }
    let rejected = Correction { step, at, note: &Note::default(), parts: &|_| Ok(()) };
    rejected.read(Some(Objection::Conflict), 0).map(Some)
}
