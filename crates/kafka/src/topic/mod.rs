//! A topic at its brokers. Only this module knows the client library.
//!
//! The library goes on by itself where a log has been cut or a topic made anew, so each fetch is
//! checked for both. `journal/kafka.md` lists the cases.

mod continuity;
mod marks;

use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
pub use krafka::ConsumerRecord as Record;
use krafka::admin::{DescribeTopicsOptions, ListOffsetsOptions, OffsetSpec};
use krafka::auth::{AuthConfig, TlsConfig};
use krafka::consumer::{AutoOffsetReset, Consumer, IsolationLevel, TopicPartition};
use krafka::error::ErrorCode;
use krafka::producer::TransactionalProducer;
use krafka::{Compression, Kafka, KrafkaError};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{LastRecord, Offset, Offsets};
use tokio::time::Instant;

use self::continuity::{remember, was_cut};
use crate::options::{Address, Mechanism, Tls, invalid};

const PATIENCE: Duration = Duration::from_secs(10);
/// A fetch waits this long for records.
const FETCH_WAIT: Duration = Duration::from_millis(500);
/// How long a record is taken to be until some have been seen.
const FIRST_RECORD_BYTES: usize = 16 << 10;
/// The most that one of a producer's batches may hold once it is decompressed.
const MAX_BATCH_BYTES: usize = 64 << 20;
/// What a writer may have on its way.
const SEND_BYTES: usize = 4 << 20;
/// Its last record is sought among so many of the last offsets.
const SOUGHT_WITHIN: u64 = 1 << 22;
/// What a search for one record fetches at a time.
const SEARCH_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub struct Topic {
    kafka: Kafka,
    name: String,
}

pub struct Description {
    pub id: [u8; 16],
    pub partitions: u32,
}

/// Reads the committed records of some partitions.
pub struct Cursor {
    topic: Topic,
    topic_id: [u8; 16],
    consumer: Consumer,
    fetch_bytes: usize,
    /// The size for which the consumer was made, and that of the last records. The library bounds
    /// what it decompresses only by a count of records.
    record_bytes: [usize; 2],
    /// How many the client had made when the positions were last checked against the log.
    connections: u64,
    /// Every record before these has been given out.
    pub positions: Offsets,
}

/// Writes transactions to a topic's first partition.
pub struct Writer {
    topic: Topic,
    topic_id: [u8; 16],
    producer: TransactionalProducer,
    is_open: bool,
}

fn failure(error: KrafkaError) -> Error {
    let code = match error {
        KrafkaError::Auth { .. } => Code(*b"28000"),
        KrafkaError::Config { .. } => Code::INVALID_PARAMETER,
        // Not class 08, which would have a driver give up its own connection.
        _ => Code::IO_ERROR,
    };
    code.error(format!("Kafka: {error}"))
}

fn unlisted() -> Error {
    Code::RETRY.error("Kafka: the topic is not listed")
}

fn security(address: &Address) -> AuthConfig {
    let login = match address.login.clone() {
        None => AuthConfig::plaintext(),
        Some((Mechanism::Plain, (user, password))) => AuthConfig::sasl_plain(user, password),
        Some((Mechanism::ScramSha256, (user, password))) => {
            AuthConfig::sasl_scram_sha256(user, password)
        }
        Some((Mechanism::ScramSha512, (user, password))) => {
            AuthConfig::sasl_scram_sha512(user, password)
        }
    };
    let Some(Tls { authority, identity }) = &address.tls else { return login };
    let tls = match authority.clone() {
        Some(authority) => TlsConfig::new().with_ca_cert_pem(authority),
        None => TlsConfig::new().with_native_roots(),
    };
    login.with_tls(match identity.clone() {
        Some((certificate, key)) => tls.with_client_cert_pem(certificate, key.into_bytes()),
        None => tls,
    })
}

impl Topic {
    /// Each has its own connections, since a broker answers those of one in turn.
    pub async fn connect(address: &Address) -> Result<Self> {
        let builder = Kafka::builder(&address.brokers).client_id("tidemark");
        let builder = builder.security(security(address)).connect_timeout(PATIENCE);
        let kafka = builder.connect().await.map_err(failure)?;
        Ok(Self { kafka, name: address.topic.clone() })
    }

