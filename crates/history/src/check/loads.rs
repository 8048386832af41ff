//! A table holds the beginning of a file, each row once: at least what a command that succeeded was
//! given, and never less than before.
//!
//! A file's commands have all ended when its rows are counted, so the record's order is real time.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::record::{Action, Event};

pub fn check(events: &[Event], verdict: &mut Verdict) {
    let mut bounds = BTreeMap::<u64, (i64, i64)>::new();
    for event in events {
        match event.action {
            Action::Load(file, rows, ref result) => {
                let (least, most) = bounds.entry(file).or_default();
                (*least, *most) = (if result.is_ok() { rows } else { *least }, rows);
            }
            Action::Loaded(file, counts @ [count, ..]) => {
                let (least, most) = bounds.entry(file).or_default();
                if counts != [count; 3] || !(*least..=*most).contains(&count) {
                    let detail = format!("file {file} has {counts:?} rows, not {least} to {most}");
                    verdict.broken(Promise::Loads, detail);
                }
                *least = count.max(*least);
            }
            _ => {}
        }
    }
}
