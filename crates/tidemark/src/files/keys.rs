//! Counts the rows of a file that a later one with the same primary key replaces.

use bytes::BytesMut;
use tidemark_sql::Zone;
use tidemark_sql::value::{ColumnReader, ColumnWriter, Format};
use xxhash_rust::xxh3::xxh3_128;

use super::table::{Column, Kind, Table};
use super::values::shorten;

pub struct Keys<'a> {
    table: &'a Table,
    zone: Zone,
    hashes: Vec<u128>,
    key: BytesMut,
}

impl<'a> Keys<'a> {
    pub fn new(table: &'a Table, zone: Zone) -> Self {
        Self { table, zone, hashes: Vec::new(), key: BytesMut::new() }
    }

    /// Takes the text of each of a row's columns.
    pub fn add<'b>(&mut self, row: impl Iterator<Item = &'b str>) {
        self.key.clear();
        for (column, text) in self.table.columns.iter().zip(row).filter(|(it, _)| it.is_key) {
            let start = self.key.len();
            // Text is its own spelling, and the server refuses what cannot be read.
            if put_as_stored(column, text, self.zone, &mut self.key).is_none() {
                self.key.extend_from_slice(text.as_bytes());
            }
            if column.kind == Kind::Fraction {
                shorten(&mut self.key, start);
            }
            self.key.extend_from_slice(b"\0");
        }
        self.hashes.push(xxh3_128(&self.key));
    }

    pub fn replaced_rows(mut self) -> i64 {
        self.hashes.sort_unstable();
        self.hashes.windows(2).filter(|pair| pair[0] == pair[1]).count() as i64
    }
}

fn put_as_stored(column: &Column, text: &str, zone: Zone, out: &mut BytesMut) -> Option<()> {
    let mut reader = ColumnReader::new(column.data_type?, zone);
    reader.push_text(text.as_bytes()).ok()?;
    ColumnWriter::new(&reader.finish(), Format::Text, Zone::UTC).ok()?.put(0, out).ok()
}
