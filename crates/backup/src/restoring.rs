//! Restoring: each row group of a backup becomes named writes, so a file can be sent any number of
//! times. Rows go straight to their home regions, and view state to the partition that it came from.
//!
//! Stored state does not say which part of a key chose its partition, and some of it depends on which
//! rows share one. So it is never split anew: the cluster takes on the backup's number of partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Code, Error, GroupId, NodeId, PartitionId, RegionId, RelationId, Result, Timestamp, codec, env,
};
use tidemark_catalog::{Catalog, Cohort, Op, Origin, Relation};
use tidemark_cluster::{Need, NodeState};
use tidemark_dataflow::transplant::Transplant;
use tidemark_epoch::compute_off_thread;
use tidemark_meta::{Command, RelationStats, Reply, Restore, Setting, Topology, expired};
use tidemark_replication::Revival;
use tidemark_storage::{Write, WriteBuilder, homes};
use tidemark_views::Planner;
use tokio::time::{Instant, sleep};

use super::files::Decoder;
use super::{BeginRestore, Contents, EndTier, FinishRestore, LoadFile, Outline, Restoring};
use crate::Backups;
use tidemark_node::restored::is_being_restored;

/// A restore can be taken up again for this long, whatever `write_id_retention` is.
const NAME_RETENTION: Duration = Duration::from_secs(366 * 86_400);
/// Keyed rows and view state wait for an epoch, which would otherwise take one group of each file.
const GROUPS_AT_ONCE: usize = 4;
/// It decides which rows have which name, so a restore that is taken up again needs the same.
const PIECE_ROWS: usize = 1 << 17;
const WRITES_AT_ONCE: usize = 32;
/// A region that is busy flushing refuses writes for a while.
const BUSY_PAUSE: Duration = Duration::from_millis(100);
const BUSY_PATIENCE: Duration = Duration::from_secs(30);
/// A row group's columns, their copies by home, and the writes made of those.
pub(crate) const GROUP_MEMORY_BYTES: usize = 16 << 20;
/// How often a node looks for the groups that a restore has placed, and not founded.
const FOUND_EVERY: Duration = Duration::from_secs(2);
/// A refusal names at most this many views.
pub(crate) const VIEWS_NAMED: usize = 5;

/// Has a node make its replicas of these new groups.
#[derive(Serialize, Deserialize)]
pub(crate) struct FoundGroups {
    groups: Vec<(GroupId, Vec<NodeId>)>,
    /// It is to lead them without their other founders, who are needed for a first election.
    goes_on_alone: bool,
}

/// Whether a view's query is no longer accepted. No one may have asked that of an old backup yet.
fn has_refused_view(catalog: &Catalog) -> bool {
    let mut reviewed = catalog.clone();
    if catalog.unreviewed().next().is_some() {
        let Ok(report) = env::contain(|| Planner::default().report(catalog)) else { return true };
        reviewed.record(&report.unwrap_or_default());
    }
    reviewed.live().any(|view| reviewed.refusal_to_fill(view.id).is_some())
}

impl Outline {
    /// The totals that no epoch will count, because they are in the views' state.
    pub(crate) fn stats(&self) -> BTreeMap<RelationId, RelationStats> {
        let mut stats = BTreeMap::<RelationId, RelationStats>::new();
        for (id, rows) in &self.view_rows {
            stats.entry(*id).or_default().view_rows = *rows;
        }
        for (id, time) in &self.oldest {
            stats.entry(*id).or_default().intake.oldest = Some(*time);
        }
        for (id, times) in &self.oldest_in {
            stats.entry(*id).or_default().oldest_in = times.clone();
        }
        stats
    }

    /// Whether the views' state is carried over into a cluster that has this many partitions. With
    /// another number the views are filled again, unless that would lose their history, or one
    /// of them could not be planned.
    fn carries_state(&self, partitions: u32, may_forget: bool) -> Result<bool> {
        let catalog = &self.catalog;
        let is_readable = catalog.cohorts.values().all(|cohort| cohort.layout <= Cohort::LAYOUT);
        // A fill would start at some later time, by which any of the rows may have expired.
        let expired = expired(catalog, &self.stats(), Timestamp(i64::MAX));
        let names = catalog.views_with_history(&expired).take(VIEWS_NAMED).join(", ");
        // A suspended view cannot be filled, and must not miss what expires until it is resumed.
        let is_suspended = catalog.suspended.keys().any(|view| catalog.home(*view).is_some());
        let needs_state = is_readable
            && (is_suspended || catalog.has_started_views() || has_refused_view(catalog));
        if names.is_empty() && !needs_state || may_forget {
            return Ok(is_readable && partitions == self.partitions);
        }
        is_readable.then_some(true).ok_or_else(|| {
            Code::WRONG_STATE.error(format!(
                "views such as {names} keep what expired rows gave them, and their state was laid \
                 out by another release: restore with that one, or give --forget-expired to fill \
                 them from the rows that are left"
            ))
        })
    }

