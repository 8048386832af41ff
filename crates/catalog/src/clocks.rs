//! The one clock of a view with a retention. Reads, readers and sweeps all count by it. A keyed table has one too.
//!
//! It stands still while the view, or one that reads it, fails, is behind, is suspended or is being
//! filled. So it moves only when every reader has taken every change without error, and it does not
//! matter when, or in what order, a change is taken. Another role's reader stops it only [for a while](crate::lapsing).
//!
//! Invariants: no view's clock goes back, and a view that is to replace another has that one's time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{CohortId, RelationId, Timestamp};

use crate::holding::Errors;
use crate::{Catalog, Purpose, Relation};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum RetentionClock {
    /// As formats before 4 left it. The next attempt sets it.
    #[default]
    Unset,
    /// It has each epoch's time.
    Running,
    Stopped(Timestamp),
    /// It has stood still since the upgrade. Readers may be owed rows that had expired by this time.
    StoppedAtUpgrade(Timestamp),
}

impl RetentionClock {
    pub fn stopped_at(self) -> Option<Timestamp> {
        match self {
            Self::Unset | Self::Running => None,
            Self::Stopped(time) | Self::StoppedAtUpgrade(time) => Some(time),
        }
    }

    /// Its time in an epoch that was pinned at `now`.
    pub fn at(self, now: Timestamp) -> Timestamp {
        self.stopped_at().unwrap_or(now)
    }
}

impl Relation {
    /// Whether its rows are in view state, and expire by its [`RetentionClock`].
    pub fn has_clock(&self) -> bool {
        !self.is_stream() && self.retention.is_some()
    }

    /// Whether a fill would give this view's readers all that they are owed, and all that they have of
    /// its unexpired rows. It may not if the view is an earlier release's, and either has stood still since
    /// the upgrade, or is to be renewed from streams that go on expiring.
    pub fn keeps_what_it_owes(&self) -> bool {
        matches!(self.clock, RetentionClock::Running | RetentionClock::Stopped(_))
            && self.expires_with.is_empty()
    }
}

impl Catalog {
    fn expiring_views(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.defined().filter(|it| it.has_clock() && !self.is_restoring())
    }

    /// The view whose place this one is to take.
    pub fn predecessor(&self, view: RelationId) -> Option<RelationId> {
        self.unfilled.get(&view).and_then(Purpose::replaces)
    }

    /// The views that have started or are being filled, and those that they are to replace.
    pub(crate) fn being_filled(&self) -> impl Iterator<Item = RelationId> {
        let members = self.fillings().flat_map(|(id, _)| self.members(id));
        let views = members.chain(self.starts.keys().copied());
        views.flat_map(|view| [view].into_iter().chain(self.predecessor(view)))
    }

    /// Has the new views of a fill that has just begun go without the rows that stopped clocks hold, for good.
    /// One that keeps another's history takes what that one did, and all that its sources show.
    pub(crate) fn omit_rows_under_stopped_clocks(&mut self, cohort: CohortId, since: Timestamp) {
        for view in self.members(cohort).collect::<Vec<_>>() {
            let Some(&Purpose::Create { statement, replaces }) = self.unfilled.get(&view) else {
                continue;
            };
            let forgets = view == statement && !self.must_keep_history(statement);
            let kept =
                replaces.filter(|_| !forgets || self.owes_held_rows(self.members(cohort), view));
            let start = self.starts.get(&view).map_or(since, |it| it.expired_at);
            let least = |source: RelationId| {
                let served = &self.relations[&self.predecessor(source).unwrap_or(source)];
                let shown_from = self.relations[&source].cutoff(start)?;
                match kept.filter(|old| self.names(*old, served.id)) {
                    // The source may be getting another retention or time column.
                    Some(old) => {
                        Some(shown_from.min(*self.relations[&old].takes_from.get(&served.id)?))
                    }
                    None => {
                        (served.has_clock() && served.clock.at(start) < start).then_some(shown_from)
                    }
                }
            };
            let sources = self.relations[&view].sources().into_iter();
            let takes_from = sources.filter_map(|id| Some((id, least(id)?))).collect();
            self.relations.entry(view).and_modify(|it| Arc::make_mut(it).takes_from = takes_from);
        }
    }

