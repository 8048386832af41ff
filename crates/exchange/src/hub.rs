//! All of one node's channels: it routes messages to their ends, and answers for the ends that
//! are not open.
//!
//! Either end may open first. Of an end that is not open a node keeps at most a first Pull, or
//! how it ended, and forgets even those: a channel that is open elsewhere keeps asking.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Waker;

use tidemark_base::{Budget, Code, Error, NodeId, Result};

use crate::contact::{Author, forgotten};
use crate::intake::Intake;
use crate::message::{Body, Incarnation, Message, ToReceiver, ToSender};
use crate::recent::Recent;
use crate::sender::Sender;
use crate::{ExchangeId, FirstPull, Limits, Pool, Stats};

/// Names a channel at one of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Channel {
    pub pool: Pool,
    pub id: ExchangeId,
    pub peer: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct InputId(u64);

struct OpenOutput {
    sender: Sender,
    waker: Option<Waker>,
}

struct OpenInput {
    pool: Pool,
    id: ExchangeId,
    intake: Intake,
    waker: Option<Waker>,
    delays_closes: bool,
}

pub struct Hub {
    pub node: NodeId,
    pub incarnation: Incarnation,
    limits: Limits,
    /// By pool.
    retained: [Budget; 2],
    buffered: [Budget; 2],
    stats: Stats,
    outputs: BTreeMap<Channel, OpenOutput>,
    inputs: BTreeMap<InputId, OpenInput>,
    input_of: BTreeMap<Channel, InputId>,
    inputs_opened: u64,
    /// The first Pull, or the last word, of an input that was opened before its output.
    early_words: Recent<Channel, (Author, ToSender)>,
    failed_outputs: Recent<Channel, Error>,
    ended_inputs: Recent<Channel, ToSender>,
    outbox: VecDeque<(NodeId, Message)>,
    /// Closes and first Pulls that wait for another message to their node, or else for the next tick.
    delayed: BTreeMap<NodeId, Vec<Message>>,
    stopped: Option<Error>,
}

impl Hub {
    pub fn new(node: NodeId, incarnation: Incarnation, limits: Limits) -> Self {
        let pools = |name| [(); 2].map(|()| Budget::new(name, limits.pool_bytes));
        Self {
            node,
            incarnation,
            limits,
            retained: pools("exchange outputs"),
            buffered: pools("exchange inputs"),
            stats: Stats::default(),
            outputs: BTreeMap::new(),
            inputs: BTreeMap::new(),
            input_of: BTreeMap::new(),
            inputs_opened: 0,
            early_words: Recent::default(),
            failed_outputs: Recent::default(),
            ended_inputs: Recent::default(),
            outbox: VecDeque::new(),
            delayed: BTreeMap::new(),
            stopped: None,
        }
    }

    pub fn stats(&self) -> Stats {
        Stats {
            open_channels: (self.outputs.len() + self.input_of.len()) as u64,
            retained_bytes: used_bytes(&self.retained),
            buffered_bytes: used_bytes(&self.buffered),
            ..self.stats
        }
    }

    /// Otherwise a tick would only age what is known of closed channels.
    pub fn needs_ticks(&self) -> bool {
        !(self.outputs.is_empty() && self.input_of.is_empty() && self.delayed.is_empty())
    }

    /// The channels of which anything is kept.
    #[cfg(test)]
    pub fn known_channels(&self) -> usize {
        let closed = self.early_words.len() + self.failed_outputs.len() + self.ended_inputs.len();
        closed + self.outputs.len() + self.input_of.len()
    }

    pub fn open_output(&mut self, channel: Channel) -> Result<()> {
        self.may_open(
            self.outputs.contains_key(&channel) || self.failed_outputs.get(&channel).is_some(),
        )?;
        let mut sender =
            Sender::new(&self.retained[channel.pool as usize], self.limits.output_bytes);
        if let Some((author, word)) = self.early_words.remove(&channel) {
            sender.handle(author, word, &mut self.stats);
        }
        self.outputs.insert(channel, OpenOutput { sender, waker: None });
        Ok(())
    }

    /// Acts on an open output. `waker` replaces the one that its next message wakes.
    pub fn with_output<T>(
        &mut self,
        channel: Channel,
        waker: Option<&Waker>,
        act: impl FnOnce(&mut Sender, &mut Stats) -> T,
    ) -> T {
        let output = self.outputs.get_mut(&channel).expect("the output is open");
        let result = act(&mut output.sender, &mut self.stats);
        if let Some(waker) = waker {
            output.waker = Some(waker.clone());
        }
        let Sender { outbox, contact, .. } = &mut output.sender;
        let bodies = outbox.drain(..).map(Body::ToReceiver);
        self.outbox.extend(bodies.map(|body| channel.message(contact.has_met, body)));
        result
    }

