//! How a file stands to the earlier loads into its stream.
//!
//! Rows are skipped only if the file begins with exactly those of a load. A known text or path that
//! gives other rows is refused, and so is a file that is suspected of having some of a load's.

use super::beginnings;
use super::dated::has_stamp_of;
use super::fingerprint::{Fingerprint, is_of_first_release};
use super::ledger::{Opening, Record};
use super::prints::Prints;
use super::shape::Shape;
use super::unended::Unended;

pub enum Start {
    New,
    /// These rows, which the load with this digest counts, and of which so many are saved.
    Known(String, i64),
    /// The file has grown, and so many of its first rows are saved.
    Grown(i64),
    /// The same, but the last of those was read from half a line, and is to be put right.
    Finished(i64),
    /// The file has changed, and the table keeps only one row for each key.
    Changed,
    /// It does not begin with the rows that its path had, of which so many are saved.
    Replaced(i64),
    /// The file has some of the rows that it had, of which so many are saved.
    Edited(i64),
    /// Behind the rows of one load it has those of another, which came from this path.
    Joined(String),
    /// The file is as it was or has grown, and so many of its rows are saved, but with other values.
    Reread(i64),
    /// So many of its rows were saved by release 0.1.0, whose records outlived a truncation.
    MaybeTruncated(i64),
    /// An earlier release loaded its first rows under generated keys, and kept no count of them.
    Uncounted,
    /// A load that began while the file was read may have its first rows.
    Overtaken,
    /// Any other load has begun since then, and its large sample may have to be compared.
    Uncompared,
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

/// Rows with a primary key cannot count twice, so an earlier load matters only to the report, unless
/// it is the one, `finished`, that has left a row with half a key.
pub fn of_keyed(
    print: &Fingerprint,
    new: &Record,
    earlier: Vec<Record>,
    finished: Option<&str>,
) -> Decision {
    if let Some(load) = earlier.iter().find(|it| is_finished(it, finished)) {
        let dropped = vec![load.digest.clone()];
        return (Some(Opening { dropped, ..Opening::default() }), Start::Finished(0));
    }
    let mut same = earlier.iter().filter(|it| print.is_same_as(it));
    if let Some(rows_saved) = same.clone().map(|it| it.rows_saved).max() {
        // An earlier release's record does not say what the key's defaults gave.
        let is_described = same.any(|it| Shape::is_recorded_by(it) && has_stamp_of(it, new));
        return ((!is_described).then(|| Opening { rows_saved, ..Opening::default() }), Start::New);
    }
    let has_changed = earlier.iter().any(|it| is_related(print, new, it));
    (Some(Opening::default()), if has_changed { Start::Changed } else { Start::New })
}

/// `finished` is the digest of a load whose last line goes on in this file.
pub fn of_stream(
    prints: &Prints,
    new: &Record,
    all: Vec<Record>,
    finished: Option<&str>,
) -> Decision {
    let holder = |record| holder(record, &all);
    let saved = |record| holder(record).rows_saved.min(record.rows_in_file);
    let begins = |it: &&Record| {
        prints.like(it).is_same_as(it)
            || prints.like(it).begins_with(it)
            || is_finished(it, finished)
    };
    // A file that goes on from what took a retired load's place is not taken to go on from that load.
    let renewals: Vec<_> = all.iter().filter(begins).filter(|it| !it.is_retired()).collect();
    let is_outdone =
        |it: &&Record| it.is_retired() && renewals.iter().any(|new| new.file == it.file);
    let earlier = || all.iter().filter(|it| !is_outdone(it));
    let same = earlier().filter(|it| prints.like(it).is_same_as(it));
    if let Some(own) = same.max_by_key(|it| (it.digest == new.digest, saved(it))) {
        return match doubt_of(prints, own, saved(own), None) {
            Some(refusal) => (None, refusal),
            None => {
                (as_copy_of(prints.like(own), own), Start::Known(own.digest.clone(), saved(own)))
            }
        };
    }
    // Nothing says whether all of that load's rows were deleted, or just those that were loaded again.
    if let Some(old) = all.iter().find(|it| prints.like(it).is_same_as(it) && saved(it) > 0) {
        return (None, Start::Edited(saved(old)));
    }
    if earlier().any(|it| prints.has_missed(it)) {
        return (None, Start::Overtaken);
    }
    let base = earlier()
        .filter(begins)
        .max_by_key(|it| (it.rows_in_file, prints.like(it).begins_with(it)));
    let unfinished = base.filter(|it| saved(it) < it.rows_in_file);
    let (mut edited, mut reread, mut replaced) = (None, None, None);
    let (mut joined, mut dropped) = (None, Vec::new());
    // What a shorter one shares with the base has been accepted, and is not loaded again.
    let base_rows = base.map_or(0, |it| it.rows_in_file);
    let adds_rows_of = |other: &Record| {
        let print = prints.like(other);
        print.repeats(other, base_rows)
            || is_related(print, new, other) && print.adds_rows_of(other, base_rows)
    };
    for other in earlier().filter(|it| !begins(it)) {
        let print = prints.like(other);
        // It has taken over rows of this file, and has yet to save some.
        let is_rival = unfinished.is_some_and(|it| holder(it).digest == holder(other).digest);
        let overlaps = is_rival
            || print.repeats(other, base_rows)
            || is_related(print, new, other) && print.shares_rows_with(other);
        let has_path = other.file == new.file;
        // A longer one may have gone on from the base, with rows that this file has corrected.
        let may_follow = base.is_none() || has_path || print.may_open_as(other);
        let is_later = other.rows_in_file > base_rows && (may_follow || is_rival);
        let has_text = other.rows_in_file > base_rows
            && (print.text.has(other) || print.literal.has(other) || print.was_misread_by(other));
        match saved(other) {
            // Its command may be alive, and stops when it finds the record gone.
            0 if overlaps || has_text || has_path || print.has_bytes_of(other) => {
                dropped.push(other.digest.clone())
            }
            0 => {}
            rows if print.has_bytes_of(other) => return (None, Start::Reread(rows)),
            rows if overlaps && is_later => edited = edited.max(Some(rows)),
            rows if has_text => reread = reread.max(Some(rows)),
            _ if adds_rows_of(other) || is_rival && print.adds_rows_of(other, base_rows) => {
                joined = Some(other);
            }
            rows if has_path => replaced = replaced.max(Some(rows)),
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
    if let Some(rows) = replaced {
        return (None, Start::Replaced(rows));
    }
    let Some(base) = base else {
        return (Some(Opening { dropped, ..Opening::default() }), Start::New);
    };
    let rows_saved = saved(base);
    if let Some(refusal) = doubt_of(prints, base, rows_saved, finished) {
        return (None, refusal);
    }
    let mut opening = Opening { rows_saved, dropped, ..Opening::default() };
    if is_finished(base, finished) {
        return in_place_of(base, new, &all, opening);
    }
    if unfinished.is_some() {
        // The new load takes over whatever the old one has left.
        opening.changed.push(Unended::close(base.clone()).continued_by(new));
    } else if Unended::of(base).is_some() {
        opening.changed.push(Unended::close(base.clone()));
    }
    (Some(opening), Start::Grown(rows_saved))
}

/// Since the file was read, a longer one may have shown that the line was whole.
fn is_finished(load: &Record, finished: Option<&str>) -> bool {
    finished == Some(&load.digest) && Unended::of(load).is_some()
}

/// Why the rows of a load that the file begins with cannot be skipped.
fn doubt_of(prints: &Prints, load: &Record, saved: i64, finished: Option<&str>) -> Option<Start> {
    if prints.rereads(load, is_finished(load, finished)) {
        return Some(Start::Reread(saved));
    }
    if prints.table.columns.iter().any(|it| it.is_key) && !Shape::is_recorded_by(load) {
        return Some(Start::Uncounted);
    }
    (is_of_first_release(load) && saved > 0).then_some(Start::MaybeTruncated(saved))
}

/// Takes over from a load that ended in half a line. Its record goes, which stops a command that has
/// yet to save that row. Its text stays known.
fn in_place_of(load: &Record, new: &Record, all: &[Record], mut opening: Opening) -> Decision {
    let shorter = all.iter().filter(|it| it.is_continued_by(load));
    opening.changed.extend(shorter.map(|it| it.clone().continued_by(new)));
    opening.dropped.push(load.digest.clone());
    if load.rows_in_file > 1 {
        opening.words_of_copies.extend(beginnings::words_of(load));
    }
    let saved = opening.rows_saved;
    (
        Some(opening),
        if saved < load.rows_in_file { Start::Grown(saved) } else { Start::Finished(saved) },
    )
}

/// Notes a file that spells a load's rows otherwise, so that it is known when it gives other rows.
fn as_copy_of(print: &Fingerprint, load: &Record) -> Option<Opening> {
    (!print.has_bytes_of(load)).then(|| {
        let noted = load.clone().with_words_of_copy(print.words_as_copy());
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
