//! Lists as parameters, as in `id = ANY($1)`, which is how drivers send the values of an IN.
//!
//! The engine has no arrays, so the statement is bound for each length with the list written out:
//! `ANY(ARRAY[$1, $3, $4])`. A list's first value keeps its place, and the others go last.

use std::ops::ControlFlow;

use datafusion::common::ScalarValue;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::sqlparser::ast::*;

const MAX_PARAMETERS: usize = u16::MAX as usize;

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

/// The parameter that is the whole set of an ANY or ALL, and the type that it is cast to.
fn parameter_of(expr: &Expr) -> Option<(usize, Option<DataType>)> {
    let (Expr::AnyOp { right, .. } | Expr::AllOp { right, .. }) = expr else { return None };
    let (set, element) = match &**right {
        Expr::Cast {
            expr,
            data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(of, _)),
            ..
        } => (&**expr, Some(DataType::clone(of))),
        set => (set, None),
    };
    let Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) = set else {
        return None;
    };
    Some((usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)?, element))
}

/// The indexes of a statement's parameters that are lists, in order.
pub fn find(statement: &Statement) -> Vec<usize> {
    let mut indexes = std::collections::BTreeSet::new();
    let _ = visit_expressions(statement, |expr| {
        indexes.extend(parameter_of(expr).map(|(index, _)| index));
        ControlFlow::<()>::Continue(())
    });
    indexes.into_iter().collect()
}

/// Replaces each list by its values, and returns the index and the length of each.
pub fn spread(parameters: &mut Vec<ScalarValue>) -> Result<Vec<(usize, usize)>> {
    let mut lists = Vec::new();
    for index in 0..parameters.len() {
        let ScalarValue::List(list) = &parameters[index] else { continue };
        let values = list.value(0);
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
    let _ = visit_expressions_mut(statement, |expr| {
        let Some((index, cast)) = parameter_of(expr) else {
            return ControlFlow::<()>::Continue(());
        };
        let Some(at) = lists.iter().position(|list| list.0 == index) else {
            return ControlFlow::Continue(());
        };
        let from_here = lists[at..].iter().map(|(_, length)| length.saturating_sub(1));
        let later = count - from_here.sum::<usize>()..;
        let elem = [index].into_iter().chain(later).take(lists[at].1);
        let elem: Vec<_> = elem.map(|index| placeholder(index, cast.clone())).collect();
        if let Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } = expr {
            **right = Expr::Array(Array { elem, named: true });
        }
        ControlFlow::Continue(())
    });
}

fn placeholder(index: usize, cast: Option<DataType>) -> Expr {
    let expr = Expr::value(Value::Placeholder(format!("${}", index + 1)));
    let Some(data_type) = cast else { return expr };
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr), data_type, array: false, format: None }
}
