//! Window functions that can be computed for a piece of a partition.
//!
//! A piece's results follow from its rows, from the *neighbours* that their frames reach, and from a
//! [`Setting`]: what each call *carries* over from all earlier rows, and its *total* for all rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BinaryArray, Float64Array, Int64Array, RecordBatch, new_null_array,
};
use arrow::compute::{SortOptions, cast, concat, filter, interleave, partition};
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::window_state::WindowFrameContext;
use datafusion::logical_expr::{
    Accumulator, Expr, WindowFrame, WindowFrameBound, WindowFrameUnits,
};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::WindowExpr;
use itertools::Itertools;
use tidemark_sql::repeats::Run;
use tidemark_sql::{Phase, external};

use super::frames::Frames;
use super::{Computed, is_plain, values_of, whole};
use crate::row::codec;

/// Some bytes for each call. They are empty, or missing, if it has no state or has seen no row.
pub(super) type States = Vec<Vec<u8>>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Setting {
    pub carried: States,
    pub totals: States,
}

#[derive(Debug)]
pub(super) struct Piecewise {
    calls: Vec<Call>,
    /// Whether a row's result can depend on its neighbours before it, and on those after it.
    pub looks_back: bool,
    pub looks_ahead: bool,
    /// Rows that tie in the order must be in one piece.
    pub has_peers: bool,
}

#[derive(Debug)]
struct Call {
    kind: Kind,
    args: Vec<Expr>,
    filter: Option<Expr>,
    /// Absent if it needs none.
    frame: Option<Arc<WindowFrame>>,
    physical: Arc<dyn WindowExpr>,
    limits: Frames,
    returns: DataType,
}

#[derive(Debug)]
enum Kind {
    /// The value so many rows on, or else a default.
    Shift(i64, ScalarValue),
    /// The value at a place in the frame, from its start or else its last.
    Pick(Option<usize>),
    /// The partition's first value, and its last.
    First,
    Last,
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile(i64),
    /// An aggregate whose frame starts near its row, at the partition's start, or is the partition.
    Sliding(AggregateFunctionExpr),
    Running(AggregateFunctionExpr),
    Total(AggregateFunctionExpr),
}

/// Rows in order, with what the calls need of them. They are a part of one partition, or several whole ones.
pub(super) struct Ordered {
    rows: RecordBatch,
    /// None is empty.
    partitions: Vec<Range<usize>>,
    /// By call.
    operands: Vec<Operands>,
    /// The rows that tie, if a call can tell.
    peers: Vec<Range<usize>>,
}

/// The rows of one partition that are to be computed.
struct Part<'a> {
    rows: Range<usize>,
    partition: Range<usize>,
    /// Those of a [`Setting`], unless it is all of the partition.
    carried: Option<&'a States>,
    totals: Option<&'a States>,
}

struct Operands {
    args: Vec<ArrayRef>,
    filter: Option<ArrayRef>,
    /// For each row, unless the call needs no frames.
    frames: Vec<Range<usize>>,
}

impl Piecewise {
    pub fn of(calls: &[Expr], planned: &[whole::Call]) -> Option<Self> {
        let call = |pair: (&Expr, &whole::Call)| match pair {
            (Expr::WindowFunction(call), whole::Call::EachRow(physical, limits)) => {
                Call::of(call, physical, limits)
            }
            _ => None,
        };
        let calls: Vec<_> = calls.iter().zip(planned).map(call).collect::<Option<_>>()?;
        let by_peers = |frame: &Arc<WindowFrame>| frame.units != WindowFrameUnits::Rows;
        Some(Self {
            looks_back: calls.iter().any(|call| call.looks().0),
            looks_ahead: calls.iter().any(|call| call.looks().1),
            has_peers: calls.iter().any(|it| it.ranks() || it.frame.as_ref().is_some_and(by_peers)),
            calls,
        })
    }

    pub fn has_setting(&self) -> bool {
        let is_local =
            |kind: &Kind| matches!(kind, Kind::Shift(..) | Kind::Pick(_) | Kind::Sliding(_));
        !self.calls.iter().all(|call| is_local(&call.kind))
    }

    pub fn has_totals(&self) -> bool {
        self.calls.iter().any(Call::has_total)
    }

