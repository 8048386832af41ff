//! One file of the log, whose syncs take one write each, and go around the page cache if large.
//!
//! A sync's batches are gathered in a buffer, which begins with the file's last block. They are
//! written as whole blocks, padded with the zeros that the file has there anyway. So the file has the
//! same bytes either way, and no block is ever read in order to add to it.
//!
//! Bytes wait in the buffer only if their room is allocated, so a full disk fails the write that
//! does not fit, and never a sync.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tidemark_base::direct::{self, Aligned, BLOCK_BYTES, block_start};

use super::os;

/// Fewer bytes are not worth a trip to the disk of their own.
const MIN_DIRECT_BYTES: usize = 32 << 10;
/// The buffer is written out once it has this much.
const BUFFER_BYTES: usize = 2 << 20;

/// Whether writes may wait for a sync. If not, a write is with the kernel when it returns, and so
/// outlives the process.
#[derive(Clone, Default)]
pub struct Gathering(Arc<AtomicBool>);

impl Gathering {
    pub fn set(&self, is_on: bool) {
        self.0.store(is_on, Relaxed);
    }
}

pub struct LogFile {
    pub path: PathBuf,
    file: File,
    gathering: Gathering,
    /// Present while the file is appended to.
    appending: Mutex<Option<Appending>>,
}

struct Appending {
    direct: Option<File>,
    allocated_bytes: usize,
    end: Option<End>,
}

/// The last bytes that were appended. All that follow them in the file are zeros.
struct End {
    /// The start of a block.
    offset: usize,
    bytes: Aligned,
    /// How many of them the kernel has.
    written_bytes: usize,
}

impl End {
    fn next_offset(&self) -> usize {
        self.offset + self.bytes.len()
    }
}

impl Appending {
    /// After a failure the bytes still wait, so no later sync succeeds without them.
    fn flush(&mut self, file: &File) -> io::Result<()> {
        let Some(End { offset, bytes, written_bytes }) = &mut self.end else { return Ok(()) };
        let length = bytes.len();
        if length == *written_bytes {
            return Ok(());
        }
        // Padding must not make the file longer than the engine takes it to be.
        let padded = length.next_multiple_of(BLOCK_BYTES).min(self.allocated_bytes - *offset);
        let is_direct = padded >= MIN_DIRECT_BYTES && padded.is_multiple_of(BLOCK_BYTES);
        bytes.resize(padded);
        let written =
            direct::write_at(self.direct.as_ref().filter(|_| is_direct), file, bytes, *offset);
        bytes.resize(length);
        written?;
        let whole = block_start(length);
        bytes.copy_within(whole.., 0);
        bytes.resize(length - whole);
        (*offset, *written_bytes) = (*offset + whole, length - whole);
        Ok(())
    }

    /// Comes before any change that does not go through the buffer.
    fn forget_end(&mut self, file: &File) -> io::Result<()> {
        self.flush(file).map(|()| self.end = None)
    }

    fn end_at(&mut self, file: &File, offset: usize) -> io::Result<&mut End> {
        match &self.end {
            Some(end) if end.next_offset() != offset => self.forget_end(file)?,
            Some(end) if end.bytes.len() >= BUFFER_BYTES => self.flush(file)?,
            _ => {}
        }
        match &mut self.end {
            Some(end) => Ok(end),
            none => {
                let (start, mut bytes) = (block_start(offset), Aligned::default());
                bytes.resize(offset - start);
                file.read_exact_at(&mut bytes, start as u64)?;
                Ok(none.insert(End { offset: start, written_bytes: bytes.len(), bytes }))
            }
        }
    }
}

impl LogFile {
    pub fn new(path: PathBuf, file: File, gathering: Gathering) -> Self {
        Self { path, file, gathering, appending: Mutex::default() }
    }

    pub fn begin_appending(&self) -> io::Result<()> {
        // Reading ahead would cache blocks that are about to be written around the cache.
        os::read_no_more_than_asked(&self.file);
        let allocated_bytes = self.file.metadata()?.len() as usize;
        let direct = direct::open(&self.path, File::options().write(true));
        *self.appending.lock() = Some(Appending { direct, allocated_bytes, end: None });
        Ok(())
    }

