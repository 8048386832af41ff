//! `CASE WHEN c THEN a ELSE b END` over numbers, which is how most conditional sums are written.
//!
//! The general kernel copies each stretch of rows by itself, and a condition's stretches are short.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;

use crate::row::codec::{natives, primitive};
use crate::row::comparison::Comparison;
use crate::{Evaluated, position_of};

#[derive(Clone, Debug)]
pub(crate) struct Choice {
    condition: Comparison,
    /// If it is true, and if not.
    arms: [Arm; 2],
    data_type: DataType,
}

#[derive(Clone, Copy, Debug)]
enum Arm {
    Column(usize),
    Constant(Option<u64>),
}

impl Choice {
    /// Present if the condition is a plain comparison, and the arms are columns or constants of one word.
    pub fn of(expr: &Expr, types: &[DataType], data_type: &DataType) -> Option<Self> {
        let Expr::Case(case) = expr else { return None };
        let (None, [(when, then)], Some(8)) =
            (&case.expr, &case.when_then_expr[..], data_type.primitive_width())
        else {
            return None;
        };
        let arm = |expr: &Expr| match expr.as_literal() {
            Some(value) if value.is_null() => Some(Arm::Constant(None)),
            Some(value) => {
                let value = value.to_array().ok().filter(|it| it.data_type() == data_type)?;
                Some(Arm::Constant(Some(natives::<u64>(&value)[0])))
            }
            None => position_of(expr).filter(|&it| types[it] == *data_type).map(Arm::Column),
        };
        let arms = [arm(then)?, case.else_expr.as_deref().map_or(Some(Arm::Constant(None)), arm)?];
        Some(Self { condition: Comparison::of(when, types)?, arms, data_type: data_type.clone() })
    }

    pub fn evaluate(&self, column: impl Fn(usize) -> ArrayRef) -> ArrayRef {
        let values = self.condition.evaluate(&column(self.condition.column));
        let truths = Evaluated { values, errors: Vec::new() }.truths();
        let rows = truths.len();
        let [(chosen, is_chosen_valid), (others, is_other_valid)] =
            self.arms.map(|arm| match arm {
                Arm::Column(position) => {
                    let values = column(position);
                    let nulls = values.nulls().map(|nulls| nulls.inner().clone());
                    (natives::<u64>(&values), nulls.unwrap_or_else(|| BooleanBuffer::new_set(rows)))
                }
                Arm::Constant(Some(word)) => {
                    (vec![word; rows].into(), BooleanBuffer::new_set(rows))
                }
                Arm::Constant(None) => (vec![0; rows].into(), BooleanBuffer::new_unset(rows)),
            });
        let mut words = others.to_vec();
        truths.set_indices().for_each(|row| words[row] = chosen[row]);
        let nulls = NullBuffer::new(&(&truths & &is_chosen_valid) | &(&!&truths & &is_other_valid));
        primitive(&self.data_type, words, Some(nulls).filter(|nulls| nulls.null_count() > 0))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int32Array};
    use datafusion::logical_expr::{lit, when};
    use proptest::prelude::*;

    use super::*;
    use crate::{Scalar, col};

    proptest! {
        #[test]
        fn it_gives_what_the_general_kernel_does(
            rows in prop::collection::vec((prop::option::of(0..3), any::<[Option<f64>; 2]>()), 2..200),
        ) {
            let floats = |at: usize| Arc::new(Float64Array::from_iter(rows.iter().map(|row| row.1[at])));
            let columns: [ArrayRef; 3] = [Arc::new(Int32Array::from_iter(rows.iter().map(|row| row.0))), floats(0), floats(1)];
            let types = columns.each_ref().map(|column| column.data_type().clone());
            let condition = || col(0).eq(lit(1));
            for (then, otherwise) in [(col(1), Some(col(2))), (col(1), Some(lit(-0.0))), (lit(2.5), None)] {
                let [quick, general] = [condition(), condition().is_true()].map(|condition| {
                    let mut case = when(condition, then.clone());
                    otherwise.clone().map_or(case.end(), |it| case.otherwise(it)).unwrap()
                });
                let is_choice = |expr| Choice::of(expr, &types, &DataType::Float64).is_some();
                prop_assert!(is_choice(&quick) && !is_choice(&general));
                let [quick, general] = [quick, general].map(|it| {
                    Scalar::new(&it, &types).unwrap().try_evaluate(&columns, 1, rows.len() - 1).unwrap()
                });
                prop_assert_eq!(&quick, &general);
            }
        }
    }
}
