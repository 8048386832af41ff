//! What a run has seen, and the first thing in it that should not have happened.
//!
//! It belongs to the run's thread, so that any task of any node can report to it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Once;

use serde::Serialize;
use tidemark_base::{codec, stable_hash};

use crate::{Report, where_and_when};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// No code panics, so none of its own assertions fails.
    NoPanic,
    /// Every replica applies each position once, in order, and has the same history there.
    ReplicasAgree,
    /// A term has one leader.
    OneLeader,
    /// A proposal's answer is true: if saved, it is at its position, and if refused, nowhere.
    AnswerIsTrue,
    /// A read covers every write that was acknowledged before it began.
    ReadIsFresh,
    /// A replica that is off probation has every write that was acknowledged before its restart.
    ProbationEndsWhole,
    /// No checkpoint has an entry that its replica's log has yet to sync.
    CheckpointMeetsLog,
    /// Promises 1 and 4: an epoch's views hold each write up to its pins exactly once.
    ExactlyOnce,
    /// An owner's job is what the records before and after it say, and so is that of its readers.
    PremisesHold,
    /// A correction takes effect in all its regions with the epoch that accepts it, or never.
    AllOrNothing,
    /// Promise 2: an epoch is the same everywhere, and is never followed by an older one.
    EpochsInOrder,
    /// Promise 3: a query that ends well has all its blocks, in sequence.
    QueryIsWhole,
    /// While partitions and pauses move about, a group serves wherever it has a majority.
    MajorityServes,
    /// A node that is cut off turns its clients away, and does not keep them waiting.
    MinorityRefuses,
    /// A slow machine soon leads nothing, and no lead moves after that.
    SicknessIsShunned,
    /// Once faults stop, everything works again.
    Recovers,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    pub check: Check,
    pub detail: String,
}

/// How often each kind of thing happened. They show that the checks had something to check.
pub type Counts = BTreeMap<&'static str, u64>;

/// A node that halts with these words is restarted, as a supervisor would. Any other halt fails.
const RESTART_REQUEST: &str = "was removed; start it again";

thread_local! {
    static REPORT: RefCell<Option<Report>> = const { RefCell::new(None) };
    static WANTS_RESTART: Cell<bool> = const { Cell::new(false) };
}

pub fn begin() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let is_in_run = REPORT.with_borrow(Option::is_some);
            if !is_in_run || std::env::var_os("RUST_BACKTRACE").is_some_and(|it| it == "full") {
                usual(panic);
            }
            match panic.to_string() {
                text if text.contains(RESTART_REQUEST) => WANTS_RESTART.set(true),
                text => fail(Check::NoPanic, text),
            }
        }));
    });
    REPORT.set(Some(Report::default()));
}

pub fn end() -> Report {
    REPORT.take().unwrap_or_default()
}

fn with_report(change: impl FnOnce(&mut Report)) {
    REPORT.with_borrow_mut(|report| report.as_mut().map(change));
}

pub fn fail(check: Check, detail: String) {
    let (node, at) = where_and_when();
    let detail = format!("at {at:.3?} on node {node}: {detail}");
    with_report(|report| _ = report.violation.get_or_insert(Violation { check, detail }));
}

/// Has the node that is running restarted at the end of its step.
pub fn request_restart() {
    WANTS_RESTART.set(true);
}

/// Whether the node that has just run has asked to be restarted.
pub fn take_restart_request() -> bool {
    WANTS_RESTART.take()
}

pub fn has_failed() -> bool {
    REPORT.with_borrow(|report| report.as_ref().is_some_and(|it| it.violation.is_some()))
}

/// Counts an event, and folds it into the run's digest.
pub fn note(kind: &'static str, what: impl Serialize) {
    with_report(|report| {
        *report.counts.entry(kind).or_default() += 1;
        report.digest = stable_hash(&codec::to_vec(&(report.digest, where_and_when(), kind, what)));
    });
}

/// Fails a [`Check`] unless the condition holds.
macro_rules! ensure {
    ($check:ident, $condition:expr, $($detail:tt)*) => {
        if !$condition {
            $crate::check::fail($crate::Check::$check, format!($($detail)*));
        }
    };
}
pub(crate) use ensure;
