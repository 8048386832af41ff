//! From the partitions of one region to its writes. The next is made while the last is saved.
//!
//! An epoch rejects a write in which a keyed row has expired meanwhile. Its records are then read again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use tidemark_base::{RegionId, Reservation, Result, env};
use tidemark_catalog::{Offset, Offsets, Op, RetentionClock};
use tidemark_ingest::records::{self, AvroSchemas, Reading, schema_id};
use tidemark_node::{Cutoff, Node};
use tidemark_storage::{Advance, Binding, OffsetStep, Write, WriteBuilder};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::options::SourceOptions;
use crate::registry::Registry;
use crate::rejects;
use crate::running::Context;
use crate::status::Health;
use crate::stopped::check_not_stopped;
use crate::topic::{Cursor, Record, Topic, size_bytes};

/// A fetch takes this share of the memory for writes, within these bounds.
const FETCHES_PER_BUDGET: usize = 128;
const FETCH_BYTES: (usize, usize) = (128 << 10, 2 << 20);
/// A reader that has caught up writes twice in an epoch, within these bounds.
const PERIOD: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(500));
/// After so many records, a reader waits until an epoch has the ones before those. So a long topic
/// is read no faster than the views take it in, and stays in Kafka meanwhile.
const MAX_RECORDS_AHEAD: u64 = 250_000;
const LEAST_MARGIN: Duration = Duration::from_millis(250);
const VERDICT_PAUSE: Duration = Duration::from_millis(2);

/// A keyed row that would expire within this time is a reject at once. It doubles with each rejected
/// write and then fades. Without it, a topic in which some row is always about to expire would stand still.
type Margin = Mutex<Duration>;

/// A write that is ready to be saved.
struct Batch {
    write: Write,
    records: u64,
    rejects: u64,
    _memory: Reservation,
}

struct Fetcher {
    context: Arc<Context>,
    reading: Arc<Reading>,
    registry: Option<Registry>,
    cursor: Cursor,
    fetch_bytes: usize,
    /// What the region will have once the writes so far are saved.
    saved: Offsets,
}

/// Ends only with an error.
pub async fn run(
    context: Arc<Context>,
    region: RegionId,
    partitions: Vec<u32>,
    health: Arc<Health>,
) -> Result<()> {
    let mut margin = Margin::default();
    loop {
        match read(&context, (region, &partitions), &health, &margin).await {
            Err(error) if error == Node::rejection() => {
                *margin.get_mut() = LEAST_MARGIN.max(*margin.get_mut() * 2);
            }
            ended => return ended,
        }
    }
}

