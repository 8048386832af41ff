//! `to_char`: times and numbers as text, by a constant template. `read` goes the other way.

mod number;
mod read;
mod time;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::{DataType, Date32Type, Float32Type, Float64Type, TimestampMicrosecondType};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::any_numeric::number_at;
use super::{Args, finish_as};
use crate::Zone;

/// The value is a timestamp, a numeric or a float.
pub(super) fn to_char(args: &Args, zone: Zone, format_1: bool) -> Result<ArrayRef> {
    let template = args.constant(1).and_then(|template| template.try_as_str());
    let template = template.ok_or_else(|| Error::internal("a template is not constant"))?;
    let Some(template) = template else { return Ok(Arc::new(StringArray::new_null(args.rows))) };
    let values = args.array(0)?;
    let each = |show: &dyn Fn(usize) -> Result<Option<String>>| {
        args.build_texts(|row, out| {
            let text = if values.is_valid(row) { show(row)? } else { None };
            text.map(|text| out.push(&text)).transpose()
        })
    };
    if let DataType::Timestamp(_, its_zone) = values.data_type() {
        let (template, zone) = (time::Template::parse(template)?, its_zone.as_ref().map(|_| zone));
        let times = values.as_primitive::<TimestampMicrosecondType>();
        return each(&|row| template.show(times.value(row), zone).map(Some));
    }
    let template = number::Template::parse(template)?;
    each(&|row| {
        let (value, digits) = match *values.data_type() {
            DataType::Float32 => {
                (values.as_primitive::<Float32Type>().value(row).into(), f32::DIGITS)
            }
            DataType::Float64 => (values.as_primitive::<Float64Type>().value(row), f64::DIGITS),
            _ => return Ok(number_at(&values, row)?.map(|it| template.show_exact(&it))),
        };
        Ok(Some(template.show_float(value, digits as usize, format_1)))
    })
}

/// `to_date` or `to_timestamp`, whose template may differ from row to row.
pub(super) fn from_char(args: &Args, zone: Zone, returns: ColumnType) -> Result<ArrayRef> {
    let constant =
        args.constant(1).and_then(|it| it.try_as_str()?).map(read::Reader::new).transpose()?;
    let texts = args.array(0)?;
    let nulls = [
        texts.logical_nulls(),
        if constant.is_some() { None } else { args.array(1)?.logical_nulls() },
    ];
    let read = |row| {
        let text = texts.as_string::<i32>().value(row);
        match &constant {
            Some(reader) => reader.read(text),
            None => read::Reader::new(args.text(1, row).unwrap_or_default())?.read(text),
        }
    };
    Ok(match returns {
        ColumnType::Date => {
            finish_as(args.build::<Date32Type>(&nulls, |row| Ok(read(row)?.local()?.0))?, returns)
        }
        _ => finish_as(
            args.build::<TimestampMicrosecondType>(&nulls, |row| read(row)?.instant(zone))?,
            returns,
        ),
    })
}

/// Refuses a template that has a pattern which is not built.
pub(crate) fn check_template(template: &str, is_time: bool) -> Result<()> {
    const MAX_BYTES: usize = 64 << 10;
    if template.len() > MAX_BYTES {
        let message = format!("a template of to_char may have at most {MAX_BYTES} bytes");
        return Err(Code::LIMIT_EXCEEDED.error(message));
    }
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
