//! `to_char`: times and numbers as text, by a constant template.

mod number;
mod time;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type, TimestampMicrosecondType};
use tidemark_base::{Error, Result};

use super::Args;
use super::any_numeric::number_at;
use crate::Zone;

/// The value is a timestamp, a numeric or a float.
pub(super) fn to_char(args: &Args, zone: Zone) -> Result<ArrayRef> {
    let template = args.constant(1).and_then(|template| template.try_as_str());
    let template = template.ok_or_else(|| Error::internal("a template is not constant"))?;
    let Some(template) = template else { return Ok(Arc::new(StringArray::new_null(args.rows))) };
    let values = args.array(0)?;
    if let DataType::Timestamp(_, its_zone) = values.data_type() {
        let (template, zone) = (time::Template::parse(template)?, its_zone.as_ref().map(|_| zone));
        let times = values.as_primitive::<TimestampMicrosecondType>().iter();
        let texts = times.map(|time| time.map(|time| template.show(time, zone)).transpose());
        return Ok(Arc::new(texts.collect::<Result<StringArray>>()?));
    }
    let template = number::Template::parse(template)?;
    let texts: StringArray = match *values.data_type() {
        DataType::Decimal128(..) | DataType::Binary => {
            let show = |row| Ok(number_at(&values, row)?.map(|it| template.show_exact(&it)));
            (0..values.len()).map(show).collect::<Result<_>>()?
        }
        DataType::Float32 => {
            let show = |value: f32| template.show_float(value.into(), f32::DIGITS as usize);
            values.as_primitive::<Float32Type>().iter().map(|it| it.map(show)).collect()
        }
        _ => {
            let show = |value| template.show_float(value, f64::DIGITS as usize);
            values.as_primitive::<Float64Type>().iter().map(|it| it.map(show)).collect()
        }
    };
    Ok(Arc::new(texts))
}

/// Refuses a template that has a pattern which is not built.
pub(crate) fn check_template(template: &str, is_time: bool) -> Result<()> {
    match is_time {
        true => time::Template::parse(template).map(drop),
        false => number::Template::parse(template).map(drop),
    }
}

/// Takes the first of `patterns` that `rest` begins with, in upper or in lower case.
fn take_pattern(rest: &mut &str, patterns: &'static str) -> Option<&'static str> {
    let begins = |it: &&str| rest.starts_with(it) || rest.starts_with(&it.to_ascii_lowercase());
    let pattern = patterns.split_whitespace().find(begins)?;
    *rest = &rest[pattern.len()..];
    Some(pattern)
}

/// Takes one character, or a run of them in double quotes, that stands for itself.
fn take_literal(rest: &mut &str) -> String {
    let (mut letters, mut text) = (rest.chars(), String::new());
    match letters.next() {
        Some('"') => {
            while let Some(letter) = letters.next().filter(|letter| *letter != '"') {
                text.push(if letter == '\\' { letters.next().unwrap_or(letter) } else { letter });
            }
        }
        Some('\\') if letters.as_str().starts_with('"') => text.extend(letters.next()),
        letter => text.extend(letter),
    }
    *rest = letters.as_str();
    text
}

fn unsupported(pattern: &str) -> Error {
    Error::unsupported(format!("the pattern {pattern} in to_char"))
}
