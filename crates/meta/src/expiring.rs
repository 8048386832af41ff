//! Which cohorts have rows that have expired, and which streams and views must keep theirs.
//!
//! Each commit notes the least time among the rows that each cohort was given of each source with a
//! retention. Rows that are deleted later stay in that figure, so it errs towards keeping history.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Code, CohortId, RelationId, Timestamp};
use tidemark_catalog::{Catalog, Expired, Omission, Relation, RetentionClock};

use crate::fills::Fill;
use crate::{Commit, EpochRecord, MetaState, RelationStats};

/// Up to format 3 a view was replaced under its readers only within these, since one epoch passed on all its rows.
const MAX_REWIRED_ROWS: i64 = 2_000_000;
const MAX_REWIRED_BYTES: u64 = 256 << 20;

/// The least time that is noted for a view once a cohort has expired rows of it from a table that it no
/// longer reads. No reader is given a row that old, and no later note takes its place.
const OF_FORMER_TABLE: Timestamp = Timestamp(i64::MIN);

/// What has expired at `now`, given the totals of a catalog's relations.
pub fn expired(
    catalog: &Catalog,
    stats: &BTreeMap<RelationId, RelationStats>,
    now: Timestamp,
) -> Expired {
    expired_by(catalog, stats, |it| if it.keeps_what_it_owes() { it.clock.at(now) } else { now })
}

/// The same with the rows that stopped clocks hold, which a new view goes without too. Nothing says how
/// old the rows are that wait for a view which is suspended, or which the `last` epoch left behind, so they count.
pub fn expired_or_held(
    catalog: &Catalog,
    stats: &BTreeMap<RelationId, RelationStats>,
    last: &EpochRecord,
    now: Timestamp,
) -> Expired {
    let mut expired = expired_by(catalog, stats, |_| now);
    let waits = |id| catalog.suspended.contains_key(id) || last.backlogs.contains_key(id);
    for view in catalog.live().filter(|it| waits(&it.id)) {
        let sources = view.sources().into_iter().filter(|id| catalog.relations[id].has_clock());
        expired.sources.extend(sources.filter_map(|id| Some((catalog.home(view.id)?, id))));
    }
    expired
}

fn expired_by(
    catalog: &Catalog,
    stats: &BTreeMap<RelationId, RelationStats>,
    time_of: impl Fn(&Relation) -> Timestamp,
) -> Expired {
    let mut expired = Expired::default();
    for source in catalog.defined() {
        let Some(cutoff) = source.cutoff(time_of(source)) else { continue };
        for (&id, cohort) in &catalog.cohorts {
            let oldest = match stats.get(&source.id) {
                stats if cohort.tracks_oldest => {
                    stats.and_then(|it| it.oldest_in.get(&id).copied())
                }
                _ if source.is_view() => Some(Timestamp(i64::MIN)),
                stats => stats.and_then(|it| it.intake.oldest),
            };
            if oldest.is_some_and(|oldest| oldest <= cutoff) {
                expired.sources.insert((id, source.id));
            }
            let noted = stats.get(&source.id).and_then(|it| it.oldest_in.get(&id));
            if source.is_view() && noted == Some(&OF_FORMER_TABLE) {
                expired.of_former_tables.insert((id, source.id));
            }
        }
    }
    expired
}

impl MetaState {
    pub(crate) fn expired(&self, now: Timestamp) -> Expired {
        let [is_before_format_3, is_before_format_4] = [3, 4].map(|it| self.replays_before(it));
        let large = self.stats.iter().filter(|(_, it)| self.is_large(it.view_rows, it.state_bytes));
        let large_views = large.map(|(id, _)| *id).collect();
        Expired {
            is_before_format_3,
            is_before_format_4,
            large_views,
            ..expired(self.catalog(), &self.stats, now)
        }
    }

    fn is_large(&self, rows: i64, state_bytes: u64) -> bool {
        self.replays_before(4) && (rows > MAX_REWIRED_ROWS || state_bytes > MAX_REWIRED_BYTES)
    }

