//! Keeps the few blocks of each size that a thread has freed last, and hands those out first.
//!
//! mimalloc hands out all of a page's free blocks before one that was just freed, so most of its
//! blocks have left the processor's cache. These have not. `journal/hot-memory.md` has the figures.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use super::BySize;

/// Every block of a class has this alignment, and the smallest has this size.
const GRAIN_BYTES: usize = 16;
const MAX_BLOCK_BYTES: usize = 80 << 10;
const CLASSES: usize = class_of(MAX_BLOCK_BYTES).0 + 1;
/// A thread keeps about this much of each class, within these numbers of blocks. That is under 2 MiB in all.
const KEPT_BYTES: usize = 16 << 10;
const MIN_KEPT_BLOCKS: usize = 2;
const MAX_KEPT_BLOCKS: usize = 64;

/// Free blocks. They are listed apart, since following a link in one would wait for its memory.
#[repr(C)]
struct Stack {
    count: Cell<u32>,
    /// It is zero unless the thread has a [`Keeper`].
    capacity: Cell<u32>,
    blocks: [Cell<*mut u8>; MAX_KEPT_BLOCKS],
}

/// Gives a thread's blocks back when it ends.
struct Keeper;

thread_local! {
    static STACKS: [Stack; CLASSES] = const { [const { Stack::new() }; CLASSES] };
    static HAS_BEGUN: Cell<bool> = const { Cell::new(false) };
    static KEEPER: Keeper = const { Keeper };
}

/// The class of a size above zero, and the size of its blocks. As in mimalloc, there are four to each doubling.
#[inline(always)]
const fn class_of(bytes: usize) -> (usize, usize) {
    let last = (bytes - 1) / GRAIN_BYTES;
    let shift = (last | 4).ilog2() as usize - 2;
    (4 * shift + (last >> shift), (((last >> shift) + 1) << shift) * GRAIN_BYTES)
}

fn class_layouts() -> impl Iterator<Item = Layout> {
    let next = |block: &Layout| Some(widen(block.size() + 1, 1).1);
    std::iter::successors(Some(widen(1, 1).1), next).take(CLASSES)
}

/// The class of a request if it has one, and what is asked for in its place.
#[inline(always)]
fn widen(bytes: usize, align: usize) -> (Option<usize>, Layout) {
    let has_class = (1..=MAX_BLOCK_BYTES).contains(&bytes) && align <= GRAIN_BYTES;
    let (class, bytes, align) = match has_class.then(|| class_of(bytes)) {
        Some((class, bytes)) => (Some(class), bytes, GRAIN_BYTES),
        None => (None, bytes, align),
    };
    // SAFETY: callers pass the parts of a valid layout, and a class's is small.
    (class, unsafe { Layout::from_size_align_unchecked(bytes, align) })
}

impl Stack {
    const fn new() -> Self {
        let blocks = [const { Cell::new(null_mut()) }; MAX_KEPT_BLOCKS];
        Self { count: Cell::new(0), capacity: Cell::new(0), blocks }
    }

    #[inline(always)]
    fn pop(&self) -> Option<*mut u8> {
        let count = self.count.get().wrapping_sub(1);
        let block = self.blocks.get(count as usize)?.get();
        self.count.set(count);
        Some(block)
    }

    /// Returns whether it has taken the block, which must be a free one of its class.
    #[inline(always)]
    fn push(&self, block: *mut u8) -> bool {
        let count = self.count.get();
        let place = self.blocks.get(count as usize).filter(|_| count < self.capacity.get());
        let Some(place) = place else { return false };
        place.set(block);
        self.count.set(count + 1);
        true
    }
}

impl Keeper {
    #[cold]
    fn begin() {
        HAS_BEGUN.set(true);
        if KEEPER.try_with(|_| ()).is_ok() {
            STACKS.with(|stacks| {
                for (stack, block) in stacks.iter().zip(class_layouts()) {
                    let blocks = KEPT_BYTES / block.size();
                    stack.capacity.set(blocks.clamp(MIN_KEPT_BLOCKS, MAX_KEPT_BLOCKS) as u32);
                }
            });
        }
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        STACKS.with(|stacks| {
            for (stack, layout) in stacks.iter().zip(class_layouts()) {
                while let Some(block) = stack.pop() {
                    // SAFETY: it is free, and was made for this layout.
                    unsafe { BySize.dealloc(block, layout) };
                }
                stack.capacity.set(0);
            }
        });
    }
}

