//! A client's socket, as messages.
//!
//! Replies gather in a buffer, which is sent when it is full or when the server is about to wait,
//! so a pipeline of quick statements is answered with one system call. COPY's data is passed on as
//! it arrives, whatever the size of its messages.
//!
//! Large buffers are charged to the node's budget for connections. When that is spent, a connection
//! goes on with small ones, which only costs time. A long message needs its memory, or is refused.
//!
//! Messages are written with `pgwire`'s types. They are read here, because its decoders panic on a
//! short body and replace invalid UTF-8 without a word.

use std::cell::Cell;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::future::poll_immediate;
use pgwire::messages::Message;
use tidemark_base::{Budget, Code, Error, Reservation, Result};
use tidemark_session::message::HEADER_BYTES;
pub use tidemark_session::message::{COPY_DATA, put_message};
use tidemark_tls::Protocol;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::accept::Socket;
use crate::batching::Batching;
use tidemark_session::places::SMALL_BYTES;
use tidemark_sql::value::utf8;

/// The longest message, other than COPY's data.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// The longest message from a client that has not logged in.
const MAX_LOGIN_MESSAGE_BYTES: usize = 10_000;
const FLUSH_BYTES: usize = 128 << 10;
const READ_BYTES: usize = 8 << 10;
const COPY_READ_BYTES: usize = 128 << 10;
/// A buffer that has grown past this is given back after use.
const MAX_KEPT_BYTES: usize = 512 << 10;
thread_local! {
    /// The connections of a batch read their COPY's data into this in turn, so it stays in the cache.
    static SHARED_INPUT: Cell<BytesMut> = Cell::default();
}

pub struct Wire {
    pub socket: Socket,
    pub batching: Batching,
    /// Whether nothing has come of the client's next request.
    is_between_requests: bool,
    input: BytesMut,
    pub output: BytesMut,
    pub max_message_bytes: usize,
    /// How much of a `CopyData` message is still to come.
    copy_bytes_left: usize,
    read_bytes: usize,
    budget: Budget,
    /// For the input, the output, and what the caller holds of a COPY, once each is large.
    input_memory: Reservation,
    output_memory: Reservation,
    copy_memory: Reservation,
    /// The long message that is arriving: its memory, or why it is being thrown away.
    long: Option<Result<Reservation>>,
    /// The tag of a message that is being thrown away, and how much of it is still to come.
    skipping: Option<(u8, usize)>,
    /// Whether the output holds something that the client may be waiting for.
    pub is_awaited: bool,
    /// Whether the connection has to be closed.
    pub is_broken: bool,
}

/// What follows a message's tag and length.
pub struct Body(pub Bytes);

impl Wire {
    pub fn new(socket: Socket, batching: Batching, budget: &Budget) -> Self {
        Self {
            socket,
            batching,
            is_between_requests: false,
            budget: budget.clone(),
            input_memory: budget.charge(0),
            output_memory: budget.charge(0),
            copy_memory: budget.charge(0),
            long: None,
            skipping: None,
            input: BytesMut::new(),
            output: BytesMut::new(),
            max_message_bytes: MAX_LOGIN_MESSAGE_BYTES,
            copy_bytes_left: 0,
            read_bytes: READ_BYTES,
            is_awaited: false,
            is_broken: false,
        }
    }

    /// The first kind of message, which has no tag.
    pub async fn next_untagged(&mut self) -> Result<Body> {
        self.fill(4).await?;
        let length = self.length_at(0, self.max_message_bytes)?;
        self.fill(4 + length).await?;
        self.input.advance(4);
        Ok(Body(self.input.split_to(length).freeze()))
    }

    /// Agrees to a client's request for TLS.
    pub async fn start_tls(&mut self) -> Result<()> {
        // These bytes could be anyone's, and would pass for the first of the session.
        if !self.input.is_empty() {
            return Err(violation("unencrypted data follows the request for TLS"));
        }
        self.output.put_u8(b'S');
        self.flush().await?;
        self.socket.start_tls(Protocol::Postgres).await.map_err(|_| self.client_left())
    }

