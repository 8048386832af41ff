//! Asking for memory before it is read.
//!
//! View state is far larger than the processor's caches, and a search learns each address from the
//! last. Lines that are asked for together arrive in little more than the time of one.

/// How many turns before its use a loop asks for an item.
pub const AHEAD: usize = 8;
const LINE_BYTES: usize = 64;

/// Starts to bring these bytes into the cache, and does not wait for them.
#[inline(always)]
pub fn prefetch<T>(items: &[T]) {
    let range = items.as_ptr_range();
    let mut line = range.start.cast::<u8>().map_addr(|it| it & !(LINE_BYTES - 1));
    while line < range.end.cast() {
        hint(line);
        line = line.wrapping_add(LINE_BYTES);
    }
}

/// The same for the line of one byte, which may be past the end.
#[inline(always)]
pub(crate) fn prefetch_line(bytes: &[u8], at: usize) {
    hint(bytes.as_ptr().wrapping_add(at));
}

#[inline(always)]
fn hint(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: every x86-64 has the instruction, and it is only a hint, whatever the address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(_address.cast());
    }
}
