//! A row for each element of a row's lists. It keeps nothing: a retraction expands to the
//! retractions of its rows.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt32Array, new_null_array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;
use tidemark_base::{Error, Result, codec};
use tidemark_sql::batch::columns_bytes;

use super::Describe;
use crate::row::batch::joined;
use crate::row::limits::ROW_OVERHEAD_BYTES;
use crate::row::meter::Meter;
use crate::{Batch, Context, Need, Operator, Rows, Scalar, Shape, take_rows};

/// One row's list may take megabytes, so only so many are made before the meter is asked.
const STRIDE_ROWS: usize = 16;
/// A row that is too large to be repeated at once is repeated in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;

/// Its output has the input's columns, an element of each list, and their number from 1.
/// A shorter list is padded with NULL.
#[derive(Clone, Debug, PartialEq)]
pub struct Expand {
    pub lists: Vec<Expr>,
}

impl Expand {
    /// The type of a list's elements.
    pub fn element_of(list: &DataType) -> Result<DataType> {
        match list {
            DataType::List(field) => Ok(field.data_type().clone()),
            other => Err(Error::internal(format!("{other} is no list"))),
        }
    }
}

#[derive(Clone, Debug)]
struct Expander {
    lists: Arc<[Scalar]>,
    types: Vec<DataType>,
    /// The input's columns that nothing reads afterwards, and that it gives as NULL.
    unread: Vec<usize>,
}

impl Describe for Expand {
    fn build(&self, inputs: &[Rows]) -> Result<Arc<dyn Operator>> {
        let mut types = inputs[0].types.clone();
        let lists = self.lists.iter().map(|list| Scalar::new(list, &types));
        let lists = lists.collect::<Result<Vec<_>>>()?;
        for list in &lists {
            types.push(Self::element_of(list.data_type())?);
        }
        types.push(DataType::Int64);
        Ok(Arc::new(Expander { lists: lists.into(), types, unread: Vec::new() }))
    }
}

impl Operator for Expander {
    fn shape(&self, _: &[Rows]) -> Result<Shape> {
        let rows = Rows { types: self.types.clone(), append_only: false };
        Ok(Shape { rows, needs: vec![Need::Anywhere], placed_by: None })
    }

    fn giving_only(&self, read: &BTreeSet<usize>) -> Option<Arc<dyn Operator>> {
        let unread = (0..self.types.len() - self.lists.len() - 1).filter(|it| !read.contains(it));
        Some(Arc::new(Self { unread: unread.collect(), ..self.clone() }))
    }

    fn run(&self, context: &mut Context, inputs: Vec<Batch>) -> Result<Batch> {
        let (input, mut parts) = (&inputs[0], Vec::<Batch>::new());
        for start in (0..input.len() as u32).step_by(STRIDE_ROWS) {
            let rows = Vec::from_iter((start..input.len() as u32).take(STRIDE_ROWS));
            let lists = self.evaluate(context, &input.take(&rows));
            if input.len() == 1 && !context.meter.can_stop() {
                parts = lists.some_pieces(context)?;
            } else {
                parts.extend(lists.repeat(context.meter, 0..u32::MAX)?);
            }
            if !context.meter.has_time() {
                return Ok(Batch::empty(&self.types));
            }
        }
        if parts.is_empty() {
            return Ok(Batch::empty(&self.types));
        }
        let column =
            |at: usize| joined(&Vec::from_iter(parts.iter().map(|it| it.columns[at].clone())));
        let columns = (0..self.types.len()).map(column).collect();
        Ok(Batch::new(columns, parts.into_iter().flat_map(|part| part.weights).collect()))
    }
}

impl Expander {
    fn evaluate(&self, context: &mut Context, rows: &Batch) -> Lists {
        let (mut lists, mut has_failed) = (Vec::new(), [false; STRIDE_ROWS]);
        for list in self.lists.iter().enumerate() {
            let evaluated = context.meter.evaluate(list, &rows.columns, rows.len());
            for (row, error) in evaluated.errors {
                if !std::mem::replace(&mut has_failed[row as usize], true) {
                    context.raise(error, rows.weights[row as usize]);
                }
            }
            lists.push(evaluated.values);
        }
        let mut rows = rows.clone();
        for &column in &self.unread {
            rows.columns[column] = new_null_array(&self.types[column], rows.len());
        }
        Lists { rows, lists, has_failed }
    }
}

/// A few rows with their lists.
struct Lists {
    rows: Batch,
    lists: Vec<ArrayRef>,
    has_failed: [bool; STRIDE_ROWS],
}

impl Lists {
    fn length(&self, list: &ArrayRef, row: usize) -> u32 {
        match list.is_valid(row) && !self.has_failed[row] {
            true => list.as_list::<i32>().value_length(row) as u32,
            false => 0,
        }
    }

    fn longest(&self, row: usize) -> u32 {
        self.lists.iter().map(|list| self.length(list, row)).max().unwrap_or(0)
    }

    /// About the size of each row that it makes.
    fn row_bytes(&self) -> usize {
        let all: usize = (0..self.rows.len()).map(|row| self.longest(row) as usize).sum();
        let own_bytes = self.rows.size_bytes() / self.rows.len() + ROW_OVERHEAD_BYTES;
        own_bytes + columns_bytes(&self.lists) / all.max(1)
    }

    /// As many of one row's repeats as this epoch has room for, from its bookmark on.
    fn some_pieces(&self, context: &mut Context) -> Result<Vec<Batch>> {
        let first = context.bookmark.take().map_or(Ok(0), |it| codec::from_slice::<u32>(&it))?;
        let (row_bytes, mut pieces) = (self.row_bytes(), Vec::new());
        let each = (PIECE_BYTES / row_bytes).max(1);
        for start in (first..self.longest(0)).step_by(each) {
            if start > first && !context.meter.may_go_on((start - first) as usize * row_bytes) {
                *context.bookmark = Some(codec::to_vec(&start));
                break;
            }
            let Some(piece) = self.repeat(context.meter, start..start + each as u32)? else {
                break;
            };
            pieces.push(piece);
        }
        Ok(pieces)
    }

    /// The rows for the elements at these places. Absent if the meter has stopped it.
    fn repeat(&self, meter: &Meter, wanted: Range<u32>) -> Result<Option<Batch>> {
        let Self { rows, lists, .. } = self;
        let places_of = |row| wanted.start..wanted.end.min(self.longest(row));
        let bytes =
            (0..rows.len()).map(|row| places_of(row).len()).sum::<usize>() * self.row_bytes();
        if !meter.make(bytes) || !meter.hold(bytes) {
            return Ok(None);
        }
        let places = || (0..rows.len()).flat_map(|row| places_of(row).map(move |at| (row, at)));
        let origins = Vec::from_iter(places().map(|(row, _)| row as u32));
        let mut columns = take_rows(&rows.columns, &origins);
        for list in lists {
            let (all, is_there) = (list.as_list::<i32>(), |row, at| at < self.length(list, row));
            let index = |(row, at)| is_there(row, at).then(|| all.offsets()[row] as u32 + at);
            let indexes = UInt32Array::from_iter(places().map(index));
            columns.push(take(all.values(), &indexes, None).map_err(Error::internal)?);
        }
        let numbers = places().map(|(_, at)| i64::from(at) + 1);
        columns.push(Arc::new(Int64Array::from_iter_values(numbers)));
        let weights = origins.iter().map(|&row| rows.weights[row as usize]).collect();
        Ok(Some(Batch::new(columns, weights)))
    }
}
