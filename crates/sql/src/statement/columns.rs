//! The columns and constraints of CREATE TABLE and of ALTER TABLE ADD.
//!
//! Defaults and checks are stored as they were written, so they are cut out of the text here. The
//! full parser reads the rest.

use crate::sqlparser::ast::{self, ColumnOption, TableConstraint};
use crate::{column_type, identifier, parse_rest_as_expr, refusal, without_digits};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::Relation;
use tidemark_catalog::{Column, ColumnType, MAX_COLUMNS};

use super::alter::Action;
use super::define::check_name;
use super::lexer::{Lexer, Token};
use super::planned;

const HIDDEN_COLUMNS: [&str; 3] = ["_region", "_position", "_ordinal"];
/// The words that end a DEFAULT within a column's definition.
const AFTER_DEFAULT: &[&str] = &[
    "not null",
    "null",
    "primary",
    "check",
    "constraint",
    "unique",
    "references",
    "default",
    "generated",
    "collate",
];

#[derive(Default)]
pub struct Elements {
    pub columns: Vec<Column>,
    pub primary_key: Option<Vec<String>>,
    pub key_name: Option<String>,
    /// What sets the defaults and the digits of times, and adds the checks.
    pub rules: Vec<Action>,
}

/// Reads a list of columns and constraints.
pub fn elements(mut lexer: Lexer) -> Result<Elements> {
    let (mut rules, mut places, mut rest) = (Vec::new(), Vec::new(), Vec::new());
    if !lexer.is_at_end() {
        lexer.list(|lexer| {
            let start = lexer.rest();
            if let Some(text) = without_rules(lexer, &mut rules)? {
                places.push(lexer.part(&start[..start.len() - lexer.unread_bytes()]));
                rest.push(text);
            }
            Ok(())
        })?;
    }
    if rest.is_empty() {
        return Ok(Elements { rules, ..Elements::default() });
    }
    let locate = |error: Error| {
        let fails_alike = |text: &String| plain_elements(text).err().as_ref() == Some(&error);
        match rest.iter().position(fails_alike) {
            Some(at) => places[at].locate(error),
            None => error,
        }
    };
    let mut all = plain_elements(&rest.join(",")).map_err(locate)?;
    all.rules.extend(rules);
    Ok(all)
}

/// The text of one column or constraint without its default and checks, if it is not only a check.
fn without_rules(lexer: &mut Lexer, rules: &mut Vec<Action>) -> Result<Option<String>> {
    if let Some(check) = check(lexer)? {
        rules.push(check);
        return if ends(*lexer) { Ok(None) } else { Err(lexer.unexpected()) };
    }
    const KEY_WORDS: &[&str] = &["constraint", "check", "default", "generated", "references"];
    let (column, mut has_default) = (lexer.clone().name()?, false);
    let mut kept = text_until(lexer, KEY_WORDS)?.to_owned();
    while !ends(*lexer) {
        if let Some(check) = check(lexer)? {
            rules.push(check);
        } else if lexer.words("default") {
            if std::mem::replace(&mut has_default, true) {
                let message = format!("multiple default values specified for column \"{column}\"");
                return Err(Code::SYNTAX_ERROR.error(message));
            }
            rules.push(Action::SetDefault(column.clone(), Some(expression(lexer, AFTER_DEFAULT)?)));
        } else {
            // These have the word DEFAULT in them, and are refused.
            let is_last = ["generated", "references"].iter().any(|it| lexer.clone().words(it));
            kept = format!("{kept} {}", text_until(lexer, if is_last { &[] } else { KEY_WORDS })?);
        }
    }
    Ok(Some(kept))
}

/// Reads a check, or takes nothing.
fn check(lexer: &mut Lexer) -> Result<Option<Action>> {
    let mut ahead = *lexer;
    let name = ahead.words("constraint").then(|| check_name(ahead.name()?)).transpose()?;
    if !ahead.words("check") {
        return Ok(None);
    }
    *lexer = ahead;
    lexer.expect_symbol(b'(')?;
    let sql = expression(lexer, &[])?;
    lexer.expect_symbol(b')')?;
    Ok(Some(Action::AddCheck { name, sql, is_valid: !lexer.words("not valid") }))
}

fn ends(lexer: Lexer) -> bool {
    matches!(lexer.peek(), Token::End | Token::Symbol(b','))
}

pub fn expression(lexer: &mut Lexer, stops: &[&str]) -> Result<String> {
    let sql = text_until(lexer, stops)?;
    parse_rest_as_expr(lexer.part(sql)).map(|_| sql.into())
}