    fn into_step(self, carries_state: bool) -> Restore {
        let stats = if carries_state { self.stats() } else { BTreeMap::new() };
        let has_expired = |id: &RelationId| {
            let cutoff = self.catalog.get(*id).ok().and_then(|it| it.cutoff(self.pinned_at));
            !self.has_remains && cutoff.is_some_and(|cutoff| self.oldest[id] <= cutoff)
        };
        let origin = Origin {
            backup: self.id,
            pinned_at: self.pinned_at,
            now: self.now,
            incomplete: self.oldest.keys().copied().filter(has_expired).collect(),
            carried: if carries_state { self.catalog.cohorts.clone() } else { BTreeMap::new() },
            is_finished: false,
            tier_ends: Vec::new(),
        };
        let partitions = carries_state.then_some(self.partitions);
        Restore::Begin { catalog: Box::new(self.catalog), origin, stats, partitions }
    }
}

/// Makes the replicas that a restore has placed on a node, in case that was cut off before it asked.
pub(crate) async fn keep_founding(backups: Weak<Backups>) {
    loop {
        sleep(FOUND_EVERY).await;
        let Some(backups) = backups.upgrade() else { return };
        if let Err(error) = backups.found_own_groups().await {
            tracing::debug!(%error, "cannot found the groups of further partitions");
        }
    }
}

impl Backups {
    pub(crate) async fn begin_restore(self: Arc<Self>, asked: BeginRestore) -> Result<Restoring> {
        self.node.await_partitions(self.node.cluster()?.topology().growth.partitions).await?;
        let (BeginRestore { outline, may_forget }, before) =
            (asked, self.node.snapshot(&[]).await?);
        let partitions = before.partitions();
        let decide = move || Ok((outline.carries_state(partitions, may_forget)?, outline));
        let (carries_state, mut outline) = compute_off_thread(decide).await?;
        for source in outline.catalog.sources.values_mut() {
            Arc::make_mut(source).regions = self.node.regions();
        }
        if before.catalog.origin.is_none() {
            // An earlier restore may have been cut off after it had placed its groups.
            let cluster = self.node.cluster()?;
            let needed = if carries_state { outline.partitions } else { 0 };
            let groups = cluster.overview().await?.groups;
            let end = groups.iter().fold(needed, |end, it| match it.group {
                GroupId::State(PartitionId(id)) => end.max(id + 1),
                _ => end,
            });
            if needed > partitions {
                cluster.command(&Command::Restore(Restore::Place(needed))).await?;
            }
            self.add_partitions(partitions..end).await?;
        }
        let catalog = self.take_restore_step(outline.into_step(carries_state)).await?;
        Ok(Restoring {
            nodes: self.live_addresses()?,
            carries_state: catalog.origin.as_ref().is_some_and(|it| !it.carried.is_empty()),
            is_loaded: !catalog.is_restoring(),
        })
    }

    pub(crate) fn live_addresses(&self) -> Result<Vec<String>> {
        let topology = self.node.cluster()?.topology();
        let address = |id| Some(topology.node(id).ok()?.address.clone());
        Ok(self.node.live_nodes().into_iter().filter_map(address).collect())
    }

