//! A last line of CSV without its end. Many finished files have one, so it is loaded. But its writer
//! may only have paused, and then its row is put right when the file comes again. A row that
//! could not be put right is refused, unless the user says that the file is finished.
//!
//! The load's record says how long its text was. So much of the later file gives that row again,
//! and the record's digest proves it, so the ledger need hold none of the row's values.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use itertools::{Itertools, izip};
use tidemark_catalog::ColumnType;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Row};

use super::expiry::Expiry;
use super::explain;
use super::ledger::Record;
use super::source::{Options, cells, unescape};
use super::table::{Column, Table, quote};

/// Before the word of a sample that is an [`Unended`].
const MARK: char = ';';

/// What a load records of such a line.
pub struct Unended {
    /// The length of the whole text, as UTF-8.
    pub text_bytes: u64,
    /// The digest of the rows above it.
    pub digest_above: String,
}

impl Unended {
    pub fn of(load: &Record) -> Option<Self> {
        let (text_bytes, digest) = load.words(MARK).next()?.split_once(':')?;
        Some(Self { text_bytes: text_bytes.parse().ok()?, digest_above: digest.into() })
    }

    pub fn word(&self) -> String {
        format!("{MARK}{}:{}", self.text_bytes, self.digest_above)
    }

    /// The record of a load whose last row a longer file has shown to be whole.
    pub fn close(load: Record) -> Record {
        Record {
            sample: load.sample.split(' ').filter(|it| !it.starts_with(MARK)).join(" "),
            ..load
        }
    }
}

/// An earlier load's last line, which goes on in this file. Its rows are lines of COPY's text.
pub struct FinishedLine {
    /// The load's digest.
    pub load: String,
    /// The length of its text.
    pub text_bytes: u64,
    /// Its record says that it has not sent all its rows.
    pub is_interrupted: bool,
    pub half_row: Vec<u8>,
    pub whole_row: Vec<u8>,
}

impl FinishedLine {
    /// Whether the whole row would leave the half one in a table with a primary key.
    pub fn changes_key(&self, table: &Table) -> bool {
        izip!(&table.columns, cells(&self.half_row), cells(&self.whole_row))
            .any(|(column, half, whole)| column.is_key && half != whole)
    }

    /// Deletes the half row, in the client's transaction, and says whether it was still there.
    pub async fn delete_half(&self, table: &Table, client: &Client) -> anyhow::Result<bool> {
        const CAUSE: &str = "a line of it was loaded half-written";
        let name = &table.name;
        match delete_one(&self.half_row, table, client).await {
            Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => bail!(
                "{CAUSE}. Nothing is loaded; to put that row right, this role needs \
                 GRANT SELECT, DELETE ON {name}"
            ),
            Ok(None) => bail!(
                "{CAUSE}, and several rows of {name} may be that one. Nothing is loaded; delete \
                 it, and put the rows that {name} lacks in a file of their own"
            ),
            // If it has expired, views still count it. If it was updated, it is still there.
            deleted => {
                let was_there = deleted.context(CAUSE)? == Some(1);
                ensure!(
                    was_there || table.is_keyed,
                    "{CAUSE}, and that row has since been changed or has expired, so it cannot be \
                     put right. Nothing is loaded; put the rows that {name} lacks in a file of \
                     their own"
                );
                Ok(was_there)
            }
        }
    }
}

/// Deletes one row with just these values, and counts it. Of equal rows in a stream, any will do.
/// `None` if several differ in what their defaults gave them.
async fn delete_one(
    row: &[u8],
    table: &Table,
    client: &Client,
) -> Result<Option<u64>, tokio_postgres::Error> {
    let (mut rows, values) = rows_like(row, table, |_| true);
    let values = values.iter().map(|it| it as &(dyn ToSql + Sync)).collect_vec();
    let texts = table.columns.iter().map(|it| format!("{}::text", quote(&it.name))).join(", ");
    if client.query(&format!("SELECT DISTINCT {texts} {rows} LIMIT 2"), &values).await?.len() > 1 {
        return Ok(None);
    }
    if !table.columns.iter().any(|it| it.is_key) {
        const PLACE: &str = "concat_ws(' ', _region, _position, _ordinal)";
        let first = client.query_opt(&format!("SELECT {PLACE} {rows} LIMIT 1"), &values).await?;
        let Some(first) = first else { return Ok(Some(0)) };
        rows += &format!(" AND {PLACE} = '{}'", first.try_get::<_, &str>(0)?);
    }
    client.execute(&format!("DELETE {rows}"), &values).await.map(Some)
}

