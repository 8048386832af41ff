//! Expressions, by their syntax.

use datafusion::common::ScalarValue;
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::{Case, Exists};
use datafusion::logical_expr::{Expr, Operator, cast, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr as Sql, UnaryOperator, Value};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::period::containment;
use super::scope::Place;
use super::sets::comparison;
use super::subquery::{as_subquery, has_subquery};
use super::{Binder, Typed, excerpt, name_parts, visit};
use crate::functions::{Kernel, Unit};
use crate::lower::{no_parameter, parameter_index};
use crate::types::{Context, is_integer, is_text};
use crate::value::{ALL_FIELDS, parse_interval};
use crate::{column_type, identifier, without_digits};

/// A CASE of constants repeats its operand for each arm, unless it passes both of these.
const MAX_REPEATED_NODES: usize = 8;
const MAX_REPEATING_ARMS: usize = 12;

impl Binder<'_> {
    pub(super) fn expr(&mut self, sql: &Sql, at: Place) -> Result<Typed> {
        let first_part = self.written.next_place();
        let mut bound = self.nested(|binder| binder.expr_here(sql, at))?;
        if self.for_view && !self.format_1 {
            bound.expr = crate::view::mark_operands(bound.expr)?;
        }
        if !self.format_1 {
            bound.expr = self.tell_times_apart(bound.expr)?;
            if matches!(sql, Sql::Identifier(_) | Sql::CompoundIdentifier(_)) {
                bound.expr = self.written.mentioned(bound.expr)?;
            }
            self.written.note_spelling(&bound.expr, sql, first_part);
            self.written.note(&bound.expr, first_part);
        }
        Ok(bound)
    }

    /// To DataFusion a `timestamptz` constant equals the `timestamp` of the same number, so it would
    /// take two aggregates, keys or CASEs for one. Of such a pair, the later is marked.
    pub(super) fn tell_times_apart(&mut self, expr: Expr) -> Result<Expr> {
        let mut mark = |part| match part {
            Expr::Literal(ScalarValue::TimestampMicrosecond(time, zone), None) => {
                let first = *self.constant_times.entry(time).or_insert(zone.is_some());
                let twin = || FieldMetadata::new([("twin".into(), String::new())].into());
                let value = ScalarValue::TimestampMicrosecond(time, zone.clone());
                Ok(Transformed::yes(match self.for_view {
                    true => crate::marked(value),
                    false => Expr::Literal(value, (first != zone.is_some()).then(twin)),
                }))
            }
            other => Ok(Transformed::no(other)),
        };
        let marked = match expr {
            Expr::Case(_) | Expr::ScalarFunction(_) => expr.map_children(&mut mark),
            other => mark(other),
        };
        Ok(marked.map_err(crate::error)?.data)
    }

    pub(super) fn exprs<'s>(
        &mut self,
        list: impl IntoIterator<Item = &'s Sql>,
        at: Place,
    ) -> Result<Vec<Typed>> {
        list.into_iter().map(|sql| self.expr(sql, at)).collect()
    }

    pub(super) fn predicate(&mut self, sql: &Sql, at: Place) -> Result<Expr> {
        let value = self.expr(sql, at)?;
        self.boolean(value, at.clause)
    }

    fn expr_here(&mut self, sql: &Sql, at: Place) -> Result<Typed> {
        match sql {
            Sql::Nested(inner) => self.expr(inner, at),
            Sql::Identifier(name) => self.column(at.scope, None, &identifier(name)),
            Sql::CompoundIdentifier(parts) => match parts.as_slice() {
                [before @ .., table, name] if before.len() <= 2 => {
                    if let Some(schema) = before.last().filter(|_| !self.format_1) {
                        self.check_schema_of_column(&identifier(schema), &identifier(table))?;
                    }
                    self.column(at.scope, Some(&identifier(table)), &identifier(name))
                }
                _ => Err(Error::unsupported(format!("the name {sql}"))),
            },
            Sql::Value(value) => self.constant(&value.value),
            Sql::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                array: false,
                format: None,
            } => {
                let mut bare = &**expr;
                while let (Sql::Nested(inner), false) = (bare, self.before_5) {
                    bare = inner;
                }
                let value = match bare {
                    Sql::Array(array) => self.array(array, Some(column_type(data_type)?), at)?,
                    _ => self.expr(expr, at)?,
                };
                if value.data_type.is_some_and(|it| is_text(it) || it.is_nested())
                    && !column_type(data_type).is_ok_and(is_text)
                {
                    self.parsed_texts.insert(value.expr.clone());
                }
                match data_type {
                    ast::DataType::Interval { fields, precision } => {
                        self.interval(value, *fields, *precision)
                    }
                    _ => {
                        let (from, cast) =
                            (value.type_or_text(), self.explicit_cast(value, data_type)?);
                        self.written.note_cast(&cast.expr, from, cast.type_or_text());
                        Ok(cast)
                    }
                }
            }
            Sql::UnaryOp { op, expr } => match (op, &**expr) {
                (
                    UnaryOperator::Minus,
                    Sql::Value(ast::ValueWithSpan { value: Value::Number(text, _), .. }),
                ) => self.number(&format!("-{text}")),
                _ => {
                    let operand = self.expr(expr, at)?;
                    self.unary(op, operand)
                }
            },
            Sql::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                self.chain(sql, op, at)
            }
            Sql::BinaryOp { left, op, right } if let Some(test) = containment(left, op, right) => {
                self.is_within(test, at)
            }
            Sql::BinaryOp { left, op, right } => {
                if let (Sql::Tuple(left), Some(op), Sql::Tuple(right)) =
                    (&**left, comparison(op), &**right)
                {
                    return self.compare_rows(left, op, right, at);
                }
                let (left, right) = (self.operand(left, op, at)?, self.operand(right, op, at)?);
                self.binary(left, op, right)
            }
            Sql::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref(), at)
            }
            Sql::Function(function) => self.call(function, at),
            Sql::Subquery(query) => self.scalar_subquery(query, at),
            Sql::Collate { expr, collation } => {
                match name_parts(collation)?.last().map(String::as_str) {
                    Some("C" | "POSIX" | "default") => match self.expr(expr, at)? {
                        text if is_text(text.type_or_text()) || self.format_1 => Ok(text),
                        other => Err(Code::DATATYPE_MISMATCH.error(format!(
                            "collations are not supported by type {}",
                            other.type_name()
                        ))),
                    },
                    _ => Err(Error::unsupported(format!("collation {collation}"))),
                }
            }
            _ => match self.test(sql, at)? {
                Some(test) => Ok(test),
                None => self.special_call(sql, at),
            },
        }
    }

    /// PostgreSQL defines `'a' || id` as `'a' || id::text`, so that cast counts as written.
    fn operand(&mut self, sql: &Sql, op: &BinaryOperator, at: Place) -> Result<Typed> {
        let first_part = self.written.next_place();
        let value = self.expr(sql, at)?;
        let is_noted = self.written.next_place() > first_part
            && value.constant().is_none()
            && !value.type_or_text().is_nested();
        if is_noted && *op == BinaryOperator::StringConcat && !is_text(value.type_or_text()) {
            let text = self.convert(value.clone(), Text)?;
            self.written.note(&text, first_part);
        }
        Ok(value)
    }

    /// The predicates that have a syntax of their own.
    fn test(&mut self, sql: &Sql, at: Place) -> Result<Option<Typed>> {
        let mut truth = |operand: &Sql, test: fn(Expr) -> Expr| {
            Ok(Some(Typed::folded(
                test(self.predicate(operand, Place { clause: "IS", ..at })?),
                Boolean,
            )))
        };
        let (test, negated) = match sql {
            Sql::IsTrue(operand) => return truth(operand, Expr::is_true),
            Sql::IsNotTrue(operand) => return truth(operand, Expr::is_not_true),
            Sql::IsFalse(operand) => return truth(operand, Expr::is_false),
            Sql::IsNotFalse(operand) => return truth(operand, Expr::is_not_false),
            Sql::IsUnknown(operand) => return truth(operand, Expr::is_null),
            Sql::IsNotUnknown(operand) => return truth(operand, Expr::is_not_null),
            Sql::IsNull(operand) => {
                (Typed::folded(self.expr(operand, at)?.expr.is_null(), Boolean), false)
            }
            Sql::IsNotNull(operand) => {
                (Typed::folded(self.expr(operand, at)?.expr.is_not_null(), Boolean), false)
            }
            Sql::IsDistinctFrom(left, right) | Sql::IsNotDistinctFrom(left, right) => {
                let distinct = matches!(sql, Sql::IsDistinctFrom(..));
                let op =
                    if distinct { Operator::IsDistinctFrom } else { Operator::IsNotDistinctFrom };
                let (left, right) = (self.expr(left, at)?, self.expr(right, at)?);
                (self.compare(left, op, right)?, false)
            }
            Sql::Between { expr, negated, low, high } => {
                let (value, low, high) =
                    (self.expr(expr, at)?, self.expr(low, at)?, self.expr(high, at)?);
                let again = self.copy(&value)?;
                let above = self.compare(value, Operator::GtEq, low)?;
                let below = self.compare(again, Operator::LtEq, high)?;
                (Typed::folded(above.expr.and(below.expr), Boolean), *negated)
            }
            Sql::InList { expr, list, negated } if let Sql::Tuple(row) = &**expr => {
                (self.row_in_list(row, list, at)?, *negated)
            }
            Sql::InList { expr, list, negated } => {
                let (value, list) = (self.expr(expr, at)?, self.exprs(list, at)?);
                (self.in_values(value, list, *negated, at.scope)?, false)
            }
            Sql::Exists { subquery, negated } => {
                let subquery = as_subquery(self.subquery(subquery, at)?.plan);
                (Typed::new(Expr::Exists(Exists::new(subquery, *negated)), Boolean), false)
            }
            Sql::InSubquery { expr, subquery, negated } => {
                (self.in_subquery(expr, subquery, *negated, at)?, false)
            }
            Sql::AnyOp { left, compare_op, right, .. } if comparison(compare_op).is_none() => {
                (self.with_each(left, compare_op, right, Operator::Or, at)?, false)
            }
            Sql::AllOp { left, compare_op, right } if comparison(compare_op).is_none() => {
                (self.with_each(left, compare_op, right, Operator::And, at)?, false)
            }
            Sql::AnyOp { left, compare_op, right, .. } => {
                (self.quantified(left, compare_op, right, false, at)?, false)
            }
            Sql::AllOp { left, compare_op, right } => {
                (self.quantified(left, compare_op, right, true, at)?, false)
            }
            _ => return Ok(None),
        };
        Ok(Some(if negated {
            Typed::folded(Expr::Not(Box::new(test.expr)), Boolean)
        } else {
            test
        }))
    }

    fn constant(&mut self, value: &Value) -> Result<Typed> {
        match value {
            Value::Number(text, _) => self.number(text),
            Value::SingleQuotedString(text) => {
                if text.contains('\0') {
                    let message = "invalid byte sequence for encoding \"UTF8\": 0x00";
                    return Err(Code::INVALID_ENCODING.error(message));
                }
                Ok(Typed::untyped(Some(text.clone())))
            }
            Value::Boolean(value) => Ok(Typed::new(lit(*value), Boolean)),
            Value::Null => Ok(Typed::untyped(None)),
            Value::Placeholder(name) if self.for_view => Err(no_parameter(name)),
            Value::Placeholder(name) => {
                let index = parameter_index(name)?;
                self.parameters.resize(self.parameters.len().max(index + 1), None);
                Ok(Typed::parameter(name.clone(), self.parameters[index]))
            }
            other => Err(Error::unsupported(format!("the constant {}", excerpt(other)))),
        }
    }

    fn explicit_cast(&mut self, value: Typed, to: &ast::DataType) -> Result<Typed> {
        use ast::DataType::{Dec, Decimal, Numeric};
        if let Numeric(ast::ExactNumberInfo::None)
        | Decimal(ast::ExactNumberInfo::None)
        | Dec(ast::ExactNumberInfo::None) = to
        {
            return self.numeric_of(value, Context::Explicit);
        }
        let (to, digits) = without_digits(to);
        let to = column_type(&to)?;
        let cast = self.cast(value, to, Context::Explicit)?;
        if matches!(to, ColumnType::Numeric { .. }) {
            self.written.note_sized(&cast);
        }
        Ok(rounded_time(Typed::new(cast, to), digits))
    }

    /// A cast to an interval that may name its fields and the digits of its seconds.
    fn interval(
        &mut self,
        mut value: Typed,
        fields: Option<ast::IntervalFields>,
        precision: Option<u64>,
    ) -> Result<Typed> {
        use Unit::*;
        use ast::IntervalFields as Named;
        let (first, last) = fields.map_or(ALL_FIELDS, |fields| match fields {
            Named::Year => (Year, Year),
            Named::Month | Named::YearToMonth => (Year, Month),
            Named::Day => (Day, Day),
            Named::Hour | Named::DayToHour => (Day, Hour),
            Named::Minute | Named::DayToMinute | Named::HourToMinute => (Day, Minute),
            Named::Second | Named::DayToSecond | Named::HourToSecond => (Day, Second),
            Named::MinuteToSecond => (Minute, Second),
        });
        let is_read = value.data_type.is_none() && (fields.is_some() || !self.format_1);
        if let Some(text) = value.constant_text().filter(|_| is_read) {
            let read = parse_interval(text.trim_ascii(), (first, last))?;
            value = Typed::new(lit(ScalarValue::IntervalMonthDayNano(Some(read))), Interval);
        }
        let value = self.cast(value, Interval, Context::Explicit)?;
        let digits = precision.filter(|_| !self.format_1).map_or(6, |digits| digits.min(6) as u8);
        Ok(match (last, digits) {
            (Second, 6) => Typed::new(value, Interval),
            _ => Typed::call(Kernel::FitInterval { last, digits }, vec![value], Interval),
        })
    }

    /// A run of ANDs or of ORs, which may be too long to follow by recursion.
    fn chain(&mut self, mut sql: &Sql, op: &BinaryOperator, at: Place) -> Result<Typed> {
        let mut operands = Vec::new();
        while let Sql::BinaryOp { left, op: next, right } = sql
            && next == op
        {
            operands.push(&**right);
            sql = left;
        }
        operands.push(sql);
        let (op, name) =
            if *op == BinaryOperator::And { (Operator::And, "AND") } else { (Operator::Or, "OR") };
        let operands = self.exprs(operands.into_iter().rev(), at)?;
        let operands = operands.into_iter().map(|operand| self.boolean(operand, name));
        let operands = operands.collect::<Result<_>>()?;
        self.connect(op, operands)
    }

    fn case(
        &mut self,
        operand: Option<&Sql>,
        arms: &[ast::CaseWhen],
        otherwise: Option<&Sql>,
        at: Place,
    ) -> Result<Typed> {
        let operand = operand.map(|operand| self.expr(operand, at)).transpose()?;
        if let (Some(operand), None) = (&operand, otherwise)
            && let Some(found) = self.look_up(operand, arms, at)?
        {
            return Ok(found);
        }
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for arm in arms {
            let mut condition = self.expr(&arm.condition, at)?;
            if let Some(operand) = &operand {
                let operand = self.copy(operand)?;
                condition = self.compare(operand, Operator::Eq, condition)?;
            }
            conditions.push(self.boolean(condition, "CASE/WHEN")?);
            results.push(self.expr(&arm.result, at)?);
        }
        results.extend(self.exprs(otherwise, at)?);
        // The ELSE has the first say between `text` and `varchar`.
        results.rotate_right(otherwise.iter().len());
        let (mut results, data_type) = self.unify(results, "CASE")?;
        results.rotate_left(otherwise.iter().len());
        self.check_weight(&conditions)?;
        Ok(choose(conditions, results, data_type))
    }

    /// A long CASE of constants over a large operand, which is computed once, and not for each arm.
    /// The catalog's functions are such, with an arm for each relation, and they nest.
    fn look_up(&mut self, key: &Typed, arms: &[ast::CaseWhen], at: Place) -> Result<Option<Typed>> {
        let is_number = |sql: &Sql| match sql {
            Sql::Value(it) if matches!(it.value, Value::SingleQuotedString(_)) => Some(false),
            Sql::Value(it) if let Value::Number(text, _) = &it.value => {
                text.parse::<u32>().ok().map(|_| true)
            }
            _ => None,
        };
        let (of_key, mut nodes) = (key.type_or_text(), 0);
        visit(&key.expr, |_| nodes += 1);
        let is_entry = |arm: &ast::CaseWhen| {
            is_number(&arm.condition) == Some(is_integer(of_key))
                && is_number(&arm.result).is_some()
        };
        let fits = !self.for_view
            && (is_integer(of_key) || is_text(of_key))
            && (nodes > MAX_REPEATED_NODES || has_subquery(&key.expr))
            && arms.len() > MAX_REPEATING_ARMS
            && arms.iter().all(is_entry);
        if !fits {
            return Ok(None);
        }
        let mut keys = self.exprs(arms.iter().map(|arm| &arm.condition), at)?;
        keys.push(key.clone());
        let (mut keys, _) = self.unify(keys, "CASE")?;
        let results = self.exprs(arms.iter().map(|arm| &arm.result), at)?;
        let (results, data_type) = self.unify(results, "CASE")?;
        let key = keys.pop().map(Box::new);
        let arms = keys.into_iter().map(Box::new).zip(results.into_iter().map(Box::new));
        Ok(Some(Typed::new(Expr::Case(Case::new(key, arms.collect(), None)), data_type)))
    }
}

