//! How a file stands to the earlier loads into its stream. A doubt refuses it.

use super::fingerprint::Fingerprint;
use super::ledger::{Opening, Record};

pub enum Start {
    New,
    /// These rows, which the load with this digest counts, and of which so many are saved.
    Known(String, i64),
    /// The file has grown, and so many of its first rows are saved.
    Grown(i64),
    /// The file has none of the rows that it had, or the table keeps only one row for each key.
    Changed,
    /// The file has some of the rows that it had, of which so many are saved.
    Edited(i64),
    /// Behind the rows of one load it has those of another, which came from this path.
    Joined(String),
    /// The file is as it was or has grown, and so many of its rows are saved, but with other values.
    Reread(i64),
    /// So many rows from its path were saved by a release that read files in another way.
    Incomparable(i64),
    /// A load that began while the file was read may have its first rows.
    Overtaken,
}

/// How the load's record begins, if it needs a new one, and what kind of load it is.
pub type Decision = (Option<Opening>, Start);

/// All the rows are loaded, and what the path held before may have been deleted. That is known only
/// of a load that these rows correct, if the table is empty.
pub fn again(print: &Fingerprint, new: &Record, earlier: Vec<Record>, is_empty: bool) -> Decision {
    let outdone = earlier.into_iter().filter(|it| it.file == new.file && it.digest != new.digest);
    let retire = |old: Record| {
        let is_deleted = is_empty && !old.is_deleted() && print.shares_rows_with(&old);
        (is_deleted || !old.is_retired()).then(|| old.retired(is_deleted))
    };
    let changed = outdone.filter_map(retire).collect();
    (Some(Opening { changed, ..Opening::default() }), Start::New)
}

/// Rows with a primary key cannot count twice, so the earlier loads matter only to the report.
pub fn of_keyed(print: &Fingerprint, new: &Record, earlier: Vec<Record>) -> Decision {
    if earlier.iter().any(|it| print.is_same_as(it)) {
        return (None, Start::New);
    }
    let has_changed = earlier.iter().any(|it| is_related(print, new, it));
    (Some(Opening::default()), if has_changed { Start::Changed } else { Start::New })
}

