//! `tstzrange(a, b) @> t` and its like, as comparisons. There is no type of ranges.

use datafusion::logical_expr::{Operator, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr as Sql};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, Date, Timestamp, TimestampTz};

use super::call::{Call, function_name, no_function};
use super::expr::choose;
use super::scope::Place;
use super::{Binder, Typed};
use crate::failing;

/// The call that makes the range of such a test, the type of its bounds, and the tested time.
pub(super) fn containment<'a>(
    left: &'a Sql,
    op: &BinaryOperator,
    right: &'a Sql,
) -> Option<(&'a ast::Function, ColumnType, &'a Sql)> {
    let (call, time) = match (left, right) {
        (Sql::Function(call), time) if op.to_string() == "@>" => (call, time),
        (time, Sql::Function(call)) if op.to_string() == "<@" => (call, time),
        _ => return None,
    };
    let of = match &*function_name(&call.name).ok()? {
        "tstzrange" => TimestampTz,
        "tsrange" => Timestamp,
        "daterange" => Date,
        _ => return None,
    };
    Some((call, of, time))
}

impl Binder<'_> {
    /// A bound that is NULL leaves its end open.
    pub(super) fn is_within(
        &mut self,
        (range, of, time): (&ast::Function, ColumnType, &Sql),
        at: Place,
    ) -> Result<Typed> {
        let call = Call::new(range)?;
        call.check_not_aggregate()?;
        let (args, time) = (self.exprs(call.args.iter().copied(), at)?, self.expr(time, at)?);
        let (bounds, brackets) = match &args[..] {
            [bounds @ .., last] if bounds.len() == 2 => (bounds, last.constant_text()),
            bounds => (bounds, Some("[)")),
        };
        let bounds =
            self.arguments(bounds, &[of; 2])?.ok_or_else(|| no_function(&call.name, &args))?;
        let (Some(brackets @ ("[)" | "[]" | "(]" | "()")), true) =
            (brackets, time.data_type == Some(of))
        else {
            return Err(Error::unsupported(format!("this use of {}", call.name)));
        };
        let [start, end] = [0, 1].map(|at| Typed::new(bounds[at].clone(), of));
        let is_reversed = self.copy(&start)?.expr.gt(self.copy(&end)?.expr);
        let reversed = Code(*b"22000")
            .error("range lower bound must be less than or equal to range upper bound");
        let checked = |bound: Typed| {
            choose(vec![is_reversed.clone()], vec![failing(&reversed, of), bound.expr], of)
        };
        // If one test were false, AND would not ask whether the other fails.
        let (start, end) = (if self.before_5 { start } else { checked(start) }, checked(end));
        let above = if brackets.starts_with('[') { Operator::GtEq } else { Operator::Gt };
        let below = if brackets.ends_with(']') { Operator::LtEq } else { Operator::Lt };
        // A NULL time gives NULL, even if both ends are open.
        let is_known = self.copy(&time)?.expr.is_not_null();
        let mut tests = vec![choose(vec![is_known], vec![lit(true)], ColumnType::Boolean).expr];
        for (op, bound) in [(above, start), (below, end)] {
            let (time, is_open) = (self.copy(&time)?, self.copy(&bound)?.expr.is_null());
            let test = self.compare(time, op, bound)?.expr;
            tests.push(self.connect(Operator::Or, vec![is_open, test])?.expr);
        }
        self.connect(Operator::And, tests)
    }
}
