//! Puts a hub on the network, and gives producers and consumers their handles.
//!
//! Whoever touches the hub sends what it has to say before letting go of its lock. That keeps a
//! channel's messages in order and costs no hop to another task. Checksums are made and checked
//! outside the lock.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::{Code, Error, NodeId, Result, env};
use tidemark_net::{Lane, Net, Service};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::task::coop::cooperative;
use tokio::time::{Instant, timeout};

use crate::hub::{Channel, Hub, InputId};
use crate::message::{self, Body, Incarnation, Message, ToReceiver, ToSender};
use crate::sender::{Offer, Sender};
use crate::{
    Event, ExchangeId, FirstPull, Flow, Limits, MAX_BLOCK_BYTES, MAX_TRAILER_BYTES, Pool, Stats,
};

const SERVICE: Service = Service(200);
const TICK: Duration = Duration::from_millis(50);
/// With no channel open, what is known of closed ones is aged at least this often.
const LONGEST_IDLE: Duration = Duration::from_secs(5);
const MAX_MESSAGES_PER_PACKET: usize = 256;
/// An End with a longer trailer closes its packet, which bounds a packet's size.
const MAX_BATCHED_TRAILER_BYTES: usize = 16 << 10;
const MIN_ADVISED_BLOCK_BYTES: usize = 16 << 10;
const MAX_ADVISED_BLOCK_BYTES: usize = 2 << 20;

/// A node's part in every exchange.
#[derive(Clone)]
pub struct Exchange(Arc<Driver>);

struct Driver {
    net: Net,
    limits: Limits,
    state: Mutex<State>,
    /// Wakes the ticker, which sleeps while no channel is open.
    busy: Arc<Notify>,
    ticker: AbortHandle,
}

struct State {
    hub: Hub,
    is_ticking: bool,
    ack_loss: f64,
}

impl Exchange {
    /// `net` must have its identity by the time the first channel is opened.
    pub fn start(net: Net, limits: Limits) -> Self {
        Self(Arc::new_cyclic(|driver: &Weak<Driver>| {
            let hub = Hub::new(net.node_id(), Incarnation(env::random()), limits);
            let state = Mutex::new(State { hub, is_ticking: false, ack_loss: 0.0 });
            let busy = Arc::new(Notify::new());
            let ticker = tokio::spawn(keep_time(driver.clone(), busy.clone(), net.stopped()));
            let driver = driver.clone();
            net.on_message(SERVICE, move |from, packet| {
                driver.upgrade().inspect(|driver| driver.receive(from, &packet));
            });
            Driver { net, limits, state, busy, ticker: ticker.abort_handle() }
        }))
    }

    /// Opens the sending end of a channel. Either end may open first, and `to` may be this node.
    pub fn output(&self, pool: Pool, id: ExchangeId, to: NodeId) -> Output {
        let channel = Channel { pool, id, peer: to };
        let channel = self.0.with_hub(|hub| hub.open_output(channel)).map(|()| channel);
        Output { driver: self.0.clone(), channel }
    }

    /// Opens the receiving ends of the channels from `from`. The sooner an input is opened, the
    /// sooner small blocks can come without a round trip.
    ///
    /// An exchange may have several inputs on a node, with different senders. An ordered merge
    /// opens one for each sender, so that each has its own floor of memory.
    pub fn input(&self, pool: Pool, id: ExchangeId, from: &[NodeId]) -> Input {
        self.input_with(pool, id, from, FirstPull::default())
    }

    /// As [`Self::input`], for a caller that knows what is to come.
    pub fn input_with(
        &self,
        pool: Pool,
        id: ExchangeId,
        from: &[NodeId],
        first: FirstPull,
    ) -> Input {
        let id = self.0.with_hub(|hub| hub.open_input(pool, id, from, first));
        Input { driver: self.0.clone(), id }
    }

    /// The block size to aim for when `fan` channels share an input, or a producer.
    pub fn block_bytes(&self, fan: usize) -> usize {
        (self.0.limits.input_bytes / 2 / fan.max(1))
            .clamp(MIN_ADVISED_BLOCK_BYTES, MAX_ADVISED_BLOCK_BYTES)
    }

    pub fn stats(&self) -> Stats {
        self.0.state.lock().hub.stats()
    }