pub struct Recent;

// SAFETY: a class's blocks are only ever made in its whole size, so any block of a class serves any
// request in it. A block is on one stack, of one thread, from its `dealloc` until it is handed out.
unsafe impl GlobalAlloc for Recent {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = widen(layout.size(), layout.align());
        let kept = class.and_then(|class| STACKS.with(|stacks| stacks[class].pop()));
        // SAFETY: the size is not zero.
        kept.unwrap_or_else(|| unsafe { BySize.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let (class, wide) = widen(layout.size(), layout.align());
        let kept = class.and_then(|class| STACKS.with(|stacks| stacks[class].pop()));
        // SAFETY: a block has at least the size that was asked for, which is not zero.
        unsafe {
            let zeroed = kept.inspect(|block| block.write_bytes(0, layout.size()));
            zeroed.unwrap_or_else(|| BySize.alloc_zeroed(wide))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = widen(layout.size(), layout.align());
        // SAFETY: the caller gives up a block that was made for this layout.
        unsafe {
            if !class.is_some_and(|class| STACKS.with(|stacks| stacks[class].push(block))) {
                BySize.dealloc(block, layout);
                if !HAS_BEGUN.get() {
                    Keeper::begin();
                }
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller keeps this same contract.
        unsafe {
            match [layout.size(), bytes].map(|bytes| widen(bytes, layout.align()).0) {
                [None, None] => BySize.realloc(block, layout, bytes),
                [old, new] if old == new => block,
                _ => super::move_block(self, block, layout, bytes),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_least_class_that_holds_it() {
        let sizes = Vec::from_iter(class_layouts().map(|block| block.size()));
        assert_eq!(sizes.last(), Some(&MAX_BLOCK_BYTES));
        for bytes in 1..=MAX_BLOCK_BYTES {
            let least = sizes.partition_point(|&size| size < bytes);
            assert_eq!(class_of(bytes), (least, sizes[least]));
        }
    }

    /// Blocks pass from thread to thread, and each thread ends with some on its stacks.
    #[test]
    fn blocks_keep_their_contents_and_their_alignment() {
        let mut live: Vec<(usize, Layout, u8)> = Vec::new();
        let mut step = |number: u64| {
            let draw = |salt: u64| tidemark_base::stable_hash(&(8 * number + salt).to_le_bytes());
            let bytes = 1 + draw(0) as usize % (1 << (draw(1) % 18));
            let fill = draw(2) as u8;
            // SAFETY: each block is used within its layout, and only while it is in `live`.
            unsafe {
                let holds = |block: *mut u8, bytes, fill| {
                    std::slice::from_raw_parts(block, bytes).iter().all(|byte| *byte == fill)
                };
                let (block, align) = if live.len() < 40 {
                    let layout = Layout::from_size_align(bytes, 1 << (draw(3) % 7)).unwrap();
                    let block = Recent.alloc_zeroed(layout);
                    assert!(holds(block, bytes, 0));
                    (block, layout.align())
                } else {
                    let (address, layout, old) = live.swap_remove(draw(3) as usize % 40);
                    let block = std::ptr::with_exposed_provenance_mut(address);
                    assert!(holds(block, layout.size(), old));
                    if draw(4) % 2 == 0 {
                        return Recent.dealloc(block, layout);
                    }
                    let block = Recent.realloc(block, layout, bytes);
                    assert!(holds(block, bytes.min(layout.size()), old));
                    (block, layout.align())
                };
                assert!(block.addr().is_multiple_of(align));
                block.write_bytes(fill, bytes);
                let layout = Layout::from_size_align(bytes, align).unwrap();
                live.push((block.expose_provenance(), layout, fill));
            }
        };
        for first in (0..8000).step_by(1000) {
            std::thread::scope(|scope| {
                _ = scope.spawn(|| (first..first + 1000).for_each(&mut step))
            });
        }
    }
}
