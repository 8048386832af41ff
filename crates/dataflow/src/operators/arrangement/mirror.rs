//! Arrangements that an owner holds whole, and whose stored form lags by the [deferred](crate::runtime::deferral) rows.
//!
//! Tasks read and edit the *mirror* as if it were the committed state, and those edits are never
//! staged. The stored form has edits of its own. When no more rows wait, it becomes the mirror.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{ArrangementId, Result};
use tidemark_state::{KeyRange, Next, StateRead, Visit};

use super::{Arrangement, Edits, Overlay, Written};
use crate::ByteRows;

/// All entries of one arrangement.
pub(crate) struct Mirror(Edits);

impl Mirror {
    /// Of a scan in key order.
    pub fn of(scan: impl FnOnce(&mut Visit) -> Result<()>) -> Result<Self> {
        let mut entries = Edits::default();
        scan(&mut |_, key, value| {
            entries.put(key, value);
            Next::Continue
        })?;
        Ok(Self(entries))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.size_bytes()
    }
}

/// The committed state, with mirrors in place of their arrangements.
struct Mirrored {
    stored: Arc<dyn StateRead>,
    /// Each with whether its stored form still lags after this epoch.
    mirrors: BTreeMap<ArrangementId, (Mirror, bool)>,
}

impl StateRead for Mirrored {
    fn get_many(
        &self,
        id: ArrangementId,
        keys: &[&[u8]],
        found: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        let Some((Mirror(entries), _)) = self.mirrors.get(&id) else {
            return self.stored.get_many(id, keys, found);
        };
        let mut at = 0;
        for (index, key) in keys.iter().enumerate() {
            let is_present;
            (at, is_present) = entries.seek(at, key);
            if let Some(value) = is_present.then(|| entries.value(at)).flatten() {
                found(index, value);
            }
        }
        Ok(())
    }

    fn scan(&self, id: ArrangementId, ranges: &[KeyRange], visit: &mut Visit) -> Result<()> {
        match self.mirrors.get(&id) {
            Some((Mirror(entries), _)) => entries.scan_over(|_| Ok(()), ranges, visit),
            None => self.stored.scan(id, ranges, visit),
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
    /// Has tasks see these mirrors, which are of the committed epoch. Each comes with whether its
    /// stored form goes on lagging.
    pub(crate) fn mirror(&mut self, mirrors: BTreeMap<ArrangementId, (Mirror, bool)>) {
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

    pub(super) fn is_mirrored(&self, id: ArrangementId) -> bool {
        self.lagging.as_ref().is_some_and(|it| it.state.mirrors.contains_key(&id))
    }

    /// The stored form of a mirrored arrangement, if it goes on lagging.
    pub(crate) fn lagging(&self, id: ArrangementId) -> Option<Arrangement<'_>> {
        let Lagging { state, written: all_written } = self.lagging.as_ref()?;
        state.mirrors.get(&id).filter(|(_, lags)| *lags)?;
        let (state, written) = (&*state.stored, all_written.lock().get(&id).cloned());
        Some(Arrangement { id, state, all_written, written, is_committed: false })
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

    /// Leaves only the edits that are to be staged, and returns the mirrors that go on. No task may
    /// run after this.
    pub(crate) fn settle_mirrors(&mut self) -> BTreeMap<ArrangementId, Mirror> {
        let Some(Lagging { state, written }) = self.lagging.take() else { return BTreeMap::new() };
        self.state = Arc::clone(&state.stored);
        let (all, mut kept) = (self.written.get_mut(), BTreeMap::new());
        for (id, (mut mirror, lags)) in Arc::into_inner(state).expect("no task is running").mirrors
        {
            if let Some(edits) = all.remove(&id) {
                mirror.0 = mirror.0.overlaid_by(edits.edits());
            }
            if lags {
                kept.insert(id, mirror);
            } else if !mirror.0.is_empty() {
                all.insert(id, Arc::new(Written::of(mirror.0)));
            }
        }
        all.extend(written.into_inner());
        kept
    }
}
