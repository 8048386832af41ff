//! Arrangements that an owner holds whole, and whose stored form lags by the [deferred](crate::runtime::deferral) rows.
//!
//! Tasks read and edit the *mirror* as if it were the committed state, and those edits are never
//! staged. The stored form has edits of its own, which bring it level once no more rows wait.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidemark_base::{ArrangementId, Result};
use tidemark_state::{KeyRange, Search, StateRead, Visit};

use super::slots::{Changed, Mirror, Update};
use super::{Arrangement, Edits, Overlay, Written};
use crate::ByteRows;

/// The committed state, with mirrors in place of their arrangements.
struct Mirrored {
    stored: Arc<dyn StateRead>,
    mirrors: BTreeMap<ArrangementId, Arc<Mirror>>,
}

impl StateRead for Mirrored {
    fn get_many(
        &self,
        id: ArrangementId,
        keys: &[&[u8]],
        found: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        let Some(mirror) = self.mirrors.get(&id) else {
            return self.stored.get_many(id, keys, found);
        };
        mirror.get_many(keys, found);
        Ok(())
    }

    fn scan(&self, id: ArrangementId, ranges: &[KeyRange], visit: &mut Visit) -> Result<()> {
        let Some(mirror) = self.mirrors.get(&id) else {
            return self.stored.scan(id, ranges, visit);
        };
        mirror.scan(ranges, visit);
        Ok(())
    }

    fn search(
        &self,
        id: ArrangementId,
        ranges: &[KeyRange],
        search: Search,
        visit: &mut Visit,
    ) -> Result<()> {
        match self.mirrors.contains_key(&id) {
            true => search.filter(|visit| self.scan(id, ranges, visit), visit),
            false => self.stored.search(id, ranges, search, visit),
        }
    }

    fn stored_bytes(&self, arrangements: Range<ArrangementId>) -> u64 {
        self.stored.stored_bytes(arrangements)
    }

    fn arrangements(&self) -> Result<Vec<ArrangementId>> {
        self.stored.arrangements()
    }
}

/// An epoch's mirrors, and the edits of their stored forms.
pub(super) struct Lagging {
    state: Arc<Mirrored>,
    written: Mutex<BTreeMap<ArrangementId, Arc<Written>>>,
}

impl Overlay {
    /// Has tasks see these mirrors, which are of the committed epoch.
    pub(crate) fn mirror(&mut self, mirrors: BTreeMap<ArrangementId, Arc<Mirror>>) {
        if !mirrors.is_empty() {
            let state = Arc::new(Mirrored { stored: Arc::clone(&self.state), mirrors });
            self.state = Arc::clone(&state) as _;
            self.lagging = Some(Lagging { state, written: Mutex::default() });
        }
    }

    /// The committed state as it is stored, with no mirror in place.
    pub(crate) fn unmirrored(&self) -> &dyn StateRead {
        self.lagging.as_ref().map_or(&*self.state, |it| &*it.state.stored)
    }

    pub(crate) fn mirror_of(&self, id: ArrangementId) -> Option<&Arc<Mirror>> {
        self.lagging.as_ref()?.state.mirrors.get(&id)
    }

    /// Makes the first edits of a mirror in this epoch.
    pub(crate) fn write_slots(&self, id: ArrangementId, changed: Changed) {
        let written =
            Written { run: OnceLock::new(), edits: OnceLock::new(), slots: Some(changed) };
        assert!(self.written.lock().insert(id, Arc::new(written)).is_none());
    }

    /// The stored form of a mirrored arrangement.
    pub(crate) fn lagging(&self, id: ArrangementId) -> Option<Arrangement<'_>> {
        let Lagging { state, written: all_written } = self.lagging.as_ref()?;
        state.mirrors.get(&id)?;
        let (state, written) = (&*state.stored, all_written.lock().get(&id).cloned());
        Some(Arrangement { id, state, all_written, written, is_committed: false, is_staged: true })
    }

    /// Gives the stored form of an arrangement that lags the mirror's entries for ascending keys. No
    /// rows of those may wait.
    pub(crate) fn write_through(&self, id: ArrangementId, keys: &ByteRows) -> Result<()> {
        let Some(mut stored) = (!keys.is_empty()).then(|| self.lagging(id)).flatten() else {
            return Ok(());
        };
        let (values, mut edits) =
            (self.arrangement(id).values_of(&keys.slices())?, Edits::default());
        keys.iter().enumerate().for_each(|(index, key)| edits.push(key, values.get(index)));
        stored.write(edits);
        Ok(())
    }

    /// Leaves only the edits that are to be staged. Returns the mirrors, which are still of the
    /// committed epoch, and what this one has done to them. No task may run after this.
    pub(crate) fn settle_mirrors(
        &mut self,
    ) -> (BTreeMap<ArrangementId, Arc<Mirror>>, BTreeMap<ArrangementId, Update>) {
        let Some(Lagging { state, written }) = self.lagging.take() else {
            return Default::default();
        };
        self.state = Arc::clone(&state.stored);
        let mirrors = Arc::into_inner(state).expect("no task is running").mirrors;
        let (all, mut updates) = (self.written.get_mut(), BTreeMap::new());
        for id in mirrors.keys() {
            let Some(written) = all.remove(id) else { continue };
            let update = match Arc::into_inner(written).expect("no task is running") {
                Written { slots: Some(changed), .. } => changed.into(),
                mut written => {
                    written.edits();
                    Update::Ascending(written.edits.take().expect("they were just made"))
                }
            };
            updates.insert(*id, update);
        }
        all.extend(written.into_inner());
        (mirrors, updates)
    }
}
