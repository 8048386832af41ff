//! The result of a write with RETURNING. It is kept until the write has succeeded.

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use tidemark_base::{Error, Reservation, Result};
use tidemark_query::Prepared as Plan;
use tidemark_sql::batch::{columns_in, size_bytes};

use super::{Connection, Output, Reply};

pub struct Returned<'a> {
    plan: &'a Plan,
    rows: Vec<RecordBatch>,
    memory: Reservation,
}

impl<'a> Returned<'a> {
    pub fn new(connection: &Connection, plan: &'a Plan) -> Result<Self> {
        if plan.extras.returning > 0 && connection.settings.write_id.is_some() {
            // A repeat would return rows that it has not saved.
            return Err(Error::unsupported("RETURNING in a write that has a write_id"));
        }
        Ok(Self { plan, rows: Vec::new(), memory: connection.shared.node.query_budget().charge(0) })
    }

    /// Takes its columns off rows that are to be written.
    pub fn take_from(&mut self, rows: RecordBatch) -> Result<RecordBatch> {
        let (end, count @ 1..) = (rows.num_columns(), self.plan.extras.returning) else {
            return Ok(rows);
        };
        let own = columns_in(&rows, end - count..end)?;
        self.memory.try_grow(size_bytes(&own))?;
        self.rows.push(own);
        columns_in(&rows, 0..end - count)
    }

    pub fn into_reply(self, tag: &'static str, count: u64) -> Reply {
        let Self { plan, rows, memory } = self;
        if plan.extras.returning == 0 {
            return Reply::Wrote(tag, count);
        }
        let rows = stream::iter(rows).map(Ok).inspect(move |_| {
            let _kept = &memory;
        });
        Reply::Rows(Output {
            columns: plan.result_columns().into(),
            rows: rows.boxed(),
            tag: Some(tag),
        })
    }
}
