//! Turning a held share into files. A thread encodes the next while the last is on its way.
//!
//! The files of keyed tables and of view state end at keys that their hashes choose. So a change
//! leaves the other files the same byte for byte, and the command need not write those again.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::row::{RowConverter, SortField};
use tidemark_base::{ArrangementId, Code, Error, RelationId, Result, env, stable_hash};
use tidemark_catalog::{Catalog, Kind, Relation};
use tidemark_dataflow::{Read, transplant};
use tidemark_sql::batch::size_bytes;
use tidemark_state::{KeyRange, Next, StateRead};
use tidemark_storage::{Filter, IDENTITY_COLUMNS, NamesThrough, Piece, working_bytes};
use tokio::sync::mpsc;

use super::files::{self, Encoder, Measure, StateRows};
use super::holding::{Held, Source};
use super::{File, NextFile, Share, Stretch, stretches};
use crate::Backups;
use tidemark_node::corrections::Bequest;
use tidemark_node::cutoff::{Cutoff, read_unexpired};

/// A file is closed at this size, or at a smaller one on a node with little memory.
const MAX_FILE_BYTES: usize = 16 << 20;
const FILES_PER_BUDGET: usize = 16;
/// One is being encoded, one waits, and one is being sent.
const FILES_IN_MEMORY: usize = 3;
/// Each column has its own pages and compressors, for reading and for writing.
const COLUMN_BYTES: usize = 128 << 10;
/// On average, a keyed table's rows are encoded so many at a time, and a file ends after so many.
const KEYED_BATCH_ROWS: u64 = 1 << 11;
const KEYED_FILE_ROWS: u64 = 1 << 16;
/// The same for a file of view state, which also ends with an arrangement of more entries than this.
const STATE_FILE_ENTRIES: u64 = 1 << 15;
const SMALL_ARRANGEMENT_ENTRIES: usize = 1 << 10;

/// A share that is being read. Its thread ends when this is dropped.
pub(crate) struct Dump {
    next: u32,
    /// `None` ends them, so that a thread that dies cannot pass for one that has finished.
    files: mpsc::Receiver<Result<Option<File>>>,
}

/// A share's rows, apart from the hold, so that a thread that waits cannot keep the hold alive.
enum Rows {
    Stream(Arc<Relation>, Vec<Piece>, Bounds),
    /// With the columns of its key.
    Keyed(Read, Arc<dyn StateRead>, Vec<usize>),
    State(Arc<dyn StateRead>, Vec<ArrangementId>),
    Names(NamesThrough, Box<Catalog>),
    Remains(Arc<Bequest>),
}

/// Which of a stream's stored rows are in a share.
struct Bounds {
    outside: Vec<Cutoff>,
    /// Present for a tier.
    within: Option<Cutoff>,
}

impl Bounds {
    fn of(held: &Held, stream: &Relation, share: Share) -> Self {
        let (mut outside, mut within) = (tiers_of(&held.catalog, stream), None);
        if let Share::Tier(.., tier) = share {
            outside.truncate(tier as usize + 1);
            within = outside.pop();
        }
        outside.extend(Cutoff::of_unheld(stream, held.pinned_at));
        Self { outside, within }
    }
}

/// For each tier of a backup's catalog, the rows of a stream that are in it or in an earlier one.
pub(crate) fn tiers_of(catalog: &Catalog, stream: &Relation) -> Vec<Cutoff> {
    let tiers = catalog.tiers().into_iter().filter(|_| stream.hold.is_some());
    tiers.filter_map(|tier| Cutoff::of_omission(stream, &tier)).collect()
}

impl Backups {
    pub(crate) async fn next_file(self: Arc<Self>, asked: NextFile) -> Result<Option<File>> {
        let (held, NextFile { share, number, unchanged, .. }) =
            (self.holds.renew(asked.backup)?, asked);
        let open = held.dumps.lock().remove(&share).filter(|dump| dump.next == number);
        let mut dump = match open {
            Some(dump) => dump,
            None if number == 0 => self.start_dump(&held, share, unchanged).await?,
            None => return Err(Code::RETRY.error("a file was asked for out of turn")),
        };
        let stopped = || Err(Error::internal("a backup's reader stopped"));
        let file = dump.files.recv().await.unwrap_or_else(stopped);
        let file =
            self.node.replicas.watch_life(share.group(), &held.lives[&share.group()], file)?;
        if file.is_some() {
            held.dumps.lock().insert(share, Dump { next: number + 1, ..dump });
        }
        Ok(file)
    }

