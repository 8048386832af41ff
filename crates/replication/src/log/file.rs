//! One file of the log, whose large writes go around the page cache.
//!
//! An append through the page cache needs fresh pages, which can cost ten times the write itself.
//! So a sync's batches are gathered in a buffer that is used again, and its whole blocks are written
//! with direct I/O. The partial block at each end goes through the page cache, as does all of a small
//! sync. The file has the same bytes either way, and no padding.
//!
//! Bytes wait in the buffer only if their room is allocated, so a full disk fails the write that
//! does not fit, and never a sync.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use memmap2::MmapMut;
use parking_lot::Mutex;

use super::os;

/// Direct I/O is aligned to this, in memory and in the file.
const BLOCK_BYTES: usize = 4 << 10;
/// Fewer bytes are not worth a trip to the disk of their own.
const MIN_DIRECT_BYTES: usize = 32 << 10;
const BUFFER_BYTES: usize = 6 << 20;

/// What the files of one log share.
#[derive(Default)]
pub struct Buffers {
    /// At most one for each of the engine's two queues.
    idle: Mutex<Vec<MmapMut>>,
    is_gathering: AtomicBool,
}

impl Buffers {
    /// Lets writes wait for the sync that `work` ends with. At other times a write is with the kernel
    /// when it returns, and so outlives the process.
    pub fn gather<T>(&self, work: impl FnOnce() -> T) -> T {
        self.is_gathering.store(true, Relaxed);
        let output = work();
        self.is_gathering.store(false, Relaxed);
        output
    }

    fn take(&self) -> io::Result<MmapMut> {
        self.idle.lock().pop().map_or_else(|| os::huge_pages(BUFFER_BYTES), Ok)
    }
}

pub struct LogFile {
    path: PathBuf,
    file: File,
    buffers: Arc<Buffers>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The file again, while it is appended to, if its file system has direct I/O.
    direct: Option<File>,
    allocated_bytes: usize,
    pending: Option<Pending>,
}

/// The file's bytes from `start` to `end`. The buffer begins with the block that `start` is in.
struct Pending {
    buffer: MmapMut,
    start: usize,
    end: usize,
}

fn block_of(offset: usize) -> usize {
    offset - offset % BLOCK_BYTES
}

impl Pending {
    /// Returns how many of the bytes fit.
    fn push(&mut self, bytes: &[u8]) -> usize {
        let room = &mut self.buffer[self.end - block_of(self.start)..];
        let count = bytes.len().min(room.len());
        room[..count].copy_from_slice(&bytes[..count]);
        self.end += count;
        count
    }

    fn is_full(&self) -> bool {
        self.end - block_of(self.start) == self.buffer.len()
    }

    fn write_part(&self, file: &File, start: usize, end: usize) -> io::Result<()> {
        let base = block_of(self.start);
        file.write_all_at(&self.buffer[start - base..end - base], start as u64)
    }
}

impl LogFile {
    pub fn new(path: PathBuf, file: File, buffers: Arc<Buffers>) -> Self {
        Self { path, file, buffers, state: Mutex::default() }
    }

    pub fn begin_appending(&self) -> io::Result<()> {
        // Reading ahead would cache blocks that are about to be written around the cache.
        os::read_no_more_than_asked(&self.file);
        let mut state = self.state.lock();
        state.allocated_bytes = self.file.metadata()?.len() as usize;
        state.direct = os::open_direct(&self.path).ok();
        Ok(())
    }

    pub fn end_appending(&self) {
        self.state.lock().direct = None;
    }

    pub fn allocate(&self, offset: usize, bytes: usize) -> io::Result<()> {
        match os::allocate(&self.file, offset, bytes) {
            Err(error) if error.kind() == ErrorKind::Unsupported => return Ok(()),
            allocated => allocated?,
        }
        let mut state = self.state.lock();
        if offset <= state.allocated_bytes {
            state.allocated_bytes = state.allocated_bytes.max(offset + bytes);
        }
        Ok(())
    }

    /// Returns how many of the bytes it took.
    pub fn write_at(&self, bytes: &[u8], offset: usize) -> io::Result<usize> {
        let state = &mut *self.state.lock();
        let is_buffered = state.direct.is_some() && offset + bytes.len() <= state.allocated_bytes;
        if !is_buffered || state.pending.as_ref().is_some_and(|it| it.end != offset || it.is_full())
        {
            self.flush(state)?;
        }
        if !is_buffered {
            return self.file.write_at(bytes, offset as u64);
        }
        let pending = match &mut state.pending {
            Some(pending) => pending,
            none => {
                none.insert(Pending { buffer: self.buffers.take()?, start: offset, end: offset })
            }
        };
        let count = pending.push(bytes);
        if !self.buffers.is_gathering.load(Relaxed) {
            self.flush(state)?;
        }
        Ok(count)
    }

    /// After a failure the bytes are still pending, so no later sync succeeds without them.
    fn flush(&self, state: &mut State) -> io::Result<()> {
        let Some(pending) = &state.pending else { return Ok(()) };
        let (first, last) = (pending.start.next_multiple_of(BLOCK_BYTES), block_of(pending.end));
        let direct = state.direct.as_ref().filter(|_| first + MIN_DIRECT_BYTES <= last);
        match direct.map(|direct| pending.write_part(direct, first, last)) {
            Some(Ok(())) => {
                pending.write_part(&self.file, pending.start, first)?;
                pending.write_part(&self.file, last, pending.end)?;
            }
            Some(Err(error)) if error.kind() != ErrorKind::InvalidInput => return Err(error),
            // A device with larger blocks refuses the alignment.
            _ => pending.write_part(&self.file, pending.start, pending.end)?,
        }
        self.buffers.idle.lock().extend(state.pending.take().map(|pending| pending.buffer));
        Ok(())
    }

    pub fn read_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<usize> {
        let mut state = self.state.lock();
        if state.pending.as_ref().is_some_and(|pending| pending.start < offset + bytes.len()) {
            self.flush(&mut state)?;
        }
        drop(state);
        self.file.read_at(bytes, offset as u64)
    }
}

impl raft_engine::env::Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let state = &mut *self.state.lock();
        self.flush(state)?;
        state.allocated_bytes = state.allocated_bytes.min(offset);
        self.file.set_len(offset as u64)
    }

    /// Pending bytes lie in room that is allocated, so they are counted.
    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        self.flush(&mut self.state.lock())?;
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
        for (has_direct, is_allocated) in [(true, true), (true, false), (false, true)] {
            let path = dir.path().join(format!("{has_direct}-{is_allocated}"));
            let file = LogFile::new(path.clone(), File::create_new(&path).unwrap(), <_>::default());
            if has_direct {
                file.begin_appending().unwrap();
            }
            let mut written = Vec::new();
            let mut append = |count: usize| {
                let mut offset = written.len();
                written.extend((offset..offset + count).map(|at| (at % 251) as u8 + 1));
                if is_allocated {
                    file.allocate(offset, count).unwrap();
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
                file.buffers.gather(|| [count, 2 * block].map(&mut append));
                file.sync().unwrap();
            }
            // Like a marker, this is not synced.
            append(40);
            assert!(std::fs::read(&path).unwrap() == written);
            assert!(file.buffers.idle.lock().len() <= 1);
        }
    }
}
