//! Holding the end of a view's retention still, while changes to its rows wait or a view fails.
//!
//! A view that reads one with a retention gets only the changes to unexpired rows. A change that
//! waited must still count, so that clock follows the [time](Times) of the operator that applies it,
//! for that and all that it follows. It stands still while a reader fails, so that a correction can
//! reach the row to blame. A view's hold extends that to all its readers. The hold itself lasts while
//! any of those is suspended or behind, so it counts only for as long as one has an error.
//!
//! For the same reason a stored vertex freezes no more rows while a view that rests on it has an
//! error, or has a retention and a backlog, which may hold one.
//!
//! The clock goes back only for an error in work that was behind. Any other came when it would have
//! in an unbroken view, and stops the clock where it is.
//!
//! In a cohort that is being filled, the clock of a reader of another cohort's view stands at the
//! fill's start until all partitions have imported that view. From then on all that it gets are new
//! changes, so it runs as a served reader's does.
//!
//! Every partition is told of those tasks in stage 0, and stores their times alike.
//!
//! Invariant: no vertex's clock goes back over a change that it has dropped, or a row that thawed
//! would take that one's retraction. So each stops at the time that it had in the last epoch.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_base::{ArrangementId, RelationId, Result, Timestamp, codec as stored};

use super::{Ledger, Parked, Times};
use crate::arrangement::Overlay;
use crate::import::Import;
use crate::mail::{Inbox, Outbox, Port};
use crate::plan::{cohort_of, errors_of};
use crate::task::{TaskId, Work};
use crate::{Edits, Plan, Step, errors};

const STOPPED: &[u8] = &[];
/// An operator whose reader has an error. The catalog holds no view for one that is behind.
const FAILING: &[u8] = &[1];
/// An operator after which a reader has a backlog.
const LAGGING: &[u8] = &[2];
/// An operator whose view has an error itself, and has passed that on as the loss of a row.
const FED_ERROR: &[u8] = &[3];
/// The last tasks of the readers that have an error, and of those that have a backlog.
const FAILING_READER: &[u8] = &[4];
const LAGGING_READER: &[u8] = &[5];
/// A task of a reader that has an error.
const FAILED: &[u8] = &[6];
/// An operator that has yet to get some of the stored rows of its view.
const IMPORTING: &[u8] = &[7];

/// In place of the time at which other cohorts stand still, if only an operator's own clock does.
const RUNNING: Timestamp = Timestamp(i64::MAX);

/// In an operator's first arrangement: the readers for which it parks changes, and the time from
/// which its clock has gone back.
const WAITING_KEY: &[u8] = b"waiting";
const REWOUND_KEY: &[u8] = b"rewound";

#[derive(Default)]
pub(crate) struct Clocks {
    /// Those that stand still, by the first arrangement of each vertex.
    stopped: BTreeMap<ArrangementId, Timestamp>,
    /// The same if no changes were parked.
    unparked: BTreeMap<ArrangementId, Timestamp>,
    /// Where changes were [parked](Parked) that are not needed after all.
    pub discarded: Vec<ArrangementId>,
}

