//! Keeping one epoch readable for as long as a backup takes.
//!
//! An open read holds the whole history after its epoch, so it is cut off after ten minutes. A
//! backup instead has every replica keep just the segments, rows and layers that the epoch is made
//! of. That costs no more than the epoch's own size, however long it lasts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    ArrangementId, BackupId, Code, Epoch, GroupId, NodeId, PartitionId, RelationId, Result,
    Timestamp, env,
};
use tidemark_catalog::{Catalog, Kind};
use tidemark_dataflow::{Plan, transplant};
use tidemark_epoch::compute_off_thread;
use tidemark_meta::{RelationStats, Setting};
use tidemark_state::StateRead;
use tidemark_storage::{NamesThrough, Piece, SourceOffsets, note_backup_entry, watch_names_entry};
use tokio::time::{Instant, sleep, sleep_until};

use super::dumping::{Dump, tiers_of};
use super::{Begun, Outline, Release, Share};
use crate::Backups;
use tidemark_node::Snapshot;
use tidemark_node::corrections::Bequest;
use tidemark_node::replicas::Life;

/// A node lets go of a backup that it has not heard of for this long.
pub const LEASE: Duration = Duration::from_secs(120);
/// How long a backup looks for an epoch of which every group has a readable replica.
const BEGIN_WITHIN: Duration = Duration::from_secs(60);
const BEGIN_PAUSE: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub(crate) struct Hold {
    backup: BackupId,
    epoch: Epoch,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Holding {
    groups: Vec<GroupId>,
    shares: Vec<Share>,
    offsets: Vec<SourceOffsets>,
}

#[derive(Clone)]
pub(crate) enum Source {
    Stream(RelationId, Vec<Piece>),
    Keyed(RelationId, Arc<dyn StateRead>),
    State(Arc<dyn StateRead>, Vec<ArrangementId>),
    Names(NamesThrough),
    Remains(Arc<Bequest>),
}

/// This node's replicas at a backup's epoch.
pub(crate) struct Held {
    pub catalog: Catalog,
    pub plan: Arc<Plan>,
    pub pinned_at: Timestamp,
    pub partitions: u32,
    pub sources: BTreeMap<Share, Source>,
    /// The replicas whose files those name.
    pub lives: BTreeMap<GroupId, Arc<Life>>,
    /// The shares that are being read, between two calls.
    pub dumps: Mutex<BTreeMap<Share, Dump>>,
}

#[derive(Default)]
pub(crate) struct Holds(Mutex<BTreeMap<BackupId, (Arc<Held>, Instant)>>);

impl Holds {
    pub(crate) fn renew(&self, backup: BackupId) -> Result<Arc<Held>> {
        let mut holds = self.0.lock();
        let lost = || Code::EPOCH_TOO_OLD.error("the node no longer holds the backup's epoch");
        let (held, until) = holds.get_mut(&backup).ok_or_else(lost)?;
        *until = Instant::now() + LEASE;
        Ok(held.clone())
    }

    pub(crate) fn release(&self, backup: BackupId) {
        let released = self.0.lock().remove(&backup);
        drop(released);
    }

    async fn expire(&self, backup: BackupId) {
        let lease_end = || self.0.lock().get(&backup).map(|(_, until)| *until);
        while let Some(until) = lease_end().filter(|until| *until > Instant::now()) {
            sleep_until(until).await;
        }
        self.release(backup);
    }
}

impl Backups {
    pub(crate) async fn begin_backup(self: Arc<Self>) -> Result<Begun> {
        self.node.await_spools(|_| true).await?;
        let mut regions = self.node.regions();
        self.node.tell_regions(watch_names_entry()).await?;
        let (flushed, started) = (self.node.flush().await?.epoch, Instant::now());
        loop {
            match self.hold_everywhere(flushed).await {
                Err(error) if error.code == Code::RETRY && started.elapsed() < BEGIN_WITHIN => {
                    sleep(BEGIN_PAUSE).await;
                    if std::mem::replace(&mut regions, self.node.regions()) != regions {
                        self.node.tell_regions(watch_names_entry()).await?;
                    }
                }
                Err(error) => return Err(error),
                Ok(begun) => {
                    // A region that misses this is copied whole by the next backup.
                    let _ = self.node.tell_regions(note_backup_entry(begun.outline.id)).await;
                    return Ok(begun);
                }
            }
        }
    }

    async fn hold_everywhere(&self, at_least: Epoch) -> Result<Begun> {
        let (epoch, stats) = self.node.cluster()?.census().await?;
        if epoch < at_least {
            return Err(Code::RETRY.error("the meta group's leader is changing"));
        }
        // It keeps the epoch readable until the other nodes have opened it.
        let snapshot = self.node.snapshot_held(epoch).await?;
        if snapshot.catalog.spooled_tables().next().is_some() {
            return Err(Code::RETRY.error("a large transaction is being applied"));
        }
        if snapshot.lacks_holds() {
            return Err(Code::RETRY.error("a view has just begun to fail"));
        }
        let outline = self.outline(&snapshot, &stats).await?;
        let (backup, topology, nodes) =
            (outline.id, self.node.cluster()?.topology(), self.node.live_nodes());
        let holdings =
            join_all(nodes.iter().map(|id| self.node.net().call(*id, Hold { backup, epoch })));
        let mut begun = Begun { outline, shares: BTreeMap::new(), nodes: Vec::new() };
        let mut missing: BTreeSet<_> = topology.placement.keys().copied().collect();
        missing.retain(|group| match group {
            GroupId::Region(region) => region.index() < snapshot.record().ends.len(),
            GroupId::State(partition) => partition.0 < snapshot.partitions(),
            GroupId::Meta => false,
        });
        for (id, holding) in nodes.iter().zip(holdings.await) {
            let (Ok(holding), Ok(node)) = (holding, topology.node(*id)) else { continue };
            holding.groups.iter().for_each(|group| _ = missing.remove(group));
            for (id, offsets) in holding.offsets.into_iter().flatten() {
                let source = begun.outline.catalog.sources.entry(id);
                source.and_modify(|it| Arc::make_mut(it).skip_to(&offsets));
            }
            for share in holding.shares {
                begun.shares.entry(share).or_default().push(node.address.clone());
            }
            begun.nodes.push(node.address.clone());
        }
        let Some(group) = missing.first() else {
            tracing::info!(%epoch, "a backup has begun");
            return Ok(begun);
        };
        let release = |id: &NodeId| self.node.net().call(*id, Release(backup));
        join_all(nodes.iter().map(release)).await;
        Err(Code::RETRY.error(format!("no replica of {group} can be read at epoch {epoch}")))
    }

    async fn outline(
        &self,
        snapshot: &Snapshot,
        stats: &BTreeMap<RelationId, RelationStats>,
    ) -> Result<Outline> {
        let (catalog, settings) = (snapshot.catalog.for_backup()?, self.node.cluster()?.settings());
        let settings = settings.await?;
        let stats = || stats.iter().filter(|(id, _)| catalog.get(**id).is_ok());
        let views = stats().filter(|(id, _)| catalog.home(**id).is_some());
        Ok(Outline {
            id: BackupId(env::random()),
            epoch: snapshot.epoch,
            pinned_at: snapshot.pinned_at,
            now: Some(snapshot.now()),
            cluster: Some(self.node.name_in_backups()?),
            partitions: snapshot.partitions(),
            settings: Setting::ALL.map(|it| (it.name().to_owned(), settings.get(it))).into(),
            view_rows: views.map(|(id, it)| (*id, it.view_rows)).collect(),
            oldest: stats().filter_map(|(id, it)| Some((*id, it.intake.oldest?))).collect(),
            oldest_in: stats()
                .filter(|(_, it)| !it.oldest_in.is_empty())
                .map(|(id, it)| (*id, it.oldest_in.clone()))
                .collect(),
            catalog,
            has_remains: true,
        })
    }

    /// Holds the local replicas that can be read at the epoch. The others are left to their peers.
    pub(crate) async fn hold(self: Arc<Self>, Hold { backup, epoch }: Hold) -> Result<Holding> {
        let snapshot = self.node.snapshot_held(epoch).await?;
        let (node, planned) = (self.clone(), snapshot.clone());
        let plan = compute_off_thread(move || node.node.plan(&planned)).await?;
        let (catalog, own) = (snapshot.catalog.for_backup()?, self.node.replicas.all());
        let opened = join_all(
            own.iter().map(|(group, _)| self.open((&snapshot, &plan), (backup, &catalog), *group)),
        );
        let (mut groups, mut sources, mut offsets) = (Vec::new(), BTreeMap::new(), Vec::new());
        for ((group, _), opened) in own.iter().zip(opened.await) {
            match opened {
                Ok((more, own)) => {
                    groups.push(*group);
                    sources.extend(more);
                    offsets.push(own);
                }
                Err(error) => tracing::info!(%group, %error, "a backup cannot read this replica"),
            }
        }
        let (shares, pinned_at) = (sources.keys().copied().collect(), snapshot.pinned_at);
        let (partitions, dumps) = (snapshot.partitions(), Mutex::default());
        let lives = own.into_iter().map(|(group, replica)| (group, replica.life)).collect();
        let held = Held { catalog, plan, pinned_at, partitions, sources, lives, dumps };
        self.holds.0.lock().insert(backup, (Arc::new(held), Instant::now() + LEASE));
        tokio::spawn(async move { self.holds.expire(backup).await });
        Ok(Holding { groups, shares, offsets })
    }

    async fn open(
        &self,
        (snapshot, plan): (&Snapshot, &Arc<Plan>),
        (backup, kept): (BackupId, &Catalog),
        group: GroupId,
    ) -> Result<(Vec<(Share, Source)>, SourceOffsets)> {
        let (mut sources, mut offsets) = (Vec::new(), SourceOffsets::new());
        match group {
            GroupId::Region(region) => {
                let names;
                (names, offsets) = self.node.names_in(snapshot, region).await?;
                sources.extend(
                    (!names.is_empty()).then(|| (Share::Names(region), Source::Names(names))),
                );
                // The epoch's own catalog knows where each stream was truncated.
                for stream in
                    snapshot.catalog.live().filter(|it| it.is_stream() && kept.get(it.id).is_ok())
                {
                    let pieces = self.node.scan_region(snapshot, region, stream).await?;
                    let id = stream.id;
                    if let Some(it) =
                        self.node.bequest((snapshot, plan), (backup, kept), region, stream).await?
                    {
                        let partition = PartitionId(region.0 % snapshot.partitions());
                        let share = Share::Remains(id, region, partition);
                        sources.push((share, Source::Remains(Arc::new(it))));
                    }
                    for (tier, cutoff) in (0..).zip(tiers_of(kept, stream)) {
                        let (mut own, filter) = (pieces.clone(), cutoff.filter());
                        own.retain(|piece| piece.may_match(stream, &filter));
                        if !own.is_empty() {
                            sources.push((Share::Tier(id, region, tier), Source::Stream(id, own)));
                        }
                    }
                    if !pieces.is_empty() {
                        sources.push((Share::Stream(id, region), Source::Stream(id, pieces)));
                    }
                }
            }
            GroupId::State(partition) => {
                let state = self.node.read_partition(snapshot, partition).await?;
                for table in kept.live().filter(|it| matches!(it.kind, Kind::Keyed { .. })) {
                    let source = Source::Keyed(table.id, state.clone());
                    sources.push((Share::Keyed(table.id, partition), source));
                }
                let arrangements = transplant::arrangements(kept, &*state)?;
                sources.push((Share::State(partition), Source::State(state, arrangements)));
            }
            GroupId::Meta => {}
        }
        Ok((sources, offsets))
    }
}
