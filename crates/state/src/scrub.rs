//! Checks the runs on disk against their checksums, whether or not anything reads them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tidemark_base::Result;
use tidemark_base::codec::{Seal, TRAILER_BYTES};

use crate::files::{DataFile, Extent, FileName};
use crate::run::{Index, Pages};

/// The pace is kept in steps of about this much.
const STEP_BYTES: u64 = 1 << 20;

/// Runs to check, each once. A slow check must not keep dead files on the disk, so it holds none.
pub struct Scrub(BTreeMap<(FileName, u64), (Weak<DataFile>, u64)>);

impl Scrub {
    pub fn new(runs: impl IntoIterator<Item = Extent>) -> Self {
        let place =
            |Extent { file, offset, bytes }| ((file.name, offset), (Arc::downgrade(&file), bytes));
        Self(runs.into_iter().map(place).collect())
    }

    /// Tells `pace` of the bytes that it reads.
    pub fn run(self, pace: &dyn Fn(u64)) -> Result<()> {
        for ((_, offset), (file, bytes)) in self.0 {
            if let Some(file) = file.upgrade() {
                check(&Extent { file, offset, bytes }, pace)?;
            }
        }
        Ok(())
    }
}

fn check(run: &Extent, pace: &dyn Fn(u64)) -> Result<()> {
    let read = |offset, bytes| run.read(offset, bytes);
    let (pages, mut paced) = (Pages::read(Index::locate(run.bytes, read)?, read)?, 0);
    for page in 0..pages.count() {
        for block in &pages.page(page, read)?.blocks {
            block.shape.check(&run.read(block.offset, block.stored_bytes())?)?;
            if block.offset >= paced + STEP_BYTES {
                pace(block.offset - std::mem::replace(&mut paced, block.offset));
            }
        }
    }
    let (offset, bytes) = pages.totals.filters_extent();
    let (mut seal, end) = (Seal::default(), offset + (bytes - TRAILER_BYTES) as u64);
    run.read_pieces(offset..end, |piece| {
        seal.update(piece);
        Ok(())
    })?;
    seal.check(&run.read(end, TRAILER_BYTES)?)?;
    pace(run.bytes - paced);
    Ok(())
}