/// The result that goes with the first true condition. One more result is for when none is.
pub(super) fn choose(
    conditions: Vec<Expr>,
    mut results: Vec<Expr>,
    data_type: ColumnType,
) -> Typed {
    // DataFusion turns a boolean CASE into AND and OR, which would evaluate every result.
    if data_type == Boolean && results.iter().any(may_fail) {
        let numbers = results.into_iter().map(|result| cast(result, Int.arrow())).collect();
        return Typed::new(cast(choose(conditions, numbers, Int).expr, Boolean.arrow()), Boolean);
    }
    let otherwise = if results.len() > conditions.len() { results.pop() } else { None };
    let arms = conditions.into_iter().map(Box::new).zip(results.into_iter().map(Box::new));
    Typed::folded(Expr::Case(Case::new(None, arms.collect(), otherwise.map(Box::new))), data_type)
}

/// A timestamp or a time, with only so many digits of a second.
pub(super) fn rounded_time(time: Typed, digits: Option<u8>) -> Typed {
    let returns = time.type_or_text();
    match digits {
        Some(digits @ 0..6) => Typed::call(Kernel::RoundTime(digits), vec![time.expr], returns),
        _ => time,
    }
}

/// Whether an expression computes something that can raise an error.
pub(super) fn may_fail(expr: &Expr) -> bool {
    let mut may_fail = false;
    visit(expr, |node| {
        may_fail |= matches!(node, Expr::ScalarFunction(_))
            || matches!(node, Expr::BinaryExpr(binary) if binary.op.is_numerical_operators());
    });
    may_fail
}

