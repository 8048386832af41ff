//! The contents of a region. Knows nothing of SQL, the network or Raft.
//!
//! ```text
//! WriteBuilder ─► log entries ─► tail ───── flush ─────► segments ─► merged, expired
//!  (gateway)                      │ pin          scan │ of both
//!                                 ▼                   ▼
//!                               epochs             queries
//! ```
//!
//! Rows are encoded once, at the gateway, and a replica that applies them only checks the name and
//! token of their write and appends it to its *tail*, in memory. Epochs pin ranges of the tail.
//! What a committed epoch has pinned, and is not waiting for a verdict, is later flushed to sorted
//! Parquet *segments*. A checkpoint is the segments and a copy of the remaining tail. Old
//! segments may go on to the [cold tier](cold).
//!
//! This crate's `README.md` describes the bytes.

mod appended;
pub mod bits;
mod checkpoint;
mod cold;
mod dedup;
mod departure;
mod entry;
mod expiry;
mod file;
mod filter;
mod guests;
mod home;
mod intents;
mod latest_names;
mod name_file;
mod name_spill;
mod name_tables;
mod names;
mod nested;
mod policy;
mod purge;
mod region;
mod rows;
mod scan;
mod segment;
mod ship;
mod slice;
mod spool;
mod survey;
mod tail;
mod tokens;
mod upkeep;
mod write;

pub use appended::Appended;
pub use cold::{
    Goal, Listed, Listing, Moment, Naming, ObjectFile, Objects, Plan, Sweep, is_old, newest_of,
};
pub use dedup::{NAME_SLACK, NamesThrough};
pub use departure::Departure;
pub use entry::{
    Header, MAX_NAME_BYTES, Misses, NAMES_PER_ENTRY, Outcome, Token, adopt_names_entry,
    decide_entry, drop_tables_entry, find_name_entry, halt_entry, intend_entry,
    lower_retention_entry, note_backup_entry, outdate_entry, producer_of, raise_retention_entry,
    rechecked_entry, rerouted_entry, rewind_entry, scoped_name, settle_entry, split_entry,
    watch_names_entry,
};
pub use expiry::{Remains, Summarize};
pub use filter::{Condition, Extent, Filter, Test, Value, of_rank, rank_of};
pub use guests::{IDENTITY_COLUMNS, guests_of, identities};
pub use home::{all_at_home, homes, map_keys};
pub use intents::{Intent, MOVE_LIFE};
pub use name_tables::Tables;
pub use names::SavedNames;
pub use region::{Region, Stats};
pub use rows::{MAX_ROW_BYTES, Part, column, working_bytes};
pub use scan::{Batches, Piece};
pub use ship::Flush;
pub use slice::{Amount, at_hand_after, slice_start};
pub use spool::SpoolPiece;
pub use survey::list_bytes_for;
pub use tail::{
    Advance, Heritage, OffsetStep, Range, Rewind, Salvage, SavedName, SavedWrite, SourceOffsets,
};
pub use tokens::TOKEN_RETENTION;
pub use upkeep::Oldest;
pub use write::{
    Binding, Bindings, MAX_WRITE_BYTES, MAX_WRITE_ROWS, Write, WriteBuilder, WriteMark,
};
