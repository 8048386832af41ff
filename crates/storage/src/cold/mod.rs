//! The cold tier: a stream's oldest rows, as objects in a store that all the replicas share.
//!
//! The log says which objects a stream has, and up to which position they hold its rows. Only the
//! leader changes that, in three [steps](list::Step):
//!
//! ```text
//! Begin (names) ─► upload and read back ─► Replace (objects) ─► delete ─► Forget (names)
//! ```
//!
//! Invariants:
//! - A step counts only if no other has come since it was planned, so a deposed leader is harmless.
//! - Every object is named in the log before it is written, and stays so until it has been deleted.
//!   No other is ever deleted, and the store is never listed.
//! - A replica forgets a tombstone only if no object has its rows, and no later one can.
//! - No lock is held while the store is read.

#[cfg(test)]
mod costs;
mod list;
mod listing;
mod naming;
mod object;
mod pages;
mod plan;
mod tombstones;
mod upload;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::Result;

pub use self::list::Sweep;
pub(crate) use self::list::{ColdStream, List, Step};
pub use self::listing::{Listed, Listing};
pub use self::naming::Naming;
pub(crate) use self::object::{Bounded, ColdPiece};
pub(crate) use self::pages::PAGE_EXTENSION;
pub(crate) use self::plan::count_due;
pub use self::plan::{Goal, Moment, is_old, newest_of};
pub use self::upload::Plan;

/// Where objects are read.
pub trait Objects: std::fmt::Debug + Send + Sync {
    /// Asks the store nothing.
    fn open(&self, url: &str, bytes: u64) -> Result<Arc<dyn ObjectFile>>;
}

/// An object. What has been fetched of it stays at hand while this lives.
pub trait ObjectFile: std::fmt::Debug + Send + Sync {
    /// Fetches some ranges side by side. Blocks.
    fn fetch(&self, ranges: &[Range<u64>]) -> Result<()>;

    /// Whether all of it is at hand. If not it is sent for, unless the last try has an error to give.
    fn poll(&self) -> Result<bool>;

    /// Blocks, and fetches the range if need be.
    fn read(&self, range: Range<u64>) -> Result<Bytes>;

    /// Has the next reader fetch it again, since this copy is damaged.
    fn discard(&self);
}
