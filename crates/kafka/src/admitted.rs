//! The records whose keyed rows expire between their check and their epoch.
//!
//! No view counts such a row, and its epoch cannot refuse a write that has moved the offsets. So the
//! record goes to the rejects afterwards, in a write of its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use tidemark_base::{Code, Result, WriteAt, env};
use tidemark_catalog::{Op, Relation, RetentionClock};
use tidemark_ingest::records::{AvroSchemas, Reading};
use tidemark_ingest::rows::refuse_expired_keys;
use tidemark_sql::{Writer, batch};
use tidemark_storage::{Write, WriteBuilder};

use crate::reader::bytes_of;
use crate::rejects;
use crate::running::Context;
use crate::topic::{self, Record};

/// The records of one write, and all that they were decoded by.
pub struct Admitted {
    pub table: Arc<Relation>,
    pub writer: Writer,
    pub reading: Arc<Reading>,
    pub schemas: AvroSchemas,
    pub records: Vec<Record>,
    /// The indexes of those that the write itself has as rejects.
    pub refused: BTreeSet<usize>,
    pub runs: Vec<(Op, RecordBatch)>,
}

impl Admitted {
    pub fn size_bytes(&self) -> usize {
        let rows = self.runs.iter().map(|(_, rows)| batch::size_bytes(rows));
        topic::size_bytes(&self.records) + rows.sum::<usize>()
    }

    /// Saves and counts the further rejects of the write that stands `at`.
    pub async fn reject_expired(mut self, context: &Arc<Context>, at: WriteAt) -> Result<u64> {
        // It may be a later epoch than the write's own, by which more has expired.
        let snapshot = context.node.snapshot(&[at]).await?;
        let time = snapshot.catalog.get(self.table.id)?.clock.at(snapshot.pinned_at);
        Arc::make_mut(&mut self.table).clock = RetentionClock::Stopped(time);
        let is_whole = |(op, rows): &(Op, RecordBatch)| {
            *op == Op::Remove || refuse_expired_keys(&self.table, rows, time).is_ok()
        };
        if self.runs.iter().all(is_whole) {
            return Ok(0);
        }
        let own = context.clone();
        let write = env::blocking(move || env::contain(|| self.encode_rejects(&own))).await?;
        let count = write.rows();
        context.node.save_in(at.region, write).await.map(|_| count)
    }

    fn encode_rejects(self, Context { node, source, .. }: &Context) -> Result<Write> {
        drop(self.runs);
        let bytes = Vec::from_iter(self.records.iter().map(bytes_of));
        let decoded = self.reading.decode((&self.table, &self.writer), &self.schemas, &bytes)?;
        let error = Code::CHECK_VIOLATION.error(format!(
            "a row for \"{}\" grew older than its retention while it was saved, so views may lack it",
            self.table.name
        ));
        let expired = decoded.rejects.iter().filter(|(at, _)| !self.refused.contains(at));
        let expired = Vec::from_iter(expired.map(|(at, _)| (&self.records[*at], error.clone())));
        let (catalog, mut builder) = (node.known_catalog(), WriteBuilder::new());
        let table = catalog.get(source.rejects)?;
        let rows = rejects::rows(table, &source.name, &expired, &self.writer)?;
        builder.push(table, Op::Insert, &rows).map(|()| builder.finish())
    }
}