    /// Injects a fault: from now on this node loses this share of the acknowledgements it sends.
    pub fn lose_acknowledgements(&self, share: f64) {
        self.0.state.lock().ack_loss = share;
    }
}

impl Driver {
    fn with_hub<T>(&self, act: impl FnOnce(&mut Hub) -> T) -> T {
        let mut state = self.state.lock();
        if state.hub.node == NodeId(0) {
            state.hub.node = self.net.node_id();
        }
        let result = act(&mut state.hub);
        self.flush(&mut state);
        if !state.is_ticking && state.hub.needs_ticks() {
            state.is_ticking = true;
            self.busy.notify_one();
        }
        result
    }

    fn receive(&self, from: NodeId, packet: &Bytes) {
        match message::decode(packet) {
            Ok((incarnation, messages)) => self.with_hub(|hub| {
                messages.into_iter().for_each(|message| hub.handle(from, incarnation, message));
            }),
            Err(error) => tracing::warn!(%from, %error, "an exchange packet is dropped"),
        }
    }

    /// Sends the hub's messages, batched by peer. What the network refuses, a Sync repairs.
    fn flush(&self, state: &mut State) {
        let incarnation = state.hub.incarnation;
        let send = |(to, lane), batch: &[Message]| {
            self.net.send(to, lane, SERVICE, message::encode(incarnation, batch))
        };
        let mut batches = BTreeMap::<_, Vec<Message>>::new();
        let is_lost = |message: &Message| {
            matches!(message.body, Body::ToSender(ToSender::Ack(_) | ToSender::Close))
                && state.ack_loss > 0.0
                && (env::random() as f64) < state.ack_loss * u64::MAX as f64
        };
        while let Some((to, message)) = state.hub.poll_message() {
            if is_lost(&message) {
                continue;
            }
            let (route, is_large) = ((to, lane_of(&message)), is_large(&message));
            let batch = batches.entry(route).or_default();
            // A query's lane may be long, and would keep an epoch waiting.
            if route.1 != Lane::Bulk {
                batch.extend(state.hub.take_delayed(to).into_iter().filter(|it| !is_lost(it)));
            }
            batch.push(message);
            if is_large || batch.len() >= MAX_MESSAGES_PER_PACKET {
                send(route, batch);
                batches.remove(&route);
            }
        }
        for (route, batch) in batches {
            send(route, &batch);
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.ticker.abort();
    }
}

/// A sender's messages share its blocks' lane, so that a Sync stays behind them.
fn lane_of(message: &Message) -> Lane {
    match (&message.body, message.pool) {
        (Body::ToSender(_), _) => Lane::Control,
        (Body::ToReceiver(_), Pool::Epoch) => Lane::Data,
        (Body::ToReceiver(_), Pool::Query) => Lane::Bulk,
    }
}

fn is_large(message: &Message) -> bool {
    match &message.body {
        Body::ToReceiver(ToReceiver::End { trailer, .. }) => {
            trailer.len() > MAX_BATCHED_TRAILER_BYTES
        }
        _ => message.block().is_some(),
    }
}

async fn keep_time(driver: Weak<Driver>, busy: Arc<Notify>, stopped: impl Future<Output = ()>) {
    let tick = |driver: Arc<Driver>| {
        driver.with_hub(Hub::tick);
        let mut state = driver.state.lock();
        state.is_ticking = state.hub.needs_ticks();
        state.is_ticking
    };
    let ticks = async {
        loop {
            let idle_since = Instant::now();
            let is_busy = timeout(LONGEST_IDLE, busy.notified()).await.is_ok();
            let ticks = idle_since.elapsed().min(LONGEST_IDLE).div_duration_f32(TICK) as u32;
            driver.upgrade().inspect(|driver| driver.state.lock().hub.age(ticks));
            if !is_busy {
                continue;
            }
            tokio::time::sleep(TICK).await;
            while driver.upgrade().is_some_and(tick) {
                tokio::time::sleep(TICK).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = stopped => {}
        () = ticks => {}
    }
    let cause = Code::SHUTTING_DOWN.error("the node is shutting down");
    driver.upgrade().inspect(|driver| driver.with_hub(|hub| hub.stop(&cause)));
}

/// The sending end of a channel. Dropping it before `finish` has returned fails the channel.
pub struct Output {
    driver: Arc<Driver>,
    channel: Result<Channel>,
}

impl Output {
    /// Hands over a block, and parks while the output is full. If cancelled, it sends nothing.
    pub async fn send(&mut self, payload: Bytes, rows: u64) -> Result<Flow> {
        self.send_compressed(payload, rows, 0).await
    }

    /// Like `send`, but both ends reserve the block's decoded size if that is the larger.
    pub async fn send_compressed(
        &mut self,
        payload: Bytes,
        rows: u64,
        decoded_bytes: usize,
    ) -> Result<Flow> {
        self.check_size("block", payload.len(), MAX_BLOCK_BYTES)?;
        let is_local = self.channel.clone()?.peer == self.driver.net.node_id();
        let checksum = if is_local { 0 } else { crc32fast::hash(&payload) };
        let bytes = payload.len().max(decoded_bytes.min(MAX_BLOCK_BYTES));
        let offer = Offer { payload, rows, checksum, bytes };
        self.until(|sender, stats| sender.offer(&offer, stats)).await
    }

    /// Sends the End. Resolves once the receiver has taken every block, or wants no more.
    pub async fn finish(mut self, trailer: Bytes) -> Result<()> {
        self.check_size("trailer", trailer.len(), MAX_TRAILER_BYTES)?;
        self.act(None, |sender, _| sender.finish(trailer))?;
        self.closed().await
    }

    /// Fails the channel. The receiver's consumer gets this error.
    pub fn fail(self, error: Error) {
        self.act(None, |sender, _| sender.fail(error)).ok();
    }

    /// Resolves when the receiver wants no more, or the channel fails.
    pub async fn closed(&mut self) -> Result<()> {
        self.until(|sender, _| sender.outcome()).await
    }

    /// Fails the channel too, so that an ignored error cannot leave a gap before an End.
    fn check_size(&self, what: &str, bytes: usize, limit_bytes: usize) -> Result<()> {
        if bytes <= limit_bytes {
            return Ok(());
        }
        let why = format!("an exchanged {what} has {bytes} bytes, and the limit is {limit_bytes}");
        let error = Code::LIMIT_EXCEEDED.error(why);
        self.act(None, |sender, _| sender.fail(error.clone()))?;
        Err(error)
    }

    fn act<T>(
        &self,
        waker: Option<&Waker>,
        act: impl FnOnce(&mut Sender, &mut Stats) -> T,
    ) -> Result<T> {
        let channel = self.channel.clone()?;
        Ok(self.driver.with_hub(|hub| hub.with_output(channel, waker, act)))
    }

    async fn until<T>(
        &self,
        mut attempt: impl FnMut(&mut Sender, &mut Stats) -> Option<Result<T>>,
    ) -> Result<T> {
        let poll = |cx: &mut Context| {
            self.act(Some(cx.waker()), &mut attempt)?.map_or(Poll::Pending, Poll::Ready)
        };
        cooperative(poll_fn(poll)).await
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        if let Ok(channel) = self.channel {
            self.driver.with_hub(|hub| hub.close_output(channel));
        }
    }
}

/// The receiving ends of some channels. Dropping it tells the senders that no more is wanted.
pub struct Input {
    driver: Arc<Driver>,
    id: Result<InputId>,
}

impl Input {
    /// Lets each End's acknowledgement wait for the next message to its sender, for up to a tick.
    /// That saves a packet where another is sure to follow, and nothing waits for this one.
    pub fn with_delayed_closes(self) -> Self {
        if let Ok(id) = self.id {
            self.driver.state.lock().hub.delay_closes(id);
        }
        self
    }

    /// The next event of any sender, or `None` after every End. After a failure it keeps giving
    /// the first cause. If cancelled, it takes nothing.
    pub async fn next(&mut self) -> Result<Option<Event>> {
        cooperative(poll_fn(|cx| self.poll_next(cx))).await
    }

    pub fn poll_next(&mut self, cx: &mut Context) -> Poll<Result<Option<Event>>> {
        let id = self.id.clone()?;
        let taken = self
            .driver
            .with_hub(|hub| hub.with_input(id, Some(cx.waker()), |intake, _| intake.take()));
        taken.map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        if let Ok(id) = self.id {
            self.driver.with_hub(|hub| hub.close_input(id));
        }
    }
}
