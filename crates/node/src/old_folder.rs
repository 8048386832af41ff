//! Emptying a node's folder without deleting what may be some cluster's only copy.

use std::io;
use std::path::{Path, PathBuf};

use tidemark_base::fs;

use crate::{IDENTITY, LOG, META, REPLICAS};

/// Moves a closed folder's data into a new one within it, and returns that. The log shows that this
/// is due, so it goes last, and the next start finishes what a crash has cut short.
pub(crate) fn set_aside(dir: &Path) -> io::Result<PathBuf> {
    let mut number = 1;
    let aside = loop {
        let aside = dir.join(format!("untraced.{number}"));
        if !aside.join(LOG).try_exists()? {
            break aside;
        }
        number += 1;
    };
    fs::create_dir(&aside)?;
    for name in [REPLICAS, META, IDENTITY, LOG] {
        let (from, to) = (dir.join(name), aside.join(name));
        if from.try_exists()? {
            std::fs::rename(&from, &to)?;
            fs::sync_parent(&to).and_then(|()| fs::sync_parent(&from))?;
        }
    }
    Ok(aside)
}
