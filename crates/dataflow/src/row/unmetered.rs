//! In a debug build, fails a task that walks through stored state with nothing to stop it.
//!
//! State follows history. So beyond what its input accounts for, a task may scan only
//! [so many](crate::Limits::unmetered_entries) entries between two questions to its [meter](super::meter::Meter).

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use tidemark_base::{ArrangementId, Result};
use tidemark_state::{KeyRange, Search, StateRead, Visit};

thread_local! {
    /// How many entries the running task may scan between two questions, and how many it has.
    static SCANNED: Cell<Option<(usize, usize)>> = const { Cell::new(None) };
}

/// Watches this thread until it is dropped.
pub(crate) struct Watch;

impl Watch {
    pub fn allowing(entries: impl FnOnce() -> usize) -> Self {
        if cfg!(debug_assertions) {
            SCANNED.set(Some((entries(), 0)));
        }
        Self
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        change(|_| None);
    }
}

#[inline]
fn change(change: impl FnOnce((usize, usize)) -> Option<(usize, usize)>) {
    if cfg!(debug_assertions) {
        SCANNED.set(SCANNED.get().and_then(change));
    }
}

fn note_entry() {
    change(|(most, scanned)| {
        assert!(
            scanned < most,
            "a task has scanned {most} stored entries, and nothing bounds that"
        );
        Some((most, scanned + 1))
    });
}

/// The task has asked whether it may go on.
#[inline]
pub(crate) fn note_question() {
    change(|(most, _)| Some((most, 0)));
}

/// The task stops by itself after so many more.
pub(crate) fn allow(entries: usize) {
    change(|(most, scanned)| Some((most.saturating_add(entries), scanned)));
}

pub(crate) fn watched(state: Arc<dyn StateRead>) -> Arc<dyn StateRead> {
    if cfg!(debug_assertions) { Arc::new(Watched(state)) } else { state }
}

struct Watched(Arc<dyn StateRead>);

impl StateRead for Watched {
    fn get_many(
        &self,
        id: ArrangementId,
        keys: &[&[u8]],
        found: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        self.0.get_many(id, keys, found)
    }

    fn scan(&self, id: ArrangementId, ranges: &[KeyRange], visit: &mut Visit) -> Result<()> {
        self.0.scan(id, ranges, &mut |range, key, value| (note_entry(), visit(range, key, value)).1)
    }

    fn search(
        &self,
        id: ArrangementId,
        ranges: &[KeyRange],
        search: Search,
        visit: &mut Visit,
    ) -> Result<()> {
        self.0.search(id, ranges, search, &mut |at, key, value| {
            (note_entry(), visit(at, key, value)).1
        })
    }

    fn is_in_memory(&self, id: ArrangementId) -> bool {
        self.0.is_in_memory(id)
    }

    fn stored_bytes(&self, ids: Range<ArrangementId>) -> u64 {
        self.0.stored_bytes(ids)
    }

    fn arrangements(&self) -> Result<Vec<ArrangementId>> {
        self.0.arrangements()
    }
}
