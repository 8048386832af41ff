//! Checks the runs on disk against their checksums, whether or not anything reads them. It goes
//! around the page cache, whose copy would hide damage until the day that it is needed.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tidemark_base::Result;
use tidemark_base::codec::{Seal, TRAILER_BYTES};
use tidemark_base::direct::OnDisk;
use tidemark_base::fs::read_error;

use crate::files::{DataFile, Extent, FileName, PIECE_BYTES};
use crate::run::{Fingerprint, Index, Pages};

/// A run of up to this size is read in one piece, since its check begins at its end.
const SMALL_RUN_BYTES: u64 = if cfg!(test) { 500 } else { 4 << 20 };

/// Runs to check, each once. A slow check must not keep dead files on the disk, so it holds none.
pub struct Scrub(BTreeMap<(FileName, u64), Unchecked>);

struct Unchecked {
    file: Weak<DataFile>,
    bytes: u64,
    fingerprint: Option<Fingerprint>,
}

impl Scrub {
    pub fn new(runs: impl IntoIterator<Item = (Extent, Option<Fingerprint>)>) -> Self {
        let place = |(Extent { file, offset, bytes }, fingerprint)| {
            ((file.name, offset), Unchecked { file: Arc::downgrade(&file), bytes, fingerprint })
        };
        Self(runs.into_iter().map(place).collect())
    }

    /// Tells `pace` of the bytes that it reads.
    pub fn run(self, pace: &dyn Fn(u64)) -> Result<()> {
        let mut last = None;
        for ((name, offset), Unchecked { file, bytes, fingerprint }) in self.0 {
            let Some(file) = file.upgrade() else { continue };
            let open = || OnDisk::open(&file.path).map_err(|error| read_error(&file.path, error));
            // Blocks and the index that lists them lie apart, and each is read ahead.
            let disk = match last.take() {
                Some((last_name, disk)) if last_name == name => disk,
                _ => [open()?, open()?],
            };
            check(&Extent { file, offset, bytes }, fingerprint, &disk, pace)?;
            last = Some((name, disk));
        }
        Ok(())
    }
}

fn check(
    run: &Extent,
    fingerprint: Option<Fingerprint>,
    [index, data]: &[OnDisk; 2],
    pace: &dyn Fn(u64),
) -> Result<()> {
    let read_from = |disk: &OnDisk, offset: u64, bytes| {
        let read = disk.read(run.offset + offset, bytes);
        pace(disk.take_fetched_bytes());
        read.map_err(|error| read_error(&run.file.path, error))
    };
    let index = match run.bytes <= SMALL_RUN_BYTES {
        true => read_from(data, 0, run.bytes as usize).map(|_| data)?,
        false => index,
    };
    let read = |offset, bytes| read_from(index, offset, bytes);
    fingerprint.iter().try_for_each(|it| it.check(run.bytes, read))?;
    let pages = Pages::read(Index::locate(run.bytes, read)?, read)?;
    for page in 0..pages.count() {
        for block in &pages.page(page, read)?.blocks {
            block.shape.check(&read_from(data, block.offset, block.stored_bytes())?)?;
        }
    }
    let (offset, bytes) = pages.totals.filters_extent();
    let (mut seal, end) = (Seal::default(), offset + (bytes - TRAILER_BYTES) as u64);
    for start in (offset..end).step_by(PIECE_BYTES as usize) {
        seal.update(&read_from(data, start, PIECE_BYTES.min(end - start) as usize)?);
    }
    seal.check(&read_from(data, end, TRAILER_BYTES)?).map(drop)
}
