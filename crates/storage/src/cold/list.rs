//! Each stream's objects, as the log has them. This is a part of the tail.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Epoch, Position, RelationId, Result, Set, Timestamp, release};

use super::naming::Naming;
use super::object::{ColdPiece, Name, Object};
use super::pages::Paged;
use crate::entry::{Entry, Outcome};
use crate::expiry::Expired;
use crate::region::Region;
use crate::segment::EXTENSION;
use crate::tail::Tail;

/// One step removes or forgets at most this many objects, which bounds its entry.
pub(super) const MAX_NAMES: usize = 1000;
/// An upload that was given up may still arrive, so its names are deleted several times.
const SWEPT_AGAIN_AFTER_S: [u64; 4] = [30, 120, 600, 3600];

/// Cloned on each change, so that readers need no lock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct List {
    /// The objects hold the stream's rows and guests up to here, and no others. Whatever else a
    /// replica still has of those positions does not count.
    pub through: Position,
    pub objects: Paged,
    /// Every place that objects have been put in.
    pub(super) folders: Vec<String>,
    /// Every set of names that objects have given their columns.
    pub(super) namings: Vec<Naming>,
}

impl List {
    pub(super) fn url(&self, Name { folder, id }: Name) -> String {
        format!("{}/{id:016x}.{EXTENSION}", self.folders[folder as usize])
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ColdStream {
    pub list: Arc<List>,
    /// The remains of the expired rows up to the list's position.
    pub expired: Expired,
    /// Where the first step was logged, and the last.
    pub(super) enrolled_at: Position,
    pub(super) version: Position,
    /// No object that is listed from now on has a row that this epoch or an earlier one has deleted.
    pub(super) promised: Epoch,
    /// The names that the next step may list. Any other step makes them loose.
    pub(super) announced: Vec<Name>,
    /// Where those of the last `Begin` were.
    pub(super) folder: u32,
    /// The objects that may exist and will never be listed again, and since when.
    loose: Vec<(Name, Timestamp)>,
    /// The earliest that an intent since the last step has read.
    doubted_from: Option<Timestamp>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    Begin { folder: String, ids: Vec<u64>, promised: Epoch },
    Replace(Box<Replacement>),
    Forget(Vec<Name>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Replacement {
    pub through: Position,
    pub removed: Vec<(Name, Position)>,
    /// One that is also removed keeps its contents.
    pub added: Vec<Object>,
    /// Present if theirs is new to the list.
    pub naming: Option<Naming>,
    /// Present if the leader's remains differ from the log's.
    pub expired: Option<Expired>,
    /// The objects lack rows that earlier epochs had.
    pub oldest_whole: Epoch,
    /// What they lack cannot be brought back by a recovery: deletions, truncations, or the table.
    pub final_epoch: Epoch,
    pub truncations: Option<u32>,
    pub is_dropped: bool,
}

impl ColdStream {
    fn begin(&mut self, folder: String, ids: Vec<u64>) {
        let known = self.list.folders.iter().position(|known| *known == folder);
        self.folder = known.unwrap_or(self.list.folders.len()) as u32;
        if known.is_none() {
            self.change_list(|list| list.folders.push(folder));
        }
        self.announced = ids.into_iter().map(|id| Name { folder: self.folder, id }).collect();
    }

    /// It always copies, since [`Region::holds_any`] knows a list by its address.
    fn change_list(&mut self, change: impl FnOnce(&mut List)) {
        let mut list = List::clone(&self.list);
        change(&mut list);
        self.list = Arc::new(list);
    }

    fn replace(&mut self, replacement: Replacement, at: Timestamp) {
        let Replacement { through, removed, added, naming, expired, .. } = replacement;
        if expired.is_some() || through > self.list.through {
            self.expired = expired.unwrap_or_else(|| std::mem::take(&mut self.expired));
            self.expired.based_on = self.version;
            self.doubted_from.inspect(|read_at| self.expired.doubt(*read_at));
        }
        let listed: Set<_> = added.iter().map(|object| object.name).collect();
        self.loose.extend(removed.iter().map(|(name, _)| (*name, at)));
        self.loose.retain(|(name, _)| !listed.contains(name));
        self.change_list(|list| {
            list.through = through;
            list.namings.extend(naming);
            list.objects.replace(&removed, added);
        });
    }
}

impl Tail {
    /// Up to where a stream's rows are in objects.
    pub(crate) fn cold_through(&self, stream: RelationId) -> Position {
        self.cold.get(&stream).map(|cold| cold.list.through).unwrap_or_default()
    }

    pub(crate) fn take_cold_step(
        &mut self,
        (stream, version): (RelationId, Position),
        at: Timestamp,
        step: Step,
    ) -> Result<Outcome> {
        let current = self.cold.get(&stream).map(|cold| cold.version);
        let is_gone = current.is_none() && self.dropped.contains(&stream);
        if current.unwrap_or_default() != version || is_gone || self.is_halted() {
            return Err(Code::RETRY.error("the stream's objects have changed meanwhile"));
        }
        let enrolled = || ColdStream { enrolled_at: self.applied, ..ColdStream::default() };
        let mut cold = self.cold.remove(&stream).unwrap_or_else(enrolled);
        cold.version = self.applied;
        let added = if let Step::Replace(it) = &step { &it.added[..] } else { &[] };
        let is_new = !release::replays_before(5);
        if is_new && !added.iter().any(|it| cold.announced.contains(&it.name)) {
            for after in SWEPT_AGAIN_AFTER_S.map(Duration::from_secs) {
                cold.loose.extend(cold.announced.iter().map(|name| (*name, at + after)));
            }
        }
        cold.loose.extend(cold.announced.drain(..).map(|name| (name, at)));
        match step {
            Step::Begin { folder, ids, promised } => {
                cold.promised = cold.promised.max(promised);
                cold.begin(folder, ids);
            }
            Step::Replace(replacement) => {
                self.note_what_is_gone(stream, &replacement);
                cold.replace(*replacement, at);
            }
            Step::Forget(names) => {
                let names = Set::from_iter(names);
                cold.loose.retain(|(name, since)| !names.contains(name) || is_new && *since > at);
            }
        }
        cold.doubted_from = None;
        let names = cold.list.objects.len() + cold.loose.len() + cold.announced.len();
        if names > 0 || !self.dropped.contains(&stream) {
            self.cold.insert(stream, cold);
        }
        Ok(Outcome::Saved(self.applied))
    }

    fn note_what_is_gone(&mut self, stream: RelationId, replacement: &Replacement) {
        self.intents.refuse_before(replacement.oldest_whole);
        if replacement.final_epoch > Epoch(0) {
            self.intents.finalize(stream, replacement.final_epoch);
        }
        replacement.truncations.inspect(|count| self.note_truncations(stream, *count));
        if replacement.is_dropped {
            self.drop_tables(vec![stream]);
        }
    }

    /// Notes the doubts after the first `known`. A summary that is on its way has not waited for them.
    pub(crate) fn note_cold_doubts(&mut self, known: usize) {
        for doubt in self.intents.doubts.iter().skip(known) {
            if let Some(ColdStream { doubted_from, .. }) = self.cold.get_mut(&doubt.stream) {
                *doubted_from = Some(doubted_from.unwrap_or(doubt.read_at).min(doubt.read_at));
            }
        }
    }

    /// A recovery may have buried any write from this position on. It also ends every upload.
    pub(crate) fn rewind_cold(&mut self, from: Position) {
        for cold in self.cold.values_mut() {
            cold.version = self.applied;
            cold.change_list(|list| list.objects.unpurge_from(from));
        }
    }
}

/// Objects that will never be listed again.
pub struct Sweep {
    pub urls: Vec<String>,
    /// A replica that has applied this much gives them to no further reader.
    pub position: Position,
    /// To be logged once they have been deleted.
    pub entry: Bytes,
}

impl Region {
    /// The streams that have objects, or have had.
    pub fn cold_streams(&self) -> Vec<RelationId> {
        self.contents.lock().tail.cold.keys().copied().collect()
    }

    /// A stream's list, whose objects stay while it is held. The caller holds the contents' lock.
    pub(crate) fn hold_list(&self, tail: &Tail, stream: RelationId) -> Option<Arc<List>> {
        let (list, mut held) = (&tail.cold.get(&stream)?.list, self.held_lists.lock());
        if !held.iter().any(|known| known.as_ptr() == Arc::as_ptr(list)) {
            held.retain(|known| known.strong_count() > 0);
            held.push(Arc::downgrade(list));
        }
        Some(list.clone())
    }

    pub(crate) fn cold_piece(&self, list: &Arc<List>, object: &Arc<Object>) -> ColdPiece {
        let (list, object, store) = (list.clone(), object.clone(), self.objects.clone());
        ColdPiece { list, object, store, file: None }
    }

    /// Whether a scan or a backup of this replica may still read one of these loose objects. Blocks.
    pub fn holds_any(&self, urls: &[String]) -> Result<bool> {
        let lists: Vec<_> = self.held_lists.lock().iter().filter_map(Weak::upgrade).collect();
        let urls = Set::from_iter(urls);
        for list in lists {
            if list.objects.read(|_| true)?.iter().any(|it| urls.contains(&list.url(it.name))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Some of the objects that were loose before a time, in the folders that are this cluster's own.
    pub fn sweep(
        &self,
        stream: RelationId,
        (before, now): (Timestamp, Timestamp),
        is_owned: impl Fn(&str) -> bool,
    ) -> Option<Sweep> {
        let contents = self.contents.lock();
        let ColdStream { list, loose, announced, version, .. } = contents.tail.cold.get(&stream)?;
        let is_due = |(name, since): &&(Name, Timestamp)| {
            *since < before && is_owned(&list.folders[name.folder as usize])
        };
        let (due, mut seen) = (loose.iter().filter(is_due).map(|it| it.0), Set::default());
        let names: Vec<_> = due.filter(|name| seen.insert(*name)).take(MAX_NAMES).collect();
        let is_over =
            contents.tail.dropped.contains(&stream) && loose.is_empty() && list.objects.len() == 0;
        // Names that are still announced are of an upload that has failed. Any step frees them.
        (!names.is_empty() || !announced.is_empty() || is_over).then_some(())?;
        let urls = names.iter().map(|name| list.url(*name)).collect();
        let (version, step) = (*version, Step::Forget(names));
        let entry = Entry::Cold { stream, version, at: now, step }.seal(&[]);
        Some(Sweep { urls, position: version, entry })
    }
}
