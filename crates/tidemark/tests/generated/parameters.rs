//! The constants of a generated statement that may be sent as parameters.

use std::error::Error;

use bytes::BytesMut;
use itertools::Itertools;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

/// A value that is sent as text, whatever type the server takes it for.
#[derive(Debug)]
pub struct Text(pub Option<String>);

impl ToSql for Text {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        let Some(text) = &self.0 else { return Ok(IsNull::Yes) };
        out.extend_from_slice(text.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// Marks a constant. Copies of one mark become one parameter.
pub fn mark(id: u32, text: &str) -> String {
    format!("`{id}:{text}`")
}

/// Replaces each mark by what `write` makes of it and its value.
fn replace<'a>(sql: &'a str, mut write: impl FnMut(&'a str, Option<&'a str>) -> String) -> String {
    let part = |(at, part): (usize, &'a str)| match part.split_once(':').filter(|_| at % 2 == 1) {
        Some((_, text)) => write(part, Some(text).filter(|text| *text != "NULL")),
        None => part.to_owned(),
    };
    sql.split('`').enumerate().map(part).collect()
}

pub fn with_literals(sql: &str) -> String {
    replace(sql, |_, value| value.map_or("NULL".into(), |text| format!("'{text}'")))
}

pub fn with_parameters(sql: &str) -> (String, Vec<Text>) {
    let mut values = Vec::new();
    let sql = replace(sql, |mark, value| {
        let known = values.iter().position(|(other, _)| *other == mark);
        let at = known.unwrap_or_else(|| {
            values.push((mark, Text(value.map(String::from))));
            values.len() - 1
        });
        format!("${}", at + 1)
    });
    (sql, values.into_iter().map(|(_, value)| value).collect_vec())
}