    pub async fn describe(&self) -> Result<Description> {
        let options = DescribeTopicsOptions::default().timeout(PATIENCE);
        let all = self.kafka.admin().describe_topics([self.name.clone()], options).await;
        match all.map_err(failure)?.remove(&self.name) {
            Some(Ok(it)) => {
                Ok(Description { id: it.topic_id, partitions: it.partitions.len() as u32 })
            }
            None
            | Some(Err(
                KrafkaError::UnknownTopic { .. }
                | KrafkaError::Broker { code: ErrorCode::UnknownTopicOrPartition, .. },
            )) => {
                Err(Code::UNDEFINED_OBJECT.error(format!("topic \"{}\" does not exist", self.name)))
            }
            Some(Err(error)) => Err(failure(error)),
        }
    }

    /// How many partitions it has, if it is still the topic with this id.
    pub async fn partitions(&self, id: [u8; 16]) -> Result<u32> {
        let found = self.describe().await?;
        self.check_id(found.id, id).map(|()| found.partitions)
    }

    fn check_id(&self, found: [u8; 16], expected: [u8; 16]) -> Result<()> {
        (found == expected).then_some(()).ok_or_else(|| {
            Code::WRONG_STATE.error(format!(
                "\"{}\" is another topic than the source was created for; drop the source, and create it again",
                self.name
            ))
        })
    }

    /// The first offsets that the brokers still have.
    pub async fn starts(&self, partitions: impl IntoIterator<Item = u32>) -> Result<Offsets> {
        self.offsets(Vec::from_iter(partitions), OffsetSpec::Earliest, true).await
    }

    /// The offsets before which every transaction has ended.
    pub async fn ends(&self, partitions: impl IntoIterator<Item = u32>) -> Result<Offsets> {
        self.offsets(Vec::from_iter(partitions), OffsetSpec::Latest, true).await
    }

    async fn offsets(
        &self,
        partitions: Vec<u32>,
        which: OffsetSpec,
        is_stable: bool,
    ) -> Result<Offsets> {
        let asked = Vec::from_iter(partitions.into_iter().map(|it| (self.partition(it), which)));
        let options = ListOffsetsOptions::default().read_committed(is_stable).timeout(PATIENCE);
        let all = self.kafka.admin().list_offsets(asked, options).await.map_err(failure)?;
        all.into_iter()
            .map(|(of, it)| Ok((of.partition as u32, (it.map_err(failure)?.offset as u64).into())))
            .collect()
    }

    fn partition(&self, number: u32) -> TopicPartition {
        TopicPartition::new(&self.name, number as i32)
    }

    /// Fails unless each of these offsets is one from which its partition can be read.
    pub async fn check_has(&self, offsets: &Offsets) -> Result<()> {
        let partitions = Vec::from_iter(offsets.keys().copied());
        let (starts, ends) = (self.starts(partitions.clone()).await?, self.ends(partitions).await?);
        for (
            ((partition, &Offset { next, .. }), Offset { next: start, .. }),
            Offset { next: end, .. },
        ) in offsets.iter().zip(starts.into_values()).zip(ends.into_values())
        {
            if next < start {
                return Err(Code::WRONG_STATE.error(format!(
                    "Kafka has dropped offsets {next} to {} of partition {partition}, which have not \
                     been read; ALTER SOURCE ... ACCEPT goes on without them",
                    start - 1
                )));
            } else if next > end {
                return Err(invalid(format!(
                    "partition {partition} ends at offset {end}, before {next}"
                )));
            }
        }
        Ok(())
    }

    /// Each fetch asks for about `fetch_bytes`.
    pub async fn read(
        self,
        topic_id: [u8; 16],
        positions: Offsets,
        fetch_bytes: usize,
    ) -> Result<Cursor> {
        self.partitions(topic_id).await?;
        let consumer = self.consumer(&positions, fetch_bytes, FIRST_RECORD_BYTES).await?;
        let (topic, record_bytes, connections) = (self, [FIRST_RECORD_BYTES; 2], 0);
        Ok(Cursor { topic, topic_id, consumer, fetch_bytes, record_bytes, connections, positions })
    }

