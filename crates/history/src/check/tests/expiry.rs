//! Doctored records for leaps of the clocks, and for holds that lapse.

use super::changes::{broken, script};
use crate::check::Promise::{self, *};
use crate::check::check;
use crate::record::{Action, Failure, Lapse, Strain};

const HOUR_US: i64 = 3_600_000_000;

/// What is broken if the last epoch's times are so far ahead, after this cause and this long a wait.
fn leap(ahead_us: [i64; 2], cause: Option<Strain>, wait_us: u64) -> Vec<Promise> {
    let mut script = script();
    cause.into_iter().for_each(|strain| script.push(3, Action::Strained(strain)));
    let before = script.events.len();
    script.write(99, None, [1, 0, 0], None);
    let mut events = script.finish();
    for event in &mut events[before..] {
        (event.start_us, event.end_us) = (event.start_us + wait_us, event.end_us + wait_us);
        if let Action::Epochs(epochs) = &mut event.action {
            let [_, pinned_us, trusted_us] = epochs.last_mut().unwrap();
            (*pinned_us, *trusted_us) = (*pinned_us + ahead_us[0], *trusted_us + ahead_us[1]);
        }
    }
    check(&events).iter().map(|violation| violation.promise).collect()
}

#[test]
fn a_leap_needs_wrong_clocks_or_an_outage() {
    assert_eq!(leap([HOUR_US, 0], None, 0), [Clocks]);
    assert_eq!(leap([HOUR_US, 0], Some(Strain::FullDisks), 0), [Clocks]);
    assert_eq!(leap([HOUR_US, 0], Some(Strain::WrongClocks), 0), []);
    assert_eq!(leap([HOUR_US, 0], None, HOUR_US as u64), []);
}

#[test]
fn wrong_clocks_are_not_believed() {
    assert_eq!(leap([HOUR_US; 2], Some(Strain::WrongClocks), 0), [Clocks]);
}

#[test]
fn a_view_whose_hold_has_lapsed_is_right_or_fenced() {
    let error = |code: &str| Err(Failure::Error(code.into(), String::new()));
    for (shown, reader, whole, expected) in [
        (0, error("55000"), [200, 200], &[][..]),
        (0, Ok(vec![100]), [200, 200], &[]),
        (0, Ok(vec![0]), [200, 200], &[Holds]),
        (0, error("53400"), [200, 200], &[DocumentedErrors]),
        (0, error("55000"), [200, 100], &[Holds]),
        (100, Ok(vec![100]), [200, 200], &[Holds]),
    ] {
        let lapse = Action::Lapsed(Lapse { shown, reader, whole });
        assert_eq!(broken(|script| script.push(3, lapse)), expected);
    }
}
