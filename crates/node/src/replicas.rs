//! This node's replicas of regions and of view state, and their folders.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::{Mutex, RwLock};
use tidemark_base::machine::StateMachine;
use tidemark_base::{Budget, Code, Error, GroupId, PartitionId, RegionId, Result, env, fs};
use tidemark_cluster::Tenant;
use tidemark_replication::Machines;
use tidemark_state::Store;
use tidemark_storage::Region;

use crate::memory::{Budgets, resident_bytes};

pub(crate) struct Replicas {
    dir: PathBuf,
    tails: Budget,
    state: Budget,
    unsynced: Budget,
    open: RwLock<BTreeMap<GroupId, Replica>>,
}

#[derive(Clone)]
pub(crate) struct Replica {
    pub machine: Machine,
    pub life: Arc<Life>,
}

/// What is known of a replica from when it is opened. One that takes its place starts afresh.
pub(crate) struct Life {
    /// Locked during upkeep. False once the replica is closed, and must write no more files.
    pub is_open: Mutex<bool>,
    /// Damage has been reported since the last clean scrub.
    pub is_damaged: AtomicBool,
    /// It may be about to be discarded.
    pub is_leaving: AtomicBool,
}

impl Replica {
    fn new(machine: Machine) -> Self {
        let life =
            Life { is_open: true.into(), is_damaged: false.into(), is_leaving: false.into() };
        Self { machine, life: Arc::new(life) }
    }

    /// Has this replica repaired if an error shows that it is damaged.
    pub fn watch_for_damage<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|error| self.note_damage(error))
    }

    pub fn note_damage(&self, error: &Error) {
        // One that has moved away has lost its files, which is no damage. One that is locked is open.
        if error.code == Code::CORRUPTED
            && !self.life.is_damaged.swap(true, SeqCst)
            && self.life.is_open.try_lock().is_none_or(|is_open| *is_open)
        {
            tracing::error!(%error, "a replica is damaged, and is rebuilt once the others are sound");
        }
    }
}

#[derive(Clone)]
pub(crate) enum Machine {
    Region(RegionId, Arc<Region>),
    State(PartitionId, Arc<Store>),
}

fn absent(group: GroupId) -> Error {
    Code::RETRY.error(format!("this node has no replica of {group}"))
}

impl Replicas {
    pub fn new(dir: PathBuf, budgets: &Budgets) -> Self {
        let (tails, state) = (budgets.tails.clone(), budgets.state.clone());
        Self { dir, tails, state, unsynced: budgets.unsynced.clone(), open: RwLock::default() }
    }

    pub fn all(&self) -> Vec<(GroupId, Replica)> {
        self.open.read().iter().map(|(group, replica)| (*group, replica.clone())).collect()
    }

    pub fn get(&self, group: GroupId) -> Option<Replica> {
        self.open.read().get(&group).cloned()
    }

    pub fn machine(&self, group: GroupId) -> Option<Machine> {
        self.get(group).map(|replica| replica.machine)
    }

    pub fn is_damaged(&self, group: GroupId) -> bool {
        self.get(group).is_some_and(|replica| replica.life.is_damaged.load(SeqCst))
    }

    /// Has a group's replica repaired if an error shows that it is damaged.
    pub fn watch_for_damage<T>(&self, group: GroupId, outcome: Result<T>) -> Result<T> {
        match self.get(group) {
            Some(replica) => replica.watch_for_damage(outcome),
            None => outcome,
        }
    }

    pub fn region(&self, id: RegionId) -> Result<Arc<Region>> {
        match self.machine(GroupId::Region(id)) {
            Some(Machine::Region(_, region)) => Ok(region),
            _ => Err(absent(GroupId::Region(id))),
        }
    }

    pub fn store(&self, id: PartitionId) -> Result<Arc<Store>> {
        match self.machine(GroupId::State(id)) {
            Some(Machine::State(_, store)) => Ok(store),
            _ => Err(absent(GroupId::State(id))),
        }
    }

    /// Each life of a replica has a folder of its own inside the group's, so that a scan that
    /// outlives one can never read or delete a file of the next.
    fn folder(&self, group: GroupId) -> io::Result<PathBuf> {
        let parent = self.dir.join(group.to_string());
        fs::create_dir(&parent)?;
        for entry in std::fs::read_dir(&parent)? {
            let path = entry?.path();
            if path.is_dir() {
                return Ok(path);
            }
        }
        let folder = parent.join(format!("{:08x}", env::random() as u32));
        fs::create_dir(&folder)?;
        Ok(folder)
    }

    fn close(&self, group: GroupId) {
        let replica = self.open.write().remove(&group);
        if let Some(replica) = replica {
            *replica.life.is_open.lock() = false;
        }
    }
}

/// Renames first, so that a crash cannot leave half a replica in place.
fn delete(folder: &Path) -> io::Result<()> {
    let doomed = folder.with_added_extension("deleted");
    let remove = || if doomed.exists() { std::fs::remove_dir_all(&doomed) } else { Ok(()) };
    remove()?;
    if folder.exists() {
        std::fs::rename(folder, &doomed)?;
        fs::sync_parent(folder)?;
    }
    remove()
}

impl Machines for Replicas {
    fn open(&self, group: GroupId) -> Result<Arc<dyn StateMachine>> {
        self.close(group);
        let folder = self.folder(group)?;
        let (machine, opened): (_, Arc<dyn StateMachine>) = match group {
            GroupId::Region(id) => {
                let region = Arc::new(Region::open(&folder, id, self.tails.clone())?);
                (Machine::Region(id, region.clone()), region)
            }
            GroupId::State(id) => {
                let store = Store::open(&folder, self.state.clone())?;
                let store = Arc::new(store.with_unsynced_budget(self.unsynced.clone()));
                (Machine::State(id, store.clone()), store)
            }
            GroupId::Meta => return Err(Error::internal("the meta group is the cluster's own")),
        };
        self.open.write().insert(group, Replica::new(machine));
        Ok(opened)
    }

    fn destroy(&self, group: GroupId) {
        self.close(group);
        if let Err(error) = delete(&self.dir.join(group.to_string())) {
            env::halt(format_args!("cannot delete the replica of {group}: {error}"));
        }
    }
}

impl Tenant for Replicas {
    fn admit(&self, group: GroupId) -> Result<()> {
        match self.machine(group) {
            Some(Machine::Region(_, region)) if region.is_over_budget() => {
                Err(Code::RETRY.error("writes are arriving faster than they can be flushed"))
            }
            _ => Ok(()),
        }
    }

    fn memory_bytes(&self) -> u64 {
        resident_bytes()
    }
}
