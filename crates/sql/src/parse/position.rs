//! Where in a client's text a syntax error is.
//!
//! An error is only a code and a message, so the message ends with the place, in the words that
//! PostgreSQL logs it with. A protocol that has a field for the place takes it off again.

use tidemark_base::{Code, Error, Result};

use super::lexer::Lexer;

/// The parser drops most of the errors that it makes, so it counts no characters for them.
pub(super) const AT_BYTE: &str = " at byte ";
const AT_CHARACTER: &str = " at character ";

/// Reads a client's text, so that a syntax error says where it is.
pub fn locating<'a, T>(sql: &'a str, read: impl FnOnce(Lexer<'a>) -> Result<T>) -> Result<T> {
    read(Lexer::locating(sql)).map_err(|mut error| {
        if let Some(before) = take(&mut error, AT_BYTE).and_then(|byte| sql.get(..byte)) {
            error.message += &format!("{AT_CHARACTER}{}", before.chars().count() + 1);
        }
        error
    })
}

/// Takes the place off an error's message. The first character is 1.
pub fn take_position(error: &mut Error) -> Option<usize> {
    take(error, AT_CHARACTER)
}

fn take(error: &mut Error, words: &str) -> Option<usize> {
    let (message, number) = error.message.rsplit_once(words)?;
    let number = number.parse().ok().filter(|_| error.code == Code::SYNTAX_ERROR)?;
    error.message.truncate(message.len());
    Some(number)
}
