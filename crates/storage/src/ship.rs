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

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::machine::Shipment;
use tidemark_base::room::Room;
use tidemark_base::{Code, Position, RelationId, Reservation, Result, codec};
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
    /// Their contents, for those that there was memory for.
    pub(crate) files: Vec<Bytes>,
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
        let rows: usize = self.segments.iter().map(|segment| segment.info.rows).sum();
        rows >= MIN_SHIPPED_ROWS && self.files.len() == self.segments.len()
    }

    /// The files and their description, for [`Region::adopt`].
    pub fn into_shipment(self) -> Shipment {
        let Self { start, end, segments, files, purged } = self;
        let infos = segments.iter().map(|segment| segment.info.clone()).collect();
        Shipment {
            position: end,
            manifest: codec::encode(&Manifest { start, segments: infos, purged }),
            files,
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

    /// Accounts for a shipment that is on its way in. Adopting it frees more than it takes.
    pub fn charge_shipment(&self, bytes: usize) -> Reservation {
        self.budget.charge(bytes)
    }

    /// Flushes up to where another replica's flush has ended, unless this one is past that. Blocks.
    pub fn get_in_step(&self, end: Position, catalog: &Catalog) -> Result<()> {
        let is_behind = self.contents.lock().tail.flushed < end;
        if is_behind { self.flush(end, catalog).map(drop) } else { Ok(()) }
    }

    /// Writes and checks a shipment's files, and saves a checkpoint. Blocks. After an error
    /// nothing is lost. The error is never `XX001`, because this replica is not the damaged one.
    pub fn adopt(&self, shipment: &Shipment, catalog: &Catalog) -> Result<()> {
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
        let readable = self.readable.lock().clone();
        let is_needed = |id: &RelationId| readable.contains_key(&host_of(*id).unwrap_or(*id));
        if !flush.segments.iter().all(|segment| is_known(&segment.info))
            || flush.purged.iter().any(is_needed)
        {
            return Err(refusal(&"it does not know one of the tables as the leader does"));
        }
        self.install(&mut disk, &flush);
        self.save_soon(&mut disk)
    }

    fn unpack(&self, shipment: &Shipment) -> Result<Flush> {
        let Manifest { start, segments, purged } = codec::decode(&shipment.manifest)?;
        if segments.len() != shipment.files.len() {
            return Err(Code::CORRUPTED.error("files are missing"));
        }
        let segments = segments.into_iter().zip(&shipment.files).map(|(info, contents)| {
            Room::at(&self.dir).check(contents.len() as u64)?;
            let file = OwnedFile::create(&self.dir, segment::EXTENSION, contents, self.caching())?;
            let segment = Arc::new(Segment::new(info, file));
            segment.verify_contents(contents).map(|()| segment)
        });
        Ok(Flush {
            start,
            end: shipment.position,
            segments: segments.collect::<Result<_>>()?,
            files: Vec::new(),
            purged,
        })
    }
}
