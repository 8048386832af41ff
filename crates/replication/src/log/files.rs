//! The file system that the engine is given: [`LogFile`]s, which come from [`Spares`] and go back there.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::file::{Buffers, LogFile};
use super::spares::Spares;

pub struct Files {
    pub buffers: Arc<Buffers>,
    pub spares: Spares,
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Appender;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let path = path.as_ref();
        // The other queue is seldom written, and a whole file would be wasted on it.
        if path.extension().is_some_and(|it| it == "raftlog") {
            self.spares.reuse_as(path);
        }
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(LogFile::new(path.into(), file, self.buffers.clone()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let is_writable = permission == Permission::ReadWrite;
        let file = File::options().read(true).write(is_writable).open(&path)?;
        Ok(LogFile::new(path.as_ref().into(), file, self.buffers.clone()))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.spares.keep(path.as_ref())
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        std::fs::rename(from, to)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0 })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Appender> {
        file.begin_appending()?;
        self.new_reader(file).map(Appender)
    }
}

pub struct Cursor {
    file: Arc<LogFile>,
    offset: usize,
}

impl Read for Cursor {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(bytes, self.offset).inspect(|count| self.offset += count)
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Start(offset) = to else { return Err(ErrorKind::Unsupported.into()) };
        self.offset = offset as usize;
        Ok(offset)
    }
}

pub struct Appender(Cursor);

impl Write for Appender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Cursor { file, offset } = &mut self.0;
        file.write_at(bytes, *offset).inspect(|count| *offset += count).map_err(|error| {
            // The engine knows a full disk by this word.
            match error.kind() {
                ErrorKind::StorageFull => io::Error::new(ErrorKind::StorageFull, "nospace"),
                _ => error,
            }
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Appender {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}

impl WriteExt for Appender {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.0.file.truncate(offset).map(|()| self.0.offset = offset)
    }

    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        self.0.file.allocate(offset, bytes)
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.0.file.end_appending();
    }
}
