//! `load` and `export`, which move rows between files and a cluster as an ordinary SQL client.
//!
//! | module | job |
//! |---|---|
//! | `location` | files, pipes and object stores |
//! | `source` | the rows of a file, in the table's order of columns, whatever its format |
//! | `delimited`, `json`, `columnar` | CSV, JSON Lines and Parquet |
//! | `shown` | quick ways to the text of Parquet's values |
//! | `decoding` | text of any encoding, as UTF-8 |
//! | `records` | the fields of CSV |
//! | `joined_lines` | fields of CSV that may be several rows |
//! | `writers`, `unended`, `replaced` | a last line that may be half-written, and the row that it replaces |
//! | `local_times`, `in_order` | times that clocks repeat or skip |
//! | `keys`, `dated` | rows that replace one another, or would on the same day |
//! | `ages` | which of a keyed file's oldest rows have been saved before |
//! | `long_rows` | rows that are too long for COPY |
//! | `spelling` | numbers and dates as spreadsheets write them |
//! | `values` | rows with one spelling for each value |
//! | `load` | checking a file, then saving it exactly once |
//! | `ledger`, `fingerprint`, `overlap`, `runs`, `beginnings`, `literal`, `history` | what has been loaded, and whether a file has those rows |
//! | `index` | which of many loads a file need be compared with |
//! | `shape`, `prints` | the columns that earlier loads had, and a file as it reads under those |
//! | `probe` | whether the table has a file's rows, where no record can tell |
//! | `session`, `table`, `defaults`, `expiry` | the connection, and the table that is loaded |
//! | `export` | a query's result as a file |

mod ages;
mod beginnings;
mod columnar;
mod dated;
mod decoding;
mod defaults;
mod delimited;
mod expiry;
pub mod export;
mod fingerprint;
mod history;
mod in_order;
mod index;
mod joined_lines;
mod json;
mod keys;
mod ledger;
mod literal;
pub mod load;
mod local_times;
mod location;
mod long_rows;
mod overlap;
mod prints;
mod probe;
mod progress;
mod records;
mod replaced;
mod runs;
mod session;
mod shape;
mod shown;
mod source;
mod spelling;
mod table;
mod totals;
mod unended;
mod values;
mod writers;

use std::path::Path;

/// The driver's own message for a refusal is only "db error".
fn explain(error: tokio_postgres::Error) -> anyhow::Error {
    match error.as_db_error() {
        Some(refusal) => anyhow::anyhow!("{}", refusal.message()),
        None => error.into(),
    }
}

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|own| extensions.iter().any(|e| own.eq_ignore_ascii_case(e)))
}