/// The name that PostgreSQL gives to a result column without an alias.
pub fn column_name(sql: &Sql) -> String {
    own_name(sql).unwrap_or_else(|| fallback_name(sql).into())
}

fn own_name(mut sql: &Sql) -> Option<String> {
    let name = loop {
        sql = match sql {
            Sql::Nested(inner)
            | Sql::CompoundFieldAccess { root: inner, .. }
            | Sql::Cast { expr: inner, .. }
            | Sql::Collate { expr: inner, .. } => inner,
            Sql::Case { else_result: Some(inner), .. } => inner,
            Sql::Identifier(name) => return Some(identifier(name)),
            Sql::CompoundIdentifier(parts) => return parts.last().map(identifier),
            Sql::Function(function) => return name_parts(&function.name).ok()?.pop(),
            Sql::Subquery(query) if matches!(*query.body, ast::SetExpr::Values(_)) => {
                break "column1";
            }
            Sql::Subquery(query) => match query.body.as_select()?.projection.first()? {
                ast::SelectItem::ExprWithAlias { alias, .. } => return Some(identifier(alias)),
                ast::SelectItem::UnnamedExpr(inner) => return Some(column_name(inner)),
                _ => return None,
            },
            Sql::Exists { negated: false, .. } => break "exists",
            Sql::Array(_) => break "array",
            _ => return None,
        };
    };
    Some(name.into())
}

