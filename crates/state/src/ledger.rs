//! What the log has made of a partition: its committed versions, and the attempt that is pending.
//!
//! The log never says that an attempt has committed. The next attempt's `base` does: the pending
//! attempt is promoted if it is that base, and dropped if the base is the version before it.
//! A reply depends only on `Progress`, the newest two versions and the open chunks, which are all
//! in a checkpoint, so every replica gives the same one.

use std::collections::BTreeMap;
use std::slice;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Attempt, Budget, Code, Position, Reservation, Result};

use crate::changes::Header;
use crate::layer::{Layer, Origin};
use crate::merge::Merge;
use crate::version::{Version, too_old};
use crate::{Changes, Staged};

/// A version keeps its internal arrangements while it is among this many newest, so that work that
/// began at the current epoch can finish.
const WHOLE_VERSIONS: usize = if cfg!(test) { 2 } else { 8 };
/// A smaller run is kept in any case. Epochs that small may follow each other in milliseconds.
const MIN_SHED_BYTES: usize = if cfg!(test) { 1 } else { 32 << 10 };

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    pub applied: Position,
    pub committed: Attempt,
    /// The latest attempt of which an entry was accepted. It is pending, or its chunks are open.
    latest: Attempt,
}

/// The newest attempts that a replica knows of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// The newest that a later one was built on.
    pub committed: Attempt,
    /// Wholly staged on `committed`. It may have committed too.
    pub pending: Option<Attempt>,
    /// Any attempt before this is refused.
    pub highest_seen: Attempt,
}

/// What a checkpoint saves.
#[derive(Clone)]
pub struct Image {
    pub progress: Progress,
    /// The last committed version, the pending one if there is one, and perhaps history.
    pub versions: BTreeMap<Attempt, Arc<Version>>,
    /// The first chunks of the latest attempt, while the rest are to come.
    pub chunks: Vec<Bytes>,
}

impl Default for Image {
    fn default() -> Self {
        let versions = [(Attempt(0), Arc::default())].into();
        Self { progress: Progress::default(), versions, chunks: Vec::new() }
    }
}

pub struct Ledger {
    progress: Progress,
    versions: BTreeMap<Attempt, Arc<Version>>,
    chunks: Vec<Bytes>,
    chunks_charge: Reservation,
    /// Every layer and its size, oldest first, including those that only a reader still holds.
    layers: Vec<(Weak<Layer>, u64)>,
    budget: Budget,
    /// Totals since this ledger was made.
    pub logged_bytes: usize,
    pub attempts: usize,
    /// How many of them upkeep has had the chance to spill.
    pub maintained_attempts: usize,
}

impl Ledger {
    pub fn new(image: Image, budget: &Budget) -> Self {
        let Image { progress, versions, chunks } = image;
        let layers =
            crate::version::distinct_layers(versions.values()).iter().map(listing).collect();
        let chunks_charge = budget.charge(chunks.iter().map(Bytes::len).sum());
        let budget = budget.clone();
        Self {
            progress,
            versions,
            chunks,
            chunks_charge,
            layers,
            budget,
            logged_bytes: 0,
            attempts: 0,
            maintained_attempts: 0,
        }
    }

    pub fn applied(&self) -> Position {
        self.progress.applied
    }

    pub fn set_applied(&mut self, position: Position) {
        self.progress.applied = position;
    }

    pub fn image(&self) -> Image {
        let newest = self.versions.range(self.progress.committed..);
        let versions = newest.map(|(attempt, version)| (*attempt, version.clone())).collect();
        Image { progress: self.progress, versions, chunks: self.chunks.clone() }
    }

    /// The versions before the last committed one.
    pub fn history(&self) -> BTreeMap<Attempt, Arc<Version>> {
        let older = self.versions.range(..self.progress.committed);
        older.map(|(attempt, version)| (*attempt, version.clone())).collect()
    }

    /// Takes history's internal arrangements out, and returns what held them for the caller to drop.
    pub fn shed(&mut self) -> Vec<Arc<Version>> {
        let older = self.versions.values_mut().rev().skip(WHOLE_VERSIONS);
        let whole = older.filter(|version| version.has_internal());
        whole.map(|version| std::mem::replace(version, version.as_history())).collect()
    }

    pub fn committed(&self) -> (Attempt, Arc<Version>) {
        (self.progress.committed, self.versions[&self.progress.committed].clone())
    }

    pub fn tip(&self) -> Tip {
        let Progress { committed, latest, .. } = self.progress;
        let pending =
            Some(latest).filter(|latest| *latest > committed && self.versions.contains_key(latest));
        Tip { committed, pending, highest_seen: latest }
    }

    pub fn unmaintained_attempts(&self) -> usize {
        self.attempts - self.maintained_attempts
    }

    pub fn version_count(&self) -> usize {
        self.versions.len()
    }

