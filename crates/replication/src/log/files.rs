//! The engine's way to its files, which sees what the engine does not tell of: where a batch lands,
//! a sync that fails, why a read fails, and the deletion of a file whose live entries have been copied.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};
use tidemark_base::env;
use tidemark_base::machine::{LogFile, Logged};

use super::tail;

type Plain = DefaultFileSystem;

#[cfg(test)]
thread_local!(pub static SYNCS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });

/// Where the last batch of appends begins, and its size.
pub type LastAppend = Arc<Mutex<Option<(Logged, usize)>>>;

pub struct Files {
    pub dir: PathBuf,
    pub last_append: LastAppend,
}

pub struct File<H = <Plain as FileSystem>::Handle>(Arc<H>, PathBuf);

pub struct Reader {
    plain: <Plain as FileSystem>::Reader,
    file: Arc<File>,
}

impl Read for Reader {
    /// The engine's error lacks the number that tells a bad sector from a passing failure. So a
    /// read that fails is made again without the engine.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.plain.read(buffer).or_else(|_| {
            let mut file = std::fs::File::open(&self.file.1)?;
            file.seek(SeekFrom::Start(self.plain.stream_position()?))?;
            // The engine takes a short read for the file's end.
            let bytes = io::copy(&mut file.take(buffer.len() as u64), &mut &mut *buffer)?;
            self.plain.seek_relative(bytes as i64).map(|()| bytes as usize)
        })
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to)
    }
}

pub struct Writer {
    plain: <Plain as FileSystem>::Writer,
    next: Logged,
    /// `None` for a file of rewrites.
    last_append: Option<LastAppend>,
}

impl Write for Writer {
    fn write(&mut self, batch: &[u8]) -> io::Result<usize> {
        let bytes = self.plain.write(batch)?;
        self.last_append.iter().for_each(|last| *last.lock() = Some((self.next.clone(), bytes)));
        self.next.offset += bytes as u64;
        self.next.file.bytes.store(self.next.offset, Relaxed);
        Ok(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.plain.flush()
    }
}

impl Seek for Writer {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to).inspect(|offset| self.next.offset = *offset)
    }
}

impl WriteExt for Writer {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.plain.truncate(offset)?;
        self.plain.stream_position().map(|offset| self.next.offset = offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.plain.allocate(offset, size)
    }
}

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
    type Reader = Reader;
    type Writer = Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        DefaultFileSystem.create(&path).map(|file| File(file.into(), path.as_ref().into()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        DefaultFileSystem
            .open(&path, permission)
            .map(|file| File(file.into(), path.as_ref().into()))
    }

    /// The engine has synced its rewrites by now, and writes none meanwhile.
    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        tail::mark_rewrites(&self.dir);
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Self::Reader> {
        Ok(Reader { plain: DefaultFileSystem.new_reader(file.0.clone())?, file })
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Self::Writer> {
        let is_for_appends = file.1.extension().is_some_and(|it| it == "raftlog");
        Ok(Writer {
            plain: DefaultFileSystem.new_writer(file.0.clone())?,
            next: Logged {
                file: LogFile { path: file.1.clone(), ..<_>::default() }.into(),
                offset: 0,
            },
            last_append: is_for_appends.then(|| self.last_append.clone()),
        })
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
        _ = File(Arc::new(Failing), PathBuf::new()).sync();
    }
}