    /// Among the committed records at some offsets, the first that is sought, or else the last.
    async fn find(
        &self,
        topic_id: [u8; 16],
        (partition, offsets): (u32, Range<u64>),
        is_sought: impl Fn(&Record) -> bool,
    ) -> Result<Option<Record>> {
        if offsets.is_empty() {
            return Ok(None);
        }
        let from = [(partition, offsets.start.into())].into();
        let mut cursor = self.clone().read(topic_id, from, SEARCH_BYTES).await?;
        let (mut found, mut at, mut moved) = (None, offsets.start, Instant::now());
        while at < offsets.end && !found.as_ref().is_some_and(&is_sought) {
            let records = cursor.poll().await?.into_iter();
            let records = records.filter(|it| offsets.contains(&(it.offset as u64)));
            found = records.find_or_last(&is_sought).or(found);
            if std::mem::replace(&mut at, cursor.positions[&partition].next) < at {
                moved = Instant::now();
            } else if moved.elapsed() > PATIENCE {
                return Err(Code::RETRY.error(format!("Kafka: partition {partition} is silent")));
            }
        }
        _ = cursor.consumer.close().await;
        Ok(found)
    }

    /// The last committed record before an offset, if it is within so many of that.
    async fn last_before(
        &self,
        topic_id: [u8; 16],
        (partition, end): (u32, u64),
        within: u64,
    ) -> Result<Option<Record>> {
        let start = self.starts([partition]).await?[&partition].next;
        let (start, mut to, mut last) = (start.max(end.saturating_sub(within)), end, None);
        while last.is_none() && start < to {
            let from = start.max(to.saturating_sub(4 + 16 * (end - to)));
            (last, to) = (self.find(topic_id, (partition, from..to), |_| false).await?, from);
        }
        Ok(last)
    }

    fn connections(&self) -> u64 {
        self.kafka.metrics().connections.connections_created
    }

    async fn consumer(
        &self,
        positions: &Offsets,
        fetch_bytes: usize,
        record_bytes: usize,
    ) -> Result<Consumer> {
        let starts =
            Vec::from_iter(positions.iter().map(|(it, at)| (self.partition(*it), at.next as i64)));
        let records = (2 * fetch_bytes).div_ceil(record_bytes) as i32;
        let consumer = (self.kafka.consumer_without_group())
            .enable_auto_commit(false)
            .metrics_push(false)
            .auto_offset_reset(AutoOffsetReset::None)
            .isolation_level(IsolationLevel::ReadCommitted)
            .fetch_max_wait(FETCH_WAIT)
            .fetch_max_bytes(fetch_bytes as i32)
            .max_partition_fetch_bytes(fetch_bytes as i32)
            .max_decompressed_size(MAX_BATCH_BYTES)
            .max_poll_records(records)
            .max_buffered_records(records)
            .initial_offsets(starts);
        let consumer = consumer.build().await.map_err(failure)?;
        let partitions = positions.keys().map(|it| *it as i32).collect();
        consumer.assign(&self.name, partitions).await.map_err(failure)?;
        Ok(consumer)
    }
}

impl Writer {
    /// Ends the open transaction of any earlier writer with this name, and has its later ones refused.
    pub async fn take_over(topic: Topic, name: String) -> Result<Self> {
        let topic_id = topic.describe().await?.id;
        let builder = topic.kafka.producer().metrics_push(false).compression(Compression::Lz4);
        let producer =
            builder.buffer_memory(SEND_BYTES).build_transactional(name).await.map_err(failure)?;
        Ok(Self { topic, topic_id, producer, is_open: false })
    }

    /// The last record that is committed, unless it is very far from the end.
    pub async fn last_record(&self) -> Result<Option<Record>> {
        let topic = &self.topic;
        // A commit is answered before its marker is written, and an end stops at an open transaction.
        let written = topic.offsets(vec![0], OffsetSpec::Latest, false).await?[&0];
        let end = topic.ends([0]).await?[&0];
        if end < written {
            return Err(Code::RETRY.error("Kafka: the topic has an open transaction"));
        }
        topic.last_before(self.topic_id, (0, end.next), SOUGHT_WITHIN).await
    }

    pub async fn send(&mut self, key: Option<String>, value: Vec<u8>) -> Result<()> {
        if !std::mem::replace(&mut self.is_open, true) {
            self.producer.begin().map_err(failure)?;
        }
        let record = krafka::Record::new(&self.topic.name, value).partition(0);
        let record = key.into_iter().fold(record, krafka::Record::key);
        // The commit fails if a delivery has.
        self.producer.enqueue(record).await.map(drop).map_err(failure)
    }

