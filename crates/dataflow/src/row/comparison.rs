//! A numeric column compared with a constant, which is what most filters are.
//!
//! The general kernel normalizes floats and then orders their bits, a value at a time. Against a
//! constant that is not NaN, the processor's own comparisons give the same answers in bulk.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use multiversion::multiversion;

use crate::position_of;
use crate::row::codec::natives;

#[derive(Clone, Debug)]
pub(crate) struct Comparison {
    pub column: usize,
    operator: Operator,
    constant: Constant,
}

#[derive(Clone, Copy, Debug)]
enum Constant {
    SmallInt(i16),
    Int(i32),
    Double(f64),
}

impl Comparison {
    pub fn of(expr: &Expr, types: &[DataType]) -> Option<Self> {
        use Operator::*;
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else { return None };
        let (column, literal) = (position_of(left)?, right.as_literal()?);
        let constant = match *literal {
            ScalarValue::Int16(Some(value)) => Constant::SmallInt(value),
            ScalarValue::Int32(Some(value)) => Constant::Int(value),
            ScalarValue::Float64(Some(value)) if !value.is_nan() => Constant::Double(value),
            _ => return None,
        };
        let is_comparison = matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq);
        (is_comparison && types[column] == literal.data_type()).then_some(Self {
            column,
            operator: *op,
            constant,
        })
    }

    pub fn evaluate(&self, column: &dyn Array) -> ArrayRef {
        let truths = match self.constant {
            Constant::SmallInt(constant) => self.compare(column, constant),
            Constant::Int(constant) => self.compare(column, constant),
            Constant::Double(constant) => self.compare(column, constant),
        };
        Arc::new(BooleanArray::new(truths, column.nulls().cloned()))
    }

    /// NaN is above every constant, so "greater" is worked out as "not less or equal".
    fn compare<T: ArrowNativeType + PartialOrd>(
        &self,
        column: &dyn Array,
        constant: T,
    ) -> BooleanBuffer {
        let values = natives::<T>(column);
        let truths = match self.operator {
            Operator::Eq | Operator::NotEq => test(&values, |value| value == constant),
            Operator::Lt | Operator::GtEq => test(&values, |value| value < constant),
            _ => test(&values, |value| value <= constant),
        };
        if matches!(self.operator, Operator::Eq | Operator::Lt | Operator::LtEq) {
            truths
        } else {
            !&truths
        }
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn test<T: Copy, P: Fn(T) -> bool>(values: &[T], passes: P) -> BooleanBuffer {
    let mut words = Vec::with_capacity(values.len() / 64 + 1);
    let (whole, rest) = values.as_chunks::<64>();
    for values in whole {
        words.push(pack(values, &passes));
    }
    words.push(pack(rest, &passes));
    BooleanBuffer::new(Buffer::from_vec(words), 0, values.len())
}

#[inline(always)]
fn pack<T: Copy>(values: &[T], passes: impl Fn(T) -> bool) -> u64 {
    let mut word = 0;
    for (bit, &value) in values.iter().enumerate() {
        word |= u64::from(passes(value)) << bit;
    }
    word.to_le()
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float64Array, RecordBatch};
    use datafusion::logical_expr::{binary_expr, lit};
    use tidemark_base::Timestamp;

    use super::*;
    use crate::{col, schema_of};

    #[test]
    fn it_agrees_with_the_general_kernel() {
        use Operator::*;
        let values = [f64::NEG_INFINITY, -1.5, -0.0, 0.0, 5e-324, 2.0, f64::INFINITY, f64::NAN];
        let column = values.into_iter().map(Some).chain([None]).cycle().take(77);
        let column: ArrayRef = Arc::new(Float64Array::from_iter(column).slice(3, 70));
        let (types, schema) = ([DataType::Float64], schema_of(&[DataType::Float64]));
        let rows = RecordBatch::try_new(schema.inner().clone(), vec![column.clone()]).unwrap();
        for operator in [Eq, NotEq, Lt, LtEq, Gt, GtEq] {
            for &constant in &values[..7] {
                let expr = binary_expr(col(0), operator, lit(constant));
                let general = tidemark_sql::physical_expr(&expr, &schema, Timestamp(0)).unwrap();
                let expected = general.evaluate(&rows).unwrap().into_array(70).unwrap();
                assert_eq!(
                    &Comparison::of(&expr, &types).unwrap().evaluate(&column),
                    &expected,
                    "{expr}"
                );
            }
        }
    }
}
