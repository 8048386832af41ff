//! The files that have arrived for a checkpoint which is not installed yet.
//!
//! They outlast a transfer that breaks off, and a restart, so that the next one fetches only the
//! rest. Each is a hard link that is named by its contents' fingerprint, and is made once the file is
//! whole and synced. A group's folder goes when a checkpoint has been installed or rejected, or when
//! none has been offered for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::machine::KnownFile;
use tidemark_base::{GroupId, env};
use tokio::sync::oneshot;

use crate::courier::Scratch;

/// The one thing in the scratch folder that a restart should keep.
pub const STOCK_FOLDER: &str = "stock";
/// Longer than an election, a restart, or the wait for a leader's other transfers usually is.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(crate) struct Stocks {
    dir: PathBuf,
    folders: Arc<Mutex<BTreeMap<PathBuf, Weak<Scratch>>>>,
}

/// One transfer's use of its group's folder.
pub(crate) struct Stock {
    dir: PathBuf,
    /// By their names in the checkpoint.
    known: BTreeMap<String, KnownFile>,
    _in_use: oneshot::Sender<()>,
}

impl Stocks {
    pub fn open(scratch_dir: &Path) -> Self {
        let stocks = Self { dir: scratch_dir.join(STOCK_FOLDER), folders: Arc::default() };
        for left in stocks.dir.read_dir().into_iter().flatten().flatten() {
            stocks.keep(left.path());
        }
        stocks
    }

    /// For a checkpoint of which the machine can tell these files by their contents, if any.
    pub fn of(&self, group: GroupId, known: Vec<KnownFile>) -> Option<Stock> {
        let dir = self.dir.join(group.to_string());
        let _in_use = (!known.is_empty()).then(|| self.keep(dir.clone()))?;
        let known = known.into_iter().map(|file| (file.name.clone(), file)).collect();
        Some(Stock { dir, known, _in_use })
    }

    /// Keeps a folder until some time after the result is dropped.
    fn keep(&self, dir: PathBuf) -> oneshot::Sender<()> {
        let mut folders = self.folders.lock();
        folders.retain(|_, folder| folder.strong_count() > 0);
        let folder = folders.get(&dir).and_then(Weak::upgrade);
        let folder = folder.unwrap_or_else(|| Arc::new(Scratch(dir.clone())));
        folders.insert(dir, Arc::downgrade(&folder));
        let (in_use, unused) = oneshot::channel();
        tokio::spawn(async move {
            let _dropped = unused.await;
            tokio::time::sleep(KEPT_FOR).await;
            env::blocking(move || drop(folder)).await;
        });
        in_use
    }
}

/// Its methods block. A link that cannot be made only means that the file is fetched.
impl Stock {
    fn path(&self, file: &KnownFile) -> PathBuf {
        self.dir.join(format!("{:016x}", file.fingerprint))
    }

    /// Deletes what this checkpoint has no use for, so that a folder never holds more than one.
    pub fn prune(&self) {
        let wanted: BTreeSet<_> = self.known.values().map(|file| self.path(file)).collect();
        let paths = self.dir.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| !wanted.contains(path)).for_each(|path| _ = std::fs::remove_file(path));
    }

    /// Links a file to `path`, if the machine or this folder has it.
    pub fn supply(&self, name: &str, length: u64, path: &Path) -> bool {
        let Some(file) = self.known.get(name) else { return false };
        let is_whole = |copy: &PathBuf| copy.metadata().is_ok_and(|it| it.len() == length);
        let mut copies = file.own.iter().cloned().chain([self.path(file)]).filter(is_whole);
        copies.any(|copy| std::fs::hard_link(copy, path).is_ok())
    }

    pub fn add(&self, name: &str, path: &Path) {
        if let Some(file) = self.known.get(name) {
            _ = std::fs::create_dir_all(&self.dir)
                .and_then(|()| std::fs::hard_link(path, self.path(file)));
        }
    }

    pub fn clear(&self) {
        _ = std::fs::remove_dir_all(&self.dir);
    }
}
