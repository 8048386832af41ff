//! Restoring: each row group of a backup becomes named writes, so a file can be sent any number of
//! times. Rows go straight to their home regions, and view state to the partition that it came from.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tidemark_base::{Code, Error, RegionId, RelationId, Result, codec};
use tidemark_catalog::{Catalog, Cohort, Op, Origin, Relation};
use tidemark_cluster::Need;
use tidemark_dataflow::transplant::Transplant;
use tidemark_epoch::compute_off_thread;
use tidemark_meta::{Command, RelationStats, Reply, Restore, Setting};
use tidemark_storage::{Write, WriteBuilder, homes};
use tokio::time::{Instant, sleep};

use super::files::Decoder;
use super::{BeginRestore, Contents, FinishRestore, LoadFile, Outline, Restoring};
use crate::Node;

/// A restore can be taken up again for this long, whatever `write_id_retention` is.
const NAME_RETENTION: Duration = Duration::from_secs(366 * 86_400);
/// Keyed rows and view state wait for an epoch, which would otherwise take one group of each file.
const GROUPS_AT_ONCE: usize = 4;
const WRITES_AT_ONCE: usize = 32;
/// A region that is busy flushing refuses writes for a while.
const BUSY_PAUSE: Duration = Duration::from_millis(100);
const BUSY_PATIENCE: Duration = Duration::from_secs(30);
/// A row group's columns, their copies by home, and the writes made of those.
const GROUP_MEMORY_BYTES: usize = 16 << 20;
/// A refusal names at most this many views.
const VIEWS_NAMED: usize = 5;

impl Outline {
    /// Why a cluster with this many partitions cannot take the views' state, if it cannot.
    fn obstacle(&self, partitions: u32) -> Option<String> {
        let own = self.partitions;
        if self.catalog.cohorts.values().any(|cohort| cohort.layout != Cohort::LAYOUT) {
            return Some("it was laid out by another release: restore with that one".into());
        }
        (own != partitions).then(|| {
            format!(
                "it is in {own} partitions and the cluster has {partitions}: \
                 found the cluster with --partitions {own}"
            )
        })
    }

    fn into_step(self, carries_state: bool) -> Restore {
        let mut stats = BTreeMap::<RelationId, RelationStats>::new();
        let (oldest, view_rows) = match carries_state {
            true => (self.oldest, self.view_rows),
            false => Default::default(),
        };
        view_rows.iter().for_each(|(id, rows)| stats.entry(*id).or_default().view_rows = *rows);
        // These keep cohorts from being merged, which would lose what the missing rows gave them.
        oldest.iter().for_each(|(id, at)| stats.entry(*id).or_default().intake.oldest = Some(*at));
        let has_expired = |id: &RelationId| {
            let retention = self.catalog.get(*id).ok().and_then(|stream| stream.retention);
            retention.is_some_and(|kept| self.pinned_at.since(oldest[id]) >= kept)
        };
        let origin = Origin {
            backup: self.id,
            pinned_at: self.pinned_at,
            incomplete: oldest.keys().copied().filter(has_expired).collect(),
            carried: if carries_state { self.catalog.cohorts.clone() } else { BTreeMap::new() },
            is_finished: false,
        };
        Restore::Begin { catalog: Box::new(self.catalog), origin, stats }
    }
}

impl Node {
    pub(super) async fn begin_restore(self: Arc<Self>, asked: BeginRestore) -> Result<Restoring> {
        let BeginRestore { outline, may_forget } = asked;
        let obstacle = outline.obstacle(self.partitions());
        let at_risk = outline.catalog.views_that_outlive_rows().take(VIEWS_NAMED).join(", ");
        if let Some(obstacle) = obstacle.as_ref().filter(|_| !may_forget && !at_risk.is_empty()) {
            return Err(Code::WRONG_STATE.error(format!(
                "views such as {at_risk} keep what expired rows gave them, and their state cannot \
                 be carried over, because {obstacle}. Or give --forget-expired to fill them from \
                 the rows that are left"
            )));
        }
        let catalog = self.take_restore_step(outline.into_step(obstacle.is_none())).await?;
        let topology = self.cluster()?.topology();
        let address = |id| Some(topology.node(id).ok()?.address.clone());
        Ok(Restoring {
            nodes: self.live_nodes().into_iter().filter_map(address).collect(),
            carries_state: catalog.origin.as_ref().is_some_and(|it| !it.carried.is_empty()),
            is_loaded: !catalog.is_restoring(),
        })
    }

