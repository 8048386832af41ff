//! Cursors. Each is a query that has started, from which FETCH takes the next rows. It ends with
//! its transaction, with a rollback to an earlier savepoint, or with a FETCH that fails, after which
//! its rows could be incomplete.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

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
use tidemark_sql::value::excerpt;

const MAX_CURSORS: usize = 100;

pub struct Cursor {
    pub columns: Vec<Column>,
    rest: Arc<Mutex<Rest>>,
    /// How many savepoints its transaction had made before it.
    savepoints_made: u64,
    /// How many FETCHes have not given all their rows.
    unfinished: Arc<AtomicUsize>,
}

/// The rows that have not been fetched.
struct Rest {
    computed: Option<RecordBatch>,
    later: Fuse<Rows>,
    /// How many rows came before them.
    position: usize,
    /// Where the last FETCH ends. A client that limits its rows may not read that far.
    claimed: usize,
}

impl Rest {
    fn claim(&mut self, count: usize) -> Range<usize> {
        let start = self.claimed;
        self.claimed = start.saturating_add(count);
        start..self.claimed
    }

    /// The first rows of a range. Those before it are passed over.
    async fn take_of(&mut self, wanted: &Range<usize>) -> Result<Option<RecordBatch>> {
        if self.position > wanted.start && !wanted.is_empty() {
            return Err(Error::unsupported(
                "reading on in a FETCH after a later one of its cursor",
            ));
        }
        while self.position < wanted.start {
            if self.take(wanted.start - self.position).await?.is_none() {
                return Ok(None);
            }
        }
        self.take(wanted.len()).await
    }

    async fn take(&mut self, limit: usize) -> Result<Option<RecordBatch>> {
        if limit > 0 && self.computed.is_none() {
            self.computed = self.later.try_next().await?;
        }
        let Some(batch) = self.computed.take_if(|_| limit > 0) else { return Ok(None) };
        let count = limit.min(batch.num_rows());
        let left = batch.num_rows() - count;
        self.computed = (left > 0).then(|| batch.slice(count, left));
        self.position += count;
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
        let rest = Rest { computed: None, later: rows.fuse(), position: 0, claimed: 0 };
        let cursor = Cursor {
            columns,
            rest: Arc::new(Mutex::new(rest)),
            savepoints_made: self.savepoints_made(),
            unfinished: Arc::default(),
        };
        self.transaction.cursors.insert(name.into(), cursor);
        Ok(())
    }

    pub fn cursor(&self, name: &str) -> Result<&Cursor> {
        self.transaction.cursors.get(name).ok_or_else(|| no_such_cursor(name))
    }

    pub(super) fn fetch(&self, name: &str, count: usize) -> Result<Output> {
        let Cursor { columns, rest, unfinished, .. } = self.cursor(name)?;
        unfinished.fetch_add(1, Relaxed);
        let start = (rest.clone(), unfinished.clone(), None);
        let rows = stream::try_unfold(start, move |(rest, unfinished, wanted)| async move {
            let mut cursor = rest.lock().await;
            let wanted = Option::unwrap_or_else(wanted, || cursor.claim(count));
            let Some(batch) = cursor.take_of(&wanted).await? else {
                unfinished.fetch_sub(1, Relaxed);
                return Ok(None);
            };
            drop(cursor);
            let left = wanted.start + batch.num_rows()..wanted.end;
            Ok(Some((batch, (rest, unfinished, Some(left)))))
        });
        Ok(Output { columns: columns.clone(), rows: rows.boxed(), tag: Some("FETCH") })
    }

    /// Closes the cursors that a rollback to the last savepoint would not bring back.
    pub(super) fn close_undone_cursors(&mut self) {
        let mut cursors = std::mem::take(&mut self.transaction.cursors);
        let is_failed = self.block() == Block::Failed;
        cursors.retain(|_, it| {
            self.precedes_savepoint(it.savepoints_made)
                && !(is_failed && it.unfinished.load(Relaxed) > 0)
        });
        self.transaction.cursors = cursors;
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
