//! Reading views and keyed tables. State is read through a callback, so that takes a thread.
//!
//! Any number of cheap queries may run. So one of them has a thread either as one of a few that wait
//! for nothing, or with memory [reserved](crate::workspace) for it and its batches. It waits for that
//! memory without a thread, unless it is in the middle of a partition's rows.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_base::{ArrangementId, Code, Error, GroupId, PartitionId, Result, Stop, env};
use tidemark_dataflow::Read;
use tidemark_sql::batch::size_bytes;
use tidemark_state::{KeyRange, Next, Search, StateRead, Visit};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::Rows;
use crate::run::{Context, failure_of, task_failed};
use crate::workspace::{FULL_BATCH_BYTES, HELD_BATCHES, SMALL_BATCH_BYTES, batch_bytes};

/// How far a read runs ahead of its consumer.
const READ_AHEAD_BATCHES: usize = 2;
/// A read makes a batch of at most so many entries.
const BATCH_ENTRIES: usize = 4096;
/// About what a thread takes with its cursors open.
const THREAD_BYTES: usize = 320 << 10;
/// What is reserved for batches of this size also pays for a thread.
const LEAST_BATCH_BYTES: usize = SMALL_BATCH_BYTES + 1;

/// The rows of some partitions of a view or keyed table.
pub(crate) fn read_state(context: Arc<Context>, read: Arc<Read>, partitions: Vec<u32>) -> Rows {
    let opened = async move {
        let (node, mut states) = (&context.engine.node, VecDeque::new());
        node.note_read(context.snapshot()?, &read, partitions.iter().copied().map(PartitionId));
        for partition in partitions.into_iter().map(PartitionId) {
            states.push_back((GroupId::State(partition), context.state_of(partition).await?));
        }
        let (sender, mut receiver) = mpsc::channel(READ_AHEAD_BATCHES);
        // The queue of the other lanes bounds their reads.
        let admitted_bytes = if context.lane().turns.is_some() { usize::MAX } else { 0 };
        let progress = Progress { admitted_bytes, ..Progress::default() }.into();
        let reader = Reader { context: context.clone(), read, states, sender, progress };
        let reading = context.lane().spawn(reader.finish(Stop::current().unwrap_or_default()));
        let batches = stream::poll_fn(move |task| receiver.poll_recv(task)).map(Ok);
        Ok::<_, Error>(batches.chain(failure_of(reading)))
    };
    stream::once(opened).try_flatten().boxed()
}

struct Reader {
    context: Arc<Context>,
    read: Arc<Read>,
    /// The partitions that it has yet to finish.
    states: VecDeque<(GroupId, Arc<dyn StateRead>)>,
    sender: mpsc::Sender<RecordBatch>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The size of batch for which memory is reserved.
    admitted_bytes: usize,
    /// The size for which it must wait, before it begins its partition again.
    wanted_bytes: Option<usize>,
    /// Whether it has given rows of that partition, and so cannot.
    has_sent: bool,
    /// Its place among the reads that have no reservation.
    place: Option<OwnedSemaphorePermit>,
}

impl Reader {
    async fn finish(mut self, stop: Stop) -> Result<()> {
        let context = self.context.clone();
        while !self.states.is_empty() && self.sender.reserve().await.is_ok() {
            let progress = self.progress.get_mut();
            if let Some(bytes) = progress.wanted_bytes.take() {
                context.workspace.admit(bytes, progress.admitted_bytes * HELD_BATCHES).await?;
                progress.admitted_bytes = bytes;
            }
            if progress.admitted_bytes == 0 {
                progress.place = context.engine.workspaces.place_to_read().await;
            }
            let stop = stop.clone();
            let reading = context.lane().threads.spawn_blocking(move || {
                let outcome = stop.during(|| self.read_on());
                self.progress.get_mut().place = None;
                outcome.map(|()| self)
            });
            self = reading.await.map_err(task_failed)??;
        }
        Ok(())
    }

