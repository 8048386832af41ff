//! An index that stays on disk, and is read a page at a time.
//!
//! Pages are not part of the stored form. One pass over the index checks it, cuts it into pages, and
//! notes each one's place, checksum and last key. Both a page and that list grow with the square
//! root of the index: a run of 100 GiB takes about 400 KiB for each.

use std::ops::Range;

use bytes::Bytes;
use tidemark_base::Result;
use tidemark_base::codec::{self, Seal};

use super::index::{Index, Totals, bound_of};
use super::malformed;

/// An index of no more than this is not worth cutting.
pub const MIN_PAGE_BYTES: u64 = if cfg!(test) { 60 } else { 2 << 10 };
/// About what is noted of a page.
const NOTE_BYTES: u64 = if cfg!(test) { 4 } else { 100 };
/// The most that the number of blocks takes.
const COUNT_BYTES: u64 = 10;

#[derive(Default)]
pub struct Pages {
    pages: Vec<Page>,
    pub totals: Totals,
}

struct Page {
    offset: u64,
    bytes: usize,
    checksum: u32,
    blocks: usize,
    before: Totals,
    last_key: Box<[u8]>,
}

impl Pages {
    /// As [`Index::read`].
    pub fn read(at: Range<u64>, read: impl Fn(u64, usize) -> Result<Bytes>) -> Result<Self> {
        let end = at.end.checked_sub(codec::TRAILER_BYTES as u64).filter(|&end| end > at.start);
        let end = end.ok_or_else(|| malformed("an index ends early"))?;
        let read_some = |offset: u64, bytes: u64| read(offset, bytes.min(end - offset) as usize);
        let head = read_some(at.start, COUNT_BYTES)?;
        let (blocks, rest) = codec::split::<usize>(&head)?;
        let count = &head[..head.len() - rest.len()];
        let (mut seal, mut offset) = (Seal::of(count), at.start + count.len() as u64);
        let usual_bytes = ((end - offset) * NOTE_BYTES).isqrt().max(MIN_PAGE_BYTES);
        let (mut this, mut wanted_bytes) = (Self::default(), usual_bytes);
        while offset < end {
            let stored = read_some(offset, wanted_bytes)?;
            match this.push(offset, &stored) {
                Ok(page) => {
                    seal.update(page);
                    (offset, wanted_bytes) = (offset + page.len() as u64, usual_bytes);
                }
                // Format 1 has whole keys, so one row can be longer than a page.
                Err(_) if offset + wanted_bytes < end => wanted_bytes *= 2,
                Err(error) => return Err(error),
            }
        }
        seal.check(&read(end, codec::TRAILER_BYTES)?)?;
        this.pages.shrink_to_fit();
        this.totals.check(blocks, at.start).map(|()| this)
    }

    /// Makes a page of the whole rows at the start of `stored`, at least one, and returns them.
    fn push<'a>(&mut self, offset: u64, stored: &'a [u8]) -> Result<&'a [u8]> {
        let mut index = Index::after(self.totals);
        let mut rest = index.push_row(stored, self.pages.last().map(|page| &*page.last_key))?;
        while let Ok(after) = index.push_row(rest, None) {
            rest = after;
        }
        let (rows, blocks) = (&stored[..stored.len() - rest.len()], index.blocks.len());
        self.pages.push(Page {
            offset,
            bytes: rows.len(),
            checksum: crc32fast::hash(rows),
            blocks,
            before: std::mem::replace(&mut self.totals, index.totals),
            last_key: index.last_key(&index.blocks[blocks - 1]).into(),
        });
        Ok(rows)
    }

    pub fn count(&self) -> usize {
        self.pages.len()
    }

    /// The first page, from the page `from` on, that reaches `key`, or that may if that is long.
    pub fn find(&self, key: &[u8], from: usize) -> usize {
        from + self.pages[from..].partition_point(|page| *page.last_key < *bound_of(key))
    }

    /// The blocks of a page. The one after the last has none.
    pub fn page(&self, number: usize, read: impl Fn(u64, usize) -> Result<Bytes>) -> Result<Index> {
        let Some(page) = self.pages.get(number) else { return Ok(Index::default()) };
        let rows = read(page.offset, page.bytes)?;
        match crc32fast::hash(&rows) == page.checksum {
            true => Index::after(page.before).push_rows(page.blocks, &rows),
            false => Err(malformed("an index does not match its checksum")),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.pages.iter().map(|page| size_of::<Page>() + page.last_key.len()).sum()
    }
}