    /// Whether a row after all others changes no result, and fails only by its own.
    pub fn can_append(&self) -> bool {
        !self.looks_ahead
            && !self.has_totals()
            && !self.calls.iter().any(|it| it.limits.limits_text())
    }

    /// The last of a partition's rows, and all that a later one could reach.
    pub fn reach_of_next(&self, rows: &Ordered, own: &Range<usize>) -> Range<usize> {
        let start = |(call, operands): (&Call, &Operands)| match call.kind {
            Kind::Shift(by, _) => own.end.saturating_add_signed(by as isize),
            _ if call.looks().0 => operands.frames[own.end - 1].start,
            _ => own.end,
        };
        let starts = self.calls.iter().zip(&rows.operands).map(start);
        starts.fold(own.end - 1, usize::min).max(own.start)..own.end
    }

    /// The totals of a partition, given what its last row carries over.
    pub fn totals(&self, carried: &States) -> States {
        let total = |(call, state): (&Call, &Vec<u8>)| match call.has_total() {
            true => state.clone(),
            false => Vec::new(),
        };
        if self.has_totals() { self.calls.iter().zip(carried).map(total).collect() } else { vec![] }
    }

    /// Whether the same rows have the same results in both settings, for certain.
    pub fn agree(&self, a: &Setting, b: &Setting) -> bool {
        let agrees = |(at, call): (usize, &Call)| {
            matches!(call.kind, Kind::Total(_) | Kind::Last)
                || state(&a.carried, at) == state(&b.carried, at)
        };
        a.totals == b.totals && self.calls.iter().enumerate().all(agrees)
    }

    /// `partitions` cover the rows.
    pub fn prepare(
        &self,
        rows: RecordBatch,
        mut partitions: Vec<Range<usize>>,
    ) -> Computed<Ordered> {
        partitions.retain(|it| !it.is_empty());
        let keys = match self.has_peers {
            true => self.calls[0].physical.order_by_columns(&rows)?,
            false => Vec::new(),
        };
        let options = keys.iter().map(|key| key.options.unwrap_or_default()).collect_vec();
        let keys = keys.into_iter().map(|key| key.values).collect_vec();
        let ties = if keys.is_empty() { Vec::new() } else { partition(&keys)?.ranges() };
        let ends = ties.iter().map(|it| it.end).merge(partitions.iter().map(|it| it.end));
        let ends = std::iter::once(0).chain(ends).dedup();
        let peers = ends.tuple_windows().map(|(start, end)| start..end).collect_vec();
        let operands = |call: &Call| {
            let mut frames = Vec::new();
            for (frame, own) in call.frame.iter().cartesian_product(&partitions) {
                add_frames(&mut frames, frame, (own, &peers), (&keys, &options))?;
            }
            let args = call.args.iter().map(|arg| values_of(arg, &rows)).try_collect()?;
            let filter = call.filter.as_ref().map(|it| values_of(it, &rows)).transpose()?;
            Ok(Operands { args, filter, frames })
        };
        let operands = self.calls.iter().map(operands).collect::<Computed<_>>()?;
        Ok(Ordered { rows, partitions, operands, peers })
    }

    /// The row and its neighbours. Both ends rise with the row.
    pub fn reach(&self, rows: &Ordered, row: usize) -> Range<usize> {
        let (mut start, mut end) = (row, row + 1);
        for (call, operands) in self.calls.iter().zip(&rows.operands) {
            let reach = match &call.kind {
                Kind::Shift(by, _) => {
                    let other = row.saturating_add_signed(*by as isize);
                    other..other + 1
                }
                _ => operands.frames.get(row).cloned().unwrap_or(row..row),
            };
            let (back, ahead) = call.looks();
            start = if back { start.min(reach.start) } else { start };
            end = if ahead { end.max(reach.end) } else { end };
        }
        start..end.min(rows.rows.num_rows())
    }

    /// What is carried over the end of a piece.
    pub fn carry(
        &self,
        rows: &Ordered,
        piece: &Range<usize>,
        carried: &States,
    ) -> Computed<States> {
        let carry = |(at, call): (usize, &Call)| {
            call.carry((rows, &rows.operands[at]), piece, state(carried, at))
        };
        if self.has_setting() {
            self.calls.iter().enumerate().map(carry).collect()
        } else {
            Ok(vec![])
        }
    }

