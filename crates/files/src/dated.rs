//! Files that leave a part of the key to a default that changes slowly, such as `current_date`.
//!
//! While that stands still, their rows replace themselves. After it has moved they would be added
//! again, and only the user knows whether they are meant to be: a new day's file may equal the last.

use anyhow::bail;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::defaults::is_literal;
use super::ledger::Record;
use super::location::Input;
use super::prints::Prints;
use super::source::{cells, escape};
use super::table::{Column, Table};
use super::unended::Unended;

/// Before each word of a sample that is the hash of a path with these rows, and of when that was changed.
const MARK: char = ':';
/// Before the word that is its [`Pins`].
const PINS: char = '(';

/// Gives a load's record its pins, its file's word, and then those of earlier files with its rows.
pub fn stamped(
    load: Record,
    (input, pins): (&Input, &Pins),
    (prints, earlier): (&Prints, &[Record]),
) -> anyhow::Result<Record> {
    let changed_at = input.open()?.metadata()?.modified()?.duration_since(std::time::UNIX_EPOCH);
    let own = format!("{} {}", changed_at.unwrap_or_default().as_nanos(), load.file);
    let own = format!("{:x}", xxh3_64(own.as_bytes()));
    let same =
        earlier.iter().filter(|it| it.rows_saved == load.rows_in_file && prints.own.is_same_as(it));
    let mut words = [&*own].into_iter().chain(same.flat_map(|it| it.words(MARK))).unique();
    let pins = BASE64_URL_SAFE_NO_PAD.encode(serde_json::to_vec(pins)?);
    let words = words.join(&format!(" {MARK}"));
    let sample = format!("{PINS}{pins} {MARK}{words} {}", load.sample);
    Ok(Record { sample, ..load })
}

/// Whether an earlier record has a new one's word, if that has any.
pub fn has_stamp_of(load: &Record, new: &Record) -> bool {
    new.words(MARK).next().is_none_or(|own| load.words(MARK).contains(own))
}

/// The columns of the key that any of a load's rows leaves to such a default, each with its id and value.
#[derive(Default, Serialize, Deserialize)]
pub struct Pins(Vec<(i32, String)>);

impl Pins {
    /// `defaulted` says of each column whether a row leaves it out.
    pub fn of(table: &Table, defaulted: &[bool]) -> Self {
        let columns = table.columns.iter().zip(defaulted).filter(|it| *it.1);
        Self(columns.filter_map(|(it, _)| Some((it.id, value_of(it, table)?.clone()))).collect())
    }

    pub fn of_load(load: &Record) -> Self {
        let parse = |word| serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(word).ok()?).ok();
        load.words(PINS).find_map(parse).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn value_for(&self, column: &Column) -> Option<&String> {
        self.0.iter().find(|it| it.0 == column.id).map(|it| &it.1)
    }

    /// The table as if its defaults gave these values.
    pub fn applied_to(&self, table: &Table) -> Table {
        let mut table = table.clone();
        for column in &mut table.columns {
            column.default_value = self.value_for(column).cloned().or(column.default_value.take());
        }
        table
    }
}

/// What such a default gave when the command began.
fn value_of<'a>(column: &'a Column, table: &Table) -> Option<&'a String> {
    let may_move = table.is_keyed && column.is_key && !is_literal(column.default.as_ref()?);
    column.default_value.as_ref().filter(|_| may_move)
}

/// COPY's text with those values written out, as the defaults may move while the command runs.
pub fn pinned(data: Bytes, table: &Table) -> Bytes {
    let values = Vec::from_iter(table.columns.iter().map(|it| value_of(it, table)));
    if values.iter().all(Option::is_none) {
        return data;
    }
    let mut pinned = Vec::new();
    for row in data.split_inclusive(|byte| *byte == b'\n') {
        for (cell, value) in cells(row).zip(&values) {
            match value.filter(|_| cell == br"\D") {
                Some(value) => escape(value.as_bytes(), &mut pinned),
                None => pinned.extend_from_slice(cell),
            }
            pinned.push(b'\t');
        }
        pinned.pop();
        pinned.push(b'\n');
    }
    pinned.into()
}

/// The load of this very file under other values of those, whether it has finished or not. It fails
/// in a doubt.
pub fn own_load<'a>(
    prints: &Prints,
    new: &Record,
    earlier: &'a [Record],
) -> anyhow::Result<Option<&'a Record>> {
    let pins = Pins::of_load(new);
    let moved = |load: &Record| {
        let theirs = Pins::of_load(load);
        prints.table.columns.iter().find_map(|column| {
            let then = theirs.value_for(column)?;
            (then != pins.value_for(column)?).then(|| format!("{} {then}", column.name))
        })
    };
    let finishes = |it: &Record| {
        let line = Unended::of(it).filter(|_| it.rows_in_file > 1 || it.file == new.file);
        line.is_some_and(|line| prints.like(it).may_finish(it, &line))
    };
    let known = earlier.iter().filter(|it| prints.like(it).begins_with(it) || finishes(it));
    let Some(load) = known.clone().max_by_key(|it| (it.rows_in_file, moved(it).is_none())) else {
        return Ok(None);
    };
    let Some(then) = moved(load) else { return Ok(None) };
    let own = known.filter(|it| it.rows_in_file == new.rows_in_file && has_stamp_of(it, new));
    if let Some(own) = own.max_by_key(|it| it.rows_saved) {
        return Ok(Some(own));
    }
    bail!(
        "{} of its rows came from {} with the {then} in their key, and would be added again with \
         another. Nothing is loaded; if they are meant to be, say --again",
        load.rows_in_file,
        load.file
    )
}
