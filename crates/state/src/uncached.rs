//! Appending to a file without filling the page cache with what is unlikely to be read.
//!
//! Whole pages go by direct I/O. The parts of a page at either end go through the cache, so a file
//! has no padding, and is the same on a file system that has no direct I/O.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::Mutex;

/// Direct I/O needs its memory, its offset and its length to be multiples of this.
const PAGE_BYTES: usize = 4096;
const BUFFER_BYTES: usize = if cfg!(test) { 4 * PAGE_BYTES } else { 1 << 20 };
/// Less than this is not worth waiting for the disk.
const MIN_DIRECT_BYTES: usize = if cfg!(test) { PAGE_BYTES } else { 64 << 10 };

/// Held during a direct write, so that a sync of the log queues behind one buffer at most.
static DISK: Mutex<()> = Mutex::new(());

pub struct Appender<'a> {
    file: &'a File,
    path: &'a Path,
    /// What is yet to be written is `buffer[start..]`. It lies within a page as it will in the file.
    buffer: Vec<u8>,
    start: usize,
    /// Where the buffer's first whole page starts.
    page_start: usize,
    offset: u64,
}

impl<'a> Appender<'a> {
    /// Writes from `offset` on to `file`, which is at `path`.
    pub fn new(file: &'a File, path: &'a Path, offset: u64) -> Self {
        let mut buffer = Vec::<u8>::with_capacity(BUFFER_BYTES + PAGE_BYTES);
        let page_start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        let start = page_start + offset as usize % PAGE_BYTES;
        buffer.resize(start, 0);
        Self { file, path, buffer, start, page_start, offset }
    }

    pub fn push(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let end = self.page_start + BUFFER_BYTES;
        while let Some((fits, rest)) = bytes.split_at_checked(end - self.buffer.len()) {
            self.buffer.extend_from_slice(fits);
            self.write()?;
            self.buffer.truncate(self.page_start);
            (self.start, bytes) = (self.page_start, rest);
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Writes what is left, and returns the offset of the end.
    pub fn finish(mut self) -> io::Result<u64> {
        self.write().map(|()| self.offset)
    }

    fn write(&mut self) -> io::Result<()> {
        let bytes = &self.buffer[self.start..];
        let head_bytes = (self.offset as usize).wrapping_neg() % PAGE_BYTES;
        let (head, rest) = bytes.split_at(head_bytes.min(bytes.len()));
        let (pages, tail) = rest.split_at(rest.len() / PAGE_BYTES * PAGE_BYTES);
        let pages_offset = self.offset + head.len() as u64;
        if pages.len() >= MIN_DIRECT_BYTES && write_directly(self.path, pages, pages_offset)? {
            self.file.write_all_at(head, self.offset)?;
            self.file.write_all_at(tail, pages_offset + pages.len() as u64)?;
        } else {
            self.file.write_all_at(bytes, self.offset)?;
        }
        self.offset += bytes.len() as u64;
        Ok(())
    }
}

/// Returns false if the file system cannot do it.
#[cfg(target_os = "linux")]
fn write_directly(path: &Path, pages: &[u8], offset: u64) -> io::Result<bool> {
    use std::os::unix::fs::OpenOptionsExt;

    let file = File::options().write(true).custom_flags(libc::O_DIRECT).open(path);
    let _turn = DISK.lock();
    match file.and_then(|file| file.write_all_at(pages, offset)) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(false),
        written => written.map(|()| true),
    }
}

#[cfg(not(target_os = "linux"))]
fn write_directly(_: &Path, _: &[u8], _: u64) -> io::Result<bool> {
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_what_was_appended_wherever_the_pages_end() {
        let (file, mut random) =
            (tempfile::NamedTempFile::new().unwrap(), fastrand::Rng::with_seed(1));
        let mut expected = Vec::new();
        for _ in 0..40 {
            let mut appender = Appender::new(file.as_file(), file.path(), expected.len() as u64);
            for _ in 0..random.u8(..4) {
                let to_page_end = PAGE_BYTES - expected.len() % PAGE_BYTES;
                let sizes = [0, 1, to_page_end, BUFFER_BYTES, random.usize(..3 * BUFFER_BYTES)];
                let mut bytes = vec![0; random.choice(sizes).unwrap()];
                random.fill(&mut bytes);
                appender.push(&bytes).unwrap();
                expected.extend(bytes);
            }
            assert_eq!(appender.finish().unwrap(), expected.len() as u64);
            assert!(std::fs::read(file.path()).unwrap() == expected);
        }
    }
}
