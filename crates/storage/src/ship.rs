//! Encoding a large flush once, on the leader, and adopting its segments on the followers.
//!
//! A flush is a function of a stretch of the log, so any replica's segments of `(start, end]` can
//! take the place of those writes in another's tail. Nothing depends on a shipment: a follower
//! keeps its tail and its log until it has the files, and flushes by itself if none comes.
//!
//! A follower that has flushed by itself is out of step, and cannot use the next shipment. It then
//! flushes up to that shipment's end, which puts it in step for the one after.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::machine::Checkpoint;
use tidemark_base::{Code, Position, RelationId, Result, codec};
use tidemark_catalog::Catalog;

use crate::file::OwnedFile;
use crate::guests::{IDENTITY_COLUMNS, host_of};
use crate::policy::MIN_SHIPPED_ROWS;
use crate::region::Region;
use crate::segment::{self, Info, Segment};

/// The segments that hold the writes of `(start, end]`.
pub struct Flush {
    pub start: Position,
    pub end: Position,
    pub(crate) segments: Vec<Arc<Segment>>,
    /// The dropped tables whose rows were left out.
    pub(crate) purged: BTreeSet<RelationId>,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    start: Position,
    /// One for each file, in the same order.
    segments: Vec<Info>,
    purged: BTreeSet<RelationId>,
}

impl Flush {
    pub fn is_worth_shipping(&self) -> bool {
        self.segments.iter().map(|segment| segment.info.rows).sum::<usize>() >= MIN_SHIPPED_ROWS
    }

    /// The files and their description, for [`Region::adopt`].
    pub fn into_shipment(self) -> Checkpoint {
        let Self { start, end, segments, purged } = self;
        let infos = segments.iter().map(|segment| segment.info.clone()).collect();
        Checkpoint {
            position: end,
            manifest: codec::encode(&Manifest { start, segments: infos, purged }),
            files: segments.iter().map(|segment| segment.file.path().to_owned()).collect(),
            hold: Some(Arc::new(segments)),
        }
    }
}

impl Region {
    /// Says whether another replica leads, so that a large flush can be left to it for a while.
    pub fn expect_shipments(&self, are_expected: bool) {
        self.disk.lock().schedule.expects_shipments = are_expected;
    }

    /// Whether another replica's flush of `(start, end]` fits here.
    pub fn can_adopt(&self, start: Position, end: Position) -> bool {
        let tail = &self.contents.lock().tail;
        tail.flushed == start && tail.flushable(end) == end
    }

    /// Flushes up to where another replica's flush has ended, unless this one is past that. Blocks.
    pub fn get_in_step(&self, end: Position, catalog: &Catalog) -> Result<()> {
        let is_behind = self.contents.lock().tail.flushed < end;
        if is_behind { self.flush(end, catalog).map(drop) } else { Ok(()) }
    }

    /// Moves in and checks a shipment's files, and saves a checkpoint. Blocks. After an error
    /// nothing is lost. The error is never `XX001`, because this replica is not the damaged one.
    pub fn adopt(&self, shipment: &Checkpoint, catalog: &Catalog) -> Result<()> {
        let refusal = |why: &dyn std::fmt::Display| {
            Code::RETRY.error(format!("region {} cannot adopt a flush: {why}", self.id))
        };
        let mut disk = self.disk.lock();
        let flush = self.unpack(shipment).map_err(|error| refusal(&error))?;
        if !self.can_adopt(flush.start, flush.end) {
            return Err(refusal(&"it has moved on"));
        }
        // A merge under an older definition of the table would lose columns.
        let is_known = |Info { table, columns, .. }: &Info| {
            let (stream, more) = host_of(*table).map_or((*table, 0), |id| (id, IDENTITY_COLUMNS));
            catalog.get(stream).is_ok_and(|stream| stream.columns.len() + more >= columns.len())
        };
        if !flush.segments.iter().all(|segment| is_known(&segment.info)) {
            return Err(refusal(&"it does not know one of the tables as the leader does"));
        }
        self.install(&mut disk, &flush);
        self.save(&mut disk).map(drop)
    }

    fn unpack(&self, shipment: &Checkpoint) -> Result<Flush> {
        let Manifest { start, segments, purged } = codec::decode(&shipment.manifest)?;
        if segments.len() != shipment.files.len() {
            return Err(Code::CORRUPTED.error("files are missing"));
        }
        let segments = segments.into_iter().zip(&shipment.files).map(|(info, path)| {
            let file = OwnedFile::adopt(&self.dir, segment::EXTENSION, path)?;
            let segment = Arc::new(Segment::new(info, file));
            segment.verify().map(|()| segment)
        });
        Ok(Flush {
            start,
            end: shipment.position,
            segments: segments.collect::<Result<_>>()?,
            purged,
        })
    }
}
