//! Lists as parameters, as in `id = ANY($1)`, which is how drivers send the values of an IN.
//!
//! So that keys are looked up and scans are pruned, the statement is bound for each length with the list written out:
//! `ANY(ARRAY[$1, $3, $4])`. A list's first value keeps its place, and the others go last.
//!
//! ANY and ALL give the same for a NULL list as for a list of one NULL, so that stands for it.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;

use arrow::array::{Array as _, new_null_array};
use datafusion::common::ScalarValue;
use tidemark_base::{Budget, Code, Error, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::sqlparser::ast::*;

const MAX_PARAMETERS: usize = u16::MAX as usize;
const MAX_UNRESERVED_VALUES: usize = 1000;
const PLANNING_BYTES_PER_VALUE: usize = 1024;

/// A parameter that stands for these values.
pub fn list(values: Vec<ScalarValue>, of: ColumnType) -> Result<ScalarValue> {
    let scale = |value: &ScalarValue| match value {
        ScalarValue::Decimal128(_, _, scale) => *scale,
        _ => 0,
    };
    let of = match of {
        ColumnType::Numeric { .. } => ColumnType::Numeric {
            precision: 38,
            scale: values.iter().map(scale).max().unwrap_or(0),
        },
        other => other,
    };
    let values = values.iter().map(|value| value.cast_to(&of.arrow()));
    let values = values.collect::<Result<Vec<_>, _>>().map_err(tidemark_sql::error)?;
    Ok(ScalarValue::List(ScalarValue::new_list(&values, &of.arrow(), true)))
}

pub fn index_of(expr: &Expr) -> Option<usize> {
    let Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) = expr else {
        return None;
    };
    usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
}

/// The parameter that an expression is, perhaps in parentheses or cast to an array.
fn parameter_of(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Nested(expr) | Expr::Cast { expr, data_type: DataType::Array(_), .. } => {
            parameter_of(expr)
        }
        other => index_of(other),
    }
}

/// The indexes of a statement's parameters that are lists, in order. One with any use but ANY, ALL and
/// IS NULL is an array like any other.
pub fn find(statement: &Statement) -> Vec<usize> {
    let (mut lists, mut other_uses) = (BTreeSet::new(), HashMap::<usize, i64>::new());
    let _ = visit_expressions(statement, |expr| {
        let (index, count) = match expr {
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => {
                lists.extend(parameter_of(right));
                (parameter_of(right), -1)
            }
            Expr::IsNull(tested) | Expr::IsNotNull(tested) => (parameter_of(tested), -1),
            other => (index_of(other), 1),
        };
        if let Some(index) = index {
            *other_uses.entry(index).or_default() += count;
        }
        ControlFlow::<()>::Continue(())
    });
    lists.into_iter().filter(|index| other_uses[index] == 0).collect()
}

/// About what it takes to plan and run a statement with these parameters' lists, unless that is little.
pub fn planning_bytes(parameters: &[ScalarValue]) -> Option<usize> {
    let length =
        |it: &ScalarValue| if let ScalarValue::List(it) = it { it.value(0).len() } else { 0 };
    bytes_for(parameters.iter().map(length).sum())
}

/// The same for so many values.
pub fn bytes_for(values: usize) -> Option<usize> {
    (values > MAX_UNRESERVED_VALUES).then_some(values * PLANNING_BYTES_PER_VALUE)
}

/// Lists that a small node has no room for are still run, one statement at a time.
pub fn most_bytes(budget: &Budget) -> usize {
    budget.limit_bytes() / 3 * 2
}

/// Replaces each list by its values, and returns the index and the length of each.
pub fn spread(parameters: &mut Vec<ScalarValue>, indexes: &[usize]) -> Result<Vec<(usize, usize)>> {
    let mut lists = Vec::new();
    for &index in indexes {
        let Some(ScalarValue::List(list)) = parameters.get(index) else { continue };
        let values =
            if list.is_null(0) { new_null_array(&list.value_type(), 1) } else { list.value(0) };
        if parameters.len() + values.len() > MAX_PARAMETERS {
            let message = format!("a statement's lists hold at most {MAX_PARAMETERS} values");
            return Err(Code::LIMIT_EXCEEDED.error(message));
        }
        let value = |at| match at < values.len() {
            true => ScalarValue::try_from_array(&values, at).map_err(Error::internal),
            false => ScalarValue::try_from(values.data_type()).map_err(Error::internal),
        };
        parameters[index] = value(0)?;
        parameters.extend((1..values.len()).map(value).collect::<Result<Vec<_>>>()?);
        lists.push((index, values.len()));
    }
    Ok(lists)
}

/// The types of the parameters that [`spread`] leaves.
pub fn spread_types(types: &[ColumnType], lists: &[(usize, usize)]) -> Vec<ColumnType> {
    let later = lists.iter().flat_map(|&(index, length)| (1..length).map(move |_| types[index]));
    types.iter().copied().chain(later).collect()
}

/// Writes out the lists of a statement that has `count` parameters once they are spread.
pub fn write_out(statement: &mut Statement, lists: &[(usize, usize)], count: usize) {
    if lists.is_empty() {
        return;
    }
    let values = |index: usize| {
        let at = lists.iter().position(|list| list.0 == index)?;
        let from_here = lists[at..].iter().map(|(_, length)| length.saturating_sub(1));
        let later = count - from_here.sum::<usize>()..;
        let indexes = [index].into_iter().chain(later).take(lists[at].1);
        Some(
            indexes
                .map(|index| Expr::value(Value::Placeholder(format!("${}", index + 1))))
                .collect(),
        )
    };
    // Operands come before their operator.
    let _ = visit_expressions_mut(statement, |expr| {
        let list = index_of(expr).and_then(values).map(written);
        if let Some(new) = list.or_else(|| of_written(expr)) {
            *expr = new;
        }
        ControlFlow::<()>::Continue(())
    });
}

/// An array without the word ARRAY, which SQL can spell only within another.
fn written(elem: Vec<Expr>) -> Expr {
    Expr::Array(Array { elem, named: false })
}

fn take_written(expr: &mut Expr) -> Option<Vec<Expr>> {
    let Expr::Array(Array { elem, named: false }) = expr else { return None };
    Some(std::mem::take(elem))
}

/// What an operation on a list that has been written out comes to.
fn of_written(expr: &mut Expr) -> Option<Expr> {
    let test = |values: Vec<Expr>, of_lone: fn(Box<Expr>) -> Expr, otherwise: bool| {
        match <[Expr; 1]>::try_from(values) {
            Ok([lone]) => of_lone(Box::new(lone)),
            Err(_) => Expr::value(Value::Boolean(otherwise)),
        }
    };
    Some(match expr {
        Expr::Nested(list) => written(take_written(list)?),
        Expr::IsNull(list) => test(take_written(list)?, Expr::IsNull, false),
        Expr::IsNotNull(list) => test(take_written(list)?, Expr::IsNotNull, true),
        Expr::Cast {
            expr,
            data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(of, _)),
            ..
        } => {
            let cast = |value| Expr::Cast {
                kind: CastKind::Cast,
                expr: Box::new(value),
                data_type: DataType::clone(of),
                array: false,
                format: None,
            };
            written(take_written(expr)?.into_iter().map(cast).collect())
        }
        _ => return None,
    })
}