    /// The results of a piece, which has rows. Without a setting, it is all of some partitions.
    pub fn evaluate(
        &self,
        rows: &Ordered,
        piece: &Range<usize>,
        setting: Option<&Setting>,
    ) -> Computed<Vec<ArrayRef>> {
        for call in &self.calls {
            let check =
                |own: Range<usize>| call.limits.check(&rows.rows.slice(own.start, own.len()));
            // Only the limit on text grows with the rows, so that several could pass where one fails.
            match call.returns.is_string() {
                true => rows.cut(piece).try_for_each(check),
                false => check(piece.clone()),
            }
            .map_err(external)?;
        }
        let (carried, totals) = (setting.map(|it| &it.carried), setting.map(|it| &it.totals));
        let part = |(rows, all): (_, &Range<usize>)| Part {
            rows,
            partition: all.clone(),
            carried,
            totals,
        };
        self.evaluate_parts(rows, &rows.cut(piece).zip(&rows.partitions).map(part).collect_vec())
    }

    /// The results of some last rows of each partition, given what is carried over to those.
    pub fn evaluate_ends<'a>(
        &self,
        rows: &Ordered,
        ends: impl Iterator<Item = (Range<usize>, &'a States)>,
    ) -> Computed<Vec<ArrayRef>> {
        let part = |((rows, carried), all): (_, &Range<usize>)| Part {
            rows,
            partition: all.clone(),
            carried: Some(carried),
            totals: None,
        };
        self.evaluate_parts(rows, &ends.zip(&rows.partitions).map(part).collect_vec())
    }

    fn evaluate_parts(&self, rows: &Ordered, parts: &[Part]) -> Computed<Vec<ArrayRef>> {
        let evaluate = |(at, call): (usize, &Call)| {
            Ok(cast(&call.evaluate((rows, at), parts)?, &call.returns)?)
        };
        self.calls.iter().enumerate().map(evaluate).collect()
    }
}

fn state(states: &States, call: usize) -> &[u8] {
    states.get(call).map_or(&[], Vec::as_slice)
}

/// Appends the frames of one partition's rows. `peers` and `keys` are of all partitions.
fn add_frames(
    frames: &mut Vec<Range<usize>>,
    frame: &Arc<WindowFrame>,
    (own, peers): (&Range<usize>, &[Range<usize>]),
    (keys, options): (&[ArrayRef], &[SortOptions]),
) -> Computed<()> {
    let is_running =
        frame.start_bound.is_unbounded() && frame.end_bound == WindowFrameBound::CurrentRow;
    if is_running && frame.units != WindowFrameUnits::Rows {
        let peers = peers[peers.partition_point(|it| it.start < own.start)..].iter();
        for peers in peers.take_while(|it| it.start < own.end) {
            frames.resize(peers.end, own.start..peers.end);
        }
        return Ok(());
    }
    let keys = keys.iter().map(|key| key.slice(own.start, own.len())).collect_vec();
    let (mut finder, mut last) =
        (WindowFrameContext::new(Arc::clone(frame), options.to_vec()), 0..0);
    for row in 0..own.len() {
        last = finder.calculate_range(&keys, &last, own.len(), row)?;
        frames.push(own.start + last.start..own.start + last.end);
    }
    Ok(())
}

impl Ordered {
    /// Each partition's part of a piece.
    fn cut(&self, piece: &Range<usize>) -> impl Iterator<Item = Range<usize>> {
        self.partitions.iter().map(|it| it.start.max(piece.start)..it.end.min(piece.end))
    }

    /// The rows of the partition that has this one.
    pub fn partition_of(&self, row: usize) -> Range<usize> {
        self.partitions[self.partitions.partition_point(|it| it.end <= row)].clone()
    }

    fn peers_of(&self, piece: &Range<usize>) -> &[Range<usize>] {
        let at = |row: usize| self.peers.partition_point(|peers| peers.start < row);
        &self.peers[at(piece.start)..at(piece.end)]
    }
}

