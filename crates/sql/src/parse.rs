//! Parsing, within limits on size and nesting.
//!
//! The parser bounds its own recursion, but it builds a chain such as `1 + 1 + ...` in a loop, as
//! a tree as deep as the chain is long. Dropping or printing that tree would overflow the stack,
//! so chains are measured on the tokens, before any tree exists. The parser also reads each
//! argument of a call twice, so its time doubles with each nested call. That is measured likewise.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Ident, Statement, UnaryOperator, Value, visit_expressions_mut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use tidemark_base::{Code, Error, Result};

/// The longest text of SQL.
pub const MAX_SQL_BYTES: usize = 16 << 20;
/// How deep parentheses, calls and subqueries may nest.
const MAX_NESTING: usize = 100;
/// How many operators and keywords may lie on one path from a statement to a value.
const MAX_CHAIN: usize = 2000;

/// How many times the parser may read a token again.
const MAX_REREADS: u64 = 4 << 20;

/// The statements in a text.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    if sql.len() > MAX_SQL_BYTES {
        let message = format!("the SQL is longer than {MAX_SQL_BYTES} bytes");
        return Err(Code::LIMIT_EXCEEDED.error(message));
    }
    let dialect = PostgreSqlDialect {};
    let tokens = Tokenizer::new(&dialect, sql).tokenize_with_location();
    let tokens = tokens.map_err(|error| syntax_error(&error.to_string()))?;
    check_depth(&tokens)?;
    check_rereading(&tokens)?;
    let may_misgroup = tokens
        .iter()
        .any(|it| it.token == Token::Caret || is_keyword(&it.token, &[Keyword::DISTINCT]));
    let parser = Parser::new(&dialect).with_recursion_limit(2 * MAX_NESTING + 10);
    let statements = parser.with_tokens_with_locations(tokens).parse_statements();
    let mut statements = statements.map_err(|error| match error {
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::TokenizerError(what) | ParserError::ParserError(what) => {
            unparsed_construct(sql).map_or_else(|| syntax_error(&what), Error::unsupported)
        }
    })?;
    if may_misgroup {
        let _never_breaks = visit_expressions_mut(&mut statements, |expr| {
            regroup(expr);
            ControlFlow::<()>::Continue(())
        });
    }
    Ok(statements)
}

/// Names the syntax of PostgreSQL's, if a text has any, that the parser does not know.
fn unparsed_construct(sql: &str) -> Option<&'static str> {
    use Keyword::*;
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize().ok()?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    tokens.windows(2).find_map(|pair| {
        let are = |first: &[Keyword], second| {
            is_keyword(&pair[0], first) && is_keyword(&pair[1], &[second])
        };
        Some(match pair {
            _ if are(&[PRECEDING, FOLLOWING, ROW], EXCLUDE) => "EXCLUDE in a window's frame",
            _ if are(&[BETWEEN], SYMMETRIC) => "BETWEEN SYMMETRIC",
            _ if are(&[BY], DISTINCT) => "GROUP BY DISTINCT",
            [using, Token::Lt | Token::Gt] if is_keyword(using, &[USING]) => "ORDER BY with USING",
            [Token::LParen, table] if is_keyword(table, &[TABLE]) => "TABLE as a subquery",
            _ => return None,
        })
    })
}

/// Gives an operator PostgreSQL's precedence where the parser lets its last operand reach too far,
/// as in `a IS DISTINCT FROM b AND c` and `-a ^ b`. Written parentheses are nodes, so they stay.
#[recursive::recursive]
fn regroup(expr: &mut Expr) {
    use BinaryOperator::{And, Or, PGExp};
    fn last_operand(expr: &mut Expr) -> Option<(&mut Expr, &'static [BinaryOperator])> {
        match expr {
            Expr::IsDistinctFrom(_, last)
            | Expr::IsNotDistinctFrom(_, last)
            | Expr::UnaryOp { op: UnaryOperator::Not, expr: last } => Some((last, &[And, Or])),
            Expr::BinaryOp { op: And, right, .. } => Some((right, &[Or])),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => Some((expr, &[PGExp])),
            _ => None,
        }
    }
    let take = |expr: &mut Expr| std::mem::replace(expr, Expr::value(Value::Null));
    let Some((last, looser)) = last_operand(expr) else { return };
    let Expr::BinaryOp { left, op, right } = last else { return };
    if looser.contains(op) {
        let (op, right) = (op.clone(), Box::new(take(right)));
        *last = take(left);
        regroup(expr);
        *expr = Expr::BinaryOp { left: Box::new(take(expr)), op, right };
    }
}

