//! The functions of text that take a regular expression or a template, which must be a constant.

use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{Boolean, Text};

use super::operator::regular_expression;
use super::{Binder, Typed, refuse};
use crate::functions::Kernel;
use crate::functions::patterns::compile;

fn constant<'a>(value: &'a Typed, what: &str) -> Result<&'a str> {
    let refusal = || Error::unsupported(format!("{what} that is not a constant text"));
    value.constant_text().ok_or_else(refusal)
}

/// A pattern with its flags applied, and whether they ask for every match.
fn pattern(pattern: &Typed, flags: Option<&Typed>) -> Result<(Expr, bool)> {
    let flags = flags.map(|flags| constant(flags, "an option of a regular expression"));
    let flags = flags.transpose()?.unwrap_or_default();
    let is_known = flags.chars().all(|flag| matches!(flag, 'g' | 'i'));
    refuse(&[(!is_known, "a regular expression's flag other than g and i")])?;
    let case = if flags.contains('i') { "(?i)" } else { "" };
    let pattern =
        format!("{case}{}", regular_expression(constant(pattern, "a regular expression")?));
    compile(&pattern)?;
    Ok((lit(pattern), flags.contains('g')))
}

impl Binder<'_> {
    pub(super) fn of_patterns(&mut self, name: &str, args: &[Typed]) -> Result<Option<Typed>> {
        let texts = match (name, args.len()) {
            ("format", 1..) => return self.format(&args[0], &args[1..]).map(Some),
            ("substring", 2) | ("regexp_like", 2 | 3) | ("regexp_replace", 3 | 4) => {
                self.arguments(args, &[Text; 4][..args.len()])?
            }
            _ => None,
        };
        let Some(mut texts) = texts else { return Ok(None) };
        let flags = if name == "regexp_replace" { 3 } else { 2 };
        let (pattern, all) = pattern(&args[1], args.get(flags))?;
        texts.truncate(flags);
        texts[1] = pattern.clone();
        Ok(Some(match name {
            "substring" => Typed::call(Kernel::RegexSubstring, texts, Text),
            "regexp_replace" => Typed::call(Kernel::RegexReplace { all }, texts, Text),
            _ if all => return Err(Code::INVALID_PARAMETER.error("regexp_like has no flag g")),
            _ => {
                Typed::folded(binary_expr(texts.remove(0), Operator::RegexMatch, pattern), Boolean)
            }
        }))
    }

    fn format(&mut self, template: &Typed, values: &[Typed]) -> Result<Typed> {
        let text = |text: &str| Typed::new(lit(text), Text);
        let (mut rest, mut values) = (constant(template, "a template of format")?, values.iter());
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
