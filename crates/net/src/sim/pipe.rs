//! One direction of a simulated connection. The writer cuts the bytes into frames and draws each
//! one's fate; the reader holds them until they are due.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tokio_util::io::StreamReader;

use super::Network;
use crate::frame::{HEADER_BYTES, Header, Kind};

/// What a loss costs a frame that TCP would send again.
const RETRANSMISSION: Duration = Duration::from_millis(200);
/// The share of such losses that reset the connection instead.
const RESET_SHARE: f64 = 0.05;

struct Packet {
    bytes: Bytes,
    kind: Kind,
    delay: Duration,
}

struct Writer {
    network: Network,
    from: String,
    to: String,
    partial: BytesMut,
    packets: mpsc::UnboundedSender<Packet>,
}

struct Reader {
    network: Network,
    from: String,
    to: String,
    packets: Option<mpsc::UnboundedReceiver<Packet>>,
    in_flight: BTreeMap<(Instant, u64), Bytes>,
    arrivals: u64,
    /// When the last frame that keeps its order is due.
    ordered_due: Option<Instant>,
}

pub fn pipe(
    network: &Network,
    from: &str,
    to: &str,
) -> (Box<dyn AsyncWrite + Send + Unpin>, Box<dyn AsyncRead + Send + Unpin>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let (network, from, to) = (network.clone(), from.to_owned(), to.to_owned());
    let reader = Reader {
        network: network.clone(),
        from: from.clone(),
        to: to.clone(),
        packets: Some(receiver),
        in_flight: BTreeMap::new(),
        arrivals: 0,
        ordered_due: None,
    };
    let frames = futures::stream::unfold(reader, |mut reader| async {
        reader.next().await.map(|bytes| (io::Result::Ok(bytes), reader))
    });
    let frames = Box::pin(futures::StreamExt::fuse(frames));
    let writer = Writer { network, from, to, partial: BytesMut::new(), packets: sender };
    (Box::new(writer), Box::new(StreamReader::new(frames)))
}

impl Writer {
    fn launch(&self, kind: Kind, bytes: Bytes) -> io::Result<()> {
        let mut state = self.network.0.state.lock();
        let faults = state.faults;
        let is_lost = state.happens(faults.loss);
        let (copies, extra_delay) = match kind {
            Kind::Message if is_lost || state.is_cut(&self.from, &self.to) => (0, Duration::ZERO),
            Kind::Message => (1 + usize::from(state.happens(faults.duplication)), Duration::ZERO),
            _ if !is_lost => (1, Duration::ZERO),
            _ if state.happens(RESET_SHARE) => return Err(io::ErrorKind::ConnectionReset.into()),
            _ => (1, RETRANSMISSION),
        };
        let ends = [&self.from, &self.to].into_iter().filter_map(|end| state.delays.get(end));
        let extra_delay = extra_delay + ends.sum::<Duration>();
        for _ in 0..copies {
            let delay = state.delay() + extra_delay;
            self.packets.send(Packet { bytes: bytes.clone(), kind, delay }).ok();
        }
        Ok(())
    }
}

impl AsyncWrite for Writer {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.partial.extend_from_slice(bytes);
        while let Some(header) = self.partial.first_chunk() {
            let Header { kind, payload_bytes, .. } =
                Header::parse(header).map_err(io::Error::other)?;
            if self.partial.len() < HEADER_BYTES + payload_bytes {
                break;
            }
            let frame = self.partial.split_to(HEADER_BYTES + payload_bytes).freeze();
            self.launch(kind, frame)?;
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Reader {
    /// The next frame, or `None` when the writer has gone. Neither crosses a cut.
    async fn next(&mut self) -> Option<Bytes> {
        let frame = self.next_due().await;
        self.network.until_open(&self.from, &self.to).await;
        frame
    }

    async fn next_due(&mut self) -> Option<Bytes> {
        loop {
            let due = self.in_flight.first_key_value().map(|((due, _), _)| *due);
            if due.is_some_and(|due| due <= Instant::now()) {
                return self.in_flight.pop_first().map(|(_, bytes)| bytes);
            }
            let Some(packets) = &mut self.packets else {
                sleep_until(due?).await;
                continue;
            };
            let arrival = match due {
                Some(due) => tokio::time::timeout_at(due, packets.recv()).await,
                None => Ok(packets.recv().await),
            };
            match arrival {
                Ok(Some(packet)) => self.schedule(packet),
                Ok(None) => self.packets = None,
                Err(_) => {}
            }
        }
    }

    fn schedule(&mut self, packet: Packet) {
        let mut due = Instant::now() + packet.delay;
        if packet.kind != Kind::Message {
            due = self.ordered_due.map_or(due, |previous| previous.max(due));
            self.ordered_due = Some(due);
        }
        self.arrivals += 1;
        self.in_flight.insert((due, self.arrivals), packet.bytes);
    }
}
