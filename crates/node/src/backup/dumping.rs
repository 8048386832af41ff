//! Turning a held share into files. A thread encodes the next while the last is on its way.

use std::sync::Arc;

use arrow::array::RecordBatch;
use tidemark_base::{ArrangementId, Code, Error, RelationId, Result, Timestamp, env};
use tidemark_catalog::{Catalog, Relation};
use tidemark_dataflow::Read;
use tidemark_state::{KeyRange, Next, StateRead};
use tidemark_storage::{NamesThrough, Piece};
use tokio::sync::mpsc;

use super::files::{self, Encoder, StateRows};
use super::holding::{Held, Source};
use super::{File, NextFile, Share};
use crate::Node;
use crate::cutoff::{Cutoff, read_unexpired};

/// A file is closed at this size, or at a smaller one on a node with little memory.
const MAX_FILE_BYTES: usize = 16 << 20;
const FILES_PER_BUDGET: usize = 16;
/// One is being encoded, one waits, and one is being sent.
const FILES_IN_MEMORY: usize = 3;

/// A share that is being read. Its thread ends when this is dropped.
pub(super) struct Dump {
    next: u32,
    /// `None` ends them, so that a thread that dies cannot pass for one that has finished.
    files: mpsc::Receiver<Result<Option<File>>>,
}

/// A share's rows, apart from the hold, so that a thread that waits cannot keep the hold alive.
enum Rows {
    Stream(Arc<Relation>, Vec<Piece>, Timestamp),
    Keyed(Read, Arc<dyn StateRead>),
    State(Arc<dyn StateRead>, Vec<ArrangementId>),
    Names(NamesThrough, Box<Catalog>),
}

type Emit<'a> = dyn FnMut(RecordBatch) -> Result<()> + 'a;

impl Node {
    pub(super) async fn next_file(self: Arc<Self>, asked: NextFile) -> Result<Option<File>> {
        let (held, NextFile { share, number, .. }) = (self.holds.renew(asked.backup)?, asked);
        let open = held.dumps.lock().remove(&share).filter(|dump| dump.next == number);
        let mut dump = match open {
            Some(dump) => dump,
            None if number == 0 => self.start_dump(&held, share).await?,
            None => return Err(Code::RETRY.error("a file was asked for out of turn")),
        };
        let stopped = || Err(Error::internal("a backup's reader stopped"));
        let file = dump.files.recv().await.unwrap_or_else(stopped);
        let file = self.replicas.watch_for_damage(share.group(), file)?;
        if file.is_some() {
            held.dumps.lock().insert(share, Dump { next: number + 1, ..dump });
        }
        Ok(file)
    }

    async fn start_dump(&self, held: &Held, share: Share) -> Result<Dump> {
        let (rows, budget) = (self.rows_of(held, share)?, &self.budgets.queries);
        let file_bytes = MAX_FILE_BYTES.min(budget.limit_bytes() / FILES_PER_BUDGET);
        let memory = budget.reserve(file_bytes * FILES_IN_MEMORY).await?;
        let (sender, files) = mpsc::channel(1);
        tokio::task::spawn_blocking(move || {
            let unwanted = |_| Code::CANCELED.error("the backup has gone");
            let send = |file| sender.blocking_send(Ok(Some(file))).map_err(unwanted);
            let outcome = env::contain(|| {
                let mut encoder = Encoder::new(file_bytes, send);
                rows.read(&mut |batch| encoder.push(&batch))?;
                encoder.finish()
            });
            drop((rows, memory));
            let _ = sender.blocking_send(outcome.map(|()| None));
        });
        Ok(Dump { next: 0, files })
    }

    fn rows_of(&self, held: &Held, share: Share) -> Result<Rows> {
        let source = held.sources.get(&share).cloned();
        let table = |id: RelationId| held.catalog.get(id);
        Ok(match source.ok_or_else(|| Error::internal("a share is not held here"))? {
            Source::Stream(id, pieces) => Rows::Stream(table(id)?.clone(), pieces, held.pinned_at),
            Source::Keyed(id, state) => {
                let columns: Vec<_> = (0..table(id)?.columns.len()).collect();
                let read = held.plan.read(id, &columns, &[], held.partitions, held.pinned_at)?;
                Rows::Keyed(read, state)
            }
            Source::State(state, arrangements) => Rows::State(state, arrangements),
            Source::Names(names) => Rows::Names(names, held.catalog.clone().into()),
        })
    }
}

impl Rows {
    fn read(&self, emit: &mut Emit) -> Result<()> {
        match self {
            Self::Stream(stream, pieces, now) => read_stream(stream, pieces, *now, emit),
            Self::Keyed(read, state) => {
                let mut outcome = Ok(());
                read.rows(&**state, &mut |rows| {
                    outcome = emit(rows);
                    outcome.is_ok()
                })?;
                outcome
            }
            Self::State(state, arrangements) => read_state(&**state, arrangements, emit),
            Self::Names(names, catalog) => super::names::read(names, catalog, emit),
        }
    }
}

fn read_stream(stream: &Relation, pieces: &[Piece], now: Timestamp, emit: &mut Emit) -> Result<()> {
    let cutoff = Cutoff::at(stream, now);
    let mut batches =
        pieces.iter().flat_map(|piece| read_unexpired(piece, stream, cutoff.as_ref()));
    batches.try_for_each(|rows| emit(rows?))
}

fn read_state(state: &dyn StateRead, all: &[ArrangementId], emit: &mut Emit) -> Result<()> {
    let (mut rows, mut outcome) = (StateRows::default(), Ok(()));
    for &arrangement in all {
        state.scan(arrangement, &[KeyRange::all()], &mut |_, key, value| {
            if rows.push(arrangement, key, value) >= files::BATCH_BYTES {
                outcome = rows.take().and_then(&mut *emit);
            }
            if outcome.is_ok() { Next::Continue } else { Next::Stop }
        })?;
        outcome.clone()?;
    }
    emit(rows.take()?)
}
