//! A connection that saves a named COPY in one round trip.
//!
//! The driver waits for a COPY to be accepted before it sends the rows. This sends the name, the
//! statement, the rows and `SHOW last_write` at once, and then reads the answers. The name and the
//! COPY are one message, so that rows cannot be saved without their name. The driver still logs in.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use postgres_protocol::message::backend::{ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tidemark_client::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::fallible_iterator::FallibleIterator;

use super::{Address, Failure, Link, Place, Request};

const READ_BYTES: usize = 1024;

pub struct Pipe {
    stream: Stream,
    input: BytesMut,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Silent(error.to_string())
    }
}

impl Link for Pipe {
    async fn open(address: &Address) -> Result<Self, Failure> {
        let stream = address.server.connect_bare().await.map_err(|error| {
            let unrefused = |error| Failure::Silent(format!("{error:#}"));
            error.downcast::<tokio_postgres::Error>().map_or_else(unrefused, Failure::from)
        })?;
        Ok(Self { stream, input: BytesMut::new() })
    }

    /// All that a node says to an idle connection is goodbye.
    fn is_closed(&self) -> bool {
        let socket = match &self.stream {
            Stream::Left(socket) => socket,
            Stream::Right(session) => session.get_ref().0,
        };
        !socket.try_read(&mut [0]).is_err_and(|e| e.kind() == io::ErrorKind::WouldBlock)
    }

    fn pool(address: &Address) -> Option<&Mutex<Vec<Self>>> {
        Some(&address.idle)
    }
}

impl Pipe {
    /// Reads the answer to one query, and returns the first cell of its rows.
    async fn answer(&mut self) -> Result<Option<String>, Failure> {
        let mut answer = Ok(None);
        loop {
            match Message::parse(&mut self.input)? {
                Some(Message::ReadyForQuery(_)) => return answer,
                Some(Message::ErrorResponse(error)) => answer = Err(refusal(&error)?),
                Some(Message::DataRow(row)) => {
                    let cell = row.ranges().next()?.flatten().map(|range| &row.buffer()[range]);
                    answer = Ok(cell.map(|cell| String::from_utf8_lossy(cell).into_owned()));
                }
                Some(_) => {}
                None => {
                    self.input.reserve(READ_BYTES);
                    if self.stream.read_buf(&mut self.input).await? == 0 {
                        return answer.and(Err(Failure::Silent("connection closed".into())));
                    }
                }
            }
        }
    }
}

fn refusal(error: &ErrorResponseBody) -> io::Result<Failure> {
    let field = |kind: u8| {
        let found = error.fields().find(|field| Ok(field.type_() == kind))?;
        let text = found.map(|field| String::from_utf8_lossy(field.value_bytes()).into_owned());
        io::Result::Ok(text.unwrap_or_default())
    };
    Ok(Failure::Refused { code: field(b'C')?, message: field(b'M')? })
}

/// A named COPY with its data.
pub struct NamedCopy<'a> {
    pub name: &'a str,
    pub sql: &'a str,
    pub data: Bytes,
}

impl Request<Pipe> for NamedCopy<'_> {
    type Reply = Place;

    async fn send(&self, pipe: &mut Pipe) -> Result<Place, Failure> {
        let (mut head, mut tail) = (BytesMut::with_capacity(128), BytesMut::with_capacity(32));
        frontend::query(&format!("SET write_id = '{}'; {}", self.name, self.sql), &mut head)?;
        let length = i32::try_from(self.data.len() + 4);
        head.put_u8(b'd');
        head.put_i32(length.map_err(|_| Failure::Malformed("a write is over 2 GiB".into()))?);
        frontend::copy_done(&mut tail);
        frontend::query("SHOW last_write", &mut tail)?;
        pipe.stream.write_all_buf(&mut head.chain(&self.data[..]).chain(tail)).await?;
        pipe.stream.flush().await?;
        let (written, shown) = (pipe.answer().await, pipe.answer().await);
        written?;
        Place::of(shown)
    }
}
