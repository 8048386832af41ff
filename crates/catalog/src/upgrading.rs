//! What becomes of views that an earlier release defined.
//!
//! Such a view goes on under its stored graph. One of formats 1 to 3 is reviewed once, and is
//! [fenced](crate::fencing) unless that proves it sound. If this release might compute it otherwise, it
//! is replaced by its own query as soon as that loses no history, or an [heir](crate::inheriting) can
//! take that over. Until then `system.views` names it.
//!
//! Format 5 brings no second review, only a *recall*: a view whose stored graph has a known fault is
//! fenced and doubted, and every other keeps its standing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::release;
use tidemark_base::{CohortId, Error, RelationId};

use crate::{Catalog, Cohort, ColumnType, Expired, Relation};

/// A view is left as it is once this many fills of it have failed.
const MAX_FAILED_RENEWALS: u32 = 3;

/// The last format that had every view judged, and the last whose graphs are recalled.
const LAST_REVIEW: u8 = 4;

/// How a view's definition stands with this release.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Unreviewed,
    Current,
    /// Its query may now mean something else, and has columns of these types.
    Changed(Vec<ColumnType>),
    /// Its columns take these types once the views that it reads are replaced.
    Follows(Vec<ColumnType>),
    /// Its query is no longer accepted.
    Refused(Error),
    /// Its query means what it did, but a fault of an earlier release could spoil state like its own.
    Doubted,
}

/// What the planner has found out and the catalog lacks. It commits with an epoch, so no state is
/// ever saved without the graph that gives it its meaning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanReport {
    pub graphs: BTreeMap<CohortId, Bytes>,
    pub standings: BTreeMap<RelationId, Standing>,
    /// The format of the release that judged the standings.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_3")]
    pub reviewed_in: u8,
    /// What each changed view [expires with](Relation::expires_with).
    #[serde(default, deserialize_with = "tidemark_base::codec::since_3")]
    pub expires_with: BTreeMap<RelationId, BTreeSet<RelationId>>,
    /// The views that [were swept by key](Relation::was_swept_by_key).
    #[serde(default, deserialize_with = "tidemark_base::codec::since_3")]
    pub swept_by_key: BTreeSet<RelationId>,
    /// The views that [add up](Relation::adds_up).
    #[serde(default, deserialize_with = "tidemark_base::codec::since_3")]
    pub adding_up: BTreeSet<RelationId>,
    /// The views to fence, and why.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub fences: BTreeMap<RelationId, String>,
    /// For each cohort that lacks it, its [`Cohort::lineage`].
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub lineages: BTreeMap<CohortId, crate::Lineage>,
    /// Today's spelling of the queries that would now mean something else.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub respelled: BTreeMap<RelationId, String>,
}

/// The attempts to renew one view.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Renewal {
    /// That of the last.
    pub statement: RelationId,
    failures: u32,
    last_error: Option<Error>,
}

/// What it takes to renew one view.
struct Candidate {
    /// It has failed before, or its successor is an heir.
    goes_alone: bool,
    failures: u32,
    renewed: BTreeSet<RelationId>,
    rewired: BTreeSet<RelationId>,
}

impl Standing {
    /// What a user is told of a view that computes what an earlier release did.
    pub fn notice(&self) -> Option<String> {
        let why = match self {
            Self::Unreviewed | Self::Current | Self::Follows(_) | Self::Doubted => return None,
            Self::Changed(_) => "its query may have other values now".into(),
            Self::Refused(error) => format!("its query is refused now: {error}"),
        };
        Some(format!("it is computed as in the release that created it, and {why}"))
    }
}

impl Cohort {
    /// Whether its graph may have the faults that format 5 has mended.
    pub fn is_before_format_5(&self) -> bool {
        self.planned_in <= LAST_REVIEW || self.layout < Self::LAYOUT
    }
}

impl Relation {
    /// Whether it has a standing that holds, and so awaits at most a recall.
    pub fn is_judged(&self) -> bool {
        !self.awaits_review(LAST_REVIEW)
    }

    fn awaits_review(&self, format: u8) -> bool {
        self.standing == Standing::Unreviewed || self.reviewed_in < format
    }
}

impl Catalog {
    /// The views that an earlier release defined, and no planner of this one has looked at.
    pub fn unreviewed(&self) -> impl Iterator<Item = &Arc<Relation>> {
        let old = self
            .defined()
            .filter(|it| it.is_materialized() && it.awaits_review(release::in_force()));
        old.filter(|it| !self.is_pending(it.id))
    }

    /// Those of them whose standing is too old to plan a fill by. Logged steps ask this, so its answer
    /// must not depend on the release that replays them.
    pub(crate) fn unjudged(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.unreviewed().filter(|it| it.awaits_review(3))
    }

