//! Subqueries behind an AND, an OR, a CASE or an aggregate's FILTER.
//!
//! A subquery's join sees every outer row, even one that an earlier operand has decided. So each outer
//! row says in a column whether it needs the subquery, and whatever can fail there waits for that.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::expr::{AggregateFunction, InList, InSubquery};
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, LogicalPlan, Operator, Subquery, binary_expr, lit,
};
use tidemark_base::Result;
use tidemark_sql::Function;

use crate::convert::{Converter, Query, Scope, rewrite};
use crate::expr::{any, can_fail, case, may_fail, term_after, uses_now, uses_only};
use crate::tree::{Ids, Op, Tree};

impl Converter {
    /// Translates an expression that is needed only for the rows that pass `guard`.
    pub fn guarded(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        expr: &Expr,
        guard: Option<&Expr>,
    ) -> Result<Expr> {
        // Searching anew from each link of a long chain would take quadratic time.
        if !any(expr, may_fail_on_outer_row) {
            return rewrite(expr, |part| self.part(tree, scope, part));
        }
        rewrite(expr, |part| match self.guarded_part((tree, scope), part, guard)? {
            None => self.part(tree, scope, part),
            guarded => Ok(guarded),
        })
    }

    /// Whether it is an AND, an OR or a CASE that keeps rows from a subquery which could fail on them.
    pub fn guards_subquery(&self, part: &Expr) -> bool {
        let is_logic = matches!(part, Expr::BinaryExpr(it) if it.op.is_logic_operator());
        let chooses = is_logic || matches!(part, Expr::Case(_));
        chooses && !self.is_format_1 && any(part, may_fail_on_outer_row)
    }

    /// Translates a part that sets a guard, or needs one.
    fn guarded_part(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        part: &Expr,
        guard: Option<&Expr>,
    ) -> Result<Option<Expr>> {
        let is_risky = |part: &Expr| any(part, may_fail_on_outer_row);
        Ok(Some(match (part, guard) {
            _ if self.is_format_1 => return Ok(None),
            (Expr::BinaryExpr(BinaryExpr { left, op, right }), _)
                if op.is_logic_operator() && is_risky(part) =>
            {
                let left = self.guarded((tree, scope), left, guard)?;
                let is_open =
                    if *op == Operator::And { Expr::is_not_false } else { Expr::is_not_true };
                let guard = self.and_then(guard, is_open(left.clone()));
                binary_expr(left, *op, self.guarded((tree, scope), right, guard.as_ref())?)
            }
            (Expr::Case(whole), _) if whole.expr.is_none() && is_risky(part) => {
                self.guarded_case((tree, scope), whole, guard)?
            }
            (Expr::AggregateFunction(_) | Expr::WindowFunction(_), _) if is_risky(part) => {
                return self.guarded_call((tree, scope), part.clone());
            }
            (_, Some(guard)) if may_fail_on_outer_row(part) => {
                self.guarded_subquery((tree, scope), part, guard)?
            }
            _ => return Ok(None),
        }))
    }

    fn guarded_case(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        whole: &Case,
        guard: Option<&Expr>,
    ) -> Result<Expr> {
        let (mut arms, mut passed) = (Vec::new(), Vec::new());
        // The rows that reach an arm, as one flat CASE however many arms come before it.
        let reaching = |this: &Self, passed: &[(Expr, Expr)], last: Expr, expr: &Expr| {
            let own = || if passed.is_empty() { last } else { case(passed.to_vec(), last) };
            any(expr, may_fail_on_outer_row).then(|| this.and_then(guard, own())).flatten()
        };
        for (when, then) in &whole.when_then_expr {
            let when = self.guarded(
                (tree, scope),
                when,
                reaching(self, &passed, lit(true), when).as_ref(),
            )?;
            let taken = reaching(self, &passed, when.clone().is_true(), then);
            arms.push((
                when.clone().into(),
                self.guarded((tree, scope), then, taken.as_ref())?.into(),
            ));
            passed.push((when, lit(false)));
        }
        let otherwise = whole.else_expr.as_ref().map(|it| {
            self.guarded((tree, scope), it, reaching(self, &passed, lit(true), it).as_ref())
                .map(Box::new)
        });
        Ok(Expr::Case(Case::new(None, arms, otherwise.transpose()?)))
    }

