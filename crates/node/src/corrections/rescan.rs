//! Finding the next minima, maxima and top rows for a postponed correction.
//!
//! The writer's node asks the partitions which groups lose their winners, and has one replica of
//! each region scan for those groups. Nothing here is on an epoch's path.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Epoch, Error, GroupId, PartitionId, Position, RegionId, RelationId, Result, RowSet, Timestamp,
};
use tidemark_catalog::{Catalog, Relation};
use tidemark_cluster::requests;
use tidemark_dataflow::correct::{
    Age, Findings, Inquiry, KeyValues, Mends, Note, Postponement, Rescan,
};
use tidemark_dataflow::{Expiry, Plan};
use tidemark_epoch::compute_off_thread;
use tidemark_meta::PausedFills;
use tidemark_storage::{Condition, Filter, Piece, Remains, Test, Value, map_keys};

use super::expiring::{given_to, read_whole};
use super::fills::unread_in;
use super::legacy::{Legacy, gap_for};
use crate::upkeep::num_cores;
use crate::{Cutoff, Node, Snapshot};

/// One scan looks for at most this many groups, which bounds its messages.
const GROUPS_A_SCAN: usize = 65_536;
const SCANS_AT_ONCE: usize = 4;
/// A scan takes one core in this many on each node.
const CORES_PER_THREAD: usize = 8;
/// More values than this prune by their range alone.
const MAX_LISTED_VALUES: usize = 256;

type Deleted = BTreeMap<RelationId, Arc<RowSet>>;

#[derive(Serialize, Deserialize)]
struct AskPostponement {
    epoch: Epoch,
    partitions: Vec<PartitionId>,
    id: u64,
}

#[derive(Serialize, Deserialize)]
struct Scan {
    epoch: Epoch,
    regions: Vec<RegionId>,
    inquiry: Arc<Inquiry>,
    deleted: Deleted,
    /// When the correction read those.
    read_at: Timestamp,
    /// For each of the regions, the last position that the inquiry's cohort has not been given.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    unread: Vec<Position>,
}

/// Asks what the legacy of the inquiry's cohort holds.
#[derive(Serialize, Deserialize)]
struct Recall {
    epoch: Epoch,
    partitions: Vec<PartitionId>,
    inquiry: Arc<Inquiry>,
}

requests! {
    Recall => Vec<Findings>, 538, Bulk;
    AskPostponement => Vec<Postponement>, 540, Bulk;
    Scan => Vec<Findings>, 541, Bulk;
}

