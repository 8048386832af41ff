//! Choosing what every group keeps, and returning the keyed tables to that.
//!
//! A group *covers* an epoch if its log has all that the epoch took from it or gave it. The newest
//! epoch that all cover is the *common* one. Of the later writes, those stay that pass `sifting`. A
//! table is *stuck* if some group can no longer tell or take back its later changes. It then stays
//! as each survivor has it.
//!
//! Nothing tells what a lost write had changed. So every table is fenced in which a later write did
//! more than add rows to a stream, and so is every stuck one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Attempt, Code, Epoch, GroupId, NodeId, PartitionId, Position, RegionId, RelationId, Result, env,
};
use tidemark_catalog::{Catalog, Kind, Relation};
use tidemark_cluster::requests;
use tidemark_dataflow::codec::partition_of;
use tidemark_dataflow::join_keyed_row;
use tidemark_meta::{EpochRecord, RecoveryPlan, Staged};
use tidemark_state::Tip;
use tidemark_storage::Salvage;

use super::keyed::{AskLayouts, HasVersion, TakeBack};
use super::later::{Span, Tables};
use super::sifting::Sifted;
use super::survey::{Known, Survey};
use crate::Recoverer;
use tidemark_node::replicas::{Machine, Replica};

/// Epoch records are fetched this many at a time, from the newest back.
pub(crate) const PAGE_EPOCHS: u64 = 128;

#[derive(Serialize, Deserialize)]
struct Examine;

#[derive(Serialize, Deserialize)]
enum Finding {
    Region(RegionId, Box<Salvage>),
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
        self.partitions
            .iter()
            .zip(record.staged_in_use())
            .all(|(own, staged)| own.has(staged.version))
    }

    fn note_named_versions(&mut self, record: &EpochRecord) {
        for (own, staged) in self.partitions.iter_mut().zip(&record.staged) {
            own.is_pending_named |= own.tip.pending == Some(staged.version);
        }
    }

    /// Whether some group shows that a later epoch has committed.
    fn are_past(&self, record: &EpochRecord) -> bool {
        let is_past = |(own, staged): (&Partition, &Staged)| own.tip.committed > staged.version;
        let has_seen_more = |(own, end): (&Vec<Salvage>, &Position)| {
            own[0].accepted > *end
                || own[0].follows > record.epoch
                || own.iter().any(|it| it.flushed > *end)
        };
        self.regions.iter().zip(&record.ends).any(has_seen_more)
            || self.partitions.iter().zip(record.staged_in_use()).any(is_past)
    }

    fn replicas(&self) -> impl Iterator<Item = &Salvage> + Clone {
        self.regions.iter().flatten()
    }

    /// Whether a table was created after a catalog, and not dropped again.
    fn is_lost(&self, catalog: &Catalog, id: RelationId) -> bool {
        catalog.get(id).is_err()
            && !catalog.was_dropped(id)
            && !self.replicas().any(|it| it.dropped.contains(&id))
    }

    /// The tables that the regions alone show to rest on what may be lost.
    fn doubted_after(&self, common: Epoch, catalog: &Catalog) -> BTreeSet<RelationId> {
        let mut doubted = BTreeSet::new();
        for Salvage { misses, companions, truncations, altered_in, .. } in self.replicas() {
            doubted.extend(altered_in.iter().filter(|it| *it.1 > catalog.version).map(|it| it.0));
            doubted.extend(misses.iter().filter(|it| *it.1 > common).map(|it| it.0));
            // The newest may have been dropped again, and hide an older one that is lost.
            let is_later = |id: RelationId| catalog.get(id).is_err() && !catalog.was_dropped(id);
            doubted.extend(companions.iter().filter(|it| is_later(*it.1)).map(|it| it.0));
            let lacks = |id, count| catalog.get(id).is_ok_and(|it| it.truncations < count);
            doubted.extend(truncations.iter().filter(|it| lacks(*it.0, *it.1)).map(|it| it.0));
        }
        doubted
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
        let shape = |it: &Arc<Relation>| {
            (it.id, it.name.clone(), (it.columns.len(), it.schema_version), it.truncations)
        };
        BTreeSet::from_iter(catalog.live().map(shape))
    };
    (&shapes(earlier) ^ &shapes(catalog)).into_iter().map(|(_, name, ..)| name).collect()
}

