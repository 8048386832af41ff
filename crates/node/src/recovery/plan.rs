//! Choosing the epoch that all groups return to, and returning the keyed tables there.
//!
//! A group *covers* an epoch if its log has all that the epoch took from it or gave it. A group that
//! is further on takes the rest back. A table is *stuck* if some group can no longer do that for it.
//! It then stays as each survivor has it, and the operator is told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Attempt, Code, Epoch, GroupId, PartitionId, Position, RegionId, RelationId, Result, env,
};
use tidemark_catalog::{Catalog, Kind, Relation};
use tidemark_cluster::requests;
use tidemark_dataflow::rows_of_table;
use tidemark_meta::{EpochRecord, RecoveryPlan, Staged};
use tidemark_state::{Changes, Store, Tip, difference};
use tidemark_storage::Salvage;

use super::survey::{Known, Survey};
use crate::Node;
use crate::replicas::{Machine, Replica};

/// Epoch records are fetched this many at a time, from the newest back.
const PAGE_EPOCHS: u64 = 128;

#[derive(Serialize, Deserialize)]
struct Examine;

#[derive(Serialize, Deserialize)]
enum Finding {
    Region(RegionId, Salvage),
    State(PartitionId, Tip, Position),
}

/// Stages the rows that some keyed tables had in an earlier version, as an attempt like any other.
/// Fails with `72000` if the replica no longer has that version.
#[derive(Serialize, Deserialize)]
struct TakeBack {
    partition: PartitionId,
    tables: Vec<RelationId>,
    base: Attempt,
    earlier: Attempt,
    attempt: Attempt,
}

requests! {
    Examine => Vec<Finding>, 533, Bulk;
    TakeBack => Staged, 534, Control;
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
        let has = |(own, staged): (&Partition, &Staged)| {
            staged.version <= own.tip.committed || own.can_build_on(staged.version)
        };
        self.partitions.iter().zip(&record.staged).all(has)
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

/// The tables that have been created, widened or truncated between two catalogs.
fn redefined(earlier: &Catalog, catalog: &Catalog) -> BTreeSet<RelationId> {
    let shape = |table: &Relation| (table.columns.len(), table.truncations);
    let is_new = |it: &&Arc<Relation>| !earlier.get(it.id).is_ok_and(|old| shape(old) == shape(it));
    tables(catalog).filter(is_new).map(|table| table.id).collect()
}

fn examine(replica: &Replica) -> Option<Finding> {
    // Upkeep that began before the halt is over once this is free.
    let _is_open = replica.life.is_open.lock();
    match &replica.machine {
        Machine::Region(id, region) => Some(Finding::Region(*id, region.salvage())),
        Machine::State(..) => None,
    }
}

fn changes_back(store: &Store, request: &TakeBack) -> Result<Changes> {
    let (base, earlier) = (store.at(request.base)?, store.at(request.earlier)?);
    let mut changes = Changes::default();
    for rows in request.tables.iter().copied().map(rows_of_table) {
        changes.runs.insert(rows, difference([&*base, &*earlier], rows)?);
    }
    Ok(changes)
}

impl Node {
    pub(super) fn serve_planning(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, _: Examine| node.examine());
        self.net.serve_with(self, |node, _, request: TakeBack| node.take_back(request));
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

    async fn take_back(self: Arc<Self>, request: TakeBack) -> Result<Staged> {
        let (TakeBack { partition, attempt, base, .. }, cluster) = (&request, self.cluster()?);
        let (group, attempt, base) = (GroupId::State(*partition), *attempt, *base);
        let store = self.replicas.store(*partition)?;
        let entries = move || changes_back(&store, &request).map(|it| it.entries(attempt, base));
        let entries = env::blocking(entries).await?;
        let applied = cluster.propose(group, &entries).await.map_err(|why| why.cause)?;
        match tidemark_state::Staged::decode(&applied.reply)? {
            tidemark_state::Staged::Yes => {
                Ok(Staged { version: attempt, position: applied.position })
            }
            refusal => Err(Code::RETRY.error(format!("{group} refused changes: {refusal:?}"))),
        }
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

        // A truncation stays, so its rows must not be pinned again, and neither are those among them.
        let mut ends = survivors.ends_after(&kept);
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
        let returning = Vec::from_iter(&keyed - &stuck);
        match self.return_tables(survey, &returning, (&staged, &kept), attempt).await {
            Ok(returned) => returned.into_iter().for_each(|(id, new)| staged[id.index()] = new),
            Err(error) if error.code == Code::EPOCH_TOO_OLD => {
                stuck.extend(&keyed);
                staged = survivors.partitions.iter().map(|own| own.staged(latest(own))).collect();
            }
            Err(error) => return Err(error),
        }
        // Inserts that every partition keeps are not pinned again, or they would undo later updates.
        if !keyed.is_empty() && keyed.is_subset(&stuck) && survivors.have_versions_of(&newest) {
            ends.iter_mut().zip(&newest.ends).for_each(|(end, read)| *end = *read.max(end));
        }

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
        Ok(RecoveryPlan {
            epoch: replicas().map(|it| it.resumed_at).fold(newest.epoch, Epoch::max).next_era(),
            attempt: attempt.next(),
            redefined: redefined(&earlier, &catalog),
            dropped: dropped.copied().collect(),
            rebuilds_views: !is_whole || catalog.is_restoring(),
            kept,
            newest,
            catalog,
            ends,
            staged,
            stuck,
            widths,
        })
    }

    async fn return_tables(
        &self,
        survey: &Survey,
        tables: &[RelationId],
        (bases, kept): (&[Staged], &EpochRecord),
        attempt: Attempt,
    ) -> Result<Vec<(PartitionId, Staged)>> {
        let mut calls = Vec::new();
        for ((partition, &Staged { version: base, .. }), staged) in
            (0..).map(PartitionId).zip(bases).zip(&kept.staged)
        {
            if base != staged.version && !tables.is_empty() {
                let (tables, earlier) = (tables.to_vec(), staged.version);
                let request = TakeBack { partition, tables, base, earlier, attempt };
                let call = self.net.call(survey.best(GroupId::State(partition)).node, request);
                calls.push(async move { call.await.map(|staged| (partition, staged)) });
            }
        }
        try_join_all(calls).await
    }
}