fn fallback_name(sql: &Sql) -> &'static str {
    match sql {
        Sql::Nested(inner) => fallback_name(inner),
        Sql::Case { .. } => "case",
        Sql::Cast { data_type: ast::DataType::Interval { .. }, .. } => "interval",
        Sql::Cast { data_type: ast::DataType::Time(..), .. } => "time",
        Sql::Cast { data_type: ast::DataType::Timestamp(_, ast::TimezoneInfo::None), .. } => {
            "timestamp"
        }
        Sql::Cast { data_type: ast::DataType::Timestamp(..), .. } => "timestamptz",
        Sql::Cast { data_type, .. } => {
            let own = column_type(data_type).map(|it| it.element().unwrap_or(it));
            own.map_or("?column?", |data_type| match data_type {
                Boolean => "bool",
                SmallInt => "int2",
                Int => "int4",
                BigInt => "int8",
                Real => "float4",
                Double => "float8",
                Numeric { .. } | AnyNumeric => "numeric",
                Text => "text",
                Uuid => "uuid",
                Json => "json",
                Jsonb => "jsonb",
                Array(_) => "array",
                Varchar { .. } => "varchar",
                Date => "date",
                Timestamp => "timestamp",
                TimestampTz => "timestamptz",
                Interval => "interval",
                Time => "time",
            })
        }
        _ => "?column?",
    }
}
