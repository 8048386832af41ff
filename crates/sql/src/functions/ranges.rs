//! RANGE frames that DataFusion would measure wrongly.
//!
//! It counts days in UTC, and takes a bound that overflows for the partition's edge, NULLs included.
//! The binder marks such an offset with [`in_zone`]. A call that has one becomes a function of the
//! whole partition, which finds its frames as PostgreSQL does. A stored offset without the mark
//! keeps DataFusion's arithmetic.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, StructArray, UInt64Array};
use arrow::compute::{SortOptions, cast, filter, take};
use arrow::datatypes::{Field, FieldRef, Schema};
use datafusion::common::{DFSchema, ScalarValue, internal_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    AggregateUDF, Case, Expr, ExprSchemable, PartitionEvaluator, Signature, Volatility,
    WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, WindowUDF,
    WindowUDFImpl, lit,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::{Column, Literal};
use tidemark_base::Error;
use tidemark_catalog::ColumnType;

use super::repeats::Run;
use super::time::shifted;
use super::{Function, Kernel};
use crate::{Zone, external, failing};

/// An offset that is to be measured here, with its days and months in a zone.
pub(crate) fn in_zone(offset: &ScalarValue, zone: Zone) -> Result<ScalarValue> {
    let zone = ScalarValue::from(String::from(zone)).to_array()?;
    let parts = StructArray::try_from(vec![("offset", offset.to_array()?), ("zone", zone)])?;
    Ok(ScalarValue::Struct(Arc::new(parts)))
}

fn offset_of(bound: &WindowFrameBound) -> Option<&ScalarValue> {
    match bound {
        WindowFrameBound::Preceding(it) | WindowFrameBound::Following(it) if !it.is_null() => {
            Some(it)
        }
        _ => None,
    }
}

/// Whether a frame has an offset that only [`measured`] understands.
pub fn is_measured(frame: &WindowFrame) -> bool {
    let offsets = [&frame.start_bound, &frame.end_bound].map(offset_of);
    offsets.iter().any(|offset| matches!(offset, Some(ScalarValue::Struct(_))))
}

/// The key of a frame that reaches an interval from its row. DataFusion gives an infinite one a
/// wrong frame, so that is refused with [`infinite_key`].
pub fn time_key(call: &WindowFunction) -> Option<&Expr> {
    let frame = &call.params.window_frame;
    let is_interval =
        |bound| matches!(offset_of(bound), Some(ScalarValue::IntervalMonthDayNano(_)));
    let has_interval = is_interval(&frame.start_bound) || is_interval(&frame.end_bound);
    call.params.order_by.first().filter(|_| has_interval).map(|key| &key.expr)
}

pub fn infinite_key() -> Error {
    Error::unsupported("RANGE with an offset over an infinite time")
}

/// A condition that every row passes, unless such a key makes it fail.
pub fn with_finite_key(key: Expr) -> Expr {
    let returns = ColumnType::Boolean;
    let is_infinite = Function { kernel: Kernel::IsFinite, returns }.call(vec![key]).is_false();
    let arms = vec![(is_infinite.into(), failing(&infinite_key(), returns).into())];
    Expr::Case(Case::new(None, arms, Some(lit(true).into())))
}

/// Whether DataFusion would cut a frame of NULL keys at the end of a batch. It takes one that ends
/// before its row for complete, and may turn one around that starts after its row.
fn may_be_cut(call: &WindowFunction, schema: &DFSchema) -> bool {
    let frame = &call.params.window_frame;
    let is_apart = matches!(frame.start_bound, WindowFrameBound::Following(_))
        || matches!(frame.end_bound, WindowFrameBound::Preceding(_));
    frame.units == WindowFrameUnits::Range
        && is_apart
        && call.params.order_by.iter().any(|key| key.expr.nullable(schema).unwrap_or(true))
}

/// Marks the offsets of a frame that DataFusion may cut, and says whether it has.
pub fn mark_if_cut(call: &mut WindowFunction, schema: &DFSchema) -> Result<bool> {
    if is_measured(&call.params.window_frame) || !may_be_cut(call, schema) {
        return Ok(false);
    }
    let frame = &mut call.params.window_frame;
    for bound in [&mut frame.start_bound, &mut frame.end_bound] {
        if let WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) = bound
            && !offset.is_null()
        {
            *offset = in_zone(offset, Zone::UTC)?;
        }
    }
    Ok(true)
}

