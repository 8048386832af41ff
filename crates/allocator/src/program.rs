//! The program's code and constants.
//!
//! The kernel maps their pages in large runs, and leaves those that were needed once. They come to
//! over 100 MiB, which is all that a small node sets aside for the program and the running epoch.

/// How much of files this process has resident, or zero where the system does not say.
pub(super) fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("RssFile:"));
    let kib = line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok());
    kib.unwrap_or(0) << 10
}

/// Gives back the pages that cannot be written. Those still in use are mapped again as they are needed.
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
pub(super) fn release() {
    use std::ffi::{c_int, c_void};

    use nix::libc;

    unsafe extern "C" fn of_first(
        object: *mut libc::dl_phdr_info,
        _: usize,
        _: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader passes a description of an object, with that many headers. A segment
        // that was never writable has only the file's own bytes, and is mapped in whole pages.
        unsafe {
            let (object, page) = (&*object, libc::sysconf(libc::_SC_PAGESIZE) as u64);
            let headers = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
            for it in headers
                .iter()
                .filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0)
            {
                let start = object.dlpi_addr + it.p_vaddr;
                let (start, end) =
                    (start.next_multiple_of(page), (start + it.p_filesz) / page * page);
                libc::madvise(
                    start as *mut c_void,
                    end.saturating_sub(start) as usize,
                    libc::MADV_DONTNEED,
                );
            }
        }
        // The first object is the program, and the others are small.
        1
    }
    // SAFETY: the callback keeps nothing that it is given.
    unsafe { libc::dl_iterate_phdr(Some(of_first), std::ptr::null_mut()) };
}

#[cfg(not(all(target_os = "linux", target_pointer_width = "64")))]
pub(super) fn release() {}
