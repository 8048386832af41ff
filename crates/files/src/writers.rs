//! Whether a file is still being written.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

/// A busy writer that cannot be seen, as on another machine, changes its file within this time.
const BUSY_WITHIN: Duration = Duration::from_secs(1);

/// A file from a machine whose clock is ahead counts as older too.
fn age(path: &Path) -> io::Result<Duration> {
    Ok(path.metadata()?.modified()?.elapsed().unwrap_or_else(|ahead| ahead.duration()))
}

/// `read_bytes` is where the file ended when it was read.
pub fn is_being_written(path: &Path, read_bytes: u64) -> io::Result<bool> {
    std::thread::sleep(BUSY_WITHIN.saturating_sub(age(path)?));
    // In this order, a writer that closes the file meanwhile is seen too.
    Ok(is_open_for_writing(&path.canonicalize()?) || path.metadata()?.len() != read_bytes)
}

/// Only Linux says, and only of the processes that this user may inspect.
fn is_open_for_writing(path: &Path) -> bool {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let mut open = entries(Path::new("/proc")).flat_map(|it| entries(&it.path().join("fd")));
    open.any(|link| {
        fs::read_link(link.path()).is_ok_and(|target| target == path)
            && link.metadata().is_ok_and(|it| it.permissions().mode() & 0o200 != 0)
    })
}
