//! The processes that share one run, and how they pass figures to each other.
//!
//! Every share runs the same steps in the same order, on its own part of the work. The first share
//! listens, and the others connect to it. A step that needs all of them is a [`Team::gather`], a
//! [`Team::announce`] or both. Only data travels: times, measurements and results. A run in one
//! process is a team of one.
//!
//! If a share fails, its connection closes, and the next step fails in the others too.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::{Buf, BufMut, Bytes};
use futures::future::try_join_all;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::clock::{self, Micros};

const VERSION: u8 = 1;
const MAX_SHARES: usize = 1000;
const MAX_HELLO_BYTES: usize = 4096;
const MAX_MESSAGE_BYTES: usize = 2 << 30;
const MEET_LIMIT: Duration = Duration::from_secs(300);
const HELLO_LIMIT: Duration = Duration::from_secs(5);
/// How long a share waits for the others to reach the same step.
const STEP_LIMIT: Duration = Duration::from_secs(3600);
const REDIAL_PAUSE: Duration = Duration::from_millis(200);
/// Clocks are compared by the quickest of this many round trips.
const CLOCK_ROUNDS: usize = 16;

/// Which part of a run a process does, written `2/12`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// From 0.
    pub(crate) index: usize,
    pub(crate) count: usize,
}

impl Share {
    pub(crate) const WHOLE: Self = Self { index: 0, count: 1 };

    /// The first share prepares the cluster, watches it, and makes the report.
    pub(crate) fn is_first(self) -> bool {
        self.index == 0
    }

    /// Whether the `number`th client of a kind is this share's.
    pub(crate) fn owns(self, number: usize) -> bool {
        number % self.count == self.index
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers = text.split_once('/').and_then(|(i, n)| i.parse().ok().zip(n.parse().ok()));
        match numbers {
            Some((number @ 1.., count @ ..=MAX_SHARES)) if number <= count => {
                Ok(Self { index: number - 1, count })
            }
            _ => Err(format!("a share is I/N, with 1 <= I <= N <= {MAX_SHARES}")),
        }
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.count)
    }
}

/// A message is a version, a value, and the checksum of both.
fn encode(value: &impl Serialize) -> anyhow::Result<Bytes> {
    let mut message = postcard::to_extend(value, vec![VERSION])?;
    message.put_u32(crc32fast::hash(&message));
    Ok(message.into())
}

fn decode<T: DeserializeOwned>(message: &[u8]) -> anyhow::Result<T> {
    let (body, mut checksum) = message.split_at(message.len().saturating_sub(4));
    ensure!(checksum.try_get_u32().ok() == Some(crc32fast::hash(body)), "a message is damaged");
    let [VERSION, value @ ..] = body else { bail!("it is another version of the benchmark") };
    Ok(postcard::from_bytes(value)?)
}

struct Peer {
    /// From 1.
    number: usize,
    frames: Framed<TcpStream, LengthDelimitedCodec>,
}

impl Peer {
    fn new(stream: TcpStream) -> anyhow::Result<Self> {
        stream.set_nodelay(true)?;
        let mut codec = LengthDelimitedCodec::new();
        codec.set_max_frame_length(MAX_HELLO_BYTES);
        Ok(Self { number: 1, frames: Framed::new(stream, codec) })
    }

    fn admit(&mut self) {
        self.frames.codec_mut().set_max_frame_length(MAX_MESSAGE_BYTES);
    }

    async fn send(&mut self, message: Bytes) -> anyhow::Result<()> {
        self.frames.send(message).await.with_context(|| format!("share {} is gone", self.number))
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        let received = async {
            let message = timeout(STEP_LIMIT, self.frames.next()).await?;
            decode(&message.context("it has stopped; see what it printed")??)
        };
        received.await.with_context(|| format!("waiting for share {}", self.number))
    }
}

pub struct Team {
    pub share: Share,
    /// The first share has all the others, in order, and each other has the first.
    peers: Mutex<Vec<Peer>>,
}

impl Team {
    pub fn alone() -> Self {
        Self { share: Share::WHOLE, peers: Mutex::default() }
    }

    /// Waits for all shares, which must have the same `terms`, and puts them on the first's clock.
    pub async fn meet(share: Share, address: &str, terms: &str) -> anyhow::Result<Self> {
        let met = async {
            match share.is_first() {
                true => host(share, TcpListener::bind(address).await?, terms).await,
                false => join(share, address, terms).await.map(|first| vec![first]),
            }
        };
        let peers = timeout(MEET_LIMIT, met).await.context("not all shares came");
        let peers = peers.and_then(|met| met).with_context(|| format!("meeting at {address}"))?;
        let team = Self { share, peers: Mutex::new(peers) };
        clock::shift(-team.compare_clocks().await?.0);
        Ok(team)
    }

    /// Gives the first share every share's value, in order, and the others nothing.
    pub async fn gather<T: Serialize + DeserializeOwned>(&self, own: T) -> anyhow::Result<Vec<T>> {
        let mut peers = self.peers.lock().await;
        if !self.share.is_first() {
            peers[0].send(encode(&own)?).await?;
            return Ok(Vec::new());
        }
        let mut all = try_join_all(peers.iter_mut().map(Peer::receive)).await?;
        all.insert(0, own);
        Ok(all)
    }

