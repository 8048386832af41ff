//! Summing up expired rows before they leave the disk: the tallies that a rescan would find in them.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::RecordBatch;
use tidemark_base::{ArrangementId, CohortId, Result, codec as stored};
use tidemark_catalog::Relation;

use crate::operators::ids::cohort_of;
use crate::plan::contest::{Site, Standings, Tally, Wanted};
use crate::{Batch, Expiry, Plan};

/// By group key, then by contest.
pub(super) type Tallies = BTreeMap<Vec<u8>, Vec<Tally>>;

/// A summary's tallies, by site.
pub(super) fn decode(summary: &[u8]) -> Result<BTreeMap<ArrangementId, Tallies>> {
    if summary.is_empty() { Ok(BTreeMap::new()) } else { stored::from_slice(summary) }
}

/// Adds some of a stream's expired rows to a summary.
pub struct Summarizer<'a> {
    stream: &'a Relation,
    /// The greatest time of the summary's rows. No correction reaches that, or an earlier one.
    newest: i64,
    sites: Vec<(&'a Site, Standings)>,
}

impl Plan {
    /// The cohorts that keep minima, maxima or top rows of a stream.
    pub fn cohorts_with_extremes(&self, stream: &Relation) -> Result<BTreeSet<CohortId>> {
        let sites = self.sites()?.values().filter(|site| site.reads(stream.id));
        Ok(sites
            .map(|site| cohort_of(site.vertex))
            .chain(self.unplanned_readers(stream.id))
            .collect())
    }
}

impl<'a> Summarizer<'a> {
    pub fn new(plan: &'a Plan, stream: &'a Relation, newest: i64) -> Result<Self> {
        if let Some(cohort) = plan.unplanned_readers(stream.id).next() {
            return Err(plan.unplanned[&cohort].error.clone());
        }
        let sites = plan.sites()?.values().filter(|site| site.reads(stream.id));
        Ok(Self { stream, newest, sites: sites.map(|it| (&**it, Standings::default())).collect() })
    }

    /// Takes rows that a cohort was given.
    pub fn push(&mut self, cohort: CohortId, rows: &RecordBatch) -> Result<()> {
        for (site, standings) in self.sites.iter_mut().filter(|it| cohort_of(it.0.vertex) == cohort)
        {
            let mut rows = Batch::inserting(rows);
            if let Some((_, open)) = open_buckets(site, self.newest) {
                rows = open.unexpired(&rows)?;
            }
            site.enter(self.stream.id, &rows, Wanted::All(1), standings);
        }
        Ok(())
    }

    /// The summary of these rows and of the earlier ones, without what no correction can need.
    pub fn finish(self, earlier: &[u8]) -> Result<Vec<u8>> {
        let (mut earlier, mut summary) = (decode(earlier)?, BTreeMap::new());
        for (site, standings) in self.sites {
            let mut groups = earlier.remove(&site.vertex).unwrap_or_default();
            for (key, _, tallies) in standings.into_groups() {
                let sums = groups.entry(key).or_insert(vec![Tally::default(); tallies.len()]);
                sums.iter_mut().zip(&tallies).for_each(|(sum, more)| sum.add(more, site.limit()));
            }
            if let Some((key, open)) = open_buckets(site, self.newest) {
                let is_closed = open.expired(&site.decode_keys(groups.keys())?[key])?;
                let mut is_closed = is_closed.iter();
                groups.retain(|_, _| is_closed.next() == Some(false));
            }
            summary.insert(site.vertex, groups);
        }
        Ok(stored::to_vec(&summary))
    }
}

/// If one of a site's keys is a bucket of its stream's time: that key, and the time at which the
/// first bucket that can have rows from `newest` on begins.
fn open_buckets(site: &Site, newest: i64) -> Option<(usize, Expiry)> {
    let [path] = &site.paths[..] else { return None };
    (0..site.keys.len()).find_map(|key| {
        let (column, spread) = site.origin_of_key(path, key)?;
        let open = Expiry { column, oldest_kept: newest.saturating_sub(spread) };
        (Some(column) == path.stream.time_column).then_some((key, open))
    })
}
