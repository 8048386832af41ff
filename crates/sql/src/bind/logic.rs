//! AND and OR.
//!
//! Operators work on whole columns, so `n = 0 OR 1 / n > 2` would divide by the zeros. An operand
//! that can fail for ordinary values is therefore evaluated only where the earlier ones leave the
//! result open, as PostgreSQL happens to do.

use std::collections::HashSet;

use datafusion::common::Column;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, binary_expr, lit};
use tidemark_base::Result;
use tidemark_catalog::ColumnType::Boolean;

use super::expr::choose;
use super::{Binder, Typed, visit};
use crate::functions::{Arithmetic, Fails, Function, Kernel};

/// Beyond so many operands that can fail, one CASE serves them all.
const MAX_GUARDED: usize = 8;
/// Each guard repeats the operands before it, so a longer AND has none against overflow.
const MAX_GUARDED_OVERFLOWS: usize = 32;

impl Binder<'_> {
    /// Joins operands with AND or OR, as a balanced tree.
    pub(super) fn connect(&mut self, op: Operator, operands: Vec<Expr>) -> Result<Typed> {
        let minds_overflow = op == Operator::Or || operands.len() <= MAX_GUARDED_OVERFLOWS;
        let overflows = |binder: &Self, operand: &Expr| {
            minds_overflow
                && (op == Operator::Or || is_of_one_table(operand))
                && binder.can_overflow(operand)
        };
        // One CASE for a whole AND would hide the keys of joins, which an overflow is not worth.
        let counts = |it: &&Expr| self.can_fail(it) || op == Operator::Or && overflows(self, it);
        let risky = operands.iter().skip(1).filter(counts).count();
        if risky > MAX_GUARDED && !self.format_1 && operands.iter().all(is_plain) {
            return self.one_by_one(op, operands);
        }
        let mut guarded: Vec<Expr> = Vec::new();
        for (index, operand) in operands.iter().enumerate() {
            let mut guards = Vec::new();
            let is_risky = match self.format_1 {
                true => divides(operand),
                false => self.can_fail(operand) || overflows(self, operand),
            };
            for earlier in operands[..index].iter().filter(|_| is_risky) {
                if self.guards(earlier, op, operand) {
                    guards.push(self.copy(&Typed::new(earlier.clone(), Boolean))?.expr);
                }
            }
            let fails = |guard: &Expr| self.can_fail(guard) || overflows(self, guard);
            let guards = match guards.iter().skip(1).any(fails) && !self.format_1 {
                true => vec![self.one_by_one(op, guards)?.expr],
                false => guards,
            };
            guarded.push(match guards.is_empty() {
                true => operand.clone(),
                false => {
                    let guard = balanced(op, guards);
                    let open = if op == Operator::And {
                        guard.is_not_false()
                    } else {
                        guard.is_not_true()
                    };
                    choose(vec![open], vec![operand.clone()], Boolean).expr
                }
            });
        }
        Ok(Typed::new(balanced(op, guarded), Boolean))
    }

    /// Whether an operand waits for an earlier one. The planner moves each operand of an AND to the
    /// tables that it reads and makes keys of equalities, so a guard must not hide either.
    fn guards(&self, earlier: &Expr, op: Operator, operand: &Expr) -> bool {
        let (divisors, read) = (divisor_columns(operand), earlier.column_refs());
        let tests_divisor =
            read.iter().any(|&column| divisors.contains(column)) && !divides(earlier);
        let tables: HashSet<_> = operand.column_refs().into_iter().map(|it| &it.relation).collect();
        let stays_with_it = || {
            read.iter().all(|column| tables.contains(&column.relation))
                && !earlier.contains_outer()
                && !may_be_key(operand)
                && is_plain(operand)
        };
        is_plain(earlier)
            && (tests_divisor || !self.format_1 && (op == Operator::Or || stays_with_it()))
    }

    /// A row reaches an operand only if no earlier one has decided it.
    fn one_by_one(&mut self, op: Operator, operands: Vec<Expr>) -> Result<Typed> {
        let mut decides = Vec::new();
        for operand in &operands {
            let operand = self.copy(&Typed::new(operand.clone(), Boolean))?.expr;
            decides.push(if op == Operator::And { operand.is_false() } else { operand });
        }
        let mut results = vec![lit(op == Operator::Or); operands.len()];
        results.push(balanced(op, operands));
        Ok(choose(decides, results, Boolean))
    }
}