    /// Translates a call that has a FILTER, whose arguments are needed only for the rows that pass.
    fn guarded_call(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        mut call: Expr,
    ) -> Result<Option<Expr>> {
        let (passing, others) = operands(&mut call);
        let Some((filter, arguments)) = passing else { return Ok(None) };
        *filter = self.expr(tree, scope, filter)?;
        let guard = self.and_then(None, filter.clone().is_true());
        for argument in arguments {
            *argument = self.guarded((tree, scope), argument, guard.as_ref())?;
        }
        for other in others {
            *other = self.expr(tree, scope, other)?;
        }
        Ok(Some(call))
    }

    fn guarded_subquery(
        &mut self,
        (tree, scope): (&mut Tree, &Scope),
        part: &Expr,
        guard: &Expr,
    ) -> Result<Expr> {
        let mut is_needed = guard.clone();
        let rows = std::mem::replace(tree, Tree::unit());
        *tree = rows.compute(std::slice::from_mut(&mut is_needed), &mut self.types)?;
        let inner = scope.needed_if(is_needed.clone());
        let Expr::InSubquery(test @ InSubquery { expr, .. }) = part else {
            return self.subquery_value(tree, &inner, part);
        };
        let value = self.guarded((tree, scope), expr, Some(&is_needed))?;
        let value = self.only_if(&is_needed, value)?;
        self.membership_value(tree, &inner, value, test)
    }

    /// Keeps a subquery from failing for the outer rows that do not need it.
    pub fn spare_decided_rows(&self, subquery: &mut Query, is_needed: &Expr) -> Result<()> {
        self.spare(&mut subquery.tree, is_needed)?;
        let own = own_columns(&[&subquery.tree]);
        subquery.outputs.iter_mut().try_for_each(|it| self.spare_value(it, &own, is_needed))
    }

    fn spare(&self, tree: &mut Tree, is_needed: &Expr) -> Result<()> {
        if tree.outer_references().is_empty() {
            return Ok(());
        }
        let own = own_columns(&tree.inputs.iter().collect::<Vec<_>>());
        let mut values = Vec::new();
        match &mut tree.op {
            Op::Filter(terms) | Op::Join { on: terms, .. } => {
                for term in terms.iter_mut().filter(|it| self.depends_on_row(it, &own)) {
                    if sides_of_equality(term).is_none() {
                        *term = term_after(is_needed.clone(), term.clone());
                        continue;
                    }
                    // Each side by itself, so that it stays a key.
                    values.extend(sides_of_equality(term).into_iter().flatten());
                }
            }
            op => {
                for expr in op.exprs_mut() {
                    if !matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) {
                        values.push(expr);
                        continue;
                    }
                    let (passing, others) = operands(expr);
                    if let Some((filter, arguments)) = passing {
                        values.push(filter);
                        values.extend(arguments);
                    }
                    values.extend(others);
                }
            }
        }
        values.into_iter().try_for_each(|value| self.spare_value(value, &own, is_needed))?;
        tree.inputs.iter_mut().try_for_each(|input| self.spare(input, is_needed))
    }

    fn spare_value(&self, value: &mut Expr, own: &Ids, is_needed: &Expr) -> Result<()> {
        if self.depends_on_row(value, own) {
            *value = self.only_if(is_needed, value.clone())?;
        }
        Ok(())
    }

    /// Whether it can fail for one outer row and not for another.
    fn depends_on_row(&self, expr: &Expr, own: &Ids) -> bool {
        !uses_only(expr, own) && !uses_now(expr) && may_fail(expr, &self.types, self.before_5)
    }

    /// Keeps what a view's window computes from a row from failing, if the call's FILTER rejects it.
    pub fn spare_rejected_rows(&self, mut call: Expr) -> Result<Expr> {
        if let (Some((filter, arguments)), _) = operands(&mut call)
            && !self.is_format_1
            && !self.is_query
        {
            for value in arguments {
                if value.any_column_refs() && may_fail(value, &self.types, self.before_5) {
                    *value = self.only_if(filter, value.clone())?;
                }
            }
        }
        Ok(call)
    }

    /// A guard for fewer rows. A test that cannot be repeated elsewhere guards nothing.
    fn and_then(&self, guard: Option<&Expr>, test: Expr) -> Option<Expr> {
        // Only a comparison that cannot fail can become a column of a stream's rows (`verdicts`).
        let needs_clock = uses_now(&test) && (self.before_5 || can_fail(&test, &self.types));
        match guard {
            _ if test.is_volatile() || needs_clock || test == lit(true) => guard.cloned(),
            Some(guard) => Some(case(vec![(guard.clone(), test)], lit(false))),
            None => Some(test),
        }
    }

    fn only_if(&self, guard: &Expr, value: Expr) -> Result<Expr> {
        let null = self.types.null(&value)?;
        Ok(case(vec![(guard.clone(), value)], null))
    }
}

