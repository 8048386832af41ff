//! Lengthening the retentions of earlier formats.

use tidemark_base::codec::{Payload, to_vec};
use tidemark_catalog::Origin;

use super::*;

const DAY_US: i64 = 24 * HOUR_US;

/// A cluster that is replaying format 3, and has a table that keeps a year.
fn before_upgrade() -> Script {
    let mut script = Script::new(1);
    let stored = to_vec(&Duration::from_secs(360 * 86_400));
    let retention = Some(Payload { bytes: &stored, version: 3 }.split().unwrap().0);
    let table = Relation::new("yearly", vec![], Kind::Stream { shard_by: None });
    script.state.entry_format = Some(3);
    script.alter(Change::Create(Relation { time_column: Some(0), retention, ..table }));
    script.epoch();
    assert!(script.state.catalog().has_old_retentions());
    script
}

/// The table's cutoffs a day before a time, and 0, 3 and 10 days after it, in days from that time.
fn cutoffs_around(state: &MetaState, time: Timestamp) -> [i64; 4] {
    let table = state.catalog().defined().find(|it| it.name == "yearly").unwrap();
    let cutoff = |days| table.cutoff(Timestamp(time.0 + days * DAY_US)).unwrap();
    [-1, 0, 3, 10].map(|days| (cutoff(days).0 - time.0).div_euclid(DAY_US))
}

#[test]
fn an_old_retention_is_lengthened_from_the_last_attempt_before_the_upgrade() {
    for has_aborted_attempt in [false, true] {
        let mut script = before_upgrade();
        let mut last_used = script.state.epochs.current().pinned_at;
        if has_aborted_attempt {
            last_used = script.now;
            script.begin();
        }
        script.state.entry_format = None;
        script.now.0 += 3 * DAY_US;
        script.epoch();
        assert_eq!(cutoffs_around(&script.state, last_used), [-361, -360, -360, -358]);
    }
}

#[test]
fn an_old_retention_is_lengthened_from_the_time_of_its_backup() {
    let old = before_upgrade().state;
    let (catalog, pinned_at) =
        (old.catalog().for_backup().unwrap(), old.epochs.current().pinned_at);
    let (mut state, now) = (MetaState::default(), Timestamp(pinned_at.0 + 30 * DAY_US));
    state.apply(Command::Found { topology: Topology::clone(&old.topology), at: now }).unwrap();
    let (backup, incomplete, carried, is_finished, tier_ends, stats) = Default::default();
    let origin =
        Origin { backup, pinned_at, incomplete, carried, is_finished, tier_ends, now: None };
    let begin = Restore::Begin { catalog: catalog.into(), origin, stats, partitions: None };
    state.apply(Command::Restore(begin)).unwrap();
    state.apply(Command::Begin { now, setback: None, tenure: None }).unwrap();
    state.apply(Command::Restore(Restore::Finish(backup))).unwrap();
    assert_eq!(cutoffs_around(&state, pinned_at), [-361, -360, -360, -358]);
}