    /// Forgets an output. Unless it has ended, that fails its channel.
    pub fn close_output(&mut self, channel: Channel) {
        let node = self.node;
        let outcome = self.with_output(channel, None, |sender, _| {
            if sender.outcome().is_none() {
                let why = format!("node {node} stopped sending before the end of an exchange");
                sender.fail(Code::CONNECTION_FAILURE.error(why));
            }
            sender.outcome()
        });
        self.outputs.remove(&channel);
        if let Some(Err(cause)) = outcome {
            self.failed_outputs.insert(channel, cause);
        }
    }

    pub fn open_input(
        &mut self,
        pool: Pool,
        id: ExchangeId,
        from: &[NodeId],
        first: FirstPull,
    ) -> Result<InputId> {
        let from: BTreeSet<_> = from.iter().copied().collect();
        let channels = || from.iter().map(|&peer| Channel { pool, id, peer });
        let is_used = |channel| {
            self.input_of.contains_key(&channel) || self.ended_inputs.get(&channel).is_some()
        };
        self.may_open(channels().any(is_used))?;
        self.inputs_opened += 1;
        let input = InputId(self.inputs_opened);
        self.input_of.extend(channels().map(|channel| (channel, input)));
        let (budget, limit_bytes) = (&self.buffered[pool as usize], self.limits.input_bytes);
        let mut intake = Intake::new(&from, budget, limit_bytes, first.expected_bytes);
        intake.drain(|peer, has_met, body| {
            let (to, message) = Channel { pool, id, peer }.message(has_met, Body::ToSender(body));
            match first.is_delayed && peer != self.node {
                true => self.delayed.entry(to).or_default().push(message),
                false => self.outbox.push_back((to, message)),
            }
        });
        self.inputs
            .insert(input, OpenInput { pool, id, intake, waker: None, delays_closes: false });
        self.with_input(input, None, |_, _| ());
        Ok(input)
    }

    pub fn delay_closes(&mut self, input: InputId) {
        self.inputs.get_mut(&input).expect("the input is open").delays_closes = true;
    }

    /// The messages that should go along with one to this node.
    pub fn take_delayed(&mut self, to: NodeId) -> Vec<Message> {
        self.delayed.remove(&to).unwrap_or_default()
    }

    /// Acts on an open input. `waker` replaces the one that is woken when it becomes ready.
    pub fn with_input<T>(
        &mut self,
        input: InputId,
        waker: Option<&Waker>,
        act: impl FnOnce(&mut Intake, &mut Stats) -> T,
    ) -> T {
        let open = self.inputs.get_mut(&input).expect("the input is open");
        let result = act(&mut open.intake, &mut self.stats);
        match waker {
            Some(waker) => open.waker = Some(waker.clone()),
            None if open.intake.is_ready() => open.waker.take().into_iter().for_each(Waker::wake),
            None => {}
        }
        let OpenInput { pool, id, delays_closes, .. } = *open;
        open.intake.drain(|peer, has_met, body| {
            let waits = delays_closes && peer != self.node && body == ToSender::Close;
            let (to, message) = Channel { pool, id, peer }.message(has_met, Body::ToSender(body));
            match waits {
                true => self.delayed.entry(to).or_default().push(message),
                false => self.outbox.push_back((to, message)),
            }
        });
        self.stats.peak_buffered_bytes =
            self.stats.peak_buffered_bytes.max(used_bytes(&self.buffered));
        result
    }

    /// Forgets an input, and tells its senders that no more is wanted.
    pub fn close_input(&mut self, input: InputId) {
        let last_words = self.with_input(input, None, |intake, _| intake.stop());
        let OpenInput { pool, id, .. } = self.inputs.remove(&input).expect("the input is open");
        for (peer, last_word) in last_words {
            let channel = Channel { pool, id, peer };
            self.input_of.remove(&channel);
            self.ended_inputs.insert(channel, last_word);
        }
    }