impl Part<'_> {
    fn carried(&self, call: usize) -> &[u8] {
        self.carried.map_or(&[], |it| state(it, call))
    }

    fn total(&self, call: usize) -> Option<&[u8]> {
        self.totals.map(|it| state(it, call))
    }
}

impl Operands {
    /// The arguments of those rows that pass the filter.
    fn of(&self, rows: Range<usize>) -> Computed<Vec<ArrayRef>> {
        let slice = |values: &ArrayRef| values.slice(rows.start, rows.len());
        let passing = |values: &ArrayRef| match &self.filter {
            Some(test) => Ok(filter(&slice(values), slice(test).as_boolean())?),
            None => Ok(slice(values)),
        };
        self.args.iter().map(passing).collect()
    }
}

impl Call {
    fn of(call: &WindowFunction, physical: &Arc<dyn WindowExpr>, limits: &Frames) -> Option<Self> {
        // A day before a later time may be earlier, where the clocks change.
        if tidemark_sql::is_measured(&call.params.window_frame) {
            return None;
        }
        let returns = physical.field().ok()?.data_type().clone();
        let kind = Kind::of(call, &**physical, &returns)?;
        let is_framed = matches!(kind, Kind::Pick(_) | Kind::Sliding(_) | Kind::Running(_));
        let frame = is_framed.then(|| Arc::clone(physical.get_window_frame()));
        let (mut args, filter) = (call.params.args.clone(), call.params.filter.as_deref().cloned());
        if !matches!(kind, Kind::Sliding(_) | Kind::Running(_) | Kind::Total(_)) {
            args.truncate(1);
        }
        let rises = frame.iter().flat_map(|it| [&it.start_bound, &it.end_bound]).all(rises);
        let (physical, limits) = (Arc::clone(physical), limits.clone());
        (rises && args.iter().chain(&filter).all(is_plain)).then_some(Self {
            kind,
            args,
            filter,
            frame,
            physical,
            limits,
            returns,
        })
    }

    fn ranks(&self) -> bool {
        matches!(self.kind, Kind::Rank | Kind::DenseRank | Kind::PercentRank | Kind::CumeDist)
    }

    fn has_total(&self) -> bool {
        use Kind::*;
        matches!(self.kind, Last | PercentRank | CumeDist | Ntile(_) | Total(_))
    }

    /// Whether it reads neighbours before its row, and after it. Peers are in the row's own piece.
    fn looks(&self) -> (bool, bool) {
        match (&self.kind, &self.frame) {
            (Kind::Shift(by, _), _) => (*by < 0, *by > 0),
            (_, Some(frame)) => (
                matches!(&frame.start_bound, WindowFrameBound::Preceding(it) if !it.is_null()),
                matches!(frame.end_bound, WindowFrameBound::Following(_)),
            ),
            _ => (false, false),
        }
    }

    fn carry(
        &self,
        (rows, operands): (&Ordered, &Operands),
        piece: &Range<usize>,
        carried: &[u8],
    ) -> Computed<Vec<u8>> {
        // A NULL must not look as if no row had been seen.
        let value = |row| [vec![0], encoded(operands.args[0].slice(row, 1))].concat();
        let counted = |more: usize| {
            let mut bytes = Vec::new();
            codec::put_varint(&mut bytes, count(carried)? + more as i64);
            Ok(bytes)
        };
        match &self.kind {
            _ if piece.is_empty() => Ok(carried.to_vec()),
            Kind::Shift(..) | Kind::Pick(_) | Kind::Sliding(_) => Ok(Vec::new()),
            Kind::First if carried.is_empty() => Ok(value(piece.start)),
            Kind::First => Ok(carried.to_vec()),
            Kind::Last => Ok(value(piece.end - 1)),
            Kind::DenseRank => counted(rows.peers_of(piece).len()),
            Kind::Running(aggregate) | Kind::Total(aggregate) => {
                let mut accumulator = resumed(aggregate, carried)?;
                accumulator.update_batch(&operands.of(piece.clone())?)?;
                Ok(encoded(accumulator.state()?[0].to_array()?))
            }
            _ => counted(piece.len()),
        }
    }

