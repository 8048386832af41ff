//! A row of a few bytes may get a default of megabytes, so rows get theirs a few at a time.

use tidemark_base::Result;
use tidemark_catalog::Relation;
use tidemark_sql::Writer;
use tidemark_sql::batch::{can_be_long, value_bytes};

/// About the most that the defaults of one batch take.
const PIECE_BYTES: usize = 2 << 20;

/// How many rows may get the defaults of some columns at once.
pub fn rows_at_once(
    table: &Relation,
    is_defaulted: impl Fn(usize) -> bool,
    writer: &Writer,
) -> Result<usize> {
    let long = (0..table.columns.len()).filter(|&at| {
        table.default_at(at).is_some()
            && can_be_long(&table.columns[at].data_type.arrow())
            && is_defaulted(at)
    });
    let sizes = long.map(|at| Ok(value_bytes(&writer.defaults(table, at, 1)?, 0)));
    let row_bytes = sizes.sum::<Result<usize>>()?;
    Ok(PIECE_BYTES.checked_div(row_bytes).unwrap_or(usize::MAX).max(1))
}
