//! Definitions, which have no place and so are judged by their times.
//!
//! One that is in doubt may take effect at any time after it began.

use std::collections::{BTreeMap, BTreeSet};

use super::writes::Places;
use super::{History, Promise, Read, Timeline, Verdict};
use crate::overtaking::CENTS;
use crate::record::{Action, Change, Event, Failure, Shape, When};
use crate::schema::{DRAFTED_ROWS, NULL};

/// When an attempt may have taken effect, unless it failed.
pub fn span_us(event: &Event) -> Option<(u64, u64)> {
    match event.failure() {
        None => Some((event.start_us, event.end_us)),
        Some(failure) => failure.is_in_doubt().then_some((event.start_us, u64::MAX)),
    }
}

/// The start of the last of these attempts that a read must see.
fn newest_start_us(acknowledged: &Timeline<u64>, read: &Read) -> Option<u64> {
    acknowledged.greatest_before(read.event.start_us).filter(|_| read.when == When::Latest)
}

fn by_end<'a>(spans_us: impl Iterator<Item = &'a (u64, u64)>) -> Timeline<u64> {
    spans_us.map(|&(start_us, end_us)| (end_us, start_us)).collect()
}

/// An epoch has one version of the replaced view and of its reader, and no version comes back.
pub fn check_replacements(history: &History, verdict: &mut Verdict) {
    let mut spans_us = BTreeMap::from([(0, (0, 0))]);
    for event in history.events {
        if let Action::Replace(version, _) = event.action {
            spans_us.extend(span_us(event).map(|span_us| (version, span_us)));
        }
    }
    let acknowledged = by_end(spans_us.values());
    let mut seen = BTreeSet::new();
    for read in &history.reads {
        for version in read.reading.answers.iter().filter_map(|answer| answer.version) {
            seen.insert((read.reading.epoch, version));
            let is_allowed = spans_us.get(&version).is_some_and(|&(start_us, end_us)| {
                start_us <= read.event.end_us
                    && newest_start_us(&acknowledged, read) <= Some(end_us)
            });
            if !is_allowed {
                verdict.broken(Promise::Replacement, format!("{read} has version {version}"));
            }
        }
    }
    let mut replaced = BTreeSet::new();
    for (&(last_epoch, old), &(epoch, new)) in seen.iter().zip(seen.iter().skip(1)) {
        if old != new && (last_epoch == epoch || !replaced.insert(old) || replaced.contains(&new)) {
            let detail = format!("epoch {last_epoch} has version {old}, and {epoch} has {new}");
            verdict.broken(Promise::Replacement, detail);
        }
    }
}

/// One producer jots its ids in order, so a read has the last few: none that was saved before a
/// TRUNCATE that has returned, and all that no TRUNCATE can have followed.
pub fn check_truncations(history: &History, places: &Places, verdict: &mut Verdict) {
    let truncates = history.events.iter().filter(|e| matches!(e.action, Action::Truncate(_)));
    let spans_us: Vec<_> = truncates.filter_map(span_us).collect();
    let acknowledged = by_end(spans_us.iter());
    let begun: Timeline<u64> = spans_us.iter().copied().collect();
    let jots = places.iter().map(|(id, place)| (&history.writes[id], place.epoch));
    let jots: Vec<_> = jots.filter(|(jot, _)| jot.write.change == Some(Change::Jot)).collect();
    let mut removed_by_epoch = BTreeSet::new();
    for read in &history.reads {
        let answers = read.sources.iter().zip(&read.reading.answers);
        for (_, answer) in answers.filter(|(source, _)| source.shape == Shape::Jottings) {
            let all = &jots[..jots.partition_point(|&(_, epoch)| epoch <= read.reading.epoch)];
            let count = answer.rows.first().map_or(0, |row| row[0] as usize);
            let (removed, kept) = all.split_at(all.len().saturating_sub(count));
            let [min, max] =
                [kept.first(), kept.last()].map(|jot| jot.map_or(NULL, |j| j.0.write.id as i64));
            let is_stale = kept
                .first()
                .and_then(|(jot, _)| jot.acknowledged_us())
                .is_some_and(|saved_us| Some(saved_us) < newest_start_us(&acknowledged, read));
            let is_lost = removed.last().is_some_and(|(jot, _)| {
                begun.greatest_before(read.event.end_us) < Some(jot.first_start_us)
            });
            if is_stale || is_lost || answer.rows != [[kept.len() as i64, min, max]] {
                let detail = format!("{read} gives {answer:?}; stale: {is_stale}, lost: {is_lost}");
                verdict.broken(Promise::Truncation, detail);
            }
            removed_by_epoch.insert((read.reading.epoch, removed.len()));
        }
    }
    for (old, new) in removed_by_epoch.iter().zip(removed_by_epoch.iter().skip(1)) {
        if new.1 < old.1 {
            verdict.broken(Promise::Truncation, format!("rows are back in epoch {}", new.0));
        }
    }
}

