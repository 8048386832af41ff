//! The same [`Net`] over seeded in-memory links, for tests and the simulator.
//!
//! The shipped framing, handshake and watchdog run on top. Messages are lost, repeated and
//! reordered one by one. Other frames behave as under TCP: they keep their order, a loss is a
//! delay or now and then a reset, and a cut holds them until it heals.
//!
//! Nodes may share a runtime or have one each. Delays run on the receiver's clock.

mod pipe;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{ClusterId, NodeId};
use tokio::sync::{Notify, mpsc};

use crate::Net;
use crate::router::Router;
use crate::transport::{Dialer, Listener, Stream};

/// The cluster that [`Network::node`] joins.
pub const CLUSTER: ClusterId = ClusterId(1);
const BACKLOG: usize = 4096;

/// What happens to each frame. The default is a perfect network.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// A probability, from 0 to 1.
    pub loss: f64,
    /// A probability, from 0 to 1.
    pub duplication: f64,
    pub min_delay: Duration,
    pub max_delay: Duration,
}

#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    healed: Notify,
}

struct State {
    random: fastrand::Rng,
    faults: Faults,
    hosts: BTreeMap<String, Host>,
    nodes: BTreeSet<NodeId>,
    cuts: BTreeSet<(String, String)>,
    delays: BTreeMap<String, Duration>,
}

struct Host {
    router: Weak<Router>,
    backlog: mpsc::Sender<Stream>,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        let (faults, hosts, nodes, cuts, delays) = Default::default();
        let random = fastrand::Rng::with_seed(seed);
        let state = Mutex::new(State { random, faults, hosts, nodes, cuts, delays });
        Self(Arc::new(Shared { state, healed: Notify::new() }))
    }

    /// Starts a node at `address` on the current runtime, and kills the one that was there.
    pub fn bind(&self, address: &str) -> Net {
        self.kill(address);
        let (backlog, dialed) = mpsc::channel(BACKLOG);
        let (dialer, listener) = (Dialer::Simulated(self.clone()), Listener::Simulated(dialed));
        let net = Net::start(dialer, Some(listener), address.to_owned(), b"simulated");
        let host = Host { router: Arc::downgrade(net.router()), backlog };
        self.0.state.lock().hosts.insert(address.to_owned(), host);
        net
    }

    /// Binds [`Network::address_of`] a node and gives it its identity. All nodes that are started
    /// this way know each other's addresses.
    pub fn node(&self, node: NodeId) -> Net {
        let net = self.bind(&Self::address_of(node));
        net.set_identity(CLUSTER, node);
        self.0.state.lock().nodes.insert(node);
        let nodes = self.0.state.lock().nodes.clone();
        for peer in nodes {
            net.set_peer(peer, &Self::address_of(peer));
            if let Some(router) = self.router(&Self::address_of(peer)) {
                router.set_peer(node, net.address());
            }
        }
        net
    }

    pub fn address_of(node: NodeId) -> String {
        format!("node-{node}")
    }

    pub fn set_faults(&self, faults: Faults) {
        self.0.state.lock().faults = faults;
    }

    /// Adds to the time of all that goes to or from `address`.
    pub fn set_delay(&self, address: &str, delay: Duration) {
        self.0.state.lock().delays.insert(address.to_owned(), delay);
    }

    /// Lets nothing through from `from` to `to`.
    pub fn cut(&self, from: &str, to: &str) {
        self.0.state.lock().cuts.insert((from.to_owned(), to.to_owned()));
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.0.state.lock().cuts.clear();
        self.0.healed.notify_waiters();
    }

    /// Shuts down the node at `address`. Dropping its runtime does the same.
    pub fn kill(&self, address: &str) {
        if let Some(router) = self.router(address) {
            router.shutdown();
        }
    }

    fn router(&self, address: &str) -> Option<Arc<Router>> {
        self.0.state.lock().hosts.get(address)?.router.upgrade()
    }

    pub(crate) async fn dial(&self, from: &str, to: &str) -> io::Result<Stream> {
        self.until_open(from, to).await;
        self.until_open(to, from).await;
        let backlog = self.0.state.lock().hosts.get(to).map(|host| host.backlog.clone());
        let (out_writer, out_reader) = pipe::pipe(self, from, to);
        let (back_writer, back_reader) = pipe::pipe(self, to, from);
        let theirs = Stream::Simulated { reader: out_reader, writer: back_writer };
        match backlog.is_some_and(|backlog| backlog.try_send(theirs).is_ok()) {
            true => Ok(Stream::Simulated { reader: back_reader, writer: out_writer }),
            false => Err(io::ErrorKind::ConnectionRefused.into()),
        }
    }

    async fn until_open(&self, from: &str, to: &str) {
        loop {
            let healed = self.0.healed.notified();
            if !self.0.state.lock().is_cut(from, to) {
                return;
            }
            healed.await;
        }
    }
}

impl State {
    fn is_cut(&self, from: &str, to: &str) -> bool {
        self.cuts.iter().any(|cut| cut.0 == from && cut.1 == to)
    }

    fn happens(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.f64() < probability
    }

    fn delay(&mut self) -> Duration {
        let Faults { min_delay, max_delay, .. } = self.faults;
        min_delay + max_delay.saturating_sub(min_delay).mul_f64(self.random.f64())
    }
}
