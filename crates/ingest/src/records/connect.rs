//! The types that Kafka Connect and Debezium name in their schemas, and Debezium's special values.

use std::collections::HashMap;
use std::sync::LazyLock;

use arrow::datatypes::TimeUnit::*;
use base64::prelude::{BASE64_STANDARD, Engine};
use num_bigint::{BigInt, Sign};
use serde_json::Value;
use tidemark_base::Result;

use super::malformed;
use super::values::{Clock, Sent};

#[derive(Clone, Copy, PartialEq)]
pub enum Logical {
    Time(Clock),
    /// The bytes of an integer, with this scale.
    Decimal(i64),
    /// The same, with the scale beside each value.
    VariableDecimal,
    /// A document in a string.
    Json,
    /// A text of ISO 8601 that ends in `Z`, though its value has no zone.
    Zoneless,
    /// Avro's, as 16 bytes.
    Uuid,
}

impl Logical {
    /// `scale` is the type's parameter of that name.
    pub fn named(name: &str, scale: &Value, is_debezium: bool) -> Option<Self> {
        let name = name
            .strip_prefix("io.debezium.")
            .or_else(|| name.strip_prefix("org.apache.kafka.connect."));
        Some(Self::Time(match name? {
            "data.Decimal" => return scale.as_str()?.parse().ok().map(Self::Decimal),
            "data.VariableScaleDecimal" => return Some(Self::VariableDecimal),
            "data.Json" => return Some(Self::Json),
            "time.IsoTimestamp" | "time.IsoDate" | "time.IsoTime" => return Some(Self::Zoneless),
            "data.Date" | "time.Date" => Clock::Days,
            // Debezium sends each time that has a zone as text.
            "data.Timestamp" if !is_debezium => Clock::Instant(Millisecond),
            "data.Timestamp" | "time.Timestamp" => Clock::Local(Millisecond),
            "time.MicroTimestamp" => Clock::Local(Microsecond),
            "time.NanoTimestamp" => Clock::Local(Nanosecond),
            "data.Time" | "time.Time" => Clock::Span(Millisecond),
            "time.MicroTime" | "time.MicroDuration" => Clock::Span(Microsecond),
            "time.NanoTime" | "time.NanoDuration" => Clock::Span(Nanosecond),
            _ => return None,
        }))
    }
}

pub fn zoneless(text: &str) -> Sent<'static> {
    Sent::Text(text.strip_suffix('Z').unwrap_or(text).to_owned().into())
}

/// A time of ISO 8601 as `COPY` takes it, if its year has a sign or is 0, which is 1 BC.
pub fn with_era(text: &str) -> Option<String> {
    let end = 1 + text.get(1..)?.find('-').filter(|_| text.starts_with(['+', '-', '0']))?;
    let (year, rest) = text.split_at(end);
    match year.parse::<i32>().ok().filter(|_| end >= 4)? {
        year @ ..=0 => Some(format!("{:04}{rest} BC", 1 - i64::from(year))),
        year => Some(format!("{year:04}{rest}")),
    }
}

pub fn fields(schema: &Value) -> impl Iterator<Item = &Value> {
    schema["fields"].as_array().into_iter().flatten()
}

/// What the schema that a JSON record has beside its payload says of a field.
pub struct Declared {
    /// Its type, or that of its elements.
    pub logical: Option<Logical>,
    pub is_array: bool,
}

/// That of each of a row's fields.
/// `only` names the payload itself, if that is one value.
pub fn declarations(
    schema: &str,
    (is_debezium, is_event): (bool, bool),
    only: Option<&str>,
) -> Result<HashMap<String, Declared>> {
    let schema: Value = serde_json::from_str(schema).map_err(malformed)?;
    let row = fields(&schema).find(|it| is_event && it["field"] == "after").unwrap_or(&schema);
    let typed = |field: &Value| {
        let of = field.get("items").unwrap_or(field);
        let logical = of["name"]
            .as_str()
            .and_then(|it| Logical::named(it, &of["parameters"]["scale"], is_debezium));
        let is_array = field["type"] == "array";
        Some((field["field"].as_str().or(only)?.into(), Declared { logical, is_array }))
    };
    Ok(fields(row).chain(only.map(|_| row)).filter_map(typed).collect())
}

