//! The variance of all rows, from the count, mean and variance of each node's.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};

/// The aggregate that finishes the variance or deviation of that name.
pub(crate) fn combining(name: &str) -> Option<AggregateUDF> {
    let (lost_freedom, is_deviation) = match name {
        "var" => (1.0, false),
        "var_pop" => (0.0, false),
        "stddev" => (1.0, true),
        "stddev_pop" => (0.0, true),
        _ => return None,
    };
    let moments = vec![DataType::Float64; 3];
    let start = Moments { count: 0.0, mean: 0.0, squares: 0.0, lost_freedom, is_deviation };
    Some(create_udaf(
        &format!("combine.{name}"),
        moments.clone(),
        Arc::new(DataType::Float64),
        Volatility::Immutable,
        Arc::new(move |_| Ok(Box::new(start))),
        Arc::new(moments),
    ))
}

#[derive(Clone, Copy, Debug)]
struct Moments {
    count: f64,
    mean: f64,
    /// The sum of the squared distances from the mean. Unlike a sum of squares, it does not cancel.
    squares: f64,
    lost_freedom: f64,
    is_deviation: bool,
}

impl Accumulator for Moments {
    fn update_batch(&mut self, parts: &[ArrayRef]) -> Result<()> {
        let [counts, means, variances] =
            [0, 1, 2].map(|index| parts[index].as_primitive::<Float64Type>());
        for row in (0..counts.len()).filter(|&row| counts.value(row) > 0.0) {
            let (count, distance) = (counts.value(row), means.value(row) - self.mean);
            let share = count / (self.count + count);
            self.squares += variances.value(row) * count + self.count * share * distance * distance;
            self.mean += distance * share;
            self.count += count;
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.count.into(), self.mean.into(), (self.squares / self.count).into()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // The absolute value gives a NaN the sign by which it sorts last.
        let variance = (self.count > self.lost_freedom)
            .then(|| (self.squares / (self.count - self.lost_freedom)).abs());
        Ok(variance
            .map(|variance| if self.is_deviation { variance.sqrt() } else { variance })
            .into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