/// Reads from the offsets that the region has.
async fn read(
    context: &Arc<Context>,
    (region, partitions): (RegionId, &[u32]),
    health: &Health,
    margin: &Margin,
) -> Result<()> {
    let Context { node, source, counts, .. } = &**context;
    check_not_stopped(&node.known_catalog(), source)?;
    check_unfenced(context)?;
    let SourceOptions { address, reading, registry } = SourceOptions::new(&source.options)?;
    let (topic, registry) = (Topic::connect(&address).await?, registry.as_ref().map(Registry::new));
    let saved = node.offsets_in(region, source.id)?;
    let positions = partitions.iter().map(|&it| (it, source.offset(it, &saved))).collect();
    let fetch_bytes = node.write_budget().limit_bytes() / FETCHES_PER_BUDGET;
    let fetch_bytes = fetch_bytes.clamp(FETCH_BYTES.0, FETCH_BYTES.1);
    let mut fetcher = Fetcher {
        context: context.clone(),
        reading: Arc::new(reading),
        registry: registry.transpose()?,
        cursor: topic.read(source.topic_id, positions, fetch_bytes).await?,
        fetch_bytes,
        saved,
    };
    let (sender, mut batches) = mpsc::channel(1);
    let fetch = async {
        let mut due = Instant::now();
        while let Ok(place) = sender.reserve().await {
            sleep_until(due).await;
            let margin = *margin.lock();
            place.send(fetcher.next(&mut due, margin).await?);
        }
        Ok(())
    };
    let save = async {
        let (mut awaited, mut records_since) = (None, 0);
        while let Some(batch) = batches.recv().await {
            if let Some(Batch { mut write, records, rejects, _memory }) = batch {
                let ticket = match write.appended().and_then(|it| node.lateness(it)) {
                    Some(lateness) => node.admit(lateness).await,
                    None => None,
                };
                write.ticket = ticket.as_ref().map(|it| it.id());
                let is_guarded = write.is_guarded();
                let at = node.save_in(region, write).await?;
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
fn check_unfenced(Context { node, source, .. }: &Context) -> Result<()> {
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
    async fn next(&mut self, due: &mut Instant, margin: Duration) -> Result<Option<Batch>> {
        let (records, context) = (self.cursor.fetch().await?, self.context.clone());
        let Context { node, source, .. } = &*context;
        let step = |(&partition, &to): (&u32, &Offset)| {
            let has_moved = to > source.offset(partition, &self.saved);
            has_moved.then(|| OffsetStep { partition, from: self.saved.insert(partition, to), to })
        };
        let steps = Vec::from_iter(self.cursor.positions.iter().filter_map(step));
        if steps.is_empty() {
            return Ok(None);
        }
        let bytes = size_bytes(&records);
        if bytes < self.fetch_bytes / 2 {
            *due = Instant::now() + period(node);
        }
        if let Some(registry) = &mut self.registry {
            let ids = records.iter().filter_map(|record| schema_id(&bytes_of(record)));
            let ids = BTreeSet::from_iter(ids.dedup());
            registry.learn(ids).await?;
        }
        let (budget, held_bytes) = (node.write_budget(), 2 * bytes);
        let memory = budget.reserve(held_bytes.min(budget.limit_bytes() / 4)).await?;
        let schemas = self.registry.as_ref().map(|it| it.schemas.clone()).unwrap_or_default();
        let (reading, advance) = (self.reading.clone(), Advance { source: source.id, steps });
        let encode = move || encode(&context, (&reading, &schemas), &records, margin, memory);
        let mut batch = env::blocking(|| env::contain(encode)).await?;
        batch.write.advance = Some(advance);
        Ok(Some(batch))
    }
}

fn encode(
    context: &Context,
    (reading, schemas): (&Reading, &AvroSchemas),
    records: &[Record],
    margin: Duration,
    mut memory: Reservation,
) -> Result<Batch> {
    let (Context { node, source, .. }, catalog) = (context, context.node.known_catalog());
    let (table, mut builder) = (catalog.get(source.table)?, WriteBuilder::new());
    check_unfenced(context)?;
    let writer = node.writer(reading.zone, "tidemark");
    let mut ahead = table.clone();
    if !margin.is_zero() {
        Arc::make_mut(&mut ahead).clock =
            RetentionClock::Stopped(table.clock.at(writer.now + margin));
    }
    let decoded =
        reading.decode((&ahead, &writer), schemas, &records.iter().map(bytes_of).collect_vec())?;
    node.check_room_for_segments(table)?;
    for (op, rows) in &decoded.runs {
        node.check_room_for_rows(rows)?;
        node.known_record().map(|epoch| Cutoff::count_expired(table, rows, &epoch)).transpose()?;
        // Only its epoch knows whether a keyed row has expired, and it can refuse only a guarded write.
        let is_judged = *op == Op::Insert && table.has_clock();
        builder.push(table, if is_judged { Op::Upsert { read_at: None } } else { *op }, rows)?;
    }
    let rejected =
        decoded.rejects.into_iter().map(|(at, error)| (&records[at], error)).collect_vec();
    if !rejected.is_empty() {
        let table = catalog.get(source.rejects)?;
        builder.push(
            table,
            Op::Insert,
            &rejects::rows(table, &source.name, &rejected, &writer)?,
        )?;
    }
    let (count, rejects) = (records.len() as u64, rejected.len() as u64);
    memory.resize(builder.memory_bytes());
    let mut write = builder.finish();
    // A record may have a field for a column that this node has yet to hear of.
    write
        .bindings
        .insert(table.id, Binding { width: Some(table.columns.len()), ..Binding::to(table) });
    Ok(Batch { write, records: count, rejects, _memory: memory })
}