    /// Founds the placed groups of further partitions. Nothing is logged in them before the restore has
    /// begun, so this can be repeated until then. If a node fails, so does this, but its groups are
    /// given a leader, and heal like any others.
    async fn add_partitions(&self, partitions: Range<u32>) -> Result<()> {
        if partitions.is_empty() {
            return Ok(());
        }
        let cluster = self.node.cluster()?;
        let groups = partitions.map(|id| GroupId::State(PartitionId(id)));
        let mut known = cluster.known();
        let is_placed =
            |it: &Topology| groups.clone().all(|group| it.placement.contains_key(&group));
        let known = known.wait_for(|known| is_placed(&known.topology)).await;
        let topology = known.map(|known| known.topology.clone()).map_err(Error::internal)?;
        let mut groups = self.without_leaders(groups.collect(), &topology).await?;
        let nodes: BTreeSet<_> = groups.iter().flat_map(|(_, nodes)| nodes).copied().collect();
        let ask = |node, groups, goes_on_alone| {
            self.node.net().call(node, FoundGroups { groups, goes_on_alone })
        };
        let outcomes = join_all(nodes.iter().map(|node| ask(*node, groups.clone(), false))).await;
        let failed = nodes.iter().zip(outcomes).filter_map(|(node, it)| Some((*node, it.err()?)));
        let failed = BTreeMap::from_iter(failed);
        groups.retain(|(_, nodes)| nodes.iter().any(|node| failed.contains_key(node)));
        let go_on = |group: (GroupId, Vec<NodeId>)| {
            let first = *group.1.iter().find(|node| !failed.contains_key(node))?;
            Some(ask(first, vec![group], true))
        };
        join_all(Vec::from_iter(groups.into_iter().filter_map(go_on))).await;
        let Some((node, error)) = failed.first_key_value() else { return Ok(()) };
        let why =
            format!("adding partitions needs every node: start or remove node {node} ({error})");
        Err(Code::WRONG_STATE.error(why))
    }

    /// Those of some groups that have no leader, each with its nodes.
    async fn without_leaders(
        &self,
        mut groups: BTreeSet<GroupId>,
        topology: &Topology,
    ) -> Result<Vec<(GroupId, Vec<NodeId>)>> {
        for led in
            self.node.cluster()?.overview().await?.groups.iter().filter(|it| it.leader.is_some())
        {
            groups.remove(&led.group);
        }
        Ok(groups.into_iter().map(|it| (it, topology.replicas(it).to_vec())).collect())
    }

    /// It does only what a restore would have asked of this node, and no group goes on alone for it.
    async fn found_own_groups(self: Arc<Self>) -> Result<()> {
        let cluster = self.node.cluster()?;
        let topology = cluster.topology();
        let is_missing = |group: &GroupId| {
            topology.replicas(*group).contains(&self.node.id())
                && cluster.host().status(*group).is_none()
                && !topology.is_unused(*group)
        };
        // Those that a split has begun to use may have entries.
        let used = self
            .node
            .known_record()
            .map_or(topology.growth.partitions, |it| it.staged.len() as u32);
        let further = (topology.partitions.max(used)..).map(|id| GroupId::State(PartitionId(id)));
        let placed = further.take_while(|group| topology.placement.contains_key(group));
        let missing = BTreeSet::from_iter(placed.filter(is_missing));
        if missing.is_empty() {
            return Ok(());
        }
        let mut groups = self.without_leaders(missing, &topology).await?;
        // A node that stays away is replaced, and the founders must agree on who they are.
        let nodes = cluster.own_overview().await.nodes;
        let answers =
            |id: &NodeId| nodes.iter().any(|it| it.id == *id && it.state != NodeState::Down);
        groups.retain(|(_, nodes)| nodes.iter().all(answers));
        self.found_groups(FoundGroups { groups, goes_on_alone: false }).await
    }

    pub(crate) async fn found_groups(self: Arc<Self>, asked: FoundGroups) -> Result<()> {
        // Once they may have entries, only a group itself makes a replica.
        if self.node.catalog().await?.origin.is_some() {
            return Ok(());
        }
        let host = self.node.cluster()?.host();
        if !asked.goes_on_alone {
            return host.found(asked.groups).await;
        }
        for (group, _) in asked.groups {
            host.accept_risk(group, Revival::default()).await?;
        }
        Ok(())
    }

    /// Returns the catalog of an epoch in which the step has taken effect.
    async fn take_restore_step(&self, step: Restore) -> Result<Arc<Catalog>> {
        match self.node.cluster()?.command(&Command::Restore(step)).await? {
            Reply::Altered(catalog) => {
                self.node.await_catalog(Need { catalog, ..Need::default() }, |_| true).await
            }
            other => Err(Error::internal(format_args!("the catalog replied {other:?}"))),
        }
    }

