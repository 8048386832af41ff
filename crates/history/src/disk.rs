//! What faults do to a stopped node's folder.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;

pub struct Damage {
    pub path: PathBuf,
    pub offset: u64,
    inverted: Vec<u8>,
}

impl Damage {
    pub fn remains(&self) -> bool {
        let mut bytes = vec![0; self.inverted.len()];
        let read =
            fs::File::open(&self.path).and_then(|it| it.read_exact_at(&mut bytes, self.offset));
        read.is_ok() && bytes == self.inverted
    }
}

/// Inverts bytes in up to `most` files, the largest first.
pub fn damage(dir: &Path, most: usize, random: &mut Rng) -> std::io::Result<Vec<Damage>> {
    let mut files = files_under(dir)?;
    files.retain(|(bytes, _)| *bytes > 0);
    files.sort_unstable_by(|a, b| b.cmp(a));
    // The rest are any, so that manifests and small runs have their turn.
    random.shuffle(files.get_mut(1..).unwrap_or_default());
    let invert = |(_, path): (u64, PathBuf)| {
        let contents = fs::read(&path)?;
        // Zeros at the end are room for entries to come.
        let offset = random.usize(..=contents.iter().rposition(|&byte| byte != 0).unwrap_or(0));
        let inverted: Vec<_> = contents[offset..].iter().take(8).map(|byte| !byte).collect();
        fs::File::options().write(true).open(&path)?.write_all_at(&inverted, offset as u64)?;
        Ok(Damage { path, offset: offset as u64, inverted })
    };
    files.into_iter().take(most).map(invert).collect()
}

/// Each file's size and path.
pub fn files_under(dir: &Path) -> std::io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        match path.metadata()? {
            metadata if metadata.is_dir() => files.extend(files_under(&path)?),
            metadata => files.push((metadata.len(), path)),
        }
    }
    Ok(files)
}

pub fn copy_folder(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
