//! Sends a stream's rows to the owners of their keys before they are combined.
//!
//! Combining pays only where a key's rows meet. When every write holds any key, a reader meets most
//! keys about once, and its partial results are several times the size of its rows. So a reader
//! looks at its first rows, and if that is the case it *forwards* them all. Each owner combines
//! what it was forwarded, in its first stage and exactly as a reader would.
//!
//! Rows whose key's aggregates can be [deferred](crate::runtime::deferral) are forwarded far more readily.
//!
//! No result depends on where a row is combined, so each reader chooses for itself, and may keep any
//! row. Rows of guarded writes are never forwarded.
//!
//! A letter's value is a [packed](crate::row::packed) chunk of the columns that the plan reads. Its key
//! says by which columns the rows were placed, how many there are and what they take when decoded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use arrow::array::new_null_array;
use tidemark_catalog::Relation;

use arrow::datatypes::DataType;

use tidemark_base::{CohortId, PartitionId, RelationId, Result, codec as stored};
use tidemark_sql::batch::columns_bytes;

use crate::operators::aggregate::Combine;
use crate::plan::task::{Sender, Work};
use crate::row::grouper::Grouper;
use crate::row::limits::BATCH_ROWS;
use crate::row::mail::{Address, Letters, Outbox, TaskId};
use crate::row::order::sort_by_number;
use crate::row::packed::{Packed, pack};
use crate::{Batch, Plan, Step, codec, take_rows};

/// The choice is made from this many rows.
const SAMPLE_ROWS: usize = 32 << 10;
/// Choosing costs a quarter as much as combining them. So a choice to keep rows holds for this long, unless more come.
const KEEP_FOR: Duration = Duration::from_secs(1);
/// After the choice, rows are forwarded once there are this many for each partition.
const LETTER_ROWS: usize = 512;
/// Wide rows make a chunk at this size instead.
const CHUNK_BYTES: usize = 4 << 20;
/// Fewer rows are not worth starting a combiner at every owner.
const MIN_ROWS: usize = 1024;
/// Rows are forwarded if their partial results would be this many times their size.
const MIN_GAIN: f64 = 3.0;
/// The same where their owners may defer them, which saves most of what those results cost.
const MIN_DEFERRED_GAIN: f64 = 0.25;

/// A reader keeps the rows of a partition that has this many times its share, so that one hot key
/// does not leave most of the work to one owner.
const MAX_SKEW: usize = 4;

/// What the readers' tasks need of a stream.
struct Needs<'a> {
    types: &'a [DataType],
    stream: &'a Relation,
    /// Ascending.
    reads: Vec<usize>,
    combines: Vec<&'a Combine>,
}

impl Step {
    /// The columns of a stream that a cohort reads, ascending. Its history may have NULL in the others.
    pub fn columns_read_by(&self, cohort: CohortId, stream: RelationId) -> Vec<usize> {
        let route = self.plan.routes.get(&stream).into_iter().flatten().copied();
        let own = Vec::from_iter(route.filter(|&id| self.plan.tasks[id].cohort == Some(cohort)));
        if own.is_empty() { Vec::new() } else { Needs::of(&self.plan, &own).reads }
    }
}

impl<'a> Needs<'a> {
    fn of(plan: &'a Plan, route: &[TaskId]) -> Self {
        let types = &plan.tasks[route[0]].types;
        let is_stream = |&input: &TaskId| matches!(plan.tasks[input].work, Work::Stream(_));
        let (mut reads, mut combines) = (BTreeSet::new(), Vec::new());
        // An owner defers no row that is about to expire.
        let deferrals =
            plan.deferrals.all.iter().filter(|it| route.binary_search(&it.task).is_ok());
        reads.extend(deferrals.filter_map(|it| it.stream.retention.and(it.stream.time_column)));
        for (id, task) in route.iter().map(|&id| (id, &plan.tasks[id])) {
            match &task.work {
                _ if task.cohort.is_some_and(|it| plan.unplanned.contains_key(&it)) => {
                    reads.extend(0..types.len())
                }
                _ if !task.inputs.iter().any(is_stream) => {}
                Work::Map(mapper) => reads.extend(&mapper.reads),
                // Such a combine has no other input, so it is over this stream.
                Work::Send(Sender::Combine(combine)) => {
                    reads.extend(combine.program.all_reads());
                    // A queued row must be the same as its retraction, which is never forwarded.
                    reads.extend(plan.gates.of(id).flat_map(|it| &plan.gates[it].layouts[0].kept));
                    combines.push(&**combine);
                }
                _ => reads.extend(0..types.len()),
            }
        }
        let Work::Stream(stream) = &plan.tasks[route[0]].work else {
            unreachable!("a route starts at its stream")
        };
        Self { types, stream: &plan.streams[stream], reads: reads.into_iter().collect(), combines }
    }