    pub(crate) async fn load_file(self: Arc<Self>, file: LoadFile) -> Result<()> {
        let LoadFile { backup, number, contents, is_alone, parquet } = file;
        let catalog = self.node.catalog().await?;
        match catalog.origin.as_ref().filter(|origin| origin.backup == backup) {
            _ if is_alone && let Contents::Table(id) | Contents::Tier(id, _) = contents => {
                if !is_being_restored(catalog.get(id)?) {
                    return Err(Code::WRONG_STATE.error("the table's fence has been lifted"));
                }
            }
            None => return Err(Code::WRONG_STATE.error("no restore of this backup has begun")),
            Some(origin) if origin.is_finished => return Ok(()),
            Some(_) => {}
        }
        let (decoder, regions, budget) =
            (Decoder::new(parquet)?, &self.node.homes()?, &self.node.budgets.queries);
        let load_group = async |group: usize| {
            let _memory = budget.reserve(GROUP_MEMORY_BYTES.min(budget.limit_bytes())).await?;
            let (decoder, catalog, regions) = (decoder.clone(), catalog.clone(), regions.clone());
            if contents == Contents::Names {
                return self
                    .adopt_names(compute_off_thread(move || decoder.names(group)).await?)
                    .await;
            }
            let anywhere = RegionId(((number as usize + group) % regions.regions as usize) as u32);
            let writes = compute_off_thread(move || match contents {
                Contents::Table(id) | Contents::Tier(id, _) => {
                    let table = catalog.get(id)?;
                    let pieces = pieces_of(table, decoder.rows(group, table)?).into_iter();
                    pieces.map(|rows| writes_of(table, &rows, &regions, anywhere)).collect()
                }
                Contents::Names => Ok(Vec::new()),
                Contents::State(partition) => {
                    let state = Transplant { partition, entries: decoder.state(group)? };
                    Ok(vec![vec![(anywhere, Write::of_state(codec::to_vec(&state).into())?)]])
                }
            });
            let name = &match contents {
                Contents::Table(id) if is_alone => {
                    format!("restore-{backup}-{id}-{number}:{group}")
                }
                _ => format!("restore-{backup}-{number}:{group}"),
            };
            let pieces: Vec<Vec<_>> = writes.await?;
            let is_cut = pieces.len() > 1;
            // An earlier release may have begun this restore, and saved the group whole.
            if is_cut
                && self
                    .node
                    .find_repeat_at(anywhere.into(), name, &Default::default())
                    .await?
                    .is_some()
            {
                return Ok(());
            }
            for (piece, writes) in pieces.into_iter().enumerate() {
                let name = &if is_cut {
                    format!("{}:{piece}", name.replace(':', "/"))
                } else {
                    name.clone()
                };
                let save = |(region, write)| self.save_restored(region, write, name);
                stream::iter(writes).map(Ok).try_for_each_concurrent(WRITES_AT_ONCE, save).await?;
            }
            Ok(())
        };
        let groups = stream::iter(0..decoder.groups()).map(Ok);
        groups.try_for_each_concurrent(GROUPS_AT_ONCE, load_group).await
    }

    pub(crate) async fn save_restored(
        &self,
        region: RegionId,
        write: Write,
        name: &str,
    ) -> Result<()> {
        let started = Instant::now();
        loop {
            match self
                .node
                .save_for(region, write.clone(), Some(name.into()), "", NAME_RETENTION)
                .await
            {
                Err(error) if error.code == Code::RETRY && started.elapsed() < BUSY_PATIENCE => {
                    sleep(BUSY_PAUSE).await
                }
                outcome => return outcome.map(drop),
            }
        }
    }

    pub(crate) async fn end_tier(self: Arc<Self>, EndTier(backup, tier): EndTier) -> Result<()> {
        self.node.flush().await?;
        self.take_restore_step(Restore::EndTier(backup, tier)).await.map(drop)
    }

    pub(crate) async fn finish_restore(self: Arc<Self>, asked: FinishRestore) -> Result<()> {
        let FinishRestore { backup, rows, settings } = asked;
        let catalog = self.node.flush().await?.catalog.clone();
        if catalog.is_restoring() {
            self.check_counts(&catalog, &rows).await?;
            for (name, value) in settings {
                let unknown = || Error::unsupported(format_args!("the setting {name}"));
                self.node.set_setting(Setting::named(&name).ok_or_else(unknown)?, value).await?;
            }
        }
        let opened = self.take_restore_step(Restore::Finish(backup)).await?;
        let need = Need { catalog: opened.version, ..Need::default() };
        let is_filled = |it: &Catalog| it.unfilled.keys().all(|view| it.is_pending(*view));
        let filled = self.node.await_catalog(need, is_filled).await?;
        // Views have the backup's time until an epoch has shown that none is behind.
        if filled.live().any(|view| view.clock.stopped_at().is_some()) {
            self.node.flush().await?;
        }
        let mut failed = catalog.unfilled.keys().filter_map(|view| filled.suspended.get(view));
        failed.next().cloned().map_or(Ok(()), Err)
    }

