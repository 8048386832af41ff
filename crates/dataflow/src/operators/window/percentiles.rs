//! `percentile_cont` and `percentile_disc` of large groups, at the cost of the rows that change.
//!
//! Each call splits a group's values at a *pivot*, which is the value at its place. Those below it are
//! stored descending, and the others ascending, so both neighbours of the pivot are one seek away. A
//! changed row shifts the place by at most one, and so moves at most one value to the other side.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch, new_null_array,
};
use arrow::compute::{SortOptions, concat};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use tidemark_base::{Error, Result};
use tidemark_sql::batch::batch_of;
use tidemark_state::{KeyRange, Next};

use super::{ROWS, Windower, is_plain, values_of};
use crate::{Arrangement, Batch, ByteRows, Context, Edits, add_weights, codec, position_of};

/// `group -> for each call, its split`
const SPLITS: u8 = 1;
/// `group | call | side | value -> how often`. The bits of a value below the pivot are inverted.
const VALUES: u8 = 2;

#[derive(Debug)]
pub(super) struct Percentiles(Vec<Percentile>);

#[derive(Debug)]
struct Percentile {
    column: usize,
    data_type: DataType,
    filter: Option<Expr>,
    fraction: f64,
    /// How `percentile_disc` orders its values. Absent for `percentile_cont`.
    discrete: Option<SortOptions>,
}

/// One call's values in one group.
#[derive(Clone, Default)]
struct Split {
    count: i64,
    below: i64,
    pivot: Vec<u8>,
    /// The value at the place after the pivot's, as it was when that was found.
    next: Vec<u8>,
}

impl Percentiles {
    pub fn of(calls: &[Expr], types: &[DataType]) -> Option<Self> {
        let calls = calls.iter().map(|call| Percentile::of(call, types));
        calls.collect::<Option<_>>().map(Self)
    }

    pub fn run(
        &self,
        window: &Windower,
        context: &mut Context,
        input: &Batch,
    ) -> Result<Vec<Batch>> {
        let groups = window.rows.groups_of(input);
        let mut stored: Vec<_> = groups.iter().map(|_| None).collect();
        let keys = groups.iter().map(|group| &group.start[..]).collect_vec();
        let decode = |mut value: &[u8]| self.0.iter().map(|_| Split::decode(&mut value)).collect();
        context
            .arrangement(SPLITS)
            .get_many(&keys, |at, value| stored[at] = Some(decode(value)))?;
        let (mut small, mut large, mut splits) = (Vec::new(), Vec::new(), Vec::new());
        for (group, stored) in groups.into_iter().zip(stored) {
            match Option::<Result<Vec<_>>>::transpose(stored)? {
                Some(stored) => {
                    large.push(group);
                    splits.push(stored);
                }
                None => small.push(group),
            }
        }
        let least = 2 * context.meter.allowance().limits.window_block_rows;
        let mut grown = Vec::new();
        let mut output =
            window.recompute(context, (&small, &window.rows.changes(input)), |group, rows| {
                grown.extend((rows.num_rows() > least).then(|| (group.clone(), rows)));
            })?;
        if context.meter.has_stopped() {
            return Ok(output);
        }
        if !large.is_empty() {
            let keys = codec::encode_keys(&input.select(&window.partition), input.len());
            let group_of = |key| large.binary_search_by(|group| group.start[..].cmp(key)).ok();
            let own = (0..).zip(keys.iter()).filter_map(|(row, key)| Some((row, group_of(key)?)));
            let (rows, owners): (Vec<u32>, Vec<_>) = own.unzip();
            let changes = input.take(&rows);
            output.push(self.results(window, context, &large, &splits)?.negated());
            window.rows.update(&mut context.arrangement(ROWS), &changes)?;
            self.add(window, context, (&large, &mut splits), (&changes, &owners))?;
            output.push(self.results(window, context, &large, &splits)?);
        }
        if !grown.is_empty() {
            let sizes = grown.iter().map(|(_, rows)| rows.num_rows()).enumerate();
            let owners = sizes.flat_map(|(at, rows)| std::iter::repeat_n(at, rows)).collect_vec();
            let rows = grown.iter().map(|(_, rows)| Batch::inserting(rows)).collect();
            let rows = Batch::concat(window.rows.types(), rows);
            let groups = grown.into_iter().map(|(group, _)| group).collect_vec();
            let mut splits = vec![vec![Split::default(); self.0.len()]; groups.len()];
            self.add(window, context, (&groups, &mut splits), (&rows, &owners))?;
        }
        Ok(vec![Batch::concat(&window.types, output).consolidated()])
    }

