//! Doctored records for backups, rights, loads of files, and definitions.

use super::changes::{add_read, answer_at, broken, mixed_up};
use crate::check::Promise::*;
use crate::record::*;
use crate::schema::DRAFTED_ROWS;

pub fn error(code: &str) -> Result<(), Failure> {
    Err(Failure::Error(code.into(), String::new()))
}

#[test]
fn a_backup_that_lacks_a_saved_write() {
    let backup_of = |epoch| {
        broken(|script| {
            script.write(9, None, [1, 0, 0], None);
            script.push(0, Action::Backup(Ok(epoch)));
        })
    };
    assert_eq!((backup_of(7), backup_of(6)), (vec![], vec![Backups]));
}

#[test]
fn a_restore_of_another_epoch_or_in_part() {
    for source in [Source::view, Source::query].map(|it| it(Shape::SampleTotals)) {
        assert_eq!(mixed_up(When::Restored(3), 3, 3, source.clone()), []);
        assert!(mixed_up(When::Restored(3), 3, 4, source.clone()).contains(&Backups));
        let empty = broken(|it| add_read(it, When::Restored(3), 3, source, Answer::default()));
        assert!(empty.contains(&Backups));
    }
}

#[test]
fn a_restored_view_that_drifts() {
    let continued = |epochs: [i64; 2]| {
        broken(|script| {
            let answers = epochs.map(|epoch| answer_at(script, epoch, Shape::SampleTop));
            script.push(3, Action::Continued(Shape::SampleTop, answers.into()));
        })
    };
    assert_eq!((continued([4, 4]), continued([3, 4])), (vec![], vec![Backups]));
}

#[test]
fn a_right_that_outlives_its_revoke_or_ends_without_one() {
    let used_after = |revoke, outcome| {
        broken(|script| {
            script.push(4, Action::Grant(1, Ok(())));
            script.push(5, Action::Use(1, Ok(())));
            script.push(4, Action::Revoke(1, revoke));
            script.push(5, Action::Use(1, outcome));
        })
    };
    assert_eq!(used_after(Ok(()), error("42501")), []);
    assert_eq!(used_after(Ok(()), error("40001")), []);
    assert_eq!(used_after(error("40003"), Ok(())), []);
    assert_eq!(used_after(error("40003"), error("42501")), []);
    assert_eq!(used_after(Ok(()), Ok(())), [Rights]);
    assert_eq!(used_after(error("40001"), error("42501")), [Rights]);
    assert_eq!(used_after(error("40001"), error("28P01")), [Rights]);
}

#[test]
fn a_block_that_leaves_a_trace_or_commits_in_part() {
    let found = |outcome, rows| {
        broken(|script| {
            script.push(4, Action::Draft(1, outcome));
            script.push(5, Action::Drafted(1, rows));
        })
    };
    let rolled_back = || Err(Failure::Abandoned(String::new()));
    assert_eq!(found(Ok(()), Some(DRAFTED_ROWS)), []);
    assert_eq!(found(rolled_back(), None), []);
    assert_eq!(found(error("40003"), None), []);
    assert_eq!(found(error("40003"), Some(DRAFTED_ROWS)), []);
    for (outcome, rows) in [
        (Ok(()), None),
        (Ok(()), Some(0)),
        (rolled_back(), Some(0)),
        (error("40001"), Some(0)),
        (error("40003"), Some(0)),
        (error("40003"), Some(1)),
    ] {
        assert_eq!(found(outcome, rows), [Blocks]);
    }
}

#[test]
fn a_load_that_doubles_skips_or_loses_rows() {
    let found = |outcome, counts: &[[i64; 3]]| {
        broken(|script| {
            script.push(0, Action::Load(1, 100, outcome));
            counts.iter().for_each(|&counts| script.push(5, Action::Loaded(1, counts)));
        })
    };
    let killed = || Err(Failure::NoAnswer(String::new()));
    assert_eq!(found(Ok(()), &[[100; 3]]), []);
    assert_eq!(found(killed(), &[[0; 3], [40; 3]]), []);
    assert_eq!(found(Ok(()), &[[40; 3]]), [Loads]);
    assert_eq!(found(killed(), &[[80, 40, 40]]), [Loads]);
    assert_eq!(found(killed(), &[[60, 60, 100]]), [Loads]);
    assert_eq!(found(killed(), &[[40; 3], [0; 3]]), [Loads]);
}

#[test]
fn an_added_column_that_loses_its_values() {
    let found = |wrong| broken(|script| script.push(4, Action::Widened(1, wrong)));
    assert_eq!((found(0), found(1)), (vec![], vec![AddedColumns]));
}

#[test]
fn a_row_that_goes_to_a_dropped_table_or_outlives_it() {
    let found = |second, rows: &[[i64; 2]]| {
        broken(|it| it.push(4, Action::Recreated([vec![Ok(())], vec![second]], rows.into())))
    };
    assert_eq!(found(Ok(()), &[[1, 0]]), []);
    assert_eq!(found(error("40003"), &[]), []);
    assert_eq!(found(Ok(()), &[]), [Recreation]);
    assert_eq!(found(Ok(()), &[[0, 0], [1, 0]]), [Recreation]);
    assert_eq!(found(error("40001"), &[[1, 0]]), [Recreation]);
}

#[test]
fn a_block_that_loses_the_rows_that_it_moves() {
    const ALL: i64 = DRAFTED_ROWS;
    let found = |truncates, outcome, counts: [i64; 2]| {
        broken(|it| it.push(4, Action::Archived { truncates, outcome, counts: counts.into() }))
    };
    assert_eq!(found(true, Ok(()), [0, ALL]), []);
    assert_eq!(found(true, error("40003"), [ALL, 0]), []);
    assert_eq!(found(true, error("40003"), [ALL, ALL]), [Blocks]);
    assert_eq!(found(false, error("40003"), [ALL, ALL]), [Blocks]);
    assert_eq!(found(true, error("40003"), [0, 0]), [Blocks]);
    assert_eq!(found(true, Ok(()), [ALL, 0]), [Blocks]);
    assert_eq!(found(true, error("40001"), [0, ALL]), [Blocks]);
}