fn examine(replica: &Replica) -> Option<Finding> {
    // Upkeep that began before the halt is over once this is free.
    let _is_open = replica.life.is_open.lock();
    match &replica.machine {
        Machine::Region(id, region) => Some(Finding::Region(*id, region.salvage().into())),
        Machine::State(..) => None,
    }
}

impl Recoverer {
    pub(crate) fn serve_planning(self: &Arc<Self>) {
        self.node.net().serve_with(self, |own, _, _: Examine| own.examine());
    }

    async fn examine(self: Arc<Self>) -> Result<Vec<Finding>> {
        let (host, replicas) = (self.node.cluster()?.host(), self.node.replicas.all());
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
        let ask =
            |&node| async move { self.node.net().call(node, Examine).await.map(|it| (node, it)) };
        let (mut regions, mut partitions) = (BTreeMap::new(), BTreeMap::new());
        for (node, findings) in try_join_all(Vec::from_iter(survey.nodes.keys().map(ask))).await? {
            for finding in findings {
                match finding {
                    Finding::Region(id, salvage) => drop(regions.insert((id, node), *salvage)),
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
        let topology = self.node.cluster()?.topology();
        let founded = topology.partitions.max(topology.growth.founded_partitions);
        Ok(Survivors {
            regions: topology.region_ids().map(region).collect::<Result<_>>()?,
            partitions: (0..founded).map(PartitionId).map(partition).collect::<Result<_>>()?,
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
            page = self.node.cluster()?.listed_epochs(first..=last, true).await?;
            end = first.0.checked_sub(1).map(Epoch);
        }
        Ok((None, since))
    }

    /// Compares the halted groups, and stages what the partitions take back.
    pub(crate) async fn plan_recovery(
        &self,
        survey: &Survey,
        (newest, catalog): Known,
    ) -> Result<RecoveryPlan> {
        let cluster = self.node.cluster()?;
        // Regions that were added after an epoch are empty in it.
        let widened = |mut record: Arc<EpochRecord>| {
            Arc::make_mut(&mut record).set_regions(&cluster.topology());
            record
        };
        let newest = widened(newest);
        let (current, mut survivors) =
            (cluster.current().await?.record.clone(), self.survivors(survey).await?);
        let (common, since) = self.common_epoch(&mut survivors, &newest, current.epoch).await?;
        let common = common.map(widened);
        let mut stuck = match &common {
            Some(common) => survivors.stuck_after(common),
            None => tables(&catalog).map(|table| table.id).collect(),
        };
        let (is_covered, mut kept) = (common.is_some(), common.unwrap_or_else(|| newest.clone()));
        Arc::make_mut(&mut kept).give_up_split();
        let is_keyed = |table: &&Arc<Relation>| matches!(table.kind, Kind::Keyed { .. });
        let keyed: BTreeSet<_> = tables(&catalog).filter(is_keyed).map(|it| it.id).collect();

        // A write that needs a lost column or table can be found in the tail, but not in segments.
        let replicas = || survivors.replicas();
        let narrower = |(id, width): (&RelationId, &usize)| {
            Some((*id, catalog.get(*id).ok()?.columns.len())).filter(|(_, own)| own < width)
        };
        let widths = replicas().flat_map(|it| &it.widths).filter_map(narrower).collect();
        let mut lost = BTreeSet::new();
        for replica in replicas() {
            let Salvage { settled_widths, flushed_widths, final_writes, companions, .. } = replica;
            lost.extend(settled_widths.keys().chain(flushed_widths.keys()));
            lost.extend(final_writes.keys().chain(companions.values()));
        }
        lost.retain(|id| survivors.is_lost(&catalog, *id));
        for replica in replicas() {
            stuck.extend(replica.flushed_widths.iter().filter_map(narrower).map(|it| it.0));
            stuck.extend(replica.companions.iter().filter(|it| lost.contains(it.1)).map(|it| it.0));
        }
        let has_lost_commits = survivors.are_past(&newest)
            || !lost.is_empty()
            || replicas().flat_map(|it| &it.settled_widths).any(|it| narrower(it).is_some());

        let regions = survivors.regions.iter().map(|own| &own[0]).collect();
        let span = Span {
            common: &kept,
            current: current.epoch,
            newest: &newest,
            has_lost_commits,
            regions,
        };
        let sought = Tables { keyed: keyed.clone(), lost, widths };
        let later = self.later(survey, &span, (&catalog, &sought)).await?;
        stuck.extend(&later.stuck);
        if !keyed.is_subset(&stuck) && !self.can_return_to(survey, &kept).await? {
            stuck.extend(&keyed);
        }

        // What has been sifted must not be pinned again.
        let mut ends = match has_lost_commits {
            true => span.regions.iter().map(|it| it.applied).collect(),
            false => newest.ends.clone(),
        };
        // A truncation stays, so neither must its rows, nor those among them.
        for truncation in tables(&catalog).filter_map(|table| table.truncated.as_ref()) {
            for (end, cut) in ends.iter_mut().zip(&truncation.ends).filter(|it| *it.0 < *it.1) {
                *end = *cut;
                stuck.extend(&keyed);
            }
        }

        // A pending version is given up only if it is known not to have committed.
        let has_failed = |attempt| match attempt > newest.attempt {
            true => !has_lost_commits,
            false => (since..=current.attempt).contains(&attempt),
        };
        let latest = |own: &Partition| match own.tip.pending {
            Some(pending) if own.is_pending_named || !has_failed(pending) => pending,
            _ => own.tip.committed,
        };
        // Tables that return to an epoch also return to its partitions. Stuck ones go on past a
        // split that any survivor has ended.
        let mut promoting = BTreeSet::new();
        if !stuck.is_disjoint(&keyed) {
            let bases = Vec::from_iter(survivors.partitions.iter().map(latest));
            let count;
            (count, promoting) = self.newest_layout(survey, &bases, &kept).await?;
            if count > kept.partitions() {
                Arc::make_mut(&mut kept).staged.resize(count as usize, Staged::default());
                stuck.extend(&keyed);
            }
        }
        let base = |(own, staged): (&Partition, &Staged)| {
            let is_enough = stuck.is_disjoint(&keyed) && own.can_build_on(staged.version);
            own.staged(if is_enough { staged.version } else { latest(own) })
        };
        let mut staged: Vec<_> = survivors.partitions.iter().zip(&kept.staged).map(base).collect();
        let seen = survivors.partitions.iter().map(|own| own.tip.highest_seen);
        let attempt = seen.fold(newest.attempt, Attempt::max).next_era();
        let sifted = Sifted::of(&later.writes, &stuck);
        let (returning, count) = (&keyed - &stuck, staged.len() as u32);
        let take_back = |(partition, (base, earlier)): (u32, (&Staged, &Staged))| TakeBack {
            partition: PartitionId(partition),
            base: base.version,
            earlier: earlier.version,
            attempt,
            promotes: promoting.contains(&partition),
            returning: returning.clone(),
            emptied: &sifted.emptied & &returning,
            rows: BTreeMap::new(),
            merged: BTreeMap::new(),
        };
        let mut requests =
            Vec::from_iter((0..).zip(staged.iter().zip(&kept.staged)).map(take_back));
        for ((table, key), (write, rest)) in &sifted.rows {
            let rows = requests[partition_of(key, count).index()].rows.entry(*table).or_default();
            let value = rest.map(|rest| join_keyed_row(rest, write.epoch));
            rows.insert(key.clone(), (write.follows, value));
        }
        for ((id, key), spelling) in &sifted.spellings {
            let (merged, table) =
                (&mut requests[partition_of(key, count).index()].merged, catalog.get(*id)?);
            let (_, spellings) = merged.entry(*id).or_insert_with(|| (table.clone(), Vec::new()));
            spellings.push((key.clone(), spelling.clone()));
        }
        requests.retain(|request| !request.changes_nothing());
        let call = |request: TakeBack| async move {
            let (id, leader) = (request.partition, survey.best(GroupId::State(request.partition)));
            self.node.net().call(leader.node, request).await.map(|staged| (id, staged))
        };
        for (id, new) in try_join_all(Vec::from_iter(requests.into_iter().map(call))).await? {
            staged[id.index()] = new;
        }
        let intents =
            sifted.standing.iter().flat_map(|it| it.intents.iter().map(|at| (*at, it.epoch)));
        let spared = BTreeMap::from_iter(intents);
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
        let mut doubted = BTreeSet::from_iter(later.unordered());
        doubted.extend(sifted.standing.iter().flat_map(|write| &write.edited));
        doubted.extend(survivors.doubted_after(kept.epoch, &catalog));
        doubted.extend(earlier.spooled_tables().chain(catalog.spooled_tables()));
        // Their `ALTER` may have committed in a lost epoch.
        doubted.extend(catalog.transactions.open.values().flat_map(|it| &it.replaces));
        // Their definitions stay, though the rows of the same transactions may be lost.
        doubted.extend(tables(&catalog).filter(|it| redefined.contains(&it.name)).map(|it| it.id));
        let has_no_table = |it: &Salvage| it.dropped.is_empty() && it.widths.is_empty();
        let is_blank = !survey.knows_definitions
            && catalog.is_blank()
            && sought.lost.is_empty()
            && replicas().all(has_no_table);
        let now = survey.now();
        let is_silent = |node: &NodeId| !survey.nodes.contains_key(node);
        Ok(RecoveryPlan {
            epoch: replicas()
                .map(|it| it.resumed_at)
                .fold(newest.epoch.max(survey.lineage.reached), Epoch::max)
                .next_era()
                .leap(now),
            attempt: attempt.next(),
            redefined,
            now,
            dropped: dropped.copied().collect(),
            rebuilds_views: !is_whole || catalog.is_restoring(),
            rejected: later.rejected.clone(),
            enacted,
            spared: spared.into_keys().collect(),
            revoked: sifted.fallen.iter().map(|write| write.at).collect(),
            revoked_in: sifted.fallen.iter().flat_map(|write| &write.tables).copied().collect(),
            erased: later.erased.clone(),
            offsets: later.offsets.clone(),
            given_up: cluster.topology().nodes.keys().copied().filter(is_silent).collect(),
            lost: sought.lost,
            widths: sought.widths,
            doubted: &doubted - &stuck,
            is_blank,
            kept,
            newest,
            catalog,
            ends,
            staged,
            stuck,
        })
    }

    /// How many partitions there are after the last split that an epoch or some version has ended,
    /// and those whose versions have not ended it.
    async fn newest_layout(
        &self,
        survey: &Survey,
        versions: &[Attempt],
        record: &EpochRecord,
    ) -> Result<(u32, BTreeSet<u32>)> {
        let ask = |(id, version): (u32, &Attempt)| {
            let id = PartitionId(id);
            self.node.net().call(survey.best(GroupId::State(id)).node, AskLayouts(id, *version))
        };
        let layouts = try_join_all(Vec::from_iter((0..).zip(versions).map(ask))).await?;
        let later = layouts.iter().filter_map(|[own, _]| own.filter(|it| it.after >= record.epoch));
        let count = later.map(|it| it.partitions).fold(record.partitions(), u32::max);
        let is_due = |id: &u32| layouts[*id as usize][1].is_some_and(|it| it.partitions == count);
        Ok((count, (0..layouts.len() as u32).filter(is_due).collect()))
    }

    /// Whether no partition has let an epoch's version go.
    async fn can_return_to(&self, survey: &Survey, record: &EpochRecord) -> Result<bool> {
        let ask = |(id, staged): (u32, &Staged)| {
            let id = PartitionId(id);
            self.node
                .net()
                .call(survey.best(GroupId::State(id)).node, HasVersion(id, staged.version))
        };
        let answers = try_join_all(Vec::from_iter((0..).zip(&record.staged).map(ask))).await?;
        Ok(!answers.contains(&false))
    }
}
