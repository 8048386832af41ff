//! A row for each element of a row's lists. It keeps nothing: a retraction expands to the
//! retractions of its rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;
use tidemark_base::{Error, Result};
use tidemark_sql::batch::columns_bytes;

use super::Describe;
use crate::row::batch::joined;
use crate::row::limits::ROW_OVERHEAD_BYTES;
use crate::{Batch, Context, Need, Operator, Rows, Scalar, Shape, take_rows};

/// One row's list may take megabytes, so only so many are made before the meter is asked.
const STRIDE_ROWS: usize = 16;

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

#[derive(Debug)]
struct Expander {
    lists: Vec<Scalar>,
    types: Vec<DataType>,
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
        Ok(Arc::new(Expander { lists, types }))
    }
}

impl Operator for Expander {
    fn shape(&self, _: &[Rows]) -> Result<Shape> {
        let rows = Rows { types: self.types.clone(), append_only: false };
        Ok(Shape { rows, needs: vec![Need::Anywhere], placed_by: None })
    }

    fn run(&self, context: &mut Context, inputs: Vec<Batch>) -> Result<Batch> {
        let (input, mut parts) = (&inputs[0], Vec::<Batch>::new());
        for start in (0..input.len() as u32).step_by(STRIDE_ROWS) {
            let rows = Vec::from_iter((start..input.len() as u32).take(STRIDE_ROWS));
            match self.expand(context, &input.take(&rows))? {
                Some(part) if context.meter.has_time() => parts.push(part),
                _ => return Ok(Batch::empty(&self.types)),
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
    /// Absent if the meter has stopped it.
    fn expand(&self, context: &mut Context, rows: &Batch) -> Result<Option<Batch>> {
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
        let length = |list: &ArrayRef, row| match list.is_valid(row) && !has_failed[row] {
            true => list.as_list::<i32>().value_length(row) as u32,
            false => 0,
        };
        let longest = |row| lists.iter().map(|list| length(list, row)).max().unwrap_or(0);
        let count = (0..rows.len()).map(|row| longest(row) as usize).sum::<usize>();
        let row_bytes = rows.size_bytes() / rows.len() + ROW_OVERHEAD_BYTES;
        let bytes = count * row_bytes + columns_bytes(&lists);
        if !context.meter.make(bytes) || !context.meter.hold(bytes) {
            return Ok(None);
        }
        let places = || (0..rows.len()).flat_map(|row| (0..longest(row)).map(move |at| (row, at)));
        let origins = Vec::from_iter(places().map(|(row, _)| row as u32));
        let mut columns = take_rows(&rows.columns, &origins);
        for list in &lists {
            let (all, is_there) = (list.as_list::<i32>(), |row, at| at < length(list, row));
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
