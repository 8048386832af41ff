//! How a node's memory is shared out.

use tidemark_base::Budget;

use crate::upkeep::num_cores;

/// Half of the memory, up to this, is for the program itself and for the epoch that is running.
const MAX_SET_ASIDE_BYTES: usize = 512 << 20;
/// An epoch's groups, parcels and staged changes take many times the encoded rows that it reads.
const BYTES_PER_READ_BYTE: usize = 256;
const MAX_READ_BYTES: usize = 192 << 20;
/// Each thread that reads, flushes or merges has buffers of its own.
const BYTES_PER_THREAD: usize = 256 << 20;

/// The shares leave a quarter for the exchange, the log's buffers, and flushes and merges.
#[derive(Clone)]
pub(crate) struct Budgets {
    /// Writes that are saved but not yet in segments.
    pub tails: Budget,
    /// Recent versions of view state.
    pub state: Budget,
    pub queries: Budget,
    pub writes: Budget,
    pub uploads: Budget,
    /// The epoch's own share, for what views make beyond the size of their input.
    pub changes: Budget,
    /// Clients' connections and their buffers.
    pub connections: Budget,
    /// What has been spilled, and the kernel may not have written yet.
    pub unsynced: Budget,
    /// What is left once the program and the epoch have theirs.
    pub shared_bytes: usize,
    /// The cap on an epoch's width: this node reads about this many encoded bytes for it.
    pub read_bytes: usize,
    /// The most threads that read for an epoch, and the most that flush and merge.
    pub threads: usize,
}

impl Budgets {
    pub fn within(memory_bytes: usize) -> Self {
        let set_aside_bytes = MAX_SET_ASIDE_BYTES.min(memory_bytes / 2);
        let shared_bytes = memory_bytes - set_aside_bytes;
        let share = |name, percent| Budget::new(name, shared_bytes / 100 * percent);
        tidemark_sql::limit_expressions(Budget::new("expressions", memory_bytes / 16));
        Self {
            tails: share("unflushed writes", 15),
            state: share("view state", 28),
            queries: share("queries", 20),
            writes: share("clients' writes", 6),
            uploads: share("forwarded writes", 6),
            changes: Budget::new("views' changes", (set_aside_bytes / 2).max(memory_bytes / 8)),
            connections: Budget::new("connections' buffers", memory_bytes / 8),
            unsynced: Budget::new("unwritten spills", memory_bytes / 8),
            shared_bytes,
            read_bytes: MAX_READ_BYTES.min(memory_bytes / BYTES_PER_READ_BYTE),
            threads: (memory_bytes / BYTES_PER_THREAD).clamp(1, num_cores()),
        }
    }
}

/// The resident memory of this process, or zero where the system does not say.
pub fn resident_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |stats| stats.physical_mem as u64)
}