    pub fn handle(&mut self, from: NodeId, incarnation: Incarnation, message: Message) {
        let Message { pool, id, has_met, body } = message;
        let (channel, author) =
            (Channel { pool, id, peer: from }, Author { node: from, incarnation, has_met });
        match body {
            Body::ToSender(message) if self.outputs.contains_key(&channel) => {
                self.with_output(channel, None, |sender, stats| {
                    sender.handle(author, message, stats)
                });
                self.wake_output(channel);
            }
            Body::ToSender(message) => self.answer_for_output(channel, author, message),
            Body::ToReceiver(message) => match self.input_of.get(&channel) {
                Some(&input) => self
                    .with_input(input, None, |intake, stats| intake.handle(author, message, stats)),
                None => self.answer_for_input(channel, author, message),
            },
        }
    }

    pub fn tick(&mut self) {
        let own = self.node;
        let remote: Vec<_> =
            self.outputs.keys().filter(|channel| channel.peer != own).copied().collect();
        for channel in remote {
            self.with_output(channel, None, |sender, _| sender.tick());
        }
        for input in self.inputs.keys().copied().collect::<Vec<_>>() {
            self.with_input(input, None, |intake, _| intake.tick(own));
        }
        for (to, messages) in std::mem::take(&mut self.delayed) {
            self.outbox.extend(messages.into_iter().map(|message| (to, message)));
        }
        self.age(1);
    }

    /// Counts ticks that were left out because no channel was open.
    pub fn age(&mut self, ticks: u32) {
        self.early_words.age(ticks);
        self.failed_outputs.age(ticks);
        self.ended_inputs.age(ticks);
    }

    /// Fails everything, now and from now on.
    pub fn stop(&mut self, cause: &Error) {
        self.stopped = Some(cause.clone());
        for channel in self.outputs.keys().copied().collect::<Vec<_>>() {
            self.with_output(channel, None, |sender, _| sender.fail(cause.clone()));
            self.wake_output(channel);
        }
        for input in self.inputs.keys().copied().collect::<Vec<_>>() {
            self.with_input(input, None, |intake, _| intake.fail(cause.clone()));
        }
    }

    /// The next message for another node. Those for this one are handled on the way, as they are.
    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        loop {
            match self.outbox.pop_front()? {
                (to, message) if to == self.node => self.handle(to, self.incarnation, message),
                remote => return Some(remote),
            }
        }
    }

    fn may_open(&self, is_used: bool) -> Result<()> {
        match &self.stopped {
            Some(cause) => Err(cause.clone()),
            None if is_used => Err(Error::internal("an exchange's channel is opened twice")),
            None => Ok(()),
        }
    }

    fn wake_output(&mut self, channel: Channel) {
        self.outputs
            .get_mut(&channel)
            .and_then(|output| output.waker.take())
            .into_iter()
            .for_each(Waker::wake);
    }

    fn answer_for_output(&mut self, channel: Channel, author: Author, message: ToSender) {
        let early = self.early_words.get(&channel);
        let is_ended = matches!(early, Some((_, ToSender::Close | ToSender::Fail(_))));
        let answer = match (self.failed_outputs.get(&channel), message) {
            (Some(cause), ToSender::Pull { .. } | ToSender::Sync { .. }) => {
                ToReceiver::Fail(cause.clone())
            }
            (None, ToSender::Sync { .. }) if author.has_met => {
                ToReceiver::Fail(forgotten(self.node))
            }
            (None, ToSender::Sync { .. }) => ToReceiver::Unopened,
            (None, ToSender::Pull { until, .. }) if !author.has_met && !is_ended => {
                let pull = ToSender::Pull { until, round: 0, again: Vec::new() };
                return self.early_words.insert(channel, (author, pull));
            }
            (None, word @ (ToSender::Close | ToSender::Fail(_))) if !author.has_met => {
                return self.early_words.insert(channel, (author, word));
            }
            _ => return,
        };
        self.outbox.push_back(channel.message(true, Body::ToReceiver(answer)));
    }

    fn answer_for_input(&mut self, channel: Channel, author: Author, message: ToReceiver) {
        let answer = match (self.ended_inputs.get(&channel), message) {
            (_, ToReceiver::Fail(_) | ToReceiver::Unopened) => return,
            (Some(last_word), _) => last_word.clone(),
            (None, _) if author.has_met => ToSender::Fail(forgotten(self.node)),
            (None, ToReceiver::Sync { .. }) => ToSender::Unopened,
            (None, _) => return,
        };
        self.outbox.push_back(channel.message(true, Body::ToSender(answer)));
    }
}

impl Channel {
    fn message(self, has_met: bool, body: Body) -> (NodeId, Message) {
        (self.peer, Message { pool: self.pool, id: self.id, has_met, body })
    }
}

fn used_bytes(pools: &[Budget]) -> u64 {
    pools.iter().map(|pool| pool.used_bytes() as u64).sum()
}
