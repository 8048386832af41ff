//! Caps on memory. Bytes are reserved before they are allocated, and return when dropped.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use tokio::sync::Notify;

use crate::{Code, Result};

/// Work is tiny if it holds one part in this many of its budget.
const TINY_DIVISOR: usize = 80;

/// A named number of bytes, shared by its clones.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Account>);

#[derive(Debug)]
struct Account {
    name: &'static str,
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    freed: Notify,
}

/// Bytes taken from a [`Budget`].
#[derive(Debug)]
pub struct Reservation {
    budget: Budget,
    bytes: usize,
}

impl Budget {
    pub fn new(name: &'static str, limit_bytes: usize) -> Self {
        Self(Arc::new(Account { name, limit_bytes, used_bytes: 0.into(), freed: Notify::new() }))
    }

    pub fn limit_bytes(&self) -> usize {
        self.0.limit_bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.0.used_bytes.load(SeqCst)
    }

    pub fn is_exceeded(&self) -> bool {
        self.used_bytes() > self.limit_bytes()
    }

    /// Whether it is a quarter past its limit, which is more than work in flight accounts for.
    pub fn is_overrun(&self) -> bool {
        self.used_bytes() > self.limit_bytes().saturating_add(self.limit_bytes() / 4)
    }

    /// Whether work that holds so many bytes in all may have them past the limit.
    pub fn may_overdraw(&self, bytes: usize) -> bool {
        bytes <= self.limit_bytes() / TINY_DIVISOR && !self.is_overrun()
    }

    /// Reserves `bytes` now, or fails with `53200`.
    pub fn try_reserve(&self, bytes: usize) -> Result<Reservation> {
        let mut reservation = self.charge(0);
        reservation.try_grow(bytes)?;
        Ok(reservation)
    }

    /// Waits until `bytes` are free. Fails at once if they never can be.
    pub async fn reserve(&self, bytes: usize) -> Result<Reservation> {
        loop {
            let freed = self.0.freed.notified();
            match self.try_reserve(bytes) {
                Err(_) if bytes <= self.limit_bytes() => freed.await,
                outcome => return outcome,
            }
        }
    }

    /// Accounts for bytes that cannot be refused, even past the limit. Others then wait or fail.
    pub fn charge(&self, bytes: usize) -> Reservation {
        self.0.used_bytes.fetch_add(bytes, SeqCst);
        Reservation { budget: self.clone(), bytes }
    }
}

impl Reservation {
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Reserves `bytes` more, or fails with `53200`.
    pub fn try_grow(&mut self, bytes: usize) -> Result<()> {
        let Account { name, limit_bytes, used_bytes, .. } = &*self.budget.0;
        let fits = |used: usize| used.checked_add(bytes).filter(|total| total <= limit_bytes);
        used_bytes.fetch_update(SeqCst, SeqCst, fits).map_err(|used| {
            Code::OUT_OF_MEMORY.error(format!(
                "out of memory for {name}: {bytes} more bytes are needed, and {used} of {limit_bytes} are in use"
            ))
        })?;
        self.bytes += bytes;
        Ok(())
    }

    /// As [`Self::try_grow`], but one that stays tiny may overdraw the budget until that is overrun.
    /// So when memory is short it is the large work that fails.
    pub fn try_grow_or_overdraw(&mut self, bytes: usize) -> Result<()> {
        let total = self.bytes.saturating_add(bytes);
        if bytes == 0 || self.budget.may_overdraw(total) {
            self.resize(total);
            return Ok(());
        }
        self.try_grow(bytes)
    }

    /// The same bytes, which keep this reservation for as long as any part of them lives.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        struct Reserved {
            bytes: Bytes,
            _memory: Reservation,
        }
        impl AsRef<[u8]> for Reserved {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Reserved { bytes, _memory: self })
    }

    /// Sets the size, even past the limit.
    pub fn resize(&mut self, bytes: usize) {
        let account = &self.budget.0;
        if bytes >= self.bytes {
            account.used_bytes.fetch_add(bytes - self.bytes, SeqCst);
        } else {
            account.used_bytes.fetch_sub(self.bytes - bytes, SeqCst);
            account.freed.notify_waiters();
        }
        self.bytes = bytes;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tiny_work_overdraws_and_only_by_a_quarter() {
        let budget = Budget::new("tests", 8000);
        let (mut large, mut tiny) = (budget.charge(8001), budget.charge(0));
        tiny.try_grow_or_overdraw(100).unwrap();
        tiny.try_grow_or_overdraw(1).unwrap_err();
        large.resize(10_000);
        budget.charge(0).try_grow_or_overdraw(1).unwrap_err();
        tiny.try_grow_or_overdraw(0).unwrap();
    }

    #[tokio::test]
    async fn a_waiter_gets_the_bytes_that_are_freed() {
        let budget = Budget::new("tests", 10);
        let first = budget.try_reserve(8).unwrap();
        assert_eq!(budget.try_reserve(3).unwrap_err().code, Code::OUT_OF_MEMORY);
        assert_eq!(budget.reserve(11).await.unwrap_err().code, Code::OUT_OF_MEMORY);
        let (second, ()) = tokio::join!(budget.reserve(9), async { drop(first) });
        assert_eq!((second.as_ref().unwrap().bytes(), budget.used_bytes()), (9, 9));
    }
}