    /// `catalog` is the commit's, and `sliced` the cohort that it fed history to.
    pub(crate) fn note_oldest(
        &mut self,
        commit: &Commit,
        catalog: &Catalog,
        sliced: Option<CohortId>,
    ) {
        let mut note = |source, cohort, time: Timestamp| {
            let known = self.stats.entry(source).or_default().oldest_in.entry(cohort);
            known.and_modify(|known| *known = time.min(*known)).or_insert(time);
        };
        for (&stream, intake) in &commit.intake {
            let Some(time) = intake.oldest else { continue };
            catalog.cohorts.keys().for_each(|&cohort| note(stream, cohort, time));
        }
        if let Some(cohort) = sliced {
            commit.fed.oldest.iter().for_each(|&(stream, time)| note(stream, cohort, time));
        }
        for report in commit.owners.iter().flat_map(|owner| &owner.views) {
            let Some(cohort) = catalog.cohorts.get(&report.cohort) else { continue };
            report
                .oldest
                .iter()
                .for_each(|&(view, time)| note(cohort.source(view), report.cohort, time));
        }
        // A restore brings figures for cohorts that come only at its end.
        if !catalog.is_restoring() && !self.catalog().is_restoring() {
            for stats in self.stats.values_mut() {
                stats.oldest_in.retain(|cohort, _| catalog.cohorts.contains_key(cohort));
            }
        }
    }

    /// Notes that a filled cohort has history, if it has an heir. How old that is does not matter.
    pub(crate) fn bequeath_oldest(&mut self, cohort: CohortId) {
        let heir = self.catalog().heir_in(cohort).map(|[new, _]| new);
        for stream in self.catalog().sources_of(&heir.into_iter().collect()) {
            self.stats.entry(stream).or_default().oldest_in.insert(cohort, Timestamp(i64::MIN));
        }
    }

    /// Whether the readers of the views that a filled cohort replaces can be rewired now. If they
    /// never can, the statement is given up.
    pub(crate) fn prepare_rewiring(&mut self, cohort: CohortId, fill: &Fill) -> bool {
        let catalog = self.catalog().clone();
        let rewirings = catalog.rewirings(catalog.members(cohort));
        for &[reader, old, new] in &rewirings {
            let bytes = self.stats.get(&new).map_or(0, |stats| stats.state_bytes);
            let why = match self.is_large(fill.view_rows.get(&new).copied().unwrap_or(0), bytes) {
                true => Err(catalog.too_large_to_rewire(new)),
                false => catalog.check_link(reader, old).and(catalog.check_sources_left_by(cohort)),
            };
            if let Err(why) = why {
                let error = Code::WRONG_STATE
                    .error(format!("a reader would lose its history, since {why}"));
                self.amend(|catalog, _| catalog.suspend(new, error));
                return false;
            }
        }
        // What waits in a backlog is neither in the old view's rows nor in what a reader was given.
        let backlogs = &self.epochs.current().backlogs;
        // A fill that has waited for a transaction may have got one since it was done.
        let is_busy = fill.is_busy && !self.replays_before(3);
        if rewirings.iter().any(|[reader, old, _]| {
            is_busy || backlogs.contains_key(reader) || backlogs.contains_key(old)
        }) {
            return false;
        }
        for &[_, old, new] in &rewirings {
            let oldest = self.stats.get(&old).map(|it| it.oldest_in.clone()).unwrap_or_default();
            let known = &mut self.stats.entry(new).or_default().oldest_in;
            for (cohort, time) in oldest {
                known.entry(cohort).and_modify(|it| *it = time.min(*it)).or_insert(time);
            }
        }
        if !rewirings.is_empty() && !self.replays_before(3) {
            self.note_former_tables(cohort);
        }
        true
    }

    /// Marks the history that has come through views which read other tables once a cohort takes over.
    fn note_former_tables(&mut self, cohort: CohortId) {
        let (before, now) = (self.catalog().clone(), self.epochs.current().pinned_at);
        let mut after = before.successor();
        after.finish_fill(cohort, now);
        let tables = |catalog: &Catalog, view| {
            let mut all = catalog.with_sources([view]);
            all.retain(|id| !catalog.relations[id].is_view());
            all
        };
        for (reader, old) in self.expired(now).sources {
            let new = before.replacement_of(old).filter(|_| after.was_dropped(old)).unwrap_or(old);
            if after.get(new).is_ok() && !tables(&before, old).is_subset(&tables(&after, new)) {
                self.stats.entry(new).or_default().oldest_in.insert(reader, OF_FORMER_TABLE);
            }
        }
    }

