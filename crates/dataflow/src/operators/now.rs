//! Operators whose output changes as `now()` moves.
//!
//! A [`NowFilter`] uses `now()` only in *bounds*, and compares each with one time column. When a
//! bound moves, only the rows whose time lies between its old and new value can get another verdict,
//! and the rows are stored by time, so only those are read. If they are too many for one epoch, it
//! pauses at a key, and takes its input's changes after the last of them.
//!
//! `now()` can go back as far as the epoch's `pinned_at`, so rows are forgotten only by that.
//!
//! A bound that lies among the expired rows of its views *lags*: it goes by their clock. It would
//! otherwise drop rows that a hold or a leap keeps from becoming final, and their readers would lose them.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{ArrayRef, TimestampMicrosecondArray};
use arrow::compute::SortOptions;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, lit};
use tidemark_base::{RelationId, Result, Timestamp, codec as stored};
use tidemark_catalog::{ColumnType, UTC};
use tidemark_state::KeyRange;

use super::moments::Moments;
use super::sorted::Sorted;
use super::{Describe, passing, reweighted};
use crate::{Batch, Context, Edits, Need, Operator, Placement, Rows, Scalar, Shape, codec};

/// The rows that pass `conditions` at this epoch's `now()`.
#[derive(Clone, Debug, PartialEq)]
pub struct NowFilter {
    pub time: usize,
    /// What the conditions compare the column `time` with. They have its type and read no column.
    pub bounds: Vec<Expr>,
    pub conditions: Vec<Expr>,
    /// For each bound, a value that never goes back and that it is never below, if all have one.
    /// Then a row is forgotten once those have passed it.
    pub floors: Option<Vec<Expr>>,
    /// The columns that choose a row's partition, unless the input is append-only.
    pub placed_by: Vec<usize>,
    /// Whether the input never has the same row twice.
    pub is_set: bool,
    /// While it is planned, the view that shares it with no other, since its bounds may lag.
    pub owner: Option<RelationId>,
}

/// The values of some expressions, or `None` for one that is NULL or fails.
type Keys = Vec<Option<Vec<u8>>>;

/// The arrangement that has a run's [`Times`], if some bound lagged in it, and the keys of two runs.
const LAGS: u8 = 1;
const FINISHED: &[u8] = &[0];
const PAUSED: &[u8] = &[1];

/// A run's `now()`, and the time that each bound takes for it.
#[derive(Clone, PartialEq)]
struct Times {
    now: Timestamp,
    of_bounds: Vec<Timestamp>,
}

impl Times {
    fn earliest(&self) -> Timestamp {
        self.of_bounds.iter().copied().fold(self.now, Timestamp::min)
    }

    fn lags(&self) -> bool {
        self.earliest() < self.now
    }

    fn store(&self, context: &mut Context, key: &[u8], last: &Self) {
        let mut edits = Edits::default();
        match self.lags() {
            true if last.lags() && self.of_bounds == last.of_bounds => return,
            true => edits.put(key, &stored::to_vec(&self.of_bounds)),
            false if last.lags() => edits.delete(key),
            false => return,
        }
        context.arrangement(LAGS).write(edits);
    }
}

#[derive(Debug)]
struct Slider {
    spec: NowFilter,
    rows: Sorted,
    /// Absent if its rows come straight from the readers.
    placed_by: Option<Vec<usize>>,
    bounds: Moments<Keys>,
    floors: Moments<Keys>,
    conditions: Moments<Vec<Scalar>>,
}

impl Describe for NowFilter {
    fn build(&self, inputs: &[Rows]) -> Result<Arc<dyn Operator>> {
        let by_time = (self.time, SortOptions { descending: false, nulls_first: false });
        let rows = Sorted::new(&inputs[0].types, &[], &[by_time], self.is_set);
        let (bounds, floors, conditions) = Default::default();
        let placed_by = (!inputs[0].append_only).then(|| self.placed_by.clone());
        let slider = Slider { spec: self.clone(), rows, placed_by, bounds, floors, conditions };
        slider.conditions(&slider.all_at(Timestamp(0)))?;
        Ok(Arc::new(slider))
    }
}

impl Operator for Slider {
    fn shape(&self, inputs: &[Rows]) -> Result<Shape> {
        let placed_by = self.placed_by.clone();
        Ok(Shape {
            rows: Rows { types: inputs[0].types.clone(), append_only: false },
            needs: vec![placed_by.clone().map_or(Need::Anywhere, Need::By)],
            placed_by,
        })
    }

    fn run(&self, context: &mut Context, mut inputs: Vec<Batch>) -> Result<Batch> {
        let plain = self.all_at(context.now());
        let then = context.previous_now().map(|it| self.load(context, FINISHED, it)).transpose()?;
        let is_resumed = context.bookmark.is_some();
        let paused = is_resumed.then(|| self.load(context, PAUSED, plain.now)).transpose()?;
        let now = paused.clone().map_or_else(|| self.next_times(context, then.as_ref()), Ok)?;
        let output = self.slide(context, &inputs.remove(0), then.as_ref(), &now)?;
        let is_finished = context.bookmark.is_none();
        let unfinished = if is_finished { &plain } else { &now };
        unfinished.store(context, PAUSED, paused.as_ref().unwrap_or(&plain));
        if is_finished {
            now.store(context, FINISHED, then.as_ref().unwrap_or(&plain));
        }
        Ok(output)
    }

