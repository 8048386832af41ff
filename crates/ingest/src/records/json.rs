//! Records that are each one JSON object.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;

use num_bigint::BigInt;
use serde_json::value::RawValue;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{ColumnType, Relation};
use tidemark_sql::value::{MICROS_PER_DAY, utf8};

use super::connect::{self, Declared, Logical};
use super::events::{not_plain, untyped};
use super::named::{Fields, Syntax};
use super::places::Places;
use super::values::{Clock, Elements, Sent, is_number, is_text, micros, needs_no_schema};
use super::{Envelope, Reading, Record, TimeUnit, malformed, only_key};
use crate::json::{Members, unquote, whole};

/// The days from 1970 that a number gives if it is read in too fine a unit, or too coarse a one.
const ODD_DAYS: [Range<i64>; 2] = [-366..366, 2_932_897..i64::MAX];

pub struct Json<'a> {
    reading: &'a Reading,
    table: &'a Relation,
    places: Places<'a>,
    /// The last record's schema, and what that says.
    schema: Option<&'a str>,
    declared: HashMap<String, Declared>,
    /// Whether that came with the record, and so has all its fields.
    has_own_schema: bool,
    is_tombstone: bool,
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

fn read<'a>(object: &'a str, fields: &mut Fields<'a, &'a str>) -> Result<()> {
    let mut members = Members(std::mem::take(fields));
    let outcome = members.read(object).map_err(invalid);
    *fields = members.0;
    outcome
}

/// The schema and the payload, if these are the fields of Kafka Connect's wrapping.
fn wrapping<'a>(fields: &Fields<'a, &'a str>) -> Option<(&'a str, &'a str)> {
    let both: &[_; 2] = fields[..].try_into().ok()?;
    let get = |name| both.iter().find(|it| it.0 == name).map(|it| it.1);
    get("schema").zip(get("payload"))
}

/// Whether Kafka Connect may have written this schema beside a payload.
fn is_connects(schema: &str) -> bool {
    let mut members = Members::default();
    schema == "null" || members.read(schema).is_ok() && members.get("type") == Some("\"struct\"")
}

/// Whether it is how Kafka Connect writes a tombstone that has kept its value's schema.
pub fn is_null(value: &[u8]) -> bool {
    let value = value.trim_ascii();
    let (Some(members), mut fields) = (value.strip_prefix(b"{"), Vec::new()) else {
        return value == b"null";
    };
    // This spares all but a few records a second reading.
    let members = members.strip_suffix(b"}").unwrap_or_default().trim_ascii();
    (members.starts_with(b"\"schema\"") && members.ends_with(b"null")
        || members.starts_with(b"\"payload\""))
        && utf8(value).and_then(|it| read(it, &mut fields)).is_ok()
        && wrapping(&fields)
            .is_some_and(|(schema, payload)| payload == "null" && is_connects(schema))
}

impl<'a> Json<'a> {
    pub fn new(reading: &'a Reading, table: &'a Relation) -> Self {
        let places = Places::new(table, false);
        let (schema, declared, has_own_schema, is_tombstone) = Default::default();
        Self { reading, table, places, schema, declared, has_own_schema, is_tombstone }
    }

    /// Whether a column is for the payload as a whole, and not for its field of that name, beside others.
    fn wants_whole(&mut self, (schema, payload): (&'a str, &'a str)) -> bool {
        let Some(&own) = self.places.meant("payload".into()).first() else { return false };
        let mut members = Members::default();
        if !is_connects(schema) || members.read(payload).is_err() {
            return true;
        }
        let meant = members.0.into_iter().filter_map(|it| self.places.meant(it.0).first().copied());
        let meant = Vec::from_iter(meant);
        !meant.contains(&own) || meant.iter().all(|at| *at == own)
    }

