//! From the partitions of one region to its writes. The next is made while the last is saved.
//!
//! An epoch rejects a write in which a keyed row has expired meanwhile, or has changed since it was
//! read back. Its records are then read again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::Timestamp;
use tidemark_base::{Code, Error, RegionId, Result};
use tidemark_catalog::{Offset, Offsets, SourceStop};
use tidemark_ingest::records::{self, Envelope, Format, Reading};
use tidemark_node::{Node, Snapshot};
use tidemark_storage::{Advance, OffsetStep};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::compaction::Gaps;
use crate::encoding::{Batch, Encoded, Encoder};
use crate::events;
use crate::habits::{self, habits_in};
use crate::losses::{HeldTurn, Losses};
use crate::options::SourceOptions;
use crate::registry::Registry;
use crate::repeats::{self, Repeats};
use crate::running::{Context, cluster_time};
use crate::status::Health;
use crate::stopped::{Failure, check_not_stopped, stop};
use crate::topic::{Cursor, LOST_MARK, Record, Topic, size_bytes};
use crate::versions::{self, Versions};

/// A fetch takes this share of the memory for writes, within these bounds.
const FETCHES_PER_BUDGET: usize = 128;
const FETCH_BYTES: (usize, usize) = (128 << 10, 2 << 20);
/// A write ends once its rows take about so many times that, as those of a wide table soon do.
const DECODED_PER_FETCHED: usize = 16;
/// A reader that has caught up writes twice in an epoch, within these bounds.
const PERIOD: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(500));
/// After so many records, a reader waits until an epoch has the ones before those. So a long topic
/// is read no faster than the views take it in, and stays in Kafka meanwhile.
const MAX_RECORDS_AHEAD: u64 = 250_000;
const LEAST_MARGIN: Duration = Duration::from_millis(250);
const VERDICT_PAUSE: Duration = Duration::from_millis(2);
const STALE_TIME: Duration = Duration::from_secs(5);
/// A log that looks broken is looked at this often again, since a broker may just be taking over.
const DOUBTS: u32 = 3;
const DOUBT_PAUSE: Duration = Duration::from_secs(1);
const DOUBTS_FADE_AFTER: Duration = Duration::from_secs(600);

/// A keyed row that would expire within this time is a reject at once. It doubles with each rejected
/// write and then fades. Without it, a topic in which some row is always about to expire would stand still.
type Margin = Mutex<Duration>;

struct Fetcher {
    context: Arc<Context>,
    reading: Arc<Reading>,
    registry: Option<Registry>,
    cursor: Cursor,
    fetch_bytes: usize,
    /// What the region will have once the writes so far are saved.
    saved: Offsets,
    region: RegionId,
    gaps: Gaps,
    /// Only for Avro without an envelope.
    versions: Option<Versions>,
    /// The records of the last fetch that were too much for one write, and the positions after them.
    left: Option<(Vec<Record>, Offsets)>,
    /// What the record after those writes has been found to cause.
    ending: Option<Failure>,
    /// Or why that event cannot be applied.
    obstacle: Option<Error>,
    /// Those that have been found among the records that are left.
    repeats: Repeats,
    losses: Losses,
}

/// Ends only with an error.
pub async fn run(
    context: Arc<Context>,
    region: RegionId,
    partitions: Vec<u32>,
    health: Arc<Health>,
) -> Result<()> {
    let (mut margin, mut doubts) = (Margin::default(), (0, Instant::now()));
    let mut losses = Losses::default();
    let found = loop {
        let began = Instant::now();
        match read(&context, (region, &partitions), &health, (&margin, &mut losses)).await {
            Ok(()) => return Ok(()),
            Err(Failure::Passing(error)) if error == Node::rejection() => {
                // The cause may be another writer, against whom no margin helps.
                *margin.get_mut() = LEAST_MARGIN.max(began.elapsed().min(*margin.get_mut()) * 2);
            }
            Err(Failure::Passing(error)) => return Err(error),
            Err(Failure::Broken(error)) => {
                let earlier = if doubts.1.elapsed() < DOUBTS_FADE_AFTER { doubts.0 } else { 0 };
                if earlier == DOUBTS {
                    break SourceStop::new(error, Default::default());
                }
                doubts = (earlier + 1, Instant::now());
                let doubt =
                    "Kafka's log seems not to go on from what was read, and is checked again";
                health.fail(&context.source.name, Code::WRONG_STATE.error(doubt));
                sleep(DOUBT_PAUSE).await;
            }
            Err(Failure::Stop(found)) => break found,
        }
    };
    stop(&context.node, &context.source, found.clone()).await.and(Err(found.error))
}

