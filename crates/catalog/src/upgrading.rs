//! What becomes of views that an earlier release defined.
//!
//! Such a view goes on under its stored graph, and so computes what it always did. It is reviewed
//! once for each format. If this release would compute it otherwise, it is replaced by its own query
//! as soon as that loses no history, and until then `system.views` names it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::codec::FORMAT_VERSION;
use tidemark_base::{CohortId, Error, RelationId};

use crate::{Catalog, Cohort, ColumnType, Expired, Relation};

/// How a view's definition stands with this release.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Unreviewed,
    Current,
    /// Its query now means something else, and has columns of these types.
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
}

impl Standing {
    /// What a user is told of a view that computes what an earlier release did.
    pub fn notice(&self) -> Option<String> {
        let why = match self {
            Self::Unreviewed | Self::Current | Self::Follows(_) | Self::Doubted => return None,
            Self::Changed(_) => "its query has other values now".into(),
            Self::Refused(error) => format!("its query is refused now: {error}"),
        };
        Some(format!("it is computed as in the release that created it, and {why}"))
    }
}

impl Relation {
    fn awaits_review(&self, format: u8) -> bool {
        self.standing == Standing::Unreviewed || self.reviewed_in < format
    }
}

impl Catalog {
    /// The views that an earlier release defined, and no planner of this one has looked at.
    pub fn unreviewed(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.live().filter(|it| it.is_view() && it.awaits_review(FORMAT_VERSION))
    }

    /// Takes in a report on this or an earlier version. What is stored already stays.
    pub fn record(&mut self, report: &PlanReport) {
        for (id, graph) in &report.graphs {
            if let Some(cohort) = self.cohorts.get_mut(id) {
                cohort.graph.get_or_insert_with(|| graph.clone());
            }
        }
        for (id, standing) in &report.standings {
            let view = self.relations.get_mut(id).filter(|it| it.awaits_review(report.reviewed_in));
            if let Some(view) = view.map(Arc::make_mut) {
                (view.standing, view.reviewed_in) = (standing.clone(), report.reviewed_in);
                view.expires_with = report.expires_with.get(id).cloned().unwrap_or_default();
            }
        }
    }

    fn is_doubted(&self, view: &Relation) -> bool {
        let is_old = |home| self.cohorts[&home].layout < Cohort::LAYOUT;
        view.standing == Standing::Doubted && self.home(view.id).is_some_and(is_old)
    }

    /// Why a view may differ from its query, if an upgrade has left it so.
    pub fn outdated(&self, view: &Relation, expired: &Expired) -> Option<String> {
        // One without state is filled by this release's rules when it is resumed.
        self.home(view.id)?;
        let own = [view.id].into();
        if !self.is_doubted(view) || !self.losses(&own, &BTreeSet::new(), expired).is_empty() {
            return view.standing.notice();
        }
        let why = self.readers_to_rewire(view, view, &self.with_dependents(own), expired).err()?;
        Some(format!(
            "an earlier release may have left it wrong, and it cannot be filled again under its \
             readers, since {why}"
        ))
    }

    /// The changed and doubted views that lose nothing if they are filled again, and the views that read
    /// them. Where a view keeps its types, its readers that have history are [rewired](crate::rewiring) instead.
    pub fn renewable(&self, expired: &Expired) -> BTreeSet<RelationId> {
        if self.is_filling() || !self.unfilled.is_empty() || !self.truncating.is_empty() {
            return BTreeSet::new();
        }
        let can_renew = |views: &BTreeSet<RelationId>| {
            let runs = |id: &RelationId| {
                self.home(*id).is_some()
                    && !self.suspended.contains_key(id)
                    && !matches!(self.relations[id].standing, Standing::Refused(_))
            };
            let sources = self.sources_of(views);
            views.iter().all(runs)
                && !sources.iter().any(|source| self.suspended.contains_key(source))
                && self.losses(views, &BTreeSet::new(), expired).is_empty()
        };
        let changed = self.live().filter(|view| matches!(view.standing, Standing::Changed(_)));
        let affected = changed.map(|view| self.with_dependents([view.id].into()));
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
        let (mut renewed, mut rewired): (BTreeSet<_>, _) =
            (affected.filter(can_renew).flatten().collect(), BTreeSet::new());
        for view in self.live().filter(|it| self.is_doubted(it) || has_other_values(it)) {
            let affected = self.with_dependents([view.id].into());
            let Ok(staying) = self.readers_to_rewire(view, view, &affected, expired) else {
                continue;
            };
            let views = &affected - &staying;
            // No cohort may read a view that it feeds, so one of two such renewals waits.
            let is_apart = views.is_disjoint(&rewired) && staying.is_disjoint(&renewed);
            if is_apart && views.iter().all(keeps_types) && can_renew(&views) {
                renewed.extend(views);
                rewired.extend(staying);
            }
        }
        renewed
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
            next.expires_with.clear();
            successors.push((id, next));
        }
        self.add_replacements(successors);
    }
}
