//! Where [sealed](tidemark_sealed) view state meets the store: every version is read through
//! [`layered`], and all changes are amended before they are staged.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tidemark_base::{ArrangementId, PartitionId, Result, release};
use tidemark_dataflow::{Step, forms};
use tidemark_sealed::{Layered, Policy, Sealer, Work};
use tidemark_state::{Changes, Run, StateRead};

/// The switch: the length of a period, such as `1h`. Without it an owner seals nothing, though it
/// reads and changes what others have sealed. Sealing makes views' history about a seventh of its size
/// and quicker to scan, for a third more CPU. It is off until its independent test has passed: see `journal/sealing.md`.
const SWITCH: &str = "TIDEMARK_SEAL_EVERY";

static POLICY: LazyLock<Option<Policy>> = LazyLock::new(|| {
    let unit = humantime::parse_duration(&std::env::var(SWITCH).ok()?);
    unit.inspect_err(|error| tracing::error!(%error, "{SWITCH} is ignored")).ok().map(Policy::of)
});

static SEALED_ENTRIES: AtomicU64 = AtomicU64::new(0);

/// What a version of the store stands for.
pub fn layered(stored: Arc<dyn StateRead>) -> Arc<dyn StateRead> {
    Layered::over(stored, forms)
}

/// Prepares changes that no epoch has made for staging on a version of the store.
pub fn amend(stored: &dyn StateRead, changes: &mut Changes) -> Result<()> {
    Sealer::default().amend((stored, forms), changes, None)
}

/// How many entries of view state this process has put in tiles.
pub fn sealed_entries() -> u64 {
    SEALED_ENTRIES.load(Relaxed)
}

/// Those of the partitions that this node has owned.
#[derive(Default)]
pub(crate) struct Sealers(Mutex<BTreeMap<PartitionId, Arc<Mutex<Sealer>>>>);

/// The sealing in one attempt of one partition.
pub(crate) struct Sealing {
    sealer: Arc<Mutex<Sealer>>,
    stored: Arc<dyn StateRead>,
    step: Arc<Step>,
}

impl Sealers {
    pub fn begin(
        &self,
        partition: PartitionId,
        stored: Arc<dyn StateRead>,
        step: Arc<Step>,
    ) -> Sealing {
        Sealing { sealer: self.0.lock().entry(partition).or_default().clone(), stored, step }
    }
}

impl Sealing {
    pub fn state(&self) -> Arc<dyn StateRead> {
        layered(self.stored.clone())
    }

    /// Leaves out the runs that would only be logged again.
    pub fn final_runs(
        &self,
        mut runs: BTreeMap<ArrangementId, Run>,
    ) -> BTreeMap<ArrangementId, Run> {
        let sealer = self.sealer.lock();
        runs.retain(|id, _| !sealer.is_busy_with(*id));
        runs
    }

    pub fn amend(&self, changes: &mut Changes) -> Result<()> {
        let work = POLICY.filter(|_| release::in_force() >= 6).and_then(|policy| {
            let (sealable, now) = self.step.sealable()?;
            Some(Work { policy, sealable, now: now.0 })
        });
        let mut sealer = self.sealer.lock();
        sealer.amend((&*self.stored, forms), changes, work)?;
        SEALED_ENTRIES.fetch_add(std::mem::take(&mut sealer.sealed_entries), Relaxed);
        Ok(())
    }
}