    fn placements(&self) -> Vec<Placement<'_>> {
        vec![self.rows.placement(self.placed_by.as_deref()), Placement::Everywhere]
    }

    fn follows_clock(&self) -> bool {
        true
    }

    fn compared_time(&self) -> Option<usize> {
        Some(self.spec.time)
    }
}

impl Slider {
    fn all_at(&self, now: Timestamp) -> Times {
        Times { now, of_bounds: vec![now; self.spec.bounds.len()] }
    }

    fn load(&self, context: &mut Context, key: &[u8], now: Timestamp) -> Result<Times> {
        let mut found = None;
        context.arrangement(LAGS).get_many(&[key], |_, it| found = Some(stored::from_slice(it)))?;
        Ok(found
            .transpose()?
            .map_or_else(|| self.all_at(now), |of_bounds| Times { now, of_bounds }))
    }

    fn next_times(&self, context: &Context, then: Option<&Times>) -> Result<Times> {
        let mut times = self.all_at(context.now());
        // Rows have been forgotten by the last run's earliest time.
        let forgotten = then
            .map(|it| context.previous_pinned_at.into_iter().fold(it.earliest(), Timestamp::min));
        let clock = forgotten.into_iter().fold(context.expiry_clock, Timestamp::max);
        let clock = clock.min(context.pinned_at);
        let Some(lifetime) = context.read_lifetime.filter(|_| clock < times.now) else {
            return Ok(times);
        };
        let (lagging, current) = (self.bounds(clock)?, self.bounds(times.now)?);
        for (at, bound) in self.compile(&self.spec.bounds, times.now)?.iter().enumerate() {
            if lagging[at].is_some()
                && lagging[at] <= current[at]
                && lifetime.begins_from(&bound.evaluate(&[], 1).values, times.now)?
            {
                times.of_bounds[at] = clock;
            }
        }
        Ok(times)
    }

    fn slide(
        &self,
        context: &mut Context,
        changes: &Batch,
        then: Option<&Times>,
        now: &Times,
    ) -> Result<Batch> {
        let floors = self.floors(now.earliest().min(context.pinned_at))?;
        let horizon = floors.iter().min();
        let mut output = Vec::new();
        if let Some(then) = then {
            let last_floors = match context.previous_pinned_at {
                Some(time) => self.floors(time.min(then.earliest()))?,
                None => Arc::new(vec![Some(Vec::new()); floors.len()]),
            };
            let (before, after) = (self.bounds_at(then)?, self.bounds_at(now)?);
            let bounds = zip(&before, &after).filter(|_| then != now);
            let floors = zip(&*last_floors, &*floors).filter(|(last, floor)| last != floor);
            let (mut swept, meter) = (swept(bounds.chain(floors)), context.meter);
            if let Some(start) = context.bookmark.take() {
                swept.retain(|range| range.reaches(&start));
                swept.iter_mut().for_each(|it| it.start = start.clone().max(it.start.clone()));
            }
            let rows;
            (rows, *context.bookmark) =
                self.rows.scan_some(&context.arrangement(0), &swept, meter)?;
            if !rows.is_empty() {
                let was = verdicts(context, &self.conditions(then)?, &rows.clone().negated());
                let is = verdicts(context, &self.conditions(now)?, &rows);
                output.push(Batch::concat(self.rows.types(), vec![was, is]).consolidated());
                let mut forgotten = Edits::default();
                let keys = self.rows.encode(&rows);
                keys.iter()
                    .filter(|key| is_past(key, horizon))
                    .for_each(|key| forgotten.delete(key));
                context.arrangement(0).write(forgotten);
            }
        }
        if context.bookmark.is_some() || changes.is_empty() {
            return Ok(Batch::concat(self.rows.types(), output));
        }
        output.push(verdicts(context, &self.conditions(now)?, changes));
        // A comparison with NULL never changes either.
        let (keys, nulls) =
            (self.rows.encode(changes), changes.columns[self.spec.time].logical_nulls());
        let open = keys.iter().zip(&changes.weights).enumerate().map(|(row, (key, &weight))| {
            let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
            if is_null && horizon.is_some() || is_past(key, horizon) { 0 } else { weight }
        });
        self.rows.add(&mut context.arrangement(0), &keys, &open.collect::<Vec<_>>())?;
        Ok(Batch::concat(self.rows.types(), output))
    }

    fn compile(&self, exprs: &[Expr], now: Timestamp) -> Result<Vec<Scalar>> {
        exprs.iter().map(|expr| Scalar::at(expr, self.rows.types(), now)).collect()
    }