impl Clocks {
    /// Tells all partitions which clocks must stand still for this one's backlogs and errors.
    /// Returns the operators whose readers have an error here.
    pub fn announce(
        step: &Step,
        overlay: &Overlay,
        ledger: &Ledger,
        outbox: &mut Outbox,
    ) -> Result<BTreeSet<TaskId>> {
        let plan = &step.plan;
        if plan.expiring_under.is_empty() {
            return Ok(BTreeSet::new());
        }
        let delayed = ledger.headers.keys().flat_map(|&id| &plan.gates[id].delays);
        let delayed: BTreeSet<_> = delayed.copied().collect();
        let failed = failed_tasks(step, overlay)?;
        let has_any = |tasks: &[TaskId], some: &BTreeSet<TaskId>| {
            some.iter().any(|task| tasks.binary_search(task).is_ok())
        };
        let [mut stopped, mut failing, mut lagging]: [BTreeSet<TaskId>; 3] = Default::default();
        let [mut failing_readers, mut lagging_readers]: [BTreeSet<TaskId>; 2] = Default::default();
        // Its own backlog is of changes that were parked.
        stopped.extend(plan.expiries.keys().filter(|it| delayed.contains(it)));
        for (view, expiring) in &plan.expiring_under {
            let (task, tasks) = (&plan.tasks[*view], &plan.views[view]);
            let expires =
                matches!(task.work, Work::View { id, .. } if plan.expiring.contains_key(&id));
            let fails = has_any(tasks, &failed);
            failing.extend(expiring.iter().filter(|it| fails && plan.expiries.contains_key(it)));
            let is_after = |operator: &&TaskId| {
                let Some(before) = plan.expiries.get(operator) else { return false };
                let is_behind = |it: &TaskId| tasks.binary_search(it).is_ok();
                delayed.iter().any(|it| is_behind(it) && before.binary_search(it).is_err())
            };
            let ahead: Vec<_> = expiring.iter().filter(is_after).collect();
            failing_readers.extend(fails.then_some(view));
            let takes_parked = |it: &TaskId| plan.expiries.contains_key(it) && delayed.contains(it);
            let lags = !ahead.is_empty() || expiring.iter().any(takes_parked);
            lagging_readers.extend(lags.then_some(view));
            lagging.extend(ahead);
            // The catalog holds a failing view's sources only once that has been served.
            if fails && task.cohort.is_some_and(|cohort| step.takes_over(cohort)) {
                stopped.extend(expiring);
            } else if fails || expires && has_any(tasks, &delayed) {
                stopped.extend(expiring.iter().filter(|it| !plan.expiries.contains_key(it)));
            }
        }
        let fed =
            failing.iter().copied().filter(|it| has_any(&plan.expiries[it], &failed)).collect();
        let of_readers = failing_readers.iter().flat_map(|view| &plan.views[view]);
        let failed = of_readers.copied().filter(|it| failed.contains(it)).collect();
        let all = [
            (IMPORTING, &importing(plan, overlay)?),
            (FAILED, &failed),
            (STOPPED, &stopped),
            (FAILING, &failing),
            (LAGGING, &lagging),
            (FED_ERROR, &fed),
            (FAILING_READER, &failing_readers),
            (LAGGING_READER, &lagging_readers),
        ];
        for (key, tasks) in all {
            for task in tasks {
                outbox.broadcast(Port::Delayed.into(), key, &stored::to_vec(task));
            }
        }
        Ok(failing)
    }