    /// Whether a replacement needs its sources' held rows even if it forgets history. Readers that stay
    /// still take changes to the rows which a stopped clock holds, and would lose those that it lacked.
    pub(crate) fn owes_held_rows(
        &self,
        fill: impl Iterator<Item = RelationId>,
        view: RelationId,
    ) -> bool {
        self.rewirings(fill).iter().any(|[_, old, new]| {
            self.relations[old].has_clock() && self.with_sources([*new]).contains(&view)
        })
    }

    /// The relations whose clocks may not start again, given an epoch's errors.
    fn kept_still(&self, errors: &Errors) -> BTreeSet<RelationId> {
        let waiting = self.unfilled.iter().flat_map(|(id, it)| [Some(*id), it.replaces()]);
        let filled = self.with_sources(self.being_filled().chain(waiting.flatten()));
        &(&filled | &self.stilled_by_spools()) | &self.held_by(self.stopped(errors))
    }

    /// Whether some clock that stands still waits only for more epochs.
    pub fn has_clock_to_start(&self, errors: &Errors) -> bool {
        let stopped = self.expiring_views().filter(|it| it.clock.stopped_at().is_some());
        let stopped: BTreeSet<_> = stopped.map(|it| it.id).collect();
        !stopped.is_empty() && !stopped.is_subset(&self.kept_still(errors))
    }

    /// The clocks that must change for an attempt at `now`. The last epoch ran under the catalog
    /// `ran`, was pinned at `last`, and left these errors.
    pub fn clock_changes(
        &self,
        (ran, errors): (&Self, &Errors),
        [last, now]: [Timestamp; 2],
    ) -> BTreeMap<RelationId, RetentionClock> {
        if self.expiring_views().next().is_none() {
            return BTreeMap::new();
        }
        let (stopped, last) = match self.origin.as_ref().filter(|_| ran.is_restoring()) {
            // A backup does not say which views its epoch left behind or failing.
            Some(origin) => {
                let carried = origin.carried.keys().flat_map(|id| self.members(*id));
                (self.with_sources(carried), origin.pinned_at)
            }
            None => (self.held_by(self.stopped(errors).chain(ran.stopped(errors))), last),
        };
        // A view reports no errors until an epoch has served it.
        let filled = self.with_sources(self.being_filled().chain(ran.being_filled()));
        let (filled, kept) = (&filled | &self.stilled_by_spools(), self.kept_still(errors));
        let next = |view: &Relation| {
            let stop = [(&stopped, last), (&filled, now)].into_iter();
            match (view.clock, stop.filter(|it| it.0.contains(&view.id)).map(|it| it.1).next()) {
                (RetentionClock::Unset, Some(_)) => RetentionClock::StoppedAtUpgrade(last),
                (RetentionClock::Unset, None) => RetentionClock::Running,
                (RetentionClock::Running, Some(time)) => RetentionClock::Stopped(time),
                (_, None) if !kept.contains(&view.id) => RetentionClock::Running,
                (clock, _) => clock,
            }
        };
        let change = |view: &Arc<Relation>| {
            let old = self.predecessor(view.id).and_then(|id| self.relations.get(&id));
            let clock = next(old.filter(|it| it.retention.is_some()).unwrap_or(view));
            (clock != view.clock).then_some((view.id, clock))
        };
        self.expiring_views().filter_map(change).collect()
    }

    /// Makes [such changes](Self::clock_changes). A fill that an earlier release began over one of
    /// these views has counted by other times, and so starts over.
    pub fn set_clocks(&mut self, clocks: &BTreeMap<RelationId, RetentionClock>) {
        let is_unset = |id: &RelationId| {
            clocks.contains_key(id) && self.relations[id].clock == RetentionClock::Unset
        };
        let fills = self.fillings().map(|(id, _)| id);
        let fills = fills.filter(|id| self.with_sources(self.members(*id)).iter().any(is_unset));
        fills.collect::<Vec<_>>().into_iter().for_each(|id| self.abandon_fill(id));
        for (id, clock) in clocks {
            if let Some(view) = self.relations.get_mut(id).map(Arc::make_mut) {
                (view.clock, view.hold) = (*clock, None);
            }
        }
    }
}
