//! The columns under which a load's rows were hashed.
//!
//! A hash of a row depends on the table's columns and their types, and those can change. So each
//! load records them, by id, and a later file is compared with it as it reads under those.

use anyhow::Context;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use itertools::{EitherOrBoth, Itertools, iproduct};
use serde::{Deserialize, Serialize};
use tidemark_catalog::ColumnType;

use super::ledger::Record;
use super::table::{Column, Table};

/// Before the word of a sample that is a [`Shape`].
const MARK: &str = "%{";
/// Before the word that says how many columns the table had, which is all that 0.3.0 knows of them.
const WIDTH: char = '|';
/// A load that has recorded no columns is tried before so many of the table's first widenings. Each takes a pass over the file.
const MAX_GUESSED_WIDENINGS: usize = 4;
/// The last of a table's [`ages`].
const NOW: usize = usize::MAX;

/// For each cell of a row, the column that fills it. The others count as NULL.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape(Vec<Option<Cell>>);

/// A column's id, its name, the type as which its values were read, unless that was text, the digits
/// of a second to which they were rounded, and the value that its default gave all the rows.
/// Its former names come last.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Cell(
    i32,
    String,
    Option<ColumnType>,
    Option<u8>,
    Option<String>,
    Blanks,
    #[serde(default)] Vec<String>,
);

impl Cell {
    fn has_name_of(&self, column: &Column) -> bool {
        self.1 == column.name || self.6.contains(&column.name)
    }
}

/// What else decides how a column reads a field, above all an empty one or `null`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Blanks {
    #[serde(rename = "r")]
    is_required: bool,
    #[serde(rename = "d")]
    is_document: bool,
}

impl Blanks {
    fn of(column: &Column) -> Self {
        Self {
            is_required: column.is_required,
            is_document: matches!(&*column.sql_type, "json" | "jsonb"),
        }
    }
}

impl Shape {
    /// `has_values` says of each column whether the file has any value for it. One that is left to a
    /// default such as `now()` may have any value in the table, so it tells no rows apart.
    pub fn of(table: &Table, has_values: &[bool]) -> Self {
        let cell = |(column, has): (&Column, &bool)| {
            let is_defaulted = !has && column.default.is_some();
            let implied = if is_defaulted { Some(column.default_value.clone()?) } else { None };
            Some(Cell(
                column.id,
                column.name.clone(),
                column.data_type,
                column.digits,
                implied,
                Blanks::of(column),
                column.former_names.clone(),
            ))
        };
        Self(table.columns.iter().zip(has_values).map(cell).collect())
    }

    pub fn is_recorded_by(load: &Record) -> bool {
        load.sample.contains(MARK)
    }

    pub fn words(&self) -> [String; 2] {
        let json = serde_json::to_vec(self).unwrap_or_default();
        [
            format!("{WIDTH}{}", self.0.len()),
            format!("{MARK}{}", BASE64_URL_SAFE_NO_PAD.encode(json)),
        ]
    }

    pub fn recorded_by(load: &Record) -> Option<anyhow::Result<Self>> {
        let word = load.sample.split(' ').find_map(|word| word.strip_prefix(MARK))?;
        let json = BASE64_URL_SAFE_NO_PAD.decode(word).unwrap_or_default();
        let damaged = || format!("the record of {} in tidemark_loads is damaged", load.file);
        Some(serde_json::from_slice(&json).with_context(damaged))
    }

    /// A load's own. An earlier release's has none. It is tried before and after the table lost columns,
    /// and before and after each widening.
    pub fn of_load(load: &Record, table: &Table) -> anyhow::Result<Vec<Self>> {
        if let Some(own) = Self::recorded_by(load) {
            return Ok(vec![own?]);
        }
        let width = Self::width_of(load).unwrap_or(usize::MAX);
        let pasts = iproduct!(ages(table), [Vec::new(), dropped_ids(table)]);
        Ok(pasts.map(|(age, ids)| Self::former(table, &ids, width, age)).unique().collect())
    }

    /// Nothing if a load's hashes show its rows in any file. Otherwise, the positions of the columns in
    /// which it may have saved other values than such a file gives now.
    pub fn unsure_columns(load: &Record, table: &Table) -> Option<Vec<usize>> {
        let Some(Ok(Self(cells))) = Self::recorded_by(load) else {
            let width = Self::width_of(load);
            let unsure = table.columns.iter().enumerate().positions(|(at, it)| {
                telling_types(it).next().is_some() || width.is_some_and(|it| at >= it)
            });
            let (unsure, is_whole) = (unsure.collect_vec(), dropped_ids(table).is_empty());
            let is_same = width == Some(table.columns.len()) && is_whole && unsure.is_empty();
            return (!is_same).then_some(unsure);
        };
        let cells = cells.iter().flatten();
        let is_there = |cell: &Cell| table.columns.iter().any(|it| it.id == cell.0);
        // The fields of these go, or went, to another column that is still there.
        let is_crossed = |column: &Column| {
            let is_taken = |name: &String| table.columns.iter().any(|it| it.name == *name);
            cells.clone().filter(|it| it.1 != column.name || it.0 != column.id).any(|it| {
                is_there(it) && (it.1 == column.name || it.0 == column.id && is_taken(&it.1))
            })
        };
        let is_other = |column: &Column| {
            let own = cells.clone().find(|it| it.0 == column.id);
            own.is_none_or(|it| {
                (it.2, it.3) != (column.data_type, column.digits) && !it.2.is_some_and(is_integer)
            }) || is_crossed(column)
        };
        let is_sure = cells.clone().all(is_there) && !table.columns.iter().any(is_crossed);
        (!is_sure).then(|| table.columns.iter().positions(is_other).collect())
    }