    /// Gives every share what the first one's `make` gives. The others do not run theirs.
    pub async fn announce<T: Serialize + DeserializeOwned>(
        &self,
        make: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        if !self.share.is_first() {
            return self.peers.lock().await[0].receive().await;
        }
        let value = make.await?;
        let message = encode(&value)?;
        let mut peers = self.peers.lock().await;
        try_join_all(peers.iter_mut().map(|peer| peer.send(message.clone()))).await?;
        Ok(value)
    }

    /// Gives every share every share's value, in order.
    pub async fn swap<T: Serialize + DeserializeOwned>(&self, own: T) -> anyhow::Result<Vec<T>> {
        let all = self.gather(own).await?;
        self.announce(async { Ok(all) }).await
    }

    /// Returns once all shares are here.
    pub async fn wait(&self) -> anyhow::Result<()> {
        self.swap(()).await.map(drop)
    }

    /// The most by which any share's clock can now differ from the first's.
    pub async fn clock_error(&self) -> anyhow::Result<Micros> {
        let (ahead, doubt) = self.compare_clocks().await?;
        Ok(self.swap(ahead.abs() + doubt).await?.into_iter().max().unwrap_or(0))
    }

    /// How far this share's clock is ahead of the first's, and by how much that may be off.
    async fn compare_clocks(&self) -> anyhow::Result<(Micros, Micros)> {
        let mut peers = self.peers.lock().await;
        if self.share.is_first() {
            let answer = |peer| async move {
                let peer: &mut Peer = peer;
                for _ in 0..CLOCK_ROUNDS {
                    peer.receive::<()>().await?;
                    peer.send(encode(&clock::now())?).await?;
                }
                anyhow::Ok(())
            };
            return try_join_all(peers.iter_mut().map(answer)).await.map(|_| (0, 0));
        }
        let mut best = (0, Micros::MAX);
        for _ in 0..CLOCK_ROUNDS {
            let asked = clock::now();
            peers[0].send(encode(&())?).await?;
            let theirs: Micros = peers[0].receive().await?;
            let one_way = (clock::now() - asked) / 2;
            if one_way < best.1 {
                best = (asked + one_way - theirs, one_way);
            }
        }
        Ok(best)
    }
}

async fn host(own: Share, listener: TcpListener, terms: &str) -> anyhow::Result<Vec<Peer>> {
    let mut peers = Vec::<Peer>::new();
    while peers.len() + 1 < own.count {
        let mut peer = Peer::new(listener.accept().await?.0)?;
        // Whatever else connects here, such as a port scan, is dropped.
        let hello = timeout(HELLO_LIMIT, peer.receive::<(Share, String)>()).await;
        let Ok(Ok((share, theirs))) = hello else { continue };
        peer.number = share.index.saturating_add(1);
        ensure!(
            share.count == own.count && share.index < own.count && theirs == terms,
            "share {share} runs with {theirs},\nbut share {own} with {terms}"
        );
        let is_new = !share.is_first() && peers.iter().all(|other| other.number != peer.number);
        ensure!(is_new, "two processes are share {share}");
        peer.admit();
        peers.push(peer);
    }
    peers.sort_by_key(|peer| peer.number);
    Ok(peers)
}

async fn join(share: Share, address: &str, terms: &str) -> anyhow::Result<Peer> {
    let stream = loop {
        match TcpStream::connect(address).await {
            Ok(stream) => break stream,
            Err(error) if error.kind() == std::io::ErrorKind::InvalidInput => bail!(error),
            Err(_) => sleep(REDIAL_PAUSE).await,
        }
    };
    let mut first = Peer::new(stream)?;
    first.send(encode(&(share, terms))?).await?;
    first.admit();
    Ok(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A team of three, if the last share's terms are the others'.
    async fn three(last_terms: &str) -> anyhow::Result<[Team; 3]> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let share = |index| Share { index, count: 3 };
        let (others, third, second) = tokio::try_join!(
            host(share(0), listener, "terms"),
            join(share(2), &address, last_terms),
            join(share(1), &address, "terms"),
        )?;
        let team = |index, peers| Team { share: share(index), peers: Mutex::new(peers) };
        Ok([team(0, others), team(1, vec![second]), team(2, vec![third])])
    }

    #[tokio::test]
    async fn values_come_in_the_order_of_the_shares_until_one_is_gone() {
        let [first, second, third] = three("terms").await.unwrap();
        let all = tokio::try_join!(third.swap(3), first.swap(1), second.swap(2)).unwrap();
        assert_eq!(all, (vec![1, 2, 3], vec![1, 2, 3], vec![1, 2, 3]));
        drop(third);
        let error = tokio::try_join!(first.gather(1), second.gather(2)).unwrap_err();
        assert_eq!(error.to_string(), "waiting for share 3");
    }

    #[tokio::test]
    async fn a_share_with_other_settings_is_refused() {
        let error = three("others").await.err().unwrap().to_string();
        assert!(error.starts_with("share 3/3 runs with others"), "{error}");
    }

    #[test]
    fn bad_shares_and_damaged_messages_are_refused() {
        for text in ["0/2", "3/2", "1", "1/x", "1/1001"] {
            assert!(text.parse::<Share>().is_err(), "{text}");
        }
        let mut message = encode(&7_u8).unwrap().to_vec();
        assert_eq!(decode::<u8>(&message).unwrap(), 7);
        message[1] ^= 1;
        assert!(decode::<u8>(&message).is_err() && decode::<u8>(&[]).is_err());
    }
}