fn balanced(op: Operator, mut operands: Vec<Expr>) -> Expr {
    if operands.len() <= 1 {
        return operands.pop().unwrap_or(lit(op == Operator::And));
    }
    let right = operands.split_off(operands.len().div_ceil(2));
    Typed::folded(binary_expr(balanced(op, operands), op, balanced(op, right)), Boolean).expr
}

/// Whether it equates values of two tables, as far as the names of their columns tell.
fn may_be_key(test: &Expr) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = test else { return false };
    let columns: Vec<_> = test.column_refs().into_iter().collect();
    let table = columns.first().and_then(|column| column.relation.as_ref());
    let is_of_one = table.is_some() && columns.iter().all(|it| it.relation.as_ref() == table);
    test.contains_outer() || left.any_column_refs() && right.any_column_refs() && !is_of_one
}

/// Whether a node adds, subtracts, multiplies or negates, and no operand of it does.
pub(super) fn is_innermost_growth(node: &Expr) -> bool {
    let grows = |node: &Expr| {
        let op = match (node, Function::of(node).map(|function| function.kernel)) {
            (Expr::Negative(_), _) | (_, Some(Kernel::Negate)) => return true,
            (Expr::BinaryExpr(binary), _) => Arithmetic::of(binary.op),
            (_, Some(Kernel::Arithmetic(op))) => Some(op),
            _ => None,
        };
        op.is_some() && divisor(node).is_none()
    };
    grows(node)
        && match node {
            Expr::BinaryExpr(binary) => !grows(&binary.left) && !grows(&binary.right),
            Expr::ScalarFunction(call) => !call.args.iter().any(grows),
            _ => true,
        }
}

fn is_of_one_table(expr: &Expr) -> bool {
    let tables: HashSet<_> = expr.column_refs().into_iter().map(|it| &it.relation).collect();
    tables.len() <= 1
}

fn divisor(node: &Expr) -> Option<&Expr> {
    let (op, divisor) = match (node, Function::of(node).map(|function| function.kernel)) {
        (Expr::BinaryExpr(binary), _) => (Arithmetic::of(binary.op)?, &*binary.right),
        (Expr::ScalarFunction(call), Some(Kernel::Arithmetic(op))) => (op, &call.args[1]),
        _ => return None,
    };
    matches!(op, Arithmetic::Divide | Arithmetic::Remainder).then_some(divisor)
}

fn divisor_columns(expr: &Expr) -> Vec<Column> {
    let mut columns = Vec::new();
    visit(expr, |node| {
        columns.extend(divisor(node).into_iter().flat_map(Expr::column_refs).cloned())
    });
    columns
}

fn divides(expr: &Expr) -> bool {
    !divisor_columns(expr).is_empty()
}

impl Binder<'_> {
    /// Whether an expression has arithmetic of integers.
    fn can_overflow(&self, expr: &Expr) -> bool {
        let mut can_overflow = false;
        visit(expr, |node| {
            can_overflow |= is_innermost_growth(node) && self.overflowing.contains(node)
        });
        can_overflow
    }

    /// Whether an expression can fail by anything but an overflow.
    fn can_fail(&self, expr: &Expr) -> bool {
        let varies = |expr: &Expr| expr.any_column_refs() || expr.contains_outer();
        let mut can_fail = false;
        visit(expr, |node| {
            can_fail |= divisor(node).is_some_and(varies);
            let Expr::ScalarFunction(call) = node else { return };
            can_fail |= varies(node)
                && match Function::of(node).map(|function| function.kernel) {
                    Some(Kernel::Cast { .. }) => self.parsed_texts.contains(&call.args[0]),
                    Some(Kernel::Regex(_) | Kernel::ScaleInterval { divide: true }) => {
                        varies(&call.args[1])
                    }
                    _ => Fails::of(call) == Fails::OutsideDomain,
                };
        });
        can_fail
    }
}

/// Whether an expression can be repeated anywhere: it has no subquery, and reads no clock or dice.
fn is_plain(expr: &Expr) -> bool {
    let mut plain = !expr.is_volatile();
    visit(expr, |node| {
        plain &= !matches!(node, Expr::Exists(_) | Expr::InSubquery(_) | Expr::ScalarSubquery(_));
        plain &= Function::of(node).is_none_or(|function| function.kernel != Kernel::Now);
    });
    plain
}
