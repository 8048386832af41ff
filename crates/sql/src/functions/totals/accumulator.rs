//! The accumulator of any kind of totals, for one group or for many.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, BooleanArray, Float64Array,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::Float64Type;
use datafusion::common::ScalarValue;
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_base::{Result, codec};

use super::{Phase, Statistic};
use crate::external;
use crate::number::NumericSum;

/// The memory that groups hold apart is judged from this many of them.
const SAMPLED_GROUPS: usize = 64;
/// The totals of so many frames are finished together.
const FRAMES_AT_ONCE: usize = 512;

/// What one group keeps.
pub(super) trait Totals:
    Clone + Debug + Default + Send + Sync + Serialize + DeserializeOwned + 'static
{
    /// Adds each `(row, group)` `weight` times. None of those rows has a NULL.
    fn add_rows(
        groups: &mut [Self],
        args: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
        weight: i64,
    ) -> Result<()>;

    /// Adds neighbouring rows to one group.
    fn add_run(&mut self, args: &[ArrayRef], rows: Range<usize>, weight: i64) -> Result<()> {
        Self::add_rows(std::slice::from_mut(self), args, rows.map(|row| (row, 0)), weight)
    }

    fn merge(&mut self, other: &Self, weight: i64);

    /// Appends the form in which it goes from one phase to the next. Views' windows store it too.
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(codec::to_vec(self));
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        codec::from_slice(bytes)
    }

    fn finish(groups: &[Self], statistic: Statistic) -> Result<ArrayRef>;

    fn heap_bytes(&self) -> usize;
}

/// The accumulator of an exact aggregate, with what is quicker than DataFusion's own calls.
pub trait Accumulate: Accumulator + GroupsAccumulator {
    /// Adds each range of values, of which none is NULL, to its group among so many.
    fn add_runs(
        &mut self,
        args: &[ArrayRef],
        runs: &mut dyn Iterator<Item = (Range<usize>, usize)>,
        groups: usize,
    ) -> Result<()>;

    /// The result for each of some ranges of values, whose ends never go back.
    fn over_frames(
        &self,
        args: &[ArrayRef],
        frames: &mut dyn Iterator<Item = Range<usize>>,
    ) -> Result<ArrayRef>;
}

impl<T: Totals> Accumulate for Groups<T> {
    fn add_runs(
        &mut self,
        args: &[ArrayRef],
        runs: &mut dyn Iterator<Item = (Range<usize>, usize)>,
        groups: usize,
    ) -> Result<()> {
        self.groups.resize_with(groups, T::default);
        for (rows, group) in runs {
            self.groups[group].add_run(args, rows, 1)?;
        }
        Ok(())
    }

    fn over_frames(
        &self,
        args: &[ArrayRef],
        frames: &mut dyn Iterator<Item = Range<usize>>,
    ) -> Result<ArrayRef> {
        let wanted =
            args.iter().fold(None, |all, arg| NullBuffer::union(all.as_ref(), arg.nulls()));
        let add = |totals: &mut T, rows: Range<usize>, weight| {
            let rows = rows.filter(|&row| wanted.as_ref().is_none_or(|it| it.is_valid(row)));
            T::add_rows(std::slice::from_mut(totals), args, rows.map(|row| (row, 0)), weight)
        };
        let (mut totals, mut last, mut results) = (T::default(), 0..0, Vec::new());
        let mut each = Vec::with_capacity(FRAMES_AT_ONCE);
        loop {
            for frame in (&mut *frames).take(FRAMES_AT_ONCE) {
                if frame.start >= last.end {
                    (totals, last) = (T::default(), frame.start..frame.start);
                }
                add(&mut totals, last.end..frame.end, 1)?;
                if last.start < frame.start {
                    add(&mut totals, last.start..frame.start, -1)?;
                }
                each.push(totals.clone());
                last = frame;
            }
            results.push(self.results(&each).map_err(crate::error)?);
            if each.drain(..).len() < FRAMES_AT_ONCE {
                let results = Vec::from_iter(results.iter().map(AsRef::as_ref));
                return arrow::compute::concat(&results).map_err(tidemark_base::Error::internal);
            }
        }
    }
}

