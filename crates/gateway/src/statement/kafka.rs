//! CREATE, ALTER and DROP SOURCE.

use tidemark_base::{Code, Error, Result};
use tidemark_catalog::KafkaOptions;
use tidemark_kafka::{Action, Command};

use super::define::check_name;
use super::lexer::Lexer;
use super::relation_name;

const USAGE: &str = "syntax error: expected CREATE SOURCE name INTO table FROM KAFKA (option = 'value', ...), \
    or ALTER SOURCE name with SET (option = 'value', ...), RESET (option, ...) or ACCEPT";

/// Reads such a command, or takes nothing.
pub fn parse(lexer: &mut Lexer) -> Result<Option<Command>> {
    let command = if lexer.words("create source") {
        create_source(lexer)
    } else if lexer.words("alter source") {
        alter(lexer)
    } else if lexer.words("drop source") {
        let may_skip = lexer.words("if exists");
        return Ok(Some(Command { name: lexer.name()?, action: Action::Drop, may_skip }));
    } else {
        return Ok(None);
    };
    let whole =
        |command| if lexer.is_at_end() { Ok(Some(command)) } else { Err(lexer.unexpected()) };
    command.and_then(whole).map_err(discreet)
}

/// A syntax error quotes the text, which may be a password.
fn discreet(error: Error) -> Error {
    if error.code == Code::SYNTAX_ERROR { error.code.error(USAGE) } else { error }
}

fn create_source(lexer: &mut Lexer) -> Result<Command> {
    let (may_skip, name) = (lexer.words("if not exists"), check_name(lexer.name()?)?);
    lexer.expect_words("into")?;
    let table = relation_name(lexer)?;
    lexer.expect_words("from kafka")?;
    let mut options = options(lexer)?;
    let rejects = options.0.remove("rejects").unwrap_or_else(|| format!("{name}_rejects"));
    let action = Action::Create { table, rejects: check_name(rejects)?, options };
    Ok(Command { name, action, may_skip })
}

fn alter(lexer: &mut Lexer) -> Result<Command> {
    let (may_skip, name) = (lexer.words("if exists"), lexer.name()?);
    let action = if lexer.words("set") {
        Action::Set(options(lexer)?)
    } else if lexer.words("reset") {
        Action::Reset(lexer.group(Lexer::name)?)
    } else {
        lexer.expect_words("accept").map(|()| Action::Accept)?
    };
    Ok(Command { name, action, may_skip })
}

fn options(lexer: &mut Lexer) -> Result<KafkaOptions> {
    let mut options = KafkaOptions::default();
    lexer.group(|lexer| {
        let name = lexer.name()?;
        lexer.expect_symbol(b'=')?;
        let repeated =
            |_| Code::INVALID_PARAMETER.error(format!("the option {name} is given twice"));
        options.0.insert(name.clone(), lexer.value()?).map(repeated).map_or(Ok(()), Err)
    })?;
    Ok(options)
}