    /// The next message, or the next piece of COPY's data. Dropping the future loses nothing.
    ///
    /// A message for which there is no memory comes with no body, and with a [refusal](Self::refusal).
    pub async fn next(&mut self) -> Result<(u8, Body)> {
        while self.copy_bytes_left == 0 {
            if let Some((tag, bytes_left)) = self.skipping {
                self.fill(1).await?;
                let skipped = bytes_left.min(self.input.len());
                self.input.advance(skipped);
                self.skipping = (skipped < bytes_left).then(|| (tag, bytes_left - skipped));
                match self.skipping {
                    Some(_) => continue,
                    None => return Ok((tag, Body(Bytes::new()))),
                }
            }
            let tag = self.peek().await?;
            if !b"QPBDECHSXdcfpF".contains(&tag) {
                return Err(
                    self.close_with(violation(format!("invalid frontend message type {tag}")))
                );
            }
            self.fill(HEADER_BYTES).await?;
            if tag != COPY_DATA {
                let length = self.length_at(1, self.max_message_bytes)?;
                if length > MAX_KEPT_BYTES || length > SMALL_BYTES && self.budget.is_exceeded() {
                    if !matches!(self.long, Some(Ok(_))) {
                        self.long = Some(self.budget.try_reserve(length));
                    }
                    if let Some(Err(_)) = self.long {
                        self.skipping = Some((tag, HEADER_BYTES + length));
                        continue;
                    }
                    self.input.reserve((HEADER_BYTES + length).saturating_sub(self.input.len()));
                }
                self.fill(HEADER_BYTES + length).await?;
                self.input.advance(HEADER_BYTES);
                let body = self.input.split_to(length).freeze();
                let Some(Ok(memory)) = self.long.take() else { return Ok((tag, Body(body))) };
                self.shrink_input();
                return Ok((tag, Body(memory.attach(body))));
            }
            self.copy_bytes_left = self.length_at(1, usize::MAX)?;
            self.read_bytes = COPY_READ_BYTES;
            self.input.advance(HEADER_BYTES);
            if self.batching.is_batched() && self.copy_bytes_left > self.input.len() {
                self.borrow_input().await?;
            }
        }
        self.fill(1).await?;
        let length = self.copy_bytes_left.min(self.input.len());
        self.copy_bytes_left -= length;
        Ok((COPY_DATA, Body(self.input.split_to(length).freeze())))
    }

    /// Reads on into the thread's own buffer, unless this connection has a large one.
    async fn borrow_input(&mut self) -> Result<()> {
        if self.input_memory.bytes() > 0 || self.is_scarce() {
            return Ok(());
        }
        self.batching.keep_in_step().await;
        let mut shared = SHARED_INPUT.take();
        shared.clear();
        shared.reserve(self.input.len() + COPY_READ_BYTES);
        shared.extend_from_slice(&self.input);
        self.input = shared;
        self.fill(self.input.len() + 1).await
    }

    /// Comes before a commit. In a batch, it passes a large buffer on to the next connection.
    pub async fn end_data(&mut self) {
        if self.batching.is_batched() && self.input.len() <= READ_BYTES {
            if self.input_memory.bytes() > 0 {
                SHARED_INPUT.set(self.shrink_input());
            }
            self.read_bytes = READ_BYTES;
        }
        self.batching.keep_in_step().await;
    }

    /// Fails if the last message was thrown away.
    pub fn refusal(&mut self) -> Result<()> {
        self.long.take_if(|long| long.is_err()).transpose().map(drop)
    }

    /// Charges what the caller holds of a COPY's data. Returns whether it should let go of it early.
    pub fn hold(&mut self, bytes: usize) -> bool {
        set_large(&mut self.copy_memory, bytes);
        bytes > SMALL_BYTES && self.budget.is_exceeded()
    }

    /// As [`Self::hold`], for a row that is not whole yet. That may be refused with `53200`.
    pub fn hold_row(&mut self, bytes: usize) -> Result<()> {
        set_large(&mut self.copy_memory, 0);
        if bytes > SMALL_BYTES { self.copy_memory.try_grow(bytes) } else { Ok(()) }
    }

    /// Gives back large buffers before a wait that may be long, unless memory is plentiful.
    pub fn rest(&mut self) {
        set_large(&mut self.copy_memory, 0);
        if self.input_memory.bytes() > 0 && self.input.len() <= SMALL_BYTES && self.is_scarce() {
            self.shrink_input();
        }
    }

