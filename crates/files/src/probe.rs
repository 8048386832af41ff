//! Asks the table whether it has a file's rows, where the records of earlier loads cannot tell.
//!
//! A load's hashes cover the columns that it had, as it read them. They say nothing of a file once one of
//! those is gone or means something else. Equal rows may be new ones, so only the user can settle a find.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use itertools::Itertools;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{ToSql, Type};
use xxhash_rust::xxh3::xxh3_64;

use super::explain;
use super::fingerprint::is_of_first_release;
use super::ledger::Record;
use super::shape::Shape;
use super::source::{cells, unescape};
use super::table::{Table, quote};

/// So many rows are sought, besides those at each end of the file.
const SAMPLE_ROWS: usize = 32;
/// A file is in doubt if the table has so many. One with a fifth of its rows there is, 97 times in 100.
const LEAST_FOUND: usize = 3;
const MAX_COLUMNS: usize = 16;

pub struct Probe {
    /// The positions of the columns in which every earlier load would have saved the file's values.
    columns: Vec<usize>,
    /// Whether a load may have saved NULL in place of any, by flags or columns that it did not record.
    may_be_null: bool,
    /// Lines of COPY's text: those with the least hashes, the first and the last.
    sample: BTreeMap<u64, Vec<u8>>,
    ends: [Vec<Vec<u8>>; 2],
}

impl Probe {
    /// `None` if the records can tell.
    pub fn new(table: &Table, earlier: &[Record]) -> Option<Self> {
        let saved = earlier.iter().filter(|it| !table.is_keyed && it.rows_saved > 0);
        let doubts = saved
            .clone()
            .filter_map(|it| Shape::unsure_columns(it, table))
            .reduce(|a, b| [a, b].concat())?;
        let columns = (0..table.columns.len()).filter(|at| !doubts.contains(at)).collect();
        let (sample, ends) = Default::default();
        Some(Self {
            columns,
            may_be_null: saved.into_iter().any(is_of_first_release),
            sample,
            ends,
        })
    }

    /// Takes the next lines.
    pub fn add(&mut self, data: &[u8]) {
        let (rows, [first, last]) = (data.split_inclusive(|it| *it == b'\n'), &mut self.ends);
        first.extend(rows.clone().take(LEAST_FOUND - first.len()).map(Vec::from));
        last.splice(..0, rows.clone().rev().take(LEAST_FOUND).map(Vec::from));
        last.truncate(LEAST_FOUND);
        for row in rows {
            let hash = xxh3_64(row);
            if self.sample.len() < SAMPLE_ROWS || self.sample.keys().next_back() > Some(&hash) {
                self.sample.insert(hash, row.into());
            }
            if self.sample.len() > SAMPLE_ROWS {
                self.sample.pop_last();
            }
        }
    }

    /// The condition for the rows that are like a line. It adds to `values`, which are its parameters.
    fn like(&self, row: &[u8], table: &Table, values: &mut Vec<String>) -> String {
        let cells = cells(row).collect_vec();
        let given = self.columns.iter().filter(|at| cells[**at] != br"\D");
        let equal = given.take(MAX_COLUMNS).map(|&at| {
            let (name, of) = (quote(&table.columns[at].name), &table.columns[at].sql_type);
            let Some(value) = unescape(cells[at]) else { return format!("{name} IS NULL") };
            values.push(value);
            // `json` has no equality.
            let cast = if of.trim_end_matches("[]") == "json" { "::text" } else { "" };
            let test = if self.may_be_null { " IS NOT FALSE" } else { "" };
            format!("({name}{cast} = ${}::text::{of}{cast}){test}", values.len())
        });
        format!("({})", equal.chain(["true".into()]).join(" AND "))
    }

    /// Reads the whole table once.
    pub async fn check(&self, table: &Table, client: &Client) -> anyhow::Result<()> {
        const REMEDY: &str = "Nothing is loaded; if its rows are new, say --new";
        let (rows, mut values) =
            (self.sample.values().chain(self.ends.iter().flatten()), Vec::new());
        let tests = rows.unique().map(|it| self.like(it, table, &mut values)).collect_vec();
        let finds = tests.iter().map(|it| format!("bool_or{it}")).join(", ");
        let sql = format!("SELECT {finds} FROM {} WHERE {}", table.sql_name, tests.join(" OR "));
        let values = values.iter().map(|it| (it as &(dyn ToSql + Sync), Type::TEXT)).collect_vec();
        let name = &table.name;
        let found = match client.query_typed_one(&sql, &values).await {
            Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => bail!(
                "earlier loads into {name} had other columns, so only the table can tell whether it \
                 has these rows, and this role may not read that. {REMEDY}"
            ),
            found => found.map_err(explain)?,
        };
        let found = (0..tests.len()).filter(|at| found.get::<_, Option<bool>>(at) == Some(true));
        ensure!(
            found.count() < LEAST_FOUND.min(tests.len()),
            "{name} has rows like these, from loads that had other columns, so they may be there \
             twice. {REMEDY}"
        );
        Ok(())
    }
}