    fn conditions(&self, times: &Times) -> Result<Arc<Vec<Scalar>>> {
        let (NowFilter { bounds, conditions, .. }, now) = (&self.spec, times.now);
        if !times.lags() {
            return self.conditions.at(now, || self.compile(conditions, now));
        }
        let mut values = bounds.clone();
        for (bound, &time) in zip(&mut values, &times.of_bounds).filter(|it| *it.1 != now) {
            let value = Scalar::at(bound, &[], time)?.evaluate(&[], 1).values;
            *bound = lit(ScalarValue::try_from_array(&value, 0).map_err(tidemark_sql::error)?);
        }
        let with_value = |part: Expr| {
            Ok(match bounds.iter().position(|bound| *bound == part) {
                Some(at) => Transformed::new(values[at].clone(), true, TreeNodeRecursion::Jump),
                None => Transformed::no(part),
            })
        };
        let fixed = |it: &Expr| it.clone().transform_down(with_value).map(|it| it.data);
        let conditions: Result<Vec<_>, _> = conditions.iter().map(fixed).collect();
        self.compile(&conditions.map_err(tidemark_sql::error)?, now).map(Arc::new)
    }

    fn bounds_at(&self, times: &Times) -> Result<Keys> {
        let times = times.of_bounds.iter().enumerate();
        times.map(|(at, time)| Ok(self.bounds(*time)?[at].clone())).collect()
    }

    fn bounds(&self, now: Timestamp) -> Result<Arc<Keys>> {
        self.bounds.at(now, || self.keys(&self.spec.bounds, now))
    }

    fn floors(&self, now: Timestamp) -> Result<Arc<Keys>> {
        match &self.spec.floors {
            Some(floors) if *floors == self.spec.bounds => self.bounds(now),
            Some(floors) => self.floors.at(now, || self.keys(floors, now)),
            None => Ok(Arc::default()),
        }
    }

    fn keys(&self, exprs: &[Expr], now: Timestamp) -> Result<Keys> {
        let key = |bound: &Scalar| {
            let value = bound.evaluate(&[], 1).values;
            (value.logical_null_count() == 0)
                .then(|| codec::encode_keys(&[value], 1).get(0).to_vec())
        };
        Ok(self.compile(exprs, now)?.iter().map(key).collect())
    }
}

fn is_past(key: &[u8], horizon: Option<&Option<Vec<u8>>>) -> bool {
    horizon.and_then(Option::as_deref).is_some_and(|horizon| key < horizon)
}

fn verdicts(context: &mut Context, conditions: &[Scalar], rows: &Batch) -> Batch {
    let passed = passing(context, conditions, &rows.columns, &rows.weights);
    reweighted(rows, passed.set_indices_u32().map(|row| (row, rows.weights[row as usize])))
}

/// The times that the bounds have moved over, ends included, as ascending ranges that do not meet.
fn swept<'a>(
    bounds: impl Iterator<Item = (&'a Option<Vec<u8>>, &'a Option<Vec<u8>>)>,
) -> Vec<KeyRange> {
    let mut moves = Vec::new();
    for bound in bounds {
        match bound {
            (Some(from), Some(to)) if from != to => moves.push((from.min(to), from.max(to))),
            (Some(_), Some(_)) => {}
            _ => return vec![KeyRange::all()],
        }
    }
    moves.sort();
    let merged = itertools::Itertools::coalesce(moves.into_iter(), |a, b| {
        if b.0 <= a.1 { Ok((a.0, a.1.max(b.1))) } else { Err((a, b)) }
    });
    merged.map(|(low, high)| KeyRange { start: low.clone(), ..KeyRange::prefix(high) }).collect()
}

/// One row, whose one column is `now()`. It ignores its input.
#[derive(Clone, Debug, PartialEq)]
pub struct Clock;

impl Describe for Clock {
    fn build(&self, _: &[Rows]) -> Result<Arc<dyn Operator>> {
        Ok(Arc::new(Self))
    }
}

impl Operator for Clock {
    fn shape(&self, inputs: &[Rows]) -> Result<Shape> {
        let rows = Rows { types: vec![ColumnType::TimestampTz.arrow()], append_only: false };
        Ok(Shape { rows, needs: vec![Need::Anywhere; inputs.len()], placed_by: Some(Vec::new()) })
    }

    fn run(&self, context: &mut Context, _: Vec<Batch>) -> Result<Batch> {
        let ticks = context.previous_now().map(|then| (then.0, -1)).into_iter();
        let ticks = ticks.chain([(context.now().0, 1)]).filter(|_| context.owns(&[]));
        let (times, weights): (Vec<i64>, Vec<i64>) = ticks.unzip();
        let times: ArrayRef = Arc::new(TimestampMicrosecondArray::from(times).with_timezone(UTC));
        Ok(Batch::new(vec![times], weights))
    }

    fn follows_clock(&self) -> bool {
        true
    }
}
