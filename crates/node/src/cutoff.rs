//! Which of a stream's stored rows count as expired, for a reader of the table or for a cohort.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use tidemark_base::{CohortId, Error, Result, Timestamp, WriteAt};
use tidemark_catalog::{Catalog, Omission, Relation};
use tidemark_dataflow::Expiry;
use tidemark_storage::{Batches, Filter, IDENTITY_COLUMNS, Piece, identities};

#[derive(Clone)]
pub struct Cutoff {
    /// No row that this keeps is expired.
    pub expiry: Expiry,
    /// If present, nor is a row that was saved after its ends.
    saved: Option<Arc<Omission>>,
}

impl Cutoff {
    /// The rows that the table does not show at an epoch that was pinned at `now`.
    pub fn at(stream: &Relation, now: Timestamp) -> Option<Self> {
        Self::under(stream, stream.hold.as_ref(), now)
    }

    pub(crate) fn under(
        stream: &Relation,
        hold: Option<&Arc<Omission>>,
        now: Timestamp,
    ) -> Option<Self> {
        let expiry = Expiry::of(stream, hold.map_or(now, |hold| hold.expired_at))?;
        Some(Self { expiry, saved: hold.cloned() })
    }

    /// The rows that a cohort was filled without.
    pub(crate) fn of_cohort(
        catalog: &Catalog,
        cohort: CohortId,
        stream: &Relation,
    ) -> Option<Self> {
        let cohort = catalog.cohorts.get(&cohort)?;
        let omits = cohort.holds.get(&stream.id).or(cohort.omits.as_ref())?;
        Self::under(stream, Some(omits), omits.expired_at)
    }

    /// How many of a table's rows are older than its retention at `now`.
    pub fn count_expired(table: &Relation, rows: &RecordBatch, now: Timestamp) -> Result<usize> {
        let Some(expiry) = Expiry::of(table, now) else { return Ok(0) };
        Ok(expiry.expired(rows.column(expiry.column))?.count_set_bits())
    }

    pub(crate) fn covers(&self, time: i64, at: WriteAt) -> bool {
        let was_saved = |saved: &Arc<Omission>| {
            saved.ends.get(at.region.index()).is_some_and(|end| at.position <= *end)
        };
        time < self.expiry.oldest_kept && self.saved.as_ref().is_none_or(was_saved)
    }

    /// As [`Piece::read`], without the expired rows.
    pub fn read(
        &self,
        piece: &Piece,
        stream: &Relation,
        projection: &[usize],
        filter: &Filter,
    ) -> Batches {
        let (cutoff, mut columns, width) = (self.clone(), projection.to_vec(), projection.len());
        let identity = stream.columns.len()..stream.columns.len() + IDENTITY_COLUMNS;
        let needed = identity.filter(|_| self.saved.is_some()).chain([self.expiry.column]);
        let mut place = |column| {
            columns.iter().position(|known| *known == column).unwrap_or_else(|| {
                columns.push(column);
                columns.len() - 1
            })
        };
        let places: Vec<usize> = needed.map(&mut place).collect();
        let keep = move |rows: Result<RecordBatch>| {
            let (time, identity) = places.split_last().expect("the time is last");
            cutoff.keep(&rows?, *time, identity, width)
        };
        Box::new(piece.read(stream, &columns, filter).map(keep))
    }

    /// The first `width` columns of the rows that have not expired, given where their times and
    /// identities are.
    pub(crate) fn keep(
        &self,
        rows: &RecordBatch,
        time: usize,
        identity: &[usize],
        width: usize,
    ) -> Result<RecordBatch> {
        if self.saved.is_none() {
            return self.expiry.keep(rows, time, width);
        }
        let times = cast(rows.column(time), &DataType::Int64).map_err(Error::internal)?;
        let identity: Vec<_> = identity.iter().map(|&column| rows.column(column).clone()).collect();
        let all = identities(&identity).zip(times.as_primitive::<Int64Type>());
        let kept = all.map(|((at, _), time)| time.is_none_or(|time| !self.covers(time, at)));
        let wanted = rows.project(&Vec::from_iter(0..width)).map_err(Error::internal)?;
        filter_record_batch(&wanted, &kept.collect::<BooleanArray>()).map_err(Error::internal)
    }
}

/// All columns of a piece's rows, without those that a cutoff covers.
pub(crate) fn read_unexpired(piece: &Piece, stream: &Relation, cutoff: Option<&Cutoff>) -> Batches {
    let (columns, filter) = (Vec::from_iter(0..stream.columns.len()), Filter::default());
    match cutoff {
        Some(cutoff) => cutoff.read(piece, stream, &columns, &filter),
        None => piece.read(stream, &columns, &filter),
    }
}
