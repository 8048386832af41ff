//! The file system that the engine is given, whose files are [`LogFile`]s.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::file::{Gathering, LogFile};

#[derive(Default)]
pub struct Files {
    pub gathering: Gathering,
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Appender;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        Ok(LogFile::new(path.as_ref().into(), file, self.gathering.clone()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let is_writable = permission == Permission::ReadWrite;
        let file = File::options().read(true).write(is_writable).open(&path)?;
        Ok(LogFile::new(path.as_ref().into(), file, self.gathering.clone()))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        std::fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        std::fs::rename(from, to)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0 })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Appender> {
        // The other queue is seldom written.
        if file.path.extension().is_some_and(|it| it == "raftlog") {
            file.begin_appending()?;
        }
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
