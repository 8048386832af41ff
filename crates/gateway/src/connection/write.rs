//! Gathering a transaction's rows, and saving them as one write.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use tidemark_base::{Code, Error, RelationId, Reservation, Result, WriteAt, env};
use tidemark_catalog::access::Privilege;
use tidemark_catalog::{Op, Relation};
use tidemark_node::{Deletions, Snapshot};
use tidemark_query::Action;
use tidemark_storage::{IDENTITY_COLUMNS, WriteBuilder};
use tokio::time::Instant;

use super::plan::Running;
use super::{Block, Connection, Prepared, Reply, WARNING, offload};
use crate::copy::Decoder;

/// More than this is decoded and encoded off the threads that serve sockets.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// How long an UPDATE or DELETE that is a whole transaction is tried again once it has its turn.
const CONFLICT_PATIENCE: Duration = Duration::from_secs(30);
const MAX_CONFLICT_PAUSE: Duration = Duration::from_millis(200);

/// A transaction's rows, encoded.
pub struct Unsaved {
    builder: WriteBuilder,
    /// Each table, and whether it is keyed.
    tables: BTreeMap<RelationId, bool>,
    deletions: Deletions,
    memory: Reservation,
}

impl Unsaved {
    pub fn has_rows_of(&self, table: RelationId) -> bool {
        self.tables.contains_key(&table)
    }

    fn push(mut self, table: &Relation, op: Op, rows: &RecordBatch) -> Result<Self> {
        self.builder.push(table, op, rows)?;
        self.tables.insert(table.id, !table.is_stream());
        self.memory.try_grow(self.builder.memory_bytes().saturating_sub(self.memory.bytes()))?;
        Ok(self)
    }
}

/// The size of a batch's own rows, whatever buffers they share with others.
pub fn size_bytes(rows: &RecordBatch) -> usize {
    let bytes = |array: &ArrayRef| match array.data_type().primitive_width() {
        Some(width) => width * array.len(),
        None => array.to_data().get_slice_memory_size().unwrap_or(0),
    };
    rows.columns().iter().map(bytes).sum()
}

impl Connection {
    /// Begins a statement that brings its own rows for a table.
    pub async fn table_to_write(&mut self, name: &str) -> Result<Arc<Relation>> {
        self.note_write(true);
        self.begin_write()?;
        let table = match self.shared.node.known_catalog().find(name) {
            Ok(table) if !table.is_view() => table.clone(),
            _ => self.shared.node.catalog().await?.find(name)?.clone(),
        };
        if table.is_view() {
            return Err(Code::WRONG_OBJECT_TYPE
                .error(format!("cannot copy to materialized view \"{name}\"")));
        }
        self.authorize_write(&table, Privilege::Insert).await?;
        Ok(table)
    }

    /// Adds the whole rows that a COPY has been fed to the transaction, and counts them.
    pub async fn ingest(
        &mut self,
        mut decoder: Box<Decoder>,
        is_last: bool,
    ) -> Result<(Box<Decoder>, u64)> {
        let is_small = decoder.pending_bytes() <= MAX_INLINE_BYTES;
        let decode = move || Ok((decoder.decode(is_last), decoder));
        let (rows, mut decoder) = if is_small { decode() } else { offload(decode).await }?;
        self.notices.extend(decoder.take_warning().map(|warning| WARNING.error(warning)));
        let count = self.push(decoder.table(), Op::Insert, rows?).await?;
        Ok((decoder, count))
    }

    /// Adds rows that have exactly the table's columns to the transaction, and counts them.
    pub async fn push(&mut self, table: &Arc<Relation>, op: Op, rows: RecordBatch) -> Result<u64> {
        let count = rows.num_rows() as u64;
        if count > 0 {
            let is_small = size_bytes(&rows) <= MAX_INLINE_BYTES;
            let (unsaved, table) = (self.take_unsaved(), table.clone());
            let push = move || unsaved.push(&table, op, &rows);
            self.transaction.unsaved = Some(if is_small { push() } else { offload(push).await }?);
        }
        Ok(count)
    }

    /// Runs an INSERT, UPDATE or DELETE. If it is its whole transaction, it is saved here, where it
    /// can be run again.
    pub(super) async fn write(
        &mut self,
        prepared: &Prepared,
        parameters: Vec<ScalarValue>,
        is_last: bool,
    ) -> Result<Reply> {
        if !is_last || self.block() != Block::None || self.transaction.has_begun {
            return self.gather(prepared, parameters).await.map(|(reply, _)| reply);
        }
        let (mut deadline, mut pause) = (None, Duration::from_millis(2));
        loop {
            let (reply, is_guarded) = self.gather(prepared, parameters.clone()).await?;
            if self.contention.has_turn() {
                deadline.get_or_insert(Instant::now() + CONFLICT_PATIENCE);
            }
            let is_patient = || deadline.is_none_or(|deadline| Instant::now() < deadline);
            match self.save().await {
                Err(error) if error.code == Code::RETRY && is_guarded && is_patient() => {}
                saved => return saved.map(|()| reply),
            }
            self.shared.metrics.conflict_retries.add(1);
            self.transaction.held = None;
            // Writers that met once would meet again if they all came back together.
            tokio::time::sleep(pause.mul_f64(env::random() as f64 / u64::MAX as f64)).await;
            pause = MAX_CONFLICT_PAUSE.min(pause * 2);
        }
    }