/// The two values that a term equates, however it is written.
fn sides_of_equality(term: &mut Expr) -> Option<[&mut Expr; 2]> {
    let (term, wanted) = match term {
        Expr::Not(inner) => (&mut **inner, [Operator::NotEq, Operator::IsDistinctFrom]),
        term => (term, [Operator::Eq, Operator::IsNotDistinctFrom]),
    };
    match term {
        Expr::BinaryExpr(it) if wanted.contains(&it.op) => Some([&mut it.left, &mut it.right]),
        Expr::InList(InList { expr, list, .. }) => match &mut list[..] {
            [only] => Some([expr, only]),
            _ => None,
        },
        _ => None,
    }
}

/// The columns of these trees that are the same for every outer row.
fn own_columns(trees: &[&Tree]) -> Ids {
    let is_shared = trees.iter().all(|tree| tree.outer_references().is_empty());
    trees.iter().filter(|_| is_shared).flat_map(|tree| tree.columns()).collect()
}

/// A call's FILTER with what is computed for the rows that pass it, and its other operands.
type Operands<'a> = (Option<(&'a mut Expr, Vec<&'a mut Expr>)>, Vec<&'a mut Expr>);

fn operands(call: &mut Expr) -> Operands<'_> {
    let (filter, mut arguments, mut others): (_, Vec<_>, Vec<_>) = match call {
        Expr::AggregateFunction(AggregateFunction { params: it, .. }) => {
            let order = it.order_by.iter_mut().map(|key| &mut key.expr);
            (it.filter.as_deref_mut(), it.args.iter_mut().chain(order).collect(), Vec::new())
        }
        Expr::WindowFunction(call) => {
            let it = &mut call.params;
            let order = it.order_by.iter_mut().map(|key| &mut key.expr);
            let window = it.partition_by.iter_mut().chain(order).collect();
            (it.filter.as_deref_mut(), it.args.iter_mut().collect(), window)
        }
        _ => Default::default(),
    };
    if filter.is_none() {
        others.append(&mut arguments);
    }
    (filter.map(|filter| (filter, arguments)), others)
}

pub fn subquery_of(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(test) => Some(&test.subquery),
        Expr::InSubquery(test) => Some(&test.subquery),
        _ => None,
    }
}

pub fn computes(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(binary) => binary.op.is_numerical_operators(),
        Expr::ScalarFunction(call) => !call.args.is_empty() && call.name() != "canonical",
        _ => matches!(expr, Expr::Negative(_)),
    }
}

/// Whether it is `random()`, or a subquery that calls it. Our own functions only pose as volatile.
pub fn is_random(part: &Expr) -> bool {
    let draws = |part: &Expr| {
        part.is_volatile_node()
            && matches!(part, Expr::ScalarFunction(it) if Function::from_udf(&it.func).is_none())
    };
    draws(part) || subquery_of(part).is_some_and(|it| plan_has(&it.subquery, draws))
}

/// Whether any part of any expression of a plan, or of its subqueries, passes the test.
pub fn plan_has(plan: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> bool {
    let mut is_found = false;
    let _never_fails = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            is_found |= any(expr, &test);
            Ok(TreeNodeRecursion::Continue)
        })
    });
    is_found
}

/// Whether it is a subquery whose join computes something for the outer row.
fn may_fail_on_outer_row(expr: &Expr) -> bool {
    let computes_value = |test: &InSubquery| any(&test.expr, computes) && !uses_now(&test.expr);
    matches!(expr, Expr::InSubquery(test) if computes_value(test))
        || subquery_of(expr)
            .is_some_and(|it| !it.outer_ref_columns.is_empty() && plan_has(&it.subquery, computes))
}
