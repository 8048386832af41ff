//! A message broker's records as a table's rows.
//!
//! Each record gives one row, removes one, or is rejected with its cause. Which others it is
//! decoded with makes no difference: a step that can only fail for many is repeated on halves.

mod avro;
mod connect;
mod json;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, make_array, new_null_array};
pub use arrow::datatypes::TimeUnit;
use tidemark_base::{Code, Error, Result, env};
use tidemark_catalog::{Column, Kind, Op, Relation};
use tidemark_sql::batch::size_bytes;
use tidemark_sql::value::{ColumnReader, utf8};
use tidemark_sql::{Writer, Zone};
use tidemark_storage::{MAX_ROW_BYTES, WriteBuilder};

pub use self::avro::{AvroSchemas, schema_id};
use crate::{copy, names, rows};

type Target<'a> = (&'a Relation, &'a Writer);

pub enum Format {
    Json,
    Csv {
        options: Arc<copy::Options>,
        columns: Vec<String>,
    },
    /// With a schema registry's framing.
    Avro,
}

/// How records are to be read.
pub struct Reading {
    pub format: Format,
    /// Whether each is one of Debezium's change events.
    pub is_debezium: bool,
    /// Whether such an event without a schema has its decimals as digits, and not as Base64.
    pub has_plain_decimals: bool,
    /// What a bare number counts, from 1970, if it is for a timestamp.
    pub time_unit: Option<TimeUnit>,
    pub zone: Zone,
}

/// The bytes that count of a record: its value, or else the key of the row that it removes.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    bytes: &'a [u8],
    is_tombstone: bool,
    has_key: bool,
    aspect: Aspect<'a>,
}