    fn width_of(load: &Record) -> Option<usize> {
        load.words(WIDTH).find_map(|it| it.parse().ok())
    }

    /// The table's first columns, as an earlier release read them at one of its [`ages`], while it
    /// still had those of these ids.
    fn former(table: &Table, dropped: &[i32], width: usize, age: usize) -> Self {
        let was_read =
            |it: &_| !matches!(it, ColumnType::Uuid | ColumnType::Jsonb | ColumnType::Array(_));
        let cell = |it: &Column| {
            let then = telling_types(it).find(|(until, _)| age <= *until).map(|it| it.1);
            let of = then.or(it.data_type).filter(was_read);
            Cell(it.id, it.name.clone(), of, None, None, Blanks::of(it), Vec::new())
        };
        let ids = table.columns.iter().map(|it| it.id).merge(dropped.iter().copied());
        let cells = ids.map(|id| table.columns.iter().find(|it| it.id == id).map(cell));
        Self(cells.take(width).collect())
    }

    /// Whether a file has the same hashes under this as under the table's own columns.
    pub fn reads_as(&self, table: &Table, has_values: &[bool]) -> bool {
        self.0.iter().zip_longest(table.columns.iter().zip(has_values)).all(|pair| match pair {
            EitherOrBoth::Both(
                Some(Cell(id, _, of, digits, implied, blanks, _)),
                (column, has),
            ) => {
                !(*has && implied.is_some())
                    && *blanks == Blanks::of(column)
                    && (*id, *of, *digits) == (column.id, column.data_type, column.digits)
            }
            EitherOrBoth::Both(None, (_, has)) | EitherOrBoth::Right((_, has)) => !has,
            EitherOrBoth::Left(cell) => cell.is_none(),
        })
    }

    /// Whether the file has values that this leaves out. A field whose name a new column has taken
    /// fills its old cell, unless another field does.
    pub fn lacks_values(&self, table: &Table, has_values: &[bool]) -> bool {
        let filled = || table.columns.iter().zip(has_values).filter(|it| *it.1).map(|it| it.0);
        let takes = |cell: &Cell, column: &Column| {
            cell.0 == column.id || cell.has_name_of(column) && filled().all(|it| it.id != cell.0)
        };
        filled().any(|column| !self.0.iter().flatten().any(|cell| takes(cell, column)))
    }

    /// Whether a column has since got a type that tells more values apart.
    pub fn is_narrower_than(&self, table: &Table) -> bool {
        self.0.iter().flatten().any(|cell @ Cell(id, _, of, digits, ..)| {
            let is_own = |it: &&Column| it.id == *id || cell.has_name_of(it);
            let differs =
                |it: &Column| it.data_type != *of || digits.is_some() && it.digits != *digits;
            of.is_some() && table.columns.iter().filter(is_own).any(differs)
        })
    }

    /// The table with these columns first. It takes the same files, and leaves its others out.
    pub fn applied_to(&self, table: &Table) -> Table {
        let mut rest = table.columns.clone();
        let is_own = |column: &Column| self.0.iter().flatten().any(|it| it.0 == column.id);
        let mut column = |Cell(id, name, data_type, digits, implied, blanks, formers): &Cell| {
            // A dropped column's field may now fill a new column of its name.
            let place = rest.iter().position(|it| it.id == *id);
            let place =
                place.or_else(|| rest.iter().position(|it| it.name == *name && !is_own(it)));
            let is_free = table.column(name).is_none();
            let dropped =
                || Column::dropped(is_free.then_some(name), *data_type, blanks.is_document);
            let own = place.map_or_else(dropped, |at| rest.remove(at));
            let names = own.former_names.iter().chain(formers).chain([name]);
            Column {
                former_names: names.unique().cloned().collect(),
                data_type: *data_type,
                digits: *digits,
                implied: implied.clone(),
                is_required: blanks.is_required,
                ..own
            }
        };
        let columns = self.0.iter().map(|cell| cell.as_ref().map(&mut column));
        let mut columns = columns
            .map(|it| it.unwrap_or_else(|| Column::dropped(None, None, false)))
            .collect_vec();
        columns.extend(rest.into_iter().map(|it| Column { is_left_out: true, ..it }));
        Table { columns, ..table.clone() }
    }
}

/// The times at which a table's types gave rows other hashes, the newest first.
fn ages(table: &Table) -> impl Iterator<Item = usize> + Clone {
    let ends = table.columns.iter().flat_map(telling_types).map(|it| it.0).sorted();
    ends.take(MAX_GUESSED_WIDENINGS).chain([NOW]).rev()
}

/// A column's former types but for integers.
fn telling_types(column: &Column) -> impl Iterator<Item = (usize, ColumnType)> {
    column.former_types.iter().copied().filter(|it| !is_integer(it.1))
}

/// Those round nothing, and are spelled alike in any wider type.
fn is_integer(of: ColumnType) -> bool {
    matches!(of, ColumnType::SmallInt | ColumnType::Int | ColumnType::BigInt)
}

/// Those of the columns that stood before the table's last.
fn dropped_ids(table: &Table) -> Vec<i32> {
    let ids = 1..table.columns.last().map_or(0, |it| it.id);
    ids.filter(|id| table.columns.iter().all(|it| it.id != *id)).collect()
}
