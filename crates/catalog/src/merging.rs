//! Which cohorts are worth merging.
//!
//! Views that were created one by one over a large table have a cohort each, and share nothing. A
//! merge fills one cohort for them all in the background. It reads their history again, so a dear
//! cohort joins only a group of at least half its size: each view is refilled O(log n) times.
//!
//! A cohort that has rows which have expired since would lose them, and so stays as it is.

use std::collections::BTreeSet;

use tidemark_base::{CohortId, Position, RelationId, Timestamp};

use crate::{Catalog, Expired, Filling, Refill, Standing};

/// No cohort grows past this by taking others in. Planning one takes time and memory that follow the
/// square of its views, and each `CREATE` that joins it plans it again.
const MAX_GATHERED_VIEWS: usize = 256;

pub(crate) fn may_gather(views: usize, expired: &Expired) -> bool {
    views <= MAX_GATHERED_VIEWS || expired.is_before_format_4
}

/// Some cohorts' views, and what they read.
#[derive(Clone)]
struct Group {
    views: BTreeSet<RelationId>,
    sources: BTreeSet<RelationId>,
    /// The views that read these, other than themselves.
    readers: BTreeSet<RelationId>,
    is_cheap: bool,
    /// How many members its cohorts keep state or columns for, and no longer compute.
    departed: usize,
}

impl Group {
    fn can_take(&self, other: &Self, expired: &Expired) -> bool {
        may_gather(self.views.len() + other.views.len(), expired)
            && (other.is_cheap && self.is_cheap || other.views.len() <= 2 * self.views.len())
            && !(self.sources.is_disjoint(&other.sources) && self.sources.is_disjoint(&other.views))
            && other.readers.is_subset(&self.views)
    }

    fn take(&mut self, other: &Self) {
        self.views.extend(&other.views);
        self.sources.extend(&other.sources);
        self.is_cheap &= other.is_cheap;
    }

    fn is_worth_shedding(&self) -> bool {
        self.departed > 0 && (self.is_cheap || self.departed >= self.views.len())
    }
}

impl Catalog {
    /// Starts a cohort that is to take over several, or one that has lost many of its views.
    pub fn start_merge(
        &mut self,
        since: Timestamp,
        ends: &[Position],
        cost: impl Fn(&[RelationId]) -> Refill,
        expired: &Expired,
    ) -> Option<CohortId> {
        if self.is_filling() || !self.unfilled.is_empty() || !self.truncating.is_empty() {
            return None;
        }
        let groups: Vec<_> =
            self.cohorts.keys().filter_map(|&id| self.group(id, &cost, expired)).collect();
        let unread = (0..groups.len()).rev().filter(|&first| groups[first].readers.is_empty());
        let views = unread.into_iter().find_map(|first| grow(&groups, first, expired))?;
        let id =
            self.add_filling_cohort(views, Filling { since, ..Filling::default() }, ends, cost);
        // No row of a held stream has expired, or its cohorts would not be merged.
        self.cohorts.entry(id).and_modify(|it| it.holds.clear());
        Some(id)
    }

    /// Whether views can be filled again without anyone having asked for it.
    pub fn can_regroup(&self, views: &BTreeSet<RelationId>, expired: &Expired) -> bool {
        let is_current = |view: &RelationId| {
            matches!(self.relations[view].standing, Standing::Current | Standing::Doubted)
        };
        // Today's rules may refuse any other view, or give it other values.
        let are_current =
            || views.iter().all(is_current) && !self.unjudged().any(|it| views.contains(&it.id));
        views.iter().all(|view| !self.suspended.contains_key(view))
            && (expired.is_before_format_3 || are_current())
            && self.losses(views, &BTreeSet::new(), expired).is_empty()
    }

    /// A cohort, unless filling it again would lose something, or could give it held rows that it lacks.
    fn group(
        &self,
        cohort: CohortId,
        cost: impl Fn(&[RelationId]) -> Refill,
        expired: &Expired,
    ) -> Option<Group> {
        let views: BTreeSet<_> = self.members(cohort).collect();
        let sources = self.sources_of(&views);
        let cost = cost(&sources);
        let is_held = sources.iter().any(|id| self.relations[id].hold.is_some());
        if cost == Refill::Partial && (is_held || expired.is_before_format_4)
            || !self.can_regroup(&views, expired)
        {
            return None;
        }
        let mut readers = self.with_dependents(views.clone());
        readers.retain(|id| !views.contains(id) && self.home(*id).is_some());
        let departed = self.cohorts[&cohort].views.len() - views.len();
        let (sources, is_cheap) = (sources.into_iter().collect(), cost == Refill::Cheap);
        Some(Group { views, sources, readers, is_cheap, departed })
    }
}

/// The views of the largest group that can grow from one cohort, if filling them gains anything.
fn grow(groups: &[Group], first: usize, expired: &Expired) -> Option<BTreeSet<RelationId>> {
    let mut others: Vec<_> = groups.iter().collect();
    let mut group = others.remove(first).clone();
    while let Some(next) = others.iter().rposition(|other| group.can_take(other, expired)) {
        group.take(others.remove(next));
    }
    let (seed, gained) = (groups[first].views.len(), group.views.len() - groups[first].views.len());
    let is_worth_merging = gained > 0 && (group.is_cheap || seed <= 2 * gained);
    (is_worth_merging || group.is_worth_shedding()).then_some(group.views)
}
