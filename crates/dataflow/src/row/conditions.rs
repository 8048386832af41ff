//! What a query's conditions allow one column to be, in the encoding of keys.

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::{DataType, Field};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use itertools::Itertools;
use tidemark_state::KeyRange;

use crate::row::codec;
use crate::row::skip::Stretches;

/// Every row that passes the conditions is within these limits. Others may be too.
#[derive(Default)]
pub(crate) struct Limits {
    /// Ascending and distinct.
    pub values: Option<Vec<Vec<u8>>>,
    /// Both are included.
    pub least: Option<Vec<u8>>,
    pub greatest: Option<Vec<u8>>,
}

impl Limits {
    pub fn of(field: &Field, conditions: &[&Expr]) -> Self {
        let column = Column { name: field.name(), data_type: field.data_type() };
        let mut limits = Self { values: column.least_values(conditions), ..Self::default() };
        conditions.iter().for_each(|condition| column.tighten(&mut limits, condition));
        limits
    }

    /// The keys that begin with `prefix`, and go on with a value between the bounds.
    pub fn range(&self, prefix: &[u8]) -> KeyRange {
        let extended =
            |bound: &Option<Vec<u8>>| [prefix, bound.as_deref().unwrap_or_default()].concat();
        KeyRange {
            start: extended(&self.least),
            end: KeyRange::prefix(&extended(&self.greatest)).end,
        }
    }

    /// `None` if any value will do.
    pub fn stretches(self) -> Option<Stretches> {
        match self {
            Self { values: Some(values), .. } => {
                Some(values.into_iter().map(|value| (value.clone(), value)).collect())
            }
            Self { least: None, greatest: None, .. } => None,
            Self { least, greatest, .. } => {
                let ends =
                    (least.unwrap_or_default(), greatest.unwrap_or(vec![codec::PRESENT + 1]));
                Some(Vec::from_iter(Some(ends).filter(|(least, greatest)| least <= greatest)))
            }
        }
    }
}

fn key_of(value: ArrayRef) -> Vec<u8> {
    codec::encode_keys(&[value], 1).get(0).to_vec()
}

/// Recognizes conditions on one column.
struct Column<'a> {
    name: &'a str,
    data_type: &'a DataType,
}

impl Column<'_> {
    /// Whether `expr` is the column, perhaps as a wider integer.
    fn is(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Column(column) => column.name == self.name,
            Expr::Cast(cast) => {
                self.data_type.is_integer()
                    && *cast.field.data_type() == DataType::Int64
                    && self.is(&cast.expr)
            }
            // A key is the canonical form of a numeric or a float.
            Expr::ScalarFunction(call)
                if *self.data_type == DataType::Binary || self.data_type.is_floating() =>
            {
                call.name() == "canonical" && self.is(&call.args[0])
            }
            _ => false,
        }
    }

    /// A constant as a key, if the column's type holds it exactly.
    fn encode(&self, expr: &Expr) -> Option<Vec<u8>> {
        let value: &ScalarValue = expr.as_literal().filter(|it| !it.is_null())?;
        let (from, to) = (&value.data_type(), self.data_type);
        let is_text =
            |of: &DataType| codec::Class::of(of) == Some(codec::Class::Text) && !of.is_nested();
        let is_exact =
            from == to || from.is_integer() && to.is_integer() || is_text(from) && is_text(to);
        is_exact.then(|| value.cast_to(to).ok()?.to_array().ok().map(key_of))?
    }

    fn comparison(&self, condition: &Expr) -> Option<(Operator, Vec<u8>)> {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        let key = |column: &Expr, constant: &Expr| match self.is(column) {
            true => self.encode(constant),
            false => self.rounded(column, constant.as_literal()?),
        };
        key(left, right).map(|key| (*op, key)).or_else(|| op.swap().zip(key(right, left)))
    }

    /// A constant as a key, if `cast` is the column in the constant's wider type. Rounding passes no
    /// value that the column can have, so a limit that includes its end loses no row.
    fn rounded(&self, cast: &Expr, constant: &ScalarValue) -> Option<Vec<u8>> {
        use DataType::*;
        let operand = match cast {
            Expr::Cast(cast) => &cast.expr,
            Expr::ScalarFunction(call) if call.name() == "cast" => call.args.first()?,
            _ => return None,
        };
        let is_wider = match (self.data_type, constant.data_type()) {
            (Int16 | Int32 | Float32, Float64) => true,
            (Int16 | Int32 | Int64, Decimal128(_, scale)) => scale >= 0,
            (Decimal128(_, own_scale), Decimal128(_, scale)) => scale >= *own_scale,
            _ => false,
        };
        let is_column = operand.try_as_col().is_some_and(|it| it.name == self.name);
        let value = (is_wider && is_column).then(|| constant.cast_to(self.data_type).ok())??;
        value.to_array().ok().filter(|_| !value.is_null()).map(key_of)
    }

    /// The fewest values to which one of the conditions limits it, ascending.
    fn least_values(&self, conditions: &[&Expr]) -> Option<Vec<Vec<u8>>> {
        let values = conditions.iter().filter_map(|it| self.values(it)).min_by_key(Vec::len)?;
        Some(values.into_iter().sorted().dedup().collect())
    }

    /// The only values that can pass a condition.
    fn values(&self, condition: &Expr) -> Option<Vec<Vec<u8>>> {
        let values = |option: &Expr| match option {
            Expr::InList(list) if !list.negated && self.is(&list.expr) => {
                list.list.iter().map(|value| self.encode(value)).collect()
            }
            Expr::IsNull(tested) if self.is(tested) => {
                Some(vec![key_of(new_null_array(self.data_type, 1))])
            }
            Expr::Not(flag) if self.is(flag) => Some(vec![self.encode(&lit(false))?]),
            flag if self.is(flag) => Some(vec![self.encode(&lit(true))?]),
            _ => self
                .comparison(option)
                .filter(|(op, _)| *op == Operator::Eq)
                .map(|(_, value)| vec![value]),
        };
        Some(
            split_binary(condition, Operator::Or)
                .into_iter()
                .map(values)
                .collect::<Option<Vec<_>>>()?
                .concat(),
        )
    }

    fn tighten(&self, bounds: &mut Limits, condition: &Expr) {
        match self.comparison(condition) {
            Some((Operator::Gt | Operator::GtEq, value)) => {
                bounds.least = bounds.least.take().max(Some(value))
            }
            Some((Operator::Lt | Operator::LtEq, value)) => {
                bounds.greatest = bounds.greatest.take().into_iter().chain([value]).min()
            }
            _ => {}
        }
    }
}