/// What to make of a record whose effect depends on the row before it. Such a one is decoded alone.
#[derive(Clone, Copy, PartialEq)]
pub enum Aspect<'a> {
    /// What it says by itself.
    Plain,
    /// The removal of the row in this field of a change event, which gives that row's key.
    KeyIn(&'static str),
    /// An event's new row. These are the values, by column, of the one that it replaces.
    Over(&'a [Option<ArrayRef>]),
    /// A tombstone's key with its quotes.
    Verbatim,
}

#[derive(Default)]
pub struct Decoded {
    /// In the records' order. Each has passed the table's checks.
    pub runs: Vec<(Op, RecordBatch)>,
    /// The index of each rejected record, and why.
    pub rejects: Vec<(usize, Error)>,
}

impl<'a> Record<'a> {
    pub fn new(key: Option<&'a [u8]>, value: Option<&'a [u8]>) -> Self {
        Self {
            bytes: value.or(key).unwrap_or_default(),
            is_tombstone: value.is_none(),
            has_key: key.is_some(),
            aspect: Aspect::Plain,
        }
    }

    pub fn as_to(self, aspect: Aspect<'a>) -> Self {
        Self { aspect, ..self }
    }

    /// Whether it is a tombstone whose key is either a JSON string or a text with quotes.
    pub fn has_quoted_key(&self) -> bool {
        self.is_tombstone && self.bytes.trim_ascii_start().starts_with(b"\"")
    }
}

impl Reading {
    /// Fails if no record could be read into the table.
    pub fn check(&self, table: &Relation) -> Result<()> {
        if self.is_debezium && table.is_stream() {
            let message = format!("change events need a primary key on \"{}\"", table.name);
            return Err(Code::INVALID_PARAMETER.error(message));
        }
        match &self.format {
            Format::Csv { columns, .. } => rows::find_columns(table, columns).map(drop),
            _ => Ok(()),
        }
    }

    /// Whether a record tells of a change at its origin, even if that cannot be applied.
    pub fn is_event(&self, schemas: &AvroSchemas, record: &Record) -> bool {
        match self.format {
            _ if !self.is_debezium || record.is_tombstone => false,
            Format::Avro => schema_id(record).is_some_and(|id| schemas.may_be_of_events(id)),
            _ => json::is_event(record),
        }
    }

    /// `schemas` has those that the records name, if they are Avro.
    pub fn decode(
        &self,
        (table, writer): (&Arc<Relation>, &Writer),
        schemas: &AvroSchemas,
        records: &[Record],
    ) -> Result<Decoded> {
        self.check(table)?;
        let is_avro = matches!(self.format, Format::Avro);
        let is_json = matches!(self.format, Format::Json);
        let kind = |it: &Record| {
            (it.is_bare_key(), !is_json && it.is_tombstone, schema_id(it).filter(|_| is_avro))
        };
        let decode = |records: &[Record]| {
            let mut decoded = Decoded::default();
            env::contain(|| match &self.format {
                _ if records[0].is_bare_key() => {
                    self.remove_keys((table, writer), records, &mut decoded)
                }
                Format::Json => json::decode(self, (table, writer), records, &mut decoded),
                Format::Avro => avro::decode(self, (table, writer), schemas, records, &mut decoded),
                Format::Csv { .. } if records[0].is_tombstone => {
                    json::decode(self, (table, writer), records, &mut decoded)
                }
                Format::Csv { options, columns } => {
                    let lines =
                        copy::Decoder::new(table.clone(), columns, options.clone(), writer.clone());
                    let values = records.iter().map(|it| it.value());
                    let rows = lines?.decode_each(values, &mut decoded.rejects)?;
                    decoded.push((table, writer), Op::Insert, rows.columns().into())
                }
            })?;
            Ok(decoded)
        };
        let (mut all, mut first) = (Decoded::default(), 0);
        for run in records.chunk_by(|one, other| kind(one) == kind(other)) {
            all.sift(first, run, &decode);
            first += run.len();
        }
        Ok(all)
    }

    fn remove_keys(
        &self,
        target @ (table, _): Target,
        records: &[Record],
        out: &mut Decoded,
    ) -> Result<()> {
        let key = match &table.kind {
            Kind::Keyed { primary_key } if primary_key.len() == 1 => primary_key[0],
            _ => return Err(malformed("the record has no value, and its key is not a row's")),
        };
        let mut keys = ColumnReader::new(table.columns[key].data_type, self.zone);
        for record in records {
            let text = utf8(record.bytes)?;
            let is_json = record.has_quoted_key() && record.aspect != Aspect::Verbatim;
            let unquoted = is_json.then(|| crate::json::unquote(text).ok()).flatten();
            keys.push_text(unquoted.unwrap_or(text.into()).as_bytes())?;
        }
        let nulls = |column: &Column| new_null_array(&column.data_type.arrow(), records.len());
        let mut arrays = Vec::from_iter(table.columns.iter().map(nulls));
        arrays[key] = keys.finish();
        out.push(target, Op::Remove, arrays)
    }
}

impl<'a> Record<'a> {
    fn value(&self) -> Result<&'a [u8]> {
        let absent = || Code::DATA_EXCEPTION.error("the record has no value");
        (!self.is_tombstone).then_some(self.bytes).ok_or_else(absent)
    }

    /// Whether it is a tombstone whose key is one value, and no object or record.
    fn is_bare_key(&self) -> bool {
        let is_framed = match self.bytes.trim_ascii_start() {
            [b'{', rest @ ..] => rest.trim_ascii_start().starts_with(b"\""),
            other => other.starts_with(&[0]),
        };
        self.is_tombstone && self.has_key && !is_framed
    }

    /// What it does as a change event of this kind, and which of its fields has the row.
    fn meaning_of_event(&self, kind: Option<&str>) -> Result<(Op, &'static str)> {
        match kind {
            _ if let Aspect::KeyIn(field) = self.aspect => Ok((Op::Remove, field)),
            Some("c" | "r" | "u") => Ok((Op::Insert, "after")),
            Some("d") => Ok((Op::Remove, "before")),
            Some("t") => Err(truncation()),
            _ => Err(malformed("a change event needs an \"op\" of c, r, u or d")),
        }
    }

    /// The value that a column keeps, since the event has Debezium's placeholder for it.
    fn kept(&self, column: usize) -> Result<ArrayRef> {
        let Aspect::Over(earlier) = self.aspect else { return Err(needs_earlier_row()) };
        earlier.get(column).cloned().flatten().ok_or_else(|| {
            malformed(
                "the event lacks a long value, and no row has it; give its table REPLICA IDENTITY FULL",
            )
        })
    }

    /// Only a keyed table has a use for a tombstone.
    fn bytes_for(&self, table: &Relation) -> Result<&'a [u8]> {
        if table.is_stream() { self.value() } else { Ok(self.bytes) }
    }
}

