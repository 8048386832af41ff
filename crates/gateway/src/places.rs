//! How many clients a node serves at once, in each protocol.
//!
//! A client takes a place once it has logged in, or is refused with `53300`. Each port accepts more
//! sockets than it has places, so that a full node still refuses at once, takes requests to cancel,
//! and answers probes. Together they never take the descriptors that the node needs for its files.

use std::sync::Arc;

use nix::sys::resource::{Resource, getrlimit};
use tidemark_base::{Code, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_CONNECTIONS: usize = 5000;
const MAX_HTTP_REQUESTS: usize = 1000;
const MAX_SPARE_SOCKETS: usize = 1000;
const MAX_SOCKETS: usize = 2 * MAX_CONNECTIONS + MAX_HTTP_REQUESTS + 3 * MAX_SPARE_SOCKETS;

pub struct Ports {
    pub postgres: Places,
    pub flight: Places,
    pub http: Places,
}

pub struct Places {
    free: Arc<Semaphore>,
    count: usize,
    pub max_sockets: usize,
}

/// Free again once it is dropped.
pub type Place = OwnedSemaphorePermit;

impl Ports {
    pub fn of_process() -> Self {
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
            let count = share(most);
            let max_sockets = count + share(MAX_SPARE_SOCKETS);
            Places { free: Arc::new(Semaphore::new(count)), count, max_sockets }
        };
        let [postgres, flight] = [MAX_CONNECTIONS; 2].map(places);
        Self { postgres, flight, http: places(MAX_HTTP_REQUESTS) }
    }
}

impl Places {
    pub fn take(&self) -> Result<Place> {
        let message = || format!("too many connections: this port takes {}", self.count);
        let place = self.free.clone().try_acquire_owned();
        place.map_err(|_| Code::TOO_MANY_CONNECTIONS.error(message()))
    }
}