    /// Fails if a field needs a schema, and has none. Of Debezium's, only some keys need none.
    fn check_typed(&self, name: &str, value: &str, of: ColumnType) -> Result<()> {
        let is_typed = self.has_own_schema || self.declared.contains_key(name);
        if !is_typed && self.reading.is_in_doubt(self.table) {
            return self.doubt(value, of).map_or(Ok(()), |what| Err(not_plain(what)));
        }
        let is_plain_key =
            || self.is_tombstone && needs_no_schema(of) && (!is_text(of) || value.starts_with('"'));
        match !self.reading.is_debezium() || is_typed || is_plain_key() {
            true => Ok(()),
            false => Err(untyped(self.is_tombstone)),
        }
    }

    /// What a value is, if a column would take it, and Debezium means another by it.
    fn doubt(&self, value: &str, of: ColumnType) -> Option<&'static str> {
        let text = || value.starts_with('"').then(|| unquote(value).ok()).flatten();
        match of {
            ColumnType::Timestamp | ColumnType::TimestampTz => {
                let time = micros(value.parse().ok()?, self.reading.time_unit?).ok()?;
                let is_odd =
                    time != 0 && ODD_DAYS.iter().any(|it| it.contains(&(time / MICROS_PER_DAY)));
                is_odd
                    .then_some("a time in 1970 or after 9999, whose number may count another unit")
            }
            _ if of.is_json() => {
                serde_json::from_str::<&RawValue>(&text()?).ok().map(|_| "a string that holds JSON")
            }
            _ if is_number(of) && !needs_no_schema(of) => text()
                .filter(|it| {
                    it.parse().is_ok_and(f64::is_finite) && connect::decimal(it, 0).is_ok()
                })
                .map(|_| "a number in quotes that is Base64 too"),
            _ => None,
        }
    }

    fn scalar(&self, value: &'a str, logical: Option<Logical>, of: ColumnType) -> Result<Sent<'a>> {
        let reading = self.reading;
        let text = || unquote(value).map_err(invalid);
        Ok(match (value.as_bytes()[0], logical) {
            (b'n', _) => Sent::Null,
            (b'-' | b'0'..=b'9', Some(Logical::Time(_)))
                if !reading.is_strict && (is_text(of) || of.is_json()) =>
            {
                Sent::Number(value.into())
            }
            (b'"', Some(Logical::Decimal(scale))) => connect::decimal(&text()?, scale)?,
            (b'"', Some(Logical::Zoneless)) if reading.is_strict && !of.is_json() => {
                connect::zoneless(&text()?)
            }
            (b'{', Some(Logical::VariableDecimal)) => connect::variable_decimal(value)?,
            (b'-' | b'0'..=b'9', Some(Logical::Time(clock))) if !is_number(of) => {
                Sent::Time(clock, whole(value).parse().map_err(malformed)?)
            }
            // Debezium sends a document as a string.
            (b'"', _)
                if of.is_json() && (reading.is_debezium() || logical == Some(Logical::Json)) =>
            {
                Sent::Json(text()?)
            }
            _ if of.is_json() => Sent::Json(value.into()),
            (b'"', _) => Sent::Text(text()?),
            (b'{' | b'[', _) => Sent::Json(value.into()),
            (b't' | b'f', _) => Sent::Text(value.into()),
            _ => Sent::Number(value.into()),
        })
    }
}

