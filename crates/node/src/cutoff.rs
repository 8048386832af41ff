//! Which of a stream's stored rows count as expired, for a reader of the table or for a cohort.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use tidemark_base::{Code, CohortId, Error, Result, Timestamp, WriteAt};
use tidemark_catalog::{Catalog, Omission, Relation};
use tidemark_dataflow::Expiry;
use tidemark_meta::{EpochRecord, Skew};
use tidemark_storage::{
    Batches, Condition, Filter, IDENTITY_COLUMNS, Piece, Test, Value, identities,
};

use crate::Snapshot;

#[derive(Clone)]
pub struct Cutoff {
    /// No row that this keeps is expired.
    pub expiry: Expiry,
    /// If present, nor is a row that was saved after its ends.
    saved: Option<Arc<Omission>>,
    /// If the stream's generations differ in it, the least time that each keeps.
    generations: Option<Arc<(Relation, Vec<i64>)>>,
}

impl Cutoff {
    /// The rows that a snapshot's table does not show.
    pub fn at(stream: &Relation, snapshot: &Snapshot) -> Option<Self> {
        Self::under(stream, snapshot.seen_hold(stream), snapshot.pinned_at)
    }

    /// The rows that a stream need not keep at an epoch that was pinned at `now`.
    pub fn of_unheld(stream: &Relation, now: Timestamp) -> Option<Self> {
        Self::under(stream, stream.hold.as_ref(), now)
    }

    pub fn of_omission(stream: &Relation, omitted: &Arc<Omission>) -> Option<Self> {
        Self::under(stream, Some(omitted), omitted.expired_at)
    }

    pub(crate) fn under(
        stream: &Relation,
        hold: Option<&Arc<Omission>>,
        now: Timestamp,
    ) -> Option<Self> {
        let cutoffs = stream.cutoffs(hold.map_or(now, |hold| hold.expired_at));
        let kept: Vec<_> = cutoffs.map(|cutoff| stream.least_time_from(cutoff)).collect();
        let expiry = Expiry { column: stream.time_column?, oldest_kept: *kept.iter().max()? };
        let differ = kept.iter().any(|it| *it != expiry.oldest_kept);
        let generations = differ.then(|| Arc::new((stream.clone(), kept)));
        Some(Self { expiry, saved: hold.cloned(), generations })
    }

    /// Whether some rows are kept though they are older than others that have expired.
    pub(crate) fn differs_by_generation(&self) -> bool {
        self.generations.is_some()
    }

    /// The same for one piece's rows. If those are of one generation, their identities need not be read.
    fn narrowed_to(&self, piece: &Piece) -> Self {
        let of_one_generation = || {
            let (stream, kept) = self.generations.as_deref()?;
            let [first, last] = piece.writes()?.map(|at| stream.generation_of(at));
            let expiry = Expiry { oldest_kept: kept[first], ..self.expiry };
            (first == last).then(|| Self { expiry, saved: self.saved.clone(), generations: None })
        };
        of_one_generation().unwrap_or_else(|| self.clone())
    }

    /// The rows that a cohort was filled without.
    pub(crate) fn of_cohort(
        catalog: &Catalog,
        cohort: CohortId,
        stream: &Relation,
    ) -> Option<Self> {
        Self::of_omission(stream, catalog.omission(cohort, stream.id)?)
    }

    /// How many of a table's new rows have expired at an epoch. Fails if some have only because its
    /// time is ahead of the clocks, as they would never be shown.
    pub fn count_expired(
        table: &Relation,
        rows: &RecordBatch,
        epoch: &EpochRecord,
    ) -> Result<usize> {
        let count = |time| -> Result<usize> {
            let Some(expiry) = Expiry::of(table, time) else { return Ok(0) };
            Ok(expiry.expired(rows.column(expiry.column))?.count_set_bits())
        };
        let expired = count(epoch.pinned_at)?;
        match epoch.skew {
            Some(Skew::Behind(clocks)) if count(clocks)? < expired => {
                Err(Code::WRONG_STATE.error(format!(
                    "rows for \"{}\" would expire at once, because now() is {} s ahead of most \
                     nodes' clocks",
                    table.name,
                    epoch.pinned_at.since(clocks).as_secs()
                )))
            }
            _ => Ok(expired),
        }
    }

    pub(crate) fn covers(&self, time: i64, at: WriteAt) -> bool {
        let own = self.generations.as_deref().map(|(stream, kept)| kept[stream.generation_of(at)]);
        time < own.unwrap_or(self.expiry.oldest_kept)
            && self.saved.as_ref().is_none_or(|saved| saved.had_saved(at))
    }

    fn needs_identities(&self) -> bool {
        self.saved.is_some() || self.differs_by_generation()
    }

    /// As [`Piece::read`], without the expired rows.
    pub fn read(
        &self,
        piece: &Piece,
        stream: &Relation,
        projection: &[usize],
        filter: &Filter,
    ) -> Batches {
        let (cutoff, mut columns, width) =
            (self.narrowed_to(piece), projection.to_vec(), projection.len());
        let identity = stream.columns.len()..stream.columns.len() + IDENTITY_COLUMNS;
        let needed = identity.filter(|_| cutoff.needs_identities()).chain([self.expiry.column]);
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
        if !self.needs_identities() {
            return self.expiry.keep(rows, time, width);
        }
        let identity: Vec<_> = identity.iter().map(|&column| rows.column(column).clone()).collect();
        let kept = !&self.covered(rows.column(time), &identity)?;
        let wanted = rows.project(&Vec::from_iter(0..width)).map_err(Error::internal)?;
        filter_record_batch(&wanted, &kept.into()).map_err(Error::internal)
    }

    /// Which rows count as expired, given their times and identities.
    pub fn covered(&self, times: &ArrayRef, identity: &[ArrayRef]) -> Result<BooleanBuffer> {
        let times = cast(times, &DataType::Int64).map_err(Error::internal)?;
        let all = identities(identity).zip(times.as_primitive::<Int64Type>());
        Ok(all.map(|((at, _), time)| time.is_some_and(|time| self.covers(time, at))).collect())
    }

    /// What every row that counts as expired passes.
    pub fn filter(&self) -> Filter {
        let newest = Value::Int(self.expiry.oldest_kept.saturating_sub(1));
        let test = Test::Between { low: None, high: Some(newest) };
        Filter { conditions: vec![Condition { column: self.expiry.column, test }] }
    }
}

/// All columns of a piece's rows, without those that a cutoff covers.
pub fn read_unexpired(piece: &Piece, stream: &Relation, cutoff: Option<&Cutoff>) -> Batches {
    let (columns, filter) = (Vec::from_iter(0..stream.columns.len()), Filter::default());
    match cutoff {
        Some(cutoff) => cutoff.read(piece, stream, &columns, &filter),
        None => piece.read(stream, &columns, &filter),
    }
}