/// The SQL, from `FROM` on, and the parameters for the rows that have these values in some columns.
fn rows_like(row: &[u8], table: &Table, counts: fn(&Column) -> bool) -> (String, Vec<String>) {
    let (mut conditions, mut values) = (vec!["true".to_owned()], Vec::new());
    for (column, cell) in
        table.columns.iter().zip(cells(row)).filter(|it| it.1 != br"\D" && counts(it.0))
    {
        let name = quote(&column.name);
        let Some(value) = unescape(cell) else {
            conditions.push(format!("{name} IS NULL"));
            continue;
        };
        values.push(value);
        let value = format!("${}::text::{}", values.len(), column.sql_type);
        // Equal values can differ, as 1.5 and 1.50 do, unless they are keys. `json` has no equality.
        conditions.extend((!column.is_key).then(|| format!("{name}::text = {value}::text")));
        let has_equality = column.sql_type.trim_end_matches("[]") != "json";
        conditions.extend(has_equality.then(|| format!("{name} = {value}")));
    }
    (format!("FROM {} WHERE {}", table.sql_name, conditions.join(" AND ")), values)
}

/// Selects from one of those rows.
pub async fn query_like(
    select_list: &str,
    (row, table, counts): (&[u8], &Table, fn(&Column) -> bool),
    client: &Client,
) -> Result<Option<Row>, tokio_postgres::Error> {
    let (rows, values) = rows_like(row, table, counts);
    let values = values.iter().map(|it| (it as &(dyn ToSql + Sync), Type::TEXT)).collect_vec();
    Ok(client.query_typed(&format!("SELECT {select_list} {rows} LIMIT 1"), &values).await?.pop())
}

/// Whether a value is spelled to its end, so that no more text would make it another.
pub fn is_closed((row, column): (&[u8], usize), table: &Table, options: &Options) -> bool {
    let cell = cells(row).nth(column).unwrap_or_default();
    match (table.columns[column].data_type, cell) {
        (Some(ColumnType::Uuid | ColumnType::Boolean), _) => cell != br"\N",
        (Some(ColumnType::Date), [_, _, _, _, b'-', _, _, b'-', _, _]) => true,
        // That flag may have added it.
        (Some(ColumnType::TimestampTz), [.., b'Z']) => options.clock_change.is_none(),
        (Some(ColumnType::TimestampTz), [.., b':', _, _, b'+' | b'-', _, _, b':', _, _]) => true,
        _ => false,
    }
}

/// What saving a last line does that deleting its row would not undo.
pub enum Risk {
    None,
    /// The table has that very row, which must therefore stay if the line goes on.
    IsThere,
    Lasting(&'static str),
}

impl Risk {
    /// The line ends in a value of `column` that may go on.
    pub async fn of(
        (row, column): (&[u8], usize),
        (table, client, options): (&Table, &Client, &Options),
    ) -> anyhow::Result<Self> {
        if !table.is_keyed {
            return Ok(match Expiry::of(table, client, options.time_zone).await? {
                Some(it) if it.covers(row, Duration::ZERO) => {
                    Self::Lasting("has expired, and would stay in views for good")
                }
                _ => Self::None,
            });
        }
        if !table.columns[column].is_key {
            return Ok(Self::None);
        }
        let has = async |counts: fn(&Column) -> bool| {
            query_like("1", (row, table, counts), client).await.map(|it| it.is_some())
        };
        Ok(match has(|it| it.is_key).await {
            Ok(false) => Self::None,
            Ok(true) if has(|_| true).await.map_err(explain)? => Self::IsThere,
            Err(error) if error.code() != Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {
                return Err(explain(error));
            }
            _ => Self::Lasting("may have half a key, and replace another row"),
        })
    }
}