impl Node {
    pub(crate) fn serve_rescans(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, ask| node.answer_postponement(ask));
        self.net.serve_with(self, |node, _, scan| node.answer_scan(scan));
        self.net.serve_with(self, |node, _, recall| node.answer_recall(recall));
        self.serve_unread_rows();
    }

    /// The last epoch that postponed a correction, and the groups that it began to watch.
    pub(super) async fn postponement(
        &self,
        id: u64,
    ) -> Result<Option<(Arc<Snapshot>, Vec<Inquiry>)>> {
        let mut snapshot = self.snapshot(&[]).await?;
        loop {
            let (epoch, all) = (snapshot.epoch, (0..snapshot.partitions()).map(PartitionId));
            let ask = |partitions| AskPostponement { epoch, partitions, id };
            let found =
                self.ask_replicas(all, |id| GroupId::State(*id), ask).await?.into_iter().flatten();
            let (epochs, inquiries): (Vec<_>, Vec<_>) =
                found.map(|it| (it.since, it.inquiries)).unzip();
            match epochs.into_iter().flatten().max() {
                None => return Ok(None),
                Some(since) if since == epoch => return Ok(Some((snapshot, inquiries.concat()))),
                Some(since) => snapshot = self.snapshot_held(since).await?,
            }
        }
    }

    async fn answer_postponement(
        self: Arc<Self>,
        ask: AskPostponement,
    ) -> Result<Vec<Postponement>> {
        let (snapshot, mut states) = (self.snapshot_held(ask.epoch).await?, Vec::new());
        for partition in ask.partitions {
            states.push(self.read_partition(&snapshot, partition).await?);
        }
        compute_off_thread(move || {
            let plan = self.plan(&snapshot)?;
            states.iter().map(|state| plan.postponement(&**state, ask.id)).collect()
        })
        .await
    }

    pub(super) async fn rescan(
        &self,
        snapshot: &Snapshot,
        inquiries: Vec<Inquiry>,
        (note, fills): (&Note, Option<&PausedFills>),
    ) -> Result<Vec<Mends>> {
        let (plan, epoch) = (&self.plan(snapshot)?, snapshot.epoch);
        let mend = |inquiry: Inquiry| async move {
            let regions = self.regions_for(snapshot, &Rescan::new(plan, &inquiry)?)?;
            let (inquiry, plan) = (Arc::new(inquiry), plan.clone());
            let scan = |regions: Vec<_>| Scan {
                unread: regions.iter().map(|id| unread_in(fills, inquiry.cohort(), *id)).collect(),
                epoch,
                deleted: note.claims.clone(),
                read_at: note.read_at,
                regions,
                inquiry: inquiry.clone(),
            };
            let mut found = self.ask_replicas(regions, |id| GroupId::Region(*id), scan).await?;
            if snapshot.catalog.origin.is_some() {
                let recall = |partitions| Recall { epoch, partitions, inquiry: inquiry.clone() };
                let all = (0..snapshot.partitions()).map(PartitionId);
                found.extend(self.ask_replicas(all, |id| GroupId::State(*id), recall).await?);
            }
            compute_off_thread(move || plan.mends(Arc::unwrap_or_clone(inquiry), found.concat()))
                .await
        };
        let inquiries = stream::iter(Inquiry::regroup(inquiries, GROUPS_A_SCAN));
        inquiries.map(mend).buffer_unordered(SCANS_AT_ONCE).try_collect().await
    }

    /// The regions that may hold the rows of a rescan's groups, or have held them.
    fn regions_for(&self, snapshot: &Snapshot, rescan: &Rescan) -> Result<BTreeSet<RegionId>> {
        let (mut regions, homes) = (BTreeSet::new(), snapshot.homes());
        for (id, keys) in rescan.streams()? {
            let source = Source::new(snapshot.catalog.get(id)?, &keys, snapshot.pinned_at);
            // A region whose strays have expired is no longer listed, but must tell of the gap.
            let may_have_lost_strays = snapshot.record().strays.newest(id) > Epoch(0)
                && source.expiry.is_some_and(|it| source.reaches_back_to(it.oldest_kept));
            let shard_by = source.stream.shard_by().filter(|_| !may_have_lost_strays);
            match keys.iter().find(|key| Some(key.column) == shard_by && key.is_exact()) {
                Some(key) => {
                    let keys = map_keys(&key.values, |key| key)?.into_iter();
                    regions.extend(
                        keys.flat_map(|key| homes.all_of(key, id)).chain(snapshot.strays(id)),
                    );
                }
                None => regions.extend((0..homes.regions).map(RegionId)),
            }
        }
        Ok(regions)
    }

    async fn answer_scan(self: Arc<Self>, scan: Scan) -> Result<Vec<Findings>> {
        let snapshot = self.snapshot_held(scan.epoch).await?;
        let (plan, mut pieces, mut remains) = (self.plan(&snapshot)?, Vec::new(), Vec::new());
        for (id, keys) in Rescan::new(&plan, &scan.inquiry)?.streams()? {
            let source =
                Arc::new(Source::new(snapshot.catalog.get(id)?, &keys, snapshot.pinned_at));
            let deleted = scan.deleted.get(&id).cloned().unwrap_or_default();
            for (&region, &unread) in scan.regions.iter().zip_eq(&scan.unread) {
                let (all, own) =
                    self.all_rows(&snapshot, region, &source.stream, scan.read_at).await?;
                let given = all.into_iter().filter_map(|it| it.within(unread, Position(u64::MAX)));
                let wanted = given.filter(|it| it.may_match(&source.stream, &source.filter));
                pieces.extend(wanted.map(|piece| (source.clone(), piece.without(deleted.clone()))));
                let gap = gap_for(
                    (&snapshot.catalog, scan.inquiry.cohort()),
                    (&source.stream, region),
                    &own,
                );
                let has_gaps = source.meets_gap(gap, &own.summary);
                remains.push((own.summary, has_gaps));
            }
        }
        let threads = (num_cores() / CORES_PER_THREAD).clamp(1, pieces.len().max(1));
        let tally = |thread| {
            let share: Vec<_> = pieces.iter().skip(thread).step_by(threads).cloned().collect();
            let (catalog, plan, inquiry) =
                (snapshot.catalog.clone(), plan.clone(), scan.inquiry.clone());
            compute_off_thread(move || tally(&catalog, &plan, &inquiry, &share))
        };
        let found = futures::future::try_join_all((0..threads).map(tally)).await?;
        compute_off_thread(move || {
            let remains =
                remains.iter().filter(|(summary, has_gaps)| *has_gaps || !summary.is_empty());
            let recalled = remains.map(|it| Findings::in_remains(&scan.inquiry, &it.0, it.1));
            found.into_iter().map(Ok).chain(recalled).collect()
        })
        .await
    }

    async fn answer_recall(self: Arc<Self>, recall: Recall) -> Result<Vec<Findings>> {
        let Recall { epoch, partitions, inquiry } = recall;
        let (snapshot, mut states) = (self.snapshot_held(epoch).await?, Vec::new());
        for partition in partitions {
            states.push(self.read_partition(&snapshot, partition).await?);
        }
        compute_off_thread(move || {
            let (plan, mut sources, mut found) =
                (self.plan(&snapshot)?, BTreeMap::new(), Vec::new());
            for (id, keys) in Rescan::new(&plan, &inquiry)?.streams()? {
                let source = Source::new(snapshot.catalog.get(id)?, &keys, snapshot.pinned_at);
                sources.insert(id, source);
            }
            for state in states {
                Legacy::visit_all(&*state, inquiry.cohort(), |Legacy { stream, summary, gap }| {
                    let Some(source) = sources.get(&stream) else { return Ok(()) };
                    let has_gaps = source.meets_gap(gap, &summary);
                    Findings::in_remains(&inquiry, &summary, has_gaps).map(|it| found.push(it))
                })?;
            }
            Ok(found)
        })
        .await
    }

    /// A region's stored rows, and the remains of exactly those that it no longer stores.
    pub(super) async fn all_rows(
        &self,
        snapshot: &Snapshot,
        id: RegionId,
        stream: &Relation,
        read_at: Timestamp,
    ) -> Result<(Vec<Piece>, Remains)> {
        loop {
            let remains = self.replicas.region(id)?.remains(stream, read_at);
            let pieces = self.scan_region(snapshot, id, stream).await?;
            if remains == self.replicas.region(id)?.remains(stream, read_at) {
                return Ok((pieces, remains));
            }
        }
    }
}