    /// Bytes that still wait belong to a sync that has failed.
    pub fn end_appending(&self) {
        *self.appending.lock() = None;
    }

    pub fn allocate(&self, offset: usize, bytes: usize) -> io::Result<()> {
        match os::allocate(&self.file, offset, bytes) {
            Err(error) if error.kind() == ErrorKind::Unsupported => return Ok(()),
            allocated => allocated?,
        }
        let mut appending = self.appending.lock();
        if let Some(appending) = appending.as_mut().filter(|it| offset <= it.allocated_bytes) {
            appending.allocated_bytes = appending.allocated_bytes.max(offset + bytes);
        }
        Ok(())
    }

    /// Appends, and returns how many of the bytes it took.
    pub fn write_at(&self, bytes: &[u8], offset: usize) -> io::Result<usize> {
        match &mut *self.appending.lock() {
            Some(appending) if offset + bytes.len() <= appending.allocated_bytes => {
                let end = appending.end_at(&self.file, offset)?;
                let (before, count) =
                    (end.bytes.len(), bytes.len().min(BUFFER_BYTES - end.bytes.len()));
                end.bytes.extend_from_slice(&bytes[..count]);
                if !self.gathering.0.load(Relaxed)
                    && let Err(error) = appending.flush(&self.file)
                {
                    appending.end.iter_mut().for_each(|end| end.bytes.resize(before));
                    return Err(error);
                }
                return Ok(count);
            }
            Some(appending) => appending.forget_end(&self.file)?,
            None => {}
        }
        self.file.write_at(bytes, offset as u64)
    }

    pub fn read_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<usize> {
        let mut appending = self.appending.lock();
        let is_near = |end: &End| end.offset < offset + bytes.len();
        match appending.as_mut().filter(|it| it.end.as_ref().is_none_or(is_near)) {
            // The lock is kept, so that no block is cached while it is being written.
            Some(appending) => appending.flush(&self.file)?,
            None => drop(appending),
        }
        self.file.read_at(bytes, offset as u64)
    }
}

impl raft_engine::env::Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if let Some(appending) = &mut *self.appending.lock() {
            appending.forget_end(&self.file)?;
            appending.allocated_bytes = appending.allocated_bytes.min(offset);
        }
        self.file.set_len(offset as u64)
    }

    /// Bytes that wait lie in room that is allocated, so they are counted.
    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        if let Some(appending) = &mut *self.appending.lock() {
            appending.flush(&self.file)?;
        }
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use raft_engine::env::Handle;

    use super::*;

    /// Sizes around each boundary, at every alignment that they lead to.
    #[test]
    fn the_file_has_what_was_written_whichever_way_it_went() {
        let dir = tempfile::tempdir().unwrap();
        for spare_bytes in [None, Some(0), Some(100), Some(2 * BLOCK_BYTES)] {
            let path = dir.path().join(format!("{spare_bytes:?}"));
            let file = LogFile::new(path.clone(), File::create_new(&path).unwrap(), <_>::default());
            file.begin_appending().unwrap();
            let mut written = Vec::new();
            let mut append = |count: usize| {
                let mut offset = written.len();
                written.extend((offset..offset + count).map(|at| (at % 251) as u8 + 1));
                if let Some(spare_bytes) = spare_bytes {
                    file.allocate(offset, count + spare_bytes).unwrap();
                }
                while offset < written.len() {
                    offset += file.write_at(&written[offset..], offset).unwrap();
                }
                let mut last = [0];
                if count % 2 == 1 {
                    file.read_at(&mut last, offset - 1).unwrap();
                    assert_eq!(last[0], written[offset - 1]);
                }
            };
            let (block, least) = (BLOCK_BYTES, MIN_DIRECT_BYTES);
            for count in [least, 1, block - 1, least + 2, least + block, 70, BUFFER_BYTES + 6] {
                file.gathering.set(true);
                [count, 2 * block].into_iter().for_each(&mut append);
                file.sync().unwrap();
                // Like a marker, this is not synced.
                file.gathering.set(false);
                append(40);
            }
            let stored = std::fs::read(&path).unwrap();
            let (front, rest) = stored.split_at(written.len());
            assert!(front == written && rest.iter().all(|byte| *byte == 0));
            assert!(rest.len() <= spare_bytes.unwrap_or(0));
        }
    }
}
