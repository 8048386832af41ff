//! Rows that are too long for COPY. Each is the last of its chunk, and follows that as an INSERT.

use std::error::Error as AnyError;

use anyhow::ensure;
use bytes::BytesMut;
use itertools::Itertools;
use tidemark_ingest::copy::MAX_ROW_BYTES;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Error};

use super::source::{cells, unescape};
use super::table::{Table, quote};

/// A message may have 32 MiB.
const MAX_VALUES_BYTES: usize = 31 << 20;

/// The last line of COPY's text, if it is such a row.
pub fn last_of(data: &[u8]) -> Option<&[u8]> {
    let above = memchr::memrchr(b'\n', data.strip_suffix(b"\n")?).map_or(0, |at| at + 1);
    Some(&data[above..]).filter(|row| row.len() > MAX_ROW_BYTES)
}

pub fn check_length(row: &[u8]) -> anyhow::Result<()> {
    let bytes: usize = cells(row).filter_map(unescape).map(|value| value.len()).sum();
    ensure!(bytes <= MAX_VALUES_BYTES, "a row is longer than {} MiB", MAX_VALUES_BYTES >> 20);
    Ok(())
}

pub async fn insert(row: &[u8], table: &Table, client: &Client) -> Result<(), Error> {
    let given = table.columns.iter().zip(cells(row)).filter(|(_, cell)| *cell != br"\D");
    let (names, values): (Vec<_>, Vec<_>) =
        given.map(|(column, cell)| (quote(&column.name), unescape(cell).map(AsText))).unzip();
    let places = (1..=values.len()).map(|number| format!("${number}")).join(", ");
    let sql = format!("INSERT INTO {} ({}) VALUES ({places})", table.sql_name, names.join(", "));
    client.execute_raw(&sql, values).await.map(drop)
}

/// A value that the server reads as its column's type. A cast would cut a text that is too long.
#[derive(Debug)]
struct AsText(String);

impl ToSql for AsText {
    fn to_sql(
        &self,
        _: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn AnyError + Sync + Send>> {
        out.extend_from_slice(self.0.as_bytes());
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