    /// Returns the catalog of an epoch in which the step has taken effect.
    async fn take_restore_step(&self, step: Restore) -> Result<Arc<Catalog>> {
        match self.cluster()?.command(&Command::Restore(step)).await? {
            Reply::Altered(catalog) => {
                self.await_catalog(Need { catalog, ..Need::default() }, |_| true).await
            }
            other => Err(Error::internal(format_args!("the catalog replied {other:?}"))),
        }
    }

    pub(super) async fn load_file(self: Arc<Self>, file: LoadFile) -> Result<()> {
        let LoadFile { backup, number, contents, parquet } = file;
        let catalog = self.catalog().await?;
        match catalog.origin.as_ref().filter(|origin| origin.backup == backup) {
            None => return Err(Code::WRONG_STATE.error("no restore of this backup has begun")),
            Some(origin) if origin.is_finished => return Ok(()),
            Some(_) => {}
        }
        let (decoder, regions, budget) =
            (Decoder::new(parquet)?, self.regions(), &self.budgets.queries);
        let load_group = async |group: usize| {
            let _memory = budget.reserve(GROUP_MEMORY_BYTES.min(budget.limit_bytes())).await?;
            let (decoder, catalog) = (decoder.clone(), catalog.clone());
            let anywhere = RegionId(((number as usize + group) % regions as usize) as u32);
            let writes = compute_off_thread(move || match contents {
                Contents::Table(id) => {
                    let table = catalog.get(id)?;
                    writes_of(table, &decoder.rows(group, table)?, regions, anywhere)
                }
                Contents::State(partition) => {
                    let state = Transplant { partition, entries: decoder.state(group)? };
                    Ok(vec![(anywhere, Write::of_state(codec::to_vec(&state).into())?)])
                }
            });
            let name = &format!("restore-{backup}-{number}:{group}");
            let save = |(region, write)| self.save_restored(region, write, name);
            let writes = stream::iter(writes.await?).map(Ok);
            writes.try_for_each_concurrent(WRITES_AT_ONCE, save).await
        };
        let groups = stream::iter(0..decoder.groups()).map(Ok);
        groups.try_for_each_concurrent(GROUPS_AT_ONCE, load_group).await
    }

    async fn save_restored(&self, region: RegionId, write: Write, name: &str) -> Result<()> {
        let started = Instant::now();
        loop {
            match self.save_for(region, write.clone(), Some(name.into()), "", NAME_RETENTION).await
            {
                Err(error) if error.code == Code::RETRY && started.elapsed() < BUSY_PATIENCE => {
                    sleep(BUSY_PAUSE).await
                }
                outcome => return outcome.map(drop),
            }
        }
    }

    pub(super) async fn finish_restore(self: Arc<Self>, asked: FinishRestore) -> Result<()> {
        let FinishRestore { backup, rows, settings } = asked;
        let catalog = self.flush().await?.catalog.clone();
        if catalog.is_restoring() {
            self.check_counts(&catalog, &rows).await?;
            for (name, value) in settings {
                let unknown = || Error::unsupported(format_args!("the setting {name}"));
                self.set_setting(Setting::named(&name).ok_or_else(unknown)?, value).await?;
            }
        }
        let opened = self.take_restore_step(Restore::Finish(backup)).await?;
        let need = Need { catalog: opened.version, ..Need::default() };
        let is_filled = |it: &Catalog| it.unfilled.keys().all(|view| it.is_pending(*view));
        let filled = self.await_catalog(need, is_filled).await?;
        let mut failed = catalog.unfilled.keys().filter_map(|view| filled.suspended.get(view));
        failed.next().cloned().map_or(Ok(()), Err)
    }

    async fn check_counts(
        &self,
        catalog: &Catalog,
        rows: &BTreeMap<RelationId, u64>,
    ) -> Result<()> {
        let stats = self.cluster()?.relation_stats().await?;
        for table in catalog.live().filter(|relation| !relation.is_view()) {
            let saved = stats.get(&table.id).map_or(0, |stats| stats.intake.rows);
            let wanted = rows.get(&table.id).copied().unwrap_or(0);
            if saved != wanted {
                let name = &table.name;
                let message = format!("{name} was given {saved} rows, and the backup has {wanted}");
                return Err(Code::WRONG_STATE.error(message));
            }
        }
        Ok(())
    }
}

/// One write for each home that the rows have. Rows without a home go `anywhere`.
fn writes_of(
    table: &Relation,
    rows: &RecordBatch,
    regions: u32,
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
