//! The memory that a session keeps for as long as its client likes: prepared statements, bound
//! parameters, savepoints, and rows that have not been fetched.
//!
//! It comes out of the memory for queries, of which all sessions together may keep half. The more a
//! session has the sooner it is refused, so one that hoards leaves room for those that do not.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidemark_base::{Budget, Code, Reservation, Result};

use super::Session;

/// A session that keeps no more than this may go on until half as much again is kept in all.
const MODEST_BYTES: usize = 64 << 10;
/// Any other must leave one byte free for every so many of its own.
const OWN_PER_FREE_BYTE: usize = 4;

pub(super) fn budget(queries: &Budget) -> Budget {
    Budget::new("connections", queries.limit_bytes() / 2)
}

pub(super) struct Allowance {
    kept: Budget,
    queries: Budget,
    own_bytes: AtomicUsize,
    /// How many of its queries have rows that are not all fetched.
    results: AtomicUsize,
}

/// Memory that counts as a session's until this is dropped.
pub struct Kept {
    session: Session,
    reserved: [Reservation; 2],
}

/// Counts as one of a session's results until it is dropped.
pub(crate) struct OpenResult(Session);

impl Allowance {
    pub(super) fn new(kept: &Budget, queries: &Budget) -> Self {
        let (own_bytes, results) = Default::default();
        Self { kept: kept.clone(), queries: queries.clone(), own_bytes, results }
    }

    fn check(&self) -> Result<()> {
        let (own, used, limit) =
            (self.own_bytes.load(Relaxed), self.kept.used_bytes(), self.kept.limit_bytes());
        let fits = match own <= MODEST_BYTES {
            true => used <= limit + limit / 2,
            false => used + own / OWN_PER_FREE_BYTE <= limit,
        };
        fits.then_some(()).ok_or_else(|| {
            Code::OUT_OF_MEMORY.error(format!(
                "out of memory for prepared statements and open results: this connection would \
                 keep {own} bytes, and all of the node's {used} of their {limit}; close some"
            ))
        })
    }
}

impl Session {
    /// Reserves memory, or fails with `53200`.
    pub fn keep(&self, bytes: usize) -> Result<Kept> {
        let kept = self.charge(bytes);
        self.0.allowance.check().map(|()| kept)
    }

    fn charge(&self, bytes: usize) -> Kept {
        let Allowance { kept, queries, own_bytes, .. } = &self.0.allowance;
        own_bytes.fetch_add(bytes, Relaxed);
        Kept { session: self.clone(), reserved: [kept, queries].map(|budget| budget.charge(bytes)) }
    }

    pub(crate) fn open_result(&self) -> OpenResult {
        self.0.allowance.results.fetch_add(1, Relaxed);
        OpenResult(self.clone())
    }

    /// Whether it has a query whose rows are not all fetched.
    pub fn has_open_results(&self) -> bool {
        self.0.allowance.results.load(Relaxed) > 0
    }

    /// Reserves for a batch on its way to the client. A session's only result is not counted, since
    /// its [workspace](crate::workspace) is, and on a small node it would crowd out the query's merge.
    pub(crate) fn keep_rows(&self, bytes: usize) -> Result<Kept> {
        match self.0.allowance.results.load(Relaxed) {
            ..=1 => Ok(self.charge(0)),
            _ => self.keep(bytes),
        }
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.session.0.allowance.own_bytes.fetch_sub(self.reserved[0].bytes(), Relaxed);
    }
}

impl Drop for OpenResult {
    fn drop(&mut self) {
        self.0.0.allowance.results.fetch_sub(1, Relaxed);
    }
}
