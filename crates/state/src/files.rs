//! A store's data files. Each holds runs end to end, and only a manifest knows where.
//!
//! A file is appended to by one writer and then never changes. Names are random, so replicas can
//! adopt each other's files. A file that no layer or checkpoint holds is deleted, or written over
//! under a new name, since freeing a disk's blocks holds up its other writes. Such a file may be
//! longer than its contents.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Map, Result, env};

use crate::layer::Layer;
use crate::run::malformed;
use crate::uncached::Appender;

const EXTENSION: &str = "runs";
/// A file is deleted whole, so one that is shared by many layers takes only so much.
const FULL_BYTES: u64 = if cfg!(test) { 2000 } else { 16 << 20 };
/// The sizes of file that are worth writing over.
const SPARE_BYTES: Range<u64> = FULL_BYTES / 4..FULL_BYTES * 2;
/// Files come free in bursts, at checkpoints. One that has not been needed for this long is deleted.
const KEEP_SPARE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileName(u64);

impl FileName {
    pub fn in_dir(self, dir: &Path) -> PathBuf {
        dir.join(format!("{:016x}.{EXTENSION}", self.0))
    }
}

pub struct DataFile {
    pub name: FileName,
    file: File,
    bytes: AtomicU64,
    is_synced: AtomicBool,
    /// Its layers that are open, by offset, so that none is open twice.
    pub layers: Mutex<Map<u64, Weak<Layer>>>,
}

impl DataFile {
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn is_full(&self) -> bool {
        self.bytes() >= FULL_BYTES
    }

    /// Makes a finished file's contents durable. A failed sync may have dropped pages that are
    /// nowhere else, so it stops the node.
    pub fn sync(&self) {
        if !self.is_synced.swap(true, Relaxed)
            && let Err(error) = self.file.sync_data()
        {
            env::halt(format!("cannot sync a file of view state: {error}"));
        }
    }
}

/// A part of a file.
#[derive(Clone)]
pub struct Extent {
    pub file: Arc<DataFile>,
    pub offset: u64,
    pub bytes: u64,
}

impl Extent {
    pub fn new(file: Arc<DataFile>, offset: u64, bytes: u64) -> Result<Self> {
        match offset.checked_add(bytes).is_some_and(|end| end <= file.bytes()) {
            true => Ok(Self { file, offset, bytes }),
            false => Err(malformed("a file is too short")),
        }
    }

    pub fn read(&self, offset: u64, bytes: usize) -> Result<Bytes> {
        let mut buffer = vec![0; bytes];
        match self.file.file.read_exact_at(&mut buffer, self.offset + offset) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
                Err(malformed("a file is too short"))
            }
            read => Ok(read.map(|()| buffer.into())?),
        }
    }
}

pub struct Files {
    pub dir: PathBuf,
    /// A name has several handles if it was adopted again while it was in use.
    files: BTreeMap<FileName, Vec<Arc<DataFile>>>,
    /// Those that were made here. An earlier store in this folder may still have readers of others.
    made: BTreeSet<FileName>,
    /// Files that nothing holds, oldest first, each with its size and since when.
    spares: VecDeque<(FileName, u64, Instant)>,
    pub written_bytes: u64,
}

impl Files {
    pub fn new(dir: &Path) -> Self {
        let (files, made, spares) = Default::default();
        Self { dir: dir.to_owned(), files, made, spares, written_bytes: 0 }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.held_bytes() + self.spare_bytes()
    }

    fn held_bytes(&self) -> u64 {
        self.files.values().filter_map(|handles| handles.last()).map(|file| file.bytes()).sum()
    }

    fn spare_bytes(&self) -> u64 {
        self.spares.iter().map(|(_, bytes, _)| bytes).sum()
    }

    /// An empty file made of a spare one, if `first_bytes` suggest that it will soon be full.
    pub fn reuse(&mut self, first_bytes: u64) -> Result<Option<Arc<DataFile>>> {
        let Some((old, ..)) = self.spares.front().filter(|_| first_bytes >= FULL_BYTES / 16) else {
            return Ok(None);
        };
        let (old, name) = (old.in_dir(&self.dir), FileName(env::random()));
        self.spares.pop_front();
        let file = File::options().read(true).write(true).open(&old)?;
        fs::rename(old, name.in_dir(&self.dir))?;
        self.made.insert(name);
        Ok(Some(self.register(name, file, 0, false)))
    }

