//! Exact sums that take one vector addition a row.
//!
//! A term is cut into two [lanes](super::exact::lanes), at a [`Scale`] that follows the values.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, IntervalMonthDayNano};
use multiversion::multiversion;

pub(super) use super::exact::lanes::Lanes;
use super::exact::lanes::{LANE_BITS, MAX_SHIFT};
use super::exact::{self, FRACTION_BITS, NEGATIVE_ZERO_BITS, Wide, power_of_two};
use super::layout::{Slot, Term};
use super::states::States;
use crate::row::codec::natives;

/// Lanes cannot overflow while the magnitudes of their rows' weights add up to no more.
pub(super) const MAX_LOAD: u64 = 1 << (62 - LANE_BITS);
const SHIFT_STEP: u32 = 4;
/// The scale rises once more than one in this many of a batch's values is too large for it.
const RARE: usize = 128;
const SAMPLE_VALUES: usize = 64;

/// The low lane counts `1 << self.0` of a sum's fixed units.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Scale(u32);

impl Scale {
    /// One that suits nearly all of the first few values. Raising a scale costs a slow pass.
    fn guess(values: impl Iterator<Item = f64>) -> Self {
        let sample =
            values.take(SAMPLE_VALUES).map(f64::abs).filter(|it| *it < Self(MAX_SHIFT).limit());
        let rank = |[first, second]: [f64; 2], it: f64| [first.max(it), second.max(first.min(it))];
        Self::holding(sample.fold([0.0; 2], rank)[1])
    }

    fn holding(magnitude: f64) -> Self {
        let mut all = (0..=MAX_SHIFT).step_by(SHIFT_STEP as usize).map(Self);
        all.find(|scale| magnitude < scale.limit()).expect("the largest holds it")
    }

    fn unit_exponent(self) -> i32 {
        self.0 as i32 - FRACTION_BITS
    }

    /// The least magnitude that is too large.
    fn limit(self) -> f64 {
        power_of_two(self.unit_exponent() + 2 * LANE_BITS as i32)
    }

    /// Cuts a double, and gives zero beside the lanes if they hold it exactly.
    #[inline]
    fn cutter(self) -> impl Fn(f64) -> (Lanes, u64) {
        exact::lanes::cutter(self.0)
    }

    /// Adds lanes to a group's sum.
    #[inline]
    pub fn add(self, [high, low]: Lanes, states: &mut States, group: usize, index: usize) {
        let total = (i128::from(high) << LANE_BITS) + i128::from(low);
        match total << self.0 {
            fixed if fixed >> self.0 == total => states.add_fixed(group, index, fixed, 1),
            _ => states.add_fixed(group, index, total, 1 << self.0),
        }
    }
}

/// A term that lanes cannot hold.
#[derive(Clone, Copy)]
pub(super) enum Outlier {
    Fixed(i128),
    Wide(f64),
}

impl Outlier {
    pub fn add(self, states: &mut States, group: usize, index: usize, weight: i64) {
        match self {
            Self::Fixed(units) => states.add_fixed(group, index, units, weight),
            Self::Wide(value) => {
                states.add_wide(group, Slot::Sum(index), Wide::of_float(value), weight)
            }
        }
    }
}

/// One term of each row. The lanes of outliers are zero.
#[derive(Default)]
pub(super) struct Terms {
    pub scale: Scale,
    pub lanes: Vec<Lanes>,
    pub outliers: Vec<(usize, Outlier)>,
}

impl Terms {
    /// `last` is the same term of the last batch. Floats keep its scale or raise it, and take over
    /// its memory, which saves clearing as much again.
    pub fn new(values: &ArrayRef, term: Term, last: Self) -> Self {
        let widen = |to| cast(values, to).expect("numbers widen");
        match values.data_type() {
            DataType::Float32 | DataType::Float64 => {
                let values = widen(&DataType::Float64);
                let values = values.as_primitive::<Float64Type>().values().iter().copied();
                match term {
                    Term::Square => Self::of_floats(values.map(|value| value * value), last),
                    Term::SquareRemainder => {
                        Self::of_floats(values.map(exact::square_remainder), last)
                    }
                    _ => Self::of_floats(values, last),
                }
            }
            DataType::Decimal128(..) => Self::of_decimals(&natives::<i128>(values)),
            DataType::Interval(_) => {
                let field = |interval: &IntervalMonthDayNano| match term {
                    Term::Months => interval.months.into(),
                    Term::Days => interval.days.into(),
                    _ => interval.nanoseconds,
                };
                Self::of_integers(natives::<IntervalMonthDayNano>(values).iter().map(field))
            }
            _ => {
                let values = widen(&DataType::Int64);
                Self::of_integers(values.as_primitive::<Int64Type>().values().iter().copied())
            }
        }
    }

    fn of_integers(values: impl Iterator<Item = i64>) -> Self {
        let lanes = values.map(|value| cut_integer(value.into())).collect();
        Self { scale: Scale::default(), lanes, outliers: Vec::new() }
    }

