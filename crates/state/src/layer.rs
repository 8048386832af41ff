//! A run that a store holds: in memory, on disk or both. Its contents never change, but its place
//! does, under its readers' feet. Its index is always in memory.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidemark_base::{Budget, Reservation, Result, codec};

use crate::files::{DataFile, Extent, Files};
use crate::run::{Index, Run, Section, Source};

/// The most that is read at once when a layer moves between files.
const COPY_BYTES: u64 = if cfg!(test) { 100 } else { 4 << 20 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// One attempt's changes. Most of them are soon shadowed.
    Log,
    /// What was left of other layers.
    Merge,
}

pub struct Layer {
    pub origin: Origin,
    pub bytes: u64,
    index: Arc<Index>,
    place: RwLock<Place>,
}

/// At least one of `memory` and `disk` is set.
struct Place {
    memory: Option<Bytes>,
    disk: Option<Extent>,
    /// A part of `memory`, a copy that outlives it, or nothing if even that was too much.
    filters: Option<Bytes>,
    charge: Reservation,
}

impl Layer {
    pub fn in_memory(run: &Run, origin: Origin, budget: &Budget) -> Arc<Self> {
        let (index, encoded) = (run.index().clone(), run.encoded().clone());
        // The run was built here, or has just come out of a checksummed entry.
        let (offset, _) = index.filters_extent();
        let filters = Some(encoded.slice(offset as usize..));
        let bytes = encoded.len() as u64;
        let place = Place { memory: Some(encoded), disk: None, filters, charge: budget.charge(0) };
        Self::new(origin, bytes, index, place)
    }

    /// Reads the index of a run on disk, but not yet its filters.
    pub fn on_disk(extent: Extent, origin: Origin, budget: &Budget) -> Result<Arc<Self>> {
        let index = Index::read(extent.bytes, |offset, bytes| extent.read(offset, bytes))?;
        let bytes = extent.bytes;
        let place =
            Place { memory: None, disk: Some(extent), filters: None, charge: budget.charge(0) };
        Ok(Self::new(origin, bytes, Arc::new(index), place))
    }

    fn new(origin: Origin, bytes: u64, index: Arc<Index>, place: Place) -> Arc<Self> {
        let layer = Self { origin, bytes, index, place: RwLock::new(place) };
        layer.change_place(|_| ());
        Arc::new(layer)
    }

    pub fn entries(&self) -> u64 {
        self.index.entries
    }

    pub fn deletes(&self) -> u64 {
        self.index.deletes
    }

    pub fn extent(&self) -> Option<Extent> {
        self.place.read().disk.clone()
    }

    pub fn filters_in_memory(&self) -> Option<Bytes> {
        self.place.read().filters.clone()
    }

    pub fn filters(&self) -> Result<Bytes> {
        if let Some(filters) = self.filters_in_memory() {
            return Ok(filters);
        }
        let (offset, bytes) = self.index.filters_extent();
        let sealed = self.read_bytes(offset, bytes)?;
        Ok(sealed.slice_ref(codec::unseal(&sealed)?))
    }

    pub fn filters_bytes(&self) -> usize {
        self.index.filters_extent().1
    }

    pub fn load_filters(&self) -> Result<()> {
        let filters = self.filters()?;
        self.change_place(|place| place.filters = Some(filters));
        Ok(())
    }

    /// Appends the run to a file, which becomes its place on disk.
    pub fn write_to(&self, files: &mut Files, slot: &mut Option<Arc<DataFile>>) -> Result<Extent> {
        let mut whole = None;
        for offset in (0..self.bytes).step_by(COPY_BYTES as usize) {
            let piece = self.read_bytes(offset, COPY_BYTES.min(self.bytes - offset) as usize)?;
            let piece = files.append(slot, &piece)?;
            whole.get_or_insert(Extent { bytes: self.bytes, ..piece });
        }
        self.change_place(|place| place.disk.clone_from(&whole));
        Ok(whole.expect("a run has at least an index"))
    }

    /// Lets go of the memory of a run that is on disk.
    pub fn evict(&self, keep_filters: bool) {
        self.change_place(|place| {
            assert!(place.disk.is_some(), "a layer is written before it is evicted");
            if !keep_filters {
                place.filters = None;
            } else if place.memory.is_some() {
                let copy =
                    |filters: &Bytes| Bytes::copy_from_slice(&filters[..self.filters_bytes()]);
                place.filters = place.filters.as_ref().map(copy);
            }
            place.memory = None;
        });
    }

    fn change_place(&self, change: impl FnOnce(&mut Place)) {
        let mut place = self.place.write();
        change(&mut place);
        let held_bytes = place.memory.as_ref().or(place.filters.as_ref()).map_or(0, Bytes::len);
        place
            .charge
            .resize(size_of::<Self>() + size_of::<Index>() + self.index.heap_bytes() + held_bytes);
    }

    pub fn read_bytes(&self, offset: u64, bytes: usize) -> Result<Bytes> {
        self.read_checking(offset, bytes, |_| Ok(()))
    }

    /// Only what comes from the disk is checked. Memory was, when it arrived.
    fn read_checking(
        &self,
        offset: u64,
        bytes: usize,
        check: impl FnOnce(&[u8]) -> Result<()>,
    ) -> Result<Bytes> {
        let extent = match &*self.place.read() {
            Place { memory: Some(memory), .. } => {
                return Ok(memory.slice(offset as usize..offset as usize + bytes));
            }
            Place { disk, .. } => disk.clone().expect("a layer has a place"),
        };
        let stored = extent.read(offset, bytes)?;
        check(&stored).map(|()| stored)
    }
}

impl Source for Arc<Layer> {
    fn index(&self) -> &Arc<Index> {
        &self.index
    }

    fn read(&self, offset: u64, section: Section) -> Result<Bytes> {
        self.read_checking(offset, section.stored_bytes as usize, |stored| section.check(stored))
    }
}
