//! ON CONFLICT, as a join of the new rows with their table.
//!
//! Every new row comes out, with whether it is written. So a transaction can tell when it has changed
//! the row that one of them met.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::NullEquality;
use datafusion::logical_expr::{
    Case, Expr, Join, JoinConstraint, JoinType, LogicalPlan, Operator, lit,
};
use datafusion::sql::sqlparser::ast;
use tidemark_base::{Code, Result};
use tidemark_catalog::Relation;

use super::dml::assignments_of;
use super::ordering::take_order;
use super::scope::Scope;
use super::select::first_of_each;
use super::subquery::reads_a_row;
use super::{Binder, Rows, Table, Typed, filter, name_parts, refuse};
use crate::{error, identifier};

/// The table is searched by the listed values of a key's column if there are no more than this.
const MAX_SOUGHT: usize = 10_000;

/// For each new row, the whole row to write, whether its key has a row, and whether to write it.
pub(super) struct Outcome {
    pub plan: LogicalPlan,
    pub row: Vec<Expr>,
    pub exists: Expr,
    pub is_written: Expr,
}

/// Fails unless the conflict that a clause names is one on the primary key.
pub(super) fn check_target(on: &ast::OnConflict, table: &Relation, key: &[usize]) -> Result<()> {
    match &on.conflict_target {
        None if on.action == ast::OnConflictAction::DoNothing => Ok(()),
        None => Err(Code::SYNTAX_ERROR
            .error("ON CONFLICT DO UPDATE requires inference specification or constraint name")),
        Some(ast::ConflictTarget::Columns(names)) => {
            let named = names.iter().map(|name| table.position_of(&identifier(name)));
            let is_key = named.collect::<Result<BTreeSet<_>>>()? == key.iter().copied().collect();
            let message =
                "there is no unique or exclusion constraint matching the ON CONFLICT specification";
            is_key.then_some(()).ok_or_else(|| Code(*b"42P10").error(message))
        }
        Some(ast::ConflictTarget::OnConstraint(name)) => match name_parts(name)?.join(".") {
            name if table.may_name_key(&name) => Ok(()),
            name => Err(Code::UNDEFINED_OBJECT.error(format!(
                "constraint \"{name}\" for table \"{}\" does not exist",
                table.name
            ))),
        },
    }
}

pub(super) fn case(condition: Expr, then: Expr, otherwise: Option<Expr>) -> Expr {
    Expr::Case(Case::new(None, vec![(condition.into(), then.into())], otherwise.map(Box::new)))
}