    /// Each group's first row, with its percentiles. Forgets the groups that have none.
    fn results(
        &self,
        window: &Windower,
        context: &mut Context,
        groups: &[KeyRange],
        splits: &[Vec<Split>],
    ) -> Result<Batch> {
        let (firsts, owners) = window.rows.scan(&context.arrangement(ROWS), groups, Some(1))?;
        let (mut columns, mut edits) = (firsts.columns, Edits::default());
        let is_gone = |at: &u32| owners.binary_search(at).is_err();
        (0..groups.len() as u32)
            .filter(is_gone)
            .for_each(|at| edits.delete(&groups[at as usize].start));
        context.arrangement(SPLITS).write(edits);
        for (at, call) in self.0.iter().enumerate() {
            let results = owners.iter().map(|&group| call.result(&splits[group as usize][at]));
            let none = Ok(new_null_array(&call.data_type, 0));
            let results: Vec<_> = results.chain([none]).try_collect()?;
            columns.push(
                concat(&results.iter().map(|it| &**it).collect_vec()).map_err(Error::internal)?,
            );
        }
        Ok(Batch::new(columns, vec![1; owners.len()]))
    }

    /// Adds the values of rows to the groups that are their `owners`, and finds the new pivots.
    fn add(
        &self,
        window: &Windower,
        context: &mut Context,
        (groups, splits): (&[KeyRange], &mut [Vec<Split>]),
        (changes, owners): (&Batch, &[usize]),
    ) -> Result<()> {
        let rows = batch_of(&window.schema, changes.columns.clone(), changes.len())?;
        let (mut keys, mut weights) = (ByteRows::default(), Vec::new());
        for (at, call) in self.0.iter().enumerate() {
            let values = call.encode(rows.column(call.column));
            for row in call.wanted(&rows)? {
                let (group, value, weight) = (owners[row], values.get(row), changes.weights[row]);
                let split = &mut splits[group][at];
                let is_below = value < &split.pivot[..];
                keys.push(&key_of(&prefix_of(&groups[group], at), is_below, value));
                weights.push(weight);
                split.count += weight;
                split.below += if is_below { weight } else { 0 };
            }
        }
        let mut stored = context.arrangement(VALUES);
        add_weights(&mut stored, &keys, &weights)?;
        let (mut moves, mut edits) = (Edits::default(), Edits::default());
        for (group, splits) in groups.iter().zip(splits) {
            for (at, (call, split)) in self.0.iter().zip(&mut *splits).enumerate() {
                split.seek(&stored, &prefix_of(group, at), call.place(split.count), &mut moves)?;
            }
            edits.put_with(&group.start, |to| splits.iter().for_each(|it| it.encode(to)));
        }
        stored.write(moves);
        context.arrangement(SPLITS).write(edits);
        Ok(())
    }
}

fn prefix_of(group: &KeyRange, call: usize) -> Vec<u8> {
    let mut prefix = group.start.clone();
    codec::put_varint(&mut prefix, call as i64);
    prefix
}

fn key_of(prefix: &[u8], is_below: bool, value: &[u8]) -> Vec<u8> {
    let side = [u8::from(is_below)].into_iter();
    prefix.iter().copied().chain(side).chain(flipped(is_below, value)).collect()
}

fn flipped(is_below: bool, value: &[u8]) -> impl Iterator<Item = u8> {
    value.iter().map(move |&byte| if is_below { !byte } else { byte })
}

