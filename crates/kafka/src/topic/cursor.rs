//! Reading a topic's committed records.
//!
//! The library goes on by itself where a log has been cut or a topic made anew, and only waits
//! where a fetch fails. So each fetch is checked for these. `journal/kafka.md` lists the cases.

use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use krafka::KrafkaError;
use krafka::consumer::{AutoOffsetReset, Consumer, IsolationLevel};
use tidemark_base::{Code, Result, Timestamp};
use tidemark_catalog::{LastRecord, Offset, Offsets};
use tokio::time::Instant;

use super::continuity::{extended, remember, was_cut};
use super::marks::RENEW_AFTER;
use super::pace::{Limits, Pace, is_too_large};
use super::{PATIENCE, Record, Right, Topic, failure, unlisted};

/// A fetch waits this long for records.
const FETCH_WAIT: Duration = Duration::from_millis(500);
/// What a search for one record fetches at a time.
const SEARCH_BYTES: usize = 128 << 10;
/// How long a fetch waits that is only to show that the brokers answer.
const TRIAL_WAIT: Duration = Duration::from_millis(10);

/// Reads the committed records of some partitions.
pub struct Cursor {
    pub topic: Topic,
    topic_id: [u8; 16],
    consumer: Consumer,
    /// Those that it was made with.
    limits: Limits,
    pace: Pace,
    /// How many the client had made when the positions were last checked against the log.
    connections: u64,
    /// When the brokers were last asked for the ends, and the positions that were before theirs.
    behind: (Instant, Offsets),
    /// The partitions of which the last fetch left nothing to read.
    pub at_end: Vec<u32>,
    /// Every record before these has been given out.
    pub positions: Offsets,
}

impl Topic {
    /// Each fetch asks for about `fetch_bytes`.
    pub async fn read(
        self,
        topic_id: [u8; 16],
        positions: Offsets,
        fetch_bytes: usize,
    ) -> Result<Cursor> {
        let found = self.describe().await?;
        self.check_id(found.id, topic_id)?;
        found.check_allows(Right::Read)?;
        let pace = Pace::new(fetch_bytes);
        Ok(Cursor {
            consumer: self.consumer(&positions, pace.limits()).await?,
            topic: self,
            topic_id,
            limits: pace.limits(),
            pace,
            connections: 0,
            behind: (Instant::now(), Offsets::new()),
            at_end: Vec::new(),
            positions,
        })
    }

    /// Among the committed records at some offsets, the first that is sought, or else the last.
    pub async fn find(
        &self,
        topic_id: [u8; 16],
        (partition, offsets): (u32, Range<u64>),
        mut is_sought: impl FnMut(&Record) -> bool,
    ) -> Result<Option<Record>> {
        if offsets.is_empty() {
            return Ok(None);
        }
        let from = [(partition, offsets.start.into())].into();
        let mut cursor = self.clone().read(topic_id, from, SEARCH_BYTES).await?;
        let (mut found, mut at, mut moved) = (None, offsets.start, Instant::now());
        let mut is_found = false;
        while at < offsets.end && !is_found {
            let records = cursor.poll().await?.into_iter();
            let records = records.filter(|it| offsets.contains(&(it.offset as u64)));
            let test = |it: &Record| {
                is_found = is_sought(it);
                is_found
            };
            found = records.find_or_last(test).or(found);
            if std::mem::replace(&mut at, cursor.positions[&partition].next) < at {
                moved = Instant::now();
            } else if moved.elapsed() > PATIENCE {
                return Err(Code::RETRY.error(format!("Kafka: partition {partition} is silent")));
            }
        }
        _ = cursor.consumer.close().await;
        Ok(found)
    }

    /// Fails unless the brokers serve a fetch at a position. The library hides why they do not.
    async fn check_serves(&self, partition: u32, at: Offset) -> Result<()> {
        let consumer =
            self.consumer(&[(partition, at)].into(), Pace::new(SEARCH_BYTES).limits()).await?;
        let (began, mut is_served) = (Instant::now(), false);
        while !is_served && began.elapsed() < PATIENCE {
            match consumer.poll(TRIAL_WAIT).await {
                Err(error) if is_too_large(&error, &self.name, partition) => {}
                polled => polled.map_err(failure).and_then(|_| check_reaches(&consumer))?,
            }
            is_served = consumer.lag().await.values().any(|it| it.high_watermark.is_some());
        }
        _ = consumer.close().await;
        is_served.then_some(()).ok_or_else(|| {
            Code::IO_ERROR.error(format!(
                "Kafka refuses to give offset {} of partition {partition}; see the brokers' logs",
                at.next
            ))
        })
    }