    pub async fn commit(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_open) {
            self.producer.flush().await.map_err(failure)?;
            if self.topic.describe().await?.id != self.topic_id {
                return Err(Code::RETRY.error("Kafka: the topic has been made anew"));
            }
            self.producer.commit().await.map_err(failure)?;
        }
        Ok(())
    }
}

impl Cursor {
    /// The next records, if some come soon. The positions may move even if none does.
    pub async fn fetch(&mut self) -> Result<Vec<Record>> {
        loop {
            if self.connections != self.topic.connections() {
                self.resume().await?;
            }
            let (before, mut fetched) = (self.positions.clone(), self.poll().await);
            if fetched.is_ok() {
                fetched = self.topic.mark(&mut self.positions).await.and(fetched);
            }
            if self.connections == self.topic.connections() {
                return fetched;
            }
            // A new connection may lead to another log.
            self.positions = before;
        }
    }

    /// Checks the positions against the log, and drops what the library has fetched past them.
    async fn resume(&mut self) -> Result<()> {
        let Self { topic, topic_id, positions, record_bytes: [expected, _], .. } = self;
        let connections = topic.connections();
        topic.partitions(*topic_id).await?;
        for (partition, at) in positions.clone() {
            topic.check_continues(*topic_id, partition, at).await?;
        }
        topic.check_has(positions).await?;
        let fresh = topic.consumer(positions, self.fetch_bytes, *expected).await?;
        _ = std::mem::replace(&mut self.consumer, fresh).close().await;
        self.connections = connections;
        Ok(())
    }

    async fn poll(&mut self) -> Result<Vec<Record>> {
        let Self { topic, topic_id, consumer, positions, record_bytes: [expected, seen], .. } =
            self;
        if !(*expected / 2..=*expected * 2).contains(seen) {
            let suited = topic.consumer(positions, self.fetch_bytes, *seen).await?;
            _ = std::mem::replace(consumer, suited).close().await;
            *expected = *seen;
        }
        let fetched = consumer.poll(FETCH_WAIT).await;
        // This is the library's own copy, by whose id it has fetched.
        let known = consumer.fetch_metadata(Some(&topic.name)).await.map_err(failure)?;
        topic.check_id(known.topics.first().ok_or_else(unlisted)?.topic_id, *topic_id)?;
        if let Err(KrafkaError::NoOffset { .. }) = fetched {
            topic.check_has(positions).await?;
        }
        let records = fetched.map_err(failure)?;
        *seen = size_bytes(&records).checked_div(records.len()).unwrap_or(*seen);
        let is_sequel = |one: &Record, next: &Record| {
            one.partition == next.partition && one.offset < next.offset
        };
        for run in records.chunk_by(is_sequel) {
            let (partition, last) = (run[0].partition as u32, &run[run.len() - 1]);
            let before = positions.get(&partition).and_then(|it| it.last);
            if let Some(before) = before.filter(|it| it.leader_epoch != run[0].leader_epoch)
                && let Some(to) = topic.cut_before(partition, before).await?
            {
                return Err(was_cut(partition, Some(to)));
            }
            let newest = before.map_or(last.timestamp, |it| it.max_timestamp_ms);
            let newest = run.iter().map(|it| it.timestamp).fold(newest, i64::max);
            advance(positions, partition, run[0].offset)?;
            let mark =
                before.filter(|it| it.leader_epoch == last.leader_epoch).and_then(|it| it.mark);
            advance(positions, partition, last.offset + 1)?.last =
                Some(LastRecord { mark, ..remember(last, newest) });
        }
        for partition in Vec::from_iter(positions.keys().copied()) {
            let position = consumer.position(&topic.name, partition as i32).await;
            advance(positions, partition, position.ok_or_else(unlisted)?)?;
        }
        Ok(records)
    }
}

pub fn size_bytes(records: &[Record]) -> usize {
    records.iter().flat_map(|it| [&it.key, &it.value]).flatten().map(|it| it.len()).sum::<usize>()
        + size_of_val(records)
}

fn advance(positions: &mut Offsets, partition: u32, to: i64) -> Result<&mut Offset> {
    let position = positions.get_mut(&partition).filter(|it| it.next as i64 <= to);
    let position = position.ok_or_else(|| was_cut(partition, Some(to as u64)))?;
    position.next = to as u64;
    Ok(position)
}
