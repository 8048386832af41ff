//! Feeding a filling cohort one slice of its streams' history, beside an epoch's own rows.
//!
//! A reader takes its regions' unread rows in turn, from the newest back, until it has what the
//! attempt's slice allows. It reports the ranges, and the commit records them as read. The rows are
//! those of the last epoch. None moves while a cohort fills, or is deleted in an epoch with a slice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{RecordBatch, new_null_array};
use futures::future::try_join_all;
use tidemark_base::{CohortId, Error, GroupId, Parcel, Pin, Position, RegionId, Result};
use tidemark_catalog::{Relation, Slice};
use tidemark_dataflow::{Reader, Step};
use tidemark_epoch::{Job, compute_off_thread};
use tidemark_meta::Fed;
use tidemark_storage::{Amount, Filter, Piece, at_hand_after, slice_start};

use crate::compute::Dataflow;
use crate::cutoff::Cutoff;
use crate::reading::{ROWS_PER_THREAD, oldest};
use crate::replicas::Replicas;

/// A slice decodes to at most this many times the encoded bytes that an epoch may read, which for
/// usual rows is half as many of them.
const PLAIN_BYTES_PER_READ_BYTE: usize = 2;
/// A slice of more rows than this has grown from ones that cost their epochs little. It may be that
/// large for each of a few threads, which then read whole segments side by side.
const PROVEN_ROWS: u64 = 250_000;
const PROVEN_THREADS: usize = 4;

struct Share {
    region: RegionId,
    stream: Arc<Relation>,
    cutoff: Option<Cutoff>,
    piece: Piece,
    amount: Amount,
}

impl Share {
    /// Its unexpired rows, with NULL in all but these columns.
    fn read(&self, columns: &[usize]) -> impl Iterator<Item = Result<RecordBatch>> {
        let (Self { stream, piece, .. }, all) = (self, Filter::default());
        let batches = match &self.cutoff {
            Some(cutoff) => cutoff.read(piece, stream, columns, &all),
            None => piece.read(stream, columns, &all),
        };
        batches.map(move |rows| {
            let rows = rows?;
            let widened = stream.columns.iter().enumerate().map(|(index, column)| {
                match columns.iter().position(|it| *it == index) {
                    Some(place) => ("", rows.column(place).clone()),
                    None => ("", new_null_array(&column.data_type.arrow(), rows.num_rows())),
                }
            });
            RecordBatch::try_from_iter(widened).map_err(Error::internal)
        })
    }
}

impl Dataflow {
    /// A failure costs only the slice: the epoch goes on without it.
    pub async fn read_history(&self, job: &Job, regions: Vec<RegionId>) -> (Fed, Vec<Parcel>) {
        let Some(slice) = job.open.slice else { return Default::default() };
        self.read_slice(job, slice, regions).await.unwrap_or_else(|error| {
            tracing::warn!(cohort = %slice.cohort, %error, "cannot read a slice of history");
            (Fed { error: Some(error.into()), ..Fed::default() }, Vec::new())
        })
    }

    async fn read_slice(
        &self,
        job: &Job,
        slice: Slice,
        regions: Vec<RegionId>,
    ) -> Result<(Fed, Vec<Parcel>)> {
        let started = Instant::now();
        let unread = self.cluster.unread(job.attempt(), regions).await?;
        if unread.is_empty() {
            return Ok(Default::default());
        }
        let (catalog, cohort) = (self.cluster.catalog_at(job.open.catalog).await?, slice.cohort);
        let filling = catalog.filling(cohort);
        let since = filling.ok_or_else(|| Error::internal("a filled cohort has a slice"))?.since;
        let sources = catalog.history_of(cohort).into_iter();
        let sources = sources.map(|id| catalog.relations[&id].clone());
        let with_cutoff = |stream: Arc<Relation>| {
            let cutoff =
                Cutoff::under(&stream, catalog.cohorts[&cohort].holds.get(&stream.id), since);
            (stream, cutoff)
        };
        let streams: Vec<_> = sources.filter(|it| it.is_stream()).map(with_cutoff).collect();
        let (ranges, shares) = self.cut_slice(job, slice, &streams, unread).await?;
        let threads = divide(shares, |share| share.amount.rows, self.budgets.threads);
        // A node without rows plans nothing, or each new view would have a whole fleet planning.
        let threads = threads.into_iter().map(|shares| async move {
            let (replicas, step) = (self.replicas.clone(), self.plan(job).await?.step);
            compute_off_thread(move || feed(&step, &replicas, cohort, &shares)).await
        });
        let (mut fed, mut parcels) = (Fed { ranges, ..Fed::default() }, Vec::new());
        for (own, more) in try_join_all(threads).await? {
            fed.merge(own);
            parcels.extend(more);
        }
        Ok((Fed { most_rows: fed.rows, took: started.elapsed(), ..fed }, parcels))
    }