    /// The columns by which to forward rows like these, if any are worth it.
    fn choose_key(&self, (step, route): (&Step, &[TaskId]), sample: &Batch) -> Option<Vec<usize>> {
        let deferrals =
            step.plan.deferrals.all.iter().filter(|it| route.binary_search(&it.task).is_ok());

        let is_active = is_deferring(step, route);
        let deferrable: BTreeSet<&[usize]> = deferrals.flat_map(|it| it.keys()).collect();
        // Owners judge for themselves whether it still pays.
        if is_active && deferrable.len() == 1 {
            return deferrable.first().map(|key| key.to_vec());
        }
        let keys: BTreeSet<_> =
            self.combines.iter().flat_map(|it| it.partition_columns()).collect();
        let saved_bytes = |key: Vec<usize>| {
            let mut grouper =
                Grouper::new(&key.iter().map(|&c| self.types[c].clone()).collect::<Vec<_>>());
            grouper.assign(&sample.select(&key), sample.len());
            let bytes = self.combines.iter().map(|it| it.letter_bytes(&key, grouper.len(), sample));
            (bytes.sum::<usize>(), key)
        };
        let (bytes, key) = keys.into_iter().map(saved_bytes).max()?;
        let raw_bytes = columns_bytes(&sample.select(&self.reads));
        let gain = match deferrable.contains(&key[..]) {
            true if is_active => return Some(key),
            true => MIN_DEFERRED_GAIN,
            false => MIN_GAIN,
        };
        (bytes as f64 > gain * raw_bytes as f64).then_some(key)
    }
}

/// Whether some owner defers rows of the stream with this route, and so has a combiner anyway.
fn is_deferring(step: &Step, route: &[TaskId]) -> bool {
    let mut own = step.plan.deferrals.all.iter().filter(|it| route.binary_search(&it.task).is_ok());
    own.any(|it| {
        !step.duties.limits.deferral.is_selective || step.duties.queues.contains(&it.queue)
    })
}

/// One stream's rows at one reader.
#[derive(Default)]
pub(crate) struct Forwarder {
    choice: Choice,
    chunk: Vec<Batch>,
    chunk_rows: usize,
    chunk_bytes: usize,
}

#[derive(Default)]
enum Choice {
    #[default]
    Unmade,
    Keep,
    Forward(Vec<usize>),
}

impl Forwarder {
    /// Takes rows of the stream with this route, and gives back any that are to be combined here.
    pub fn push(
        &mut self,
        step: &Step,
        route: &[TaskId],
        rows: Batch,
        outbox: &mut Outbox,
    ) -> Vec<Batch> {
        if matches!(self.choice, Choice::Keep) {
            return vec![rows];
        }
        self.chunk_rows += rows.len();
        self.chunk_bytes += columns_bytes(&rows.columns);
        self.chunk.push(rows);
        let full_rows = match self.choice {
            Choice::Unmade => SAMPLE_ROWS,
            _ => SAMPLE_ROWS.min(LETTER_ROWS * outbox.partitions() as usize),
        };
        match self.chunk_rows >= full_rows || self.chunk_bytes >= CHUNK_BYTES {
            true => self.flush(step, route, outbox),
            false => Vec::new(),
        }
    }

    pub fn flush(&mut self, step: &Step, route: &[TaskId], outbox: &mut Outbox) -> Vec<Batch> {
        let (chunk, rows) = (std::mem::take(&mut self.chunk), std::mem::take(&mut self.chunk_rows));
        self.chunk_bytes = 0;
        let is_unmade = matches!(self.choice, Choice::Unmade);
        let was_kept = || {
            let last = step.plan.kept_streams.lock().get(&route[0]).copied();
            last.is_some_and(|(at, sampled)| {
                at < step.now && step.now < at + KEEP_FOR && rows <= sampled + sampled / 2
            })
        };
        if rows == 0 || is_unmade && (rows < MIN_ROWS || was_kept()) && !is_deferring(step, route) {
            return chunk;
        }
        let needs = Needs::of(&step.plan, route);
        let rows = Batch::concat(needs.types, chunk);
        if is_unmade {
            self.choice =
                needs.choose_key((step, route), &rows).map_or(Choice::Keep, Choice::Forward);
            if matches!(self.choice, Choice::Keep) {
                step.plan.kept_streams.lock().insert(route[0], (step.now, rows.len()));
            }
        }
        match &self.choice {
            // A few very wide rows could make a letter that no block of the exchange holds.
            Choice::Forward(key)
                if columns_bytes(&rows.select(&needs.reads)) <= 2 * CHUNK_BYTES =>
            {
                post(&rows, key, &needs, Address::new(route[0], 0), outbox)
            }
            _ => vec![rows],
        }
    }
}

