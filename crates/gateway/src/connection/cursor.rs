//! Cursors. Each is a query that has started, from which FETCH takes the next rows. It ends with
//! its transaction, or with any error, after which its rows could be incomplete.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use futures::stream::Fuse;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::Column;
use tidemark_query::Rows;
use tokio::sync::Mutex;

use super::transaction::NO_ACTIVE_TRANSACTION;
use super::{Block, Connection, Output, Prepared};
use crate::value::excerpt;

const MAX_CURSORS: usize = 100;

pub struct Cursor {
    pub columns: Vec<Column>,
    pub array_columns: Vec<usize>,
    rest: Arc<Mutex<Rest>>,
}

/// The rows that have not been fetched.
struct Rest {
    computed: Option<RecordBatch>,
    later: Fuse<Rows>,
}

impl Rest {
    async fn take(&mut self, limit: usize) -> Result<Option<RecordBatch>> {
        if limit > 0 && self.computed.is_none() {
            self.computed = self.later.try_next().await?;
        }
        let Some(batch) = self.computed.take_if(|_| limit > 0) else { return Ok(None) };
        let count = limit.min(batch.num_rows());
        let left = batch.num_rows() - count;
        self.computed = (left > 0).then(|| batch.slice(count, left));
        Ok(Some(batch.slice(0, count)))
    }
}

impl Connection {
    pub(super) async fn declare(
        &mut self,
        name: &str,
        query: &Prepared,
        parameters: Vec<ScalarValue>,
    ) -> Result<()> {
        if self.block() == Block::None {
            let message = "DECLARE CURSOR can only be used in transaction blocks";
            return Err(NO_ACTIVE_TRANSACTION.error(message));
        }
        if self.cursor(name).is_ok() {
            return Err(Code(*b"42P03").error(format!("cursor {} already exists", excerpt(name))));
        }
        if self.transaction.cursors.len() == MAX_CURSORS {
            let message = format!("a transaction can have at most {MAX_CURSORS} open cursors");
            return Err(Code::LIMIT_EXCEEDED.error(message));
        }
        let Output { columns, rows, .. } = self.read(query, parameters).await?;
        let rest = Arc::new(Mutex::new(Rest { computed: None, later: rows.fuse() }));
        let cursor = Cursor { columns, array_columns: query.array_columns.clone(), rest };
        self.transaction.cursors.insert(name.into(), cursor);
        Ok(())
    }

    pub fn cursor(&self, name: &str) -> Result<&Cursor> {
        self.transaction.cursors.get(name).ok_or_else(|| no_such_cursor(name))
    }

    pub(super) fn fetch(&self, name: &str, count: usize) -> Result<Output> {
        let Cursor { columns, rest, .. } = self.cursor(name)?;
        let rows = stream::try_unfold((rest.clone(), count), |(rest, wanted)| async move {
            let batch = rest.lock().await.take(wanted).await?;
            Ok(batch.map(|batch| (batch.num_rows(), batch)).map(|it| (it.1, (rest, wanted - it.0))))
        });
        Ok(Output { columns: columns.clone(), rows: rows.boxed(), tag: Some("FETCH") })
    }

    /// Closes one cursor, or all.
    pub(super) fn close(&mut self, name: Option<&str>) -> Result<()> {
        let cursors = &mut self.transaction.cursors;
        match name {
            Some(name) => _ = cursors.remove(name).ok_or_else(|| no_such_cursor(name))?,
            None => cursors.clear(),
        }
        Ok(())
    }
}

fn no_such_cursor(name: &str) -> Error {
    Code(*b"34000").error(format!("cursor {} does not exist", excerpt(name)))
}
