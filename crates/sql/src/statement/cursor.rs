//! DECLARE, FETCH and CLOSE, of cursors that only go forward.

use crate::sqlparser::ast;
use tidemark_base::{Code, Error, Result};

use super::define::check_name;
use super::lexer::{Lexer, Token};
use super::{Statement, planned};

/// Reads such a command, or takes nothing.
pub fn parse(lexer: &mut Lexer) -> Result<Option<Statement>> {
    Ok(Some(if lexer.words("declare") {
        declare(lexer)?
    } else if lexer.words("fetch") {
        fetch(lexer)?
    } else if lexer.words("close all") {
        Statement::Close(None)
    } else if lexer.words("close") {
        Statement::Close(Some(lexer.name()?))
    } else {
        return Ok(None);
    }))
}

fn declare(lexer: &mut Lexer) -> Result<Statement> {
    let name = check_name(lexer.name()?)?;
    let _ = lexer.words("insensitive") || lexer.words("asensitive");
    lexer.words("no scroll");
    let kinds = ["binary", "scroll", "cursor with hold"];
    if let Some(kind) = kinds.into_iter().find(|kind| lexer.words(kind)) {
        return Err(Error::unsupported(format!("DECLARE {}", kind.to_uppercase())));
    }
    lexer.expect_words("cursor")?;
    lexer.words("without hold");
    lexer.expect_words("for")?;
    let query = planned(lexer.take_rest())?;
    match *query {
        ast::Statement::Query(_) => Ok(Statement::Declare { name, query }),
        _ => Err(Code::SYNTAX_ERROR.error("syntax error: a cursor needs a query")),
    }
}

fn fetch(lexer: &mut Lexer) -> Result<Statement> {
    let not_forward = || Error::unsupported("FETCH other than forward");
    let others = ["prior", "first", "last", "absolute", "relative", "backward"];
    if others.iter().any(|word| lexer.words(word)) || lexer.symbol(b'-') {
        return Err(not_forward());
    }
    let _ = lexer.words("forward") || lexer.words("next");
    let count = match lexer.peek() {
        _ if lexer.words("all") => usize::MAX,
        // In PostgreSQL, 0 gives the last row again.
        Token::Number(_) => {
            lexer.value()?.parse().ok().filter(|&n| n > 0).ok_or_else(not_forward)?
        }
        _ => 1,
    };
    let _ = lexer.words("from") || lexer.words("in");
    Ok(Statement::Fetch { cursor: lexer.name()?, count })
}
