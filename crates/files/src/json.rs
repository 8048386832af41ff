//! JSON Lines: an object on each line. A key that is absent is NULL, and numbers keep their digits.

use std::io::{BufRead, BufReader};

use anyhow::{Context, anyhow, bail, ensure};
use tidemark_ingest::json::{Members, unquote, whole};

use super::source::{Source, Text, utf8};
use super::spelling::{Spelling, is_no_value};
use super::table::Kind;

pub fn read(text: Text, source: &mut Source) -> anyhow::Result<()> {
    let row_bytes = text.row_bytes;
    let mut spelling = Spelling::new(source.options, false);
    let mut are_strings = vec![None; source.table.columns.len()];
    for (line, bytes) in (1..).zip(BufReader::new(text).split(b'\n')) {
        row_bytes.set(0);
        let at = || format!("line {line}");
        let bytes = bytes.with_context(at)?;
        if !bytes.trim_ascii().is_empty() {
            read_object(&bytes, line, (&mut spelling, &mut are_strings), source)
                .with_context(at)?;
            source.end_row(line)?;
        }
    }
    Ok(())
}

/// `are_strings` says of each column whether its documents come as strings, as from `export`.
fn read_object(
    line: &[u8],
    number: u64,
    (spelling, are_strings): (&mut Spelling, &mut [Option<bool>]),
    source: &mut Source,
) -> anyhow::Result<()> {
    let mut members = Members::default();
    members.read(utf8(line)?).map_err(|error| {
        let cause = error.to_string().replace("at line 1 column", "at character");
        let rest = line.get(error.column().saturating_sub(1)..).unwrap_or_default();
        let near: String = String::from_utf8_lossy(rest).chars().take(20).collect();
        anyhow!("each line must hold one JSON object: {cause}, near {near:?}")
    })?;
    let mut places = Vec::with_capacity(members.0.len());
    for &(ref key, value) in &members.0 {
        let names = members.0.iter().map(|it| &it.0);
        let place = source.table.place((key, names), source.options.skip_extra_columns)?;
        places.push(place);
        let Some(place) = place else { continue };
        let column = &source.table.columns[place];
        let at = || format!("column {}", column.name);
        let is_clear = value == "null" || value.starts_with("\"{") || value.starts_with("\"[");
        if matches!(&*column.sql_type, "json" | "jsonb") && !is_clear {
            let is_string = value.starts_with('"');
            ensure!(
                *are_strings[place].get_or_insert(is_string) == is_string,
                "{}: it has both strings and other values, so a string may be a document or its \
                 text; write every document as a string of JSON",
                at()
            );
        }
        match value {
            "null" => {}
            quoted if quoted.starts_with('"') => {
                let text = unquote(quoted).with_context(at)?;
                if column.kind == Kind::Text || !is_no_value(column, &text) {
                    source.set(place, &spelling.plain(column, &text, number).with_context(at)?);
                    source.note_text(place, &text);
                }
            }
            number if column.kind == Kind::Integer => source.set(place, whole(number)),
            number if column.kind == Kind::Interval => {
                bail!(
                    "{}: the interval {number} has no unit; write it as text, such as \"PT15M\"",
                    at()
                )
            }
            other => source.set(place, other),
        }
    }
    source.take_places(&places)
}