    async fn start_dump(&self, held: &Held, share: Share, unchanged: Vec<Stretch>) -> Result<Dump> {
        let (rows, budget) = (self.rows_of(held, share)?, &self.node.budgets.queries);
        let file_bytes = MAX_FILE_BYTES.min(budget.limit_bytes() / FILES_PER_BUDGET);
        let table = match held.sources[&share] {
            Source::Stream(id, _) | Source::Keyed(id, _) => Some(held.catalog.get(id)?.clone()),
            _ => None,
        };
        let columns = table.as_ref().map_or(0, |it| it.columns.len());
        let bytes = file_bytes * FILES_IN_MEMORY + columns * COLUMN_BYTES;
        let memory = budget.reserve(bytes.min(budget.limit_bytes() * 3 / 4)).await?;
        let (sender, files) = mpsc::channel(1);
        tokio::task::spawn_blocking(move || {
            let unwanted = |_| Code::CANCELED.error("the backup has gone");
            let send = |file| sender.blocking_send(Ok(Some(file))).map_err(unwanted);
            let outcome = env::contain(|| {
                let mut encoder = Encoder::new(file_bytes, rows.measure(), &send);
                encoder.table = table;
                rows.read(&unchanged, &mut encoder)?;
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
            Source::Stream(id, pieces) => {
                Rows::Stream(table(id)?.clone(), pieces, Bounds::of(held, table(id)?, share))
            }
            Source::Keyed(id, state) => {
                let columns: Vec<_> = (0..table(id)?.columns.len()).collect();
                let read = held.plan.read(id, &columns, &[], held.partitions, held.pinned_at)?;
                let Kind::Keyed { primary_key, .. } = &table(id)?.kind else {
                    return Err(Error::internal("a keyed share is of another table"));
                };
                Rows::Keyed(read, state, primary_key.clone())
            }
            Source::State(state, arrangements) => Rows::State(state, arrangements),
            Source::Remains(bequest) => Rows::Remains(bequest),
            Source::Names(names) => Rows::Names(names, held.catalog.clone().into()),
        })
    }
}

impl Rows {
    /// An epoch keeps each restored row of a keyed table, and a narrow one takes many times its size.
    fn measure(&self) -> Measure {
        if matches!(self, Self::Keyed(..)) { working_bytes } else { size_bytes }
    }

    fn read(&self, unchanged: &[Stretch], files: &mut Encoder) -> Result<()> {
        match self {
            Self::Stream(stream, pieces, bounds) => {
                for (stretch, own) in stretches::outside(unchanged, pieces) {
                    // A hold spreads a stretch's rows over several shares.
                    files.stretch = stretch.filter(|_| stream.hold.is_none());
                    read_stream(stream, &own, bounds, files)?;
                    files.finish()?;
                }
                Ok(())
            }
            Self::Keyed(read, state, key) => {
                let (mut open, mut outcome) = (Vec::new(), Ok(()));
                read.rows(&**state, &mut |rows| {
                    outcome = push_keyed(&mut open, (&rows, key), files);
                    outcome.is_ok()
                })?;
                outcome.and_then(|()| push_joined(&mut open, files))
            }
            Self::State(state, arrangements) => read_state(&**state, arrangements, files),
            Self::Remains(bequest) => {
                let mut rows = StateRows::default();
                for (arrangement, key, value) in bequest.entries()? {
                    push_state(&mut rows, (arrangement, &key, &value), files)?;
                }
                files.push(&rows.take()?)
            }
            Self::Names(names, catalog) => {
                super::names::read(names, catalog, &mut |rows| files.push(&rows))
            }
        }
    }
}

fn read_stream(
    stream: &Relation,
    pieces: &[Piece],
    bounds: &Bounds,
    files: &mut Encoder,
) -> Result<()> {
    if bounds.within.is_none() && bounds.outside.len() <= 1 {
        let mut batches =
            pieces.iter().flat_map(|piece| read_unexpired(piece, stream, bounds.outside.first()));
        return batches.try_for_each(|rows| files.push(&rows?));
    }
    let (width, all) = (stream.columns.len(), Filter::default());
    let columns = Vec::from_iter(0..width + IDENTITY_COLUMNS);
    for rows in pieces.iter().flat_map(|piece| piece.read(stream, &columns, &all)) {
        let rows = rows?;
        let covered =
            |by: &Cutoff| by.covered(rows.column(by.expiry.column), &rows.columns()[width..]);
        let every = || Ok(BooleanBuffer::new_set(rows.num_rows()));
        let mut wanted = bounds.within.as_ref().map_or_else(every, covered)?;
        for cutoff in &bounds.outside {
            wanted = &wanted & &!&covered(cutoff)?;
        }
        let values = rows.project(&columns[..width]).map_err(Error::internal)?;
        files.push(&filter_record_batch(&values, &wanted.into()).map_err(Error::internal)?)?;
    }
    Ok(())
}

fn push_state(
    rows: &mut StateRows,
    entry: (ArrangementId, &[u8], &[u8]),
    files: &mut Encoder,
) -> Result<()> {
    transplant::cut(entry, |arrangement, key, value| {
        match rows.push(arrangement, key, value) >= files::BATCH_BYTES {
            true => files.push(&rows.take()?),
            false => Ok(()),
        }
    })
}

fn read_state(state: &dyn StateRead, all: &[ArrangementId], files: &mut Encoder) -> Result<()> {
    let end_file = |rows: &mut StateRows, files: &mut Encoder| {
        files.push(&rows.take()?)?;
        files.finish()
    };
    let (mut rows, mut outcome) = (StateRows::default(), Ok(()));
    for &arrangement in all {
        let mut entries = 0;
        state.scan(arrangement, &[KeyRange::all()], &mut |_, key, value| {
            entries += 1;
            outcome = push_state(&mut rows, (arrangement, key, value), files);
            if outcome.is_ok() && stable_hash(key).is_multiple_of(STATE_FILE_ENTRIES) {
                outcome = end_file(&mut rows, files);
            }
            if outcome.is_ok() { Next::Continue } else { Next::Stop }
        })?;
        outcome.clone()?;
        if entries > SMALL_ARRANGEMENT_ENTRIES {
            end_file(&mut rows, files)?;
        }
    }
    files.push(&rows.take()?)
}

/// The bytes of a file depend on how its rows come in batches, so hashes choose those too.
fn push_keyed(
    open: &mut Vec<RecordBatch>,
    (rows, key): (&RecordBatch, &[usize]),
    files: &mut Encoder,
) -> Result<()> {
    let columns: Vec<_> = key.iter().map(|&index| rows.column(index).clone()).collect();
    let fields = columns.iter().map(|it| SortField::new(it.data_type().clone())).collect();
    let keys = RowConverter::new(fields).and_then(|it| it.convert_columns(&columns));
    let mut start = 0;
    for (end, key) in (1..).zip(&keys.map_err(Error::internal)?) {
        let hash = stable_hash(key.as_ref());
        if hash.is_multiple_of(KEYED_BATCH_ROWS) {
            open.push(rows.slice(start, end - start));
            start = end;
            push_joined(open, files)?;
        }
        if hash.is_multiple_of(KEYED_FILE_ROWS) {
            files.finish()?;
        }
    }
    open.push(rows.slice(start, rows.num_rows() - start));
    match open.iter().map(size_bytes).sum::<usize>() > files::GROUP_BYTES {
        true => push_joined(open, files),
        false => Ok(()),
    }
}

fn push_joined(open: &mut Vec<RecordBatch>, files: &mut Encoder) -> Result<()> {
    let Some(schema) = open.first().map(RecordBatch::schema) else { return Ok(()) };
    files.push(&concat_batches(&schema, &std::mem::take(open)).map_err(Error::internal)?)
}
