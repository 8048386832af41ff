//! Choosing what every group keeps, and returning the keyed tables to that.
//!
//! A group *covers* an epoch if its log has all that the epoch took from it or gave it. The newest
//! epoch that all cover is the *common* one. Of the later writes, those stay that pass `sifting`. A
//! table is *stuck* if some group can no longer tell or take back its later changes. It then stays
//! as each survivor has it, and the operator is told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Attempt, Code, Epoch, GroupId, PartitionId, Position, RegionId, RelationId, Result, env,
};
use tidemark_catalog::{Catalog, Kind, Relation};
use tidemark_cluster::{median_time, requests};
use tidemark_dataflow::codec::partition_of;
use tidemark_dataflow::join_keyed_row;
use tidemark_meta::{EpochRecord, RecoveryPlan, Staged};
use tidemark_state::Tip;
use tidemark_storage::Salvage;

use super::keyed::{Look, TakeBack};
use super::later::{Later, Span};
use super::sifting::{Sifted, Sighting, Sightings, questions};
use super::survey::{Known, Survey};
use crate::Node;
use crate::replicas::{Machine, Replica};

/// Epoch records are fetched this many at a time, from the newest back.
pub(super) const PAGE_EPOCHS: u64 = 128;
const LOOKS_AT_ONCE: usize = 32;

#[derive(Serialize, Deserialize)]
struct Examine;

#[derive(Serialize, Deserialize)]
enum Finding {
    Region(RegionId, Salvage),
    State(PartitionId, Tip, Position),
}

requests! {
    Examine => Vec<Finding>, 533, Bulk;
}

struct Survivors {
    /// What each member that answers says, the leader first.
    regions: Vec<Vec<Salvage>>,
    partitions: Vec<Partition>,
}

/// A partition as its leader has it.
struct Partition {
    tip: Tip,
    /// How far its log is committed.
    committed: Position,
    /// An epoch's record names the pending version.
    is_pending_named: bool,
}

impl Partition {
    fn can_build_on(&self, version: Attempt) -> bool {
        version == self.tip.committed || Some(version) == self.tip.pending
    }

    fn has(&self, version: Attempt) -> bool {
        version <= self.tip.committed || self.can_build_on(version)
    }

    /// An attempt's entries may have been logged again later, in a part of the log that is lost.
    fn staged(&self, version: Attempt) -> Staged {
        Staged { version, position: self.committed }
    }
}

impl Survivors {
    fn cover(&self, record: &EpochRecord) -> bool {
        let is_whole = |(region, own): (u32, &Vec<Salvage>)| {
            own[0].whole_through.is_none_or(|end| record.cut(RegionId(region)).reach() <= end)
        };
        self.have_versions_of(record) && (0..).zip(&self.regions).all(is_whole)
    }

    fn have_versions_of(&self, record: &EpochRecord) -> bool {
        self.partitions.iter().zip(&record.staged).all(|(own, staged)| own.has(staged.version))
    }

    fn note_named_versions(&mut self, record: &EpochRecord) {
        for (own, staged) in self.partitions.iter_mut().zip(&record.staged) {
            own.is_pending_named |= own.tip.pending == Some(staged.version);
        }
    }

    /// Where each region's next pin can start, at the earliest, after an epoch.
    fn ends_after(&self, record: &EpochRecord) -> Vec<Position> {
        let end = |(own, end): (&Vec<Salvage>, &Position)| {
            own.iter().map(|it| it.flushed).fold(*end, Position::max)
        };
        self.regions.iter().zip(&record.ends).map(end).collect()
    }

    /// Whether some group shows that a later epoch has committed.
    fn are_past(&self, record: &EpochRecord) -> bool {
        let is_past = |(own, staged): (&Partition, &Staged)| own.tip.committed > staged.version;
        self.ends_after(record) != record.ends
            || self.partitions.iter().zip(&record.staged).any(is_past)
    }

    fn stuck_after(&self, record: &EpochRecord) -> BTreeSet<RelationId> {
        let ends = self.regions.iter().zip(&record.ends);
        let replicas = ends.flat_map(|(own, end)| own.iter().map(move |it| (it, *end)));
        replicas.flat_map(|(replica, end)| replica.stuck_after(record.epoch, end)).collect()
    }
}

fn tables(catalog: &Catalog) -> impl Iterator<Item = &Arc<Relation>> {
    catalog.live().filter(|relation| !relation.is_view())
}

