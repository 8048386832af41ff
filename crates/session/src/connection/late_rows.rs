//! Telling a writer of the rows that had expired when they arrived.

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use tidemark_base::{Code, Result};
use tidemark_catalog::Relation;
use tidemark_node::{Cutoff, EpochRecord};

use super::Notice;

/// How many there have been for each table since the last warning.
#[derive(Clone, Default)]
pub struct LateRows(BTreeMap<String, usize>);

impl LateRows {
    /// Takes rows that are inserted into a table. The time is an epoch's, as the node's clock may be wrong.
    pub fn count(
        &mut self,
        table: &Relation,
        rows: &RecordBatch,
        epoch: &EpochRecord,
    ) -> Result<()> {
        let late = Cutoff::count_expired(table, rows, epoch)?;
        if late > 0 {
            *self.0.entry(table.name.clone()).or_default() += late;
        }
        Ok(())
    }

    pub fn warnings(self) -> impl Iterator<Item = Notice> {
        self.0.into_iter().map(|(table, count)| {
            let (rows, them) = if count == 1 { ("row", "it") } else { ("rows", "them") };
            Code::EXPIRED_ON_ARRIVAL.error(format!(
                "{count} {rows} had already expired under the retention of \"{table}\": \
                 its views take {them} in, but the table does not show {them}"
            ))
        })
    }
}
