//! A row for each element of a row's lists, in batches that are bounded by bytes.
//!
//! DataFusion's operator makes all that one row gives at once, with a copy of the row's other columns
//! for each element. If those have the array itself, that is the square of its size.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::unnest::UnnestExec;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Error, Result, stop};
use tidemark_sql::batch::{batch_of, can_be_long, value_bytes};

use crate::batching::{JOINED_BYTES, Plan, leaf_like, rows_of};
use crate::task::blocks::BATCH_ROWS;

/// Takes the place of an operator that [`tidemark_sql::unnested`] has planned.
pub(crate) fn bound(node: &Plan, unnest: &UnnestExec, task: &Arc<TaskContext>) -> Plan {
    let lists: Arc<[_]> =
        unnest.list_column_indices().iter().map(|it| it.index_in_input_schema).collect();
    let (input, schema, task) = (unnest.input().clone(), node.schema(), task.clone());
    leaf_like(node, move |partition| {
        let (lists, schema) = (lists.clone(), schema.clone());
        let pieces = move |rows| {
            let (lists, schema) = (lists.clone(), schema.clone());
            stream::iter(Pieces { rows, lists, schema, row: 0, element: 0 })
        };
        rows_of(&input, partition, &task).map_ok(pieces).try_flatten().boxed()
    })
}

/// What one batch gives. A shorter list is padded with NULL.
struct Pieces {
    rows: RecordBatch,
    /// The columns whose elements take their places.
    lists: Arc<[usize]>,
    schema: SchemaRef,
    /// Where the next piece begins.
    row: usize,
    element: usize,
}

/// A row, and some of its elements.
type Run = (usize, Range<usize>);

impl Pieces {
    fn places(&self, column: usize, row: usize) -> Range<usize> {
        let lists = self.rows.column(column).as_list::<i32>();
        let offset = |row: usize| lists.offsets()[row] as usize;
        if lists.is_valid(row) { offset(row)..offset(row + 1) } else { 0..0 }
    }

    fn next_runs(&mut self) -> Vec<Run> {
        let columns = self.rows.columns().iter().enumerate();
        let repeated = Vec::from_iter(
            columns.filter(|(at, it)| !self.lists.contains(at) && can_be_long(it.data_type())),
        );
        let (mut runs, mut count, mut bytes) = (Vec::new(), 0, 0);
        while self.row < self.rows.num_rows() && count < BATCH_ROWS && bytes < JOINED_BYTES {
            let lengths = self.lists.iter().map(|&it| self.places(it, self.row).len());
            let left = lengths.max().unwrap_or(0) - self.element;
            let row_bytes: usize = repeated.iter().map(|it| value_bytes(it.1, self.row)).sum();
            let fitting = (JOINED_BYTES - bytes).div_ceil(row_bytes.max(1));
            let taken = left.min(fitting).min(BATCH_ROWS - count);
            runs.extend((taken > 0).then_some((self.row, self.element..self.element + taken)));
            (count, bytes) = (count + taken, bytes + taken * row_bytes);
            (self.row, self.element) =
                if taken == left { (self.row + 1, 0) } else { (self.row, self.element + taken) };
        }
        runs
    }

    fn piece(&self, runs: &[Run]) -> Result<RecordBatch> {
        stop::check()?;
        let origins = runs.iter().flat_map(|(row, some)| some.clone().map(|_| *row as u32));
        let origins = UInt32Array::from(Vec::from_iter(origins));
        let columns = self.rows.columns().iter().enumerate().map(|(at, column)| {
            if !self.lists.contains(&at) {
                return take(column, &origins, None);
            }
            let places = runs.iter().flat_map(|(row, some)| {
                let all = self.places(at, *row);
                some.clone().map(move |index| all.clone().nth(index).map(|it| it as u32))
            });
            take(column.as_list::<i32>().values(), &UInt32Array::from_iter(places), None)
        });
        let columns = columns.collect::<Result<_, _>>().map_err(Error::internal)?;
        batch_of(&self.schema, columns, origins.len())
    }
}

impl Iterator for Pieces {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let runs = self.next_runs();
        (!runs.is_empty()).then(|| self.piece(&runs))
    }
}
