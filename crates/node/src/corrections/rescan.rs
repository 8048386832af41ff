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
    Epoch, Error, GroupId, PartitionId, RegionId, RelationId, Result, RowSet, Timestamp,
};
use tidemark_catalog::Relation;
use tidemark_cluster::requests;
use tidemark_dataflow::correct::{Age, Findings, Inquiry, KeyValues, Mends, Postponement, Rescan};
use tidemark_dataflow::{Expiry, Plan};
use tidemark_epoch::compute_off_thread;
use tidemark_storage::{Condition, Filter, Piece, Test, Value, homes};

use crate::upkeep::num_cores;
use crate::{Node, Snapshot};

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
}

requests! {
    AskPostponement => Vec<Postponement>, 540, Bulk;
    Scan => Vec<Findings>, 541, Bulk;
}

impl Node {
    pub(crate) fn serve_rescans(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, ask| node.answer_postponement(ask));
        self.net.serve_with(self, |node, _, scan| node.answer_scan(scan));
    }

    /// The last epoch that postponed a correction, and the groups that it began to watch.
    pub(super) async fn postponement(
        &self,
        id: u64,
    ) -> Result<Option<(Arc<Snapshot>, Vec<Inquiry>)>> {
        let mut snapshot = self.snapshot(&[]).await?;
        loop {
            let (epoch, all) = (snapshot.epoch, (0..self.partitions()).map(PartitionId));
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
        deleted: &Deleted,
    ) -> Result<Vec<Mends>> {
        let (plan, epoch) = (&self.plan(snapshot)?, snapshot.epoch);
        let mend = |inquiry: Inquiry| async move {
            let regions = self.regions_for(snapshot, &Rescan::new(plan, &inquiry)?)?;
            let (inquiry, plan) = (Arc::new(inquiry), plan.clone());
            let scan = |regions| Scan {
                epoch,
                deleted: deleted.clone(),
                regions,
                inquiry: inquiry.clone(),
            };
            let found = self.ask_replicas(regions, |id| GroupId::Region(*id), scan).await?;
            compute_off_thread(move || plan.mends(Arc::unwrap_or_clone(inquiry), found.concat()))
                .await
        };
        let inquiries = stream::iter(Inquiry::regroup(inquiries, GROUPS_A_SCAN));
        inquiries.map(mend).buffer_unordered(SCANS_AT_ONCE).try_collect().await
    }

    /// The regions that may hold the rows of a rescan's groups, or have held them.
    fn regions_for(&self, snapshot: &Snapshot, rescan: &Rescan) -> Result<BTreeSet<RegionId>> {
        let mut regions = BTreeSet::new();
        for (id, keys) in rescan.streams()? {
            let source = Source::new(snapshot.catalog.get(id)?, &keys, snapshot.pinned_at);
            // A region whose strays have expired is no longer listed, but must tell of the gap.
            let may_have_lost_strays = snapshot.record().strays.newest(id) > Epoch(0)
                && source.expiry.is_some_and(|it| source.reaches_back_to(it.oldest_kept));
            let shard_by = source.stream.shard_by().filter(|_| !may_have_lost_strays);
            match keys.iter().find(|key| Some(key.column) == shard_by && key.is_exact()) {
                Some(key) => regions.extend(
                    homes(&key.values, self.regions())?.into_iter().chain(snapshot.strays(id)),
                ),
                None => regions.extend((0..self.regions()).map(RegionId)),
            }
        }
        Ok(regions)
    }

    async fn answer_scan(self: Arc<Self>, scan: Scan) -> Result<Vec<Findings>> {
        let snapshot = self.snapshot_held(scan.epoch).await?;
        let (plan, mut pieces, mut has_gaps) = (self.plan(&snapshot)?, Vec::new(), false);
        let cohort = snapshot.catalog.cohorts.get(&scan.inquiry.cohort());
        let filled_at = cohort.and_then(|cohort| cohort.omits_expired_at);
        for (id, keys) in Rescan::new(&plan, &scan.inquiry)?.streams()? {
            let source = Source::new(snapshot.catalog.get(id)?, &keys, snapshot.pinned_at);
            let at_fill = filled_at.and_then(|at| Expiry::of(&source.stream, at));
            let source = Arc::new(Source { at_fill, ..source });
            let backed_up = snapshot.catalog.backed_up_without_rows(scan.inquiry.cohort(), id);
            let omitted = backed_up.and_then(|at| Expiry::of(&source.stream, at));
            has_gaps |= omitted.is_some_and(|it| source.reaches_back_to(it.oldest_kept - 1));
            let deleted = scan.deleted.get(&id).cloned().unwrap_or_default();
            for &region in &scan.regions {
                let all = self.scan_region(&snapshot, region, &source.stream).await?.into_iter();
                let wanted = all.filter(|piece| piece.may_match(&source.stream, &source.filter));
                pieces.extend(wanted.map(|piece| (source.clone(), piece.without(deleted.clone()))));
                let gone = self.replicas.region(region)?.expired_through(&source.stream);
                has_gaps |= gone.is_some_and(|newest| source.reaches_back_to(newest));
            }
        }
        let threads = (num_cores() / CORES_PER_THREAD).clamp(1, pieces.len().max(1));
        let tally = |thread| {
            let share: Vec<_> = pieces.iter().skip(thread).step_by(threads).cloned().collect();
            let (plan, inquiry) = (plan.clone(), scan.inquiry.clone());
            compute_off_thread(move || tally(&plan, &inquiry, &share))
        };
        let mut found = futures::future::try_join_all((0..threads).map(tally)).await?;
        found[0].has_gaps = has_gaps;
        Ok(found)
    }
}

