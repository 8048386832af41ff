//! A sort by some keys and then a time, of rows that come in runs which are in that order already.
//! It sorts the runs, and so compares few rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::{
    SortColumn, cast, concat, interleave_record_batch, lexsort_to_indices, partition, take_arrays,
};
use arrow::datatypes::{DataType, Int64Type};
use arrow::error::ArrowError;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Error, Result};
use tidemark_sql::batch::size_bytes;

use super::{Original, Ready, evaluate};
use crate::Rows;
use crate::batching::{Pieces, Plan};
use crate::leaf::{keeping, yielding};

/// Runs must be this long on average, once there are more than a few.
const MIN_RUN_ROWS: usize = 16;
const FEW_RUNS: usize = 64;
/// What a row takes beside its values: its time, and its place while it is merged.
const ROW_BYTES: usize = 8 + 2 * size_of::<Placed>();

/// A row's time, batch and place there.
type Placed = (i64, u32, u32);

/// The same sort, if it is of this form.
pub(crate) fn by_runs(
    node: &Plan,
    task: &Arc<TaskContext>,
    pieces: Pieces,
    ready: Ready,
) -> Option<Plan> {
    use DataType::{Date32, Int16, Int32, Int64, Timestamp};
    let sort = node.downcast_ref::<SortExec>().filter(|it| it.fetch().is_none())?;
    let (order, schema) = (sort.expr().to_vec(), node.schema());
    let types =
        order.iter().map(|key| key.expr.data_type(&schema).ok()).collect::<Option<Vec<_>>>()?;
    let (time, keys) = types.split_last()?;
    (matches!(time, Int16 | Int32 | Int64 | Date32 | Timestamp(..))
        && !keys.is_empty()
        && !keys.iter().any(DataType::is_nested)
        && pieces == Pieces::Usual)
        .then_some(())?;
    let batch_rows = pieces.rows(&schema);
    Some(Original::replaced(node, task, ready, move |rows, original| {
        stream::once(sorted(rows, order.clone(), batch_rows, original)).try_flatten().boxed()
    }))
}

#[derive(Default)]
struct Runs {
    batches: Vec<RecordBatch>,
    /// By batch.
    times: Vec<ScalarBuffer<i64>>,
    /// By batch, the other keys of each of its runs.
    keys: Vec<Vec<ArrayRef>>,
    /// Each with its batch. Their times ascend.
    runs: Vec<(usize, Range<usize>)>,
    rows: usize,
}

async fn sorted(
    mut input: Rows,
    order: Vec<PhysicalSortExpr>,
    batch_rows: usize,
    original: Original,
) -> Result<Rows> {
    let (mut all, memory) = (Runs::default(), original.reservation("a sort of runs"));
    let working = memory.new_empty();
    while let Some(batch) = input.try_next().await? {
        let keys = evaluate(order.iter().map(|key| &key.expr), &batch)?;
        let has_room = memory.try_grow(size_bytes(&batch)).is_ok()
            && working.try_grow(batch.num_rows() * ROW_BYTES).is_ok();
        if !all.add(batch, keys).map_err(Error::internal)? || !has_room {
            return original.resume(all.batches, memory, input);
        }
    }
    let groups = all.groups(&order).map_err(Error::internal)?;
    let (descends, all) = (order[order.len() - 1].options.descending, Arc::new(all));
    let (runs, mut groups, mut next) = (all.clone(), groups.into_iter(), Vec::new().into_iter());
    let places = std::iter::from_fn(move || {
        let mut places = Vec::with_capacity(batch_rows);
        while places.len() < batch_rows {
            if next.len() == 0 {
                let Some(group) = groups.next() else { break };
                next = runs.merged(&group, descends).into_iter();
            }
            let more = next.by_ref().take(batch_rows - places.len());
            places.extend(more.map(|(_, batch, row): Placed| (batch as usize, row as usize)));
        }
        (!places.is_empty()).then_some(places)
    });
    Ok(keeping(yielding(places.map(move |places| all.rows_at(places))), (memory, working)))
}

impl Runs {
    /// Keeps the batch in any case, and returns whether the rows still suit this sort.
    fn add(&mut self, batch: RecordBatch, mut keys: Vec<ArrayRef>) -> Result<bool, ArrowError> {
        let number = self.batches.len();
        self.rows += batch.num_rows();
        self.batches.push(batch);
        let Some(times) = keys.pop().filter(|times| times.null_count() == 0) else {
            return Ok(false);
        };
        let times = cast(&times, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone();
        let mut firsts = Vec::new();
        for alike in partition(&keys)?.ranges() {
            let mut first = alike.start;
            for run in times[alike].chunk_by(|a, b| a <= b) {
                self.runs.push((number, first..first + run.len()));
                firsts.push(first as u32);
                first += run.len();
            }
        }
        self.keys.push(take_arrays(&keys, &UInt32Array::from(firsts), None)?);
        self.times.push(times);
        Ok(self.runs.len() <= FEW_RUNS + self.rows / MIN_RUN_ROWS)
    }

    /// The runs that agree on the other keys, in the order of those.
    fn groups(&self, order: &[PhysicalSortExpr]) -> Result<Vec<Vec<u32>>, ArrowError> {
        if self.runs.is_empty() {
            return Ok(Vec::new());
        }
        let key =
            |at: usize| concat(&Vec::from_iter(self.keys.iter().map(|keys| keys[at].as_ref())));
        let keys = (0..order.len() - 1).map(key).collect::<Result<Vec<_>, _>>()?;
        let columns = keys.iter().zip(order);
        let columns = columns
            .map(|(values, key)| SortColumn { values: values.clone(), options: Some(key.options) });
        let sorted = lexsort_to_indices(&Vec::from_iter(columns), None)?;
        let alike = partition(&take_arrays(&keys, &sorted, None)?)?.ranges();
        Ok(alike.into_iter().map(|alike| sorted.values()[alike].to_vec()).collect())
    }

    /// The rows of some runs, by their times.
    fn merged(&self, runs: &[u32], descends: bool) -> Vec<Placed> {
        let mut runs = Vec::from_iter(runs.iter().map(|&run| &self.runs[run as usize]));
        runs.sort_by_key(|(batch, rows)| (self.times[*batch][rows.start], *batch, rows.start));
        let mut all = Vec::with_capacity(runs.iter().map(|(_, rows)| rows.len()).sum());
        for (batch, rows) in runs {
            let times = self.times[*batch][rows.clone()].iter().zip(rows.start as u32..);
            all.extend(times.map(|(&time, row)| (time, *batch as u32, row)));
        }
        // This sort merges sorted stretches, and most often there is just one.
        all.sort_by_key(|row| row.0);
        if descends {
            all.reverse();
        }
        all
    }

    /// Interleaving takes time for each batch that it is given, so it gets only those that it needs.
    fn rows_at(&self, mut places: Vec<(usize, usize)>) -> Result<RecordBatch> {
        let (mut needed, mut numbers) = (Vec::new(), std::collections::HashMap::new());
        for run in places.chunk_by_mut(|a, b| a.0 == b.0) {
            let number = *numbers.entry(run[0].0).or_insert_with(|| {
                needed.push(&self.batches[run[0].0]);
                needed.len() - 1
            });
            run.iter_mut().for_each(|place| place.0 = number);
        }
        interleave_record_batch(&needed, &places).map_err(Error::internal)
    }
}