    /// Reads partitions until it has to wait.
    fn read_on(&mut self) -> Result<()> {
        while let Some((group, state)) = self.states.front().filter(|_| !self.sender.is_closed()) {
            let progress = self.progress.get_mut();
            if progress.admitted_bytes == 0 && self.sender.capacity() == 0 {
                break;
            }
            progress.has_sent = false;
            let mut sent = Ok(true);
            let outcome = env::contain(|| {
                self.read.rows(&Admitting { state: &**state, reader: self }, &mut |batch| {
                    sent = self.send(batch);
                    sent == Ok(true)
                })
            });
            if self.progress.get_mut().wanted_bytes.is_some() {
                break;
            }
            sent?;
            outcome.map_err(|error| self.context.replica_failed(*group, error))?;
            self.states.pop_front();
        }
        Ok(())
    }

    /// Whether more rows are wanted.
    fn send(&self, batch: RecordBatch) -> Result<bool> {
        let bytes = size_bytes(&batch);
        if bytes > SMALL_BATCH_BYTES || self.sender.capacity() == 0 {
            self.admit(bytes, bytes)?;
        }
        let mut progress = self.progress.lock();
        if progress.wanted_bytes.is_some() {
            return Ok(false);
        }
        progress.has_sent = true;
        Ok(self.sender.blocking_send(batch).is_ok())
    }

    /// Reserves for batches of this size, with `held_bytes` of one in hand.
    fn admit(&self, bytes: usize, held_bytes: usize) -> Result<()> {
        let (bytes, mut progress) = (bytes.max(LEAST_BATCH_BYTES), self.progress.lock());
        if bytes <= progress.admitted_bytes {
            return Ok(());
        }
        let workspace = &self.context.workspace;
        if !workspace.try_admit(bytes) {
            if !progress.has_sent {
                progress.wanted_bytes = Some(bytes);
                return Err(Code::OUT_OF_MEMORY.error("the read must wait for memory"));
            }
            progress.place = None;
            let held_bytes = THREAD_BYTES + held_bytes + progress.admitted_bytes * HELD_BATCHES;
            self.context.lane().threads.block_on(async {
                tokio::select! {
                    admitted = workspace.admit(bytes, held_bytes) => admitted,
                    () = self.sender.closed() => Err(Code::CANCELED.error("the query has ended")),
                }
            })?;
        }
        (progress.admitted_bytes, progress.place) = (bytes, None);
        Ok(())
    }
}

/// View state whose scans reserve for each batch while it is still small, and again as it grows.
struct Admitting<'a> {
    state: &'a dyn StateRead,
    reader: &'a Reader,
}

impl StateRead for Admitting<'_> {
    fn get_many(
        &self,
        arrangement: ArrangementId,
        keys: &[&[u8]],
        found: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        self.state.get_many(arrangement, keys, found)
    }

    fn scan(&self, id: ArrangementId, ranges: &[KeyRange], visit: &mut Visit) -> Result<()> {
        self.search(id, ranges, Search::default(), visit)
    }

    fn search(
        &self,
        id: ArrangementId,
        ranges: &[KeyRange],
        search: Search,
        visit: &mut Visit,
    ) -> Result<()> {
        let (mut rows, mut bytes, mut room_bytes, mut admitted) = (0, 0, SMALL_BATCH_BYTES, Ok(()));
        self.state.search(id, ranges, search, &mut |range, key, value| {
            if rows == BATCH_ENTRIES || bytes >= FULL_BATCH_BYTES {
                (rows, bytes) = (0, 0);
            }
            (rows, bytes) = (rows + 1, bytes + key.len() + value.len());
            if bytes > room_bytes {
                let expected_bytes = batch_bytes(rows, bytes, BATCH_ENTRIES).max(bytes);
                (room_bytes, admitted) =
                    (2 * expected_bytes, self.reader.admit(expected_bytes, bytes));
                if admitted.is_err() {
                    return Next::Stop;
                }
            }
            visit(range, key, value)
        })?;
        admitted
    }

    fn stored_bytes(&self, arrangements: Range<ArrangementId>) -> u64 {
        self.state.stored_bytes(arrangements)
    }

    fn arrangements(&self) -> Result<Vec<ArrangementId>> {
        self.state.arrangements()
    }
}
