//! Reading JSON, whose values stay text so that numbers keep their digits.

pub use tidemark_sql::value::json::{Members, unquote};

/// A number without a fraction that is all zeros, as a program writes an integer that was a float.
pub fn whole(number: &str) -> &str {
    match number.bytes().rposition(|digit| digit != b'0') {
        Some(at) if number.as_bytes()[at] == b'.' && !number[..at].contains('.') => &number[..at],
        _ => number,
    }
}