#[derive(Debug)]
pub(super) struct Groups<T> {
    phase: Phase,
    groups: Vec<T>,
}

impl<T: Totals> Groups<T> {
    pub fn new(phase: Phase) -> Self {
        Self { phase, groups: Vec::new() }
    }

    /// Adds the rows that pass the filter and have no NULL, to their groups or else to the first.
    fn add(
        &mut self,
        args: &[ArrayRef],
        are_totals: bool,
        groups: Option<(&[usize], usize)>,
        filter: Option<&BooleanArray>,
        weight: i64,
    ) -> Result<()> {
        self.groups.resize_with(groups.map_or(1, |(_, count)| count), T::default);
        let passed = filter.map(|filter| NullBuffer::new(filter.values().clone()));
        let nulls = args.iter().map(|arg| arg.nulls()).chain(filter.map(Array::nulls));
        let wanted = nulls.fold(passed, |all, one| NullBuffer::union(all.as_ref(), one));
        let wanted = wanted.filter(|wanted| wanted.null_count() > 0);
        let with_group = |row: usize| (row, groups.map_or(0, |(groups, _)| groups[row]));
        match (wanted, groups) {
            (wanted, _) if are_totals => {
                let totals = args[0].as_binary::<i32>();
                let is_wanted = |row: &usize| wanted.as_ref().is_none_or(|it| it.is_valid(*row));
                for (row, group) in (0..totals.len()).filter(is_wanted).map(with_group) {
                    self.groups[group].merge(&T::decode(totals.value(row))?, weight);
                }
                Ok(())
            }
            (Some(wanted), _) => {
                T::add_rows(&mut self.groups, args, wanted.valid_indices().map(with_group), weight)
            }
            (None, Some((groups, _))) => {
                T::add_rows(&mut self.groups, args, groups.iter().copied().enumerate(), weight)
            }
            (None, None) => self.groups[0].add_run(args, 0..args[0].len(), weight),
        }
    }

    fn results(&self, groups: &[T]) -> DataFusionResult<ArrayRef> {
        match self.phase.gives_totals {
            true => Ok(encoded(groups)),
            false => T::finish(groups, self.phase.statistic).map_err(external),
        }
    }

    fn size_bytes(&self) -> usize {
        let step = self.groups.len().div_ceil(SAMPLED_GROUPS).max(1);
        let sampled: usize = self.groups.iter().step_by(step).map(T::heap_bytes).sum();
        size_of::<Self>() + self.groups.capacity() * size_of::<T>() + sampled * step
    }
}

fn encoded<T: Totals>(groups: &[T]) -> ArrayRef {
    let (mut column, mut bytes) = (BinaryBuilder::with_capacity(groups.len(), 0), Vec::new());
    for group in groups {
        bytes.clear();
        group.encode(&mut bytes);
        column.append_value(&bytes);
    }
    Arc::new(column.finish())
}