/// Turns a float's bits into a number that sorts as `total_cmp` does, and back.
fn total_order(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

impl Percentile {
    fn of(call: &Expr, types: &[DataType]) -> Option<Self> {
        let Expr::AggregateFunction(call) = call else { return None };
        let (value, rest) = call.params.args.split_first()?;
        let (column, filter) = (position_of(value)?, call.params.filter.as_deref().cloned());
        let data_type = types[column].clone();
        let constants: Vec<_> = rest.iter().map(Expr::as_literal).collect::<Option<_>>()?;
        let (fraction, discrete) = match (call.func.name(), &constants[..]) {
            (_, [ScalarValue::Float64(fraction)])
                if call.func == tidemark_sql::percentile_cont()
                    && data_type == DataType::Float64 =>
            {
                ((*fraction)?, None)
            }
            // Its floats are canonical, so their keys give them back.
            (
                "percentile_disc",
                [ScalarValue::Boolean(descending), ScalarValue::Float64(fraction)],
            ) if data_type.is_floating() || codec::key_is_lossless(&data_type) => {
                ((*fraction)?, Some(SortOptions { descending: (*descending)?, nulls_first: false }))
            }
            _ => return None,
        };
        let is_usual = !call.params.distinct && filter.iter().all(is_plain);
        (is_usual && (0.0..=1.0).contains(&fraction)).then_some(Self {
            column,
            data_type,
            filter,
            fraction,
            discrete,
        })
    }

    /// The rows that have a value and pass the filter.
    fn wanted(&self, rows: &RecordBatch) -> Result<Vec<usize>> {
        let tests = self.filter.as_ref().map(|filter| values_of(filter, rows));
        let tests = tests.transpose().map_err(tidemark_sql::error)?;
        let (tests, nulls) =
            (tests.as_ref().map(|it| it.as_boolean()), rows.column(self.column).logical_nulls());
        let is_wanted = |&row: &usize| {
            nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))
                && tests.is_none_or(|tests| tests.is_valid(row) && tests.value(row))
        };
        Ok((0..rows.num_rows()).filter(is_wanted).collect())
    }

    fn encode(&self, values: &ArrayRef) -> ByteRows {
        if let Some(order) = self.discrete {
            return codec::encode_ordered(&[Arc::clone(values)], &[order], values.len());
        }
        let floats = values.as_primitive::<Float64Type>().values().iter();
        let numbers =
            Int64Array::from_iter_values(floats.map(|it| total_order(it.to_bits() as i64)));
        codec::encode_keys(&[Arc::new(numbers)], values.len())
    }

    /// The place of its pivot among so many values.
    fn place(&self, count: i64) -> i64 {
        match self.discrete {
            Some(_) => (self.fraction * count as f64).ceil() as i64 - 1,
            None => (self.fraction * (count - 1) as f64) as i64,
        }
        .max(0)
    }

    fn result(&self, split: &Split) -> Result<ArrayRef> {
        if split.count == 0 {
            return Ok(new_null_array(&self.data_type, 1));
        }
        if let Some(order) = self.discrete {
            let types = std::slice::from_ref(&self.data_type);
            return Ok(codec::decode_ordered(types, &[order], &mut [&split.pivot])?.remove(0));
        }
        let float = |key: &[u8]| {
            let number = &codec::decode_keys(&[DataType::Int64], &mut [key])?[0];
            Ok(f64::from_bits(total_order(number.as_primitive::<Int64Type>().value(0)) as u64))
        };
        let next = (!split.next.is_empty()).then(|| float(&split.next)).transpose();
        let place = self.fraction * (split.count - 1) as f64;
        let result =
            tidemark_sql::interpolate(float(&split.pivot)?, next.map_err(|it: Error| it)?, place);
        Ok(Arc::new(Float64Array::from(vec![result])))
    }
}

impl Split {
    fn encode(&self, value: &mut Vec<u8>) {
        [self.count, self.below].into_iter().for_each(|it| codec::put_varint(value, it));
        [&self.pivot, &self.next].into_iter().for_each(|it| codec::put_bytes(value, it));
    }

    fn decode(value: &mut &[u8]) -> Result<Self> {
        let (count, below) = (codec::take_varint(value)?, codec::take_varint(value)?);
        let (pivot, next) =
            (codec::take_bytes(value)?.to_vec(), codec::take_bytes(value)?.to_vec());
        Ok(Self { count, below, pivot, next })
    }

    /// Makes the value at a place the pivot.
    fn seek(
        &mut self,
        stored: &Arrangement,
        prefix: &[u8],
        place: i64,
        moves: &mut Edits,
    ) -> Result<()> {
        let mut cross = |was_below: bool, value: &[u8], copies: i64| {
            moves.delete(&key_of(prefix, was_below, value));
            moves.put_with(&key_of(prefix, !was_below, value), |it| codec::put_varint(it, copies));
        };
        // The values at the place and after it, with their copies.
        let (mut found, mut below) = (Vec::new(), self.below);
        if below > place {
            self.scan(stored, prefix, true, |value, copies| {
                cross(true, &value, copies);
                below -= copies;
                found.insert(0, (value, copies));
                found.truncate(2);
                below > place
            })?;
        }
        if found.len() < 2 {
            self.scan(stored, prefix, false, |value, copies| {
                if found.is_empty() && below + copies <= place {
                    cross(false, &value, copies);
                    below += copies;
                } else {
                    found.push((value, copies));
                }
                found.len() < 2
            })?;
        }
        let mut found = found.into_iter();
        let (pivot, copies) = found.next().unwrap_or_default();
        let next = if place + 1 < below + copies {
            Some(pivot.clone())
        } else {
            found.next().map(|it| it.0)
        };
        *self = Self { count: self.count, below, pivot, next: next.unwrap_or_default() };
        Ok(())
    }

    /// Visits the values of one side from the pivot outwards, while `visit` says so.
    fn scan(
        &self,
        stored: &Arrangement,
        prefix: &[u8],
        is_below: bool,
        mut visit: impl FnMut(Vec<u8>, i64) -> bool,
    ) -> Result<()> {
        let (side, mut outcome) = (key_of(prefix, is_below, &[]), Ok(false));
        let range =
            KeyRange { start: key_of(prefix, is_below, &self.pivot), ..KeyRange::prefix(&side) };
        stored.scan(&[range], |_, key, mut copies| {
            let value = flipped(is_below, &key[side.len()..]).collect();
            outcome = codec::take_varint(&mut copies).map(|copies| visit(value, copies));
            if outcome == Ok(true) { Next::Continue } else { Next::Stop }
        })?;
        outcome.map(drop)
    }
}