/// The same call over a RANGE frame, with the frames found here.
pub fn measured(call: &WindowFunction, schema: &DFSchema) -> Result<WindowFunction> {
    let (mut plain, params) = (call.clone(), &call.params);
    plain.params.window_frame = WindowFrame::new(Some(true));
    let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
    if !is_aggregate && !call.fun.name().ends_with("_value") {
        return Ok(plain);
    }
    let [key] = &params.order_by[..] else { return internal_err!("a range has one key") };
    let function = Measured {
        function: call.fun.clone(),
        frame: params.window_frame.clone(),
        order: SortOptions::new(!key.asc, key.nulls_first),
        result: Expr::from(plain.clone()).to_field(schema)?.1,
    };
    let is_wanted = plain.params.filter.take().map_or(lit(true), |test| *test);
    plain.params.args.extend([is_wanted, key.expr.clone()]);
    plain.fun = Arc::new(WindowUDF::new_from_impl(function)).into();
    Ok(plain)
}

/// Takes the function's own arguments, then its FILTER, then the key.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Measured {
    function: WindowFunctionDefinition,
    frame: WindowFrame,
    order: SortOptions,
    result: FieldRef,
}

impl WindowUDFImpl for Measured {
    fn name(&self) -> &str {
        "over_range"
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> =
            LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn partition_evaluator(
        &self,
        args: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Evaluator { call: self.clone(), args: args.input_exprs().to_vec() }))
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(Field::clone(&self.result).with_name(args.name())))
    }
}

#[derive(Debug)]
struct Evaluator {
    call: Measured,
    args: Vec<Arc<dyn PhysicalExpr>>,
}

impl PartitionEvaluator for Evaluator {
    fn evaluate_all(&mut self, values: &[ArrayRef], _: usize) -> Result<ArrayRef> {
        let [args @ .., is_wanted, keys] = values else { return internal_err!("no key") };
        let frames = frames(keys, &self.call.frame, self.call.order)?;
        let results = match &self.call.function {
            _ if frames.is_empty() => arrow::array::new_empty_array(self.call.result.data_type()),
            WindowFunctionDefinition::AggregateUDF(function) => {
                self.aggregate(function, args, is_wanted, &frames)?
            }
            picker => pick(picker.name(), args, frames)?,
        };
        Ok(cast(&results, self.call.result.data_type())?)
    }
}

impl Evaluator {
    fn aggregate(
        &self,
        function: &Arc<AggregateUDF>,
        args: &[ArrayRef],
        is_wanted: &ArrayRef,
        frames: &[Range<usize>],
    ) -> Result<ArrayRef> {
        let fields = args.iter().map(|arg| Field::new("", arg.data_type().clone(), true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let operand = |at: usize| match self.args[at].downcast_ref::<Literal>() {
            Some(_) => self.args[at].clone(),
            None => Arc::new(Column::new("", at)),
        };
        let call =
            AggregateExprBuilder::new(function.clone(), (0..args.len()).map(operand).collect());
        let call = call.schema(schema).alias(function.name()).build()?;
        let mut accumulator = match self.call.frame.is_ever_expanding() {
            true => call.create_accumulator()?,
            false => call.create_sliding_accumulator()?,
        };
        let wanted = |rows: Range<usize>| {
            let [start, count] = [rows.start, rows.len()];
            let is_wanted = is_wanted.slice(start, count);
            let each =
                args.iter().map(|arg| filter(&arg.slice(start, count), is_wanted.as_boolean()));
            each.collect::<Result<Vec<_>, _>>()
        };
        let (mut held, mut results) = (0..0, Vec::with_capacity(frames.len()));
        for frame in frames {
            tidemark_base::stop::check().map_err(external)?;
            if frame.is_empty() {
                results.push(call.default_value(call.field().data_type())?);
                continue;
            }
            if frame.end > held.end {
                accumulator.update_batch(&wanted(held.end..frame.end)?)?;
            }
            if frame.start > held.start {
                accumulator.retract_batch(&wanted(held.start..frame.start)?)?;
            }
            held = frame.clone();
            results.push(accumulator.evaluate()?);
        }
        ScalarValue::iter_to_array(results)
    }
}

/// `first_value`, `last_value` or `nth_value` of each frame.
fn pick(name: &str, args: &[ArrayRef], frames: Vec<Range<usize>>) -> Result<ArrayRef> {
    let place = args.get(1).map(|places| ScalarValue::try_from_array(places, 0)).transpose()?;
    let skipped = place.map_or(Ok(1), i64::try_from)?.saturating_sub(1) as usize;
    let row = |mut frame: Range<usize>| match name {
        "last_value" => frame.next_back(),
        _ => frame.nth(skipped),
    };
    let rows = frames.into_iter().map(row);
    Run::default().add_picks(&args[0], rows.clone(), &ScalarValue::Null)?;
    let rows: UInt64Array = rows.map(|row| row.map(|row| row as u64)).collect();
    Ok(take(&args[0], &rows, None)?)
}

/// A key, or a bound among the keys. Times and numerics are counts of their units.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Point {
    Exact(i128),
    Float(f64),
    NotANumber,
}

impl Point {
    fn of(value: &ScalarValue) -> Result<Option<Self>> {
        Ok(Some(match *value {
            _ if value.is_null() => return Ok(None),
            ScalarValue::Float64(Some(number)) if number.is_nan() => Self::NotANumber,
            ScalarValue::Float64(Some(number)) => Self::Float(number),
            ScalarValue::Decimal128(Some(units), ..) => Self::Exact(units),
            ScalarValue::TimestampMicrosecond(Some(time), _) => Self::Exact(time.into()),
            _ => return internal_err!("a range over {}", value.data_type()),
        }))
    }
}

/// How far a bound is from its row, in the keys' own order.
struct Distance {
    offset: ScalarValue,
    zone: Zone,
    is_down: bool,
    /// Whether it is the frame's lower bound.
    is_least: bool,
}

impl Distance {
    fn of(bound: &WindowFrameBound, is_start: bool, order: SortOptions) -> Result<Option<Self>> {
        let (offset, zone) = match offset_of(bound) {
            None => return Ok(None),
            Some(ScalarValue::Struct(parts)) => {
                let zone = Zone::try_from(parts.column(1).as_string::<i32>().value(0).to_owned());
                (ScalarValue::try_from_array(parts.column(0), 0)?, zone.map_err(external)?)
            }
            Some(offset) => (offset.clone(), Zone::UTC),
        };
        let is_down = matches!(bound, WindowFrameBound::Preceding(_)) != order.descending;
        Ok(Some(Self { offset, zone, is_down, is_least: is_start != order.descending }))
    }