pub fn of_stream(print: &Fingerprint, new: &Record, all: Vec<Record>) -> Decision {
    let holder = |record| holder(record, &all);
    let saved = |record| holder(record).rows_saved.min(record.rows_in_file);
    let begins = |it: &&Record| print.is_same_as(it) || print.begins_with(it);
    // A file that goes on from what took a retired load's place is not taken to go on from that load.
    let renewals: Vec<_> = all.iter().filter(begins).filter(|it| !it.is_retired()).collect();
    let is_outdone =
        |it: &&Record| it.is_retired() && renewals.iter().any(|new| new.file == it.file);
    let earlier = || all.iter().filter(|it| !is_outdone(it));
    let same = earlier().filter(|it| print.is_same_as(it));
    if let Some(own) = same.max_by_key(|it| (it.digest == new.digest, saved(it))) {
        return match print.rereads(own) {
            true => (None, Start::Reread(saved(own))),
            false => (as_copy_of(print, own), Start::Known(own.digest.clone(), saved(own))),
        };
    }
    // Nothing says whether all of that load's rows were deleted, or just those that were loaded again.
    if let Some(old) = all.iter().find(|it| print.is_same_as(it) && saved(it) > 0) {
        return (None, Start::Edited(saved(old)));
    }
    let is_missed = |it: &Record| it.file == new.file && !begins(&it) && print.text.has_missed(it);
    if earlier().any(|it| print.has_missed(it) || is_missed(it)) {
        return (None, Start::Overtaken);
    }
    let base = earlier().filter(begins).max_by_key(|it| it.rows_in_file);
    let unfinished = base.filter(|it| saved(it) < it.rows_in_file);
    let (mut edited, mut joined, mut reread, mut dropped) = (None, None, None, Vec::new());
    // What a shorter one shares with the base has been accepted, and is not loaded again.
    let base_rows = base.map_or(0, |it| it.rows_in_file);
    let adds_rows_of = |other: &Record| {
        print.repeats(other, base_rows)
            || is_related(print, new, other) && print.adds_rows_of(other, base_rows)
    };
    for other in earlier().filter(|it| !begins(it)) {
        // It has taken over rows of this file, and has yet to save some.
        let is_rival = unfinished.is_some_and(|it| holder(it).digest == holder(other).digest);
        let overlaps = is_rival
            || print.repeats(other, base_rows)
            || is_related(print, new, other) && print.shares_rows_with(other);
        // A longer one may have gone on from the base, with rows that this file has corrected.
        let may_follow = base.is_none() || other.file == new.file || print.may_open_as(other);
        let is_later = other.rows_in_file > base_rows && (may_follow || is_rival);
        let was_misread =
            |old: &Fingerprint| is_related(old, new, other) && old.shares_rows_with(other);
        let has_text = other.rows_in_file > base_rows
            && (print.text.has(other)
                || print.narrower.has(other)
                || print.literal.has(other)
                || print.as_padded_for(other).is_some_and(was_misread));
        match saved(other) {
            // Its command may be alive, and stops when it finds the record gone.
            0 if overlaps || has_text || print.has_bytes_of(other) => {
                dropped.push(other.digest.clone())
            }
            0 => {}
            rows if print.has_bytes_of(other) => return (None, Start::Reread(rows)),
            rows if overlaps && is_later => edited = edited.max(Some(rows)),
            rows if has_text => reread = reread.max(Some(rows)),
            _ if adds_rows_of(other) || is_rival && print.adds_rows_of(other, base_rows) => {
                joined = Some(other);
            }
            _ => {}
        }
    }
    if let Some(refusal) = edited.map(Start::Edited).or(reread.map(Start::Reread)) {
        return (None, refusal);
    }
    let mut remaining = all.iter().filter(|it| is_outdone(it) && !it.is_deleted() && saved(it) > 0);
    if let Some(other) = joined.or_else(|| remaining.find(|it| adds_rows_of(it))) {
        return (None, Start::Joined(other.file.clone()));
    }
    if let Some(base) = base {
        // The new load takes over whatever the old one has left.
        let changed = unfinished.map(|it| it.clone().continued_by(new)).into_iter().collect();
        let rows_saved = saved(base);
        return (
            Some(Opening { rows_saved, is_copy: false, changed, dropped }),
            Start::Grown(rows_saved),
        );
    }
    let of_path = || earlier().filter(|it| it.file == new.file && saved(it) > 0);
    if let Some(rows) = of_path().map(saved).max()
        && !of_path().any(Fingerprint::is_comparable)
    {
        return (None, Start::Incomparable(rows));
    }
    let start = if of_path().next().is_some() { Start::Changed } else { Start::New };
    (Some(Opening { dropped, ..Opening::default() }), start)
}

/// Notes a file that spells a load's rows otherwise, so that it is known when it gives other rows.
fn as_copy_of(print: &Fingerprint, load: &Record) -> Option<Opening> {
    (!print.has_bytes_of(load)).then(|| {
        let noted =
            print.words_as_copy().fold(load.clone(), |it, word| it.with_word_of_copy(&word));
        Opening { is_copy: true, changed: vec![noted], ..Opening::default() }
    })
}

fn is_related(print: &Fingerprint, new: &Record, earlier: &Record) -> bool {
    earlier.file == new.file || print.begins_with(earlier) || print.is_edition_of(earlier)
}

/// The record that counts a load's rows: its own, or that of the longer file that took it over.
fn holder<'a>(record: &'a Record, all: &'a [Record]) -> &'a Record {
    let next = all.iter().find(|it| record.is_continued_by(it));
    next.map_or(record, |next| holder(next, all))
}
