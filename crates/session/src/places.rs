//! How many clients a node serves at once, in each protocol.
//!
//! A client takes a place once it has logged in, or is refused with `53300`. Each port accepts more
//! sockets than it has places, so that a full node still refuses at once, takes requests to cancel,
//! and answers probes. Together they never take the descriptors that the node needs for its files,
//! nor more than their share of its memory.
//!
//! A port also has a *reserve* of places, so that no role can lock out the others. The first half is
//! for roles that have few connections, and the rest for administrators.

use std::collections::BTreeMap;
use std::sync::Arc;

use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use tidemark_base::{Budget, Code, Error, Result};
use tidemark_catalog::access::RoleId;

const MAX_CONNECTIONS: usize = 5000;
const MAX_HTTP_REQUESTS: usize = 1000;
/// A connection may always have buffers of this size, and a message of this length.
pub const SMALL_BYTES: usize = 16 << 10;
/// About what a connection takes while its buffers are small.
const CONNECTION_BYTES: usize = 48 << 10;
const MAX_SPARE_SOCKETS: usize = 1000;
/// They use some of the spare sockets.
const MAX_RESERVED: usize = 200;
/// A role has few connections while it has less than one part in this many of the reserve.
const FEW_DIVISOR: usize = 20;
const MAX_SOCKETS: usize = 2 * MAX_CONNECTIONS + MAX_HTTP_REQUESTS + 3 * MAX_SPARE_SOCKETS;

pub struct Ports {
    pub postgres: Places,
    pub flight: Places,
    pub http: Places,
}

pub struct Places {
    taken: Arc<Mutex<Taken>>,
    count: usize,
    reserve: usize,
    pub max_sockets: usize,
}

#[derive(Default)]
struct Taken {
    total: usize,
    by_role: BTreeMap<RoleId, usize>,
}

/// Free again once it is dropped.
pub struct Place(Arc<Mutex<Taken>>, RoleId);

impl Ports {
    pub fn of_process(memory: &Budget) -> Self {
        let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        let sockets = (files / 4 * 3).min(MAX_SOCKETS as u64) as usize;
        let share = |most: usize| (most * sockets).div_ceil(MAX_SOCKETS);
        if sockets < MAX_SOCKETS {
            let connections = share(MAX_CONNECTIONS);
            tracing::warn!(
                files,
                connections,
                "the limit on open files lowers that on connections"
            );
        }
        let places = |most| {
            let count = share(most).min(memory.limit_bytes() / CONNECTION_BYTES);
            let max_sockets = count + share(MAX_SPARE_SOCKETS);
            Places { taken: Arc::default(), count, reserve: share(MAX_RESERVED), max_sockets }
        };
        let [postgres, flight] = [MAX_CONNECTIONS; 2].map(places);
        Self { postgres, flight, http: places(MAX_HTTP_REQUESTS) }
    }
}

impl Places {
    pub fn take(&self, role: RoleId, is_administrator: bool) -> Result<Place> {
        let Taken { total, by_role } = &mut *self.taken.lock();
        let own = by_role.get(&role).copied().unwrap_or(0);
        let reserve = match is_administrator {
            true if own < self.count => self.reserve,
            false if own < self.reserve.div_ceil(FEW_DIVISOR) => self.reserve / 2,
            _ => 0,
        };
        if *total >= self.count + reserve {
            return Err(self.refusal());
        }
        *total += 1;
        by_role.insert(role, own + 1);
        Ok(Place(self.taken.clone(), role))
    }

    /// Fails if there is no place for any role, so that a login can be refused before its costly part.
    pub fn check_room(&self) -> Result<()> {
        if self.taken() < self.count + self.reserve { Ok(()) } else { Err(self.refusal()) }
    }

    fn refusal(&self) -> Error {
        let message = format!("too many connections: this port takes {}", self.count);
        Code::TOO_MANY_CONNECTIONS.error(message)
    }

    pub fn taken(&self) -> usize {
        self.taken.lock().total
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Taken { total, by_role } = &mut *self.0.lock();
        *total -= 1;
        if let Some(own @ 2..) = by_role.remove(&self.1) {
            by_role.insert(self.1, own - 1);
        }
    }
}