impl<'a> Syntax<'a> for Json<'a> {
    type Value = &'a str;

    fn open(&mut self, record: &Record<'a>, fields: &mut Fields<'a, &'a str>) -> Result<()> {
        let is_debezium = self.reading.is_debezium();
        read(unframed(record.bytes)?, fields)?;
        let wrapped = wrapping(fields)
            .filter(|it| is_debezium || record.is_tombstone || !self.wants_whole(*it));
        let mut only = None;
        match wrapped {
            Some((_, key)) if record.is_tombstone && !key.starts_with('{') => {
                let name = *only.insert(&*self.table.columns[only_key(self.table)?].name);
                *fields = vec![(name.into(), key)];
            }
            Some((_, payload)) => read(payload, fields)?,
            None => {}
        }
        let own = wrapped.map(|it| it.0).filter(|it| *it != "null");
        (self.has_own_schema, self.is_tombstone) = (own.is_some(), record.is_tombstone);
        let schema = own.or(self.reading.origin.schema.as_deref());
        if schema != self.schema {
            let is_of_key = record.is_tombstone && self.has_own_schema;
            let kind = (is_debezium, self.reading.envelope == Envelope::Debezium && !is_of_key);
            let only = only.filter(|_| is_of_key);
            let declared = schema.map(|it| connect::declarations(it, kind, only)).transpose()?;
            (self.schema, self.declared) = (schema, declared.unwrap_or_default());
        }
        Ok(())
    }

    fn open_key(&self, key: &'a [u8], fields: &mut Fields<'a, &'a str>) -> bool {
        unframed(key).is_ok_and(|it| self.enter(it, fields))
            && wrapping(fields).is_none_or(|(_, payload)| self.enter(payload, fields))
    }

    fn enter(&self, value: &'a str, fields: &mut Fields<'a, &'a str>) -> bool {
        value != "null" && read(value, fields).is_ok()
    }

    fn length(&self, value: &'a str) -> usize {
        value.len()
    }

    fn string(&self, value: &'a str) -> Option<Cow<'a, str>> {
        unquote(value).ok()
    }

    fn integer(&self, value: &'a str) -> Option<i64> {
        value.parse().ok()
    }

    fn is_true(&self, value: &'a str) -> bool {
        matches!(value, "true" | "\"true\"")
    }

    fn is_placeholder(&self, value: &'a str) -> bool {
        connect::is_placeholder(value)
    }

    fn is_for_arrays(&self, name: &str, _: &'a str) -> bool {
        self.declared.get(name).is_some_and(|it| it.is_array)
    }

    fn sent(&self, name: &str, value: &'a str, place: usize) -> Result<Sent<'a>> {
        let logical = self.schema.and_then(|_| self.declared.get(name)?.logical);
        let of = self.table.columns[place].data_type;
        self.check_typed(name, value, of)?;
        let has_elements =
            logical.is_some() || self.reading.is_debezium() && matches!(of, ColumnType::Array(_));
        if !(has_elements && value.starts_with('[')) {
            let sent = self.scalar(value, logical, of)?;
            return Ok(if self.reading.is_strict { sent } else { as_in_format_4(sent, value, of) });
        }
        let items: Vec<&RawValue> = serde_json::from_str(value).map_err(invalid)?;
        let mut array = Elements::new(of);
        for item in items {
            let (item, of) = (item.get(), array.of());
            let sent = self.scalar(item, logical, of)?;
            let is_old = !self.reading.is_strict && of == ColumnType::TimestampTz;
            array.push(if is_old { as_in_format_4(sent, item, of) } else { sent }, self.reading)?;
        }
        array.finish()
    }
}

/// What was `written` so, as a source of format 4 reads it.
fn as_in_format_4<'a>(sent: Sent<'a>, written: &str, of: ColumnType) -> Sent<'a> {
    match (sent, of) {
        (Sent::Time(clock, count), ColumnType::TimestampTz)
            if connect::infinity(clock, count).is_none() =>
        {
            match clock {
                Clock::Days => Sent::Time(
                    Clock::Instant(TimeUnit::Microsecond),
                    count.saturating_mul(MICROS_PER_DAY),
                ),
                Clock::Local(unit) => Sent::Time(Clock::Instant(unit), count),
                _ => Sent::Time(clock, count),
            }
        }
        (Sent::Number(digits), _) if is_text(of) && digits != written => {
            let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
            let unscaled: BigInt = format!("{whole}{fraction}").parse().unwrap_or_default();
            Sent::Text(format!("{unscaled}e{}", -(fraction.len() as i64)).into())
        }
        (sent, _) => sent,
    }
}

#[cold]
fn invalid(error: serde_json::Error) -> Error {
    Code::INVALID_TEXT.error(format!("a record must be one JSON object: {error}"))
}
