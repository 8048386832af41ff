//! A store's data files. Each holds runs end to end, and only a manifest knows where.
//!
//! A file is appended to by one writer and then never changes. Names are random, so replicas can
//! adopt each other's files. A file is deleted when no layer or checkpoint holds it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Result, env};

use crate::run::malformed;

const EXTENSION: &str = "runs";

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
}

impl DataFile {
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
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
    pub written_bytes: u64,
}

impl Files {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), files: BTreeMap::new(), written_bytes: 0 }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.files.values().filter_map(|handles| handles.last()).map(|file| file.bytes()).sum()
    }

    /// Appends to the file in `slot`, which is created if there is none.
    pub fn append(&mut self, slot: &mut Option<Arc<DataFile>>, bytes: &[u8]) -> Result<Extent> {
        let file = match slot {
            Some(file) => file.clone(),
            None => slot.insert(self.create()?).clone(),
        };
        let offset = file.bytes();
        file.file.write_all_at(bytes, offset)?;
        file.bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.written_bytes += bytes.len() as u64;
        Ok(Extent { file, offset, bytes: bytes.len() as u64 })
    }

    /// Opens a synced file that is in the folder.
    pub fn adopt(&mut self, name: FileName) -> Result<Arc<DataFile>> {
        let file = File::open(name.in_dir(&self.dir)).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => malformed("a file is missing"),
            _ => error.into(),
        })?;
        let bytes = file.metadata()?.len().into();
        Ok(self.register(DataFile { name, file, bytes, is_synced: true.into() }))
    }

    /// Deletes the files that nothing holds.
    pub fn collect(&mut self) -> Result<()> {
        let mut unheld = self.files.extract_if(.., |_, handles| {
            handles.retain(|file| Arc::strong_count(file) > 1);
            handles.is_empty()
        });
        Ok(unheld.try_for_each(|(name, _)| fs::remove_file(name.in_dir(&self.dir)))?)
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
        Ok(self.register(DataFile { name, file, bytes: 0.into(), is_synced: false.into() }))
    }

    fn register(&mut self, file: DataFile) -> Arc<DataFile> {
        let file = Arc::new(file);
        self.files.entry(file.name).or_default().push(file.clone());
        file
    }
}
