//! The two ways to write COPY's options.

use std::sync::Arc;

use crate::lexer::{Lexer, Token};
use tidemark_base::{Code, Error, Result};

use super::{Columns, Options};

/// Reads from `STDIN` or `STDOUT` on.
pub fn read_options(lexer: &mut Lexer, is_input: bool) -> Result<Arc<Options>> {
    if !lexer.words("stdin") && !lexer.words("stdout") {
        let message = "COPY with a file or program on the server is not supported; \
            use STDIN or STDOUT, as psql's \\copy does";
        return Err(Code::NOT_SUPPORTED.error(message));
    }
    lexer.words("with");
    let mut given = Vec::new();
    if lexer.peek() == Token::Symbol(b'(') {
        given = lexer.group(|lexer| {
            let name = lexer.name()?;
            let argument = match lexer.peek() {
                Token::Symbol(b',' | b')') => Columns::NONE,
                Token::Symbol(b'(') => Columns::Listed(lexer.group(Lexer::value)?),
                _ if lexer.symbol(b'*') => Columns::All,
                _ => Columns::Listed(vec![lexer.value()?]),
            };
            Ok((name, argument))
        })?;
    }
    while !lexer.is_at_end() {
        given.push(old_copy_option(lexer)?);
    }
    Options::new(given, is_input).map(Arc::new)
}

/// Reads an option in the syntax without parentheses, as in `CSV HEADER DELIMITER AS ';'`.
fn old_copy_option(lexer: &mut Lexer) -> Result<(String, Columns)> {
    for phrase in ["force quote", "force not null", "force null"] {
        if lexer.words(phrase) {
            let all = lexer.symbol(b'*');
            let columns =
                if all { Columns::All } else { Columns::Listed(lexer.list(Lexer::name)?) };
            return Ok((phrase.replace(' ', "_"), columns));
        }
    }
    let (before, name) = (*lexer, lexer.name()?);
    match name.as_str() {
        "csv" | "binary" => Ok(("format".into(), Columns::Listed(vec![name]))),
        "header" | "freeze" => Ok((name, Columns::NONE)),
        "delimiter" | "null" | "quote" | "escape" | "encoding" => {
            lexer.words("as");
            Ok((name, Columns::Listed(vec![lexer.value()?])))
        }
        "where" => Err(Error::unsupported("COPY with WHERE")),
        _ => Err(before.unexpected()),
    }
}
