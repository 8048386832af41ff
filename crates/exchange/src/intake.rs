//! One input: the channels that feed one consumer, and the memory that they share.
//!
//! Channels take turns, a block at a time, both to pull and to be consumed. If the block whose
//! turn it is does not fit, none overtakes it, so large blocks are not starved by small ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidemark_base::{Budget, Error, NodeId, Reservation, Result};

use crate::contact::Author;
use crate::message::{ToReceiver, ToSender};
use crate::receiver::Receiver;
use crate::{Event, Stats};

/// The most that a channel pulls before anything is announced, unless more is expected.
const FIRST_PULL_BYTES: usize = 256 << 10;
/// First Pulls take at most one part in this many of an input's memory.
const FIRST_PULL_DIVISOR: usize = 16;

pub struct Intake {
    channels: BTreeMap<NodeId, Receiver>,
    /// The channels that have an announced block to pull, and those that have an event.
    wanting: Turns,
    ready: Turns,
    /// The channels whose outboxes may hold something.
    speaking: Vec<NodeId>,
    /// Only this hub draws on it, so it cannot change between a check and a charge.
    pool: Budget,
    memory: Reservation,
    limit_bytes: usize,
    ends_left: usize,
    is_consumer_waiting: bool,
    failure: Option<Error>,
}

impl Intake {
    pub fn new(
        from: &BTreeSet<NodeId>,
        pool: &Budget,
        limit_bytes: usize,
        expected_bytes: usize,
    ) -> Self {
        let share_bytes =
            FIRST_PULL_BYTES.min(limit_bytes / FIRST_PULL_DIVISOR / from.len().max(1));
        // Inputs that are opened long before their blocks come leave half of the pool for real ones.
        let is_spare =
            |bytes: &usize| pool.used_bytes() + bytes * from.len() <= pool.limit_bytes() / 2;
        let wanted_bytes = expected_bytes.min(limit_bytes / 2 / from.len().max(1)).max(share_bytes);
        let first_bytes = [wanted_bytes, share_bytes].into_iter().find(is_spare).unwrap_or(0);
        Self {
            channels: from.iter().map(|node| (*node, Receiver::new(first_bytes as u64))).collect(),
            wanting: Turns::default(),
            ready: Turns::default(),
            speaking: from.iter().copied().collect(),
            pool: pool.clone(),
            memory: pool.charge(first_bytes * from.len()),
            limit_bytes,
            ends_left: from.len(),
            is_consumer_waiting: false,
            failure: None,
        }
    }

    /// Whether `take` would return something.
    pub fn is_ready(&self) -> bool {
        self.failure.is_some() || self.ends_left == 0 || !self.ready.order.is_empty()
    }

    /// The consumer's next event, or `None` if it has to wait.
    pub fn take(&mut self) -> Option<Result<Option<Event>>> {
        self.is_consumer_waiting = !self.is_ready();
        let mut event = None;
        if let Some(from) = self.ready.pop() {
            event = self.update(from, |channel| channel.take(from));
            self.ends_left -= usize::from(matches!(event, Some(Event::End { .. })));
        }
        self.pull();
        match &self.failure {
            Some(cause) => Some(Err(cause.clone())),
            None if self.is_consumer_waiting => None,
            None => Some(Ok(event)),
        }
    }

    pub fn handle(&mut self, author: Author, message: ToReceiver, stats: &mut Stats) {
        self.update(author.node, |channel| channel.handle(author, message, stats));
        self.pull();
    }

    pub fn tick(&mut self, own: NodeId) {
        for (node, channel) in self.channels.iter_mut().filter(|(node, _)| **node != own) {
            channel.tick();
            self.speaking.extend((!channel.outbox.is_empty()).then_some(node));
        }
    }

    /// Fails every channel with the first cause, which is kept for the consumer.
    pub fn fail(&mut self, cause: Error) {
        self.failure.get_or_insert(cause);
        self.stop();
    }

    /// Ends every channel, and returns what each was told.
    pub fn stop(&mut self) -> Vec<(NodeId, ToSender)> {
        (self.wanting, self.ready) = Default::default();
        self.memory.resize(0);
        self.speaking.extend(self.channels.keys());
        let channels = self.channels.iter_mut();
        channels
            .map(|(node, channel)| (*node, channel.stop(self.failure.as_ref()).clone()))
            .collect()
    }

    /// Hands over what is to go to the senders, with whether each has been met.
    pub fn drain(&mut self, mut send: impl FnMut(NodeId, bool, ToSender)) {
        for node in self.speaking.drain(..) {
            let channel = self.channels.get_mut(&node).expect("it is one of the senders");
            channel
                .outbox
                .drain(..)
                .for_each(|message| send(node, channel.contact.has_met, message));
        }
    }

    /// Changes a channel, and brings the memory and the turns into line with it.
    fn update<T>(
        &mut self,
        node: NodeId,
        change: impl FnOnce(&mut Receiver) -> Result<T>,
    ) -> Option<T> {
        let channel = self.channels.get_mut(&node).expect("it is one of the senders");
        let others_bytes = self.memory.bytes() - channel.reserved_bytes() as usize;
        let changed = change(channel);
        self.memory.resize(others_bytes + channel.reserved_bytes() as usize);
        self.speaking.push(node);
        if self.failure.is_none() {
            self.wanting.set(node, channel.wanted_bytes().is_some());
            self.ready.set(node, channel.has_event());
        }
        changed.map_err(|cause| self.fail(cause)).ok()
    }

    fn pull(&mut self) {
        while let Some(&node) = self.wanting.order.front() {
            let bytes = self.channels[&node].wanted_bytes().expect("it wants a block") as usize;
            let fits = self.memory.bytes() + bytes <= self.limit_bytes
                && self.pool.used_bytes() + bytes <= self.pool.limit_bytes();
            if !fits && !self.is_starved() {
                return;
            }
            self.wanting.pop();
            self.update(node, |channel| {
                channel.pull();
                Ok(())
            });
        }
    }

    /// Whether only a pull past the limits can feed the consumer, which will take the block at once.
    fn is_starved(&self) -> bool {
        self.is_consumer_waiting
            && !self.is_ready()
            && !self.channels.values().any(Receiver::awaits_block)
    }
}

/// A queue in which each node stands at most once.
#[derive(Default)]
struct Turns {
    order: VecDeque<NodeId>,
    members: BTreeSet<NodeId>,
}

impl Turns {
    fn set(&mut self, node: NodeId, is_member: bool) {
        if is_member && self.members.insert(node) {
            self.order.push_back(node);
        } else if !is_member && self.members.remove(&node) {
            self.order.retain(|other| *other != node);
        }
    }

    fn pop(&mut self) -> Option<NodeId> {
        self.order.pop_front().inspect(|node| _ = self.members.remove(node))
    }
}
