//! Where a transaction's rows wait while its client takes its time.
//!
//! The memory for writes is small, and a client may leave a transaction open for hours. So between
//! two additions its rows are *parked*, and a writer that is short of memory moves those that have
//! been parked for a while to a file. They are read back when their transaction goes on.

use std::fs::File;
use std::io::{Read, Write};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use tidemark_base::{Budget, Code, Error, Reservation, Result, stable_hash};
use tidemark_node::Node;
use tokio::time::{Instant, sleep_until, timeout};

use super::offload;

/// Rows that have been parked for less than this are still being written.
const IDLE_AFTER: Duration = Duration::from_millis(200);
/// For this long rows on disk wait for the memory to come back to.
const RETURN_PATIENCE: Duration = Duration::from_secs(30);
const MAX_SPILLED_BYTES: usize = 16 << 30;

/// The parked rows of all of a node's transactions.
pub struct Parking {
    spots: Mutex<Vec<Weak<Spot>>>,
    pub disk: Budget,
}

/// The bulk of a transaction's rows.
#[derive(Default)]
pub struct Bulk {
    pub encoded: Vec<Vec<u8>>,
    pub batches: Vec<RecordBatch>,
}

pub struct Parked(Arc<Spot>);

struct Spot {
    idle_at: Mutex<Instant>,
    /// What the rows take in memory.
    bytes: usize,
    rows: Mutex<Rows>,
}

enum Rows {
    InMemory(Bulk, Reservation),
    Spilled(Spill),
}

/// A file of pieces: first the encoded ones, and then one for each batch.
struct Spill {
    /// Closed, since there may be as many as connections.
    path: TempPath,
    /// Each one's length and hash.
    pieces: Vec<(usize, u64)>,
    encoded: usize,
    _room: Reservation,
}

impl Parking {
    pub(crate) fn new() -> Self {
        let disk = Budget::new("the rows of idle transactions", MAX_SPILLED_BYTES);
        Self { spots: Mutex::default(), disk }
    }

    pub fn park(&self, rows: Bulk, memory: Reservation) -> Parked {
        let (idle_at, bytes) = ((Instant::now() + IDLE_AFTER).into(), memory.bytes());
        let spot = Arc::new(Spot { idle_at, bytes, rows: Rows::InMemory(rows, memory).into() });
        let mut spots = self.spots.lock();
        if spots.len() == spots.capacity() {
            spots.retain(|spot| spot.strong_count() > 0);
        }
        spots.push(Arc::downgrade(&spot));
        Parked(spot)
    }

    /// Frees memory for `own` and so many more bytes, as far as idle transactions hold it. If its rows
    /// are on disk it also waits a while for busy ones, which soon commit or go to their spools.
    pub async fn make_room(&self, node: &Node, own: Option<&Parked>, more_bytes: usize) {
        let deadline = Instant::now() + RETURN_PATIENCE;
        loop {
            self.spill_idle(node, own, more_bytes).await;
            let Some(Parked(spot)) = own.filter(|it| !it.0.keep_in_memory()) else { return };
            match timeout(IDLE_AFTER, node.write_budget().reserve(spot.bytes)).await {
                Ok(Ok(memory)) => {
                    let spot = spot.clone();
                    // Rows that cannot be read stay where they are, and fail whoever takes them back.
                    _ = offload(move || spot.load(memory)).await;
                    return;
                }
                Err(_) if Instant::now() < deadline => {}
                _ => return,
            }
        }
    }

    async fn spill_idle(&self, node: &Node, own: Option<&Parked>, more_bytes: usize) {
        let budget = node.write_budget();
        let needed = || more_bytes + own.filter(|it| it.0.is_spilled()).map_or(0, |it| it.0.bytes);
        let is_short = || budget.used_bytes() + needed() > budget.limit_bytes();
        if !is_short() {
            return;
        }
        // They are in the order in which they were parked.
        let spots = self.spots.lock().clone();
        for weak in
            spots.iter().filter(|it| own.is_none_or(|own| it.as_ptr() != Arc::as_ptr(&own.0)))
        {
            let Some(spot) = weak.upgrade().filter(|spot| !spot.is_spilled()) else { continue };
            let idle_at = *spot.idle_at.lock();
            drop(spot);
            sleep_until(idle_at).await;
            if !is_short() {
                return;
            }
            let Some(spot) = weak.upgrade() else { continue };
            let (disk, dir) = (self.disk.clone(), node.scratch_dir().to_owned());
            if let Err(error) = offload(move || spot.spill(&disk, &dir)).await {
                return tracing::warn!(%error, "an idle transaction's rows cannot go to disk");
            }
            if !is_short() {
                return;
            }
        }
    }
}

