//! Operators: which exist, and in what types they work.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};
use datafusion::sql::sqlparser::ast::{BinaryOperator, UnaryOperator};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::scope::Scope;
use super::subquery::{outer_column, references_in};
use super::{Binder, Typed};
use crate::Zone;
use crate::functions::{Arithmetic, Kernel, cast_scalar};
use crate::lower::checked;
use crate::types::{
    common_type, digits, is_exact, is_float, is_integer, is_number, is_text, is_time, operand_type,
};

impl Binder<'_> {
    pub(super) fn unary(&mut self, op: &UnaryOperator, operand: Typed) -> Result<Typed> {
        let signed = operand.data_type.filter(|&it| is_number(it) || it == Interval);
        match (op, signed) {
            (UnaryOperator::Not, _) => {
                Ok(Typed::folded(Expr::Not(Box::new(self.boolean(operand, "NOT")?)), Boolean))
            }
            (UnaryOperator::Plus, Some(_)) => Ok(operand),
            (UnaryOperator::Plus, _) if operand.data_type.is_none() => self.adopt(operand, Double),
            (UnaryOperator::Minus, Some(data_type)) => {
                Ok(self.number_operator(Expr::Negative(Box::new(operand.expr)), data_type))
            }
            (UnaryOperator::BitwiseNot, Some(data_type)) if is_integer(data_type) => {
                let ones = Typed::new(lit(-1i16), SmallInt);
                self.bitwise(operand, Operator::BitwiseXor, ones)
            }
            (UnaryOperator::PGAbs, _) => self.scalar("abs", vec![operand]),
            (UnaryOperator::PGSquareRoot | UnaryOperator::PGCubeRoot, _)
                if let Some(mut value) =
                    self.arguments(std::slice::from_ref(&operand), &[Double])? =>
            {
                let name = if *op == UnaryOperator::PGSquareRoot { "sqrt" } else { "cbrt" };
                self.scalar(name, vec![Typed::new(value.remove(0), Double)])
            }
            _ => {
                let message = format!("operator does not exist: {op} {}", operand.type_name());
                Err(Code::UNDEFINED_FUNCTION.error(message))
            }
        }
    }

    pub(super) fn binary(
        &mut self,
        left: Typed,
        op: &BinaryOperator,
        right: Typed,
    ) -> Result<Typed> {
        use BinaryOperator as Sql;
        if let Some(value) = self.json_operator(&left, op, &right)? {
            return Ok(value);
        }
        if let Some(value) = self.array_operator(&left, op, &right)? {
            return Ok(value);
        }
        match op {
            Sql::Plus => self.arithmetic(left, Operator::Plus, right),
            Sql::Minus => self.arithmetic(left, Operator::Minus, right),
            Sql::Multiply => self.arithmetic(left, Operator::Multiply, right),
            Sql::Divide => self.arithmetic(left, Operator::Divide, right),
            Sql::Modulo => self.arithmetic(left, Operator::Modulo, right),
            Sql::Eq => self.compare(left, Operator::Eq, right),
            Sql::NotEq => self.compare(left, Operator::NotEq, right),
            Sql::Lt => self.compare(left, Operator::Lt, right),
            Sql::LtEq => self.compare(left, Operator::LtEq, right),
            Sql::Gt => self.compare(left, Operator::Gt, right),
            Sql::GtEq => self.compare(left, Operator::GtEq, right),
            Sql::BitwiseAnd => self.bitwise(left, Operator::BitwiseAnd, right),
            Sql::BitwiseOr => self.bitwise(left, Operator::BitwiseOr, right),
            Sql::PGBitwiseXor => self.bitwise(left, Operator::BitwiseXor, right),
            Sql::PGBitwiseShiftLeft | Sql::PGBitwiseShiftRight => self.shift_bits(left, op, right),
            Sql::PGExp => self.scalar("power", vec![left, right]),
            Sql::PGStartsWith => self.scalar("starts_with", vec![left, right]),
            Sql::StringConcat if is_text(left.type_or_text()) || is_text(right.type_or_text()) => {
                let (left, right) = (self.convert(left, Text)?, self.convert(right, Text)?);
                Ok(self.widening(binary_expr(left, Operator::StringConcat, right)))
            }
            Sql::StringConcat => Err(no_operator(&left, op, &right)),
            _ => self
                .pattern_test(&left, op, &right)?
                .ok_or_else(|| Error::unsupported(format!("operator {op}"))),
        }
    }

    /// An arithmetic operator whose result has its first operand's type.
    fn plain_operator(&self, expr: Expr, data_type: ColumnType) -> Typed {
        let folded = Typed::folded(expr, data_type);
        if self.for_view { folded } else { Typed::new(checked(folded.expr, data_type), data_type) }
    }

    /// The same for numbers, whose overflow AND and OR then guard against.
    fn number_operator(&mut self, expr: Expr, data_type: ColumnType) -> Typed {
        let value = self.plain_operator(expr, data_type);
        if is_integer(data_type) && super::logic::is_innermost_growth(&value.expr) {
            self.overflowing.insert(value.expr.clone());
        }
        value
    }

    /// Gives each operand without a type that of the other.
    fn pair(&mut self, left: Typed, right: Typed) -> Result<(Typed, Typed)> {
        let left = self.adopt(left, right.type_or_text())?;
        let right = self.adopt(right, left.type_or_text())?;
        Ok((left, right))
    }

    pub(super) fn arithmetic(&mut self, left: Typed, op: Operator, right: Typed) -> Result<Typed> {
        if [&left, &right]
            .iter()
            .any(|it| it.data_type.is_some_and(|it| is_time(it) || matches!(it, Interval | Time)))
        {
            return self.time_arithmetic(left, op, right);
        }
        let missing = no_operator(&left, op, &right);
        let (left, right) = self.pair(left, right)?;
        let (a, b) = (left.type_or_text(), right.type_or_text());
        match (operand_type(a, b), Arithmetic::of(op)) {
            (Some(Numeric { .. } | AnyNumeric), Some(op)) => {
                self.numeric_arithmetic(left, op, right)
            }
            (Some(common), _)
                if is_integer(common) || (is_float(common) && op != Operator::Modulo) =>
            {
                // But for `%`, PostgreSQL has operators between any two integers, or any two floats.
                for operand in [&left, &right] {
                    if op == Operator::Modulo
                        || is_float(operand.type_or_text()) != is_float(common)
                    {
                        self.note_implied(operand, common)?;
                    }
                }
                let (left, right) = (self.convert(left, common)?, self.convert(right, common)?);
                Ok(self.number_operator(binary_expr(left, op, right), common))
            }
            _ => Err(missing),
        }
    }

    fn time_arithmetic(&mut self, left: Typed, op: Operator, right: Typed) -> Result<Typed> {
        use Operator::{Divide, Minus, Multiply, Plus};
        let missing = no_operator(&left, op, &right);
        let is_unclear = |date: &Typed, other| date.data_type == Some(Date) && may_be_days(other);
        if op == Plus && !self.is_lax && (is_unclear(&left, &right) || is_unclear(&right, &left)) {
            let (left, right) = (left.type_name(), right.type_name());
            return Err(Code(*b"42725").error(format!(
                "operator is not unique: {left} + {right}; cast to integer or to interval"
            )));
        }
        let guess = |other: &Typed| match op {
            Plus => Interval,
            Minus => other.type_or_text(),
            _ => Double,
        };
        let left = self.adopt(left, guess(&right))?;
        let right = self.adopt(right, guess(&left))?;
        Ok(match (left.type_or_text(), op, right.type_or_text()) {
            (Time, Plus, Time) => return Err(missing),
            // A time of day is computed with as the interval since midnight.
            (a @ Time, _, b) | (a, _, b @ Time) => {
                let [left, right] = [left, right].map(|value| match value.data_type {
                    Some(Time) => self.convert(value, Interval).map(|it| Typed::new(it, Interval)),
                    _ => Ok(value),
                });
                let value = self.time_arithmetic(left?, op, right?)?;
                match (a, op, b) {
                    (Time, Plus | Minus, Interval) | (Interval, Plus, Time) => {
                        Typed::new(self.convert(value, Time)?, Time)
                    }
                    _ => value,
                }
            }
            (Interval, Plus | Minus, Interval) => {
                self.plain_operator(binary_expr(left.expr, op, right.expr), Interval)
            }
            (Interval, Multiply | Divide, b) if is_number(b) => {
                let args = vec![left.expr, self.implied_cast(right, Double)?];
                Typed::call(Kernel::ScaleInterval { divide: op == Divide }, args, Interval)
            }
            (a, Multiply, Interval) if is_number(a) => self.time_arithmetic(right, op, left)?,
            (Interval, Plus, b) if is_time(b) => self.time_arithmetic(right, op, left)?,
            (SmallInt | Int, Plus, Date) => self.time_arithmetic(right, op, left)?,
            (Date, Plus | Minus, SmallInt | Int) => {
                let days = Typed::new(self.implied_cast(right, Int)?, Int);
                let days =
                    if op == Minus { self.unary(&UnaryOperator::Minus, days)? } else { days };
                Typed::call(Kernel::AddDays, vec![left.expr, days.expr], Date)
            }
            (TimestampTz, Plus | Minus, Interval)
                if self.zone != Zone::UTC && !is_only_time(&right) =>
            {
                let kernel = Kernel::Shift { zone: self.zone, back: op == Minus };
                Typed::call(kernel, vec![left.expr, right.expr], TimestampTz)
            }
            (a, Plus | Minus, Interval) if is_time(a) => {
                let returns = if a == Date { Timestamp } else { a };
                let time = self.convert(left, returns)?;
                self.plain_operator(binary_expr(time, op, right.expr), returns)
            }
            (a, Minus, b) if is_time(a) && is_time(b) => {
                let common = operand_type(a, b).ok_or(missing)?;
                let args =
                    vec![self.implied_cast(left, common)?, self.implied_cast(right, common)?];
                Typed::call(Kernel::Difference, args, if common == Date { Int } else { Interval })
            }
            _ => return Err(missing),
        })
    }

    pub(super) fn compare(&mut self, left: Typed, op: Operator, right: Typed) -> Result<Typed> {
        let (left, right) = self.comparands(left, op, right)?;
        Ok(Typed::folded(binary_expr(left, op, right), Boolean))
    }

    /// Two values in the type in which they are compared.
    pub(super) fn comparands(
        &mut self,
        left: Typed,
        op: Operator,
        right: Typed,
    ) -> Result<(Expr, Expr)> {
        let (left, right) = self.pair(left, right)?;
        let right = narrowed(right, left.type_or_text());
        let left = narrowed(left, right.type_or_text());
        let common = self.operand_type(left.type_or_text(), right.type_or_text());
        let common = common.ok_or_else(|| no_operator(&left, op, &right))?;
        Ok((self.comparand(left, common)?, self.comparand(right, common)?))
    }

    fn comparand(&mut self, value: Typed, common: ColumnType) -> Result<Expr> {
        value.check_comparable()?;
        Ok(Typed::new(self.convert(value, common)?, common).comparable())
    }

    /// `value IN (...)`. Two or more items that read no column first take the type that they have in
    /// common with the value, as in a UNION.
    pub(super) fn in_values(
        &mut self,
        mut value: Typed,
        mut list: Vec<Typed>,
        negated: bool,
        scope: &Scope,
    ) -> Result<Typed> {
        let reads_row = |item: &Expr| {
            let mut outer = references_in(item).into_iter().filter_map(outer_column);
            item.any_column_refs() || outer.any(|column| scope.has(column))
        };
        let mut constants: Vec<_> = list.iter_mut().filter(|item| !reads_row(&item.expr)).collect();
        if constants.len() > 1
            && let Some(common) = self.give_one_type(&mut constants, value.data_type)?
        {
            value = self.adopt(value, common)?;
        }
        // Each other item is compared on its own, so a float among them rounds no exact one.
        let is_rounded = |item: &Typed| item.data_type.is_some_and(is_float);
        let is_mixed = list.iter().any(is_rounded) && !list.iter().all(is_rounded);
        let is_exact = value.data_type.is_some_and(is_exact) && !value.expr.is_volatile();
        if !is_mixed || !is_exact || self.format_1 {
            return self.in_list(value, list, negated);
        }
        let (floats, others) = list.into_iter().partition(is_rounded);
        let again = self.copy(&value)?;
        let (first, second) =
            (self.in_list(value, floats, negated)?, self.in_list(again, others, negated)?);
        let op = if negated { Operator::And } else { Operator::Or };
        Ok(Typed::folded(binary_expr(first.expr, op, second.expr), Boolean))
    }

    /// Gives items the type that they have in common, with another if there is one. Exact numbers
    /// keep their own, since they compare the same in any.
    pub(super) fn give_one_type(
        &mut self,
        items: &mut [&mut Typed],
        other: Option<ColumnType>,
    ) -> Result<Option<ColumnType>> {
        let mut types = other.into_iter().chain(items.iter().filter_map(|item| item.data_type));
        let common = types.next().and_then(|first| types.try_fold(first, common_type));
        let Some(common) = common.filter(|_| !self.format_1) else { return Ok(None) };
        for item in items {
            // A quoted item that is no such value may yet be one of the tested value's type.
            let Ok(typed) = self.adopt(item.clone(), common) else { continue };
            **item = typed;
            if is_float(common) || is_time(common) {
                **item = Typed::new(self.convert(item.clone(), common)?, common);
            }
        }
        Ok(Some(common))
    }

    pub(super) fn in_list(
        &mut self,
        value: Typed,
        list: Vec<Typed>,
        negated: bool,
    ) -> Result<Typed> {
        let value =
            self.adopt(value, list.iter().find_map(|item| item.data_type).unwrap_or(Text))?;
        let (own, mut common, mut items) = (value.type_or_text(), value.type_or_text(), Vec::new());
        for item in list {
            let item = narrowed(self.adopt(item, own)?, own);
            let both = self.operand_type(common, item.type_or_text());
            common = both.ok_or_else(|| no_operator(&value, Operator::Eq, &item))?;
            items.push(item);
        }
        // A list is searched by bits, in which 0 and -0 differ.
        let mut member = |value| {
            let expr = self.comparand(value, common)?;
            Ok(if is_float(common) {
                Typed::call(Kernel::Canonical, vec![expr], common).expr
            } else {
                expr
            })
        };
        let (value, items) =
            (member(value)?, items.into_iter().map(member).collect::<Result<_>>()?);
        Ok(Typed::folded(value.in_list(items, negated), Boolean))
    }

    fn bitwise(&mut self, left: Typed, op: Operator, right: Typed) -> Result<Typed> {
        let (left, right) = self.pair(left, right)?;
        let common =
            operand_type(left.type_or_text(), right.type_or_text()).filter(|&it| is_integer(it));
        let common = common.ok_or_else(|| no_operator(&left, op, &right))?;
        Ok(Typed::folded(
            binary_expr(self.implied_cast(left, common)?, op, self.implied_cast(right, common)?),
            common,
        ))
    }

    fn shift_bits(&mut self, value: Typed, op: &BinaryOperator, count: Typed) -> Result<Typed> {
        let (returns, left) =
            (value.data_type.unwrap_or(Int), *op == BinaryOperator::PGBitwiseShiftLeft);
        let args = self.arguments(&[value.clone(), count.clone()], &[returns, Int])?;
        let args =
            args.filter(|_| is_integer(returns)).ok_or_else(|| no_operator(&value, op, &count))?;
        Ok(Typed::call(Kernel::ShiftBits { left }, args, returns))
    }

    /// An operator or function of DataFusion's that gives text. A view's plan keeps it as it is.
    pub(super) fn widening(&self, expr: Expr) -> Typed {
        self.plain_operator(expr, Text)
    }
}