    fn is_scarce(&self) -> bool {
        self.budget.used_bytes() > self.budget.limit_bytes() / 4
    }

    /// Returns the buffer that it had.
    fn shrink_input(&mut self) -> BytesMut {
        set_large(&mut self.input_memory, self.input.len());
        let small = BytesMut::from(&self.input[..]);
        std::mem::replace(&mut self.input, small)
    }

    /// The tag of the next message.
    pub async fn peek(&mut self) -> Result<u8> {
        self.fill(1).await.map(|()| self.input[0])
    }

    /// Whether a Sync has come, with nothing before it but Flush and Close.
    pub fn has_sync(&self) -> bool {
        let mut rest = &self.input[..];
        while let [b'H' | b'C', a, b, c, d, ..] = *rest {
            rest = rest[1..].get(u32::from_be_bytes([a, b, c, d]) as usize..).unwrap_or_default();
        }
        rest.first() == Some(&b'S')
    }

    fn length_at(&mut self, offset: usize, max_bytes: usize) -> Result<usize> {
        match usize::try_from(i64::from((&self.input[offset..]).get_i32()) - 4) {
            Ok(length) if length <= max_bytes => Ok(length),
            Ok(_) => {
                let message = format!("a message is longer than {max_bytes} bytes");
                Err(self.close_with(Code::LIMIT_EXCEEDED.error(message)))
            }
            Err(_) => Err(self.close_with(violation("invalid message length"))),
        }
    }

    async fn fill(&mut self, wanted_bytes: usize) -> Result<()> {
        while self.input.len() < wanted_bytes {
            if !self.is_between_requests {
                if !self.is_awaited
                    && let Some(read) = poll_immediate(self.read()).await
                {
                    read?;
                    continue;
                }
                // Within COPY's data it is the network that is awaited, and not the client.
                if self.copy_bytes_left == 0 || self.batching.is_batched() {
                    self.leave_batch().await?;
                }
            }
            self.flush().await?;
            self.read().await?;
        }
        Ok(())
    }

    /// Called when no transaction is open. If the client has sent no more, sends the replies and
    /// settles where its next request is read.
    pub async fn end_request(&mut self) -> Result<()> {
        if self.input.is_empty() && self.copy_bytes_left == 0 && !self.is_between_requests {
            self.is_between_requests = true;
            let is_batched = self.batching.end_request();
            self.flush().await?;
            self.go(is_batched).await?;
        }
        Ok(())
    }

    /// Comes before whatever a batch must not wait for, or should not hold up.
    pub async fn leave_batch(&mut self) -> Result<()> {
        self.batching.note_more();
        self.go(false).await
    }

    pub async fn go(&mut self, is_batched: bool) -> Result<()> {
        let moved = self.batching.go(is_batched, &mut self.socket).await;
        moved.map_err(|error| self.close_with(error.into()))
    }

    async fn read(&mut self) -> Result<()> {
        if self.long.as_ref().is_none_or(Result::is_err)
            || self.input.len() == self.input.capacity()
        {
            let may_be_large = self.input_memory.bytes() > 0 || !self.is_scarce();
            self.input.reserve(if may_be_large { self.read_bytes } else { READ_BYTES });
            let bytes = self.input.capacity().max(self.input_memory.bytes());
            set_large(&mut self.input_memory, bytes);
        }
        match self.socket.read_buf(&mut self.input).await {
            Ok(1..) => {
                self.is_between_requests = false;
                Ok(())
            }
            Ok(0) | Err(_) => Err(self.client_left()),
        }
    }

    /// Resolves if the client goes away, unless it has sent much that is still to be handled.
    pub async fn closed(&mut self) -> Error {
        while self.input.len() < if self.is_scarce() { READ_BYTES } else { MAX_KEPT_BYTES } {
            if let Err(error) = self.read().await {
                return error;
            }
        }
        std::future::pending().await
    }

    pub fn send(&mut self, message: impl Message) {
        let start = self.output.len();
        if let Err(error) = message.encode(&mut self.output) {
            tracing::error!(%error, "a reply cannot be encoded");
            self.output.truncate(start);
            self.is_broken = true;
        }
    }