/// Takes at least one token, and then all before the next comma, unmatched parenthesis or one of these
/// phrases. Those count only outside parentheses, brackets and CASE.
pub fn text_until<'a>(lexer: &mut Lexer<'a>, stops: &[&str]) -> Result<&'a str> {
    let (start, mut length, mut cases) = (lexer.rest(), 0, 0_usize);
    let mut brackets = 0_usize;
    while (!ends(*lexer) || brackets > 0)
        && !matches!(lexer.peek(), Token::End | Token::Symbol(b')'))
    {
        if length > 0 && cases + brackets == 0 && stops.iter().any(|it| lexer.clone().words(it)) {
            break;
        }
        match lexer.next() {
            Token::Symbol(b'(') => _ = lexer.enclosed()?,
            Token::Symbol(b'[') => brackets += 1,
            Token::Symbol(b']') => brackets = brackets.saturating_sub(1),
            Token::Word(word) if word.eq_ignore_ascii_case("case") => cases += 1,
            Token::Word(word) if word.eq_ignore_ascii_case("end") => {
                cases = cases.saturating_sub(1)
            }
            _ => {}
        }
        length = start.len() - lexer.unread_bytes();
    }
    if length == 0 { Err(lexer.unexpected()) } else { Ok(&start[..length]) }
}

pub fn column_name(name: String) -> Result<String> {
    if HIDDEN_COLUMNS.contains(&&*name) { Err(name_taken(&name)) } else { check_name(name) }
}

fn name_taken(name: &str) -> Error {
    Code::DUPLICATE_COLUMN
        .error(format!("column \"{name}\" is reserved or specified more than once"))
}

pub fn new_column(name: String, data_type: ColumnType, earlier: &[Column]) -> Result<Column> {
    if earlier.iter().any(|column| column.name == name) {
        return Err(name_taken(&name));
    }
    Ok(Column::new(column_name(name)?, data_type, true))
}

fn plain_elements(body: &str) -> Result<Elements> {
    let ast::Statement::CreateTable(table) =
        *planned(Lexer::new(&format!("CREATE TABLE t ({body})")))?
    else {
        return Err(Error::internal("a table's definition parsed as another statement"));
    };
    let (mut columns, mut keys, mut rules) = (Vec::<Column>::new(), Vec::new(), Vec::new());
    // One more than may be is enough to refuse them.
    for definition in table.columns.iter().take(MAX_COLUMNS + 1) {
        let (plain, digits) = without_digits(&definition.data_type);
        let mut column = new_column(identifier(&definition.name), column_type(&plain)?, &columns)?;
        rules.extend(digits.map(|digits| Action::SetDigits(column.name.clone(), digits)));
        for option in &definition.options {
            match &option.option {
                ColumnOption::Null => {}
                ColumnOption::NotNull => column.nullable = false,
                ColumnOption::PrimaryKey(_) => keys.push((vec![column.name.clone()], &option.name)),
                other => {
                    let advice = "there are NOT NULL, DEFAULT, CHECK and PRIMARY KEY";
                    return Err(refusal(format!("the column constraint {other}"), advice));
                }
            }
        }
        columns.push(column);
    }
    for constraint in &table.constraints {
        let refused = || Error::unsupported(format!("the table constraint {constraint}"));
        let TableConstraint::PrimaryKey(key) = constraint else { return Err(refused()) };
        let names = key.columns.iter().map(|part| match &part.column.expr {
            ast::Expr::Identifier(name) => Ok(identifier(name)),
            _ => Err(refused()),
        });
        keys.push((names.collect::<Result<_>>()?, &key.name));
    }
    if keys.len() > 1 {
        return Err(Code::INVALID_TABLE_DEFINITION.error("multiple primary keys are not allowed"));
    }
    let (primary_key, name) = keys.pop().unzip();
    Ok(Elements {
        columns,
        primary_key,
        key_name: name.and_then(Option::as_ref).map(identifier),
        rules,
    })
}

/// The indexes of the named columns, or of all if none is named.
pub fn find_columns(table: &Relation, names: &[String]) -> Result<Vec<usize>> {
    if names.is_empty() {
        return Ok(table.visible());
    }
    let mut found = Vec::new();
    for name in names {
        let index = table.position_of(name)?;
        if found.contains(&index) {
            let message = format!("column \"{name}\" specified more than once");
            return Err(Code::DUPLICATE_COLUMN.error(message));
        }
        found.push(index);
    }
    Ok(found)
}