    async fn check_counts(
        &self,
        catalog: &Catalog,
        rows: &BTreeMap<RelationId, u64>,
    ) -> Result<()> {
        let stats = self.node.cluster()?.relation_stats().await?;
        let mut tables = catalog.live().filter(|relation| !relation.is_view());
        tables.try_for_each(|it| check_count(it, &stats, rows.get(&it.id).copied().unwrap_or(0)))
    }
}

pub(crate) fn check_count(
    table: &Relation,
    stats: &BTreeMap<RelationId, RelationStats>,
    wanted: u64,
) -> Result<()> {
    let (name, saved) = (&table.name, stats.get(&table.id).map_or(0, |stats| stats.intake.rows));
    (saved == wanted).then_some(()).ok_or_else(|| {
        Code::WRONG_STATE
            .error(format!("{name} was given {saved} rows, and the backup has {wanted}"))
    })
}

/// An epoch keeps each row of a keyed table, and 0.3.0 and earlier put a million narrow ones in a group.
fn pieces_of(table: &Relation, rows: RecordBatch) -> Vec<RecordBatch> {
    let count = rows.num_rows();
    if table.is_stream() || count <= 2 * PIECE_ROWS {
        return vec![rows];
    }
    let piece = |first| rows.slice(first, PIECE_ROWS.min(count - first));
    (0..count).step_by(PIECE_ROWS).map(piece).collect()
}

