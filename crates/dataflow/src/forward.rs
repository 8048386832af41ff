//! Sends a stream's rows to the owners of their keys before they are combined.
//!
//! Combining pays only where a key's rows meet. When every write holds any key, a reader meets most
//! keys about once, and its partial results are several times the size of its rows. So a reader
//! looks at its first rows, and if that is the case it *forwards* them all. Each owner combines
//! what it was forwarded, in its first stage and exactly as a reader would.
//!
//! Rows whose key's aggregates can be [deferred](crate::deferral) are forwarded far more readily.
//!
//! No result depends on where a row is combined, so each reader chooses for itself, and may keep any
//! row. Rows of guarded writes are never forwarded.
//!
//! A letter's value is an Arrow IPC stream of the columns that the plan reads. Its rows are sorted
//! into *clusters* by their key, and its key lists that key's columns and the clusters' sizes. An owner takes one cluster
//! at a time, so that the groups that it touches stay in cache.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::buffer::Buffer;
use arrow::datatypes::DataType;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use tidemark_base::{Error, PartitionId, Result, codec as stored};
use tidemark_sql::batch::columns_bytes;

use crate::aggregate::Combine;
use crate::grouper::Grouper;
use crate::mail::{Address, Letters, Outbox};
use crate::order::sort_by_number;
use crate::task::{Sender, TaskId, Work};
use crate::{Batch, Plan, Step, codec, schema_of, take_rows};

/// The choice is made from this many rows, and rows are forwarded this many at a time.
const CHUNK_ROWS: usize = 32 << 10;
/// Wide rows make a chunk at this size instead.
const CHUNK_BYTES: usize = 4 << 20;
/// Fewer rows are not worth starting a combiner at every owner.
const MIN_ROWS: usize = 1024;
/// Rows are forwarded if their partial results would be this many times their size.
const MIN_GAIN: f64 = 3.0;
/// The same where their owners may defer them, which saves most of what those results cost.
const MIN_DEFERRED_GAIN: f64 = 0.25;
const CLUSTERS: usize = 16;
/// A reader keeps the rows of a partition that has this many times its share, so that one hot key
/// does not leave most of the work to one owner.
const MAX_SKEW: usize = 4;
/// An owner decodes this many letters at a time.
const OPEN_LETTERS: usize = 128;

/// What the readers' tasks need of a stream.
struct Needs<'a> {
    types: &'a [DataType],
    /// Ascending.
    reads: Vec<usize>,
    combines: Vec<&'a Combine>,
}

impl<'a> Needs<'a> {
    fn of(plan: &'a Plan, route: &[TaskId]) -> Self {
        let types = &plan.tasks[route[0]].types;
        let is_stream = |&input: &TaskId| matches!(plan.tasks[input].work, Work::Stream(_));
        let (mut reads, mut combines) = (BTreeSet::new(), Vec::new());
        // An owner defers no row that is about to expire.
        let deferrals = plan.deferrals.iter().filter(|it| route.binary_search(&it.task).is_ok());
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
        Self { types, reads: reads.into_iter().collect(), combines }
    }

    /// The columns by which to forward rows like these, if any are worth it.
    fn choose_key(&self, (step, route): (&Step, &[TaskId]), sample: &Batch) -> Option<Vec<usize>> {
        let deferrals =
            step.plan.deferrals.iter().filter(|it| route.binary_search(&it.task).is_ok());
        let is_selective = step.duties.limits.deferral.is_selective;
        let is_active =
            deferrals.clone().any(|it| !is_selective || step.duties.queues.contains(&it.queue));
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
        match self.chunk_rows >= CHUNK_ROWS || self.chunk_bytes >= CHUNK_BYTES {
            true => self.flush(step, route, outbox),
            false => Vec::new(),
        }
    }

