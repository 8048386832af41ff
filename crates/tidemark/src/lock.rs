//! One process to a folder. The lock is the system's, so it ends with its holder, even by `kill -9`.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use nix::unistd::Pid;

const FILE: &str = "pid";
/// A holder that was just killed may take this long to exit.
const PATIENCE: Duration = Duration::from_secs(3);

pub struct FolderLock {
    _file: File,
}

impl FolderLock {
    /// Takes the folder, unless it is of an unknown format. One that it creates is closed to the
    /// machine's other users.
    pub fn take(dir: &Path) -> anyhow::Result<Self> {
        let unknown = || format!("{} is of another release, and is left as it is", dir.display());
        tidemark_node::check_format(dir).with_context(unknown)?;
        let open = || {
            if !dir.exists() {
                tidemark_base::fs::create_dir(dir)?;
                fs::set_permissions(dir, fs::Permissions::from_mode(0o700))?;
            }
            File::options().create(true).truncate(false).write(true).open(dir.join(FILE))
        };
        let mut file = open().with_context(|| format!("cannot open {}", dir.display()))?;
        let deadline = Instant::now() + PATIENCE;
        while let Err(error) = file.try_lock() {
            if let TryLockError::Error(error) = error {
                bail!("cannot lock {}: {error}", dir.display());
            }
            if Instant::now() > deadline {
                let holder =
                    holder(dir).map_or("another process".into(), |p| format!("process {p}"));
                bail!("{} is in use by {holder}", dir.display());
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        file.set_len(0)?;
        // Only messages and `up` read the number, so a full disk need not keep the node down.
        let _ = file.write_all(format!("{}\n", std::process::id()).as_bytes());
        Ok(Self { _file: file })
    }
}

/// The process that has taken a folder, if any has.
pub fn holder(dir: &Path) -> Option<Pid> {
    let path = dir.join(FILE);
    let Err(TryLockError::WouldBlock) = File::open(&path).ok()?.try_lock_shared() else {
        return None;
    };
    let pid = fs::read_to_string(path).ok()?.strip_suffix('\n')?.parse().ok()?;
    (pid > 1).then(|| Pid::from_raw(pid))
}
