//! The writer's part in mending extremes: which groups to scan, and what their rows prove.
//!
//! A view keeps what expired rows gave it. Those that are gone from the disk are in the regions'
//! [`remains`], unless these have gaps. Then a scan's result is used only if it is certain, and
//! otherwise the correction is refused.

use arrow::array::{ArrayRef, RecordBatch};
use serde::{Deserialize, Serialize};
use tidemark_base::{
    ArrangementId, Code, CohortId, Epoch, Error, RelationId, Result, Set, codec as stored,
};
use tidemark_state::{KeyRange, StateRead};

use super::watch::{self, MARKER};
use super::{Mend, Mends, heirlooms, heirlooms_of, remains};
use crate::operators::ids::{WATCHES, cohort_of};
use crate::plan::best::Best;
use crate::plan::contest::{Site, Standings, Tally, Wanted};
use crate::{Batch, Plan, codec};

/// What one partition holds of a postponed correction.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Postponement {
    /// The epoch that postponed it, which only partition 0 is sure to know. Absent after a conflict.
    pub since: Option<Epoch>,
    /// They are valid if the state is that epoch's.
    pub inquiries: Vec<Inquiry>,
}

/// Groups of one site whose winners a correction removes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    vertex: ArrangementId,
    since: Epoch,
    /// Ascending, once regrouped.
    keys: Vec<Vec<u8>>,
    /// By group and contest: the winners of a lost contest, and how many rows will be left in it.
    /// A group with [`heirlooms`], which only format 5 has, goes on with two for each contest.
    lost: Vec<Vec<Option<Tally>>>,
}

/// Every wanted row has in `column` one of `values`, or up to `spread` more than one.
pub struct KeyValues {
    pub column: usize,
    pub values: ArrayRef,
    pub spread: i64,
}

impl KeyValues {
    /// Whether the rows have these very values, and not others that are equal to them as keys.
    pub fn is_exact(&self) -> bool {
        self.spread == 0 && codec::key_is_lossless(self.values.data_type())
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Age {
    Live,
    Expired,
}

/// What some of the stream's rows hold for an inquiry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// By age: the groups that have rows, each with its tallies by contest.
    tallies: [Vec<(Vec<u8>, Vec<Tally>)>; 2],
    /// Rows of these groups may be gone, and in no summary.
    has_gaps: bool,
}

impl Findings {
    /// What a summary of expired rows holds for an inquiry.
    pub fn in_remains(inquiry: &Inquiry, summary: &[u8], has_gaps: bool) -> Result<Self> {
        let groups = remains::decode(summary)?.remove(&inquiry.vertex).into_iter().flatten();
        let wanted = groups.filter(|(key, _)| inquiry.keys.binary_search(key).is_ok());
        Ok(Self { tallies: [Vec::new(), wanted.collect()], has_gaps })
    }
}

impl Plan {
    pub fn postponement(&self, state: &dyn StateRead, id: u64) -> Result<Postponement> {
        let scan = |ranges: &[KeyRange], visit: &mut tidemark_state::Visit| {
            state.scan(WATCHES, ranges, visit)
        };
        let watches = watch::read(scan, KeyRange::prefix(&id.to_be_bytes()))?;
        let since = watches.first().map(|(.., watch)| watch.since);
        let mut inquiries = Vec::new();
        for own in watches.chunk_by(|a, b| a.1.0 == b.1.0).filter(|own| own[0].1.0 != MARKER) {
            let (vertex, since) = (own[0].1.0, own[0].2.since);
            let Some(site) = self.sites()?.get(&vertex) else { continue };
            let keys: Vec<&[u8]> = own.iter().map(|(_, group, _)| &group.1[..]).collect();
            let stored = site.stored(&keys, |keys, found| state.get_many(vertex, keys, found))?;
            let lost = own.iter().zip(stored).map(|((.., watch), stored)| {
                let left = |(watched, stored): (&watch::Watched, Tally)| {
                    Some(Tally { rows: stored.rows.saturating_sub(watched.losing?), ..stored })
                };
                watch.contests.iter().zip(stored).map(left).collect()
            });
            let (mut lost, mut inherited): (Vec<Vec<_>>, _) = (lost.collect(), Vec::new());
            state.get_many(heirlooms_of(vertex), &keys, &mut |group, value| {
                inherited.push((group, heirlooms::by_contest(site, value)));
            })?;
            for (group, tallies) in inherited {
                lost[group].extend(tallies?);
            }
            let keys = keys.into_iter().map(Vec::from).collect();
            inquiries.push(Inquiry { vertex, since, keys, lost });
        }
        Ok(Postponement { since, inquiries })
    }

    fn site_of(&self, inquiry: &Inquiry) -> Result<&Site> {
        let site = self.sites()?.get(&inquiry.vertex);
        site.map(|site| &**site).ok_or_else(|| Error::internal("an inquiry is of another plan"))
    }

