//! The shared side of one connection: its bounded queue, and the calls that await its replies.
//!
//! A link is never reopened. When it closes, its queue is lost and all its calls fail.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::{Code, Error, NodeId, Result};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::frame::{Frame, Kind};
use crate::{Gather, MAX_PAYLOAD_BYTES, Pace, Service};

/// Past this, messages are refused and calls and replies wait.
const MAX_QUEUED_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;
/// What a queued frame costs beside its payload.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// Patient calls cause at most one write to a socket in this time.
const PATIENT_SPACING: Duration = Duration::from_millis(8);
/// About how long a gateway takes over one period's writes.
const BATCH_LINGER: Duration = Duration::from_millis(1);

pub struct Queued {
    pub frame: Frame,
    _room: OwnedSemaphorePermit,
}

pub struct Link {
    /// Bounded by `room`.
    pub queue: Gather<Queued>,
    room: Arc<Semaphore>,
    state: Mutex<State>,
    /// Wakes an idle watchdog.
    pub used: Notify,
    pub closed: CancellationToken,
    /// The node that it goes through, if it takes a detour.
    pub through: OnceLock<NodeId>,
}

#[derive(Default)]
struct State {
    calls: BTreeMap<u64, oneshot::Sender<Result<Bytes>>>,
    next_call: u64,
    /// Whether a message was queued since the peer was last heard.
    has_sent: bool,
    silent_ticks: u32,
    heard_at: Option<Instant>,
    /// When the first bytes came that no frame has been queued since.
    unanswered_since: Option<Instant>,
    ending: Option<(Error, Instant)>,
}

/// What a link is waiting for.
#[derive(Clone, Copy, PartialEq)]
pub enum Expecting {
    Nothing,
    SignOfLife,
    Replies,
}

impl Link {
    pub fn new() -> Arc<Self> {
        let queue = Gather::new(PATIENT_SPACING, BATCH_LINGER);
        let room = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        let (state, used, closed, through) = Default::default();
        Arc::new(Self { queue, room, state, used, closed, through })
    }

    pub fn try_send(&self, frame: Frame) -> bool {
        let room =
            cost(&frame).ok().and_then(|cost| self.room.clone().try_acquire_many_owned(cost).ok());
        let Some(room) = room else { return false };
        self.enqueue(Queued { frame, _room: room }, Pace::Prompt);
        true
    }

    fn enqueue(&self, queued: Queued, pace: Pace) {
        let mut state = self.state.lock();
        state.unanswered_since = None;
        if queued.frame.kind == Kind::Message && !std::mem::replace(&mut state.has_sent, true) {
            self.used.notify_one();
        }
        drop(state);
        self.queue.push([queued], pace);
    }

    /// Sends a ping and has the answer watched for, unless something is watched for already.
    pub fn probe(&self) {
        if self.expecting() == Expecting::Nothing {
            self.state.lock().has_sent = true;
            self.used.notify_one();
            self.ping();
        }
    }

    pub fn ping(&self) {
        self.try_send(Frame::bare(Kind::Ping, Vec::new()));
    }

    /// Waits for room. Fails only if the frame is too large: if the link closes, it is just lost.
    pub async fn send(&self, frame: Frame, pace: Pace) -> Result<()> {
        if let Ok(room) = self.room.clone().acquire_many_owned(cost(&frame)?).await {
            self.enqueue(Queued { frame, _room: room }, pace);
        }
        Ok(())
    }

    pub async fn call(&self, service: Service, request: Bytes, pace: Pace) -> Result<Bytes> {
        let (sender, reply) = oneshot::channel();
        let pending = self.register(sender)?;
        self.used.notify_one();
        self.send(
            Frame { kind: Kind::Call, service, call: pending.call, payload: vec![request] },
            pace,
        )
        .await?;
        reply.await.expect("a call is answered or failed before it is forgotten")
    }

    fn register(&self, sender: oneshot::Sender<Result<Bytes>>) -> Result<Pending<'_>> {
        let mut state = self.state.lock();
        if let Some((error, _)) = &state.ending {
            return Err(error.clone());
        }
        // The peer stays watched if the caller gives up. A connection that outlived a partition
        // would otherwise sit in TCP's backoff, and fail its next call long after the healing.
        state.has_sent = true;
        state.next_call += 1;
        let call = state.next_call;
        state.calls.insert(call, sender);
        Ok(Pending { link: self, call })
    }

    pub fn answer(&self, call: u64, reply: Result<Bytes>) {
        let caller = self.state.lock().calls.remove(&call);
        caller.map(|caller| caller.send(reply));
    }

    /// Notes that bytes came from the peer. Returns how long it has been sending with no answer.
    pub fn heard(&self) -> Duration {
        let (mut state, now) = (self.state.lock(), Instant::now());
        (state.has_sent, state.silent_ticks, state.heard_at) = (false, 0, Some(now));
        now - *state.unanswered_since.get_or_insert(now)
    }

    /// Whether it is open, and bytes have come within this time.
    pub fn is_heard_within(&self, time: Duration) -> bool {
        let state = self.state.lock();
        state.ending.is_none() && state.heard_at.is_some_and(|at| at.elapsed() < time)
    }

    /// Notes a step of the handshake. Queued messages are still to be sent, and so to be watched.
    pub fn progressed(&self) {
        self.state.lock().silent_ticks = 0;
    }

    pub fn expecting(&self) -> Expecting {
        match &*self.state.lock() {
            state if !state.calls.is_empty() => Expecting::Replies,
            state if state.has_sent => Expecting::SignOfLife,
            _ => Expecting::Nothing,
        }
    }

    /// Counts a tick, and returns how many have passed since the peer was last heard.
    pub fn tick(&self) -> u32 {
        let mut state = self.state.lock();
        state.silent_ticks += 1;
        state.silent_ticks
    }

    /// Fails the calls that wait, if the peer has been silent for this many ticks. The link stays
    /// open and watched.
    pub fn give_up_calls(&self, silent_ticks: u32, cause: impl Fn() -> Error) {
        let mut state = self.state.lock();
        if state.silent_ticks >= silent_ticks {
            state.has_sent = true;
            let calls = std::mem::take(&mut state.calls);
            drop(state);
            calls.into_values().for_each(|caller| _ = caller.send(Err(cause())));
        }
    }

    pub fn closed_at(&self) -> Option<Instant> {
        self.state.lock().ending.as_ref().map(|(_, at)| *at)
    }

    /// Closes the link. Only the first cause counts.
    pub fn close(&self, cause: Error) {
        let mut state = self.state.lock();
        let (cause, _) = state.ending.get_or_insert_with(|| (cause, Instant::now())).clone();
        let calls = std::mem::take(&mut state.calls);
        drop(state);
        for caller in calls.into_values() {
            caller.send(Err(cause.clone())).ok();
        }
        self.room.close();
        drop(self.queue.take_now());
        self.closed.cancel();
    }
}

/// Forgets a call whose caller has gone.
struct Pending<'a> {
    link: &'a Link,
    call: u64,
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.link.state.lock().calls.remove(&self.call);
    }
}

fn cost(frame: &Frame) -> Result<u32> {
    match frame.payload_bytes() {
        bytes @ ..=MAX_PAYLOAD_BYTES => Ok((bytes + FRAME_OVERHEAD_BYTES) as u32),
        bytes => Err(Code::LIMIT_EXCEEDED.error(format!(
            "a message between nodes has {bytes} bytes, and the limit is {MAX_PAYLOAD_BYTES}"
        ))),
    }
}
