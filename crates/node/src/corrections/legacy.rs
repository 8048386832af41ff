//! The remains of expired rows, across a backup and a restore.
//!
//! A backup has no expired rows, but its views have what those gave them. So each region sums up the
//! ones that it still stores, with its remains. The result is restored as a cohort's *legacy*, which is
//! view state, and so is in later backups too. A rescan reads it as it does a region's remains.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::compute::filter_record_batch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    ArrangementId, BackupId, CohortId, Error, RegionId, RelationId, Result, WriteAt, codec,
};
use tidemark_catalog::{Catalog, Relation};
use tidemark_dataflow::correct::Summarizer;
use tidemark_dataflow::{Expiry, Plan, legacy_of};
use tidemark_state::{KeyRange, Next, StateRead};
use tidemark_storage::{Piece, Remains};

use super::expiring::{MAX_SUMMARY_BYTES, given_to, read_whole};
use crate::{Cutoff, Node, Snapshot};

/// What one region had of one stream. Its key is `stream | backup | region`.
#[derive(Serialize, Deserialize)]
pub(super) struct Legacy {
    pub stream: RelationId,
    pub summary: Bytes,
    /// The greatest time of the rows that the summary lacks.
    pub gap: Option<i64>,
}

impl Legacy {
    pub fn visit_all(
        state: &dyn StateRead,
        cohort: CohortId,
        mut visit: impl FnMut(Self) -> Result<()>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        state.scan(legacy_of(cohort), &[KeyRange::all()], &mut |_, _, value| {
            outcome = codec::decode(value).and_then(&mut visit);
            if outcome.is_ok() { Next::Continue } else { Next::Stop }
        })?;
        outcome
    }
}

/// The greatest time of the rows that a cohort has, and that neither a region nor a legacy tells of.
pub(super) fn gap_for(
    (catalog, cohort): (&Catalog, CohortId),
    (stream, region): (&Relation, RegionId),
    remains: &Remains,
) -> Option<i64> {
    let omission = Cutoff::of_cohort(catalog, cohort, stream);
    let gap = remains.gap.filter(|(newest, last)| {
        omission.as_ref().is_none_or(|it| !it.covers(*newest, WriteAt { region, position: *last }))
    });
    let backed_up = catalog.backed_up_without_rows(cohort, stream.id);
    let omitted = backed_up.and_then(|at| Cutoff::under(stream, None, at));
    let inherited = omission.filter(|_| catalog.cohorts[&cohort].has_inherited);
    let unknown = omitted.into_iter().chain(inherited).map(|it| it.expiry.oldest_kept - 1);
    gap.map(|(newest, _)| newest).max(unknown.max())
}

/// A region's rows of one stream that a backup leaves out.
pub struct Bequest {
    backup: BackupId,
    region: RegionId,
    catalog: Arc<Catalog>,
    plan: Arc<Plan>,
    stream: Arc<Relation>,
    cohorts: BTreeSet<CohortId>,
    cutoff: Cutoff,
    pieces: Vec<Piece>,
    remains: Remains,
}

impl Bequest {
    /// The entries of the cohorts' legacies. Blocks.
    pub fn entries(&self) -> Result<Vec<(ArrangementId, Vec<u8>, Bytes)>> {
        let (summary, newest) = (self.summarize()?, self.cutoff.expiry.oldest_kept - 1);
        let key = codec::to_vec(&(self.stream.id, self.backup, self.region));
        let entry = |&cohort: &CohortId| {
            let gap = gap_for((&self.catalog, cohort), (&self.stream, self.region), &self.remains);
            let gap = gap.max(summary.is_none().then_some(newest));
            let summary = summary.clone().unwrap_or_default();
            let legacy = Legacy { stream: self.stream.id, summary, gap };
            (legacy_of(cohort), key.clone(), codec::encode(&legacy))
        };
        Ok(self.cohorts.iter().map(entry).collect())
    }

    /// `None` if it would be too large, or a cohort cannot be planned.
    fn summarize(&self) -> Result<Option<Bytes>> {
        let (stream, Expiry { column, oldest_kept }) = (&self.stream, self.cutoff.expiry);
        let (mut summary, filter) = (self.remains.summary.clone(), self.cutoff.filter());
        for piece in &self.pieces {
            let Ok(mut summarizer) = Summarizer::new(&self.plan, stream, oldest_kept - 1) else {
                return Ok(None);
            };
            for rows in read_whole(piece, stream, &filter) {
                let rows = rows?;
                let identity = &rows.columns()[stream.columns.len()..];
                let expired = self.cutoff.covered(rows.column(column), identity)?;
                let rows = filter_record_batch(&rows, &expired.into()).map_err(Error::internal)?;
                for &cohort in &self.cohorts {
                    summarizer.push(cohort, &given_to(&self.catalog, cohort, stream, &rows)?)?;
                }
            }
            summary = summarizer.finish(&summary)?.into();
            if summary.len() > MAX_SUMMARY_BYTES {
                return Ok(None);
            }
        }
        Ok(Some(summary))
    }
}

impl Node {
    /// `None` if no cohort that is `kept` can need anything of this region's expired rows.
    pub async fn bequest(
        &self,
        (snapshot, plan): (&Snapshot, &Arc<Plan>),
        (backup, kept): (BackupId, &Catalog),
        region: RegionId,
        stream: &Arc<Relation>,
    ) -> Result<Option<Bequest>> {
        let cutoff =
            kept.get(stream.id).ok().and_then(|it| Cutoff::of_unheld(it, snapshot.pinned_at));
        let Some(cutoff) = cutoff else { return Ok(None) };
        let mut cohorts = plan.cohorts_with_extremes(stream)?;
        cohorts.retain(|cohort| kept.cohorts.contains_key(cohort));
        let (mut pieces, remains) =
            self.all_rows(snapshot, region, stream, snapshot.pinned_at).await?;
        let filter = cutoff.filter();
        pieces.retain(|piece| piece.may_match(stream, &filter));
        let has_gap =
            |it: &CohortId| gap_for((&snapshot.catalog, *it), (stream, region), &remains).is_some();
        if pieces.is_empty() && remains.summary.is_empty() {
            cohorts.retain(has_gap);
        }
        let (catalog, plan, stream) = (snapshot.catalog.clone(), plan.clone(), stream.clone());
        let bequest =
            Bequest { backup, region, catalog, plan, stream, cohorts, cutoff, pieces, remains };
        Ok(Some(bequest).filter(|it| !it.cohorts.is_empty()))
    }
}