/// Forwards rows, but for those of overloaded partitions, which it gives back.
fn post(
    rows: &Batch,
    key: &[usize],
    needs: &Needs,
    from: Address,
    outbox: &mut Outbox,
) -> Vec<Batch> {
    let partitions = outbox.partitions() as usize;
    let owners = codec::partitions_of(&rows.select(key), rows.len(), partitions as u32);
    let (order, starts) = sort_by_number(owners.iter().map(|it| it.index()), partitions);
    let (sorted, mut kept) = (take_rows(&rows.select(&needs.reads), &order), Vec::new());
    for (ends, partition) in starts.windows(2).zip(0..).filter(|(ends, _)| ends[0] < ends[1]) {
        let count = ends[1] - ends[0];
        if count * partitions > rows.len().max(MIN_ROWS) * MAX_SKEW {
            kept.push(rows.take(&order[ends[0]..ends[1]]));
            continue;
        }
        let columns: Vec<_> = sorted.iter().map(|column| column.slice(ends[0], count)).collect();
        let label = stored::to_vec(&(key, count, columns_bytes(&columns)));
        let types = needs.reads.iter().map(|&read| needs.stream.columns[read].data_type);
        outbox.post(from, PartitionId(partition), &label, |it| {
            pack(count, columns.into_iter().zip(types), it)
        });
    }
    kept
}

/// The rows that were forwarded by one key.
#[derive(Default)]
pub(crate) struct Forwarded<'a> {
    pub rows: usize,
    chunks: Vec<Chunk<'a>>,
}

#[derive(Clone, Copy)]
struct Chunk<'a> {
    packed: &'a [u8],
    rows: usize,
    plain_bytes: usize,
}

/// By their key's columns.
pub(crate) fn open(letters: &Letters) -> Result<BTreeMap<Vec<usize>, Forwarded<'_>>> {
    let mut all = BTreeMap::<_, Forwarded>::new();
    for (label, packed) in letters.open()? {
        let (key, rows, plain_bytes): (Vec<usize>, usize, usize) = stored::from_slice(label)?;
        let own = all.entry(key).or_default();
        own.rows += rows;
        own.chunks.push(Chunk { packed, rows, plain_bytes });
    }
    Ok(all)
}

impl Forwarded<'_> {
    /// The same rows in about so many equal parts. Neighbouring chunks, which tend to share keys, stay together.
    pub fn cut(&self, parts: usize) -> impl Iterator<Item = Self> {
        let (mut chunks, rows_each) = (self.chunks.iter().copied(), self.rows.div_ceil(parts));
        std::iter::from_fn(move || {
            let mut part = Self::default();
            while part.rows < rows_each
                && let Some(chunk) = chunks.next()
            {
                part.rows += chunk.rows;
                part.chunks.push(chunk);
            }
            (!part.chunks.is_empty()).then_some(part)
        })
    }

    /// Gives `combine` about a batch at a time. The columns that the plan does not read are NULL.
    pub fn receive(
        &self,
        plan: &Plan,
        route: &[TaskId],
        mut combine: impl FnMut(Batch),
    ) -> Result<()> {
        let (needs, mut packed, mut bytes) = (Needs::of(plan, route), Packed::default(), 0);
        let batch_rows = self.rows.div_ceil(self.rows.div_ceil(BATCH_ROWS).max(1));
        for (index, chunk) in self.chunks.iter().enumerate() {
            packed.push(chunk.packed)?;
            bytes += chunk.plain_bytes;
            if packed.rows < batch_rows && bytes < CHUNK_BYTES && index + 1 < self.chunks.len() {
                continue;
            }
            let column = |(column, data_type)| match needs.reads.binary_search(&column) {
                Ok(place) => packed.column(place, needs.stream.columns[column].data_type),
                Err(_) => Ok(new_null_array(data_type, packed.rows)),
            };
            let columns = needs.types.iter().enumerate().map(column).collect::<Result<_>>()?;
            combine(Batch::new(columns, vec![1; packed.rows]));
            packed.clear();
            bytes = 0;
        }
        Ok(())
    }
}