impl Binder<'_> {
    /// What becomes of whole new rows of a keyed table, which the clause knows by `name`.
    pub(super) fn on_conflict(
        &mut self,
        action: &ast::OnConflictAction,
        (table, relation, name): (&Table, &Relation, &str),
        new: Rows,
    ) -> Result<Outcome> {
        let (values, key, visible) = (new.values(), table.primary_key(), relation.visible());
        let keys = Vec::from_iter(key.iter().map(|&at| values[at].clone()));
        let listed = match &new.plan {
            LogicalPlan::Values(it) if it.values.len() <= MAX_SOUGHT => &it.values[..],
            _ => &[],
        };
        let old = self.rows_among((table, relation), listed)?;
        let mut row = Vec::from_iter(values.iter().map(|value| value.expr.clone()));
        let ast::OnConflictAction::DoUpdate(update) = action else {
            let firsts = self.first_of_each_key(new.plan, &keys)?;
            let (plan, exists) = self.beside_own_row(firsts, keys, old, (table, relation))?;
            return Ok(Outcome { plan, row, is_written: !exists.clone(), exists });
        };
        let (old_values, scope) = (old.values(), Scope::of(&old, Some(name.into()))?);
        let scope = scope.beside(Scope::of_row(relation, "excluded", &row))?;
        let (plan, exists) = self.beside_own_row(new.plan, keys, old, (table, relation))?;
        let (indexes, written) = assignments_of(relation, &update.assignments)?;
        let assigned = self.assigned(written, &indexes, relation, scope.at("UPDATE"))?;
        let moves = |(at, value): (&usize, &Expr)| key.contains(at) && *value != row[*at];
        refuse(&[(indexes.iter().zip(&assigned).any(moves), "ON CONFLICT that changes the key")])?;
        let mut is_written = match &update.selection {
            Some(sql) => case(
                exists.clone(),
                self.predicate(sql, scope.at("WHERE"))?.is_true(),
                Some(lit(true)),
            ),
            None => lit(true),
        };
        let plan = self.compute(plan, std::slice::from_mut(&mut is_written))?;
        let is_updated = exists.clone().and(is_written.clone());
        for (at, old) in visible.into_iter().zip(old_values) {
            let updated =
                indexes.iter().position(|it| *it == at).map_or(old.expr, |it| assigned[it].clone());
            row[at] =
                self.tell_times_apart(case(is_updated.clone(), updated, Some(row[at].clone())))?;
        }
        Ok(Outcome { plan, row, exists, is_written })
    }

    /// A table's rows, or at least those that have the key of a `listed` one, if any is listed.
    pub(super) fn rows_among(
        &mut self,
        (table, relation): (&Table, &Relation),
        listed: &[Vec<Expr>],
    ) -> Result<Rows> {
        let mut rows = self.scan(table, &relation.name)?;
        for (&at, column) in table.primary_key().iter().zip(key_of(&rows, (table, relation))) {
            let is_constant = |row: &Vec<Expr>| !row[at].is_volatile() && !reads_a_row(&row[at]);
            if !listed.is_empty() && listed.iter().all(is_constant) {
                let sought =
                    listed.iter().map(|row| Typed::new(row[at].clone(), column.type_or_text()));
                let is_sought = self.in_list(column.clone(), sought.collect(), false)?;
                rows.plan = filter(rows.plan, is_sought.expr)?;
            }
        }
        Ok(rows)
    }

    /// Joins each row of a plan to the one of `old` that has its `keys`, and says whether there is one.
    pub(super) fn beside_own_row(
        &mut self,
        plan: LogicalPlan,
        keys: Vec<Typed>,
        old: Rows,
        table: (&Table, &Relation),
    ) -> Result<(LogicalPlan, Expr)> {
        let (old_keys, mut terms) = (key_of(&old, table), Vec::new());
        for (new, old) in keys.into_iter().zip(&old_keys) {
            terms.push(self.compare(new, Operator::Eq, old.clone())?.expr);
        }
        let (left, right, on) =
            (Arc::new(plan), Arc::new(old.plan), terms.into_iter().reduce(Expr::and));
        let nulls = NullEquality::NullEqualsNothing;
        let join = Join::try_new(
            left,
            right,
            vec![],
            on,
            JoinType::Left,
            JoinConstraint::On,
            nulls,
            false,
        );
        Ok((LogicalPlan::Join(join.map_err(error)?), old_keys[0].expr.clone().is_not_null()))
    }

    fn first_of_each_key(&mut self, mut plan: LogicalPlan, keys: &[Typed]) -> Result<LogicalPlan> {
        if plan.max_rows() == Some(1) {
            return Ok(plan);
        }
        self.keep_listed_order(&mut plan, true)?;
        let order = take_order(&mut plan)?;
        let keys = keys.iter().map(|key| self.ordered(key.clone())).collect();
        first_of_each(plan, keys, Vec::new(), order)
    }
}

/// The key of a table's scanned rows.
pub(super) fn key_of(rows: &Rows, (table, relation): (&Table, &Relation)) -> Vec<Typed> {
    let (values, visible) = (rows.values(), relation.visible());
    let places = table.primary_key().iter().filter_map(|at| visible.iter().position(|it| it == at));
    places.map(|place| values[place].clone()).collect()
}
