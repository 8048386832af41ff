//! Functions as views of format 1 have them, such as regular expressions with the `regex` crate's
//! syntax and rules. A view that keeps its history must take a row out as it put it in.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::logical_expr::Operator;
use regex::{Captures, Regex};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType::{self, AnyNumeric, Numeric};

use super::patterns::expand;
use super::{Args, Arithmetic, Function, Kernel, finish, text, time, to_char};
use crate::Zone;
use crate::value::{ColumnWriter, Format};

/// Functions of floats whose results differ from today's in a last digit, or for rare values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Former {
    Cbrt,
    Radians,
    FromUnixSeconds,
    ToChar,
    ToText,
}

impl Function {
    /// Whether it is known to give what it gave in format 1, for all first arguments of this type.
    pub fn is_as_in_format_1(self, argument: Option<&DataType>) -> bool {
        use Kernel::*;
        match self.kernel {
            Now | Canonical | Opaque | OnlyRow | Lower | Upper | Md5 | Escape(_) => true,
            Arithmetic(_) | Negate | Abs | Round(_) | Math(_) | WidthBucket => true,
            DateTrunc(_) | DateBin | Extract(..) | Shift { .. } | Difference | AddDays => true,
            Justify | IntervalPart(_) | MakeInterval | IntervalRank | IntervalOfRank => true,
            ScaleInterval { .. } | ToChar(_) => true,
            Cast { .. } => argument.is_some_and(|from| is_cast_as_in_format_1(from, self.returns)),
            _ => false,
        }
    }

    pub fn only_rounds_a_numeric(self) -> bool {
        matches!(self.kernel, Kernel::Round(_) | Kernel::Cast { .. } | Kernel::AnyScale { .. })
            && matches!(self.returns, Numeric { .. } | AnyNumeric)
    }

    /// The operator that it stands for, if it does arithmetic on numerics.
    pub fn numeric_operator(self) -> Option<Operator> {
        use Operator::{Divide, Minus, Multiply, Plus};
        let is_own =
            |op: &Operator| Arithmetic::of(*op).map(Kernel::Arithmetic) == Some(self.kernel);
        let operator = [Plus, Minus, Multiply, Divide].into_iter().find(is_own);
        operator.filter(|_| matches!(self.returns, Numeric { .. } | AnyNumeric))
    }
}

fn is_cast_as_in_format_1(from: &DataType, to: ColumnType) -> bool {
    let (to, is_text) = (to.arrow(), *from == DataType::Utf8);
    match to {
        DataType::Float32 => from.is_integer() || from.is_floating(),
        DataType::Utf8 => is_text || from.is_integer() || *from == DataType::Date32,
        _ if to.is_numeric() => from.is_numeric() || *from == DataType::Boolean,
        _ => to.is_temporal() && from.is_temporal(),
    }
}

impl Former {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Cbrt => "cbrt",
            Self::Radians => "radians",
            Self::FromUnixSeconds => "to_timestamp",
            Self::ToChar => "to_char",
            Self::ToText => "cast",
        }
    }

    pub(super) fn evaluate(self, args: &Args) -> Result<ArrayRef> {
        let values = args.array(0)?;
        let each = |f| Ok(finish::<Float64Type>(values.as_primitive::<Float64Type>().unary(f)));
        match self {
            Self::Cbrt => each(f64::cbrt as fn(f64) -> f64),
            Self::Radians => each(f64::to_radians),
            Self::FromUnixSeconds => time::from_unix_seconds(&values, 0),
            Self::ToChar => to_char::to_char(args, Zone::UTC, true),
            Self::ToText => {
                let column = ColumnWriter::new(&values, Format::Text, Zone::UTC)?;
                text::written(&column.of_format_1(), values.len())
            }
        }
    }
}

/// A pattern as the `regex` crate spells it.
pub(crate) fn respelled(pattern: &str) -> String {
    let (mut rewritten, mut chars) = (String::from("(?s)"), pattern.chars());
    while let Some(c) = chars.next() {
        match (c, if c == '\\' { chars.next() } else { None }) {
            (_, Some('y')) => rewritten.push_str(r"\b"),
            (_, Some('Y')) => rewritten.push_str(r"\B"),
            (_, Some('m')) => rewritten.push_str(r"\b{start}"),
            (_, Some('M')) => rewritten.push_str(r"\b{end}"),
            (_, Some('Z')) => rewritten.push_str(r"\z"),
            (_, Some('b')) => rewritten.push_str(r"\x08"),
            (_, Some('B')) => rewritten.push_str(r"\\"),
            (_, Some(plain @ ('<' | '>'))) => rewritten.push(plain),
            (c, escaped) => rewritten.extend([c].into_iter().chain(escaped)),
        }
    }
    rewritten
}

/// The pattern is a constant.
fn pattern_of(args: &Args) -> Result<Regex> {
    let pattern = args.constant(1).and_then(|it| it.try_as_str()).flatten().unwrap_or_default();
    Regex::new(pattern).map_err(|_| Code(*b"2201B").error("invalid regular expression"))
}

pub(super) fn substring(args: &Args) -> Result<ArrayRef> {
    let pattern = pattern_of(args)?;
    let group = usize::from(pattern.captures_len() > 1);
    args.build_texts(|row, out| {
        let part = args.text(0, row).and_then(|text| pattern.captures(text)?.get(group));
        part.map(|part| out.push(part.as_str())).transpose()
    })
}

pub(super) fn replace(args: &Args, all: bool) -> Result<ArrayRef> {
    let pattern = pattern_of(args)?;
    let spans = |groups: &Captures| Vec::from_iter(groups.iter().map(|it| Some(it?.range())));
    args.build_texts(|row, out| {
        let Some((text, template)) = args.text(0, row).zip(args.text(2, row)) else {
            return Ok(None);
        };
        let (mut copied, mut from) = (0, Some(0));
        while let Some(groups) = from.and_then(|from| pattern.captures_at(text, from)) {
            let found = groups.get_match();
            out.push(&text[copied..found.start()])?;
            expand(template, text, &spans(&groups), out)?;
            copied = found.end();
            let skipped = text[copied..].chars().next().map(char::len_utf8);
            let step = if found.is_empty() { skipped } else { Some(0) };
            from = step.filter(|_| all).map(|step| copied + step);
        }
        out.push(&text[copied..]).map(Some)
    })
}