/// The tables and views that have been created, widened, truncated or dropped between two catalogs.
fn redefined(earlier: &Catalog, catalog: &Catalog) -> BTreeSet<String> {
    let shapes = |catalog: &Catalog| {
        let shape = |it: &Arc<Relation>| (it.id, it.name.clone(), it.columns.len(), it.truncations);
        BTreeSet::from_iter(catalog.live().map(shape))
    };
    (&shapes(earlier) ^ &shapes(catalog)).into_iter().map(|(_, name, ..)| name).collect()
}

fn examine(replica: &Replica) -> Option<Finding> {
    // Upkeep that began before the halt is over once this is free.
    let _is_open = replica.life.is_open.lock();
    match &replica.machine {
        Machine::Region(id, region) => Some(Finding::Region(*id, region.salvage())),
        Machine::State(..) => None,
    }
}

impl Node {
    pub(super) fn serve_planning(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, _: Examine| node.examine());
    }

    async fn examine(self: Arc<Self>) -> Result<Vec<Finding>> {
        let (host, replicas) = (self.cluster()?.host(), self.replicas.all());
        let mut findings = Vec::new();
        for (group, replica) in &replicas {
            if let Machine::State(id, store) = &replica.machine {
                let (tip, extent) = (store.tip(), host.extent(*group).await);
                findings.extend(extent.map(|extent| Finding::State(*id, tip, extent.trusted)));
            }
        }
        let regions = move || Vec::from_iter(replicas.iter().filter_map(|(_, it)| examine(it)));
        findings.extend(env::blocking(regions).await);
        Ok(findings)
    }

    async fn survivors(&self, survey: &Survey) -> Result<Survivors> {
        let ask = |&node| async move { self.net.call(node, Examine).await.map(|it| (node, it)) };
        let (mut regions, mut partitions) = (BTreeMap::new(), BTreeMap::new());
        for (node, findings) in try_join_all(Vec::from_iter(survey.nodes.keys().map(ask))).await? {
            for finding in findings {
                match finding {
                    Finding::Region(id, salvage) => drop(regions.insert((id, node), salvage)),
                    Finding::State(id, tip, at) => drop(partitions.insert((id, node), (tip, at))),
                }
            }
        }
        let moved = |group| Code::RETRY.error(format!("the leader of {group} has changed"));
        let region = |id| {
            let (group, best) = (GroupId::Region(id), survey.best(GroupId::Region(id)));
            let leader = regions.remove(&(id, best.node)).filter(|it| it.is_halted);
            let others = best.members.iter().filter_map(|node| regions.remove(&(id, *node)));
            Ok([leader.ok_or_else(|| moved(group))?].into_iter().chain(others).collect())
        };
        let partition = |id| {
            let group = GroupId::State(id);
            let found = partitions.remove(&(id, survey.best(group).node));
            let (tip, committed) = found.ok_or_else(|| moved(group))?;
            Ok(Partition { tip, committed, is_pending_named: false })
        };
        let topology = self.cluster()?.topology();
        Ok(Survivors {
            regions: topology.region_ids().map(region).collect::<Result<_>>()?,
            partitions: topology.partition_ids().map(partition).collect::<Result<_>>()?,
        })
    }

    /// The newest epoch that the survivors cover, if there is one. Also returns the first attempt
    /// from which on every listed record has been looked at.
    async fn common_epoch(
        &self,
        survivors: &mut Survivors,
        newest: &Arc<EpochRecord>,
        current: Epoch,
    ) -> Result<(Option<Arc<EpochRecord>>, Attempt)> {
        let (mut page, mut end, mut since) = (vec![newest.clone()], Some(current), newest.attempt);
        while !page.is_empty() {
            for record in page.into_iter().rev() {
                survivors.note_named_versions(&record);
                since = record.attempt;
                if survivors.cover(&record) {
                    return Ok((Some(record), since));
                }
            }
            let Some(last) = end else { break };
            let first = Epoch(last.0.saturating_sub(PAGE_EPOCHS - 1));
            page = self.cluster()?.listed_epochs(first..=last, true).await?;
            end = first.0.checked_sub(1).map(Epoch);
        }
        Ok((None, since))
    }

    /// Compares the halted groups, and stages what the partitions take back.
    pub(super) async fn plan_recovery(
        &self,
        survey: &Survey,
        (newest, catalog): Known,
    ) -> Result<RecoveryPlan> {
        let cluster = self.cluster()?;
        let (current, mut survivors) =
            (cluster.current().await?.record.clone(), self.survivors(survey).await?);
        let (common, since) = self.common_epoch(&mut survivors, &newest, current.epoch).await?;
        let mut stuck = match &common {
            Some(common) => survivors.stuck_after(common),
            None => tables(&catalog).map(|table| table.id).collect(),
        };
        let (is_covered, kept) = (common.is_some(), common.unwrap_or_else(|| newest.clone()));
        let is_keyed = |table: &&Arc<Relation>| matches!(table.kind, Kind::Keyed { .. });
        let keyed: BTreeSet<_> = tables(&catalog).filter(is_keyed).map(|it| it.id).collect();

        // A lost column's values can be left out of the tail, but not out of segments.
        let replicas = || survivors.regions.iter().flatten();
        let narrower = |(id, width): (&RelationId, &usize)| {
            Some((*id, catalog.get(*id).ok()?.columns.len())).filter(|(_, own)| own < width)
        };
        let widths = replicas().flat_map(|it| &it.widths).filter_map(narrower).collect();
        stuck.extend(
            replicas().flat_map(|it| &it.flushed_widths).filter_map(narrower).map(|it| it.0),
        );

        let whole_through = survivors.regions.iter().map(|own| own[0].whole_through).collect();
        let span = Span { common: &kept, current: current.epoch, newest: &newest, whole_through };
        let later = self.later(survey, &span, (&catalog, &keyed)).await?;
        stuck.extend(&later.stuck);
        let returning = &keyed - &stuck;
        let sightings = match self.look(survey, &survivors, &later, (&span, &returning)).await {
            Err(error) if error.code == Code::EPOCH_TOO_OLD => {
                stuck.extend(&keyed);
                Sightings::new()
            }
            sightings => sightings?,
        };

        // A truncation stays, so its rows must not be pinned again, and neither are those among them.
        let mut ends = survivors.ends_after(&newest);
        for truncation in tables(&catalog).filter_map(|table| table.truncated.as_ref()) {
            for (end, cut) in ends.iter_mut().zip(&truncation.ends).filter(|it| *it.0 < *it.1) {
                *end = *cut;
                stuck.extend(&keyed);
            }
        }

        // A pending version is given up only if it is known not to have committed.
        let has_lost_commits = survivors.are_past(&newest);
        let has_failed = |attempt| match attempt > newest.attempt {
            true => !has_lost_commits,
            false => (since..=current.attempt).contains(&attempt),
        };
        let latest = |own: &Partition| match own.tip.pending {
            Some(pending) if own.is_pending_named || !has_failed(pending) => pending,
            _ => own.tip.committed,
        };
        let base = |(own, staged): (&Partition, &Staged)| {
            let is_enough = stuck.is_disjoint(&keyed) && own.can_build_on(staged.version);
            own.staged(if is_enough { staged.version } else { latest(own) })
        };
        let mut staged: Vec<_> = survivors.partitions.iter().zip(&kept.staged).map(base).collect();
        let seen = survivors.partitions.iter().map(|own| own.tip.highest_seen);
        let attempt = seen.fold(newest.attempt, Attempt::max).next_era();
        let sifted = Sifted::of(&later.writes, kept.epoch, &stuck, &sightings);
        let (returning, count) = (&keyed - &stuck, staged.len() as u32);
        let take_back = |(partition, (base, earlier)): (u32, (&Staged, &Staged))| TakeBack {
            partition: PartitionId(partition),
            base: base.version,
            earlier: earlier.version,
            attempt,
            returning: returning.clone(),
            emptied: &sifted.emptied & &returning,
            rows: BTreeMap::new(),
        };
        let mut requests =
            Vec::from_iter((0..).zip(staged.iter().zip(&kept.staged)).map(take_back));
        let mut unordered = BTreeSet::new();
        for ((table, key), edit, is_sure) in sifted.last_edits(newest.epoch, &sightings) {
            unordered.extend(returning.get(table).filter(|_| !is_sure).copied());
            let (index, epoch) = (partition_of(key, count).index(), edit.write.epoch);
            if returning.contains(table)
                || !survivors.partitions[index].has(later.versions[&epoch][index].version)
            {
                let value = edit.rest.map(|rest| join_keyed_row(rest, epoch));
                requests[index].rows.entry(*table).or_default().insert(key.clone(), value);
            }
        }
        requests.retain(|request| !request.changes_nothing());
        let call = |request: TakeBack| async move {
            let (id, leader) = (request.partition, survey.best(GroupId::State(request.partition)));
            self.net.call(leader.node, request).await.map(|staged| (id, staged))
        };
        for (id, new) in try_join_all(Vec::from_iter(requests.into_iter().map(call))).await? {
            staged[id.index()] = new;
        }
        let intents =
            sifted.standing.iter().flat_map(|it| it.intents.iter().map(|at| (*at, it.epoch)));
        let spared = BTreeMap::from_iter(intents.filter(|(at, _)| !span.is_lost(at)));
        let enacted =
            spared.iter().chain(&later.enacted).map(|(at, epoch)| (*at, *epoch)).collect();

        stuck.retain(|table| catalog.get(*table).is_ok());
        let dropped = replicas().flat_map(|it| &it.dropped).filter(|id| catalog.get(**id).is_ok());
        let is_whole = is_covered
            && [kept.epoch, newest.epoch] == [current.epoch; 2]
            && !has_lost_commits
            && stuck.is_empty();
        let earlier = match kept.catalog == catalog.version {
            true => catalog.clone(),
            false => cluster.catalog_at(kept.catalog).await?,
        };
        let mut redefined = redefined(&earlier, &catalog);
        redefined
            .extend(dropped.clone().filter_map(|id| Some(catalog.get(*id).ok()?.name.clone())));
        Ok(RecoveryPlan {
            epoch: replicas().map(|it| it.resumed_at).fold(newest.epoch, Epoch::max).next_era(),
            attempt: attempt.next(),
            redefined,
            now: median_time(survey.clocks.iter().copied()).unwrap_or_default(),
            dropped: dropped.copied().collect(),
            rebuilds_views: !is_whole || catalog.is_restoring(),
            rejected: later.rejected.clone(),
            enacted,
            spared: spared.into_keys().collect(),
            revoked: sifted.fallen.iter().map(|write| write.at).collect(),
            revoked_in: sifted.fallen.iter().flat_map(|write| &write.tables).copied().collect(),
            kept,
            newest,
            catalog,
            ends,
            staged,
            stuck,
            unordered,
            widths,
        })
    }

    /// Asks the partitions what sifting must know of the `returning` tables. Fails with `72000` if
    /// one has let the common epoch's version go.
    async fn look(
        &self,
        survey: &Survey,
        Survivors { partitions, .. }: &Survivors,
        later: &Later,
        (span, returning): (&Span<'_>, &BTreeSet<RelationId>),
    ) -> Result<Sightings> {
        let mut asked = BTreeMap::<_, Vec<Vec<u8>>>::new();
        let count = partitions.len().min(span.common.staged.len()) as u32;
        for partition in (0..count).map(PartitionId) {
            asked.extend(returning.first().map(|id| ((partition, *id, span.common.epoch), vec![])));
        }
        for ((table, key), epoch) in questions(&later.writes, span.newest.epoch) {
            if returning.contains(table) {
                asked
                    .entry((partition_of(key, count), *table, epoch))
                    .or_default()
                    .push(key.clone());
            }
        }
        let look = |((partition, table, epoch), keys): ((PartitionId, _, Epoch), Vec<Vec<u8>>)| async move {
            let version = |(_, staged): (_, &Vec<Staged>)| staged[partition.index()].version;
            let first = later.versions.range(..=epoch).next_back().map(version);
            let last = later.versions.range(epoch..).next().map(version);
            let seen = match first.zip(last).filter(|it| partitions[partition.index()].has(it.1)) {
                Some((first, last)) => {
                    let look = Look { partition, table, keys: keys.clone(), epoch, first, last };
                    self.net.call(survey.best(GroupId::State(partition)).node, look).await?
                }
                None => vec![Sighting::Unknown; keys.len()],
            };
            Result::<_>::Ok(keys.into_iter().map(move |key| ((table, key), epoch)).zip(seen))
        };
        let looks = stream::iter(Vec::from_iter(asked.into_iter().map(look)));
        let answers: Vec<_> = looks.buffer_unordered(LOOKS_AT_ONCE).try_collect().await?;
        Ok(answers.into_iter().flatten().collect())
    }
}
