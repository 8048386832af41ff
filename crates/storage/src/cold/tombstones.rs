//! Which objects may have deleted rows, and which tombstones a replica may therefore forget.
//!
//! Replicas purge their own segments at their own pace, but share the leader's objects. If one
//! forgot a tombstone whose rows the leader then uploaded, they would return. So the leader
//! *promises* an epoch whose deletions every later object leaves out, and no replica goes past it.

use std::sync::Arc;

use itertools::Either;
use tidemark_base::{Epoch, Position, RegionId, RelationId, Result, Set, Timestamp, WriteAt};

use super::object::{Name, Object};
use super::pages::Page;
use crate::guests::{self, guests_of};
use crate::intents::{Deleted, Tombstone, Tombstones};
use crate::tail::Tail;

/// A replica's tombstones for one stream, at one moment.
pub(crate) struct Buried {
    pub region: RegionId,
    /// For the stream's own rows, and for its guests.
    tombstones: [Option<Arc<Tombstones>>; 2],
    /// The last epoch whose tombstones it has forgotten.
    pub final_epoch: Epoch,
}

impl Buried {
    pub fn of(region: RegionId, tail: &Tail, stream: RelationId) -> Self {
        let of = |id| tail.intents.tombstones.get(&id).cloned();
        let final_epoch = tail.intents.final_epochs.get(&stream).copied().unwrap_or_default();
        Self { region, tombstones: [stream, guests_of(stream)].map(of), final_epoch }
    }

    fn all(&self) -> impl Iterator<Item = &Tombstone> {
        self.tombstones.iter().flatten().flat_map(|own| own.values().flatten())
    }

    /// The last epoch whose deleted rows no readable one has. A decision lists all that is enacted
    /// so far, so no tombstone of that epoch or an earlier one is still to come.
    pub fn ripe(&self, oldest: Timestamp) -> Epoch {
        let ripe = self.all().filter(|it| it.decided_at < oldest);
        ripe.map(|it| it.epoch).fold(self.final_epoch, Epoch::max)
    }

    /// Whether another replica may have forgotten a tombstone that is not `ripe` here.
    pub fn is_behind(&self, ripe: Epoch, promised: Epoch, enrolled_at: Position) -> bool {
        self.all().any(|it| it.epoch > ripe && (it.epoch <= promised || it.intent < enrolled_at))
    }

    pub fn deleted(&self, of_guests: bool, through: Epoch) -> Deleted {
        Deleted::by_tombstones(self.tombstones[usize::from(of_guests)].clone(), through)
    }

    /// Whether one of a page's objects may be [stale](Self::stale).
    pub fn reaches(&self, page: &Page, through: Epoch) -> bool {
        let all = &self.tombstones[usize::from(page.holds_guests)];
        all.as_ref().is_some_and(|all| reaches(self.region, all, page, through))
    }

    /// Those of some objects, in a list's order, that may have rows which were deleted by an epoch.
    pub fn stale(&self, objects: &[Arc<Object>], through: Epoch) -> Set<Name> {
        let mut stale = Set::default();
        for (of_guests, all) in [false, true].into_iter().zip(&self.tombstones) {
            for (at, own) in all.iter().flat_map(|all| all.iter()) {
                let last = last_epoch(own, through);
                stale.extend(
                    unpurged(objects, (self.region, of_guests), *at, last).map(|it| it.name),
                );
            }
        }
        stale
    }
}

fn last_epoch(tombstones: &[Tombstone], through: Epoch) -> Option<Epoch> {
    tombstones.iter().map(|it| it.epoch).filter(|it| *it <= through).max()
}

fn reaches(region: RegionId, tombstones: &Tombstones, page: &Page, through: Epoch) -> bool {
    let is_later = |own: &[Tombstone]| page.purged_through < last_epoch(own, through);
    let [first, last] = [page.first, page.last].map(|position| WriteAt { region, position });
    let may_host = |at: &WriteAt| {
        at.region != region && page.bounds.may_match(&guests::filter_of_write(*at), usize::MAX)
    };
    tombstones.range(first..=last).any(|(_, own)| is_later(own))
        || page.holds_guests && tombstones.iter().any(|(at, own)| is_later(own) && may_host(at))
}

/// The objects that may have rows of a write which an epoch has deleted.
fn unpurged(
    objects: &[Arc<Object>],
    (region, of_guests): (RegionId, bool),
    at: WriteAt,
    epoch: Option<Epoch>,
) -> impl Iterator<Item = &Arc<Object>> {
    let (own, guests) = objects.split_at(objects.partition_point(|it| !it.holds_guests));
    let own = if of_guests { guests } else { own };
    let holders = if at.region == region {
        let from = own.partition_point(|it| it.last < at.position);
        Either::Left(own[from..].iter().take_while(move |it| it.first <= at.position))
    } else {
        let filter = guests::filter_of_write(at);
        Either::Right(own.iter().filter(move |it| it.bounds.may_match(&filter, usize::MAX)))
    };
    holders.filter(move |object| object.purged_through < epoch)
}

/// What keeps a replica from forgetting some of a table's tombstones.
pub(crate) struct Restraint {
    table: (RegionId, bool),
    /// At least those that the tombstones reach.
    objects: Vec<Arc<Object>>,
    promised: Epoch,
}

impl Tail {
    /// The work of making it, which blocks and needs no lock.
    pub(crate) fn restraint(
        &self,
        region: RegionId,
        table: RelationId,
    ) -> Option<impl FnOnce(&Tombstones) -> Result<Restraint> + use<>> {
        let host = guests::host_of(table);
        let cold = self.cold.get(&host.unwrap_or(table))?;
        let (list, promised, of_guests) = (cold.list.clone(), cold.promised, host.is_some());
        Some(move |tombstones: &Tombstones| {
            let objects = list.objects.read(|page| {
                page.holds_guests == of_guests && reaches(region, tombstones, page, Epoch(u64::MAX))
            })?;
            Ok(Restraint { table: (region, of_guests), objects, promised })
        })
    }
}

impl Restraint {
    /// A time, no later than `oldest`, before which only promised epochs were decided.
    pub fn horizon(&self, tombstones: &Tombstones, oldest: Timestamp) -> Timestamp {
        let later = tombstones.values().flatten().filter(|it| it.epoch > self.promised);
        later.map(|it| it.decided_at).fold(oldest, Timestamp::min)
    }

    /// Whether an object may have the rows of one of a write's tombstones from before that time.
    pub fn keeps(&self, at: WriteAt, own: &[Tombstone], before: Timestamp) -> bool {
        let last = own.iter().filter(|it| it.decided_at < before).map(|it| it.epoch).max();
        unpurged(&self.objects, self.table, at, last).next().is_some()
    }
}
