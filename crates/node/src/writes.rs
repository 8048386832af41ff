//! Saving a write: one region's log, and for keyed tables the epoch's verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::{Code, Error, GroupId, RegionId, Result, Timestamp, WriteAt, env};
use tidemark_cluster::{Need, Unanswered};
use tidemark_meta::Setting;
use tidemark_net::Pace;
use tidemark_storage::{Header, Outcome, Token, Write, producer_of};
use tokio::time::{Instant, sleep};

use crate::Node;
use crate::reads::EPOCH_PATIENCE;

/// How often, and how long, a write asks again while a racing one of its name awaits its verdict.
const UNDECIDED_PAUSE: Duration = Duration::from_millis(50);
const UNDECIDED_PATIENCE: Duration = Duration::from_secs(60);
/// Numbers this process's writes, so that a region drops its retries.
pub(crate) struct Tokens {
    source: u64,
    /// Each region sees consecutive numbers, which it can keep as one range.
    last: Mutex<BTreeMap<RegionId, u64>>,
}

impl Tokens {
    pub fn new() -> Self {
        Self { source: env::random(), last: Mutex::default() }
    }

    fn next(&self, region: RegionId) -> Token {
        let sequence = *self.last.lock().entry(region).and_modify(|n| *n += 1).or_insert(1);
        Token { source: self.source, sequence }
    }
}

pub(crate) fn in_doubt(cause: Error) -> Error {
    Unanswered { cause, in_doubt: true }.of_write()
}

impl Node {
    /// Saves a write, and returns where it stands, or a later place if it repeats a name.
    ///
    /// Any error but `OUTCOME_UNKNOWN` means that it was not saved. For a guarded write, `RETRY`
    /// may mean a conflict.
    pub async fn save(
        &self,
        write: Write,
        name: Option<String>,
        connection_producer: &str,
    ) -> Result<WriteAt> {
        self.cluster()?;
        let producer = name.as_deref().map_or(connection_producer, producer_of);
        let region = RegionId::home_of(producer, self.regions());
        self.save_in(region, write, name, connection_producer).await
    }

    pub(crate) async fn save_in(
        &self,
        region: RegionId,
        write: Write,
        name: Option<String>,
        connection_producer: &str,
    ) -> Result<WriteAt> {
        let retention = self.cluster()?.news().settings.get(Setting::WriteIdRetention);
        self.save_for(region, write, name, connection_producer, retention).await
    }

    /// As [`Self::save_in`], keeping the name for this long.
    pub(crate) async fn save_for(
        &self,
        region: RegionId,
        write: Write,
        name: Option<String>,
        connection_producer: &str,
        name_retention: Duration,
    ) -> Result<WriteAt> {
        let cluster = self.cluster()?;
        let producer = name.as_deref().map_or(connection_producer, producer_of).to_owned();
        let header = Header {
            name,
            token: self.tokens.next(region),
            // Names expire by the cluster's own clock, which no node's wall clock can move.
            logged_at: Timestamp(cluster.clock()?.as_micros() as i64),
            name_retention,
        };
        let (entries, is_guarded) = (write.entries(&header), write.is_guarded());
        let awaits_epoch = is_guarded || write.touches_keyed();
        // The entries are a copy, and a write's memory is reserved only once.
        drop(write);
        let pace = if awaits_epoch { Pace::Prompt } else { self.paces.begin(&producer) };
        let (at, is_repeat) = self.append(region, &entries, pace).await?;
        self.paces.end(&producer);
        if awaits_epoch {
            let need = Need { covering: vec![at], ..Need::default() };
            cluster.await_epoch(need, EPOCH_PATIENCE).await.map_err(in_doubt)?;
        }
        if !is_guarded || is_repeat {
            return Ok(at);
        }
        match cluster.verdict(at).await.map_err(in_doubt)? {
            Some(true) => Ok(at),
            Some(false) => {
                Err(Code::RETRY.error("could not serialize access due to concurrent update"))
            }
            None => Err(in_doubt(Code::EPOCH_TOO_OLD.error("its epoch is no longer listed"))),
        }
    }

    /// Returns a position that covers the write, and whether another write had saved its name.
    async fn append(
        &self,
        region: RegionId,
        entries: &[Bytes],
        pace: Pace,
    ) -> Result<(WriteAt, bool)> {
        let cluster = self.cluster()?;
        let started = Instant::now();
        let mut is_retry = false;
        loop {
            let applied =
                cluster.propose_at(pace, GroupId::Region(region), entries).await.map_err(
                    |why| Unanswered { in_doubt: why.in_doubt || is_retry, ..why }.of_write(),
                )?;
            match Outcome::decode(&applied.reply).map_err(in_doubt)? {
                Outcome::Saved(position) => return Ok((WriteAt { region, position }, false)),
                Outcome::Duplicate => {
                    return Ok((WriteAt { region, position: applied.position }, true));
                }
                Outcome::TableDropped => {
                    // The caller's next try then binds to the table that has the name now, if any.
                    let _ = cluster.current().await;
                    return Err(Code::RETRY.error("the table was dropped during the write"));
                }
                Outcome::Undecided if started.elapsed() >= UNDECIDED_PATIENCE => {
                    return Err(in_doubt(
                        Code::RETRY.error("a write of the same name is undecided"),
                    ));
                }
                Outcome::Undecided => sleep(UNDECIDED_PAUSE).await,
            }
            is_retry = true;
        }
    }
}
