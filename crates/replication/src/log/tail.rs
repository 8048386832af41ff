//! Makes the last sync before a crash all or nothing, and tells a torn write from damage.
//!
//! One sync is a run of the engine's batches, closed by the one that holds the records. A power cut
//! may tear any of them, but the engine checks the entries of the last only. And it would cut a
//! file at any bad batch, even one that was acknowledged. So this does the cutting before the engine
//! opens, and the engine is told to tolerate nothing. Nothing before a marker is cut, since that is
//! written only after a sync.
//!
//! The files of rewrites can hold no marker. So before any original goes, a small file beside them
//! is told how far they are synced.
//!
//! This reads the engine's format: after the file's header, each batch is
//! `length << 8 (8) | footer's offset (8) | entries | their CRC-32 (4) | footer | its CRC-32 (4)`,
//! and the last has the file's number mixed in.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidemark_base::direct::OnDisk;
use tidemark_base::{Code, Result, codec, fs};

const FILE_HEADER_BYTES: usize = 69;
pub const BATCH_HEADER_BYTES: usize = 16;
const REWRITES: &str = "rewrite";
const MARK: &str = "rewritten";

/// Reads a file that is written in place, and sees to it that the disk has what was read.
///
/// After a failed sync, Linux keeps the pages that it could not write, and counts them as written.
/// No later sync saves them, and dropping them can leave their blocks unreadable. So they go to a new
/// file. A node's other files are written once, and nothing names one before its sync has succeeded.
fn read_durably(path: &Path) -> Result<Vec<u8>> {
    let cached = std::fs::read(path).map_err(|error| fs::read_error(path, error))?;
    if !OnDisk::open(path).and_then(|file| file.read_all()).is_ok_and(|saved| saved == cached) {
        tracing::warn!(?path, "the disk lacks a part of the log, which is written again");
        fs::write_atomically(path, &cached)?;
    }
    Ok(cached)
}

/// How far the rewrites are synced: a file's number, and a length.
#[derive(Clone, Copy, PartialEq)]
struct Mark(u64, usize);

impl Mark {
    /// `None` if there is none that is whole, as in formats 1 and 2.
    fn read(dir: &Path) -> Option<Self> {
        let numbers: [[u8; 8]; 2] = codec::decode(&read_durably(&dir.join(MARK)).ok()?).ok()?;
        let [file, length] = numbers.map(u64::from_le_bytes);
        Some(Self(file, length as usize))
    }

    /// Its size is fixed and it is written in place, so that a full disk takes it.
    fn save(self, dir: &Path) -> io::Result<()> {
        let file = File::options().create(true).write(true).truncate(false).open(dir.join(MARK))?;
        file.write_all_at(&codec::encode(&[self.0, self.1 as u64].map(u64::to_le_bytes)), 0)?;
        file.sync_data()
    }
}

/// The last file of one of the engine's two queues.
struct Tail {
    path: PathBuf,
    number: u64,
    bytes: Vec<u8>,
}

/// What the footers of two kinds of batch hold.
#[derive(Clone, Copy)]
pub struct Keys {
    /// One that closes a run.
    pub closing: &'static [u8],
    /// The marker that follows its sync.
    pub synced: &'static [u8],
}

struct Batch<'a> {
    offset: usize,
    entries: &'a [u8],
    footer: &'a [u8],
}

fn has_checksum(sealed: &[u8], mixed_in: u32) -> bool {
    let parts = sealed.split_last_chunk();
    parts.is_some_and(|(body, crc)| crc32fast::hash(body) == u32::from_le_bytes(*crc) ^ mixed_in)
}

impl Batch<'_> {
    fn end(&self) -> usize {
        self.offset + BATCH_HEADER_BYTES + self.entries.len() + self.footer.len()
    }

    fn is_torn(&self) -> bool {
        !self.entries.is_empty() && !has_checksum(self.entries, 0)
    }

    fn has_key(&self, key: &[u8]) -> bool {
        self.footer.windows(key.len()).any(|bytes| bytes == key)
    }
}

/// One queue's files and their numbers, in order.
fn files_of(dir: &Path, extension: &str) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in dir.read_dir()? {
        let path = entry?.path();
        let number = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
        let is_in_queue = path.extension().is_some_and(|it| it == extension);
        files.extend(number.filter(|_| is_in_queue).map(|number| (number, path)));
    }
    files.sort();
    Ok(files)
}

impl Tail {
    /// Deletes a file that never got its header, as on a full disk. The engine goes on with the
    /// one before, which is then the one that may be torn.
    fn find(dir: &Path, extension: &str) -> Result<Option<Self>> {
        let mut files = files_of(dir, extension)?;
        while let Some((number, path)) = files.pop() {
            let bytes = read_durably(&path)?;
            if bytes.len() > FILE_HEADER_BYTES || (bytes.len() == FILE_HEADER_BYTES && bytes[0] > 0)
            {
                return Ok(Some(Self { path, number, bytes }));
            }
            std::fs::remove_file(path)?;
        }
        Ok(None)
    }

