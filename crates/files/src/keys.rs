//! Counts the rows of a file that a later one with the same primary key replaces.

use bytes::BytesMut;
use tidemark_sql::Zone;
use tidemark_sql::value::{ColumnReader, ColumnWriter, Format};
use xxhash_rust::xxh3::xxh3_128;

use super::table::{Column, Kind, Table};
use super::values::{put_plain, shorten};

pub struct Keys<'a> {
    table: &'a Table,
    zone: Zone,
    hashes: Vec<u128>,
    key: Vec<u8>,
}

impl<'a> Keys<'a> {
    pub fn new(table: &'a Table, zone: Zone) -> Self {
        Self { table, zone, hashes: Vec::new(), key: Vec::new() }
    }

    /// Takes the text of each of a row's columns.
    pub fn add<'b>(&mut self, row: impl Iterator<Item = &'b str>) {
        self.key.clear();
        for (column, text) in self.table.columns.iter().zip(row).filter(|(it, _)| it.is_key) {
            put_value(column, text, self.zone, &mut self.key);
            self.key.push(0);
        }
        self.hashes.push(xxh3_128(&self.key));
    }

    pub fn repeats_last(&self) -> bool {
        self.hashes.split_last().is_some_and(|(last, above)| above.contains(last))
    }

    pub fn replaced_rows(mut self) -> i64 {
        self.hashes.sort_unstable();
        self.hashes.windows(2).filter(|pair| pair[0] == pair[1]).count() as i64
    }
}

pub fn are_equal(column: &Column, texts: [&str; 2], zone: Zone) -> bool {
    let mut values = [Vec::new(), Vec::new()];
    texts.iter().zip(&mut values).for_each(|(text, out)| put_value(column, text, zone, out));
    values[0] == values[1]
}

fn put_value(column: &Column, text: &str, zone: Zone, out: &mut Vec<u8>) {
    if column.kind == Kind::Text {
        out.extend_from_slice(text.as_bytes());
    } else if !put_plain(column, text.as_bytes(), zone, out) {
        // The server refuses what cannot be read.
        let mut value = as_stored(column, text, zone).unwrap_or_else(|| text.into());
        if column.kind == Kind::Fraction {
            shorten(&mut value, 0);
        }
        out.extend_from_slice(&value);
    }
}

fn as_stored(column: &Column, text: &str, zone: Zone) -> Option<BytesMut> {
    let mut reader = ColumnReader::new(column.data_type?, zone);
    reader.push_text(text.as_bytes()).ok()?;
    let mut out = BytesMut::new();
    ColumnWriter::new(&column.rounded(reader.finish()), Format::Text, Zone::UTC)
        .ok()?
        .put(0, &mut out)
        .ok()?;
    Some(out)
}
