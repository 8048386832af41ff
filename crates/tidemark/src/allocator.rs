//! Which allocator a process uses, and how it is tuned.
//!
//! mimalloc is the fastest, but keeps several times the live bytes resident. So a node with little
//! memory uses the system's. Both read their options only when a program starts, so a node chooses
//! by starting the program again, in the same process. `journal/memory.md` has the figures.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::CStr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use mimalloc::MiMalloc;
use nix::libc;

use crate::process::warn;

/// Below this, what mimalloc holds in reserve would be much of a node's resident memory.
const AMPLE_MEMORY_BYTES: u64 = 8 << 30;
/// `system` or `mimalloc`. A node sets it for itself, unless it is set.
const CHOICE: &CStr = c"TIDEMARK_ALLOCATOR";
/// Each arena keeps free space of its own, so there is one for this much of the cap.
const BYTES_PER_ARENA: u64 = 128 << 20;
/// An allocation over this fraction of the cap is mapped apart, and so is returned when it is freed.
const MAPPED_FRACTION: u64 = 4096;
/// mimalloc gives back all that is free this often, even what an epoch has only just let go of. The
/// next epoch must fault all of that in again, so it is rare unless the node nears its cap.
const PURGE_EVERY_MS: &str = "600000";
const TRIM_SYSTEM_EVERY: Duration = Duration::from_millis(100);
const TRIM_MIMALLOC_EVERY: Duration = Duration::from_secs(2);

unsafe extern "C" {
    safe fn mi_collect(force: bool);
}

/// Decided at the first allocation, so this must not allocate.
static IS_SYSTEM: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: the name ends in a NUL, as does a value, and nothing changes the environment.
    unsafe {
        let value = libc::getenv(CHOICE.as_ptr());
        !value.is_null() && CStr::from_ptr(value) == c"system"
    }
});

pub struct Chosen;

macro_rules! forward {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {$(
        #[inline]
        unsafe fn $name(&self, $($argument: $type),*) -> $output {
            // SAFETY: the caller keeps this same contract.
            unsafe {
                if *IS_SYSTEM { System.$name($($argument),*) } else { MiMalloc.$name($($argument),*) }
            }
        }
    )*};
}

// SAFETY: every call in a process's life goes to the same one of two allocators.
unsafe impl GlobalAlloc for Chosen {
    forward! {
        alloc(layout: Layout) -> *mut u8;
        alloc_zeroed(layout: Layout) -> *mut u8;
        realloc(block: *mut u8, layout: Layout, bytes: usize) -> *mut u8;
        dealloc(block: *mut u8, layout: Layout) -> ();
    }
}

/// Suits the allocator to a node's cap. If the program cannot start again, it runs on as it is.
pub fn tune(memory_bytes: u64) {
    let is_ample = memory_bytes >= AMPLE_MEMORY_BYTES;
    #[cfg(target_os = "linux")]
    let _ = nix::sys::prctl::set_thp_disable(!is_ample);
    let choice = CHOICE.to_str().expect("it is ASCII");
    let options = match is_ample {
        true => vec![(choice, "mimalloc".into()), ("MIMALLOC_PURGE_DELAY", PURGE_EVERY_MS.into())],
        false => vec![
            (choice, "system".into()),
            ("MALLOC_ARENA_MAX", (memory_bytes / BYTES_PER_ARENA).to_string()),
            ("MALLOC_MMAP_THRESHOLD_", (memory_bytes / MAPPED_FRACTION).to_string()),
        ],
    };
    let unset: Vec<_> =
        options.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()).collect();
    if !unset.is_empty()
        && let Ok(program) = std::env::current_exe()
    {
        let error = Command::new(program).args(std::env::args_os().skip(1)).envs(unset).exec();
        warn(format_args!("cannot tune the allocator: {error}"));
    }
    std::thread::spawn(move || keep_trimming(memory_bytes));
}

/// Returns the free pages in the middle of the arenas, whenever the node nears its cap.
fn keep_trimming(memory_bytes: u64) {
    loop {
        std::thread::sleep(if *IS_SYSTEM { TRIM_SYSTEM_EVERY } else { TRIM_MIMALLOC_EVERY });
        if tidemark_node::resident_bytes() > memory_bytes / 3 * 2 {
            if *IS_SYSTEM { trim_system() } else { mi_collect(true) }
        }
    }
}

fn trim_system() {
    // SAFETY: the call takes a plain integer, and locks each arena that it changes.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    let _ = unsafe { libc::malloc_trim(0) };
}