/// Whether a value without a type may be a bare number, which as an interval would count seconds.
fn may_be_days(value: &Typed) -> bool {
    let is_number = value.constant_text().is_some_and(|text| text.trim().parse::<f64>().is_ok());
    value.data_type.is_none() && (is_number || value.constant().is_none())
}

/// Whether an interval is a constant without months or days, and so as long in every zone.
fn is_only_time(interval: &Typed) -> bool {
    matches!(interval.constant(), Some(ScalarValue::IntervalMonthDayNano(Some(it)))
        if it.months == 0 && it.days == 0)
}

/// An exact constant in the type of the value that it is compared with, if that loses nothing.
/// The column then needs no cast, which is faster and lets the comparison prune a scan.
fn narrowed(value: Typed, to: ColumnType) -> Typed {
    let same_value = |constant: &ScalarValue| {
        let from =
            value.data_type.filter(|&from| from != to && digits(from).and(digits(to)).is_some())?;
        let narrow = cast_scalar(constant, to, Zone::UTC, false).ok()?;
        (cast_scalar(&narrow, from, Zone::UTC, false).ok()? == *constant).then_some(narrow)
    };
    match value.constant().and_then(same_value) {
        Some(narrow) => Typed::new(lit(narrow), to),
        None => value,
    }
}

pub(super) fn no_operator(left: &Typed, op: impl std::fmt::Display, right: &Typed) -> Error {
    let (left, right) = (left.type_name(), right.type_name());
    Code::UNDEFINED_FUNCTION.error(format!("operator does not exist: {left} {op} {right}"))
}