    fn connections(&self) -> u64 {
        self.kafka.metrics().connections.connections_created
    }

    async fn consumer(&self, positions: &Offsets, limits: Limits) -> Result<Consumer> {
        let starts =
            Vec::from_iter(positions.iter().map(|(it, at)| (self.partition(*it), at.next as i64)));
        // It decodes what one poll gives, and what it buffers.
        let records = limits.records.div_ceil(2) as i32;
        let consumer = (self.kafka.consumer_without_group())
            .enable_auto_commit(false)
            .metrics_push(false)
            .auto_offset_reset(AutoOffsetReset::None)
            .isolation_level(IsolationLevel::ReadCommitted)
            .fetch_max_wait(FETCH_WAIT)
            .fetch_max_bytes(limits.sent_bytes as i32)
            .max_partition_fetch_bytes(limits.sent_bytes as i32)
            .max_decompressed_size(limits.batch_bytes)
            .max_poll_records(records)
            .max_buffered_records(records)
            .initial_offsets(starts);
        let consumer = consumer.build().await.map_err(failure)?;
        let partitions =
            positions.keys().filter(|it| limits.covers(**it)).map(|it| *it as i32).collect();
        consumer.assign(&self.name, partitions).await.map_err(failure)?;
        Ok(consumer)
    }
}

/// Fails once a fetch has not reached its broker. The library would go on asking that one for
/// minutes, while a new client learns who leads now.
fn check_reaches(consumer: &Consumer) -> Result<()> {
    let away = || Code::RETRY.error("Kafka: a partition's leader does not answer");
    (consumer.metrics().consumer.errors == 0).then_some(()).ok_or_else(away)
}

impl Cursor {
    /// The next records, if some come soon. The positions may move even if none does.
    /// `now` is the cluster's time.
    pub async fn fetch(&mut self, now: Timestamp) -> Result<Vec<Record>> {
        loop {
            self.pace.end_turn();
            self.check_moves().await?;
            if self.connections != self.topic.connections() {
                self.resume().await?;
            }
            let (before, mut fetched) = (self.positions.clone(), self.poll_enough().await);
            if fetched.is_ok() {
                fetched =
                    self.topic.mark(&mut self.positions, now, Some(RENEW_AFTER)).await.and(fetched);
            }
            if self.connections == self.topic.connections() {
                return fetched;
            }
            // A new connection may lead to another log.
            self.positions = before;
        }
    }

    /// Takes back the end of the last fetch, which began at `before`, from one of its records on.
    pub fn take_back(&mut self, before: Offsets, records: &[Record], from: usize) -> Result<()> {
        let after = std::mem::replace(&mut self.positions, before);
        for run in records[..from].chunk_by(is_sequel) {
            let mark = after[&(run[0].partition as u32)].last.and_then(|it| it.mark);
            pass(&mut self.positions, run)?.mark = mark;
        }
        advance(&mut self.positions, records[from].partition as u32, records[from].offset).map(drop)
    }

    /// Now and then, tries each partition that has stood still before its end.
    async fn check_moves(&mut self) -> Result<()> {
        let Self { topic, positions, behind: (asked_at, behind), .. } = self;
        if asked_at.elapsed() < PATIENCE {
            return Ok(());
        }
        for (partition, at) in std::mem::take(behind) {
            if positions[&partition].next == at.next {
                topic.check_serves(partition, at).await?;
            }
        }
        let ends = topic.ends(Vec::from_iter(positions.keys().copied())).await?;
        (*asked_at, *behind) = (Instant::now(), positions.clone());
        behind.retain(|partition, at| ends.get(partition).is_some_and(|end| at.next < end.next));
        Ok(())
    }

    /// Checks the positions against the log, and drops what the library has fetched past them.
    async fn resume(&mut self) -> Result<()> {
        let Self { topic, topic_id, positions, .. } = self;
        let connections = topic.connections();
        topic.partitions(*topic_id).await?;
        for (partition, at) in positions.clone() {
            topic.check_continues(*topic_id, partition, at).await?;
        }
        topic.check_has(positions).await?;
        for (partition, at) in positions.clone() {
            topic.check_serves(partition, at).await?;
        }
        let fresh = topic.consumer(positions, self.limits).await?;
        _ = std::mem::replace(&mut self.consumer, fresh).close().await;
        self.connections = connections;
        Ok(())
    }

