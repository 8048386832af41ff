//! Toy corrections, which must take effect in all their regions at one epoch, or in none.
//!
//! Intents, corrections and decisions are logged as ordinary numbered writes, and a table says what
//! each number means. Any node reads at a record of any age, and logs its decisions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{
    Decision, Epoch, Fate, GroupId, Position, RegionId, Result, Timestamp, WriteAt,
};
use tidemark_meta::{EpochRecord, OwnerReport};

use super::clients::{CATCH_UP_WITHIN, Client};
use crate::check::{self, ensure};
use crate::{one_in, pick};

/// Set in the number of an intent. As in the product, it gives an epoch nothing to read.
const INTENT_BIT: u64 = 1 << 63;

pub fn is_read(write: &u64) -> bool {
    write & INTENT_BIT == 0
}

#[derive(Clone)]
pub enum Meaning {
    Intent { deadline: Timestamp },
    Correction { intents: Vec<WriteAt>, deadline: Timestamp },
    Decision(RegionId, Decision),
}

#[derive(Clone, Default)]
pub struct Corrections(Arc<Mutex<Book>>);

#[derive(Default)]
struct Book {
    meanings: BTreeMap<u64, Meaning>,
    /// For a correction, whether each epoch that was read had it in effect.
    seen: BTreeMap<u64, BTreeMap<Epoch, bool>>,
}

impl Corrections {
    /// What an owner makes of a write in an epoch that is pinned at `now`.
    pub fn judge(&self, write: u64, now: Timestamp, report: &mut OwnerReport) {
        match self.0.lock().meanings.get(&write) {
            Some(Meaning::Correction { intents, deadline }) if now <= *deadline => {
                report.enacted.extend(intents);
            }
            Some(Meaning::Decision(region, decision)) => {
                let at = |(position, _): &(Position, Epoch)| WriteAt {
                    region: *region,
                    position: *position,
                };
                report.decided.extend(decision.enacted.iter().map(at));
            }
            _ => {}
        }
    }
}

impl Book {
    /// The fates of the intents in a replica's log.
    fn fates(&self, log: &BTreeMap<Position, u64>) -> BTreeMap<Position, Fate> {
        let mut fates = BTreeMap::new();
        for (position, write) in log {
            match self.meanings.get(write) {
                Some(&Meaning::Intent { deadline }) => {
                    _ = fates.insert(*position, Fate::Open { deadline })
                }
                Some(Meaning::Decision(_, decision)) => {
                    fates.iter_mut().for_each(|(position, fate)| fate.decide(*position, decision));
                }
                _ => {}
            }
        }
        fates
    }
}

impl Client {
    async fn log(&self, region: RegionId, meaning: Meaning) -> Result<WriteAt> {
        let mut write = self.nodes.shared.lock().new_number();
        if matches!(meaning, Meaning::Intent { .. }) {
            write |= INTENT_BIT;
        }
        self.nodes.corrections.0.lock().meanings.insert(write, meaning);
        self.save(region, write).await
    }

    pub async fn correct(&self) -> Result<()> {
        let now = self.current().await?.pinned_at;
        let deadline = Timestamp(now.0 + pick(&[200_000, 2_000_000, 60_000_000]));
        let mut intents = Vec::new();
        for region in (0..self.nodes.regions).map(RegionId) {
            intents.push(self.log(region, Meaning::Intent { deadline }).await?);
        }
        tokio::time::sleep(Duration::from_millis(pick(&[0, 0, 1500]))).await;
        let region = RegionId(fastrand::u32(..self.nodes.regions));
        self.log(region, Meaning::Correction { intents, deadline }).await.map(drop)
    }

    pub async fn decide(&self) -> Result<()> {
        let mut record = self.current().await?;
        if one_in(3) {
            let shared = self.nodes.shared.lock();
            record = fastrand::choice(shared.epochs.values()).map_or(record, Arc::clone);
        }
        self.check_corrections(&record).await?;
        let region = RegionId(fastrand::u32(..self.nodes.regions));
        self.log(region, Meaning::Decision(region, record.decision(region))).await.map(drop)
    }

    /// Compares what this node's replicas make of each correction at an epoch with the truth, and
    /// with what every other replica has made of it.
    pub async fn check_corrections(&self, record: &EpochRecord) -> Result<()> {
        let of_region = |(region, &end)| self.nodes.writes_in(RegionId(region), end);
        let pinned: Vec<_> = (0..).zip(&record.ends).flat_map(of_region).collect();
        for region in (0..self.nodes.regions).map(RegionId) {
            let (group, cut) = (GroupId::Region(region), record.cut(region));
            if self.cluster.host().status(group).is_none() {
                continue;
            }
            self.cluster.reach(group, cut.reach(), CATCH_UP_WITHIN).await?;
            let log = self.database.log(region, cut.reach())?;
            let book = &mut *self.nodes.corrections.0.lock();
            let fates = book.fates(&log);
            for (write, meaning) in &book.meanings {
                let Meaning::Correction { intents, deadline } = meaning else { continue };
                let position = intents[region.index()].position;
                let found = fates.get(&position).is_some_and(|it| it.is_in_effect(position, &cut));
                let (epoch, seen) = (record.epoch, book.seen.entry(*write).or_default());
                let is_right = match found {
                    true => pinned.contains(write) && seen.range(epoch..).all(|(_, had)| *had),
                    false => {
                        (!pinned.contains(write) || *deadline < record.pinned_at)
                            && seen.range(..=epoch).all(|(_, had)| !*had)
                    }
                };
                ensure!(
                    AllOrNothing,
                    is_right,
                    "correction {write} is {found} in {group} at {epoch}, and was {seen:?}"
                );
                seen.insert(epoch, found);
                check::note(
                    if found { "corrections in effect" } else { "corrections not in effect" },
                    epoch,
                );
            }
        }
        Ok(())
    }
}