    /// Starts and ends retention holds, after a commit whose epoch began at these positions.
    pub(crate) fn revise_holds(&mut self, commit: &Commit) {
        if !self.replays_before(4) {
            self.lapse_holds();
        }
        let (record, catalog) = (self.epochs.current().clone(), self.catalog());
        let (errors, Some(ran)) = (&record.view_errors, self.catalog_at(record.catalog)) else {
            return;
        };
        let (mut missing, needless) = if self.replays_before(3) {
            let idle = errors.keys().chain(catalog.suspended.keys()).chain(catalog.unfilled.keys());
            (catalog.missing_holds_for_failures(errors), catalog.holds_apart_from(idle.copied()))
        } else {
            (catalog.missing_holds(errors), catalog.needless_holds(&ran, errors))
        };
        if self.replays_before(4) {
            missing.extend(catalog.missing_holds_before_format_4(errors));
        }
        if !missing.is_empty() || !needless.is_empty() {
            let ends = commit.pins.iter().map(|pin| pin.start).collect();
            let expired = Omission { expired_at: record.pinned_at, ends };
            self.amend(|catalog, _| catalog.revise_holds(&missing, &needless, expired));
            self.released_in = missing.is_empty().then_some(self.catalog().version);
        }
    }

    /// Whether all that the current epoch lacks of the catalog is the end of some holds.
    pub fn has_only_ended_holds(&self) -> bool {
        let next = self.epochs.current().catalog.next();
        self.catalog().version == next && self.released_in == Some(next)
    }

    /// Lets the retentions that a trial's catalog changes take effect with its attempt.
    pub(crate) fn change_retentions(&mut self, next: &mut Catalog) {
        let (last, before) = (self.epochs.current().clone(), self.catalog().clone());
        let until = || Omission { expired_at: self.last_time_used(), ends: last.ends.clone() };
        let changed = next.end_replaced_retentions(&until().into());
        if changed.is_empty() {
            return;
        }
        // A view may fail on a row that expires at once. A needless hold ends with the commit.
        let unheld = changed.iter().copied().filter(|id| next.relations[id].hold.is_none());
        next.revise_holds(&unheld.collect(), &BTreeSet::new(), until());
        // No one has noted how old the rows of a stream without a retention are.
        for id in
            changed.iter().filter(|id| before.get(**id).is_ok_and(|it| it.retention.is_none()))
        {
            let (stats, unknown) = (self.stats.entry(*id).or_default(), Timestamp(i64::MIN));
            if stats.intake.rows > 0 || before.version.era() > 0 {
                stats.intake.oldest = Some(unknown);
                stats.oldest_in = before.cohorts.keys().map(|cohort| (*cohort, unknown)).collect();
            }
        }
    }

    /// Fences the views that have taken a change to a row which their source hides, and perhaps should not have.
    pub(crate) fn fence_late_readers(&mut self) {
        let cause = match self.replays_before(6) {
            true => "an earlier release's backlog",
            false => "now(), or an earlier release's backlog,",
        };
        let why = format!(
            "{cause} may have given it changes to rows that had expired from the view that it reads"
        );
        let late: Vec<_> =
            self.stats.iter().filter(|it| it.1.may_count_late).map(|it| *it.0).collect();
        if !late.is_empty() && !self.replays_before(4) {
            self.amend(|catalog, _| late.iter().for_each(|id| catalog.fence(*id, why.clone())));
        }
    }

    /// Stops and starts the clocks of views, for an attempt that is about to begin.
    pub(crate) fn revise_clocks(&mut self, now: Timestamp) {
        if self.replays_before(4) {
            return;
        }
        self.clock_holds.retain(|_, until| self.epochs.current().clock < *until);
        let (last, catalog) = (self.epochs.current(), self.catalog());
        let ran = self.catalog_at(last.catalog).unwrap_or_else(|| catalog.clone());
        let mut clocks = catalog.clock_changes((&ran, &last.view_errors), [last.pinned_at, now]);
        for table in self.clock_holds.keys().filter_map(|id| catalog.get(*id).ok()) {
            match table.clock.stopped_at() {
                Some(_) => clocks.remove(&table.id),
                None => clocks.insert(table.id, RetentionClock::Stopped(last.pinned_at)),
            };
        }
        if !clocks.is_empty() {
            self.amend(|catalog, _| catalog.set_clocks(&clocks));
        }
    }

    /// Holds the streams under the fills of an attempt that is about to begin, so that the rows which
    /// a new cohort gets are exactly those that stay within reach.
    pub(crate) fn hold_for_fills(&mut self, now: Timestamp) {
        let (last, missing) = (self.epochs.current(), self.catalog().missing_holds_for_fills());
        if !missing.is_empty() && !self.replays_before(3) {
            let expired = Omission { expired_at: now.max(last.pinned_at), ends: last.ends.clone() };
            self.amend(|catalog, _| catalog.revise_holds(&missing, &BTreeSet::new(), expired));
        }
    }
}