    /// Adds a statement's rows to the transaction, and says whether they are guarded.
    async fn gather(
        &mut self,
        prepared: &Prepared,
        parameters: Vec<ScalarValue>,
    ) -> Result<(Reply, bool)> {
        self.begin_write()?;
        let _turn = match prepared.table_to_correct() {
            Some(table) => self.contention.await_turn(&self.shared.node, table).await,
            None => None,
        };
        let Running { plan, snapshot, mut rows } = self.start(prepared, parameters).await?;
        let (tag, table, op) = match (&plan.action, snapshot.as_ref().map(|it| it.epoch)) {
            (Action::Insert(table), _) => ("INSERT 0", table, Op::Insert),
            (Action::Update(table), Some(read_at)) => ("UPDATE", table, Op::Replace { read_at }),
            (Action::Delete(table), Some(read_at)) => ("DELETE", table, Op::Delete { read_at }),
            _ => return Err(Error::internal("a write was planned as a read")),
        };
        let mut count = 0;
        while let Some(batch) = rows.try_next().await? {
            count += match snapshot.as_ref().filter(|_| op != Op::Insert && table.is_stream()) {
                Some(snapshot) => self.correct(table, snapshot, batch).await?,
                None => self.push(table, op, batch).await?,
            };
        }
        Ok((Reply::Wrote(tag, count), op != Op::Insert))
    }

    /// Deletes a stream's rows, given their columns and identities. Any further columns are the
    /// rows that take their place.
    async fn correct(
        &mut self,
        stream: &Arc<Relation>,
        snapshot: &Arc<Snapshot>,
        rows: RecordBatch,
    ) -> Result<u64> {
        let width = stream.columns.len();
        let columns = |range: std::ops::Range<usize>| {
            rows.project(&range.collect::<Vec<_>>()).map_err(Error::internal)
        };
        let mut unsaved = self.take_unsaved();
        unsaved.deletions.add(snapshot, stream, rows.columns())?;
        self.transaction.unsaved = Some(unsaved);
        if rows.num_columns() > width + IDENTITY_COLUMNS {
            self.push(stream, Op::Insert, columns(width + IDENTITY_COLUMNS..rows.num_columns())?)
                .await?;
        }
        self.push(stream, Op::Delete { read_at: snapshot.epoch }, columns(0..width)?).await
    }

    /// Makes the transaction one that has a write to save, even if no rows follow: its name counts.
    fn begin_write(&mut self) -> Result<()> {
        self.transaction.check_writable()?;
        self.transaction.has_begun = true;
        self.transaction.unsaved = Some(self.take_unsaved());
        Ok(())
    }

    fn take_unsaved(&mut self) -> Unsaved {
        self.transaction.unsaved.take().unwrap_or_else(|| Unsaved {
            builder: WriteBuilder::new(),
            tables: BTreeMap::new(),
            deletions: Deletions::default(),
            memory: self.shared.node.write_budget().charge(0),
        })
    }

    pub(super) async fn save(&mut self) -> Result<()> {
        let Some(Unsaved { builder, tables, deletions, mut memory }) =
            self.transaction.unsaved.take()
        else {
            return Ok(());
        };
        self.authorize_commit().await?;
        let (rows, name) = (builder.rows(), self.write_name());
        if rows == 0 && name.is_none() {
            self.contention.conclude(false);
            return Ok(());
        }
        let (write, node) = (builder.finish(), &self.shared.node);
        // A correction is kept while a copy of it is sent, because it may have to be sent again.
        memory.try_grow(if deletions.is_empty() { 0 } else { write.encoded_bytes() })?;
        let (is_guarded, _turn) = (write.is_guarded(), self.contention.keep_turn());
        // Plain writes never conflict, but could keep an UPDATE of their keys from ever succeeding.
        for (table, _) in tables.into_iter().filter(|(_, is_keyed)| *is_keyed && !is_guarded) {
            self.contention.await_turn(node, table).await;
        }
        self.awaits_outcome = true;
        let outcome = match deletions.is_empty() {
            true => node.save(write, name, &self.producer).await,
            false => node.save_correction(write, deletions, name, &self.producer).await,
        };
        self.awaits_outcome = false;
        self.contention
            .conclude(is_guarded && outcome.as_ref().is_err_and(|e| e.code == Code::RETRY));
        let at @ WriteAt { region, position } = outcome?;
        let newest = self.unread_writes.entry(region).or_default();
        *newest = position.max(*newest);
        self.last_write = Some(at);
        self.shared.metrics.writes.add(1);
        self.shared.metrics.rows_written.add(rows);
        Ok(())
    }
}