    /// It is the call `at` this place among all.
    fn evaluate(&self, (rows, at): (&Ordered, usize), parts: &[Part]) -> Computed<ArrayRef> {
        let operands = &rows.operands[at];
        // `pick` is given a row and its partition.
        let picked = |default: &ScalarValue,
                      pick: &dyn Fn(usize, &Range<usize>) -> Option<usize>| {
            let picks =
                parts.iter().flat_map(|it| it.rows.clone().map(|row| pick(row, &it.partition)));
            let picks = picks.collect_vec();
            Run::default().add_picks(&operands.args[0], picks.iter().copied(), default)?;
            let picks = picks.into_iter().map(|row| row.map_or((1, 0), |row| (0, row)));
            Ok(interleave(&[&operands.args[0], &default.to_array()?], &picks.collect_vec())?)
        };
        let null = || ScalarValue::try_new_null(operands.args[0].data_type());
        let for_all = |value_of: &dyn Fn(&Part) -> Computed<ScalarValue>| {
            let repeated = |part: &Part| {
                let value = value_of(part)?;
                Run::default().add(&value, part.rows.len())?;
                value.to_array_of_size(part.rows.len())
            };
            let all: Vec<_> = parts.iter().map(repeated).try_collect()?;
            Ok(concat(&all.iter().map(|it| &**it).collect_vec())?)
        };
        let value = |bytes: &[u8]| {
            let value = decoded(operands.args[0].data_type(), bytes.get(1..).unwrap_or_default())?;
            ScalarValue::try_from_array(&value, 0)
        };
        let each = |add: &dyn Fn(&Part, &mut Values) -> Computed<()>| {
            let count = parts.iter().map(|it| it.rows.len()).sum();
            let mut values = Values(Vec::with_capacity(count), Run::default());
            parts.iter().try_for_each(|part| add(part, &mut values))?;
            ScalarValue::iter_to_array(values.0)
        };
        let are_whole = parts.iter().all(|it| it.carried.is_none());
        match (&self.kind, are_whole) {
            (Kind::Shift(by, default), _) => picked(default, &|row, all| {
                row.checked_add_signed(*by as isize).filter(|it| all.contains(it))
            }),
            (Kind::Pick(place), _) => picked(&null()?, &|row, _| {
                let mut frame = operands.frames[row].clone();
                match place {
                    Some(place) => frame.nth(*place),
                    None => frame.next_back(),
                }
            }),
            (Kind::First, true) => picked(&null()?, &|_, all| Some(all.start)),
            (Kind::First, false) => {
                for_all(&|it| value(&self.carry((rows, operands), &it.rows, it.carried(at))?))
            }
            (Kind::Last, true) => picked(&null()?, &|_, all| Some(all.end - 1)),
            (Kind::Last, false) => for_all(&|it| value(it.total(at).unwrap_or_default())),
            (Kind::Total(aggregate), true) => each(&|part, values| {
                let mut accumulator = aggregate.create_accumulator()?;
                accumulator.update_batch(&operands.of(part.rows.clone())?)?;
                values.push(accumulator.evaluate()?, part.rows.len())
            }),
            (Kind::Total(aggregate), false) => {
                for_all(&|it| resumed(aggregate, it.total(at).unwrap_or_default())?.evaluate())
            }
            (Kind::Running(aggregate), _) => each(&|it, values| {
                running(resumed(aggregate, it.carried(at))?, operands, it.rows.clone(), values)
            }),
            (Kind::Sliding(aggregate), _) => {
                each(&|it, values| sliding(aggregate, operands, it.rows.clone(), values))
            }
            _ => self.numbers((rows, at), parts),
        }
    }

