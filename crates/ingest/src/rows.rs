//! What a table asks of new rows, whichever way they come.

use arrow::array::{ArrayRef, RecordBatch};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{Column, Relation};
use tidemark_sql::batch::nulls;
use tidemark_storage::WriteBuilder;

/// The indexes of the named columns, or of all if none is named.
pub fn find_columns(table: &Relation, names: &[String]) -> Result<Vec<usize>> {
    if names.is_empty() {
        return Ok((0..table.columns.len()).collect());
    }
    let mut found = Vec::new();
    for name in names {
        let Some(index) = table.columns.iter().position(|column| column.name == *name) else {
            let message =
                format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
            return Err(Code::UNDEFINED_COLUMN.error(message));
        };
        if found.contains(&index) {
            let message = format!("column \"{name}\" specified more than once");
            return Err(Code::DUPLICATE_COLUMN.error(message));
        }
        found.push(index);
    }
    Ok(found)
}

/// Whether a writer may leave the column out.
pub fn may_omit(column: &Column) -> bool {
    column.nullable
}

/// So many rows with all the table's columns, given the arrays that were sent and the index of each.
pub fn complete(
    table: &Relation,
    sent: impl IntoIterator<Item = (usize, ArrayRef)>,
    rows: usize,
) -> Result<Vec<ArrayRef>> {
    let mut arrays = vec![None; table.columns.len()];
    sent.into_iter().for_each(|(index, array)| arrays[index] = Some(array));
    let mut nulls = nulls(rows);
    let arrays = arrays.into_iter().zip(&table.columns);
    Ok(arrays.map(|(array, of)| array.unwrap_or_else(|| nulls(of.data_type.arrow()))).collect())
}

/// The rows with the columns that their table has gained.
pub fn widened(rows: RecordBatch, table: &Relation) -> Result<RecordBatch> {
    let columns = complete(table, rows.columns().iter().cloned().enumerate(), rows.num_rows())?;
    unchecked(columns)
}

/// A batch that may have a NULL anywhere. [`check`] has the error for one that the table forbids.
pub(crate) fn unchecked(columns: Vec<ArrayRef>) -> Result<RecordBatch> {
    let columns = columns.into_iter().map(|column| ("", column, true));
    RecordBatch::try_from_iter_with_nullable(columns).map_err(Error::internal)
}

/// Refuses rows that the table must not have. Every client's and source's rows pass through here.
pub fn check(table: &Relation, rows: &RecordBatch) -> Result<()> {
    WriteBuilder::check(table, rows)
}