    pub fn at(&self, attempt: Attempt) -> Result<Arc<Version>> {
        match self.versions.get(&attempt) {
            Some(version) => Ok(version.clone()),
            None if attempt == Attempt(0) => Ok(Arc::default()),
            None if attempt < self.progress.latest => Err(too_old()),
            None => {
                Err(Code::NOT_READY.error("this replica does not yet have the views at that epoch"))
            }
        }
    }

    /// All of an attempt's chunks, if this is the last and the others are here.
    pub fn ended_by(&self, header: &Header, chunk: &Bytes) -> Option<Vec<Bytes>> {
        let earlier = self.chunks.get(..header.chunk as usize)?;
        (earlier.len() + 1 >= header.chunks as usize)
            .then(|| [earlier, slice::from_ref(chunk)].concat())
    }

    /// Takes one entry, and what the chunks that it ends decode to. The reply to any but an
    /// attempt's last is `Incomplete` at best.
    pub fn stage(&mut self, header: Header, chunk: Bytes, changes: Option<Changes>) -> Staged {
        self.logged_bytes += chunk.len();
        let Tip { committed, pending, highest_seen: latest } = self.tip();
        if header.attempt < latest || header.attempt <= header.base {
            return Staged::Stale;
        }
        if pending == Some(header.attempt) {
            return if header.base == committed { Staged::Yes } else { Staged::UnknownBase };
        }
        if pending == Some(header.base) {
            self.progress.committed = header.base;
        } else if header.base != committed {
            return Staged::UnknownBase;
        } else if let Some(pending) = pending {
            self.versions.remove(&pending);
        }
        if header.attempt > latest || header.chunk == 0 {
            self.chunks.clear();
        }
        self.progress.latest = header.attempt;
        let staged = self.add_chunk(header, chunk, changes);
        self.chunks_charge.resize(self.chunks.iter().map(Bytes::len).sum());
        staged
    }

    fn add_chunk(&mut self, header: Header, chunk: Bytes, changes: Option<Changes>) -> Staged {
        if header.chunk as usize != self.chunks.len() {
            return Staged::Incomplete;
        }
        self.chunks.push(chunk);
        if self.chunks.len() < header.chunks as usize {
            return Staged::Incomplete;
        }
        self.chunks.clear();
        let Some(changes) = changes else { return Staged::Incomplete };
        let mut version = Version::clone(&self.versions[&header.base]);
        version.stacks.retain(|id, _| !changes.dropped.iter().any(|range| range.contains(id)));
        let is_large =
            |id: &_| changes.runs.get(id).is_some_and(|run| run.encoded_bytes() >= MIN_SHED_BYTES);
        version.internal = changes.internal.iter().copied().filter(is_large).collect();
        for (arrangement, run) in &changes.runs {
            let origin = if run.is_transient { Origin::Transient } else { Origin::Log };
            let layer = Layer::in_memory(run, origin, &self.budget);
            self.layers.push(listing(&layer));
            version.push(*arrangement, layer);
        }
        self.versions.insert(header.attempt, Arc::new(version));
        self.attempts += 1;
        Staged::Yes
    }

    /// Puts a merge's result in place of its inputs, in the versions that have its shadows.
    pub fn install(&mut self, merge: &Merge, output: Option<Arc<Layer>>) {
        self.layers.extend(output.as_ref().map(listing));
        for (_, version) in self.versions.range_mut(merge.since..) {
            if let Some(start) = version.locate(merge.arrangement, &merge.inputs) {
                Arc::make_mut(version).replace(
                    merge.arrangement,
                    start,
                    merge.inputs.len(),
                    output.clone(),
                );
            }
        }
    }

    /// Takes out the versions that had been replaced by `oldest`, for the caller to drop.
    pub fn expire(&mut self, oldest: Attempt) -> BTreeMap<Attempt, Arc<Version>> {
        // Looking at every layer is dear, so the dead go only when they would make the list grow.
        if self.layers.len() > self.layers.capacity() / 4 * 3 {
            self.layers.retain(|(layer, _)| layer.strong_count() > 0);
            self.layers.reserve(self.layers.len());
        }
        let reachable = self.versions.range(..=oldest.min(self.progress.committed));
        let Some(first_kept) = reachable.map(|(attempt, _)| *attempt).next_back() else {
            return BTreeMap::new();
        };
        let kept = self.versions.split_off(&first_kept);
        std::mem::replace(&mut self.versions, kept)
    }

    /// Every layer of at least this size that is alive, oldest first.
    pub fn layers(&self, min_bytes: u64) -> Vec<Arc<Layer>> {
        let large = self.layers.iter().filter(|(_, bytes)| *bytes >= min_bytes);
        large.filter_map(|(layer, _)| layer.upgrade()).collect()
    }
}

fn listing(layer: &Arc<Layer>) -> (Weak<Layer>, u64) {
    (Arc::downgrade(layer), layer.bytes)
}
