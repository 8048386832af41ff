//! Gathering a transaction's rows, and saving them as one write.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use tidemark_base::{Code, Error, Result, WriteAt, env};
use tidemark_catalog::access::Privilege;
use tidemark_catalog::{Op, Relation};
use tidemark_node::Snapshot;
use tidemark_query::Action;
use tidemark_sql::batch::size_bytes;
use tidemark_storage::IDENTITY_COLUMNS;
use tokio::time::Instant;

use super::own_rows::is_by_key;
use super::plan::Running;
use super::unsaved::{Target, Unsaved};
use super::{Block, Connection, Prepared, Reply, WARNING, offload};
use crate::copy::Decoder;

/// More than this is decoded and encoded off the threads that serve sockets.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// How long an UPDATE or DELETE that is a whole transaction is tried again once it has its turn.
const CONFLICT_PATIENCE: Duration = Duration::from_secs(30);
const MAX_CONFLICT_PAUSE: Duration = Duration::from_millis(200);

impl Connection {
    /// Begins a statement that brings its own rows for a table.
    pub async fn table_to_write(&mut self, name: &str) -> Result<Arc<Relation>> {
        self.note_write(true);
        self.begin_write()?;
        let draft = &self.transaction.draft;
        let table = match draft.over(self.shared.node.known_catalog()).find(name) {
            Ok(table) if !table.is_view() => table.clone(),
            _ => draft.over(self.shared.node.catalog().await?).find(name)?.clone(),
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
        self.push_to(self.target(table, op), rows).await
    }

    fn target(&self, table: &Arc<Relation>, op: Op) -> Target {
        let is_drafted = self.transaction.draft.touches(table.id);
        Target { table: table.clone(), op, is_drafted, is_by_key: false }
    }

    async fn push_to(&mut self, target: Target, rows: RecordBatch) -> Result<u64> {
        let count = rows.num_rows() as u64;
        if count == 0 {
            return Ok(0);
        }
        if target.op == Op::Insert {
            self.late_rows.count(&target.table, &rows)?;
        }
        let (is_small, mut unsaved) = (size_bytes(&rows) <= MAX_INLINE_BYTES, self.take_unsaved());
        let push = move || Ok((unsaved.push(target, rows), unsaved));
        let (pushed, unsaved) = if is_small { push() } else { offload(push).await }?;
        self.transaction.unsaved = Some(unsaved);
        pushed.map(|()| count)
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
            return self.gather(prepared, parameters, true).await.map(|(reply, _)| reply);
        }
        let (mut deadline, mut pause) = (None, Duration::from_millis(2));
        let late_rows = self.late_rows.clone();
        loop {
            self.late_rows = late_rows.clone();
            let (reply, is_guarded) = self.gather(prepared, parameters.clone(), false).await?;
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
        may_be_followed: bool,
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
        self.transaction.basis.reads.extend(plan.reads.iter().map(|read| read.id));
        self.transaction.basis.is_guarded |= op != Op::Insert;
        let is_by_key = may_be_followed && is_by_key(&prepared.statement, &plan);
        let mut count = 0;
        while let Some(batch) = rows.try_next().await? {
            count += match snapshot.as_ref().filter(|_| op != Op::Insert && table.is_stream()) {
                Some(snapshot) => self.correct(table, snapshot, batch).await?,
                None => self.push_to(Target { is_by_key, ..self.target(table, op) }, batch).await?,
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
        let added = unsaved.deletions.add(snapshot, stream, rows.columns());
        self.transaction.unsaved = Some(unsaved);
        added?;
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
        let new = || Unsaved::new(self.shared.node.write_budget().charge(0));
        self.transaction.unsaved.take().unwrap_or_else(new)
    }

    pub(super) async fn save(&mut self) -> Result<()> {
        if self.has_unsaved_writes() {
            self.authorize_commit().await?;
        }
        let Some(mut unsaved) = self.transaction.unsaved.take() else { return Ok(()) };
        let (write, name) = (unsaved.finish()?, self.write_name());
        // Left set, a name that is saved would drop the next write, whatever brought these rows.
        self.note_write(name.is_some());
        let (rows, Unsaved { tables, deletions, mut memory, .. }) = (write.rows(), unsaved);
        if rows == 0 && name.is_none() {
            self.contention.conclude(false);
            return Ok(());
        }
        let node = &self.shared.node;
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