/// A decimal, given the Base64 of its unscaled value.
pub fn decimal(base64: &str, scale: i64) -> Result<Sent<'static>> {
    match BASE64_STANDARD.decode(base64) {
        Ok(bytes) => scaled(&bytes, scale),
        Err(_) => Err(malformed("the schema says that it is a decimal in Base64, and it is not")),
    }
}

/// The same, given its bytes.
pub fn scaled(bytes: &[u8], scale: i64) -> Result<Sent<'static>> {
    /// More digits than any column holds, and few enough to print at once.
    const MAX_BYTES: usize = 1024;
    const MAX_PLACES: usize = 4096;
    let (length, places) = (bytes.len(), scale.unsigned_abs() as usize);
    if !(1..=MAX_BYTES).contains(&length) || places > MAX_PLACES {
        return Err(malformed(format!("a decimal has {length} bytes, and the scale {scale}")));
    }
    let (sign, digits) = BigInt::from_signed_bytes_be(bytes).into_parts();
    let mut text = format!("{digits:0>width$}", width = scale.max(0) as usize + 1);
    match scale {
        1.. => text.insert(text.len() - places, '.'),
        _ if sign == Sign::NoSign => {}
        _ => text.push_str(&"0".repeat(places)),
    }
    if sign == Sign::Minus {
        text.insert(0, '-');
    }
    Ok(Sent::Number(text.into()))
}

pub fn variable_decimal(object: &str) -> Result<Sent<'static>> {
    let object: Value = serde_json::from_str(object).map_err(malformed)?;
    let both = object["value"].as_str().zip(object["scale"].as_i64());
    let (value, scale) = both.ok_or_else(|| malformed("a decimal needs a scale and a value"))?;
    decimal(value, scale)
}

/// The infinite time that Debezium sends as this number. For a date, its snapshot and its log differ.
pub fn infinity(clock: Clock, count: i64) -> Option<&'static str> {
    match (clock, count) {
        (Clock::Days, -622_191_234 | -2_147_472_692)
        | (Clock::Local(Millisecond), 9_223_372_036_825_200)
        | (Clock::Local(Millisecond | Microsecond), 9_223_372_036_825_200_000) => Some("infinity"),
        (Clock::Days, -625_821_272 | -2_147_472_691)
        | (Clock::Local(Millisecond), -9_223_372_036_832_400)
        | (Clock::Local(Millisecond | Microsecond), -9_223_372_036_832_400_000) => {
            Some("-infinity")
        }
        _ => None,
    }
}

/// Whether Debezium has sent this in place of a long value that an UPDATE has left as it was.
/// It has a form for each of the origin's types, so this takes a value as it was sent, as text or JSON.
pub fn is_placeholder(sent: &str) -> bool {
    const MARK: &str = "__debezium_unavailable_value";
    /// Without quotes, their escapes and spaces.
    static FORMS: LazyLock<Vec<String>> = LazyLock::new(|| {
        let each = |show: fn(u8) -> String| Vec::from_iter(MARK.bytes().map(show));
        let base64 = BASE64_STANDARD.encode(MARK);
        let (numbers, hex) =
            (each(|it| it.to_string()).join(","), each(|it| format!("{it:02x}")).concat());
        // The last is the UUID that Java derives from the mark.
        let elements = [MARK, &base64, &numbers, &hex, "b68a35a7-17ad-35b3-af2a-ae46edb4545a"];
        let arrays = elements.map(|it| format!("[{it}]"));
        [MARK.into(), base64, format!("{{{MARK}:{MARK}}}")].into_iter().chain(arrays).collect()
    });
    let bare =
        || sent.bytes().filter(|it| !matches!(it, b'"' | b'\\') && !it.is_ascii_whitespace());
    sent.len() >= MARK.len() && FORMS.iter().any(|form| bare().eq(form.bytes()))
}
