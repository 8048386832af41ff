//! Expressions of one column that change at only a few of its values.
//!
//! `ts >= x`, `ts::date = x` and `extract(hour FROM ts)` are all such. Between a piece's bounds, the
//! expression itself is computed once at each value where it may change. That says whether no row
//! passes a condition, or all do, or which zones may. And it gives each row's value without computing it.
//!
//! Only one thing must hold: the expression is constant from each such value to the next.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::compute::{cast, partition};
use arrow::datatypes::{DataType, Schema, TimestampMicrosecondType};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use tidemark_sql::TimeGrain;
use tidemark_storage::{Extent, Value, of_rank, rank_of};

use super::formula::{Formula, at_rows};
use super::runs;
use crate::prune;

/// An expression is computed at no more values than this for a piece, whatever its size.
const MAX_STEPS: i64 = 1 << 15;

pub(super) struct Stepwise {
    pub(super) formula: Arc<Formula>,
    pub(super) column: usize,
    data_type: DataType,
    /// It may change at these, which ascend, and at each multiple of the grains.
    points: Vec<i64>,
    grains: Vec<TimeGrain>,
    /// It is some function of a date.
    changes_daily: bool,
}

/// An expression's values between two bounds.
pub(super) struct Steps {
    /// Ascending, from the lower bound. Neighbours differ in their values.
    starts: Vec<i64>,
    /// One for each step, and then that for NULL.
    pub(super) values: ArrayRef,
    extent: Extent,
}

/// Whether a column's values are numbers with [bounds](Extent).
pub(super) fn has_extent(data_type: &DataType) -> bool {
    use DataType::{Date32, Float64, Int16, Int32, Int64, Timestamp};
    matches!(data_type, Int16 | Int32 | Int64 | Date32 | Timestamp(..) | Float64)
}

/// A column of the values that these numbers stand for in an [`Extent`].
pub(super) fn array_of(
    numbers: impl Iterator<Item = Option<i64>>,
    of: &DataType,
) -> Option<ArrayRef> {
    match of {
        DataType::Float64 => {
            Some(Arc::new(Float64Array::from_iter(numbers.map(|it| it.map(of_rank)))))
        }
        DataType::Timestamp(_, zone) => {
            let times =
                Int64Array::from_iter(numbers).reinterpret_cast::<TimestampMicrosecondType>();
            Some(Arc::new(times.with_timezone_opt(zone.clone())))
        }
        _ => cast(&Int64Array::from_iter(numbers), of).ok(),
    }
}

/// Whether an expression is a column, in a form that orders alike and has the same numbers.
pub(super) fn is_ranked_column(expr: &Expr, column: &DataType) -> bool {
    match expr {
        Expr::Column(_) => true,
        Expr::Cast(cast) => {
            let wider = cast.field.data_type();
            cast.expr.try_as_col().is_some()
                && column.is_integer()
                && wider.is_signed_integer()
                && column.primitive_width() <= wider.primitive_width()
        }
        Expr::ScalarFunction(call) => {
            call.name() == "canonical" && call.args[0].try_as_col().is_some()
        }
        _ => false,
    }
}

impl Stepwise {
    pub(super) fn of(formula: Arc<Formula>, stream: &Schema) -> Option<Self> {
        let &[column] = &formula.inputs[..] else { return None };
        let data_type = Some(stream.field(column).data_type().clone()).filter(has_extent)?;
        let (points, grains, expr) = (Vec::new(), Vec::new(), formula.clone());
        let mut own = Self { formula, column, data_type, points, grains, changes_daily: false };
        let mut is_stepwise = !expr.expr.is_volatile();
        let _never_fails = expr.expr.apply(|part| {
            if own.takes_in(part) {
                return Ok(TreeNodeRecursion::Jump);
            }
            is_stepwise &= part.try_as_col().is_none();
            Ok(TreeNodeRecursion::Continue)
        });
        own.points.sort_unstable();
        own.points.dedup();
        is_stepwise.then_some(own)
    }

