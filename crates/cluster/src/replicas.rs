//! The state machines of this node's replicas: the meta group's own, and the tenant's.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::machine::StateMachine;
use tidemark_base::{GroupId, Result, Shelf, env};
use tidemark_meta::MetaMachine;
use tidemark_replication::Machines;

const CHECKPOINT_EVERY_ENTRIES: u64 = 256;
const CHECKPOINT_POLL: Duration = Duration::from_secs(5);
/// However few the entries. This replaces a checkpoint that has been damaged, in place of a scrub.
const CHECKPOINT_EVERY_POLLS: u64 = 60;

/// Whatever gives the regions and the state groups their meaning.
pub trait Tenant: Machines {
    /// Refuses a client's write to a region while this node cannot take more.
    fn admit(&self, _group: GroupId) -> Result<()> {
        Ok(())
    }

    /// The memory that this node uses.
    fn memory_bytes(&self) -> u64 {
        0
    }
}

pub(crate) struct Replicas {
    shelf: Shelf,
    meta: Mutex<Option<Arc<MetaMachine>>>,
    pub tenant: Arc<dyn Tenant>,
}

impl Replicas {
    pub fn new(shelf: Shelf, tenant: Arc<dyn Tenant>) -> Self {
        Self { shelf, meta: Mutex::default(), tenant }
    }

    pub fn meta(&self) -> Option<Arc<MetaMachine>> {
        self.meta.lock().clone()
    }

    pub async fn keep_saving_meta(self: Arc<Self>) {
        for poll in 1.. {
            tokio::time::sleep(CHECKPOINT_POLL).await;
            let due = self.meta().filter(|meta| {
                meta.unsaved_entries() >= CHECKPOINT_EVERY_ENTRIES
                    || poll % CHECKPOINT_EVERY_POLLS == 0
            });
            if let Some(meta) = due
                && let Err(error) = env::blocking(move || meta.checkpoint()).await
            {
                tracing::warn!(%error, "cannot save the meta group's checkpoint");
            }
        }
    }
}

impl Machines for Replicas {
    fn open(&self, group: GroupId) -> Result<Arc<dyn StateMachine>> {
        if group != GroupId::Meta {
            return self.tenant.open(group);
        }
        let machine = Arc::new(MetaMachine::open(self.shelf.clone())?);
        *self.meta.lock() = Some(machine.clone());
        Ok(machine)
    }

    fn lacks_checkpoint(&self, group: GroupId) -> bool {
        group != GroupId::Meta && self.tenant.lacks_checkpoint(group)
    }

    fn close(&self, group: GroupId) {
        if group != GroupId::Meta {
            return self.tenant.close(group);
        }
        let machine = self.meta.lock().take();
        machine.inspect(|machine| machine.retire());
    }

    fn set_aside(&self, group: GroupId) {
        if group != GroupId::Meta {
            return self.tenant.set_aside(group);
        }
        self.close(group);
        if let Err(error) = self.shelf.set_aside() {
            env::halt(format_args!("cannot set the meta group's checkpoint aside: {error}"));
        }
    }

    fn note_restored(&self, group: GroupId) {
        if group != GroupId::Meta {
            self.tenant.note_restored(group);
        }
    }

    fn destroy(&self, group: GroupId) {
        if group != GroupId::Meta {
            return self.tenant.destroy(group);
        }
        self.close(group);
        if let Err(error) = self.shelf.clear() {
            env::halt(format_args!("cannot delete the meta group's checkpoint: {error}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Nobody;

    impl Tenant for Nobody {}

    impl Machines for Nobody {
        fn open(&self, _: GroupId) -> Result<Arc<dyn StateMachine>> {
            unreachable!("only the meta group is opened")
        }

        fn destroy(&self, _: GroupId) {}
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_meta_replica_replaces_a_damaged_checkpoint() {
        env::simulate(<_>::default());
        let shelf = Shelf::in_memory(None);
        let replicas = Arc::new(Replicas::new(shelf.clone(), Arc::new(Nobody)));
        replicas.open(GroupId::Meta).unwrap();
        shelf.put("damaged".into()).unwrap();
        assert!(MetaMachine::open(shelf.clone()).is_err());
        _ = tokio::time::timeout(Duration::from_secs(301), replicas.keep_saving_meta()).await;
        assert!(MetaMachine::open(shelf).is_ok());
    }
}
