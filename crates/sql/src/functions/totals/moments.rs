//! The exact totals of doubles, of their squares and of their products, and what follows from them.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::datatypes::Float64Type;
use serde::{Deserialize, Serialize};
use tidemark_base::{Result, codec};

use super::Statistic::{self, *};
use super::accumulator::Totals;
use crate::exact::{self, Sum, Total, square_remainder};
use crate::functions::arithmetic::float_result;

/// Terms are added this many at a time. One that lanes cannot hold slows only those.
const BLOCK_ROWS: usize = 512;
/// Fewer rows, such as those that enter a frame, are added one by one.
const MIN_BLOCK_ROWS: usize = 16;

/// The first `N` of these totals: `x`, its square and that square's remainder; the same of `y`;
/// their product and its remainder. `x` is the last argument.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "[Total; N]: Serialize + serde::de::DeserializeOwned")]
pub(super) struct Moments<const N: usize> {
    count: i64,
    totals: [Total; N],
}

impl<const N: usize> Default for Moments<N> {
    fn default() -> Self {
        Self { count: 0, totals: std::array::from_fn(|_| Total::default()) }
    }
}

#[inline(always)]
fn term(index: usize, x: f64, y: f64) -> f64 {
    match index {
        0 => x,
        1 => x * x,
        2 => square_remainder(x),
        3 => y,
        4 => y * y,
        5 => square_remainder(y),
        6 => x * y,
        _ => exact::product_remainder(x, y),
    }
}

/// The values of `x` and of `y`.
fn doubles(args: &[ArrayRef]) -> [&[f64]; 2] {
    [args.len() - 1, 0].map(|index| &args[index].as_primitive::<Float64Type>().values()[..])
}

impl<const N: usize> Totals for Moments<N>
where
    [Total; N]: Serialize + serde::de::DeserializeOwned,
{
    fn add_rows(
        groups: &mut [Self],
        args: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
        weight: i64,
    ) -> Result<()> {
        let [xs, ys] = doubles(args);
        rows.for_each(|(row, group)| {
            let (Self { count, totals }, x, y) = (&mut groups[group], xs[row], ys[row]);
            *count += weight;
            for (index, total) in totals.iter_mut().enumerate() {
                total.add(term(index, x, y), weight < 0);
            }
        });
        Ok(())
    }

    fn add_run(&mut self, args: &[ArrayRef], rows: Range<usize>, weight: i64) -> Result<()> {
        if weight < 0 || rows.len() < MIN_BLOCK_ROWS {
            return Self::add_rows(
                std::slice::from_mut(self),
                args,
                rows.map(|row| (row, 0)),
                weight,
            );
        }
        let [xs, ys] = doubles(args).map(|values| &values[rows.clone()]);
        let mut terms = Vec::new();
        self.count += xs.len() as i64;
        for (xs, ys) in xs.chunks(BLOCK_ROWS).zip(ys.chunks(BLOCK_ROWS)) {
            self.totals[0].add_all(xs);
            for (index, total) in self.totals.iter_mut().enumerate().skip(1) {
                terms.clear();
                terms.extend(xs.iter().zip(ys).map(|(&x, &y)| term(index, x, y)));
                total.add_all(&terms);
            }
        }
        Ok(())
    }

    fn merge(&mut self, other: &Self, weight: i64) {
        self.count += other.count * weight;
        self.totals.iter_mut().zip(&other.totals).for_each(|(own, its)| own.merge(its, weight));
    }

    /// Totals that have only fixed parts, as nearly all do, are copied as they are.
    fn encode(&self, out: &mut Vec<u8>) {
        let is_plain = self.totals.iter().all(Total::is_fixed);
        out.push(is_plain.into());
        if !is_plain {
            return out.extend(codec::to_vec(self));
        }
        out.extend_from_slice(&self.count.to_le_bytes());
        self.totals.iter().for_each(|total| out.extend_from_slice(&total.fixed().to_le_bytes()));
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let body = bytes.get(1..).unwrap_or_default();
        match body.split_first_chunk().map(|(count, fixed)| (count, fixed.as_chunks().0)) {
            Some((count, fixed)) if bytes[0] != 0 && fixed.len() == N => Ok(Self {
                count: i64::from_le_bytes(*count),
                totals: std::array::from_fn(|at| Total::of_fixed(i128::from_le_bytes(fixed[at]))),
            }),
            _ => codec::from_slice(body),
        }
    }

    fn finish(groups: &[Self], statistic: Statistic) -> Result<ArrayRef> {
        if statistic == Pairs {
            let counts = groups.iter().map(|group| group.count);
            return Ok(Arc::new(Int64Array::from_iter_values(counts)));
        }
        let result = |Self { count, totals }: &Self| {
            let wide = totals.each_ref().map(Total::wide);
            let sum =
                |index: usize| Sum { fixed: totals[index].fixed(), wide: wide[index].as_ref() };
            if *count == 0 { Ok(None) } else { result(statistic, *count, sum) }
        };
        Ok(Arc::new(groups.iter().map(result).collect::<Result<Float64Array>>()?))
    }

    fn heap_bytes(&self) -> usize {
        self.totals.iter().map(Total::heap_bytes).sum()
    }
}

fn result<'a>(
    statistic: Statistic,
    count: i64,
    sum: impl Fn(usize) -> Sum<'a>,
) -> Result<Option<f64>> {
    let (of_x, of_y) = (|| [0, 1, 2].map(&sum), || [3, 4, 5].map(&sum));
    let covariance = |divisor| exact::covariance(count, divisor, [0, 3, 6, 7].map(&sum));
    let mean = |index| Ok::<_, tidemark_base::Error>(sum(index).float()? / count as f64);
    // The sums of the squares and products of the distances from the means.
    let (sxx, syy) = (|| exact::variance(count, 1, of_x()), || exact::variance(count, 1, of_y()));
    let sxy = || covariance(1);
    let value = match statistic {
        VarSamp | StddevSamp | CovarSamp if count == 1 => return Ok(None),
        Corr | Slope | Intercept | R2 if sxx()? == 0.0 => return Ok(None),
        Corr if syy()? == 0.0 => return Ok(None),
        R2 if syy()? == 0.0 => 1.0,
        Statistic::Sum | NumericSum | Pairs => sum(0).total(count)?,
        Avg | AvgX => mean(0)?,
        AvgY => mean(3)?,
        VarPop => exact::variance(count, count, of_x())?,
        VarSamp => exact::variance(count, count - 1, of_x())?,
        StddevPop => exact::variance(count, count, of_x())?.sqrt(),
        StddevSamp => exact::variance(count, count - 1, of_x())?.sqrt(),
        CovarPop => covariance(count)?,
        CovarSamp => covariance(count - 1)?,
        Sxx => sxx()?,
        Syy => syy()?,
        Sxy => sxy()?,
        Slope => float_result(sxy()? / sxx()?, true, false)?,
        Intercept => {
            let rest = sum(3).float()? - sum(0).float()? * sxy()? / sxx()?;
            float_result(rest / count as f64, true, false)?
        }
        Corr | R2 => {
            let (sxx, syy, sxy) = (sxx()?, syy()?, sxy()?);
            // The product of the two may leave the range of doubles, though the result cannot.
            match (statistic, (sxx * syy).is_normal()) {
                (Corr, true) => sxy / (sxx * syy).sqrt(),
                (Corr, false) => sxy / sxx.sqrt() / syy.sqrt(),
                (_, true) => sxy * sxy / (sxx * syy),
                (_, false) => sxy / sxx * (sxy / syy),
            }
        }
    };
    Ok(Some(if value.is_nan() { f64::NAN } else { value }))
}