impl Decoded {
    /// Adds records, of which `first` is the first one's index.
    fn sift(
        &mut self,
        first: usize,
        records: &[Record],
        decode: &impl Fn(&[Record]) -> Result<Self>,
    ) {
        match decode(records) {
            Ok(Self { runs, rejects }) => {
                self.runs.extend(runs);
                self.rejects.extend(rejects.into_iter().map(|(at, error)| (first + at, error)));
            }
            Err(error) if records.len() == 1 => self.rejects.push((first, error)),
            Err(_) => {
                let (front, back) = records.split_at(records.len() / 2);
                self.sift(first, front, decode);
                self.sift(first + front.len(), back, decode);
            }
        }
    }

    /// Adds rows that have all the table's columns. Of those that are removed, only the key counts.
    fn push(&mut self, (table, writer): Target, op: Op, mut arrays: Vec<ArrayRef>) -> Result<()> {
        for (_, array) in arrays.iter_mut().enumerate().filter(|it| !is_needed(table, op, it.0)) {
            let zeros = new_null_array(array.data_type(), array.len()).to_data().into_builder();
            *array = make_array(zeros.nulls(None).build().map_err(Error::internal)?);
        }
        let rows = rows::rounded(table, rows::unchecked(arrays)?)?;
        match op {
            Op::Remove => WriteBuilder::check(table, &rows)?,
            _ => rows::check(table, &rows, writer)?,
        }
        if size_bytes(&rows) > MAX_ROW_BYTES / 2 {
            return Err(Code::LIMIT_EXCEEDED.error("the row is too long"));
        }
        self.runs.extend((rows.num_rows() > 0).then_some((op, rows)));
        Ok(())
    }
}

/// Whether a row's value in a column makes any difference.
fn is_needed(table: &Relation, op: Op, column: usize) -> bool {
    op != Op::Remove
        || matches!(&table.kind, Kind::Keyed { primary_key } if primary_key.contains(&column))
}

/// The column that a record's field fills. Other fields are left out.
fn column_for(table: &Relation, field: &str) -> Option<usize> {
    let (visible, former) = (table.visible(), &table.design.former_names);
    let own = names::find_alike(visible.iter().map(|at| &*table.columns[*at].name), field);
    own.map(|index| visible[index]).or_else(|| {
        let index = names::find_alike(former.keys().map(String::as_str), field)?;
        former.values().nth(index).map(|id| table.position_of_id(*id))
    })
}

/// Leaves out each field that only looks like a column's name, if another has that very name.
fn prefer_exact<K: AsRef<str>>(table: &Relation, places: &mut [(K, Option<usize>)]) {
    let is_exact = |(field, place): &(K, Option<usize>)| {
        place.is_some_and(|it| table.columns[it].name == field.as_ref())
    };
    let taken = Vec::from_iter(places.iter().filter(|it| is_exact(it)).map(|it| it.1));
    places
        .iter_mut()
        .filter(|it| !is_exact(it) && taken.contains(&it.1))
        .for_each(|it| it.1 = None);
}

/// Why an update gives no rows by itself: it lacks a long value, or changes its row's key.
pub fn needs_earlier_row() -> Error {
    malformed("the event can be applied only to the row before it")
}

/// Why the event that its origin was truncated gives no rows.
pub fn truncation() -> Error {
    Error::unsupported("a change event for TRUNCATE")
}

#[cold]
fn malformed(message: impl ToString) -> Error {
    Code::DATA_EXCEPTION.error(message.to_string())
}

fn lacks_row(field: &str) -> Error {
    malformed(format_args!("the change event has no row in \"{field}\""))
}

fn lacks_columns(table: &Relation) -> Error {
    Code::UNDEFINED_COLUMN.error(format!("no field is a column of \"{}\"", table.name))
}

fn given_twice() -> Error {
    Code::DUPLICATE_COLUMN.error("it is given twice")
}

fn lacks_time_unit() -> Error {
    Code::INVALID_DATETIME.error("a time that is a number needs the source's time_unit")
}

fn lacks_interval_unit() -> Error {
    Code::INVALID_DATETIME.error("an interval that is a number has no unit; send it as text")
}

#[cold]
pub(crate) fn in_column(column: &Column, error: Error) -> Error {
    error.code.error(format!("column {}: {error}", column.name))
}