    /// Polls until it has a fetch's bytes, or all that there is.
    async fn poll_enough(&mut self) -> Result<Vec<Record>> {
        let (mut records, mut bytes, began) = (Vec::new(), 0, Instant::now());
        loop {
            let more = self.poll().await?;
            let is_all = more.is_empty() || self.at_end.len() == self.positions.len();
            bytes += size_bytes(&more);
            records.extend(more);
            if is_all || bytes >= self.pace.fetch_bytes || began.elapsed() > FETCH_WAIT {
                return Ok(records);
            }
        }
    }

    async fn poll(&mut self) -> Result<Vec<Record>> {
        let Self { topic, topic_id, consumer, positions, limits, pace, .. } = self;
        let fetched = loop {
            if *limits != pace.limits() {
                let suited = topic.consumer(positions, pace.limits()).await?;
                *limits = pace.limits();
                _ = std::mem::replace(consumer, suited).close().await;
            }
            let fetched = consumer.poll(FETCH_WAIT).await;
            let is_stuck = |it: &&u32| {
                fetched.as_ref().is_err_and(|error| is_too_large(error, &topic.name, **it))
            };
            match positions.keys().find(is_stuck) {
                Some(partition) if pace.widen(*partition).await => {}
                _ => break fetched,
            }
        };
        // This is the library's own copy, by whose id it has fetched.
        let known = consumer.fetch_metadata(Some(&topic.name)).await.map_err(failure)?;
        topic.check_id(known.topics.first().ok_or_else(unlisted)?.topic_id, *topic_id)?;
        if let Err(KrafkaError::NoOffset { .. }) = fetched {
            topic.check_has(positions).await?;
        }
        let records = fetched.map_err(failure)?;
        check_reaches(consumer)?;
        pace.note(&records);
        for run in records.chunk_by(is_sequel) {
            let partition = run[0].partition as u32;
            let before = positions.get(&partition).and_then(|it| it.last);
            if let Some(before) = before.filter(|it| it.leader_epoch != run[0].leader_epoch)
                && let Some(to) = topic.cut_before(partition, before).await?
            {
                return Err(was_cut(partition, Some(to)));
            }
            pass(positions, run)?;
        }
        for partition in Vec::from_iter(positions.keys().copied().filter(|it| limits.covers(*it))) {
            let position = consumer.position(&topic.name, partition as i32).await;
            advance(positions, partition, position.ok_or_else(unlisted)?)?;
        }
        let at_end = consumer.lag().await.into_iter().filter(|(_, it)| it.lag == Some(0));
        self.at_end = at_end.map(|(of, _)| of.partition as u32).collect();
        Ok(records)
    }
}

pub fn size_bytes(records: &[Record]) -> usize {
    records.iter().flat_map(|it| [&it.key, &it.value]).flatten().map(|it| it.len()).sum::<usize>()
        + size_of_val(records)
}

fn is_sequel(one: &Record, next: &Record) -> bool {
    one.partition == next.partition && one.offset < next.offset
}

/// Moves a partition's position past some of its records.
fn pass<'a>(positions: &'a mut Offsets, run: &[Record]) -> Result<&'a mut LastRecord> {
    let (partition, last) = (run[0].partition as u32, &run[run.len() - 1]);
    let before = advance(positions, partition, run[0].offset)?.last;
    let newest = before.map_or(last.timestamp, |it| it.max_timestamp_ms);
    let newest = run.iter().map(|it| it.timestamp).fold(newest, i64::max);
    let caught_up_at = before.and_then(|it| it.read_until());
    let habits = before.map(|it| it.habits).unwrap_or_default();
    let before = before.filter(|it| it.leader_epoch == last.leader_epoch);
    let (mark, opening) = before.map(|it| (it.mark, it.opening)).unwrap_or_default();
    let own = run.iter().filter(|it| it.leader_epoch == last.leader_epoch);
    let opening = own.fold(opening, extended);
    let position = advance(positions, partition, last.offset + 1)?;
    Ok(position.last.insert(LastRecord {
        mark,
        opening,
        caught_up_at,
        habits,
        ..remember(last, newest)
    }))
}

fn advance(positions: &mut Offsets, partition: u32, to: i64) -> Result<&mut Offset> {
    let position = positions.get_mut(&partition).filter(|it| it.next as i64 <= to);
    let position = position.ok_or_else(|| was_cut(partition, Some(to as u64)))?;
    position.next = to as u64;
    Ok(position)
}
