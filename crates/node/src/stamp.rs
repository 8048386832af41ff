//! How a node's folder knows that it is a copy.
//!
//! The file `stamp` holds the time at which the file system created it. No copy of files can keep
//! that time, whereas a rename, a new owner or another mount does. A folder without a readable
//! stamp, or on a file system without such times, counts as an original.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use tidemark_base::{codec, fs};

const FILE: &str = "stamp";
/// There from when a copy is accepted, or found out by its claims, until its cluster has been told.
const ACCEPTED: &str = "accepted";

fn birth_time(path: &Path) -> Option<Duration> {
    path.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()
}

fn read(path: &Path) -> Option<Duration> {
    codec::decode(&std::fs::read(path).ok()?).ok()
}

/// Whether a folder's files were copied since a node last served from it.
pub fn is_copy(dir: &Path) -> bool {
    let path = dir.join(FILE);
    read(&path).zip(birth_time(&path)).is_some_and(|(stamped, born)| stamped != born)
}

/// Whether a folder lacks the stamp that a node would have left in it on this file system.
pub(crate) fn is_missing(dir: &Path) -> bool {
    let path = dir.join(FILE);
    !path.exists() || read(&path) != birth_time(&path)
}

/// Makes a folder an original. The file is new each time, so that an older stamp which is written
/// over it does not match.
pub fn renew(dir: &Path) -> io::Result<()> {
    let path = dir.join(FILE);
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    if let Some(born) = birth_time(&draft) {
        file.write_all(&codec::encode(&born))?;
    }
    file.sync_all()?;
    std::fs::rename(&draft, &path)?;
    fs::sync_parent(&path)
}

/// Makes a copy an original, though the original may still be in use.
pub fn accept(dir: &Path) -> io::Result<()> {
    fs::write_atomically(&dir.join(ACCEPTED), &[])?;
    renew(dir)
}

pub(crate) fn was_accepted(dir: &Path) -> bool {
    dir.join(ACCEPTED).exists()
}

pub(crate) fn forget_acceptance(dir: &Path) -> io::Result<()> {
    std::fs::remove_file(dir.join(ACCEPTED))
}