    pub fn set(
        step: &Step,
        overlay: &Overlay,
        (ledger, times): (&mut Ledger, &Times),
        inbox: &mut Inbox,
    ) -> Result<Self> {
        let (plan, letters) = (&step.plan, inbox.take(Port::Delayed.into()));
        let named = |kind: &[u8]| -> Result<BTreeSet<TaskId>> {
            let own = letters.open()?.into_iter().filter(|(key, _)| *key == kind);
            own.map(|(_, task)| stored::from_slice(task)).collect()
        };
        let (stopped, failing, lagging) = (named(STOPPED)?, named(FAILING)?, named(LAGGING)?);
        let (fed_error, held) = (named(FED_ERROR)?, held_for(plan, &failing));
        let (failing_readers, lagging_readers) = (named(FAILING_READER)?, named(LAGGING_READER)?);
        // The correction of a reader that lags may be in its backlog already.
        let (current, failed) = (&failing_readers - &lagging_readers, named(FAILED)?);
        let under = current.iter().flat_map(|view| &plan.expiring_under[view]);
        let certain = under.chain(&fed_error).copied().collect();
        let certain = &held_for(plan, &certain) | &certain;
        let (revived, mut clocks) = (ledger.revived.clone(), Self::default());
        let importing = named(IMPORTING)?;
        // A cohort that was filled, or had no graph, has stood still for longer than the others.
        let last_clock = |state: ArrangementId| {
            let revived = revived.get(&cohort_of(state)).copied();
            revived.unwrap_or_else(|| step.previous_expiry_clock(state))
        };
        for (operator, tasks) in &plan.expiries {
            let state = plan.tasks[*operator].state;
            let (is_held, is_fed_error) = (held.contains(operator), fed_error.contains(operator));
            let is_stopped = stopped.contains(operator) || is_held;
            let (time, fails) = (times.of(*operator), failing.contains(operator));
            let (lags, mut parked) = (lagging.contains(operator), Parked::load(overlay, state)?);
            let mut last = [step.previous_now, last_clock(state)];
            // A reader that has caught up waits while it has any error, which may hide its own.
            let next = |kept: Option<BTreeSet<RelationId>>| {
                let mut waiting = kept.unwrap_or_default();
                waiting.retain(|it| readers(plan, &failing_readers, *operator).any(|id| id == *it));
                waiting.extend(readers(plan, &lagging_readers, *operator).filter(|_| lags));
                (!waiting.is_empty() && (lags || parked.is_some())).then_some(waiting)
            };
            let waiting = update(overlay, (state, WAITING_KEY), next)?.unwrap_or_default();
            let has_failed = parked.is_some()
                && (is_held || fails && !lags)
                && failed.iter().any(|&task| was_behind(plan, task, *operator, &waiting));
            // What was parked cannot heal the view itself.
            let ended = parked.take_if(|_| !is_fed_error && (has_failed || waiting.is_empty()));
            let releases = has_failed && ended.as_ref().is_some_and(Parked::has_rows);
            if (is_held || fails) && !certain.contains(operator) || releases {
                ledger.doubts.suspect(plan, *operator, releases);
            }
            let rewound = ended.as_ref().filter(|_| has_failed).map(|it| it.since);
            if let Some((ended, gate)) = ended.zip(plan.gates.before(*operator)) {
                Parked::save(None, overlay, state);
                match has_failed {
                    true => ended.release(step, gate, ledger),
                    false => clocks.discarded.extend(ended.discard(step, gate)),
                }
            }
            let start = plan.fills.get(&cohort_of(state)).copied();
            let start = start.filter(|_| importing.contains(operator));
            let next = |kept: Option<[Timestamp; 2]>| {
                let [others, own] = rewound.or(kept).unwrap_or(last);
                let others = if others == RUNNING { step.previous_now } else { others };
                last = [others, start.map_or(own, |start| start.min(own))];
                let was_behind = rewound.or(kept).is_some() || time < step.now;
                // The catalog holds no view for a reader that is being filled.
                let stops = fails && (was_behind || plan.after_imports.contains_key(&state));
                // A reader that lags never reports an error of its source that heals meanwhile.
                if is_stopped || stops || lags && is_fed_error {
                    return Some(last);
                }
                let own = time.min(start.unwrap_or_else(|| step.expiry_clock(state)));
                let behind = (time < step.now).then(|| [last[0].max(time), last[1].max(own)]);
                behind.or(start.map(|start| [RUNNING, start]))
            };
            let times = keep(overlay, state, next)?;
            let next = |kept: Option<Timestamp>| {
                let from = rewound.map(|_| time).or(kept);
                from.filter(|from| times.is_some_and(|times| times[1] < *from))
            };
            if let Some(from) = update(overlay, (state, REWOUND_KEY), next)? {
                ledger.doubts.rewind(plan, *operator, from);
            }
            if lags && !is_stopped && parked.is_none() {
                Parked::save(Some(parked.insert(Parked::new(last))), overlay, state);
            }
            // An earlier such operator has the same readers, and a time of its own.
            let tasks =
                tasks.iter().filter(|it| *it == operator || !plan.expiries.contains_key(it));
            for task in tasks.map(|&task| &plan.tasks[task]) {
                // What comes before the operator must pass on the changes that it parks.
                let since = parked.as_ref().filter(|_| task.state != state).map(|it| it.since);
                let which = usize::from(task.cohort == Some(cohort_of(state)));
                if let Some(times) = since.or(times) {
                    stop(&mut clocks.stopped, task.state, times[which]);
                }
                if let Some(times) = times {
                    stop(&mut clocks.unparked, task.state, times[which]);
                }
            }
        }
        let stopped: BTreeSet<_> = stopped.into_iter().map(|task| plan.tasks[task].state).collect();
        for (&state, sweep) in &plan.sweeps {
            // It is the end of the retention that stands still, even if that is made shorter.
            let oldest_kept = || {
                let (cohort, previous) = (cohort_of(state), &step.previous);
                let had_graph =
                    previous.cohorts.contains(&cohort) && !previous.unplanned.contains_key(&cohort);
                let last = if had_graph { previous.sweeps.get(&state) } else { Some(sweep) };
                last.map_or(i64::MIN, |it| last_clock(state).0.saturating_sub(it.retention_us()))
            };
            let next = |kept: Option<i64>| {
                stopped.contains(&state).then(|| kept.unwrap_or_else(oldest_kept))
            };
            if let Some(oldest) = keep(overlay, state, next)? {
                let time = Timestamp(oldest.saturating_add(sweep.retention_us()));
                stop(&mut clocks.stopped, state, time);
                stop(&mut clocks.unparked, state, time);
            }
        }
        Ok(clocks)
    }

    /// The time by which a vertex counts retention.
    pub fn of(&self, step: &Step, state: ArrangementId) -> Timestamp {
        let usual = step.expiry_clock(state);
        self.stopped.get(&state).map_or(usual, |held| usual.min(*held))
    }