struct Source {
    stream: Arc<Relation>,
    filter: Filter,
    /// No row that this keeps has expired.
    expiry: Option<Expiry>,
    /// A hold or a longer retention lets a correction reach rows that it does not keep.
    has_older_rows: bool,
    /// One of the groups' keys comes from the time.
    is_bucketed: bool,
}

impl Source {
    fn new(stream: &Arc<Relation>, keys: &[KeyValues], now: Timestamp) -> Self {
        let filter = Filter { conditions: keys.iter().filter_map(condition).collect() };
        let is_bucketed = keys.iter().any(|key| Some(key.column) == stream.time_column);
        let cutoff = Cutoff::under(stream, None, now);
        let has_older_rows =
            stream.hold.is_some() || cutoff.as_ref().is_some_and(Cutoff::differs_by_generation);
        let expiry = cutoff.map(|it| it.expiry);
        Self { stream: stream.clone(), filter, expiry, has_older_rows, is_bucketed }
    }

    /// Whether a wanted row may be among those that a summary lacks.
    fn meets_gap(&self, gap: Option<i64>, summary: &[u8]) -> bool {
        // The summaries have dropped those rows' time buckets.
        let has_dropped = self.has_older_rows && self.is_bucketed && !summary.is_empty();
        let dropped = self.expiry.filter(|_| has_dropped).map(|expiry| expiry.oldest_kept - 1);
        gap.max(dropped).is_some_and(|newest| self.reaches_back_to(newest))
    }