    /// The results of a ranking function. It carries a count, and its total is the partition's rows.
    fn numbers(&self, (rows, at): (&Ordered, usize), parts: &[Part]) -> Computed<ArrayRef> {
        // A share is the first over the second.
        let mut numbers = Vec::with_capacity(parts.iter().map(|it| it.rows.len()).sum());
        for own in parts {
            let (part, earlier) = (own.rows.clone(), count(own.carried(at))?);
            let all = own.total(at).map_or(Ok(part.len() as i64), count)?;
            let place = |row: usize| earlier + (row - part.start) as i64;
            let peers = rows.peers_of(&part).iter().zip(1..);
            let peers = peers.flat_map(|each| std::iter::repeat_n(each, each.0.len()));
            match self.kind {
                Kind::Rank => numbers.extend(peers.map(|(it, _)| (place(it.start) + 1, 1))),
                Kind::DenseRank => numbers.extend(peers.map(|(_, number)| (earlier + number, 1))),
                Kind::PercentRank => {
                    numbers.extend(peers.map(|(it, _)| (place(it.start), all - 1)))
                }
                Kind::CumeDist => numbers.extend(peers.map(|(it, _)| (place(it.end), all))),
                Kind::Ntile(tiles) => {
                    // The first tiles have one row more. A total that is not yet current may be too small.
                    let (size, larger) = (all / tiles, all % tiles);
                    let tile = |place: i64| match place - larger * (size + 1) {
                        ..0 => place / (size + 1) + 1,
                        rest => larger + rest / size.max(1) + 1,
                    };
                    numbers.extend(part.clone().map(|row| (tile(place(row)), 1)))
                }
                _ => numbers.extend(part.clone().map(|row| (place(row) + 1, 1))),
            }
        }
        let numbers = numbers.into_iter();
        Ok(match self.kind {
            Kind::PercentRank | Kind::CumeDist => Arc::new(Float64Array::from_iter_values(
                numbers.map(|(part, of)| part as f64 / of.max(1) as f64),
            )),
            _ => Arc::new(Int64Array::from_iter_values(numbers.map(|it| it.0))),
        })
    }
}

impl Kind {
    fn of(call: &WindowFunction, physical: &dyn WindowExpr, returns: &DataType) -> Option<Self> {
        use WindowFrameBound::Preceding;
        let (frame, args) = (&call.params.window_frame, &call.params.args);
        let unbounded = (frame.start_bound.is_unbounded(), frame.end_bound.is_unbounded());
        let number = |at: usize| match args.get(at).map(Expr::as_literal) {
            None => Some(1),
            Some(Some(&ScalarValue::Int64(number))) => number,
            Some(_) => None,
        };
        let any = physical.as_any();
        let aggregate = (any.downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr))
            .or_else(|| any.downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr));
        let has_own_row = !matches!(frame.end_bound, Preceding(_));
        if let Some(aggregate) = aggregate.cloned() {
            let takes_all_earlier =
                has_own_row || frame.end_bound == Preceding(ScalarValue::UInt64(Some(1)));
            return match unbounded {
                (false, false) if call.fun.name() != "string_agg" => Some(Self::Sliding(aggregate)),
                _ if !can_resume(&aggregate) => None,
                (true, false) if takes_all_earlier => Some(Self::Running(aggregate)),
                (true, true) => Some(Self::Total(aggregate)),
                _ => None,
            };
        }
        Some(match (call.fun.name(), unbounded) {
            (name @ ("lag" | "lead"), _) => {
                let default = args.get(2).map_or(Some(&ScalarValue::Null), Expr::as_literal)?;
                let by = if name == "lag" { -number(1)? } else { number(1)? };
                Self::Shift(by, default.cast_to(returns).ok()?)
            }
            ("first_value", (false, false)) => Self::Pick(Some(0)),
            ("nth_value", (false, false)) => Self::Pick(Some((number(1)? - 1).try_into().ok()?)),
            ("last_value", (is_from_start, false)) if !is_from_start || has_own_row => {
                Self::Pick(None)
            }
            ("first_value", (true, _)) if has_own_row => Self::First,
            ("last_value", (true, true)) => Self::Last,
            ("row_number", _) => Self::RowNumber,
            ("rank", _) => Self::Rank,
            ("dense_rank", _) => Self::DenseRank,
            ("percent_rank", _) => Self::PercentRank,
            ("cume_dist", _) => Self::CumeDist,
            ("ntile", _) => Self::Ntile(number(0).filter(|&tiles| tiles > 0)?),
            _ => return None,
        })
    }
}

/// Whether a later row's bound is never before an earlier one's. A month before the 31st at one
/// o'clock may be earlier than a month before the 30th at two.
fn rises(bound: &WindowFrameBound) -> bool {
    match bound {
        WindowFrameBound::CurrentRow => true,
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => match offset {
            ScalarValue::IntervalMonthDayNano(Some(offset)) => offset.months == 0,
            ScalarValue::Float64(Some(offset)) => offset.is_finite(),
            ScalarValue::Float32(Some(offset)) => offset.is_finite(),
            _ => true,
        },
    }
}