    pub fn flush(&mut self, step: &Step, route: &[TaskId], outbox: &mut Outbox) -> Vec<Batch> {
        let (chunk, rows) = (std::mem::take(&mut self.chunk), std::mem::take(&mut self.chunk_rows));
        self.chunk_bytes = 0;
        let is_unmade = matches!(self.choice, Choice::Unmade);
        let is_selective = step.duties.limits.deferral.is_selective;
        if rows == 0 || is_unmade && is_selective && rows < MIN_ROWS {
            return chunk;
        }
        let needs = Needs::of(&step.plan, route);
        let rows = Batch::concat(needs.types, chunk);
        if is_unmade {
            self.choice =
                needs.choose_key((step, route), &rows).map_or(Choice::Keep, Choice::Forward);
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
    // Partitions are ranges of a hash, so narrower ranges nest in them.
    let partitions = outbox.partitions() as usize;
    let clusters =
        codec::partitions_of(&rows.select(key), rows.len(), (partitions * CLUSTERS) as u32);
    let (order, starts) =
        sort_by_number(clusters.iter().map(|it| it.index()), partitions * CLUSTERS);
    let columns = rows.select(&needs.reads);
    let types: Vec<_> = columns.iter().map(|column| column.data_type().clone()).collect();
    let (schema, mut kept) = (Arc::clone(schema_of(&types).inner()), Vec::new());
    for partition in 0..partitions {
        let starts = &starts[partition * CLUSTERS..][..=CLUSTERS];
        let order = &order[starts[0]..starts[CLUSTERS]];
        if order.len() * partitions > rows.len().max(MIN_ROWS) * MAX_SKEW {
            kept.push(rows.take(order));
        } else if !order.is_empty() {
            let mut sizes = stored::to_vec(&key);
            starts
                .windows(2)
                .for_each(|ends| codec::put_varint(&mut sizes, (ends[1] - ends[0]) as i64));
            outbox.post(from, PartitionId(partition as u32), &sizes, |value| {
                let batch = RecordBatch::try_new(Arc::clone(&schema), take_rows(&columns, order));
                let mut writer =
                    StreamWriter::try_new(value, &schema).expect("a stream's types can be sent");
                batch
                    .and_then(|batch| writer.write(&batch))
                    .expect("the columns suit their schema");
            });
        }
    }
    kept
}

/// The letters of the rows that were forwarded by one key.
#[derive(Default)]
pub(crate) struct Forwarded<'a> {
    pub rows: usize,
    letters: Vec<(&'a [u8], &'a [u8])>,
}

/// By their key's columns.
pub(crate) fn open(letters: &Letters) -> Result<BTreeMap<Vec<usize>, Forwarded<'_>>> {
    let mut all = BTreeMap::<_, Forwarded>::new();
    for (key, value) in letters.open()? {
        let (key, sizes) = stored::split(key)?;
        let (own, mut rest) = (all.entry(key).or_default(), sizes);
        while !rest.is_empty() {
            own.rows += codec::take_varint(&mut rest)? as usize;
        }
        own.letters.push((sizes, value));
    }
    Ok(all)
}

impl Forwarded<'_> {
    /// Gives `combine` the rows. The columns that the plan does not read are NULL.
    pub fn receive(
        &self,
        plan: &Plan,
        route: &[TaskId],
        mut combine: impl FnMut(Batch),
    ) -> Result<()> {
        let needs = Needs::of(plan, route);
        let types: Vec<_> = needs.reads.iter().map(|&column| needs.types[column].clone()).collect();
        for letters in self.letters.chunks(OPEN_LETTERS) {
            let mut clusters = vec![Vec::new(); CLUSTERS];
            for &(mut sizes, value) in letters {
                let mut rest = decode(value, &types)?;
                for cluster in &mut clusters {
                    let size = usize::try_from(codec::take_varint(&mut sizes)?).ok();
                    let size = size
                        .filter(|&size| size <= rest.num_rows())
                        .ok_or_else(codec::malformed)?;
                    cluster.push(Batch::inserting(&rest.slice(0, size)));
                    rest = rest.slice(size, rest.num_rows() - size);
                }
            }
            for cluster in clusters {
                let Batch { columns, weights } = Batch::concat(&types, cluster);
                let column = |(column, data_type)| match needs.reads.binary_search(&column) {
                    Ok(read) => Arc::clone(&columns[read]),
                    Err(_) => new_null_array(data_type, weights.len()),
                };
                combine(Batch::new(needs.types.iter().enumerate().map(column).collect(), weights));
            }
        }
        Ok(())
    }
}

fn decode(value: &[u8], types: &[DataType]) -> Result<RecordBatch> {
    let batch = StreamDecoder::new().decode(&mut Buffer::from(value));
    let fits = |batch: &RecordBatch| batch.columns().iter().map(|it| it.data_type()).eq(types);
    batch.map_err(Error::internal)?.filter(fits).ok_or_else(codec::malformed)
}