    fn of_decimals(values: &[i128]) -> Self {
        let mut outliers = Vec::new();
        let cut = |(row, &value): (usize, &i128)| {
            if value.unsigned_abs() >> (2 * LANE_BITS) == 0 {
                return cut_integer(value);
            }
            outliers.push((row, Outlier::Fixed(value)));
            [0; 2]
        };
        let lanes = values.iter().enumerate().map(cut).collect();
        Self { scale: Scale::default(), lanes, outliers }
    }

    fn of_floats(values: impl ExactSizeIterator<Item = f64> + Clone, last: Self) -> Self {
        let is_first = last.lanes.is_empty() && last.scale == Scale::default();
        let scale = if is_first { Scale::guess(values.clone()) } else { last.scale };
        let (cut, mut lanes) = (scale.cutter(), last.lanes);
        lanes.resize(values.len(), [0; 2]);
        let flaws = cut_all(values.clone(), &cut, &mut lanes);
        let mut terms = Self { scale, lanes, outliers: Vec::new() };
        if flaws == 0 {
            return terms;
        }
        if flaws == NEGATIVE_ZERO_BITS {
            let zeros = values.enumerate().filter(|(_, value)| value.to_bits() == flaws);
            terms.outliers.extend(zeros.map(|(row, value)| (row, Outlier::Wide(value))));
            return terms;
        }
        let mut large = Vec::new();
        for (row, value) in values.clone().enumerate().filter(|&(_, value)| cut(value).1 != 0) {
            let outlier = exact::to_fixed(value).map_or(Outlier::Wide(value), Outlier::Fixed);
            terms.lanes[row] = [0; 2];
            terms.outliers.push((row, outlier));
            if (scale.limit()..Scale(MAX_SHIFT).limit()).contains(&value.abs()) {
                large.push(value.abs());
            }
        }
        let rare = terms.lanes.len() / RARE;
        if large.len() <= rare {
            return terms;
        }
        let (_, &mut needed, _) = large.select_nth_unstable_by(rare, |a, b| b.total_cmp(a));
        let scale = Scale::holding(needed);
        Self::of_floats(values, Self { scale, ..terms })
    }

    /// A row's term, for adding it without lanes.
    pub fn fixed(&self, row: usize) -> Outlier {
        let [high, low] = self.lanes[row].map(i128::from);
        Outlier::Fixed(((high << LANE_BITS) + low) << self.scale.0)
    }
}

/// Gives zero if the lanes hold every value exactly.
#[multiversion(targets("x86_64+avx2"))]
fn cut_all<V: Iterator<Item = f64>, C: Fn(f64) -> (Lanes, u64)>(
    values: V,
    cut: &C,
    lanes: &mut [Lanes],
) -> u64 {
    let mut flaws = 0;
    for (lanes, value) in lanes.iter_mut().zip(values) {
        let flaw;
        (*lanes, flaw) = cut(value);
        flaws |= flaw;
    }
    flaws
}

#[inline]
fn cut_integer(value: i128) -> Lanes {
    [(value >> LANE_BITS) as i64, value as i64 & ((1 << LANE_BITS) - 1)]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn lanes_hold_a_double_exactly_or_not_at_all(
            values in prop::collection::vec((-2.0f64..2.0, -90..60, any::<f64>()), 1..20),
            step in 0..=MAX_SHIFT / SHIFT_STEP,
        ) {
            let scale = Scale(step * SHIFT_STEP);
            let edges = [scale.limit(), scale.limit().next_down(), -scale.limit(), -0.0, f64::NAN];
            let values = values.into_iter().flat_map(|(m, e, any)| [m * power_of_two(e), any]);
            let values: Vec<f64> = values.chain(edges).collect();
            let terms = Terms::of_floats(values.iter().copied(), Terms { scale, ..Terms::default() });
            for (row, &value) in values.iter().enumerate() {
                let outlier = terms.outliers.iter().find(|outlier| outlier.0 == row);
                prop_assert!(terms.lanes[row].iter().all(|lane| lane.abs() <= 1 << LANE_BITS));
                prop_assert!(outlier.is_none() || terms.lanes[row] == [0; 2]);
                match outlier.map_or_else(|| terms.fixed(row), |outlier| outlier.1) {
                    Outlier::Fixed(units) => {
                        prop_assert_eq!(Wide::of_fixed(units), Wide::of_float(value));
                    }
                    Outlier::Wide(_) => prop_assert_eq!(None, exact::to_fixed(value)),
                }
            }
        }
    }

    #[test]
    fn the_scale_follows_common_values_and_not_rare_ones() {
        let values = (1..1001).map(|n| if n < 1000 { f64::from(n) * 1234.567 } else { 1e14 });
        let terms = Terms::of_floats(values, Terms::default());
        assert_eq!(terms.outliers.iter().map(|outlier| outlier.0).collect::<Vec<_>>(), [999]);
    }
}
