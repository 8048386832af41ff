//! The engine's way to its files, which sees two moments that the engine does not tell of: a sync
//! that fails, and the deletion of a file whose live entries have been copied.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};
use tidemark_base::env;

use super::tail;

type Plain = DefaultFileSystem;

#[cfg(test)]
thread_local!(pub static SYNCS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });

/// Holds the log's folder.
pub struct Files(pub PathBuf);

pub struct File<H = <Plain as FileSystem>::Handle>(Arc<H>);

impl<H: Handle> Handle for File<H> {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.0.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.0.file_size()
    }

    /// The next sync would succeed without the lost pages, and a purge would then delete their originals.
    fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        SYNCS.set(SYNCS.get() + 1);
        self.0.sync().or_else(|error| env::halt(format_args!("the log cannot be synced: {error}")))
    }
}

impl FileSystem for Files {
    type Handle = File;
    type Reader = <Plain as FileSystem>::Reader;
    type Writer = <Plain as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        DefaultFileSystem.create(path).map(|file| File(file.into()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        DefaultFileSystem.open(path, permission).map(|file| File(file.into()))
    }

    /// The engine has synced its rewrites by now, and writes none meanwhile.
    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        tail::mark_rewrites(&self.0);
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.0.clone())
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(file.0.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Failing;

    impl Handle for Failing {
        fn truncate(&self, _: usize) -> io::Result<()> {
            Ok(())
        }

        fn file_size(&self) -> io::Result<usize> {
            Ok(0)
        }

        fn sync(&self) -> io::Result<()> {
            Err(io::ErrorKind::StorageFull.into())
        }
    }

    #[test]
    #[should_panic(expected = "node halted: the log cannot be synced")]
    fn a_failed_sync_stops_the_node_whatever_its_error_says() {
        env::simulate(tidemark_base::Timestamp(0));
        _ = File(Arc::new(Failing)).sync();
    }
}
