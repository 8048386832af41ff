//! The operators and functions of text that take a pattern or a template.

use datafusion::logical_expr::{Expr, Like, Operator, binary_expr, lit};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{Boolean, Text};

use super::operator::no_operator;
use super::{Binder, Typed, refuse};
use crate::functions::format_1::respelled;
use crate::functions::{Kernel, Search};
use crate::regex::{Options, Regex};
use crate::types::{is_integer, is_text};

fn text(text: &str) -> Typed {
    Typed::new(lit(text), Text)
}

impl Binder<'_> {
    /// LIKE, ILIKE, `~` and their negations, or `None` for another operator.
    pub(super) fn pattern_test(
        &mut self,
        left: &Typed,
        op: &BinaryOperator,
        right: &Typed,
    ) -> Result<Option<Typed>> {
        use BinaryOperator::*;
        let (regex, ignores_case, is_negated) = match op {
            PGLikeMatch => (None, false, false),
            PGILikeMatch => (None, true, false),
            PGNotLikeMatch => (None, false, true),
            PGNotILikeMatch => (None, true, true),
            PGRegexMatch => (Some(Operator::RegexMatch), false, false),
            PGRegexIMatch => (Some(Operator::RegexIMatch), true, false),
            PGRegexNotMatch => (Some(Operator::RegexNotMatch), false, true),
            PGRegexNotIMatch => (Some(Operator::RegexNotIMatch), true, true),
            _ => return Ok(None),
        };
        let args = self.arguments(&[left.clone(), right.clone()], &[Text, Text])?;
        let mut args = args.ok_or_else(|| no_operator(left, op, right))?;
        let test = match regex {
            None => self.like(args.remove(0), args.remove(0), ignores_case)?,
            Some(op) if self.format_1 => {
                let varying = binary_expr(lit("(?s)"), Operator::StringConcat, args.remove(1));
                let pattern = right.constant_text().map_or(varying, |it| lit(respelled(it)));
                return Ok(Some(Typed::folded(binary_expr(args.remove(0), op, pattern), Boolean)));
            }
            Some(_) => {
                args.push(lit(if ignores_case { "i" } else { "" }));
                self.search(Search::Match, args)?
            }
        };
        Ok(Some(if is_negated {
            Typed::folded(Expr::Not(test.expr.into()), Boolean)
        } else {
            test
        }))
    }

    fn like(&mut self, mut text: Expr, mut pattern: Expr, ignores_case: bool) -> Result<Typed> {
        if ignores_case {
            text = self.scalar("lower", vec![Typed::new(text, Text)])?.expr;
            pattern = self.scalar("lower", vec![Typed::new(pattern, Text)])?.expr;
        }
        let like = match self.format_1 {
            true => Expr::Like(Like::new(false, text.into(), pattern.into(), None, false)),
            false => crate::wide::like(text, pattern),
        };
        Ok(Typed::folded(like, Boolean))
    }

    /// A pattern that is a constant is refused now if it is wrong, so that no view fails on it later.
    fn search(&self, search: Search, args: Vec<Expr>) -> Result<Typed> {
        let constant = |index: usize| args[index].as_literal()?.try_as_str()?;
        if let Some((pattern, flags)) = constant(1).zip(constant(2)) {
            Regex::new(pattern, Options::parse(flags)?, false)?;
        }
        let returns = if search == Search::Match { Boolean } else { Text };
        Ok(Typed::call(Kernel::Regex(search), args, returns))
    }

    pub(super) fn of_patterns(&mut self, name: &str, args: &[Typed]) -> Result<Option<Typed>> {
        let is_text_at = |index: usize| is_text(args[index].type_or_text());
        let mut args = match (name, args) {
            ("format", [template, values @ ..]) => return self.format(template, values).map(Some),
            ("substring", [value, pattern, escape]) if is_text_at(1) && is_text_at(2) => {
                let pattern =
                    self.scalar("similar_to_escape", vec![pattern.clone(), escape.clone()])?;
                return self.of_patterns(name, &[value.clone(), pattern]);
            }
            ("regexp_replace", [_, _, _, start, ..]) if is_integer(start.type_or_text()) => {
                return Err(Error::unsupported("regexp_replace from a position"));
            }
            ("similar_to_escape", [_]) => [args, &[text("\\")]].concat(),
            ("substring" | "regexp_like", [_, _]) | ("regexp_replace", [_, _, _]) => {
                [args, &[text("")]].concat()
            }
            ("like_escape" | "similar_to_escape", [_, _])
            | ("regexp_like", [_, _, _])
            | ("regexp_replace", [_, _, _, _]) => args.to_vec(),
            _ => return Ok(None),
        };
        if name == "regexp_replace" {
            args.swap(2, 3);
        }
        let Some(texts) = self.arguments(&args, &[Text; 4][..args.len()])? else { return Ok(None) };
        let search = match name {
            "like_escape" if args[1].constant_text() == Some("\\") => {
                return Ok(Some(Typed::new(texts[0].clone(), Text)));
            }
            _ if self.format_1 => return Ok(of_format_1(name, &args, texts)),
            "like_escape" => return Ok(Some(Typed::call(Kernel::LikeEscape, texts, Text))),
            "similar_to_escape" => {
                return Ok(Some(Typed::call(Kernel::SimilarEscape, texts, Text)));
            }
            "substring" => Search::Substring,
            "regexp_like" => Search::Match,
            _ => Search::Replace,
        };
        self.search(search, texts).map(Some)
    }

    fn format(&mut self, template: &Typed, values: &[Typed]) -> Result<Typed> {
        refuse(&[(
            template.constant_text().is_none(),
            "a template of format that is not a constant text",
        )])?;
        let (mut rest, mut values) = (template.constant_text().unwrap_or_default(), values.iter());
        let too_few = || Code::INVALID_PARAMETER.error("too few arguments for format()");
        let mut parts = Vec::new();
        while let Some((before, after)) = rest.split_once('%') {
            let part = match after.chars().next() {
                Some('%') => text("%"),
                Some('s') => values.next().ok_or_else(too_few)?.clone(),
                _ => return Err(Error::unsupported("a specifier of format other than %s")),
            };
            parts.extend([text(before), part]);
            rest = &after[1..];
        }
        parts.push(text(rest));
        self.scalar("concat", parts)
    }
}

/// The call as a view of format 1 has it. Its pattern, flags and escape are constants.
fn of_format_1(name: &str, args: &[Typed], mut texts: Vec<Expr>) -> Option<Typed> {
    let value = texts.remove(0);
    if name == "like_escape" {
        return Some(match args[1].constant_text() {
            Some(escape) => Typed::call(Kernel::Escape(escape.chars().next()), vec![value], Text),
            None => Typed::new(value, Text),
        });
    }
    let flags = args.get(2)?.constant_text()?;
    let case = if flags.contains('i') { "(?i)" } else { "" };
    let pattern = lit(format!("{case}{}", respelled(args[1].constant_text()?)));
    Some(match name {
        "substring" => Typed::call(Kernel::RegexSubstring, vec![value, pattern], Text),
        "regexp_like" => Typed::folded(binary_expr(value, Operator::RegexMatch, pattern), Boolean),
        _ => {
            let kernel = Kernel::RegexReplace { all: flags.contains('g') };
            Typed::call(kernel, vec![value, pattern, texts.pop()?], Text)
        }
    })
}