    /// Whether a wanted row can have this time, or an earlier one.
    fn reaches_back_to(&self, time: i64) -> bool {
        let is_later = |Condition { column, test }: &Condition| {
            let least = match test {
                Test::Between { low, .. } => low.as_ref(),
                Test::OneOf(values) => values.iter().min(),
                Test::Ranges(_) => None,
            };
            Some(*column) == self.stream.time_column && least > Some(&Value::Int(time))
        };
        !self.filter.conditions.iter().any(is_later)
    }

    /// The rows of each age.
    fn split(&self, rows: RecordBatch) -> Result<Vec<(Age, RecordBatch)>> {
        let Some(expiry) = self.expiry else { return Ok(vec![(Age::Live, rows)]) };
        let expired = expiry.expired(rows.column(expiry.column))?;
        let those = |mask: BooleanArray| filter_record_batch(&rows, &mask).map_err(Error::internal);
        Ok(vec![(Age::Live, those((!&expired).into())?), (Age::Expired, those(expired.into())?)])
    }
}

fn tally(
    catalog: &Catalog,
    plan: &Plan,
    inquiry: &Inquiry,
    pieces: &[(Arc<Source>, Piece)],
) -> Result<Findings> {
    let mut rescan = Rescan::new(plan, inquiry)?;
    for (source, piece) in pieces {
        for rows in read_whole(piece, &source.stream, &source.filter) {
            let rows = given_to(catalog, inquiry.cohort(), &source.stream, &rows?)?;
            for (age, rows) in source.split(rows)?.iter().filter(|it| it.1.num_rows() > 0) {
                rescan.push(source.stream.id, rows, *age);
            }
        }
    }
    Ok(rescan.finish())
}

/// A test that every row of the wanted groups passes. NULL would pass none.
fn condition(KeyValues { column, values, spread }: &KeyValues) -> Option<Condition> {
    let data_type = Some(values.data_type()).filter(|_| values.null_count() == 0)?;
    let values: Vec<Value> = match values.as_string_opt::<i32>() {
        Some(text) => text.iter().flatten().map(|text| Value::Text(text.into())).collect(),
        None if data_type.is_integer()
            || matches!(data_type, DataType::Date32 | DataType::Timestamp(..)) =>
        {
            let integers = cast(values, &DataType::Int64).ok()?;
            integers.as_primitive::<Int64Type>().values().iter().copied().map(Value::Int).collect()
        }
        None => return None,
    };
    let values: Vec<Value> = values.into_iter().sorted().dedup().collect();
    let test = match values.last()?.clone() {
        _ if *spread == 0 && values.len() <= MAX_LISTED_VALUES => Test::OneOf(values),
        Value::Int(last) => Test::Between {
            low: values.first().cloned(),
            high: Some(Value::Int(last.saturating_add(*spread))),
        },
        last => Test::Between { low: values.first().cloned(), high: Some(last) },
    };
    Some(Condition { column: *column, test })
}