/// Reads from the offsets that the region has.
async fn read(
    context: &Arc<Context>,
    (region, partitions): (RegionId, &[u32]),
    health: &Health,
    (margin, losses): (&Margin, &mut Losses),
) -> Result<(), Failure> {
    let Context { node, source, counts, .. } = &**context;
    check_not_stopped(&node.known_catalog(), source)?;
    source.stop.as_ref().map_or(Ok(()), |it| Err(it.error.clone()))?;
    check_unfenced(context)?;
    let SourceOptions { address, mut reading, registry } = SourceOptions::new(&source.options)?;
    reading.is_strict = source.is_strict;
    reading.max_row_bytes = reading.max_row_bytes.min(node.max_row_bytes());
    let (topic, registry) = (Topic::connect(&address).await?, registry.as_ref().map(Registry::new));
    // After an outage, the cluster's time is stale until the next epoch.
    if Timestamp::now().since(cluster_time(node)) > STALE_TIME {
        node.flush().await?;
    }
    let saved = node.offsets_in(region, source.id)?;
    let positions = partitions.iter().map(|&it| (it, source.offset(it, &saved))).collect();
    let fetch_bytes = node.write_budget().limit_bytes() / FETCHES_PER_BUDGET;
    let fetch_bytes = fetch_bytes.clamp(FETCH_BYTES.0, FETCH_BYTES.1);
    let has_versions =
        matches!(reading.format, Format::Avro) && reading.envelope != Envelope::Debezium;
    let mut fetcher = Fetcher {
        context: context.clone(),
        reading: Arc::new(reading),
        registry: registry.transpose()?,
        cursor: topic.read(source.topic_id, positions, fetch_bytes).await?,
        fetch_bytes,
        saved,
        gaps: Gaps::default(),
        versions: has_versions.then(Versions::default),
        region,
        left: None,
        ending: None,
        obstacle: None,
        repeats: Repeats::new(),
        losses: losses.clone(),
    };
    let (sender, mut batches) = mpsc::channel(1);
    let fetch = async {
        let mut due = Instant::now();
        while let Ok(place) = sender.reserve().await {
            sleep_until(due).await;
            let margin = *margin.lock();
            // A failure waits for the writes before it.
            let next = fetcher.next(&mut due, margin).await;
            let has_failed = next.is_err();
            place.send(next);
            if has_failed {
                break;
            }
        }
        Ok(())
    };
    let save = async {
        let (mut awaited, mut records_since) = (None, 0);
        while let Some(batch) = batches.recv().await {
            if let Some(Batch { mut write, records, rejects, turn, _memory }) = batch? {
                let ticket = match write.appended().and_then(|it| node.lateness(it)) {
                    Some(lateness) => node.admit(lateness).await,
                    None => None,
                };
                write.ticket = ticket.as_ref().map(|it| it.id());
                if write.touches_keyed() && turn.is_none() {
                    node.turn(source.table, false).wait().await;
                }
                let (is_guarded, advance) = (write.is_guarded(), write.advance.clone());
                let at = node.save_in(region, write).await.inspect_err(|error| {
                    if let Some(lost) = advance.filter(|_| *error == Node::rejection()) {
                        losses.note(&lost.steps);
                    }
                })?;
                drop(turn);
                ticket.into_iter().for_each(|it| it.spend());
                // Until then the region would send the next write back.
                while is_guarded && node.lacks_verdict(at)? {
                    sleep(VERDICT_PAUSE).await;
                }
                let faded = *margin.lock() * 15 / 16;
                *margin.lock() = faded;
                counts.records.fetch_add(records, Relaxed);
                counts.rejects.fetch_add(rejects, Relaxed);
                records_since += records;
                if records_since >= MAX_RECORDS_AHEAD {
                    node.snapshot(awaited.replace(at).as_slice()).await?;
                    records_since = 0;
                }
            }
            health.succeed();
        }
        Ok(())
    };
    tokio::try_join!(fetch, save).map(drop)
}

/// A fenced table stands still while its owner checks it.
pub fn check_unfenced(Context { node, source, .. }: &Context) -> Result<()> {
    node.known_catalog().get(source.table)?.fence_error().map_or(Ok(()), Err)
}

fn period(node: &Node) -> Duration {
    let epoch = node.known_record().map(|it| it.committed_at.since(it.now()));
    (epoch.unwrap_or_default() / 2).clamp(PERIOD.0, PERIOD.1)
}

fn bytes_of(record: &Record) -> records::Record<'_> {
    records::Record::new(record.key.as_deref(), record.value.as_deref())
}