impl Spot {
    fn is_spilled(&self) -> bool {
        // Whoever has the lock is spilling it, or taking it back.
        self.rows.try_lock().is_none_or(|rows| matches!(*rows, Rows::Spilled(_)))
    }

    /// Whether the rows are in memory. If so, they no longer count as idle, however long their writer has waited for room.
    fn keep_in_memory(&self) -> bool {
        let rows = self.rows.try_lock().filter(|rows| matches!(**rows, Rows::InMemory(..)));
        rows.inspect(|_| *self.idle_at.lock() = Instant::now() + IDLE_AFTER).is_some()
    }

    fn load(&self, memory: Reservation) -> Result<()> {
        let mut rows = self.rows.lock();
        if let Rows::Spilled(spill) = &*rows {
            *rows = Rows::InMemory(spill.read()?, memory);
        }
        *self.idle_at.lock() = Instant::now() + IDLE_AFTER;
        Ok(())
    }

    fn spill(&self, disk: &Budget, dir: &std::path::Path) -> Result<()> {
        let mut rows = self.rows.lock();
        let Rows::InMemory(bulk, memory) = &*rows else { return Ok(()) };
        if memory.bytes() == 0 || Instant::now() < *self.idle_at.lock() {
            return Ok(());
        }
        let _room = disk.try_reserve(self.bytes)?;
        let (mut file, mut pieces) = (NamedTempFile::new_in(dir)?, Vec::new());
        let mut put = |piece: &[u8]| {
            pieces.push((piece.len(), stable_hash(piece)));
            file.write_all(piece)
        };
        bulk.encoded.iter().try_for_each(|piece| put(piece))?;
        for batch in &bulk.batches {
            put(&encode(batch)?)?;
        }
        // Its pages would count as memory until the kernel chose to write them.
        file.as_file().sync_data()?;
        let (path, encoded) = (file.into_temp_path(), bulk.encoded.len());
        *rows = Rows::Spilled(Spill { path, pieces, encoded, _room });
        Ok(())
    }
}

impl Parked {
    pub fn is_in_memory(&self) -> bool {
        self.0.keep_in_memory()
    }

    /// Takes the rows back, and adds their memory to `memory`. They stay parked if this fails.
    pub fn take_back(&self, memory: &mut Reservation) -> Result<Bulk> {
        match &mut *self.0.rows.lock() {
            Rows::InMemory(bulk, held) => {
                memory.resize(memory.bytes() + held.bytes());
                held.resize(0);
                Ok(std::mem::take(bulk))
            }
            Rows::Spilled(spill) => {
                memory.try_grow(self.0.bytes)?;
                spill.read().inspect_err(|_| memory.resize(memory.bytes() - self.0.bytes))
            }
        }
    }
}

impl Spill {
    fn read(&self) -> Result<Bulk> {
        let (mut file, mut bulk) = (File::open(&self.path)?, Bulk::default());
        for &(length, hash) in &self.pieces {
            let mut piece = vec![0; length];
            file.read_exact(&mut piece)?;
            check_piece(&piece, hash)?;
            if bulk.encoded.len() < self.encoded {
                bulk.encoded.push(piece);
                continue;
            }
            bulk.batches.push(decode(&piece)?);
        }
        Ok(bulk)
    }
}

pub fn encode(batch: &RecordBatch) -> Result<Vec<u8>> {
    let mut writer =
        StreamWriter::try_new(Vec::new(), batch.schema_ref()).map_err(Error::internal)?;
    writer.write(batch).and_then(|()| writer.into_inner()).map_err(Error::internal)
}

pub fn decode(piece: &[u8]) -> Result<RecordBatch> {
    let batch = StreamReader::try_new(piece, None).map_err(Error::internal)?.next();
    batch.ok_or_else(|| Error::internal("a piece has no batch"))?.map_err(Error::internal)
}

pub fn check_piece(piece: &[u8], hash: u64) -> Result<()> {
    match stable_hash(piece) == hash {
        true => Ok(()),
        false => Err(Code::CORRUPTED.error("the transaction's rows were damaged on disk")),
    }
}
