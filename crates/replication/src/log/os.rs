//! What the log asks of Linux. Elsewhere it uses ordinary files, and deletes them when it is done.

pub use system::*;

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io;
    use std::os::unix::fs::OpenOptionsExt;
    use std::path::Path;

    use memmap2::{Advice, MmapMut};
    use nix::fcntl::{FallocateFlags, OFlag, PosixFadviseAdvice, fallocate, posix_fadvise};

    pub fn open_direct(path: &Path) -> io::Result<File> {
        File::options().write(true).custom_flags(OFlag::O_DIRECT.bits()).open(path)
    }

    pub fn allocate(file: &File, offset: usize, bytes: usize) -> io::Result<()> {
        Ok(fallocate(file, FallocateFlags::empty(), offset as _, bytes as _)?)
    }

    /// Makes a range read as zeros and keeps its room, without writing to it.
    pub fn zero(file: &File, offset: usize, bytes: usize) -> io::Result<()> {
        Ok(fallocate(file, FallocateFlags::FALLOC_FL_ZERO_RANGE, offset as _, bytes as _)?)
    }

    /// A device takes only so many pieces of memory in one request, so huge pages make fewer requests.
    pub fn huge_pages(bytes: usize) -> io::Result<MmapMut> {
        MmapMut::map_anon(bytes).inspect(|memory| _ = memory.advise(Advice::HugePage))
    }

    pub fn read_no_more_than_asked(file: &File) {
        _ = posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM);
    }

    pub fn drop_cached_pages(file: &File) {
        _ = posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;
    use std::io::{self, ErrorKind::Unsupported};
    use std::path::Path;

    use memmap2::MmapMut;

    pub fn open_direct(_: &Path) -> io::Result<File> {
        Err(Unsupported.into())
    }

    pub fn allocate(_: &File, _: usize, _: usize) -> io::Result<()> {
        Err(Unsupported.into())
    }

    pub fn zero(_: &File, _: usize, _: usize) -> io::Result<()> {
        Err(Unsupported.into())
    }

    pub fn huge_pages(bytes: usize) -> io::Result<MmapMut> {
        MmapMut::map_anon(bytes)
    }

    pub fn read_no_more_than_asked(_: &File) {}

    pub fn drop_cached_pages(_: &File) {}
}
