//! What the log asks of Linux. Elsewhere it writes through the page cache, and gives no advice.

pub use system::*;

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io;

    use nix::fcntl::{FallocateFlags, PosixFadviseAdvice, fallocate, posix_fadvise};

    pub fn allocate(file: &File, offset: usize, bytes: usize) -> io::Result<()> {
        Ok(fallocate(file, FallocateFlags::empty(), offset as _, bytes as _)?)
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
    use std::io;

    pub fn allocate(_: &File, _: usize, _: usize) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn read_no_more_than_asked(_: &File) {}

    pub fn drop_cached_pages(_: &File) {}
}