/// Whether an aggregate has a small state, and its result does not depend on where it was resumed.
/// DataFusion's state for these is the result so far.
fn can_resume(aggregate: &AggregateFunctionExpr) -> bool {
    let is_exact = match aggregate.fun().name() {
        "count" | "min" | "max" | "bool_and" | "bool_or" | "bit_and" | "bit_or" => true,
        "sum" => !aggregate.field().data_type().is_floating(),
        _ => Phase::of(aggregate.fun()).is_some(),
    };
    is_exact && state_type(aggregate).is_ok_and(|it| codec::check_type(&it).is_ok())
}

fn state_type(aggregate: &AggregateFunctionExpr) -> Computed<DataType> {
    match &aggregate.state_fields()?[..] {
        [field] => Ok(field.data_type().clone()),
        _ => datafusion::common::internal_err!("{} has several states", aggregate.name()),
    }
}

fn resumed(aggregate: &AggregateFunctionExpr, state: &[u8]) -> Computed<Box<dyn Accumulator>> {
    let mut accumulator = aggregate.create_accumulator()?;
    if !state.is_empty() {
        accumulator.merge_batch(&[decoded(&state_type(aggregate)?, state)?])?;
    }
    Ok(accumulator)
}

/// An aggregate's results so far, and the tally of the text that they repeat.
struct Values(Vec<ScalarValue>, Run);

impl Values {
    fn push(&mut self, value: ScalarValue, rows: usize) -> Computed<()> {
        self.1.add(&value, rows)?;
        self.0.extend(std::iter::repeat_n(value, rows));
        Ok(())
    }
}

fn running(
    mut accumulator: Box<dyn Accumulator>,
    operands: &Operands,
    piece: Range<usize>,
    values: &mut Values,
) -> Computed<()> {
    let mut end = piece.start;
    for frame in &operands.frames[piece] {
        if frame.end > end {
            accumulator.update_batch(&operands.of(end..frame.end)?)?;
            end = frame.end;
        }
        values.push(accumulator.evaluate()?, 1)?;
    }
    Ok(())
}

fn sliding(
    aggregate: &AggregateFunctionExpr,
    operands: &Operands,
    piece: Range<usize>,
    values: &mut Values,
) -> Computed<()> {
    let mut accumulator = aggregate.create_sliding_accumulator()?;
    let first = operands.frames[piece.start].start;
    let mut held = first..first;
    for frame in &operands.frames[piece] {
        if frame.is_empty() {
            values.0.push(aggregate.default_value(aggregate.field().data_type())?);
            continue;
        }
        if frame.end > held.end {
            accumulator.update_batch(&operands.of(held.end..frame.end)?)?;
        }
        if frame.start > held.start {
            accumulator.retract_batch(&operands.of(held.start..frame.start)?)?;
        }
        held = frame.clone();
        values.push(accumulator.evaluate()?, 1)?;
    }
    Ok(())
}

fn count(mut state: &[u8]) -> Computed<i64> {
    if state.is_empty() { Ok(0) } else { codec::take_varint(&mut state).map_err(external) }
}

/// One value. A NULL may give no bytes.
fn encoded(value: ArrayRef) -> Vec<u8> {
    match value.as_binary_opt::<i32>() {
        // Totals may hold any byte, which a column's values may not.
        Some(bytes) => bytes.iter().flatten().flat_map(|it| [&[0], it].concat()).collect(),
        None => codec::encode_values(&[value], 1).get(0).to_vec(),
    }
}

fn decoded(data_type: &DataType, bytes: &[u8]) -> Computed<ArrayRef> {
    match (data_type, bytes) {
        (_, []) => Ok(new_null_array(data_type, 1)),
        (DataType::Binary, [_, value @ ..]) => Ok(Arc::new(BinaryArray::from(vec![value]))),
        _ => {
            let row = codec::decode_values(std::slice::from_ref(data_type), &mut [bytes]);
            Ok(row.map_err(external)?.remove(0))
        }
    }
}