    /// Appends to the file in `slot`, which is created if there is none.
    pub fn append(&mut self, slot: &mut Option<Arc<DataFile>>, bytes: &[u8]) -> Result<Extent> {
        self.extend(slot, |file, offset| {
            file.file.write_all_at(bytes, offset)?;
            Ok(offset + bytes.len() as u64)
        })
    }

    /// As [`Self::append`], for what `fill` pushes, which is unlikely to be read soon.
    pub fn append_uncached(
        &mut self,
        slot: &mut Option<Arc<DataFile>>,
        fill: impl FnOnce(&mut Appender) -> Result<()>,
    ) -> Result<Extent> {
        let dir = self.dir.clone();
        self.extend(slot, |file, offset| {
            let path = file.name.in_dir(&dir);
            let mut appender = Appender::new(&file.file, &path, offset);
            fill(&mut appender)?;
            Ok(appender.finish()?)
        })
    }

    /// `write` is given the offset of the file's end, and returns the new one.
    fn extend(
        &mut self,
        slot: &mut Option<Arc<DataFile>>,
        write: impl FnOnce(&DataFile, u64) -> Result<u64>,
    ) -> Result<Extent> {
        let file = match slot {
            Some(file) => file.clone(),
            None => slot.insert(self.create()?).clone(),
        };
        let offset = file.bytes();
        // A write that has filled the disk gives its room back.
        let end = write(&file, offset).inspect_err(|_| _ = file.file.set_len(offset))?;
        file.bytes.store(end, Relaxed);
        self.written_bytes += end - offset;
        Ok(Extent { file, offset, bytes: end - offset })
    }

    /// Another replica's checkpoint may bring back a file that this one had no more use for.
    pub fn forget_spare(&mut self, name: FileName) {
        self.spares.retain(|(spare, ..)| *spare != name);
    }

    /// Opens a synced file that is in the folder.
    pub fn adopt(&mut self, name: FileName) -> Result<Arc<DataFile>> {
        let file = File::open(name.in_dir(&self.dir)).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => malformed("a file is missing"),
            _ => error.into(),
        })?;
        let bytes = file.metadata()?.len();
        Ok(self.register(name, file, bytes, true))
    }

    /// Deletes the files that nothing holds, or keeps them as spares, up to half as much as is held.
    pub fn collect(&mut self) -> Result<()> {
        let is_unheld = |_: &_, handles: &mut Vec<Arc<DataFile>>| {
            // A scrub may take hold of a file at any moment, so counting its holders would not do.
            *handles = handles.drain(..).filter_map(|file| Arc::try_unwrap(file).err()).collect();
            handles.is_empty()
        };
        for (name, _) in self.files.extract_if(.., is_unheld) {
            let path = name.in_dir(&self.dir);
            match path.metadata()?.len() {
                bytes if self.made.remove(&name) && SPARE_BYTES.contains(&bytes) => {
                    self.spares.push_back((name, bytes, Instant::now()))
                }
                _ => fs::remove_file(path)?,
            }
        }
        let room_bytes = self.held_bytes() / 2;
        while let Some(&(name, _, since)) = self.spares.front()
            && (since.elapsed() >= KEEP_SPARE || self.spare_bytes() > room_bytes)
        {
            self.spares.pop_front();
            fs::remove_file(name.in_dir(&self.dir))?;
        }
        Ok(())
    }

    /// Deletes the data files that an earlier process left and no checkpoint names.
    pub fn remove_strays(&self) -> Result<()> {
        let known: Vec<_> = self.files.keys().map(|name| name.in_dir(&self.dir)).collect();
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION)
                && !known.contains(&path)
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn create(&mut self) -> Result<Arc<DataFile>> {
        let name = FileName(env::random());
        let file = File::create_new(name.in_dir(&self.dir))?;
        self.made.insert(name);
        Ok(self.register(name, file, 0, false))
    }

    fn register(
        &mut self,
        name: FileName,
        file: File,
        bytes: u64,
        is_synced: bool,
    ) -> Arc<DataFile> {
        let (bytes, is_synced) = (bytes.into(), is_synced.into());
        let file = Arc::new(DataFile { name, file, bytes, is_synced, layers: Mutex::default() });
        self.files.entry(file.name).or_default().push(file.clone());
        file
    }
}
