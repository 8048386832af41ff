//! The types that Kafka Connect and Debezium name in their schemas.

use std::collections::HashMap;
use std::sync::LazyLock;

use arrow::datatypes::TimeUnit;
use base64::prelude::{BASE64_STANDARD, Engine};
use num_bigint::BigInt;
use serde_json::Value;
use tidemark_base::Result;

use super::malformed;

#[derive(Clone, Copy, PartialEq)]
pub enum Logical {
    /// These two count from 1970.
    Days,
    Instant(TimeUnit),
    /// The bytes of an integer, with this scale.
    Decimal(i16),
    /// The same, with the scale beside each value.
    VariableDecimal,
}

impl Logical {
    pub fn of_time(name: &str) -> Option<Self> {
        let short = name.strip_prefix("io.debezium.time.");
        Some(match short.or_else(|| name.strip_prefix("org.apache.kafka.connect.data."))? {
            "Date" => Self::Days,
            "Timestamp" => Self::Instant(TimeUnit::Millisecond),
            "MicroTimestamp" => Self::Instant(TimeUnit::Microsecond),
            "NanoTimestamp" => Self::Instant(TimeUnit::Nanosecond),
            _ => return None,
        })
    }

    fn of_field(field: &Value) -> Option<Self> {
        match field["name"].as_str()? {
            "org.apache.kafka.connect.data.Decimal" => {
                field["parameters"]["scale"].as_str()?.parse().ok().map(Self::Decimal)
            }
            "io.debezium.data.VariableScaleDecimal" => Some(Self::VariableDecimal),
            name => Self::of_time(name),
        }
    }
}

pub fn fields(schema: &Value) -> impl Iterator<Item = &Value> {
    schema["fields"].as_array().into_iter().flatten()
}

/// The types of a row's fields, by the schema that a JSON record has beside its payload.
pub fn logical_types(schema: &str, is_event: bool) -> Result<HashMap<String, Logical>> {
    let schema: Value = serde_json::from_str(schema).map_err(malformed)?;
    let row = fields(&schema).find(|it| is_event && it["field"] == "after").unwrap_or(&schema);
    let typed = |it: &Value| Some((it["field"].as_str()?.into(), Logical::of_field(it)?));
    Ok(fields(row).filter_map(typed).collect())
}

/// The text of a decimal, given the Base64 of its unscaled value.
pub fn decimal(base64: &str, scale: i64) -> Result<String> {
    match BASE64_STANDARD.decode(base64) {
        Ok(bytes) => scaled(&bytes, scale),
        Err(_) => Err(malformed("the schema says that it is a decimal in Base64, and it is not")),
    }
}

/// The same, given its bytes.
pub fn scaled(bytes: &[u8], scale: i64) -> Result<String> {
    /// More digits than any column holds, and few enough to print at once.
    const MAX_BYTES: usize = 1024;
    match bytes.len() {
        1..=MAX_BYTES => {
            Ok(format!("{}e{}", BigInt::from_signed_bytes_be(bytes), scale.saturating_neg()))
        }
        length => Err(malformed(format!("a decimal has {length} bytes"))),
    }
}

pub fn variable_decimal(object: &str) -> Result<String> {
    let object: Value = serde_json::from_str(object).map_err(malformed)?;
    let both = object["value"].as_str().zip(object["scale"].as_i64());
    let (value, scale) = both.ok_or_else(|| malformed("a decimal needs a scale and a value"))?;
    decimal(value, scale)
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
