//! Reading a segment's file so that every byte is checked before anything decodes it.

use std::fs::File;
use std::io::{Cursor, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use serde::de::DeserializeOwned;
use tidemark_base::{Code, Error, Result, codec, direct};

use super::{Section, Segment, object};
use crate::cold::ObjectFile;

/// The row group has a checksum for each block of this size.
const BLOCK_BYTES: usize = 4096;
/// Neighbouring pages are read together, up to this size.
const WINDOW_BYTES: u64 = 64 << 10;
/// How much of a file is in memory while all of it is checked.
const VERIFY_BYTES: u64 = 1 << 20;

pub fn block_checksums(row_group: &[u8]) -> Bytes {
    row_group.chunks(BLOCK_BYTES).flat_map(|block| crc32fast::hash(block).to_le_bytes()).collect()
}

/// An open segment.
pub struct Opened {
    segment: Arc<Segment>,
    contents: Contents,
}

enum Contents {
    File(File),
    /// Open for direct I/O.
    Disk(File),
    Memory(Bytes),
    Object(Arc<dyn ObjectFile>),
}

impl Opened {
    pub fn new(segment: &Arc<Segment>) -> Result<Self> {
        if let Some(object) = segment.object.clone() {
            return Ok(Self { segment: segment.clone(), contents: Contents::Object(object) });
        }
        let file = File::open(segment.file.path());
        let file = file.map_err(|error| segment.note(segment.file.read_error(error)))?;
        Ok(Self { segment: segment.clone(), contents: Contents::File(file) })
    }

    fn read(&self, offset: u64, bytes: u64) -> Result<Bytes> {
        let (start, end) = (offset as usize, (offset + bytes) as usize);
        let read = match &self.contents {
            Contents::File(file) => {
                let mut contents = vec![0; bytes as usize];
                let read = || file.read_exact_at(&mut contents, offset);
                tidemark_base::waits::read(tidemark_base::waits::HUNG, read)
                    .map(|()| contents.into())
            }
            Contents::Disk(file) => direct::read_at(file, start, bytes as usize),
            Contents::Memory(all) if end <= all.len() => Ok(all.slice(start..end)),
            Contents::Memory(_) => Err(ErrorKind::UnexpectedEof.into()),
            Contents::Object(object) => return object.read(offset..offset + bytes),
        };
        read.map_err(|error| self.segment.note(self.segment.file.read_error(error)))
    }

    fn mismatch(&self, offset: u64) -> Error {
        if let Contents::Object(file) = &self.contents {
            return object::damaged(self.segment.file.path().display(), &**file, offset);
        }
        let what = format!("the bytes at offset {offset} do not match their checksum");
        self.segment.note(self.segment.file.corrupted(what))
    }

    fn section(&self, section: Section) -> Result<Bytes> {
        let contents = self.read(section.offset, section.bytes)?;
        match crc32fast::hash(&contents) == section.checksum {
            true => Ok(contents),
            false => Err(self.mismatch(section.offset)),
        }
    }

    pub(super) fn decode<T: DeserializeOwned>(&self, section: Section) -> Result<T> {
        codec::from_slice(&self.section(section)?)
    }

    pub fn into_pages(self) -> Result<Pages> {
        let checksums = self.decode(self.segment.info.checksums)?;
        let footer = self.section(self.segment.info.footer)?;
        Ok(Pages(Arc::new(Shared { opened: self, checksums, footer, failure: OnceLock::new() })))
    }
}

impl Segment {
    fn note(&self, error: Error) -> Error {
        if error.code == Code::CORRUPTED {
            self.is_damaged.store(true, SeqCst);
        }
        error
    }

    /// Checks every byte of the file: on the disk, and not in the page cache, where that can be done.
    pub fn verify(self: &Arc<Self>) -> Result<()> {
        let disk = direct::open(self.file.path(), File::options().read(true));
        match disk.filter(direct::takes_alignment) {
            Some(disk) => {
                let opened = Opened { segment: self.clone(), contents: Contents::Disk(disk) };
                // Each of a file's dozens of sections would be a trip to the disk.
                match self.info.file_bytes() {
                    bytes @ ..=VERIFY_BYTES => self.verify_contents(&opened.read(0, bytes)?),
                    _ => self.check(opened),
                }
            }
            None => self.check(Opened::new(self)?),
        }
    }

    /// Checks every byte of what the file was written from.
    pub fn verify_contents(self: &Arc<Self>, contents: &Bytes) -> Result<()> {
        self.check(Opened { segment: self.clone(), contents: Contents::Memory(contents.clone()) })
    }

    fn check(&self, opened: Opened) -> Result<()> {
        let info = &self.info;
        let zones = info.columns.iter().map(|column| column.zones);
        for section in zones.chain([info.writes]).chain(info.keys) {
            opened.section(section)?;
        }
        let (pages, end) = (opened.into_pages()?, info.checksums.offset);
        for start in (0..end).step_by(VERIFY_BYTES as usize) {
            pages.read(start, end.min(start + VERIFY_BYTES))?;
        }
        Ok(())
    }
}

/// What the Parquet reader sees of the file: the row group and the footer.
#[derive(Clone)]
pub struct Pages(Arc<Shared>);

struct Shared {
    opened: Opened,
    checksums: Bytes,
    footer: Bytes,
    /// The Parquet reader turns errors into text, which would lose the SQLSTATE.
    failure: OnceLock<Error>,
}

impl Pages {
    /// The first cause behind an error of the Parquet reader.
    pub fn explain(&self, error: impl std::fmt::Display) -> Error {
        self.0.failure.get().cloned().unwrap_or_else(|| Error::internal(error))
    }

    fn read(&self, start: u64, end: u64) -> Result<Bytes> {
        let Shared { opened, checksums, footer, .. } = &*self.0;
        let info = &opened.segment.info;
        if start >= info.footer.offset && end <= info.file_bytes() {
            let offset = info.footer.offset;
            return Ok(footer.slice((start - offset) as usize..(end - offset) as usize));
        }
        if end > info.checksums.offset {
            return Err(Error::internal("a read goes past the row group"));
        }
        let first_block = start as usize / BLOCK_BYTES;
        let offset = (first_block * BLOCK_BYTES) as u64;
        let blocks_end = end.next_multiple_of(BLOCK_BYTES as u64).min(info.checksums.offset);
        let blocks = opened.read(offset, blocks_end - offset)?;
        for (index, block) in (first_block..).zip(blocks.chunks(BLOCK_BYTES)) {
            if checksums.as_chunks().0.get(index) != Some(&crc32fast::hash(block).to_le_bytes()) {
                return Err(opened.mismatch((index * BLOCK_BYTES) as u64));
            }
        }
        Ok(blocks.slice((start - offset) as usize..(end - offset) as usize))
    }
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.0.opened.segment.info.file_bytes()
    }
}