    /// The batch that begins here, if its footer is whole.
    fn batch_at(&self, offset: usize) -> Option<Batch<'_>> {
        let rest = self.bytes.get(offset..)?;
        let number = |at: usize| Some(u64::from_be_bytes(*rest.get(at..)?.first_chunk()?) as usize);
        let (front, footer) = rest.get(..number(0)? >> 8)?.split_at_checked(number(8)?)?;
        let batch = Batch { offset, entries: front.get(BATCH_HEADER_BYTES..)?, footer };
        has_checksum(footer, self.number as u32).then_some(batch)
    }

    /// The batches up to the first whose footer is not whole, and where they end.
    fn batches(&self, from: usize) -> (Vec<Batch<'_>>, usize) {
        let first = self.batch_at(from);
        let batches: Vec<_> = std::iter::successors(first, |it| self.batch_at(it.end())).collect();
        let end = batches.last().map_or(from, Batch::end);
        (batches, end)
    }

    /// Cuts at the first torn batch of the last run. Damage to the entries of earlier runs is left
    /// for their readers to find.
    fn settle_appends(&self, keys: Keys) -> Result<()> {
        let (batches, end) = self.batches(FILE_HEADER_BYTES);
        // A run begins only once the one before is synced, and with it all that came earlier.
        let is_synced =
            (end..self.bytes.len()).filter_map(|offset| self.batch_at(offset)).any(|batch| {
                batch.has_key(keys.synced)
                    || batch.has_key(keys.closing) && self.batch_at(batch.end()).is_some()
            });
        if is_synced {
            let path = self.path.display();
            return Err(Code::CORRUPTED.error(format!("{path} is damaged at byte {end}")));
        }
        let mut backwards = batches.iter().rev();
        let last = backwards.next();
        let last_run = last.into_iter().chain(backwards.take_while(|it| !it.has_key(keys.closing)));
        let unsynced = last_run.take_while(|it| !it.has_key(keys.synced));
        let length = unsynced.filter(|it| it.is_torn()).last().map_or(end, |torn| torn.offset);
        if self.bytes[length..].iter().any(|byte| *byte != 0) {
            let path = &self.path;
            tracing::warn!(?path, length, "the log ends in an unfinished write, which is cut off");
        }
        self.cut(length)
    }

    /// What follows the mark is copies whose originals are still there. Any of it may be torn.
    fn settle_rewrites(&self, mark: Option<Mark>) -> Result<()> {
        let (batches, end) = self.batches(FILE_HEADER_BYTES);
        let torn = match mark {
            None => batches.iter().rev().take_while(|batch| batch.is_torn()).last(),
            Some(Mark(file, length)) => {
                let synced = if file < self.number { 0 } else { length };
                if end < synced {
                    let path = self.path.display();
                    return Err(Code::CORRUPTED.error(format!("{path} is damaged at byte {end}")));
                }
                batches.iter().find(|batch| batch.offset >= synced && batch.is_torn())
            }
        };
        self.cut(torn.map_or(end, |torn| torn.offset))
    }

    /// Also syncs the rest, which a killed process may have left in the page cache.
    fn cut(&self, length: usize) -> Result<()> {
        let file = File::options().write(true).open(&self.path)?;
        file.set_len(length as u64)?;
        Ok(file.sync_all()?)
    }
}

pub fn settle(dir: &Path, keys: Keys) -> Result<()> {
    // This is the engine's own lock, so a log that is in use is never cut.
    let lock = File::create(dir.join("LOCK"))?;
    lock.try_lock().map_err(|_| Code::IO_ERROR.error(format!("{} is in use", dir.display())))?;
    if let Some(tail) = Tail::find(dir, "raftlog")? {
        tail.settle_appends(keys)?;
    }
    let (tail, mark) = (Tail::find(dir, REWRITES)?, Mark::read(dir));
    if let Some(Mark(file, length)) = mark
        && length > FILE_HEADER_BYTES
        && tail.as_ref().is_none_or(|tail| tail.number < file)
    {
        let dir = dir.display();
        return Err(Code::CORRUPTED.error(format!("{dir} has lost its file of rewrites {file}")));
    }
    tail.map_or(Ok(()), |tail| tail.settle_rewrites(mark))?;
    Ok(lock.unlock()?)
}

/// Notes that the rewrites are synced as far as they go. Without that, damage to the newest may
/// pass for a tear, which is no reason to keep a full disk's old files.
pub fn mark_rewrites(dir: &Path) {
    let mark = || {
        let Some((number, path)) = files_of(dir, REWRITES)?.pop() else { return Ok(()) };
        let old = Mark::read(dir);
        let from = old.filter(|mark| mark.0 == number).map_or(FILE_HEADER_BYTES, |mark| mark.1);
        let (mut file, mut bytes) = (File::open(&path)?, Vec::new());
        file.seek(SeekFrom::Start(from as u64))?;
        file.read_to_end(&mut bytes)?;
        let new = Mark(number, from + Tail { path, number, bytes }.batches(0).1);
        if old == Some(new) { Ok(()) } else { new.save(dir) }
    };
    if let Err(error) = mark() {
        tracing::warn!(%error, "cannot note how far the log's rewrites are synced");
    }
}
