//! Write names on disk: an immutable hash table.
//!
//! ```text
//! file = page* | where each page starts, and where the last ends (8 bytes each)
//! page = sealed (its number, records in the order of their hashes)
//! ```
//! A name's hash gives its page, so a look-up takes two small reads and no index in memory. A Bloom
//! filter, while the budget has room for one, spares nearly every new name those reads.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;

use itertools::{Either, Itertools};
use serde::{Deserialize, Serialize};
use tidemark_base::{Budget, Reservation, Result, codec, stable_hash};

use crate::file::OwnedFile;
use crate::name_tables::Tables;
use crate::names::{SavedNames, split};
use crate::segment::filter_place;

pub const EXTENSION: &str = "names";
const RECORDS_PER_PAGE: u64 = 32;
/// A producer's numbers share a hash if they differ only in these bits. A range is cut to fit.
const NUMBER_BITS: u32 = 8;
/// About eleven bits a name.
const RECORDS_PER_FILTER_WORD: u64 = 6;
const OFFSET_BYTES: u64 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameRecord {
    stem: String,
    numbers: Option<(u64, u64)>,
    pub tables: Tables,
    /// By the region's clock.
    pub expires_us: u64,
}

/// What the manifest says of a file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NameFileInfo {
    pub records: u64,
    pages: u64,
    pages_bytes: u64,
    /// When the last of its names expires.
    pub expires_us: u64,
}

#[derive(Debug)]
pub struct NameFile {
    pub info: NameFileInfo,
    pub file: OwnedFile,
    handle: File,
    filter: OnceLock<(Vec<u64>, Reservation)>,
}

fn hash(stem: &str, number: Option<u64>) -> u64 {
    let stem = stable_hash(stem.as_bytes());
    number.map_or(stem, |number| {
        stable_hash([stem, number >> NUMBER_BITS].map(u64::to_le_bytes).as_flattened())
    })
}

impl NameRecord {
    pub fn cut(names: SavedNames, expires_us: u64) -> impl Iterator<Item = Self> {
        let SavedNames { stem, numbers, tables, .. } = names;
        let Some((first, last)) = numbers else {
            return Either::Left([Self { stem, numbers, tables, expires_us }].into_iter());
        };
        Either::Right((first >> NUMBER_BITS..=last >> NUMBER_BITS).map(move |high| {
            let start = high << NUMBER_BITS;
            let numbers = Some((first.max(start), last.min(start | ((1 << NUMBER_BITS) - 1))));
            Self { stem: stem.clone(), numbers, tables: tables.clone(), expires_us }
        }))
    }

    pub fn into_names(self, now_us: u64) -> SavedNames {
        let retention = std::time::Duration::from_micros(self.expires_us.saturating_sub(now_us));
        SavedNames { stem: self.stem, numbers: self.numbers, tables: self.tables, retention }
    }

    pub fn hash(&self) -> u64 {
        hash(&self.stem, self.numbers.map(|(first, _)| first))
    }

    fn has(&self, stem: &str, number: Option<u64>) -> bool {
        self.stem == stem
            && match (self.numbers, number) {
                (Some((first, last)), Some(number)) => (first..=last).contains(&number),
                (numbers, number) => numbers.is_none() && number.is_none(),
            }
    }
}

impl NameFileInfo {
    fn page_of(&self, hash: u64) -> u64 {
        ((u128::from(hash) * u128::from(self.pages)) >> 64) as u64
    }
}

impl NameFile {
    /// Writes and syncs about `count` records, which come in the order of their hashes.
    pub fn write(
        dir: &Path,
        count: u64,
        records: impl Iterator<Item = Result<NameRecord>>,
    ) -> Result<Self> {
        let mut info = NameFileInfo { pages: count / RECORDS_PER_PAGE + 1, ..Default::default() };
        let file = OwnedFile::create_with(dir, EXTENSION, |file| {
            let (mut out, mut records) = (BufWriter::new(file), records.peekable());
            let mut offsets = vec![0];
            for number in 0..info.pages {
                let is_own = |next: &Result<NameRecord>| {
                    !next.as_ref().is_ok_and(|next| info.page_of(next.hash()) > number)
                };
                let page: Vec<_> = records.peeking_take_while(is_own).try_collect()?;
                let sealed = codec::encode(&(number, &page));
                out.write_all(&sealed)?;
                info.records += page.len() as u64;
                info.pages_bytes += sealed.len() as u64;
                info.expires_us =
                    page.iter().map(|it| it.expires_us).fold(info.expires_us, u64::max);
                offsets.push(info.pages_bytes);
            }
            offsets.iter().try_for_each(|offset| out.write_all(&offset.to_le_bytes()))?;
            Ok(out.flush()?)
        })?;
        Self::open(file, info)
    }