/// A block is one step, also when it is in doubt.
pub fn check_blocks(events: &[Event], verdict: &mut Verdict) {
    let mut outcomes = BTreeMap::new();
    for event in events {
        match &event.action {
            Action::Draft(table, outcome) => _ = outcomes.insert(table, outcome),
            Action::Drafted(table, rows) => {
                let is_allowed = match (outcomes.get(table), rows) {
                    (Some(Ok(())), _) => *rows == Some(DRAFTED_ROWS),
                    (Some(Err(failure)), Some(DRAFTED_ROWS)) => failure.is_in_doubt(),
                    _ => rows.is_none(),
                };
                if !is_allowed {
                    let outcome = outcomes.get(table);
                    let detail = format!("table {table} has {rows:?} rows after {outcome:?}");
                    verdict.broken(Promise::Blocks, detail);
                }
            }
            Action::Archived { outcome, counts, .. } => {
                let is_in_doubt = outcome.as_ref().is_err_and(Failure::is_in_doubt);
                let is_allowed = match counts[..] {
                    [0, DRAFTED_ROWS] => outcome.is_ok() || is_in_doubt,
                    [DRAFTED_ROWS, 0] => outcome.is_err(),
                    _ => false,
                };
                if !is_allowed {
                    let detail = format!("{:?} at {} us", event.action, event.start_us);
                    verdict.broken(Promise::Blocks, detail);
                }
            }
            Action::Swapped(outcome, seen) => {
                const OLD: [i64; 5] = [DRAFTED_ROWS, 0, DRAFTED_ROWS, 0, 0];
                const NEW: [i64; 5] = [DRAFTED_ROWS, DRAFTED_ROWS, DRAFTED_ROWS, DRAFTED_ROWS, 1];
                let is_allowed = match seen[..] {
                    [OLD] => outcome.is_err(),
                    [OLD, NEW] | [NEW] => outcome.as_ref().err().is_none_or(Failure::is_in_doubt),
                    _ => false,
                };
                if !is_allowed {
                    let detail = format!("{:?} at {} us", event.action, event.start_us);
                    verdict.broken(Promise::Blocks, detail);
                }
            }
            _ => {}
        }
    }
}

pub fn check_overtakings(events: &[Event], verdict: &mut Verdict) {
    for event in events {
        let Action::Overtaken(way, outcome, cents) = &event.action else { continue };
        let is_allowed = match (outcome, &cents[..]) {
            _ if way.is_upsert() => cents == &[CENTS],
            (Ok(()), [CENTS]) | (Err(_), []) => true,
            (Err(failure), [CENTS]) => failure.is_in_doubt(),
            _ => false,
        };
        if !is_allowed {
            let Event { action, start_us, node, .. } = event;
            let detail = format!("{action:?} at {start_us} us on node index {node}");
            verdict.broken(Promise::CurrentDefinitions, detail);
        }
    }
}

pub fn check_columns(events: &[Event], verdict: &mut Verdict) {
    for event in events {
        if let Action::Widened(column, wrong @ 1..) = event.action {
            let detail =
                format!("column {column} is wrong in {wrong} rows at {} us", event.start_us);
            verdict.broken(Promise::AddedColumns, detail);
        }
    }
}

/// A row of the first life that is in doubt may have waited, and gone to the second table.
pub fn check_recreations(events: &[Event], verdict: &mut Verdict) {
    for event in events {
        let Action::Recreated(lives, rows) = &event.action else { continue };
        for (life, outcomes) in (0..).zip(lives) {
            for (writer, outcome) in (0..).zip(outcomes) {
                let allowed = match outcome {
                    Ok(()) if life == 1 => 1..=1,
                    Err(failure) if failure.is_in_doubt() => 0..=1,
                    _ => 0..=0,
                };
                if !allowed.contains(&rows.iter().filter(|row| **row == [life, writer]).count()) {
                    let detail = format!("{rows:?} at {} us, after {lives:?}", event.start_us);
                    verdict.broken(Promise::Recreation, detail);
                }
            }
        }
    }
}
