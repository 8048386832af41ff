//! Direct I/O, which goes around the page cache.
//!
//! A write through the page cache needs fresh pages, which can cost ten times the write itself. That
//! is wasted on bytes that nobody reads soon. Callers use an ordinary file where there is no direct I/O.

use std::cell::{Cell, RefCell};
use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

/// Direct I/O is aligned to this, in memory and in the file.
pub const BLOCK_BYTES: usize = 4 << 10;

/// Where the block that holds this offset starts.
pub fn block_start(offset: usize) -> usize {
    offset - offset % BLOCK_BYTES
}

/// Opens a file for direct I/O, if its file system has that.
pub fn open(path: &Path, options: &mut OpenOptions) -> Option<File> {
    #[cfg(target_os = "linux")]
    return std::os::unix::fs::OpenOptionsExt::custom_flags(options, libc::O_DIRECT)
        .open(path)
        .ok();
    #[cfg(not(target_os = "linux"))]
    return None;
}

/// Writes through `direct`, or through the same file's `cached` if there is none or the device
/// refuses the alignment.
pub fn write_at(direct: Option<&File>, cached: &File, bytes: &[u8], at: usize) -> io::Result<()> {
    match direct.map(|direct| direct.write_all_at(bytes, at as u64)) {
        Some(Err(error)) if error.kind() != ErrorKind::InvalidInput => Err(error),
        Some(Ok(())) => Ok(()),
        _ => cached.write_all_at(bytes, at as u64),
    }
}

/// Reads any range of a file that is open for direct I/O.
pub fn read_at(direct: &File, offset: usize, bytes: usize) -> io::Result<Bytes> {
    let (start, mut blocks) = (block_start(offset), Aligned::default());
    let wanted = offset - start..offset - start + bytes;
    blocks.resize(wanted.end.next_multiple_of(BLOCK_BYTES));
    let mut filled = 0;
    while filled < wanted.end {
        let count = direct.read_at(&mut blocks[filled..], (start + filled) as u64)?;
        filled += count;
        if filled < wanted.end && (count == 0 || !count.is_multiple_of(BLOCK_BYTES)) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(Bytes::from(blocks).slice(wanted))
}

/// Whether a file that is open for direct I/O can be read so. A device with larger blocks refuses.
pub fn takes_alignment(direct: &File) -> bool {
    !read_at(direct, BLOCK_BYTES, 1).is_err_and(|error| error.kind() == ErrorKind::InvalidInput)
}

/// A file as the disk has it, and not the page cache, where that can be read. It is for checks that
/// go through a file in order, and reads ahead.
pub struct OnDisk {
    file: File,
    is_direct: bool,
    bytes: usize,
    /// The last stretch that was read, and its offset.
    ahead: RefCell<(usize, Bytes)>,
    fetched_bytes: Cell<u64>,
}

impl OnDisk {
    const AHEAD_BYTES: usize = 1 << 20;

    pub fn open(path: &Path) -> io::Result<Self> {
        let direct = open(path, File::options().read(true)).filter(takes_alignment);
        let is_direct = direct.is_some();
        let file = direct.map_or_else(|| File::open(path), Ok)?;
        Ok(Self {
            bytes: file.metadata()?.len() as usize,
            file,
            is_direct,
            ahead: RefCell::default(),
            fetched_bytes: Cell::default(),
        })
    }

    /// How much the disk has been asked for since the last call.
    pub fn take_fetched_bytes(&self) -> u64 {
        self.fetched_bytes.take()
    }

    pub fn read_all(&self) -> io::Result<Bytes> {
        self.read(0, self.bytes)
    }

    pub fn read(&self, offset: u64, bytes: usize) -> io::Result<Bytes> {
        let (offset, (start, stretch)) = (offset as usize, &mut *self.ahead.borrow_mut());
        if offset < *start || offset + bytes > *start + stretch.len() {
            let wanted = bytes.max(Self::AHEAD_BYTES.min(self.bytes.saturating_sub(offset)));
            *stretch = match self.is_direct {
                true => read_at(&self.file, offset, wanted)?,
                false => {
                    let mut contents = vec![0; wanted];
                    self.file.read_exact_at(&mut contents, offset as u64)?;
                    contents.into()
                }
            };
            *start = offset;
            self.fetched_bytes.update(|bytes| bytes + wanted as u64);
        }
        Ok(stretch.slice(offset - *start..offset - *start + bytes))
    }
}

/// A growing run of bytes that starts at a block's boundary in memory.
#[derive(Default)]
pub struct Aligned {
    memory: Vec<u8>,
    start: usize,
}

impl Aligned {
    pub fn with_capacity(bytes: usize) -> Self {
        let mut memory = Vec::<u8>::with_capacity(bytes + BLOCK_BYTES);
        let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        memory.resize(start, 0);
        Self { memory, start }
    }

    fn make_room(&mut self, bytes: usize) {
        if self.start + bytes > self.memory.capacity() {
            let mut grown = Self::with_capacity(bytes.max(2 * self.len()));
            grown.memory.extend_from_slice(self);
            *self = grown;
        }
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.make_room(self.len() + bytes.len());
        self.memory.extend_from_slice(bytes);
    }

    /// Cuts it, or adds zeros.
    pub fn resize(&mut self, bytes: usize) {
        self.make_room(bytes);
        self.memory.resize(self.start + bytes, 0);
    }
}

impl Deref for Aligned {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

impl Write for Aligned {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl From<Aligned> for Bytes {
    fn from(Aligned { memory, start }: Aligned) -> Self {
        Self::from(memory).slice(start..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_stay_aligned_as_they_grow() {
        let (mut aligned, mut expected) = (Aligned::default(), Vec::new());
        for count in [1, 5000, 0, 70_000, 3] {
            aligned.extend_from_slice(&vec![count as u8; count]);
            expected.resize(expected.len() + count, count as u8);
            assert!(aligned.as_ptr().addr().is_multiple_of(BLOCK_BYTES) && *aligned == *expected);
        }
        assert!(Bytes::from(aligned).as_ptr().addr().is_multiple_of(BLOCK_BYTES));
    }
}