    /// Takes in a report on this or an earlier version. What is stored already stays.
    pub fn record(&mut self, report: &PlanReport) {
        for (id, graph) in &report.graphs {
            if let Some(cohort) = self.cohorts.get_mut(id) {
                cohort.graph.get_or_insert_with(|| graph.clone());
            }
        }
        for (id, lineage) in report.lineages.iter().filter(|_| !release::replays_before(5)) {
            self.cohorts.entry(*id).and_modify(|it| it.lineage = Some(lineage.clone()));
        }
        for (id, standing) in &report.standings {
            let view = self.relations.get_mut(id).filter(|it| it.awaits_review(report.reviewed_in));
            if let Some(view) = view.map(Arc::make_mut) {
                if !view.is_judged() {
                    view.expires_with = report.expires_with.get(id).cloned().unwrap_or_default();
                    view.was_swept_by_key = report.swept_by_key.contains(id);
                    view.adds_up = report.adding_up.contains(id);
                }
                (view.standing, view.reviewed_in) = (standing.clone(), report.reviewed_in);
                view.fence = view.fence.take().or_else(|| report.fences.get(id).cloned());
                if let (crate::Kind::View { query, .. }, Some(text)) =
                    (&mut view.kind, report.respelled.get(id))
                {
                    query.clone_from(text);
                }
            }
        }
    }

    /// The [`Cohort::planned_in`] of a new cohort. An entry of the earlier format may still arrive
    /// after a view that needs the later one, and then no replica has the earlier release.
    pub(crate) fn format_to_plan_in(&self, views: &BTreeSet<RelationId>) -> u8 {
        let needed = views.iter().map(|id| self.relations[id].reviewed_in);
        Some(needed.fold(release::of_entry(), u8::max)).filter(|it| *it > LAST_REVIEW).unwrap_or(0)
    }

    /// A fill that began before the upgrade was finished brings a graph that no recall has seen.
    pub(crate) fn reopen_recall(&mut self, filled: CohortId) {
        if self.cohorts.get(&filled).is_some_and(Cohort::is_before_format_5) {
            for id in Vec::from_iter(self.members(filled)) {
                let view = self.relations.get_mut(&id).filter(|it| it.reviewed_in > LAST_REVIEW);
                view.into_iter().for_each(|it| Arc::make_mut(it).reviewed_in = LAST_REVIEW);
            }
        }
    }

    fn has_old_state(&self, view: RelationId) -> bool {
        self.home(view).is_some_and(|home| self.cohorts[&home].layout < Cohort::LAYOUT)
    }

    fn is_doubted(&self, view: &Relation) -> bool {
        let is_recalled =
            |home| view.reviewed_in > LAST_REVIEW && self.cohorts[&home].is_before_format_5();
        view.standing == Standing::Doubted
            && (self.has_old_state(view.id) || self.home(view.id).is_some_and(is_recalled))
    }

    /// Fails unless a view's rows are known to be those that its readers were given. A reader would
    /// count the others twice if it were rewired, and lose them if it were filled again.
    pub(crate) fn check_has_all_rows(&self, view: RelationId) -> Result<(), String> {
        let Relation { name, was_swept_by_key, .. } = &*self.relations[&view];
        match *was_swept_by_key && self.has_old_state(view) {
            true => Err(format!("{name} may lack rows that an earlier release gave its readers")),
            false => Ok(()),
        }
    }

    /// The same for all that these views read, other than themselves.
    fn check_sources_have_all_rows(&self, views: &BTreeSet<RelationId>) -> Result<(), String> {
        self.sources_of(views).into_iter().try_for_each(|source| self.check_has_all_rows(source))
    }

    /// Why a view may differ from its query, if an upgrade has left it so.
    pub fn outdated(&self, view: &Relation, expired: &Expired) -> Option<String> {
        // One without state is filled by this release's rules when it is resumed.
        self.home(view.id)?;
        let own = [view.id].into();
        if !self.is_doubted(view) || !self.losses(&own, &BTreeSet::new(), expired).is_empty() {
            return view.standing.notice().or_else(|| view.fence.clone());
        }
        let affected = self.with_dependents(own);
        let staying = self.readers_to_rewire(view, view, &affected, expired);
        let obstacle = staying.and_then(|it| self.check_sources_have_all_rows(&(&affected - &it)));
        let why = match obstacle {
            Err(why) => format!("it cannot be filled again without risk, since {why}"),
            Ok(()) => match self.renewals.get(&view.id).and_then(|it| it.last_error.as_ref()) {
                Some(error) => format!("its fill has failed: {error}"),
                None => "it is filled again once it and its readers run".into(),
            },
        };
        Some(format!("an earlier release may have left it wrong, and {why}"))
    }

