//! PostgreSQL's text and binary forms of each column type, to and from Arrow arrays.
//!
//! Nothing here allocates for each value, and no input makes it panic. Values that Arrow cannot
//! hold (a numeric NaN) are refused by name.

mod abbreviation;
pub mod array;
mod float;
mod interval;
pub(crate) mod interval_format_1;
pub mod json;
mod numeric;
mod plain;
mod read;
mod time;
mod time_words;
mod uuid;
mod write;
mod zone;

use tidemark_base::{Code, Error, Result};

pub use float::{put_double, put_real, short_decimal};
pub(crate) use interval::{ALL_FIELDS, parse_fields as parse_interval};
pub use interval::{parse_duration, parse_retention, parse_zone_minutes};
pub(crate) use numeric::{NEGATIVE as NUMERIC_NEGATIVE, read_numeric};
pub use plain::{PlainNumber, PlainTime};
pub use read::{ColumnReader, is_as_if_read, read_parameter};
pub use time::{
    BINARY_ORIGIN_DAYS, BINARY_ORIGIN_MICROS, DAYS, JULIAN_DAY_OF_1970, MICROS, MICROS_PER_DAY,
    MICROS_PER_SECOND, SECONDS_PER_DAY, is_infinite, is_infinite_date, micros_of,
    out_of_range as timestamp_out_of_range, put_clock, put_date, put_timestamp,
};
pub(crate) use time_words::refusal_of_time;
pub use write::ColumnWriter;
pub use zone::Zone;

/// How much of a bad value an error message repeats.
const MAX_EXCERPT_CHARS: usize = 80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text = 0,
    Binary = 1,
}

/// Checks that bytes from a client are text that PostgreSQL could hold.
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let bad_at = match std::str::from_utf8(bytes) {
        Ok(text) => match memchr::memchr(0, bytes) {
            None => return Ok(text),
            Some(at) => at,
        },
        Err(error) => error.valid_up_to(),
    };
    let byte = bytes[bad_at];
    Err(Code::INVALID_ENCODING
        .error(format!("invalid byte sequence for encoding \"UTF8\": 0x{byte:02x}")))
}

/// Reads the spellings of a boolean, and their unambiguous prefixes.
pub fn parse_boolean(text: &str) -> Option<bool> {
    let abbreviates = |word: &str, shortest: usize| {
        text.len() >= shortest
            && word.get(..text.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(text))
    };
    let any = |words: [(&str, usize); 4]| words.iter().any(|&(word, n)| abbreviates(word, n));
    if any([("true", 1), ("yes", 1), ("on", 2), ("1", 1)]) {
        return Some(true);
    }
    any([("false", 1), ("no", 1), ("off", 2), ("0", 1)]).then_some(false)
}

/// The start of a client's text, in quotes, for an error message.
pub fn excerpt(text: &str) -> String {
    match text.char_indices().nth(MAX_EXCERPT_CHARS) {
        Some((end, _)) => format!("\"{}...\"", &text[..end]),
        None => format!("\"{text}\""),
    }
}

#[cold]
fn invalid_syntax(code: Code, type_name: impl std::fmt::Display, text: &str) -> Error {
    code.error(format!("invalid input syntax for type {type_name}: {}", excerpt(text)))
}

/// Appends a number of at least `width` digits.
fn put_padded(out: &mut bytes::BytesMut, number: u64, width: usize) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    bytes::BufMut::put_bytes(out, b'0', width.saturating_sub(digits.len()));
    out.extend_from_slice(digits.as_bytes());
}

#[cfg(test)]
mod tests;