    /// The times between which those rows expired that a vertex keeps only for parked changes.
    pub fn thawed(&self, step: &Step, state: ArrangementId) -> Option<[Timestamp; 2]> {
        let (from, usual) = (self.of(step, state), step.expiry_clock(state));
        let to = self.unparked.get(&state).map_or(usual, |held| usual.min(*held));
        (from < to).then_some([from, to])
    }
}

fn stop(clocks: &mut BTreeMap<ArrangementId, Timestamp>, state: ArrangementId, time: Timestamp) {
    clocks.entry(state).and_modify(|own| *own = time.min(*own)).or_insert(time);
}

fn view_of(plan: &Plan, last: TaskId) -> Option<RelationId> {
    match plan.tasks[last].work {
        Work::View { id, .. } => Some(id),
        _ => None,
    }
}

/// Those of some views, given by their last tasks, that follow an operator.
fn readers(
    plan: &Plan,
    views: &BTreeSet<TaskId>,
    operator: TaskId,
) -> impl Iterator<Item = RelationId> {
    let own = views.iter().filter(move |view| plan.expiring_under[view].contains(&operator));
    own.filter_map(|&view| view_of(plan, view))
}

/// Whether a task follows an operator, and all of its cohort's views that rest on it are `waiting`.
fn was_behind(plan: &Plan, task: TaskId, operator: TaskId, waiting: &BTreeSet<RelationId>) -> bool {
    let resting = plan.views.iter().filter(|(view, tasks)| {
        plan.tasks[**view].cohort == plan.tasks[task].cohort && tasks.binary_search(&task).is_ok()
    });
    resting.filter_map(|(view, _)| view_of(plan, *view)).all(|id| waiting.contains(&id))
        && plan.upstream(task).binary_search(&operator).is_ok()
}

/// The operators that end a retention, and follow a held view that one of the `failing` ones follows.
fn held_for(plan: &Plan, failing: &BTreeSet<TaskId>) -> BTreeSet<TaskId> {
    let needed: BTreeSet<_> =
        failing.iter().filter_map(|it| plan.holds.get(it)).flatten().copied().collect();
    plan.holds.iter().filter(|(_, views)| !views.is_disjoint(&needed)).map(|it| *it.0).collect()
}

/// The operators that end the retention of a view which this partition has yet to import.
fn importing(plan: &Plan, overlay: &Overlay) -> Result<BTreeSet<TaskId>> {
    let mut importing = BTreeSet::new();
    for &operator in plan.expiries.keys() {
        if let Some(&import) = plan.after_imports.get(&plan.tasks[operator].state)
            && !Import::is_done(&overlay.arrangement(import))?
        {
            importing.insert(operator);
        }
    }
    Ok(importing)
}

/// The tasks that have stored errors in this partition.
fn failed_tasks(step: &Step, overlay: &Overlay) -> Result<BTreeSet<TaskId>> {
    let mut failed = BTreeSet::new();
    for &cohort in &step.plan.cohorts {
        for site in errors::first_of_each_site(&overlay.arrangement(errors_of(cohort)))?.keys() {
            let tasks = (0..).zip(&step.plan.tasks);
            let own = tasks.filter(|(_, it)| (it.cohort, it.site) == (Some(cohort), Some(*site)));
            failed.extend(own.map(|(id, _)| id));
        }
    }
    Ok(failed)
}

/// Where a vertex stands still in this epoch, which `next` makes of where it did in the last.
fn keep<T: Clone + PartialEq + Serialize + DeserializeOwned>(
    overlay: &Overlay,
    vertex: ArrangementId,
    next: impl FnOnce(Option<T>) -> Option<T>,
) -> Result<Option<T>> {
    let clocks = ArrangementId(errors_of(cohort_of(vertex)).0 + 2);
    update(overlay, (clocks, &vertex.0.to_be_bytes()), next)
}

/// Replaces a stored value with what `next` makes of it, and returns that.
fn update<T: Clone + PartialEq + Serialize + DeserializeOwned>(
    overlay: &Overlay,
    (arrangement, key): (ArrangementId, &[u8]),
    next: impl FnOnce(Option<T>) -> Option<T>,
) -> Result<Option<T>> {
    let (mut all, mut held, mut edits) = (overlay.arrangement(arrangement), None, Edits::default());
    all.get_many(&[key], |_, value| held = Some(stored::from_slice::<T>(value)))?;
    let held = held.transpose()?;
    let next = next(held.clone());
    match &next {
        _ if next == held => {}
        Some(value) => edits.put(key, &stored::to_vec(value)),
        None => edits.delete(key),
    }
    all.write(edits);
    Ok(next)
}
