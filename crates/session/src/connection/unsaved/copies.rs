//! A copy of the spooled rows of new temporary streams, in a file, so that their transaction can read them.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::RecordBatch;
use tidemark_base::{RelationId, Reservation, Result, stable_hash};
use tidemark_catalog::Relation;
use tidemark_catalog::names::node_of_temporary;
use tidemark_query::OwnRows;

use crate::Sessions;
use crate::connection::draft::is_provisional;
use crate::connection::parking::{check_piece, decode, encode};

/// Unsynced pages would count as memory.
const SYNC_EVERY_BYTES: usize = 16 << 20;

pub struct Copies {
    dir: PathBuf,
    file: Option<Arc<File>>,
    /// The file's length.
    room: Reservation,
    pieces: Vec<Piece>,
    /// The transaction goes on without its copies, as it may never read them.
    has_failed: bool,
}

#[derive(Clone, Copy)]
struct Piece {
    table: RelationId,
    rows: usize,
    start: u64,
    bytes: usize,
    hash: u64,
}

fn is_copied(table: &Relation) -> bool {
    let schema = table.name.split_once('.').map(|(schema, _)| schema);
    is_provisional(table.id) && table.is_stream() && schema.and_then(node_of_temporary).is_some()
}

impl Copies {
    pub fn new(shared: &Sessions) -> Self {
        let (dir, room) = (shared.node.scratch_dir().into(), shared.parking.disk.charge(0));
        Self { dir, file: None, room, pieces: Vec::new(), has_failed: false }
    }

    pub fn push(&mut self, table: &Relation, rows: &RecordBatch) {
        if is_copied(table)
            && !self.has_failed
            && let Err(error) = self.append(table.id, rows)
        {
            tracing::warn!(%error, "a temporary table's rows cannot be kept for reading");
            (self.file, self.pieces, self.has_failed) = (None, Vec::new(), true);
            self.room.resize(0);
        }
    }

    fn append(&mut self, table: RelationId, rows: &RecordBatch) -> Result<()> {
        let (piece, start) = (encode(rows)?, self.room.bytes());
        self.room.try_grow(piece.len())?;
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.dir)?.into()),
        };
        file.write_all_at(&piece, start as u64)?;
        if start / SYNC_EVERY_BYTES < self.room.bytes() / SYNC_EVERY_BYTES {
            file.sync_data()?;
        }
        let (rows, start, bytes) = (rows.num_rows(), start as u64, piece.len());
        self.pieces.push(Piece { table, rows, start, bytes, hash: stable_hash(&piece) });
        Ok(())
    }

    pub fn mark(&self) -> usize {
        self.pieces.len()
    }

    pub fn rewind(&mut self, mark: usize) {
        self.pieces.truncate(mark);
    }

    /// Adds a spooled table's rows, and says whether it has them.
    pub fn add_to(&self, all: &mut OwnRows, table: &Relation) -> bool {
        let Some(file) = self.file.as_ref().filter(|_| is_copied(table)) else { return false };
        for &Piece { rows, start, bytes, hash, .. } in
            self.pieces.iter().filter(|it| it.table == table.id)
        {
            let file = file.clone();
            all.push(rows, move || {
                let mut piece = vec![0; bytes];
                file.read_exact_at(&mut piece, start)?;
                check_piece(&piece, hash).and_then(|()| decode(&piece))
            });
        }
        true
    }
}