/// The name that an identifier stands for: folded to lower case unless it is quoted.
pub fn identifier(ident: &Ident) -> String {
    match ident.quote_style {
        Some(_) => ident.value.clone(),
        None => ident.value.to_ascii_lowercase(),
    }
}

/// An upper bound on the depth of what lies between one pair of parentheses.
#[derive(Default)]
struct Level {
    /// Links since the last comma, and the deepest parenthesis among them.
    links: usize,
    deepest_child: usize,
    /// The deepest item before the last comma.
    deepest_item: usize,
    /// Set operators chain across commas.
    set_operators: usize,
}

impl Level {
    fn item_depth(&self) -> usize {
        self.deepest_item.max(self.links + self.deepest_child)
    }

    fn depth(&self) -> usize {
        self.item_depth() + self.set_operators
    }
}

fn check_depth(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut level, mut outer) = (Level::default(), Vec::new());
    for token in tokens {
        match &token.token {
            Token::Whitespace(_) | Token::Number(..) | Token::SingleQuotedString(_) => {}
            Token::Period | Token::Placeholder(_) => {}
            Token::SemiColon if outer.is_empty() => level = Level::default(),
            Token::Comma => {
                level.deepest_item = level.item_depth();
                (level.links, level.deepest_child) = (0, 0);
            }
            Token::LParen | Token::LBracket => outer.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket => {
                let depth = level.depth();
                level = outer.pop().unwrap_or_default();
                level.deepest_child = level.deepest_child.max(depth);
                level.links += 1;
            }
            Token::Word(word) => match word.keyword {
                Keyword::NoKeyword => {}
                Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT | Keyword::MINUS => {
                    level.set_operators += 1;
                }
                _ => level.links += 1,
            },
            _ => level.links += 1,
        }
        if outer.len() > MAX_NESTING || level.depth() > MAX_CHAIN {
            return Err(too_deep());
        }
    }
    Ok(())
}

fn check_rereading(tokens: &[TokenWithSpan]) -> Result<()> {
    use Keyword::{AND, AS, ELSE, EXISTS, IN, ON, OR, OVER, SELECT, THEN, VALUES, WHEN, WHERE};
    const NOT_CALLS: &[Keyword] =
        &[AND, AS, ELSE, EXISTS, IN, ON, OR, OVER, SELECT, THEN, VALUES, WHEN, WHERE];
    let (mut reads_each, mut outer, mut rereads, mut follows_name) =
        (1u64, Vec::new(), 0u64, false);
    for token in tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_)))
    {
        match token {
            Token::LParen => {
                outer.push(reads_each);
                reads_each <<= u32::from(follows_name);
            }
            Token::RParen => reads_each = outer.pop().unwrap_or(1),
            _ => {}
        }
        follows_name = matches!(token, Token::Word(_)) && !is_keyword(token, NOT_CALLS);
        rereads += reads_each - 1;
        if rereads > MAX_REREADS {
            return Err(too_deep());
        }
    }
    Ok(())
}

fn is_keyword(token: &Token, keywords: &[Keyword]) -> bool {
    matches!(token, Token::Word(word) if keywords.contains(&word.keyword))
}

pub(crate) fn too_deep() -> Error {
    Code::TOO_COMPLEX.error("the statement is too complex or too deeply nested")
}

fn syntax_error(what: &str) -> Error {
    Code::SYNTAX_ERROR.error(format!("syntax error: {what}"))
}