/// One write for each home that the rows have. Rows without a home go `anywhere`.
pub(crate) fn writes_of(
    table: &Relation,
    rows: &RecordBatch,
    regions: &tidemark_base::Homes,
    anywhere: RegionId,
) -> Result<Vec<(RegionId, Write)>> {
    let write = |rows: &RecordBatch| {
        let mut builder = WriteBuilder::new();
        builder.push(table, Op::Insert, rows).map(|()| builder.finish())
    };
    let Some(key) = table.shard_by() else { return Ok(vec![(anywhere, write(rows)?)]) };
    let mut by_home = BTreeMap::<RegionId, Vec<u32>>::new();
    for (row, home) in (0..).zip(homes(rows.column(key), regions)?) {
        by_home.entry(home).or_default().push(row);
    }
    let own_write = |(home, own): (RegionId, Vec<u32>)| {
        let own = take_record_batch(rows, &UInt32Array::from(own)).map_err(Error::internal)?;
        Ok((home, write(&own)?))
    };
    by_home.into_iter().map(own_write).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::Int32Array;
    use parquet::arrow::ArrowWriter;
    use tidemark_base::{BackupId, Epoch};
    use tidemark_catalog::{Change, Column, ColumnType, Kind, Standing};
    use tidemark_sql::Zone;

    use super::*;

    fn outline(catalog: Catalog) -> Outline {
        let (settings, view_rows, oldest, oldest_in) = Default::default();
        let (id, epoch, pinned_at) = (BackupId::default(), Epoch(1), Timestamp(0));
        let partitions = 4;
        Outline {
            id,
            epoch,
            pinned_at,
            now: None,
            cluster: None,
            partitions,
            settings,
            view_rows,
            oldest,
            oldest_in,
            catalog,
            has_remains: true,
        }
    }

    /// A cluster of one node and two partitions, in which a restore has placed two more.
    async fn interrupted() -> (Arc<Backups>, tempfile::TempDir) {
        let (dir, secret) = (tempfile::TempDir::new().unwrap(), b"a secret for tests".to_vec());
        let config = tidemark_node::Config {
            dir: dir.path().into(),
            listen: "127.0.0.1:0".into(),
            advertise: None,
            join: Vec::new(),
            zone: String::new(),
            memory_bytes: 1 << 30,
            instance_credentials: false,
            secret: secret.clone(),
        };
        let node =
            tidemark_node::Node::start(config, tokio::runtime::Handle::current()).await.unwrap();
        let founding =
            tidemark_node::Founding { partitions: Some(2), is_private: true, ..Default::default() };
        tidemark_node::found(node.net().address(), &secret, founding).await.unwrap();
        node.joined().await;
        let cluster = node.cluster().unwrap();
        cluster.command(&Command::Restore(Restore::Place(4))).await.unwrap();
        (Backups::start(node), dir)
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_node_gets_ready_though_the_restore_is_not_run_again() {
        let (backups, _dir) = interrupted().await;
        let node = &backups.node;
        let host = node.cluster().unwrap().host();
        let ready = async {
            while host.status(GroupId::State(PartitionId(3))).is_none() || !node.is_ready() {
                sleep(BUSY_PAUSE).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), ready).await.unwrap();
        node.shutdown().await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_restore_founds_the_groups_that_an_interrupted_one_has_placed() {
        let (backups, _dir) = interrupted().await;
        let node = &backups.node;
        let cluster = node.cluster().unwrap();
        let asked = BeginRestore { outline: outline(Catalog::default()), may_forget: true };
        backups.clone().begin_restore(asked).await.unwrap();
        let has_replica = |id| cluster.host().status(GroupId::State(PartitionId(id))).is_some();
        assert_eq!([2, 3].map(has_replica), [true; 2]);
        node.shutdown().await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_large_group_of_keyed_rows_is_saved_once_and_in_pieces() {
        const ROWS: i32 = 300_000;
        let (backups, _dir) = interrupted().await;
        let node = &backups.node;
        let columns = vec![Column::new("id", ColumnType::Int, false)];
        let table = Relation::new("t", columns, Kind::Keyed { primary_key: vec![0] });
        let catalog = Catalog::default().with(Change::Create(table), |_| true).unwrap();
        let table = catalog.find("t").unwrap().clone();
        let asked = BeginRestore { outline: outline(catalog), may_forget: true };
        backups.clone().begin_restore(asked).await.unwrap();
        let (backup, regions) = (BackupId::default(), node.homes().unwrap());
        for number in [0, 1, 1] {
            let ids = Int32Array::from_iter_values((0..ROWS).map(|id| 2 * id + number as i32));
            let rows = RecordBatch::try_new(table.schema(), vec![Arc::new(ids)]).unwrap();
            let region = RegionId(number % regions.regions);
            if number == 0 {
                let (_, whole) = writes_of(&table, &rows, &regions, region).unwrap().remove(0);
                backups
                    .save_restored(region, whole, &format!("restore-{backup}-0:0"))
                    .await
                    .unwrap();
            }
            let mut file = ArrowWriter::try_new(Vec::new(), table.schema(), None).unwrap();
            file.write(&rows).unwrap();
            let (contents, parquet) =
                (Contents::Table(table.id), file.into_inner().unwrap().into());
            let file = LoadFile { backup, number, contents, is_alone: false, parquet };
            backups.clone().load_file(file).await.unwrap();
            let (last, none) = (format!("restore-{backup}-{number}/0:2"), Default::default());
            let last = node.find_repeat_at(region.into(), &last, &none).await.unwrap();
            assert_eq!(last.is_some(), number == 1);
        }
        node.flush().await.unwrap();
        let stats = node.cluster().unwrap().relation_stats().await.unwrap();
        check_count(&table, &stats, 2 * ROWS as u64).unwrap();
        node.shutdown().await;
    }

    #[test]
    fn the_state_of_a_view_that_is_now_refused_is_carried_into_any_cluster() {
        let create = |catalog: &Catalog, new| catalog.with(Change::Create(new), |_| true).unwrap();
        let columns = vec![Column::new("label", ColumnType::Text, true)];
        let table = Relation::new("t", columns, Kind::Stream { shard_by: None });
        let tables = create(&Catalog::default(), table);
        let sound = "SELECT count(*) FROM t WHERE label ~ '^[a-z]+'";
        let view = Planner::default().define(&tables, "v", sound, Zone::UTC).unwrap();
        for (pattern, is_carried) in [("[a-z]", false), (r"\p{L}", true)] {
            let mut view = Relation { standing: Standing::Unreviewed, ..view.clone() };
            let Kind::View { query, .. } = &mut view.kind else { unreachable!() };
            *query = sound.replace("[a-z]", pattern);
            let mut catalog = create(&tables, view);
            catalog.cohorts.values_mut().for_each(|cohort| cohort.layout = 1);
            assert_eq!(outline(catalog).carries_state(8, false), Ok(is_carried));
        }
    }
}
