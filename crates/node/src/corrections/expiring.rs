//! Expiring a region's rows, and summing them up for the corrections that may need their extremes.
//!
//! That passes each row through every minimum, maximum and top once more, so it has a small share
//! of the node's time and memory. Rows that expire beyond those leave a gap in the remains.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::{Code, CohortId, Error, RegionId, Result};
use tidemark_catalog::{Catalog, Relation};
use tidemark_cluster::Committed;
use tidemark_dataflow::Plan;
use tidemark_dataflow::correct::Summarizer;
use tidemark_storage::{Filter, IDENTITY_COLUMNS, Oldest, Piece, Region, Summarize};

use crate::Cutoff;
use crate::memory::Budgets;
use crate::plans::Plans;

/// Summing up takes one part in this many of a core's time,
const TIME_ONE_IN: u32 = 20;
/// of which this much can be saved up.
const LONGEST_BURST: Duration = Duration::from_secs(5);
/// A summary is written again with each of its region's checkpoints.
pub(super) const MAX_SUMMARY_BYTES: usize = 4 << 20;
/// The remains of one stream take at most one part in this many of the memory that is shared out.
const REMAINS_ONE_IN: usize = 64;

pub(crate) struct Expirer {
    plans: Arc<Plans>,
    /// For one stream's summaries in all of the node's regions.
    memory_bytes: usize,
    /// When the time that was spent so far will have been earned.
    earned_at: Mutex<Instant>,
}

impl Expirer {
    pub fn new(plans: Arc<Plans>, budgets: &Budgets) -> Self {
        let memory_bytes = budgets.shared_bytes / REMAINS_ONE_IN;
        Self { plans, memory_bytes, earned_at: Mutex::new(Instant::now()) }
    }

    /// The node has `regions` replicas.
    pub fn expire(
        &self,
        (id, region): (RegionId, &Region),
        current: &Committed,
        oldest: Oldest,
        regions: usize,
    ) -> Result<()> {
        let streams = current.catalog.live().filter(|it| it.is_stream() && it.retention.is_some());
        for stream in streams.filter(|stream| region.has_expired_rows(stream, oldest.pinned_at)) {
            self.if_free((id, regions), stream, current, oldest, |summarize| {
                region.expire(stream, &current.record.cut(id), oldest, summarize)
            })?;
        }
        Ok(())
    }

    /// Calls `expire`, with a way to sum rows up if views need that, unless the stream must keep them.
    pub fn if_free(
        &self,
        (id, regions): (RegionId, usize),
        stream: &Relation,
        Committed { catalog, record, .. }: &Committed,
        oldest: Oldest,
        expire: impl FnOnce(Option<Summarize>),
    ) -> Result<()> {
        // A fill counts retention from its start, and which views have these rows is known
        // only afterwards.
        if stream.retention.is_none() || catalog.is_restoring() || catalog.is_frozen(stream.id) {
            return Ok(());
        }
        // Some readable epoch shows its expired rows, or the next one will.
        if stream.hold.is_some()
            || stream.held_until >= oldest.pinned_at
            || catalog.missing_holds(&record.view_errors).contains(&stream.id)
        {
            return Ok(());
        }
        let plan = self.plans.of(catalog)?;
        let max_bytes = MAX_SUMMARY_BYTES.min(self.memory_bytes / regions.max(1));
        let summarize: Summarize = &|earlier, pieces, newest| {
            let summary = self.summarize((catalog, &plan, stream), earlier, pieces, newest);
            let summary = summary.inspect_err(|error| {
                tracing::debug!(region = %id, %error, "the extremes of expired rows are lost");
            });
            summary.ok().filter(|summary| summary.len() <= max_bytes)
        };
        let is_needed = !plan.cohorts_with_extremes(stream)?.is_empty();
        expire(is_needed.then_some(summarize));
        Ok(())
    }

    fn summarize(
        &self,
        (catalog, plan, stream): (&Catalog, &Plan, &Relation),
        earlier: &[u8],
        pieces: &[Piece],
        newest: i64,
    ) -> Result<Bytes> {
        let mut summarizer = Summarizer::new(plan, stream, newest)?;
        let (cohorts, mut lap) = (plan.cohorts_with_extremes(stream)?, Instant::now());
        self.spend(&mut lap)?;
        for rows in pieces.iter().flat_map(|it| read_whole(it, stream, &Filter::default())) {
            let rows = rows?;
            for &cohort in &cohorts {
                summarizer.push(cohort, &given_to(catalog, cohort, stream, &rows)?)?;
                self.spend(&mut lap)?;
            }
        }
        let summary = summarizer.finish(earlier)?;
        self.spend(&mut lap).map(|()| summary.into())
    }

    /// Counts the time since `lap`, and fails if there is none left.
    fn spend(&self, lap: &mut Instant) -> Result<()> {
        let (mut earned_at, now) = (self.earned_at.lock(), Instant::now());
        *earned_at = now.max(*earned_at) + (now - std::mem::replace(lap, now)) * TIME_ONE_IN;
        match *earned_at > now + LONGEST_BURST * TIME_ONE_IN {
            true => Err(Code::LIMIT_EXCEEDED.error("rows expire too fast to be summed up")),
            false => Ok(()),
        }
    }
}

/// A piece's rows with all their columns, and then their identities.
pub(super) fn read_whole(
    piece: &Piece,
    stream: &Relation,
    filter: &Filter,
) -> tidemark_storage::Batches {
    piece.read(stream, &Vec::from_iter(0..stream.columns.len() + IDENTITY_COLUMNS), filter)
}

/// Those of some [whole](read_whole) rows that a cohort has, without their identities.
pub(super) fn given_to(
    catalog: &Catalog,
    cohort: CohortId,
    stream: &Relation,
    rows: &RecordBatch,
) -> Result<RecordBatch> {
    let width = stream.columns.len();
    match Cutoff::of_cohort(catalog, cohort, stream) {
        Some(omitted) => {
            let identity = Vec::from_iter(width..width + IDENTITY_COLUMNS);
            omitted.keep(rows, omitted.expiry.column, &identity, width)
        }
        None => rows.project(&Vec::from_iter(0..width)).map_err(Error::internal),
    }
}
