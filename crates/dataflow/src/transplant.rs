//! Taking cohorts' state out of a partition as it is stored, and putting it into another cluster's.
//!
//! It arrives in an ordinary epoch, so it is replicated and committed like any other change. No task
//! touches it meanwhile, because its cohorts are not yet in the catalog.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Parcel, PartitionId, Result};
use tidemark_catalog::Catalog;
use tidemark_state::{Run, RunBuilder, StateRead};

use crate::Step;
use crate::codec::malformed;
use crate::mail::{Inbox, Outbox, Port};
use crate::plan::{TABLE_BIT, cohort_of};

/// The arrangements that hold a catalog's cohorts. Fails if this version has given some up.
pub fn arrangements(catalog: &Catalog, state: &dyn StateRead) -> Result<Vec<ArrangementId>> {
    let mut all = state.arrangements()?;
    all.retain(|id| id.0 < TABLE_BIT && catalog.cohorts.contains_key(&cohort_of(*id)));
    Ok(all)
}

/// Some keys and values of one partition.
#[derive(Serialize, Deserialize)]
pub struct Transplant {
    pub partition: PartitionId,
    pub entries: Vec<(ArrangementId, Bytes, Bytes)>,
}

impl Transplant {
    pub fn parcels(&self, step: &Step) -> Vec<Parcel> {
        let mut outbox = Outbox::new(step.partitions);
        for (arrangement, key, value) in &self.entries {
            let key = [&arrangement.0.to_be_bytes(), &key[..]].concat();
            outbox.post(Port::Transplants.into(), self.partition, &key, |bytes| {
                bytes.extend_from_slice(value)
            });
        }
        outbox.take_all()
    }
}

/// The state that has been sent to a partition in this epoch.
pub(crate) fn receive(inbox: &mut Inbox) -> Result<BTreeMap<ArrangementId, Run>> {
    let letters = inbox.take(Port::Transplants.into());
    let mut letters = letters.open()?;
    letters.sort_unstable();
    letters.dedup_by_key(|(key, _)| *key);
    let mut runs = BTreeMap::<_, RunBuilder>::new();
    for (key, value) in letters {
        let (arrangement, key) = key.split_first_chunk().ok_or_else(malformed)?;
        let run = runs.entry(ArrangementId(u64::from_be_bytes(*arrangement))).or_default();
        run.push(key, Some(value));
    }
    Ok(runs.into_iter().map(|(id, run)| (id, run.finish())).collect())
}
