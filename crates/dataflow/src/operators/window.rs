//! Window functions. A window partition that changed is computed before and after its changes, by
//! DataFusion's own functions, and the difference is passed on. The others are not touched.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{SortOptions, cast, concat};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{DFSchema, internal_err};
use datafusion::error::DataFusionError;
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::physical_expr::aggregate::{LoweredAggregate, LoweredAggregateBuilder};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::filter::batch_filter;
use datafusion::physical_planner::create_window_expr_with_name;
use itertools::Itertools;
use tidemark_base::{Code, Error, Result};
use tidemark_sql::batch::batch_of;

use super::frames::Frames;
use super::sorted::{Revision, Sorted};
use super::{Describe, ROW_OVERHEAD_BYTES};
use crate::{Batch, Context, Need, Operator, Rows, Shape, codec, schema_of, take_rows};

/// A window partition is computed in memory, with a row for each copy.
const MAX_PARTITION_ROWS: i64 = 4_000_000;

/// The input's columns, then one for each call.
#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    pub partition: Vec<usize>,
    pub order: Vec<(usize, SortOptions)>,
    /// Window functions over plain columns and literals, ordered by `order`, with no PARTITION BY.
    /// Or else aggregate functions, and then each window partition gives only its first row.
    pub calls: Vec<Expr>,
}

#[derive(Debug)]
struct Windower {
    partition: Vec<usize>,
    rows: Sorted,
    schema: SchemaRef,
    calls: Vec<Call>,
    /// The output's types.
    types: Vec<DataType>,
}

#[derive(Debug)]
enum Call {
    EachRow(Arc<dyn WindowExpr>, Frames),
    Whole(LoweredAggregate),
}

impl Describe for Window {
    fn build(&self, inputs: &[Rows]) -> Result<Arc<dyn Operator>> {
        let mut types = inputs[0].types.clone();
        let schema = schema_of(&types);
        let rows = Sorted::new(&types, &self.partition, &self.order, false);
        let calls = self.calls.iter().map(|call| Call::new(call, &schema));
        let calls = calls.collect::<Result<Vec<_>, _>>().map_err(tidemark_sql::error)?;
        for call in &calls {
            types.push(call.data_type().map_err(tidemark_sql::error)?);
        }
        let (partition, schema) = (self.partition.clone(), Arc::clone(schema.inner()));
        Ok(Arc::new(Windower { partition, rows, schema, calls, types }))
    }
}

impl Operator for Windower {
    fn shape(&self, _: &[Rows]) -> Result<Shape> {
        Ok(Shape {
            rows: Rows { types: self.types.clone(), append_only: false },
            needs: vec![Need::By(self.partition.clone())],
            placed_by: Some(self.partition.clone()),
        })
    }

    fn run(&self, context: &mut Context, inputs: Vec<Batch>) -> Result<Batch> {
        if inputs[0].is_empty() {
            return Ok(Batch::empty(&self.types));
        }
        let meter = context.meter;
        let rows = self.rows.revise(&mut context.arrangement(0), &inputs[0], meter)?;
        let Some(rows) = rows.filter(|rows| meter.hold(rows.copies_bytes)) else {
            return Ok(Batch::empty(&self.types));
        };
        let before = self.results(context, &rows, &rows.before, -1)?;
        let after = self.results(context, &rows, &rows.after, 1)?;
        let [old, new] =
            [&before, &after].map(|it| codec::encode_values(&it.values, it.rows.len()));
        let (mut lost, mut gained) = (Vec::new(), Vec::new());
        let (old_rows, new_rows) = (before.rows.iter().zip(0..), after.rows.iter().zip(0..));
        for pair in old_rows.merge_join_by(new_rows, |a, b| a.0.cmp(b.0)) {
            let (was, is) = pair.map_any(|(_, at)| at, |(_, at)| at).left_and_right();
            if was.map(|at: u32| old.get(at as usize)) != is.map(|at: u32| new.get(at as usize)) {
                lost.extend(was);
                gained.extend(is);
            }
        }
        let changes = vec![before.take(&rows, &lost, -1), after.take(&rows, &gained, 1)];
        meter.keep(changes.iter().map(|it| it.size_bytes() + it.len() * ROW_OVERHEAD_BYTES).sum());
        Ok(Batch::concat(&self.types, changes))
    }

    /// Each slice computes its window partitions whole.
    fn indivisible_by(&self, _: usize) -> Option<Vec<usize>> {
        Some(self.partition.clone())
    }
}

/// Each row as often as its weight says. A window partition that is too large fails instead.
fn copies(context: &mut Context, revision: &Revision, weights: &[i64], sign: i64) -> Vec<u32> {
    let (mut places, mut start) = (Vec::new(), 0);
    for partition in revision.groups.chunk_by(|a, b| a == b) {
        let weights = &weights[start..start + partition.len()];
        if weights.iter().sum::<i64>() > MAX_PARTITION_ROWS {
            let message = format!("a window partition or group has over {MAX_PARTITION_ROWS} rows");
            context.raise(Code::LIMIT_EXCEEDED.error(message), sign);
        } else {
            let repeated =
                |(row, &weight): (u32, &i64)| std::iter::repeat_n(row, weight.max(0) as usize);
            places.extend((start as u32..).zip(weights).flat_map(repeated));
        }
        start += partition.len();
    }
    places
}