    /// A bound that is out of its type's range lies beyond all keys, and before the NULLs.
    fn bound_of(&self, key: Point) -> Result<Point> {
        let sign: i8 = if self.is_down { -1 } else { 1 };
        Ok(match (key, &self.offset) {
            (Point::NotANumber, _) => key,
            (Point::Float(key), ScalarValue::Float64(Some(by))) => {
                // An infinite distance from the other infinity takes in every number.
                let all = if self.is_least { f64::NEG_INFINITY } else { f64::INFINITY };
                Point::Float(
                    Some(key + f64::from(sign) * by).filter(|it| !it.is_nan()).unwrap_or(all),
                )
            }
            (Point::Exact(key), ScalarValue::Decimal128(Some(by), ..)) => {
                Point::Exact(key.saturating_add(i128::from(sign) * by))
            }
            (Point::Exact(key), ScalarValue::IntervalMonthDayNano(Some(by))) => {
                let time = shifted(key as i64, *by, self.zone, self.is_down);
                Point::Exact(time.map_or(i128::from(sign) * i128::MAX, i128::from))
            }
            (_, offset) => return internal_err!("an offset of type {}", offset.data_type()),
        })
    }
}

/// Each row's frame. Neither end ever goes back, as in PostgreSQL, though a day or a month before a
/// later time may be earlier.
fn frames(keys: &ArrayRef, frame: &WindowFrame, order: SortOptions) -> Result<Vec<Range<usize>>> {
    let point = |row| Point::of(&ScalarValue::try_from_array(keys, row)?);
    let keys = (0..keys.len()).map(point).collect::<Result<Vec<_>>>()?;
    let compare = |a: Option<Point>, b: Option<Point>| match (a, b) {
        (Some(a), Some(b)) => {
            let (a, b) = if order.descending { (b, a) } else { (a, b) };
            a.partial_cmp(&b).unwrap_or(Ordering::Equal)
        }
        _ if order.nulls_first => a.is_some().cmp(&b.is_some()),
        _ => a.is_none().cmp(&b.is_none()),
    };
    let ends = |bound: &WindowFrameBound, is_start: bool| {
        if bound.is_unbounded() {
            return Ok(vec![if is_start { 0 } else { keys.len() }; keys.len()]);
        }
        let (distance, mut end) = (Distance::of(bound, is_start, order)?, 0);
        let passed = if is_start { Ordering::Less } else { Ordering::Equal };
        let each = keys.iter().map(|&key| {
            let bound = match (key, &distance) {
                (Some(key), Some(distance)) => Some(distance.bound_of(key)?),
                _ => key,
            };
            end += keys[end..].iter().take_while(|&&it| compare(it, bound) <= passed).count();
            Ok(end)
        });
        each.collect::<Result<Vec<_>>>()
    };
    let (starts, ends) = (ends(&frame.start_bound, true)?, ends(&frame.end_bound, false)?);
    Ok(starts.into_iter().zip(ends).map(|(start, end)| start..end).collect())
}