struct Source {
    stream: Arc<Relation>,
    filter: Filter,
    expiry: Option<Expiry>,
    /// The rows that the view was filled without.
    at_fill: Option<Expiry>,
}

impl Source {
    fn new(stream: &Arc<Relation>, keys: &[KeyValues], now: Timestamp) -> Self {
        let filter = Filter { conditions: keys.iter().filter_map(condition).collect() };
        Self { stream: stream.clone(), filter, expiry: Expiry::of(stream, now), at_fill: None }
    }

    /// Whether a wanted row can have this time, or an earlier one.
    fn reaches_back_to(&self, time: i64) -> bool {
        let is_later = |Condition { column, test }: &Condition| {
            let least = match test {
                Test::Between { low, .. } => low.as_ref(),
                Test::OneOf(values) => values.iter().min(),
            };
            Some(*column) == self.stream.time_column && least > Some(&Value::Int(time))
        };
        !self.filter.conditions.iter().any(is_later)
    }

    /// The rows of each age.
    fn split(&self, rows: RecordBatch) -> arrow::error::Result<Vec<(Age, RecordBatch)>> {
        let Some(Expiry { column, oldest_kept }) = self.expiry else {
            return Ok(vec![(Age::Live, rows)]);
        };
        let age_of = |time: Option<i64>| match time.filter(|time| *time < oldest_kept) {
            None => Age::Live,
            Some(time) if self.at_fill.is_some_and(|it| time < it.oldest_kept) => Age::Doubtful,
            Some(_) => Age::Expired,
        };
        let times = cast(rows.column(column), &DataType::Int64)?;
        let ages: Vec<Age> = times.as_primitive::<Int64Type>().iter().map(age_of).collect();
        let those = |age: Age| {
            let mask: BooleanArray = ages.iter().map(|own| Some(*own == age)).collect();
            Ok((age, filter_record_batch(&rows, &mask)?))
        };
        [Age::Live, Age::Expired, Age::Doubtful]
            .into_iter()
            .filter(|age| ages.contains(age))
            .map(those)
            .collect()
    }
}

fn tally(plan: &Plan, inquiry: &Inquiry, pieces: &[(Arc<Source>, Piece)]) -> Result<Findings> {
    let mut rescan = Rescan::new(plan, inquiry)?;
    for (source, piece) in pieces {
        let columns: Vec<_> = (0..source.stream.columns.len()).collect();
        for rows in piece.read(&source.stream, &columns, &source.filter) {
            for (age, rows) in source.split(rows?).map_err(Error::internal)? {
                rescan.push(source.stream.id, &rows, age);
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
