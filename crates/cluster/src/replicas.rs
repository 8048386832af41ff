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
        loop {
            tokio::time::sleep(CHECKPOINT_POLL).await;
            let due = self.meta().filter(|meta| meta.unsaved_entries() >= CHECKPOINT_EVERY_ENTRIES);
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
