//! Slows down the guessing of passwords.
//!
//! Each wrong password adds to two *debts* of time, which run down by themselves: that of its name at
//! its address, and that of its address. Once a debt passes its credit, a login's verdict waits for
//! the excess. A right password waits as a wrong one does, or else silence would be an answer.
//! Past [`MAX_WAIT`] no password is judged, so more sockets buy no more guesses.
//!
//! An address's passwords are checked in turn, so none is judged before an earlier one is charged.
//!
//! No debt is a name's alone, since anyone could then lock out a role from anywhere. And the right
//! password of an administrator is not asked about here, if it is too random to be guessed.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{Code, Result};
use tidemark_catalog::access::User;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

pub const THROTTLED: Code = Code(*b"28000");
const MAX_WAIT: Duration = Duration::from_secs(5);
const OF_NAME: Rate = Rate { cost: Duration::from_secs(1), credit: 10 };
const OF_ADDRESS: Rate = Rate { cost: Duration::from_millis(50), credit: 200 };
/// Debts that have run down are forgotten once there are this many, or twice as many as last time.
const MIN_DEBTS_TO_PRUNE: usize = 1024;

#[derive(Clone, Copy)]
struct Rate {
    cost: Duration,
    /// So many failures in a row cause no wait.
    credit: u32,
}

/// An address, and perhaps the hash of a name.
type Debtor = (IpAddr, Option<u64>);

#[derive(Default)]
pub struct Throttle {
    debts: Mutex<Debts>,
    names: RandomState,
    /// By address, and by whether the name is the administrator's.
    queues: Mutex<HashMap<(IpAddr, bool), Weak<Queue>>>,
}

type Queue = tokio::sync::Mutex<()>;

/// An address's turn to have a password checked.
pub struct Turn<'a> {
    throttle: &'a Throttle,
    address: IpAddr,
    name: &'a str,
    is_checking: bool,
    _queue: OwnedMutexGuard<()>,
}

impl Turn<'_> {
    /// A check that its client leaves counts as wrong, since a known password would have been quick.
    pub async fn check<T>(&mut self, check: impl Future<Output = T>) -> T {
        self.is_checking = true;
        let verdict = check.await;
        self.is_checking = false;
        verdict
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if self.is_checking {
            _ = self.throttle.charge(self.address, self.name, true);
        }
    }
}

#[derive(Default)]
struct Debts {
    paid_at: HashMap<Debtor, Instant>,
    after_pruning: usize,
}

impl Throttle {
    pub async fn await_turn<'a>(&'a self, address: IpAddr, name: &'a str) -> Turn<'a> {
        let _queue = self.queue(address, name).lock_owned().await;
        Turn { throttle: self, address, name, is_checking: false, _queue }
    }

    fn queue(&self, address: IpAddr, name: &str) -> Arc<Queue> {
        let key = (network_of(address), name == User::TIDEMARK_NAME);
        let mut queues = self.queues.lock();
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, other| other.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }

    /// Says how long to hold back the verdict on a password, or fails if none may be given.
    pub fn charge(&self, address: IpAddr, name: &str, is_wrong: bool) -> Result<Duration> {
        let (address, now) = (network_of(address), Instant::now());
        let all =
            [((address, Some(self.names.hash_one(name))), OF_NAME), ((address, None), OF_ADDRESS)];
        // The administrator is not held up by guesses at other names.
        let debtors = if name == User::TIDEMARK_NAME { &all[..1] } else { &all };
        let Debts { paid_at, after_pruning } = &mut *self.debts.lock();
        let excess = |(debtor, rate): &(Debtor, Rate)| {
            let debt = paid_at.get(debtor).map(|at| at.saturating_duration_since(now));
            debt.unwrap_or_default().saturating_sub(rate.cost * rate.credit)
        };
        let wait = debtors.iter().map(excess).max().unwrap_or_default();
        if wait > MAX_WAIT {
            let message = "too many failed logins from this address; try again in a few seconds";
            return Err(THROTTLED.error(message));
        }
        for (debtor, rate) in debtors.iter().filter(|_| is_wrong) {
            let at = paid_at.entry(*debtor).or_insert(now);
            *at = now.max(*at) + rate.cost;
        }
        if paid_at.len() >= MIN_DEBTS_TO_PRUNE.max(2 * *after_pruning) {
            paid_at.retain(|_, at| *at > now);
            *after_pruning = paid_at.len();
        }
        Ok(wait)
    }
}

/// One IPv6 host may have a whole /64.
fn network_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const HERE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

    /// How many guesses are judged in a minute, when a thousand come each second.
    async fn judged(throttle: &Throttle, name: impl Fn(usize) -> String) -> usize {
        let mut count = 0;
        for guess in 0..60_000 {
            tokio::time::advance(Duration::from_millis(1)).await;
            count += usize::from(throttle.charge(HERE, &name(guess), true).is_ok());
        }
        count
    }

    #[tokio::test(start_paused = true)]
    async fn guesses_at_a_name_hold_up_only_that_name_at_that_address() {
        let throttle = Throttle::default();
        assert_eq!(judged(&throttle, |_| "ann".into()).await, 75);
        assert_eq!(throttle.charge(HERE, "ann", false).unwrap_err().code, THROTTLED);
        assert_eq!(throttle.charge(HERE, "bo", false), Ok(Duration::ZERO));
        assert_eq!(throttle.charge(Ipv6Addr::LOCALHOST.into(), "ann", false), Ok(Duration::ZERO));
        tokio::time::advance(MAX_WAIT * 2).await;
        assert_eq!(throttle.charge(HERE, "ann", false), Ok(Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn a_guess_whose_verdict_is_not_awaited_counts() {
        let throttle = Throttle::default();
        for _ in 0..16 {
            let mut turn = throttle.await_turn(HERE, "ann").await;
            assert_eq!(turn.check(std::future::pending::<()>()).now_or_never(), None);
        }
        assert_eq!(throttle.charge(HERE, "ann", false).unwrap_err().code, THROTTLED);
    }

    #[tokio::test(start_paused = true)]
    async fn guesses_at_many_names_hold_up_all_but_the_administrator() {
        let throttle = Throttle::default();
        assert_eq!(judged(&throttle, |guess| guess.to_string()).await, 1500);
        assert_eq!(throttle.charge(HERE, User::TIDEMARK_NAME, false), Ok(Duration::ZERO));
        assert!(throttle.debts.lock().paid_at.len() < MIN_DEBTS_TO_PRUNE);
    }
}