    /// The changed and doubted views that lose nothing if they are filled again, and the views that read
    /// them. Where a view keeps its types, its readers that have history are [rewired](crate::rewiring) instead.
    ///
    /// They are all tried together, which reads their tables once. If that fails, each is tried by itself.
    pub fn renewable(&self, expired: &Expired) -> BTreeSet<RelationId> {
        if self.is_filling() || !self.unfilled.is_empty() || !self.truncating.is_empty() {
            return BTreeSet::new();
        }
        let mut candidates = self.candidates(expired);
        if candidates.iter().all(|it| it.goes_alone) {
            candidates.retain(|it| it.failures < MAX_FAILED_RENEWALS);
            // A reader goes first, or it would be charged with each failure of its source.
            let next = candidates.into_iter().min_by_key(|it| (it.failures, it.renewed.len()));
            return next.map(|it| it.renewed).unwrap_or_default();
        }
        let (mut renewed, mut rewired) = (BTreeSet::new(), BTreeSet::new());
        for next in candidates.into_iter().filter(|it| !it.goes_alone) {
            // No cohort may read a view that it feeds, so one of two such renewals waits.
            if next.renewed.is_disjoint(&rewired) && next.rewired.is_disjoint(&renewed) {
                renewed.extend(next.renewed);
                rewired.extend(next.rewired);
            }
        }
        renewed
    }

    fn candidates(&self, expired: &Expired) -> Vec<Candidate> {
        let can_fill = |views: &BTreeSet<RelationId>| {
            let runs = |id: &RelationId| {
                self.home(*id).is_some()
                    && !self.suspended.contains_key(id)
                    && !matches!(self.relations[id].standing, Standing::Refused(_))
            };
            let sources = self.sources_of(views);
            views.iter().all(runs)
                && !sources.iter().any(|source| self.suspended.contains_key(source))
                && self.check_sources_have_all_rows(views).is_ok()
        };
        let lose_nothing =
            |views: &BTreeSet<_>| self.losses(views, &BTreeSet::new(), expired).is_empty();
        let has_other_values = |view: &Relation| {
            let Standing::Changed(types) = &view.standing else { return false };
            // Some casts of layout 1 no longer give the rows that its readers were given.
            !expired.is_before_format_3
                && view.columns.iter().map(|column| &column.data_type).eq(types)
                && self.home(view.id).is_some_and(|home| self.cohorts[&home].layout > 1)
        };
        // Other types come only together with the view that causes them.
        let keeps_types = |id: &RelationId| {
            matches!(self.relations[id].standing, Standing::Current | Standing::Doubted)
                || has_other_values(&self.relations[id])
        };
        let with_all_readers = |view: &Arc<Relation>| {
            let renewed = self.with_dependents([view.id].into());
            (can_fill(&renewed) && lose_nothing(&renewed))
                .then(|| (view.id, renewed, BTreeSet::new()))
        };
        let under_readers = |view: &Arc<Relation>| {
            let affected = self.with_dependents([view.id].into());
            let rewired = self.readers_to_rewire(view, view, &affected, expired).ok()?;
            let renewed = &affected - &rewired;
            let readers = &renewed - &[view.id].into();
            let keeps_history = lose_nothing(&renewed)
                || lose_nothing(&readers) && self.can_bequeath(view.id, &readers, expired);
            let is_possible =
                renewed.iter().all(keeps_types) && can_fill(&renewed) && keeps_history;
            is_possible.then_some((view.id, renewed, rewired))
        };
        let changed = self.live().filter(|it| matches!(it.standing, Standing::Changed(_)));
        let alike = self.live().filter(|it| self.is_doubted(it) || has_other_values(it));
        let all = changed.filter_map(with_all_readers).chain(alike.filter_map(under_readers));
        let candidate = |(view, renewed, rewired)| {
            let failures = self.renewals.get(&view).map_or(0, |it| it.failures);
            let goes_alone = failures > 0 || !lose_nothing(&renewed);
            Candidate { goes_alone, failures, renewed, rewired }
        };
        all.map(candidate).collect()
    }

    /// [Renews](Self::renew) views that nobody has asked for, and keeps count if that fails.
    pub fn try_renewal(&mut self, views: &BTreeSet<RelationId>) {
        let statement = self.last_relation.next();
        views.iter().for_each(|id| self.renewals.entry(*id).or_default().statement = statement);
        self.renew(views);
    }

    pub(crate) fn fail_renewal(&mut self, statement: RelationId, error: &Error) {
        for renewal in self.renewals.values_mut().filter(|it| it.statement == statement) {
            // Several views of a statement may fail, and that counts once.
            let (failures, last_error) = (renewal.failures + 1, Some(error.clone()));
            *renewal = Renewal { failures, last_error, ..Renewal::default() };
        }
    }

    /// Creates these views again under this release's rules. They all change places together.
    pub fn renew(&mut self, views: &BTreeSet<RelationId>) {
        self.keeps_history.insert(self.last_relation.next());
        let mut successors = Vec::new();
        for &id in views {
            let mut next = Relation::clone(&self.relations[&id]);
            if let Standing::Changed(types) | Standing::Follows(types) =
                std::mem::replace(&mut next.standing, Standing::Current)
            {
                next.columns.iter_mut().zip(types).for_each(|(it, new)| it.data_type = new);
            }
            (next.expires_with, next.was_swept_by_key, next.adds_up) = Default::default();
            successors.push((id, next));
        }
        self.add_replacements(successors);
    }
}
