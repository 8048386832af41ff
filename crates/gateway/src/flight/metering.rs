//! Reserves memory for a call's messages as their lengths arrive, before gRPC gathers them.

use futures::StreamExt;
use http_body_util::{BodyStream, StreamBody};
use tidemark_base::{Budget, Reservation, Result};
use tonic::body::Body;

use super::{MAX_MESSAGE_BYTES, status};
use tidemark_session::places::SMALL_BYTES;

/// A flag, then the message's length.
pub const PREFIX_BYTES: usize = 5;

struct Meter {
    /// For the longest message so far, as the call's buffer keeps that size.
    memory: Reservation,
    prefix: Vec<u8>,
    message_bytes_left: usize,
}

/// The same body, which fails with `53200` at a message that the budget has no room for.
pub fn metered(body: Body, budget: &Budget) -> Body {
    let mut meter = Meter::new(budget);
    Body::new(StreamBody::new(BodyStream::new(body).map(move |frame| {
        let frame = frame?;
        frame.data_ref().map_or(Ok(()), |data| meter.pass(data)).map(|()| frame).map_err(status)
    })))
}

impl Meter {
    fn new(budget: &Budget) -> Self {
        Self { memory: budget.charge(0), prefix: Vec::new(), message_bytes_left: 0 }
    }

    fn pass(&mut self, mut data: &[u8]) -> Result<()> {
        loop {
            let skipped = self.message_bytes_left.min(data.len());
            self.message_bytes_left -= skipped;
            let Some((byte, rest)) = data[skipped..].split_first() else { return Ok(()) };
            data = rest;
            self.prefix.push(*byte);
            if let Ok([_, length @ ..]) = <[u8; PREFIX_BYTES]>::try_from(&self.prefix[..]) {
                let bytes = u32::from_be_bytes(length) as usize;
                self.prefix.clear();
                self.message_bytes_left = bytes;
                // A longer one is refused by gRPC, which names the limit.
                if (self.memory.bytes().max(SMALL_BYTES) + 1..=MAX_MESSAGE_BYTES).contains(&bytes) {
                    self.memory.try_grow(bytes - self.memory.bytes())?;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_message_is_reserved_however_the_stream_is_cut() {
        let message =
            |bytes: u32| [&[0][..], &bytes.to_be_bytes(), &vec![9; bytes as usize]].concat();
        let stream = [0, 10, 30_000, 20_000, 40_000, 0].map(message).concat();
        for piece_bytes in [1, 3, 1000, stream.len()] {
            let budget = Budget::new("tests", 50_000);
            let mut meter = Meter::new(&budget);
            stream.chunks(piece_bytes).for_each(|piece| meter.pass(piece).unwrap());
            assert_eq!(budget.used_bytes(), 40_000);
            assert!(meter.pass(&message(50_001)[..PREFIX_BYTES]).is_err());
        }
    }
}
