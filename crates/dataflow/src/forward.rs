//! Sends a stream's rows to the owners of their keys before they are combined.
//!
//! Combining pays only where a key's rows meet. When every write holds any key, a reader meets most
//! keys about once, and its partial results are several times the size of its rows. So a reader
//! looks at its first rows, and if that is the case it *forwards* them all. Each owner combines
//! what it was forwarded, in its first stage and exactly as a reader would.
//!
//! No result depends on where a row is combined, so each reader chooses for itself, and may keep any
//! row. Rows of guarded writes are never forwarded.
//!
//! A letter's value is an Arrow IPC stream of the columns that the plan reads. Its rows are sorted
//! into *clusters* by their key, and its key lists the clusters' sizes. An owner takes one cluster
//! at a time, so that the groups that it touches stay in cache.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::buffer::Buffer;
use arrow::datatypes::DataType;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use tidemark_base::{Error, PartitionId, Result};
use tidemark_sql::batch::columns_bytes;

use crate::aggregate::Combine;
use crate::grouper::Grouper;
use crate::mail::{Address, Letters, Outbox};
use crate::order::sort_by_number;
use crate::task::{Sender, TaskId, Work};
use crate::{Batch, Plan, codec, schema_of, take_rows};

/// The choice is made from this many rows, and rows are forwarded this many at a time.
const CHUNK_ROWS: usize = 32 << 10;
/// Wide rows make a chunk at this size instead.
const CHUNK_BYTES: usize = 4 << 20;
/// Fewer rows are not worth starting a combiner at every owner.
const MIN_ROWS: usize = 2048;
/// Rows are forwarded if their partial results would be this many times their size.
const MIN_GAIN: f64 = 3.0;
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
    fn choose_key(&self, sample: &Batch) -> Option<Vec<usize>> {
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
        (bytes as f64 > MIN_GAIN * raw_bytes as f64).then_some(key)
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
        plan: &Plan,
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
            true => self.flush(plan, route, outbox),
            false => Vec::new(),
        }
    }

    pub fn flush(&mut self, plan: &Plan, route: &[TaskId], outbox: &mut Outbox) -> Vec<Batch> {
        let (chunk, rows) = (std::mem::take(&mut self.chunk), std::mem::take(&mut self.chunk_rows));
        self.chunk_bytes = 0;
        let is_unmade = matches!(self.choice, Choice::Unmade);
        if rows == 0 || is_unmade && (rows < MIN_ROWS || outbox.partitions() == 1) {
            return chunk;
        }
        let needs = Needs::of(plan, route);
        let rows = Batch::concat(needs.types, chunk);
        if is_unmade {
            self.choice = needs.choose_key(&rows).map_or(Choice::Keep, Choice::Forward);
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
        if order.len() * partitions > rows.len() * MAX_SKEW {
            kept.push(rows.take(order));
        } else if !order.is_empty() {
            let mut sizes = Vec::new();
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

/// Gives `combine` the rows that were forwarded. The columns that the plan does not read are NULL.
pub(crate) fn receive(
    plan: &Plan,
    route: &[TaskId],
    letters: &Letters,
    mut combine: impl FnMut(Batch),
) -> Result<()> {
    if letters.is_empty() {
        return Ok(());
    }
    let needs = Needs::of(plan, route);
    let types: Vec<_> = needs.reads.iter().map(|&column| needs.types[column].clone()).collect();
    for letters in letters.open()?.chunks(OPEN_LETTERS) {
        let mut clusters = vec![Vec::new(); CLUSTERS];
        for &(mut sizes, value) in letters {
            let mut rest = decode(value, &types)?;
            for cluster in &mut clusters {
                let size = usize::try_from(codec::take_varint(&mut sizes)?).ok();
                let size =
                    size.filter(|&size| size <= rest.num_rows()).ok_or_else(codec::malformed)?;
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

fn decode(value: &[u8], types: &[DataType]) -> Result<RecordBatch> {
    let batch = StreamDecoder::new().decode(&mut Buffer::from(value));
    let fits = |batch: &RecordBatch| batch.columns().iter().map(|it| it.data_type()).eq(types);
    batch.map_err(Error::internal)?.filter(fits).ok_or_else(codec::malformed)
}