impl ChunkReader for Pages {
    type T = Cursor<Bytes>;

    /// Only the end of the footer is read as a stream, because every page's place is known.
    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.get_bytes(start, self.len().saturating_sub(start) as usize).map(Cursor::new)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.read(start, start + length as u64).map_err(|error| {
            ParquetError::General(self.0.failure.get_or_init(|| error).message.clone())
        })
    }
}

/// One column's pages, of which neighbours are read and checked together. Many are far smaller than a block.
pub struct Window {
    pages: Pages,
    /// Ascending.
    wanted: Vec<Range<u64>>,
    /// What was read last, and its offset.
    last: Mutex<(u64, Bytes)>,
}

impl Window {
    pub fn new(pages: Pages, wanted: Vec<Range<u64>>) -> Self {
        Self { pages, wanted, last: Mutex::default() }
    }

    /// How far a read of a page goes on. An object has fetched only what is wanted.
    fn reach(&self, page: Range<u64>) -> u64 {
        let later = &self.wanted[self.wanted.partition_point(|it| it.start < page.end)..];
        let mut end = page.end;
        for next in later.iter().take_while(|next| next.end - page.start <= WINDOW_BYTES) {
            if next.start > end {
                break;
            }
            end = next.end;
        }
        end
    }
}

impl Length for Window {
    fn len(&self) -> u64 {
        self.pages.len()
    }
}

impl ChunkReader for Window {
    type T = Cursor<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.pages.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let ((offset, bytes), end) = (&mut *self.last.lock(), start + length as u64);
        if start < *offset || end > *offset + bytes.len() as u64 {
            let length = (self.reach(start..end) - start) as usize;
            (*offset, *bytes) = (start, self.pages.get_bytes(start, length)?);
        }
        Ok(bytes.slice((start - *offset) as usize..(end - *offset) as usize))
    }
}
