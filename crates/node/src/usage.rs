//! What a node uses and knows, for its metrics.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use tidemark_base::Set;
use tidemark_meta::EpochRecord;
pub use tidemark_net::Traffic;

use crate::Node;

/// The files in a node's folder.
#[derive(Clone, Copy, Default)]
pub struct Files {
    pub count: u64,
    pub bytes: u64,
}

impl Files {
    /// Files that vanish meanwhile are left out. One with several names counts once.
    fn add(&mut self, dir: &Path, seen: &mut Set<u64>) {
        for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(file) if file.is_dir() => self.add(&entry.path(), seen),
                Ok(file) if file.nlink() > 1 && !seen.insert(file.ino()) => {}
                Ok(file) => (self.count, self.bytes) = (self.count + 1, self.bytes + file.len()),
                Err(_) => {}
            }
        }
    }
}

impl Node {
    /// Walks the whole folder, and so blocks.
    pub fn files(&self) -> Files {
        let mut files = Files::default();
        self.scratch_dir().parent().into_iter().for_each(|dir| files.add(dir, &mut Set::default()));
        files
    }

    /// The newest epoch that this node has heard of.
    pub fn known_record(&self) -> Option<Arc<EpochRecord>> {
        self.cluster().ok()?.newest_known().map(|known| known.record.clone())
    }

    /// Whether this node believes that it drives the epochs.
    pub fn is_coordinator(&self) -> bool {
        self.cluster().is_ok_and(|cluster| cluster.meta_term().is_ok())
    }
}