    async fn cut_slice(
        &self,
        job: &Job,
        slice: Slice,
        streams: &[(Arc<Relation>, Option<Cutoff>)],
        unread: Vec<(RegionId, Position)>,
    ) -> Result<(Vec<Pin>, Vec<Share>)> {
        let last = self.cluster.held(job.previous.epoch).await?;
        let threads =
            if slice.rows > PROVEN_ROWS { self.budgets.threads.min(PROVEN_THREADS) } else { 1 };
        let plain_bytes = (self.budgets.read_bytes * PLAIN_BYTES_PER_READ_BYTE * threads) as u64;
        let mut allowed = Amount { rows: slice.rows, plain_bytes };
        let (mut ranges, mut shares) = (Vec::new(), Vec::new());
        for (region, end) in unread {
            let (replica, cut) = (self.replicas.region(region)?, last.record.cut(region));
            let pieces = streams.iter().map(|(stream, _)| replica.scan(stream, &cut));
            let pieces = pieces.collect::<Result<Vec<_>>>();
            let mut pieces = self.replicas.watch_for_damage(GroupId::Region(region), pieces)?;
            let start = slice_start(pieces.iter().flatten(), end, allowed);
            // An epoch never waits for the cold store.
            let start = at_hand_after(pieces.iter_mut().flatten(), start, end)?;
            if start == end {
                break;
            }
            let used = pieces.iter().flatten().map(|piece| piece.amount_within(start, end)).sum();
            let left = allowed.less(used);
            if left.is_none() && !shares.is_empty() {
                break;
            }
            ranges.push(Pin { region, start, end });
            for ((stream, cutoff), pieces) in streams.iter().zip(pieces) {
                for piece in pieces.into_iter().filter_map(|piece| piece.within(start, end)) {
                    let amount = piece.amount_within(start, end);
                    let (stream, cutoff) = (stream.clone(), cutoff.clone());
                    shares.push(Share { region, stream, cutoff, piece, amount });
                }
            }
            match left.filter(|_| start == Position(0)) {
                Some(left) => allowed = left,
                None => break,
            }
        }
        Ok((ranges, shares))
    }
}

/// Returns what was read, expired rows included, and the cohort's parcels.
fn feed(
    step: &Arc<Step>,
    replicas: &Replicas,
    cohort: CohortId,
    shares: &[Share],
) -> Result<(Fed, Vec<Parcel>)> {
    let (mut reader, mut count, mut least) = (Reader::new(step.clone()), 0, BTreeMap::new());
    for share in shares {
        let (Share { region, stream, cutoff, amount, .. }, mut kept) = (share, 0);
        let mut columns = step.columns_read_by(cohort, stream.id);
        columns.extend(stream.time_column.filter(|time| !columns.contains(time)));
        for rows in share.read(&columns) {
            let rows = replicas.watch_for_damage(GroupId::Region(*region), rows)?;
            kept += rows.num_rows() as u64;
            if let Some(time) = oldest(stream, &rows)? {
                least.entry(stream.id).and_modify(|it| *it = time.min(*it)).or_insert(time);
            }
            if rows.num_rows() > 0 {
                reader.push_history(cohort, stream.id, &rows)?;
            }
        }
        count += if cutoff.is_some() { amount.rows } else { kept };
    }
    let fed = Fed { rows: count, oldest: least.into_iter().collect(), ..Fed::default() };
    Ok((fed, reader.finish()?))
}

/// Deals shares out to threads, the largest first and each to the least loaded.
fn divide<T>(shares: Vec<T>, rows: fn(&T) -> u64, max_threads: usize) -> Vec<Vec<T>> {
    let mut sized: Vec<_> = shares.into_iter().map(|share| (rows(&share), share)).collect();
    sized.retain(|(rows, _)| *rows > 0);
    sized.sort_by_key(|(rows, _)| std::cmp::Reverse(*rows));
    let wanted = sized.iter().map(|(rows, _)| rows).sum::<u64>().div_ceil(ROWS_PER_THREAD) as usize;
    let count = wanted.min(max_threads).min(sized.len());
    let mut threads: Vec<(u64, Vec<_>)> = (0..count).map(|_| Default::default()).collect();
    for (rows, share) in sized {
        if let Some((load, shares)) = threads.iter_mut().min_by_key(|(load, _)| *load) {
            *load += rows;
            shares.push(share);
        }
    }
    threads.into_iter().map(|(_, shares)| shares).collect()
}