    /// Notes where a part of the expression changes, if that is known.
    fn takes_in(&mut self, part: &Expr) -> bool {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        match part {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: Eq | NotEq | Lt | LtEq | Gt | GtEq,
                right,
            }) => self.compares(left, [&**right]) || self.compares(right, [&**left]),
            Expr::InList(list) => self.compares(&list.expr, &list.list),
            Expr::IsNull(value) | Expr::IsNotNull(value) => self.compares(value, []),
            Expr::Column(_) => {
                self.changes_daily = self.data_type == DataType::Date32;
                self.changes_daily
            }
            _ if matches!(self.data_type, DataType::Timestamp(..)) => {
                TimeGrain::of(part).map(|grain| self.grains.push(grain)).is_some()
            }
            _ => false,
        }
    }

    fn compares<'a>(&mut self, value: &Expr, with: impl IntoIterator<Item = &'a Expr>) -> bool {
        let number = |constant: &Expr| match (constant.as_literal()?, &self.data_type) {
            (ScalarValue::Float64(Some(double)), DataType::Float64) => Some(rank_of(*double)),
            (_, DataType::Float64) => None,
            (constant, _) => match prune::value(constant)? {
                Value::Int(number) => Some(number),
                Value::Text(_) => None,
            },
        };
        let numbers = is_ranked_column(value, &self.data_type)
            .then(|| with.into_iter().map(number).collect::<Option<Vec<_>>>());
        let Some(numbers) = numbers.flatten() else { return false };
        self.points.extend(numbers.into_iter().flat_map(|it| [it, it.saturating_add(1)]));
        true
    }

    /// Whether it has a function of a time, which takes longer for a row than finding its step.
    pub(super) fn is_of_times(&self) -> bool {
        !self.grains.is_empty()
    }

    /// Whether none of its grains is narrower.
    pub(super) fn is_as_coarse_as(&self, width_us: i64) -> bool {
        self.grains.iter().all(|grain| grain.width_us() >= width_us)
    }

    /// `None` if the steps would be many for so many rows, or if it fails at one, which no row need have.
    pub(super) fn within(&self, extent: Extent, rows: u64) -> Option<Steps> {
        let Extent { least, greatest, .. } = extent;
        let upto = |end: i64| self.points.partition_point(|point| *point <= end);
        let mut starts = [&[least], &self.points[upto(least)..upto(greatest)]].concat();
        let widths = self.grains.iter().map(|grain| grain.within(least, greatest));
        for width in widths.chain(self.changes_daily.then_some(Some(1))) {
            let (first, last) = (least.div_euclid(width?), greatest.div_euclid(width?));
            (last.checked_sub(first)? <= MAX_STEPS.min(rows as i64 / 2)).then_some(())?;
            starts.extend((first + 1..=last).filter_map(|cell| cell.checked_mul(width?)));
        }
        starts.sort_unstable();
        starts.dedup();
        let samples = array_of(starts.iter().copied().map(Some).chain([None]), &self.data_type)?;
        let values = self.formula.apply(vec![samples], starts.len() + 1).ok()?;
        let alike = partition(&[values.slice(0, starts.len())]).ok()?.ranges();
        let firsts =
            Vec::from_iter(alike.iter().map(|it| it.start as u32).chain([starts.len() as u32]));
        let starts = alike.iter().map(|alike| starts[alike.start]).collect();
        Some(Steps { starts, values: at_rows(&values, &firsts).ok()?, extent })
    }
}

/// Which rows of a piece pass a condition.
pub(super) enum Passing {
    None,
    All,
    /// Those in these ranges, with both ends.
    Within(Vec<(i64, i64)>),
    /// Some NULL may.
    Unknown,
}

impl Steps {
    pub(super) fn is_constant(&self) -> bool {
        self.starts.len() == 1 && !self.extent.may_have_nulls
    }

    /// Of a condition.
    pub(super) fn passing(&self) -> Passing {
        let (values, count) = (self.values.as_boolean(), self.starts.len());
        let passes = |step: &usize| values.is_valid(*step) && values.value(*step);
        let range = |step: usize| (self.starts[step], self.last_of(step));
        let ranges = Vec::from_iter((0..count).filter(passes).map(range));
        let nulls_pass = self.extent.may_have_nulls.then(|| passes(&count));
        match (ranges.len(), nulls_pass) {
            (0, None | Some(false)) => Passing::None,
            (passed, None | Some(true)) if passed == count => Passing::All,
            (_, Some(true)) => Passing::Unknown,
            _ => Passing::Within(ranges),
        }
    }

    fn last_of(&self, step: usize) -> i64 {
        self.starts.get(step + 1).map_or(self.extent.greatest, |next| next - 1)
    }

    /// The first row of each run of times that are in one step, with that step. The times are within
    /// the bounds. `None` for any other column, or if one is NULL.
    pub(super) fn runs(&self, column: &dyn Array) -> Option<Vec<(u32, u32)>> {
        let times = column.as_primitive_opt::<TimestampMicrosecondType>();
        let times = times.filter(|it| it.null_count() == 0)?.values();
        let (mut found, mut row, mut step) = (Vec::new(), 0, 0);
        while let Some(&time) = times.get(row) {
            // A key's rows are in the order of their times.
            let is_next = self.starts.get(step + 1).is_some_and(|next| *next <= time)
                && time <= self.last_of(step + 1);
            step = match is_next {
                true => step + 1,
                false => self.starts.partition_point(|start| *start <= time).checked_sub(1)?,
            };
            found.push((row as u32, step as u32));
            row +=
                1 + runs::length_within(&times[row + 1..], self.starts[step], self.last_of(step));
        }
        Some(found)
    }
}
