//! CREATE, ALTER and DROP SCHEMA, ALTER DEFAULT PRIVILEGES and COMMENT.

use tidemark_base::{Error, Result};
use tidemark_catalog::access::{AccessChange, Commented, DefaultsChange, RoleName};

use super::access::{final_roles, role_name, table_privileges};
use super::define::check_name;
use super::lexer::{Lexer, Token};
use super::{AccessCommand, Definition, Statement, dotted_name, name_of_parts, relation_name};

/// Reads such a command, or takes nothing.
pub fn parse(lexer: &mut Lexer) -> Result<Option<Statement>> {
    let (tag, change) = if lexer.words("create schema") {
        ("CREATE SCHEMA", create_schema(lexer)?)
    } else if lexer.words("alter schema") {
        let name = lexer.name()?;
        if !lexer.words("owner to") {
            return Err(Error::unsupported("ALTER SCHEMA other than OWNER TO"));
        }
        ("ALTER SCHEMA", AccessChange::SetSchemaOwner(name, role_name(lexer)?))
    } else if lexer.words("drop schema") {
        let (if_exists, names) = (lexer.words("if exists"), lexer.list(Lexer::name)?);
        let cascade = !lexer.words("restrict") && lexer.words("cascade");
        return Ok(Some(Statement::DropSchemas { names, if_exists, cascade }));
    } else if lexer.words("alter default privileges") {
        ("ALTER DEFAULT PRIVILEGES", default_privileges(lexer)?)
    } else if lexer.words("comment on") {
        ("COMMENT", comment(lexer)?)
    } else {
        return Ok(None);
    };
    Ok(Some(Statement::Define(Definition::Access(AccessCommand { tag, change, password: None }))))
}

fn create_schema(lexer: &mut Lexer) -> Result<AccessChange> {
    let (if_not_exists, is_of_role) = (lexer.words("if not exists"), lexer.words("authorization"));
    let name = check_name(lexer.name()?)?;
    let owner = match is_of_role {
        true => RoleName::Named(name.clone()),
        false if lexer.words("authorization") => role_name(lexer)?,
        false => RoleName::CurrentUser,
    };
    if lexer.words("create") || lexer.words("grant") {
        return Err(Error::unsupported("a statement inside CREATE SCHEMA"));
    }
    Ok(AccessChange::CreateSchema { name, owner, if_not_exists })
}

fn default_privileges(lexer: &mut Lexer) -> Result<AccessChange> {
    let (mut creators, mut schemas) = (vec![RoleName::CurrentUser], Vec::new());
    let is_held = loop {
        if lexer.words("for role") || lexer.words("for user") {
            creators = lexer.list(role_name)?;
        } else if lexer.words("in schema") {
            schemas = lexer.list(Lexer::name)?;
        } else {
            break lexer.words("grant") || lexer.expect_words("revoke").map(|()| false)?;
        }
    };
    let words = lexer.list(Lexer::name)?;
    lexer.words("privileges");
    if !lexer.words("on tables") {
        return Err(Error::unsupported("a default privilege on anything but tables"));
    }
    lexer.expect_words(if is_held { "to" } else { "from" })?;
    let (privileges, grantees) = (table_privileges(&words)?, final_roles(lexer)?);
    if lexer.words("with") {
        return Err(Error::unsupported("a grant with an option"));
    }
    Ok(AccessChange::DefaultPrivileges(DefaultsChange {
        creators,
        schemas,
        privileges,
        grantees,
        is_held,
    }))
}

fn comment(lexer: &mut Lexer) -> Result<AccessChange> {
    let on = if lexer.words("schema") {
        Commented::Schema(lexer.name()?)
    } else if lexer.words("column") {
        let mut parts = dotted_name(lexer)?;
        let column = parts.pop();
        Commented::Relation(name_of_parts(&parts)?, column)
    } else if ["table", "view", "materialized view"].iter().any(|sort| lexer.words(sort)) {
        Commented::Relation(relation_name(lexer)?, None)
    } else {
        return Err(Error::unsupported(
            "a comment on anything but a schema, table, view or column",
        ));
    };
    lexer.expect_words("is")?;
    let text = match lexer.peek() {
        Token::Text(_) | Token::Escaped(_) | Token::Verbatim(_) => lexer.value()?,
        _ => lexer.expect_words("null").map(|()| String::new())?,
    };
    Ok(AccessChange::Comment(on, text))
}