    pub fn open(file: OwnedFile, info: NameFileInfo) -> Result<Self> {
        let handle = File::open(file.path()).map_err(|error| file.read_error(error))?;
        Ok(Self { info, file, handle, filter: OnceLock::new() })
    }

    /// Writes the names of several files as one, without those that have expired.
    pub fn merge(dir: &Path, files: &[impl AsRef<Self>], expired_before_us: u64) -> Result<Self> {
        let files = files.iter().map(AsRef::as_ref);
        let count = files.clone().map(|file| file.info.records).sum();
        // An error sorts first, so that it is met at once.
        let keyed =
            |record: Result<NameRecord>| (record.as_ref().ok().map(NameRecord::hash), record);
        let merged = files.map(|file| file.records().map(keyed)).kmerge_by(|a, b| a.0 < b.0);
        let records = merged.map(|(_, record)| record);
        Self::write(dir, count, records.filter_ok(|record| record.expires_us >= expired_before_us))
    }

    /// The records that have the name, in any of the files.
    pub fn find(files: &[impl AsRef<Self>], name: &str) -> Result<Vec<NameRecord>> {
        let (stem, number) = split(name);
        let (hash, mut found) = (hash(stem, number), Vec::new());
        for file in files.iter().map(AsRef::as_ref).filter(|file| file.may_have(hash)) {
            let page = file.page(file.info.page_of(hash))?;
            found.extend(page.into_iter().filter(|record| record.has(stem, number)));
        }
        Ok(found)
    }

    pub fn records(&self) -> impl Iterator<Item = Result<NameRecord>> {
        (0..self.info.pages).map(|number| self.page(number)).flatten_ok()
    }

    /// Checks every page, and returns how many bytes that took.
    pub fn verify(&self) -> Result<u64> {
        // Each reads ahead in its own part of the file.
        let (pages, offsets) = (self.file.on_disk()?, self.file.on_disk()?);
        let read = |bytes: &mut [u8], offset| {
            let part = if offset < self.info.pages_bytes { &pages } else { &offsets };
            part.read(offset, bytes.len()).map(|read| bytes.copy_from_slice(&read))
        };
        (0..self.info.pages).try_for_each(|number| self.checked_page(number, read, |_| Ok(())))?;
        Ok(self.info.pages_bytes)
    }

    /// Makes the file's filter if it has none, and if that leaves half of the budget free. Returns
    /// whether it did.
    pub fn load_filter(&self, budget: &Budget) -> Result<bool> {
        let words = (self.info.records / RECORDS_PER_FILTER_WORD + 1) as usize;
        let bytes = words * size_of::<u64>();
        if self.filter.get().is_some() || budget.used_bytes() + bytes > budget.limit_bytes() / 2 {
            return Ok(false);
        }
        let (memory, mut filter) = (budget.charge(bytes), vec![0; words]);
        for record in self.records() {
            let (index, bits) = filter_place(record?.hash(), words);
            filter[index] |= bits;
        }
        Ok(self.filter.set((filter, memory)).is_ok())
    }

    fn may_have(&self, hash: u64) -> bool {
        self.filter.get().is_none_or(|(filter, _)| {
            let (index, bits) = filter_place(hash, filter.len());
            filter[index] & bits == bits
        })
    }

    fn page(&self, number: u64) -> Result<Vec<NameRecord>> {
        let read = |bytes: &mut [u8], offset| self.handle.read_exact_at(bytes, offset);
        self.checked_page(number, read, codec::from_slice)
    }

    fn checked_page<T>(
        &self,
        number: u64,
        read: impl Fn(&mut [u8], u64) -> std::io::Result<()>,
        decode: impl Fn(&[u8]) -> Result<T>,
    ) -> Result<T> {
        let read = |bytes: &mut [u8], offset| {
            read(bytes, offset).map_err(|error| self.file.read_error(error))
        };
        let mut offsets = [[0; OFFSET_BYTES as usize]; 2];
        read(offsets.as_flattened_mut(), self.info.pages_bytes + number * OFFSET_BYTES)?;
        let [start, end] = offsets.map(u64::from_le_bytes);
        if start > end || end > self.info.pages_bytes {
            return Err(self.file.corrupted("a page lies outside it"));
        }
        let mut sealed = vec![0; (end - start) as usize];
        read(&mut sealed, start)?;
        match codec::unseal(&sealed).and_then(codec::split::<u64>) {
            Ok((own, records)) if own == number => decode(records),
            Ok(_) => Err(self.file.corrupted("a page is out of place")),
            Err(error) => Err(self.file.corrupted(error)),
        }
    }
}