/// The calls' values for some of a revision's rows, which are ascending and may repeat.
struct Results {
    rows: Vec<u32>,
    values: Vec<ArrayRef>,
}

impl Results {
    fn take(&self, revision: &Revision, picks: &[u32], weight: i64) -> Batch {
        let rows: Vec<u32> = picks.iter().map(|&pick| self.rows[pick as usize]).collect();
        let columns = [take_rows(&revision.columns, &rows), take_rows(&self.values, picks)];
        Batch::new(columns.concat(), vec![weight; picks.len()])
    }
}

impl Windower {
    /// Computes the window partitions in which the rows have these weights. One that fails gives
    /// no rows, and an error of weight `sign`.
    fn results(
        &self,
        context: &mut Context,
        revision: &Revision,
        weights: &[i64],
        sign: i64,
    ) -> Result<Results> {
        let places = copies(context, revision, weights, sign);
        let rows = batch_of(&self.schema, take_rows(&revision.columns, &places), places.len())?;
        let mut results = vec![Batch::empty(&self.types[rows.num_columns()..]).columns];
        let (mut start, mut kept) = (0, Vec::new());
        let group = |row: &u32| revision.groups[*row as usize];
        for partition in places.chunk_by(|a, b| group(a) == group(b)) {
            match context
                .meter
                .has_time()
                .then(|| self.evaluate(&rows.slice(start, partition.len())))
            {
                None => break,
                Some(Ok(values)) => {
                    kept.extend_from_slice(&partition[..values[0].len()]);
                    results.push(values);
                }
                Some(Err(error)) => context.raise(tidemark_sql::error(error), sign),
            }
            start += partition.len();
        }
        let column =
            |call: usize| concat(&results.iter().map(|values| &*values[call]).collect_vec());
        let values = (0..self.calls.len()).map(column).try_collect().map_err(Error::internal)?;
        Ok(Results { rows: kept, values })
    }

    fn evaluate(&self, partition: &RecordBatch) -> Result<Vec<ArrayRef>, DataFusionError> {
        let calls = self.calls.iter().zip(&self.types[partition.num_columns()..]);
        calls.map(|(call, data_type)| Ok(cast(&call.evaluate(partition)?, data_type)?)).collect()
    }
}

impl Call {
    fn new(call: &Expr, schema: &DFSchema) -> Result<Self, DataFusionError> {
        let (properties, planning) = (Default::default(), Default::default());
        Ok(match call {
            Expr::AggregateFunction(_) => Self::Whole(
                LoweredAggregateBuilder::new(
                    call,
                    schema,
                    schema.as_arrow(),
                    &properties,
                    &planning,
                )
                .build()?,
            ),
            Expr::WindowFunction(function) => {
                // The rows come sorted by value, and their peers must be found in the same way.
                let mut by_value = function.clone();
                for key in &mut by_value.params.order_by {
                    key.expr =
                        tidemark_sql::canonical(key.expr.clone(), &key.expr.get_type(schema)?);
                }
                let call = &Expr::WindowFunction(by_value);
                let each =
                    create_window_expr_with_name(call, "call", schema, &properties, &planning)?;
                let frames = Frames::of(function, each.field()?.data_type().is_string());
                Self::EachRow(each, frames)
            }
            other => return internal_err!("{other} is not a window function"),
        })
    }

    fn data_type(&self) -> Result<DataType, DataFusionError> {
        Ok(match self {
            Self::EachRow(call, _) => call.field()?.data_type().clone(),
            Self::Whole(call) => call.aggregate.field().data_type().clone(),
        })
    }

    fn evaluate(&self, partition: &RecordBatch) -> Result<ArrayRef, DataFusionError> {
        let LoweredAggregate { aggregate, filter, .. } = match self {
            Self::EachRow(call, frames) => {
                frames.check(partition).map_err(tidemark_sql::external)?;
                return call.evaluate(partition);
            }
            Self::Whole(call) => call,
        };
        let rows = match filter {
            Some(filter) => batch_filter(partition, filter)?,
            None => partition.clone(),
        };
        let order = aggregate.order_bys().iter().map(|sort| Arc::clone(&sort.expr));
        let operands = aggregate.expressions().into_iter().chain(order);
        let operands = operands.map(|operand| operand.evaluate(&rows)?.into_array(rows.num_rows()));
        let mut accumulator = aggregate.create_accumulator()?;
        accumulator.update_batch(&operands.collect::<Result<Vec<_>, _>>()?)?;
        accumulator.evaluate()?.to_array()
    }
}
