//! The mark of an aggregate that has had a sum near the end of its type's range in a partition. No
//! more rows may wait for it there, since finishing its groups is no longer [tame](crate::row::tame).

use tidemark_base::{ArrangementId, Result};

use crate::operators::arrangement::Overlay;
use crate::{Arrangement, Context, Edits};

/// The arrangement of an aggregate that has its mark, and that one's key.
const MARKS: u64 = 3;

const NEAR_LIMIT: &[u8] = b"near limit";

/// The marks of the aggregate whose first arrangement this is.
pub(crate) fn marks_of(overlay: &Overlay, state: ArrangementId) -> Arrangement<'_> {
    overlay.arrangement(ArrangementId(state.0 + MARKS))
}

pub(crate) fn is_near_limit(overlay: &Overlay, state: ArrangementId) -> Result<bool> {
    let mut is_marked = false;
    marks_of(overlay, state).get_many(&[NEAR_LIMIT], |_, _| is_marked = true).map(|()| is_marked)
}

pub(crate) fn note_near_limit(context: &Context) -> Result<()> {
    let (state, mut edits) = (context.first_arrangement, Edits::default());
    if context.deferred.may_wait_for(state) && !is_near_limit(context.overlay, state)? {
        edits.put(NEAR_LIMIT, &[]);
        marks_of(context.overlay, state).write(edits);
    }
    Ok(())
}
