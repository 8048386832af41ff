//! JSON Lines: an object on each line. A key that is absent is NULL, and numbers keep their digits.

use std::fmt;
use std::io::{BufRead, BufReader};

use anyhow::{Context, anyhow};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::source::{Source, Text, utf8};
use super::spelling::{Spelling, is_no_value};
use super::table::Kind;

/// An object's keys and values. A map would keep only one value of a key that is given twice.
#[derive(Default)]
struct Members<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_map(Self::default())
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut object: M) -> Result<Self, M::Error> {
        while let Some(member) = object.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}

pub fn read(text: Text, source: &mut Source) -> anyhow::Result<()> {
    let row_bytes = text.row_bytes;
    let mut spelling = Spelling::new(source.options, false);
    for (line, bytes) in (1..).zip(BufReader::new(text).split(b'\n')) {
        row_bytes.set(0);
        let at = || format!("line {line}");
        let bytes = bytes.with_context(at)?;
        if !bytes.trim_ascii().is_empty() {
            read_object(&bytes, line, &mut spelling, source).with_context(at)?;
            source.end_row(line)?;
        }
    }
    Ok(())
}

fn read_object(
    line: &[u8],
    number: u64,
    spelling: &mut Spelling,
    source: &mut Source,
) -> anyhow::Result<()> {
    let Members(object) = serde_json::from_str(utf8(line)?).map_err(|error| {
        let cause = error.to_string().replace("at line 1 column", "at character");
        let rest = line.get(error.column().saturating_sub(1)..).unwrap_or_default();
        let near: String = String::from_utf8_lossy(rest).chars().take(20).collect();
        anyhow!("each line must hold one JSON object: {cause}, near {near:?}")
    })?;
    let mut places = Vec::with_capacity(object.len());
    for (key, value) in object {
        let place = source.table.place(&key, source.options.skip_extra_columns)?;
        places.push(place);
        let Some(place) = place else { continue };
        let column = &source.table.columns[place];
        let at = || format!("column {}", column.name);
        match value.get() {
            "null" => {}
            quoted if quoted.starts_with('"') => {
                let text: String = serde_json::from_str(quoted).with_context(at)?;
                if column.kind == Kind::Text || !is_no_value(&text) {
                    source.set(place, &spelling.plain(column, &text, number).with_context(at)?);
                    source.note_text(place, &text);
                }
            }
            number if column.kind == Kind::Integer => {
                source.set(place, super::spelling::whole(number))
            }
            other => source.set(place, other),
        }
    }
    source.table.check_places(&places)
}