impl Fetcher {
    /// The next write, if there is anything to save, and when to ask for another.
    async fn next(
        &mut self,
        due: &mut Instant,
        margin: Duration,
    ) -> Result<Option<Batch>, Failure> {
        self.ending.take().map_or(Ok(()), Err)?;
        self.pass_obstacle().await?;
        let is_rest = self.left.is_some();
        let (before, context) = (self.cursor.positions.clone(), self.context.clone());
        let (Context { node, source, .. }, records) = (&*context, self.fetch(&before).await?);
        if self.steps().is_empty() {
            return Ok(None);
        }
        let bytes = size_bytes(&records);
        if bytes < self.fetch_bytes / 2 && !is_rest {
            *due = Instant::now() + period(node);
        }
        let (first, mut renamed) = (records.partition_point(|it| !self.wants(it)), None);
        if let Some(registry) = &mut self.registry {
            registry.learn(&records, (source, &self.reading, &self.cursor)).await?;
            if let Some(versions) = &mut self.versions {
                let wanted = (&records[first..], habits_in(&before));
                renamed = versions.first_stop((&context, &self.reading), registry, wanted).await?;
            }
        }
        let (budget, held_bytes) = (node.write_budget(), 2 * bytes);
        let memory = budget.reserve(held_bytes.min(budget.limit_bytes() / 4)).await?;
        let schemas = self.registry.as_ref().map(|it| it.schemas.clone()).unwrap_or_default();
        let encoder = Encoder::new(
            context.clone(),
            (self.reading.clone(), schemas.clone()),
            (margin, DECODED_PER_FETCHED * self.fetch_bytes),
            (habits_in(&before), self.repeats.clone()),
        )?;
        let bound = renamed.as_ref().map_or(records.len(), |it| first + it.0);
        let records = Arc::new(records);
        let Encoded { mut batch, obstacle, mut habits } =
            encoder.encode((records.clone(), first..bound), memory, self.await_saved()).await?;
        let end = first + batch.records as usize;
        if end < records.len() {
            self.left = Some((records[end..].to_vec(), self.cursor.positions.clone()));
            self.cursor.take_back(before, &records, end)?;
            *due = Instant::now();
        }
        if self.versions.is_some() {
            versions::follow(&schemas, &records[first..end], &mut habits);
        }
        self.ending = renamed.filter(|_| end == bound).map(|it| Failure::Stop(it.1));
        habits::keep(&habits, &mut self.cursor.positions);
        self.obstacle = obstacle;
        let steps = self.steps();
        self.saved.extend(steps.iter().map(|it| (it.partition, it.to)));
        batch.write.advance = Some(Advance { source: source.id, steps });
        batch.write.source = Some(source.clone());
        Ok(Some(batch))
    }

    /// Stops at an event that cannot be applied, unless that is a repeat which has nothing to change.
    async fn pass_obstacle(&mut self) -> Result<(), Failure> {
        let (Some(cause), Some((left, _))) = (self.obstacle.take(), &self.left) else {
            return Ok(());
        };
        let (Context { node, source, .. }, topic) = (&*self.context, &self.cursor.topic);
        if cause == records::lacks_long_value() {
            let table = node.known_catalog().get(source.table)?.clone();
            let schemas = self.registry.as_ref().map(|it| it.schemas.clone()).unwrap_or_default();
            let position =
                |it: &Record| self.reading.position_of_update(&table, &schemas, &bytes_of(it));
            self.repeats.extend(repeats::find(left, (source, topic), position).await?);
            if self.repeats.contains(&(left[0].partition, left[0].offset)) {
                return Ok(());
            }
        }
        Err(events::stop_at(&left[0], cause, source, topic).await?)
    }

    /// The records that follow the cursor's positions, which are `before`. Unwanted ones come first.
    async fn fetch(&mut self, before: &Offsets) -> Result<Vec<Record>, Failure> {
        let Context { node, source, .. } = &*self.context;
        if let Some((records, positions)) = self.left.take() {
            self.cursor.positions = positions;
            return Ok(records);
        }
        self.repeats.clear();
        let now = cluster_time(node);
        let mut records = self.cursor.fetch(now).await.map_err(|error| match error.code {
            Code::WRONG_STATE | LOST_MARK => Failure::Broken(error),
            _ => Failure::Passing(error),
        })?;
        if !node.known_catalog().get(source.table)?.is_stream() {
            self.gaps.check((source, &mut self.cursor), (before, &records), now).await?;
        }
        if !source.unwanted.0.is_empty() {
            records.sort_by_key(|it| self.wants(it));
        }
        Ok(records)
    }

    fn wants(&self, record: &Record) -> bool {
        !self.context.source.unwanted.contains(record.partition as u32, record.offset as u64)
    }

    /// An epoch that has the writes so far, and the turn that the next is due.
    async fn await_saved(&self) -> Result<(Arc<Snapshot>, Option<HeldTurn>)> {
        let Context { node, source, .. } = &*self.context;
        let lacks = |own: Offsets| self.saved.iter().any(|(it, at)| own.get(it) < Some(at));
        while lacks(node.offsets_in(self.region, source.id)?) {
            sleep(VERDICT_PAUSE).await;
        }
        let turn = self.losses.take_turn((node, source.table), &self.saved).await?;
        Ok((node.snapshot_covering(self.region).await?, turn))
    }

    /// From what the region will have to the cursor's positions.
    fn steps(&self) -> Vec<OffsetStep> {
        let step = |(&partition, &to): (&u32, &Offset)| {
            let has_moved = to > self.context.source.offset(partition, &self.saved);
            has_moved.then(|| OffsetStep {
                partition,
                from: self.saved.get(&partition).copied(),
                to,
            })
        };
        self.cursor.positions.iter().filter_map(step).collect()
    }
}
