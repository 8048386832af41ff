//! The conditions that let a scan skip data. The query still applies its own filter to every row.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use datafusion::common::{Column, ScalarValue, TableReference};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use tidemark_base::Timestamp;
use tidemark_catalog::{ColumnType, Kind, Relation};
use tidemark_storage::{Condition, Filter, Test, Value};

use crate::tables::scan_schema;

/// A lookup names at most this many values of a key.
const MAX_LOOKUP_VALUES: usize = 16;
const DAY_US: i64 = 86_400_000_000;

pub(crate) fn storage_filter(relation: &Relation, conjuncts: &[Expr]) -> Filter {
    let schema = scan_schema(relation);
    let mut conditions = Vec::<Condition>::new();
    for (column, test) in conjuncts.iter().filter_map(test) {
        let Ok(column) = schema.index_of(&column.name) else { continue };
        // The bounds of doubles are not their values.
        if schema.field(column).data_type().is_floating() {
            continue;
        }
        let mut earlier = conditions.iter_mut().filter(|it| it.column == column);
        // Two bounds as one test are tried in one pass, and rule out more.
        let is_joined = earlier.any(|earlier| match (&mut earlier.test, &test) {
            (Test::Between { low: open @ None, .. }, Test::Between { low: end, high: None })
            | (Test::Between { high: open @ None, .. }, Test::Between { low: None, high: end }) => {
                *open = end.clone();
                true
            }
            _ => false,
        });
        conditions.extend((!is_joined).then_some(Condition { column, test }));
    }
    Filter { conditions }
}

/// Whether one of the conditions confines a stream to a few values of its `shard_by`.
pub(crate) fn fixes_shard(relation: &Relation, scan: &TableReference, conjuncts: &[Expr]) -> bool {
    let Kind::Stream { shard_by: Some(shard_by) } = relation.kind else { return false };
    conjuncts.iter().filter_map(test).any(|(column, test)| {
        column.relation.as_ref() == Some(scan)
            && column.name == relation.columns[shard_by].name
            && matches!(test, Test::OneOf(values) if values.len() <= MAX_LOOKUP_VALUES)
    })
}

/// Whether the conditions confine a view or keyed table to a few values of its first key, or to
/// a day of a time among its keys. Such a read does not grow with the relation's age.
pub(crate) fn fixes_keys(
    (relation, scan): (&Relation, &TableReference),
    keys: &[Option<usize>],
    conjuncts: &[Expr],
    now: Timestamp,
) -> bool {
    let is_own = |it: &&Expr| test(it).is_some_and(|it| it.0.relation.as_ref() == Some(scan));
    let own: Vec<_> = conjuncts.iter().filter(is_own).cloned().collect();
    storage_filter(relation, &own).conditions.into_iter().any(|Condition { column, test }| {
        let Some(place) = keys.iter().position(|key| *key == Some(column)) else { return false };
        let unit_us = match relation.columns[column].data_type {
            ColumnType::Timestamp | ColumnType::TimestampTz => Some(1),
            ColumnType::Date => Some(DAY_US),
            _ => None,
        };
        match (test, unit_us) {
            (Test::OneOf(values), _) => {
                values.len() <= MAX_LOOKUP_VALUES && (place == 0 || unit_us.is_some())
            }
            (Test::Between { low: Some(Value::Int(low)), high }, Some(unit_us)) => {
                let high = if let Some(Value::Int(high)) = high { high } else { now.0 / unit_us };
                high.saturating_sub(low) <= DAY_US / unit_us
            }
            _ => false,
        }
    })
}

/// The homes of the values that a filter confines a stream's `shard_by` to, if it does.
pub(crate) fn homes(
    relation: &Relation,
    filter: &Filter,
    homes: &tidemark_base::Homes,
) -> Option<Vec<u32>> {
    let Kind::Stream { shard_by: Some(shard_by) } = relation.kind else { return None };
    let data_type = relation.columns[shard_by].data_type.arrow();
    let home = |value: &Value| {
        let key: ArrayRef = match value {
            Value::Text(text) if data_type.is_string() => {
                Arc::new(StringArray::from(vec![&**text]))
            }
            Value::Int(number) if data_type.is_integer() => {
                Arc::new(Int64Array::from(vec![*number]))
            }
            _ => return None,
        };
        tidemark_storage::map_keys(&key, |key| key).ok()?.pop()
    };
    let listed = |condition: &Condition| match &condition.test {
        Test::OneOf(values) if condition.column == shard_by => values.iter().map(home).collect(),
        _ => None,
    };
    let keys = filter.conditions.iter().filter_map(listed).min_by_key(Vec::len)?.into_iter();
    Some(keys.flat_map(|key| homes.all_of(key, relation.id)).map(|home| home.0).collect())
}

/// A test of one column that every row passes for which `condition` is true.
pub(crate) fn test(condition: &Expr) -> Option<(&Column, Test)> {
    match condition {
        Expr::InList(list) if !list.negated => {
            let values = list.list.iter().map(|item| value(item.as_literal()?));
            Some((column(&list.expr)?, Test::OneOf(values.collect::<Option<_>>()?)))
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => {
            let (mut tested, mut all) = (None, Vec::new());
            for alternative in split_binary(condition, Operator::Or) {
                match test(alternative)? {
                    (column, Test::OneOf(values)) if *tested.get_or_insert(column) == column => {
                        all.extend(values)
                    }
                    _ => return None,
                }
            }
            Some((tested?, Test::OneOf(all)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match right.as_literal() {
            Some(constant) => Some((column(left)?, comparison(*op, value(constant)?)?)),
            None => Some((column(right)?, comparison(op.swap()?, value(left.as_literal()?)?)?)),
        },
        _ => None,
    }
}

fn comparison(op: Operator, value: Value) -> Option<Test> {
    let beyond = |step: i64| match &value {
        Value::Int(number) => Value::Int(number.saturating_add(step)),
        text => text.clone(),
    };
    Some(match op {
        Operator::Eq => Test::OneOf(vec![value]),
        Operator::Lt => Test::Between { low: None, high: Some(beyond(-1)) },
        Operator::LtEq => Test::Between { low: None, high: Some(value) },
        Operator::Gt => Test::Between { low: Some(beyond(1)), high: None },
        Operator::GtEq => Test::Between { low: Some(value), high: None },
        _ => return None,
    })
}

/// The column that an expression is, perhaps as a wider integer.
pub(crate) fn column(expr: &Expr) -> Option<&Column> {
    match expr {
        Expr::Cast(cast) if cast.field.data_type().is_integer() => cast.expr.try_as_col(),
        other => other.try_as_col(),
    }
}

pub(crate) fn value(constant: &ScalarValue) -> Option<Value> {
    Some(match constant {
        ScalarValue::Int16(Some(number)) => Value::Int((*number).into()),
        ScalarValue::Int32(Some(number)) | ScalarValue::Date32(Some(number)) => {
            Value::Int((*number).into())
        }
        ScalarValue::Int64(Some(number)) | ScalarValue::TimestampMicrosecond(Some(number), _) => {
            Value::Int(*number)
        }
        ScalarValue::Utf8(Some(text)) => Value::Text(text.clone()),
        _ => return None,
    })
}