    /// Turns what all of the streams' rows hold into mends, or fails with `55000`.
    pub fn mends(&self, inquiry: Inquiry, findings: Vec<Findings>) -> Result<Mends> {
        let (site, Inquiry { vertex, since, keys, lost }) = (self.site_of(&inquiry)?, inquiry);
        let has_gaps = findings.iter().any(|found| found.has_gaps);
        let mut sums = vec![<[Tally; 2]>::default(); keys.len() * site.contests()];
        for (age, groups) in findings.iter().flat_map(|found| found.tallies.iter().enumerate()) {
            for (key, tallies) in groups {
                let group = keys.binary_search(key).map_err(|_| codec::malformed())?;
                for (sum, tally) in sums[group * site.contests()..].iter_mut().zip(tallies) {
                    sum[age].add(tally, site.limit());
                }
            }
        }
        let (mut sums, mut encoded) = (sums.into_iter(), Vec::new());
        for (key, mut lost) in keys.iter().zip(lost) {
            let heirlooms = lost.split_off(site.contests().min(lost.len()));
            let winners = |((contest, stored), by_age): ((usize, Option<Tally>), _)| {
                let inherited = [0, 1].map(|at| heirlooms.get(2 * contest + at).cloned().flatten());
                let evidence =
                    stored.map(|stored| Evidence { stored, by_age, has_gaps, inherited });
                evidence.map(|it| it.winners(site, contest).ok_or_else(unprovable)).transpose()
            };
            let best = lost.into_iter().enumerate().zip(&mut sums).map(winners);
            codec::put_bytes(&mut encoded, key);
            codec::put_bytes(
                &mut encoded,
                &stored::to_vec(&Mend { since, best: best.collect::<Result<_>>()? }),
            );
        }
        Ok(Mends { vertex, encoded: encoded.into() })
    }
}

fn unprovable() -> Error {
    Code::WRONG_STATE.error(
        "this would remove a minimum, maximum or top row from a materialized view, and the next one \
         may be among rows that have expired; to do without those, DELETE its group from the view first, \
         or replace the view WITH (forget_expired)",
    )
}

/// All that is known of one lost contest.
struct Evidence {
    stored: Tally,
    by_age: [Tally; 2],
    /// Its inherited rows, either with their best or with a bound on that.
    inherited: [Option<Tally>; 2],
    has_gaps: bool,
}

impl Evidence {
    /// The view has the *sure* rows, and any number of those in the gaps.
    fn winners(self, site: &Site, contest: usize) -> Option<Best> {
        let Self { stored, by_age: [live, mut sure], has_gaps, inherited: [exact, bound] } = self;
        sure.add(&live, site.limit());
        let is_beaten =
            |it: &Tally| sure.best.first().is_some_and(|best| Some(best) <= it.best.first());
        if let Some(inherited) = exact.or(bound.filter(is_beaten)) {
            sure.add(&inherited, site.limit());
        }
        let favours_recent = site.paths.iter().all(|path| {
            let column = site.greatest_of[contest].and_then(|column| path.origin(column));
            let (own, first) = (&path.stream, &site.paths[0].stream);
            column.is_some() && column == own.time_column && own.retention == first.retention
        });
        let sure_rows_win = !has_gaps
            || sure.best == stored.best
            || favours_recent && live.best.len() == site.limit()
            || site.is_aggregate() && sure.rows == stored.rows;
        sure_rows_win.then_some(sure.best)
    }
}

impl Inquiry {
    pub fn cohort(&self) -> CohortId {
        cohort_of(self.vertex)
    }

    /// Joins the inquiries of each site, then cuts them into ones of at most `groups`.
    pub fn regroup(mut inquiries: Vec<Self>, groups: usize) -> Vec<Self> {
        inquiries.sort_by_key(|inquiry| inquiry.vertex);
        let mut regrouped = Vec::new();
        for own in inquiries.chunk_by(|a, b| a.vertex == b.vertex) {
            let mut all: Vec<_> = own.iter().flat_map(|it| it.keys.iter().zip(&it.lost)).collect();
            all.sort_by_key(|(key, _)| *key);
            for some in all.chunks(groups) {
                let (keys, lost) =
                    some.iter().map(|(key, lost)| (key.to_vec(), lost.to_vec())).unzip();
                regrouped.push(Self { vertex: own[0].vertex, since: own[0].since, keys, lost });
            }
        }
        regrouped
    }
}

/// Tallies some of the streams' rows for an inquiry.
pub struct Rescan<'a> {
    site: &'a Site,
    inquiry: &'a Inquiry,
    keys: Set<&'a [u8]>,
    standings: [Standings; 2],
}

impl<'a> Rescan<'a> {
    pub fn new(plan: &'a Plan, inquiry: &'a Inquiry) -> Result<Self> {
        let site = plan.site_of(inquiry)?;
        let keys = inquiry.keys.iter().map(Vec::as_slice).collect();
        Ok(Self { site, inquiry, keys, standings: Default::default() })
    }

    /// The streams to scan, each with what the groups' keys say of its wanted rows.
    pub fn streams(&self) -> Result<Vec<(RelationId, Vec<KeyValues>)>> {
        let site = self.site;
        let columns = site.decode_keys(self.inquiry.keys.iter())?;
        let mut streams = Vec::<(RelationId, Vec<KeyValues>)>::new();
        for path in &site.paths {
            let of_key = |(index, values): (usize, &ArrayRef)| {
                let (column, spread) = site.origin_of_key(path, index)?;
                Some(KeyValues { column, values: values.clone(), spread })
            };
            match streams.iter_mut().find(|(known, _)| *known == path.stream.id) {
                // One scan feeds both paths.
                Some((_, known)) => known.clear(),
                None => streams.push((
                    path.stream.id,
                    columns.iter().enumerate().filter_map(of_key).collect(),
                )),
            }
        }
        Ok(streams)
    }

    pub fn push(&mut self, stream: RelationId, rows: &RecordBatch, age: Age) {
        let standings = &mut self.standings[age as usize];
        self.site.enter(stream, &Batch::inserting(rows), Wanted::Only(&self.keys), standings);
    }

    pub fn finish(self) -> Findings {
        let list =
            |it: Standings| it.into_groups().map(|(key, _, tallies)| (key, tallies)).collect();
        Findings { tallies: self.standings.map(list), has_gaps: false }
    }
}
