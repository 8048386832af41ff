//! Toy state machines, and the one true history of each group that they are checked against.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_base::machine::{Checkpoint, StateMachine};
use tidemark_base::sync_gate::SyncGate;
use tidemark_base::{GroupId, Position, Result, Shelf, codec, stable_hash};
use tidemark_replication::{Log, MemoryLog, Stored};

use crate::check::{self, ensure};
use crate::disk::Disk;
use crate::one_in;

/// A machine saves a checkpoint after about this many entries.
const CHECKPOINT_EVERY: u32 = 24;

/// For each position, the first entry that was applied there, and a hash of all so far.
type History = Vec<(Bytes, u64)>;

/// Also has the number of regions at the founding, if more can be added.
#[derive(Clone, Default)]
pub struct Histories(Arc<Mutex<BTreeMap<GroupId, History>>>, Option<u32>);

impl Histories {
    pub fn with_regions(regions: u32) -> Self {
        Self(Arc::default(), Some(regions))
    }

    fn witness(&self, group: GroupId, position: Position, entry: &Bytes, hash: u64) {
        let mut groups = self.0.lock();
        let history = groups.entry(group).or_default();
        // An added region may be founded again, until its first write.
        let is_added =
            matches!((group, self.1), (GroupId::Region(id), Some(first)) if id.0 >= first);
        if is_added && !entry.is_empty() && history.iter().all(|(entry, _)| entry.is_empty()) {
            history.truncate(position.index() - 1);
        }
        if history.len() + 1 == position.index() {
            check::note("entries", hash);
            history.push((entry.clone(), hash));
        }
        let known = history.get(position.index() - 1);
        ensure!(
            ReplicasAgree,
            known.is_some_and(|known| known.1 == hash),
            "{group} has {entry:?} at {position}, and another replica had {known:?}"
        );
    }

    /// A group's entries that are not empty, up to `end`.
    pub fn entries(&self, group: GroupId, end: Position) -> Vec<(Position, Bytes)> {
        let groups = self.0.lock();
        let history = groups.get(&group).into_iter().flatten().zip(1..=end.0);
        let filled = history.filter(|((entry, _), _)| !entry.is_empty());
        filled.map(|((entry, _), position)| (Position(position), entry.clone())).collect()
    }

    pub fn entry(&self, group: GroupId, position: Position) -> Option<Bytes> {
        Some(self.0.lock().get(&group)?.get(position.index().checked_sub(1)?)?.0.clone())
    }
}

/// What gives a toy's entries their meaning.
pub trait Contents: Default + Serialize + DeserializeOwned + Send + 'static {
    fn apply(&mut self, position: Position, entry: &Bytes) -> Bytes;
}

/// Keeps nothing, and replies with the entry.
impl Contents for () {
    fn apply(&mut self, _: Position, entry: &Bytes) -> Bytes {
        entry.clone()
    }
}

#[derive(Default, Serialize, serde::Deserialize)]
struct State<C> {
    applied: Position,
    hash: u64,
    contents: C,
}

pub struct Toy<C> {
    group: GroupId,
    histories: Histories,
    shelf: Shelf,
    log: MemoryLog,
    sync_gate: Arc<SyncGate>,
    state: Mutex<State<C>>,
    durable: Mutex<Position>,
}

impl<C: Contents> Toy<C> {
    pub fn open(group: GroupId, disk: &Disk, histories: Histories) -> Result<Arc<Self>> {
        let (shelf, log, sync_gate) = (disk.shelf(group), disk.log.clone(), Arc::default());
        let state: State<C> = shelf.get()?.map_or(Ok(State::default()), |it| codec::decode(&it))?;
        let durable = state.applied.into();
        Ok(Arc::new(Self { group, histories, shelf, log, sync_gate, state: state.into(), durable }))
    }

    pub fn read<T>(&self, look: impl FnOnce(Position, &C) -> T) -> T {
        let state = self.state.lock();
        look(state.applied, &state.contents)
    }
}

impl<C: Contents> StateMachine for Toy<C> {
    fn apply(&self, position: Position, entry: Bytes) -> Bytes {
        let (mut state, group) = (self.state.lock(), self.group);
        let last = std::mem::replace(&mut state.applied, position);
        ensure!(ReplicasAgree, position == last.next(), "{group} applies {position} after {last}");
        state.hash = stable_hash(&(state.hash ^ stable_hash(&entry)).to_le_bytes());
        self.histories.witness(group, position, &entry, state.hash);
        let reply = if entry.is_empty() { entry } else { state.contents.apply(position, &entry) };
        drop(state);
        if one_in(CHECKPOINT_EVERY) && self.checkpoint().is_ok() {
            let is_own = |it: &Stored| it.group == group && it.positions.contains(&position.0);
            let is_logged = self.log.stored().iter().any(is_own);
            ensure!(CheckpointMeetsLog, is_logged, "{group} has saved {position}, unlike its log");
        }
        reply
    }

    fn sync_gate(&self) -> Option<&Arc<SyncGate>> {
        matches!(self.group, GroupId::Region(_)).then_some(&self.sync_gate)
    }

    fn durable_position(&self) -> Position {
        *self.durable.lock()
    }

    fn checkpoint(&self) -> Result<Checkpoint> {
        let state = self.state.lock();
        self.sync_gate.pass(state.applied)?;
        let manifest = codec::encode(&*state);
        self.shelf.put(manifest.clone())?;
        *self.durable.lock() = state.applied;
        Ok(Checkpoint { position: state.applied, manifest, files: Vec::new(), hold: None })
    }

    fn restore(&self, checkpoint: Checkpoint) -> Result<()> {
        check::note("checkpoints installed", checkpoint.position);
        *self.state.lock() = codec::decode(&checkpoint.manifest)?;
        *self.durable.lock() = checkpoint.position;
        self.shelf.put(checkpoint.manifest)
    }
}