    /// Sends a message whose body is written in place. If that fails, nothing is sent.
    #[inline]
    pub fn send_with(
        &mut self,
        tag: u8,
        body: impl FnOnce(&mut BytesMut) -> Result<()>,
    ) -> Result<()> {
        put_message(&mut self.output, tag, body)
    }

    /// Takes whole messages off the front of `messages`, until the output is full.
    pub fn send_some(&mut self, messages: &mut Bytes) {
        let (mut end, flush_bytes) = (0, self.flush_bytes());
        while end < messages.len().min(flush_bytes) {
            end += 1 + (&messages[end + 1..]).get_u32() as usize;
        }
        self.output.put(messages.split_to(end));
    }

    pub fn is_full(&self) -> bool {
        self.output.len() >= self.flush_bytes()
    }

    fn flush_bytes(&self) -> usize {
        if self.budget.is_exceeded() { SMALL_BYTES / 2 } else { FLUSH_BYTES }
    }

    /// Sends the output. Dropping the future loses nothing.
    pub async fn flush(&mut self) -> Result<()> {
        let bytes = self.output.len().max(self.output_memory.bytes());
        set_large(&mut self.output_memory, bytes);
        let written = self.socket.write_all_buf(&mut self.output).await;
        if written.is_err() || self.socket.flush().await.is_err() {
            return Err(self.client_left());
        }
        if bytes > MAX_KEPT_BYTES || bytes > SMALL_BYTES && self.is_scarce() {
            self.output = BytesMut::new();
            self.output_memory.resize(0);
        }
        self.is_awaited = false;
        Ok(())
    }

    /// Sends the output and waits for the client to close. Closing first, with input unread, would
    /// reset the connection and could destroy replies that the client has not read yet.
    pub async fn close(&mut self) {
        if self.flush().await.is_ok() && self.socket.shutdown().await.is_ok() {
            while self.read().await.is_ok() {
                self.input.clear();
            }
        }
    }

    /// Makes an error the connection's last.
    pub fn close_with(&mut self, error: Error) -> Error {
        self.is_broken = true;
        error
    }

    fn client_left(&mut self) -> Error {
        self.close_with(Code::CANCELED.error("the client has closed the connection"))
    }
}

/// Charges a buffer unless it is small, and leaves the shared counter alone if nothing changes.
fn set_large(memory: &mut Reservation, bytes: usize) {
    let bytes = if bytes > SMALL_BYTES { bytes } else { 0 };
    if bytes != memory.bytes() {
        memory.resize(bytes);
    }
}

impl Body {
    fn take(&mut self, length: usize) -> Result<Bytes> {
        if length > self.0.len() {
            return Err(too_short());
        }
        Ok(self.0.split_to(length))
    }

    pub fn byte(&mut self) -> Result<u8> {
        self.0.try_get_u8().map_err(|_| too_short())
    }

    pub fn short(&mut self) -> Result<u16> {
        self.0.try_get_u16().map_err(|_| too_short())
    }

    pub fn int(&mut self) -> Result<i32> {
        self.0.try_get_i32().map_err(|_| too_short())
    }

    /// A string that ends with a zero, unchecked.
    pub fn raw_string(&mut self) -> Result<Bytes> {
        let bytes = self.take(memchr::memchr(0, &self.0).ok_or_else(too_short)?)?;
        self.0.advance(1);
        Ok(bytes)
    }

    pub fn string(&mut self) -> Result<String> {
        utf8(&self.raw_string()?).map(str::to_owned)
    }

    /// A length and that many bytes, or `None` for a length of -1.
    pub fn value(&mut self) -> Result<Option<Bytes>> {
        match self.int()? {
            -1 => Ok(None),
            length => self.take(length as usize).map(Some),
        }
    }

    /// A count and that many items.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.short()?).map(|_| item(self)).collect()
    }

    pub fn end(self) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { Err(violation("invalid message format")) }
    }
}

fn too_short() -> Error {
    violation("insufficient data left in message")
}

pub fn violation(message: impl Into<String>) -> Error {
    Code::PROTOCOL_VIOLATION.error(message)
}
