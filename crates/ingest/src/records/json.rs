//! Records that are each one JSON object.

use std::borrow::Cow;
use std::collections::HashMap;

use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{ColumnType, Op, Relation};
use tidemark_sql::value::{
    BINARY_ORIGIN_DAYS, BINARY_ORIGIN_MICROS, ColumnReader, MICROS_PER_DAY, timestamp_out_of_range,
    utf8,
};

use super::connect::{self, Logical};
use super::*;
use crate::json::{Members, unquote, whole};

struct Rows<'a> {
    reading: &'a Reading,
    table: &'a Relation,
    columns: Vec<Filling>,
    /// What each row does.
    removes: Vec<bool>,
    /// The last row's keys, each with its column. Most rows have the same, in the same order.
    places: Vec<(Cow<'a, str>, Option<usize>)>,
    known: HashMap<Cow<'a, str>, Option<usize>>,
    /// The schema that the last record had beside its payload, and what that says.
    schema: Option<&'a str>,
    logical: HashMap<String, Logical>,
}

struct Filling {
    reader: ColumnReader,
    /// How many values it has.
    count: usize,
    /// The rows that have left it out.
    absent: Vec<usize>,
    /// The value that the only row keeps.
    kept: Option<ArrayRef>,
}

pub fn decode(
    reading: &Reading,
    (table, writer): Target,
    records: &[Record],
    out: &mut Decoded,
) -> Result<()> {
    let filling = |column: &Column| {
        let mut reader = ColumnReader::new(column.data_type, reading.zone);
        reader.reserve(records.len());
        Filling { reader, count: 0, absent: Vec::new(), kept: None }
    };
    let (removes, places, known, schema, logical, mut members) = Default::default();
    let columns = table.columns.iter().map(filling).collect();
    let mut rows = Rows { reading, table, columns, removes, places, known, schema, logical };
    for (index, record) in records.iter().enumerate() {
        if let Err(error) = rows.push(record, &mut members) {
            rows.columns.iter_mut().for_each(|column| column.truncate(rows.removes.len()));
            out.rejects.push((index, error));
        }
    }
    let arrays = rows.columns.into_iter().enumerate().map(|(index, mut own)| {
        rows::with_defaults(
            (table, index),
            own.kept.unwrap_or_else(|| own.reader.finish()),
            &own.absent,
            writer,
        )
    });
    let (arrays, mut first) = (arrays.collect::<Result<Vec<_>>>()?, 0);
    for run in rows.removes.chunk_by(bool::eq) {
        let op = if run[0] { Op::Remove } else { Op::Insert };
        out.push(
            (table, writer),
            op,
            arrays.iter().map(|it| it.slice(first, run.len())).collect(),
        )?;
        first += run.len();
    }
    Ok(())
}

fn unframed(bytes: &[u8]) -> Result<&str> {
    match bytes {
        // A schema registry's framing, and a byte order mark.
        [0, _, _, _, _, rest @ ..] | [0xef, 0xbb, 0xbf, rest @ ..] | rest => utf8(rest),
    }
}

pub fn is_event(record: &Record) -> bool {
    // Values are left unread, since one of them may be why it has failed.
    let mut members = Members::default();
    _ = members.read(unframed(record.bytes).unwrap_or_default());
    if let (None, Some(payload)) = (members.get("op"), members.get("payload")) {
        _ = members.read(payload);
    }
    let kind = members.get("op").and_then(|it| unquote(it).ok());
    matches!(kind.as_deref(), Some("c" | "r" | "u" | "d" | "t"))
}

impl Filling {
    fn truncate(&mut self, count: usize) {
        self.reader.truncate(count);
        self.absent.pop_if(|row| *row == count);
        (self.count, self.kept) = (count, None);
    }
}

impl<'a> Rows<'a> {
    fn push(&mut self, record: &Record<'a>, members: &mut Members<'a>) -> Result<()> {
        let op = self.unwrap(record, members)?;
        let (table, row, mut filled) = (self.table, self.removes.len(), 0);
        self.place(members);
        for (index, (key, value)) in members.0.iter().enumerate() {
            let Some(place) = self.places[index].1.filter(|it| is_needed(table, op, *it)) else {
                continue;
            };
            let pushed = match std::mem::replace(&mut self.columns[place].count, row + 1) == row {
                true if self.reading.is_debezium && connect::is_placeholder(value) => {
                    self.columns[place].kept = Some(record.kept(place)?);
                    Ok(())
                }
                true => self.push_value(place, key, value),
                false => Err(given_twice()),
            };
            pushed.map_err(|error| in_column(&table.columns[place], error))?;
            filled += 1;
        }
        if filled == 0 {
            return Err(lacks_columns(table));
        }
        for column in self.columns.iter_mut().filter(|column| column.count == row) {
            column.reader.push_null();
            column.absent.push(row);
            column.count += 1;
        }
        self.removes.push(op == Op::Remove);
        Ok(())
    }

    fn place(&mut self, members: &Members<'a>) {
        let keys = members.0.iter().map(|(key, _)| key);
        if keys.clone().ne(self.places.iter().map(|(key, _)| key)) {
            let mut find =
                |key| *self.known.entry(key).or_insert_with_key(|key| column_for(self.table, key));
            self.places = keys.map(|key| (key.clone(), find(key.clone()))).collect();
            prefer_exact(self.table, &mut self.places);
        }
    }