impl<T: Totals> GroupsAccumulator for Groups<T> {
    fn update_batch(
        &mut self,
        args: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> DataFusionResult<()> {
        self.add(args, self.phase.takes_totals, Some((groups, count)), filter, 1).map_err(external)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        count: usize,
    ) -> DataFusionResult<()> {
        self.add(states, true, Some((groups, count)), None, 1).map_err(external)
    }

    fn convert_to_state(
        &self,
        args: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> DataFusionResult<Vec<ArrayRef>> {
        let (mut each, rows) = (Self::new(self.phase), Vec::from_iter(0..args[0].len()));
        GroupsAccumulator::update_batch(&mut each, args, &rows, filter, rows.len())?;
        Ok(vec![encoded(&each.groups)])
    }

    fn state(&mut self, emit_to: EmitTo) -> DataFusionResult<Vec<ArrayRef>> {
        Ok(vec![encoded(&emit_to.take_needed(&mut self.groups))])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> DataFusionResult<ArrayRef> {
        let groups = emit_to.take_needed(&mut self.groups);
        self.results(&groups)
    }

    fn size(&self) -> usize {
        self.size_bytes()
    }
}

impl<T: Totals> Accumulator for Groups<T> {
    fn update_batch(&mut self, args: &[ArrayRef]) -> DataFusionResult<()> {
        self.add(args, self.phase.takes_totals, None, None, 1).map_err(external)
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> DataFusionResult<()> {
        self.add(args, self.phase.takes_totals, None, None, -1).map_err(external)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> DataFusionResult<()> {
        self.add(states, true, None, None, 1).map_err(external)
    }

    fn state(&mut self) -> DataFusionResult<Vec<ScalarValue>> {
        self.groups.resize_with(1, T::default);
        Ok(vec![ScalarValue::try_from_array(&encoded(&self.groups), 0)?])
    }

    fn evaluate(&mut self) -> DataFusionResult<ScalarValue> {
        self.groups.resize_with(1, T::default);
        ScalarValue::try_from_array(&self.results(&self.groups)?, 0)
    }

    fn size(&self) -> usize {
        self.size_bytes()
    }
}

impl Totals for NumericSum {
    fn add_rows(
        groups: &mut [Self],
        args: &[ArrayRef],
        mut rows: impl Iterator<Item = (usize, usize)>,
        weight: i64,
    ) -> Result<()> {
        let values = args[0].as_binary::<i32>();
        rows.try_for_each(|(row, group)| groups[group].add(values.value(row), weight))
    }

    fn merge(&mut self, other: &Self, weight: i64) {
        self.merge(other, weight);
    }

    fn finish(groups: &[Self], _: Statistic) -> Result<ArrayRef> {
        Ok(Arc::new(groups.iter().map(Self::total).collect::<Result<BinaryArray>>()?))
    }

    fn heap_bytes(&self) -> usize {
        self.heap_bytes()
    }
}

/// The distinct rows of arguments, each as the bytes of its numeric or of its doubles. No window
/// has DISTINCT, so rows never leave.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Distinct<T>(BTreeSet<Vec<u8>>, PhantomData<T>);

impl<T: Totals> Totals for Distinct<T> {
    fn add_rows(
        groups: &mut [Self],
        args: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
        _: i64,
    ) -> Result<()> {
        for (row, group) in rows {
            let double =
                |arg: &ArrayRef| arg.as_primitive::<Float64Type>().value(row).to_le_bytes();
            groups[group].0.insert(match args[0].as_binary_opt::<i32>() {
                Some(numerics) => numerics.value(row).to_vec(),
                None => args.iter().flat_map(double).collect(),
            });
        }
        Ok(())
    }

    fn merge(&mut self, other: &Self, _: i64) {
        self.0.extend(other.0.iter().cloned());
    }

    fn finish(groups: &[Self], statistic: Statistic) -> Result<ArrayRef> {
        let mut totals = vec![T::default(); groups.len()];
        for (Self(rows, _), totals) in groups.iter().zip(&mut totals) {
            let Some(first) = rows.first() else { continue };
            let doubles = |index: usize| {
                let values = rows.iter().map(|row| f64::from_le_bytes(row.as_chunks().0[index]));
                Arc::new(Float64Array::from_iter_values(values)) as ArrayRef
            };
            let args: Vec<ArrayRef> = match statistic {
                Statistic::NumericSum => vec![Arc::new(BinaryArray::from_iter_values(rows))],
                _ => (0..first.len() / size_of::<f64>()).map(doubles).collect(),
            };
            totals.add_run(&args, 0..rows.len(), 1)?;
        }
        T::finish(&totals, statistic)
    }

    fn heap_bytes(&self) -> usize {
        self.0.len() * (2 * size_of::<Vec<u8>>() + self.0.first().map_or(0, Vec::len))
    }
}