    /// Leaves the fields of the record's row in `members`, and says what is to be done with it.
    fn unwrap(&mut self, record: &Record<'a>, members: &mut Members<'a>) -> Result<Op> {
        let text = unframed(record.bytes_for(self.table)?)?;
        members.read(text).map_err(invalid)?;
        let mut schema = None;
        if members.0.len() == 2
            && let Some((own, payload)) = members.get("schema").zip(members.get("payload"))
            && (self.reading.is_debezium || column_for(self.table, "payload").is_none())
        {
            members.read(payload).map_err(invalid)?;
            schema = Some(own).filter(|it| *it != "null");
        }
        let is_event = self.reading.is_debezium && !record.is_tombstone;
        if schema != self.schema {
            let logical = schema.map(|it| connect::logical_types(it, is_event)).transpose()?;
            (self.schema, self.logical) = (schema, logical.unwrap_or_default());
        }
        if !is_event {
            return Ok(if record.is_tombstone { Op::Remove } else { Op::Insert });
        }
        let (op, field) = record
            .meaning_of_event(members.get("op").and_then(|it| unquote(it).ok()).as_deref())?;
        let before = members.get("before").filter(|it| op == Op::Insert && it.starts_with('{'));
        members.read(members.get(field).unwrap_or_default()).map_err(|_| lacks_row(field))?;
        match record.aspect == Aspect::Plain
            && before.is_some_and(|it| self.changes_key(it, members))
        {
            true => Err(needs_earlier_row()),
            false => Ok(op),
        }
    }

    fn changes_key(&mut self, before: &'a str, after: &Members<'a>) -> bool {
        let mut earlier = Members::default();
        self.place(after);
        earlier.read(before).is_ok()
            && after.0.iter().zip(&self.places).any(|((name, value), (_, place))| {
                place.is_some_and(|it| is_needed(self.table, Op::Remove, it))
                    && earlier.get(name).is_some_and(|old| old != *value)
            })
    }

    fn push_value(&mut self, place: usize, key: &str, value: &str) -> Result<()> {
        use ColumnType::*;
        let (reader, reading) = (&mut self.columns[place].reader, self.reading);
        let logical = self.schema.and_then(|_| self.logical.get(key).copied());
        let is_untyped_event = reading.is_debezium && self.schema.is_none();
        let text: Cow<str> =
            match (value.as_bytes()[0], self.table.columns[place].data_type, logical) {
                (b'n', ..) => {
                    reader.push_null();
                    return Ok(());
                }
                // Debezium sends a document as a string.
                (_, Json | Jsonb, _) if !reading.is_debezium => value.into(),
                (b'"', _, Some(Logical::Decimal(scale))) => {
                    connect::decimal(&unquote(value).map_err(invalid)?, scale.into())?.into()
                }
                (b'{', _, Some(Logical::VariableDecimal)) => {
                    connect::variable_decimal(value)?.into()
                }
                (
                    b'"',
                    SmallInt | Int | BigInt | Real | Double | Numeric { .. } | AnyNumeric,
                    _,
                ) if is_untyped_event && !reading.has_plain_decimals => {
                    return Err(malformed(
                        "without a schema a decimal may be Base64; give Debezium \
                     decimal.handling.mode=string, and the source decimals = 'string'",
                    ));
                }
                (b'"', ..) => unquote(value).map_err(invalid)?,
                (b'-' | b'0'..=b'9', Date, _)
                    if is_untyped_event || logical == Some(Logical::Days) =>
                {
                    let days =
                        value.parse().ok().and_then(|it: i32| it.checked_sub(BINARY_ORIGIN_DAYS));
                    let days = days.filter(|&days| days != i32::MIN);
                    return reader
                        .push_binary(&days.ok_or_else(timestamp_out_of_range)?.to_be_bytes());
                }
                (b'-' | b'0'..=b'9', Timestamp | TimestampTz, _) => {
                    let micros =
                        micros(value, logical.or(reading.time_unit.map(Logical::Instant)))?;
                    // No number stands for an infinite time.
                    let since = micros.saturating_sub(BINARY_ORIGIN_MICROS).max(i64::MIN + 1);
                    return reader.push_binary(&since.to_be_bytes());
                }
                (b'-' | b'0'..=b'9', Interval, _) => return Err(lacks_interval_unit()),
                (_, SmallInt | Int | BigInt, _) => whole(value).into(),
                _ => value.into(),
            };
        reader.push_text_or_json(text.as_bytes())
    }
}

/// A count of some unit, to the nearest microsecond.
fn micros(number: &str, unit: Option<Logical>) -> Result<i64> {
    let unit_nanos: i64 = match unit {
        Some(Logical::Days) => MICROS_PER_DAY * 1000,
        Some(Logical::Instant(TimeUnit::Second)) => 1_000_000_000,
        Some(Logical::Instant(TimeUnit::Millisecond)) => 1_000_000,
        Some(Logical::Instant(TimeUnit::Microsecond)) => 1000,
        Some(Logical::Instant(TimeUnit::Nanosecond)) => 1,
        _ => return Err(lacks_time_unit()),
    };
    let nanos = match number.parse::<i64>() {
        Ok(count) => i128::from(count) * i128::from(unit_nanos),
        Err(_) => {
            let count = number.parse::<f64>().map_err(malformed)?;
            let fraction = (count.fract() * unit_nanos as f64) as i128;
            (count as i128).saturating_mul(unit_nanos.into()).saturating_add(fraction)
        }
    };
    nanos.saturating_add(500).div_euclid(1000).try_into().map_err(|_| timestamp_out_of_range())
}

#[cold]
fn invalid(error: serde_json::Error) -> Error {
    Code::INVALID_TEXT.error(format!("a record must be one JSON object: {error}"))
}
