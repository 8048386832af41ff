//! The types of parameters that a client leaves open. As in PostgreSQL, the first use decides.

use std::ops::ControlFlow;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{self, Expr as Sql, Value};
use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType;

use super::scope::Scope;
use super::{Binder, Typed, visit};
use crate::lower::parameter_index;
use crate::types::{is_exact, is_integer, is_number, is_text, type_name};

impl Binder<'_> {
    fn type_of_parameter(&self, name: &str) -> Option<ColumnType> {
        *self.parameters.get(parameter_index(name).ok()?)?
    }

    pub(super) fn has_open_parameter(&self, sql: &impl ast::Visit) -> bool {
        let find = |part: &Sql| match part {
            Sql::Value(ast::ValueWithSpan { value: Value::Placeholder(name), .. })
                if self.type_of_parameter(name).is_none() =>
            {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        };
        ast::visit_expressions(sql, find).is_break()
    }

    /// Notes the parameters of SQL that cannot be bound. Only their own casts give them types.
    pub(super) fn count_parameters(&mut self, sql: &impl ast::Visit) {
        let _ = ast::visit_expressions(sql, |part| {
            let bare = if let Sql::Cast { expr, .. } = part { expr } else { part };
            if let Sql::Value(ast::ValueWithSpan { value: Value::Placeholder(_), .. }) = bare {
                _ = self.expr(part, Scope::default().at("WITH"));
            }
            ControlFlow::<()>::Continue(())
        });
    }

    /// Refuses to save an open parameter that has meanwhile got a type in which it might lose a part.
    pub(super) fn check_deduced(&self, value: &Typed, wanted: ColumnType) -> Result<()> {
        let (Expr::Placeholder(parameter), None) = (&value.expr, value.data_type) else {
            return Ok(());
        };
        let keeps_all = |known| {
            known == wanted
                || is_text(known) && is_text(wanted)
                || is_exact(known) && is_exact(wanted)
                || is_integer(known) && is_number(wanted)
        };
        match self.type_of_parameter(&parameter.id).filter(|&known| !keeps_all(known)) {
            None => Ok(()),
            Some(known) => Err(Code(*b"42P08").error(format!(
                "inconsistent types deduced for parameter {}: {} versus {}",
                parameter.id,
                type_name(known),
                type_name(wanted)
            ))),
        }
    }

    /// Whether a plan takes a parameter for text that a later use has given another type.
    pub(super) fn mistakes_parameter(&self, plan: &LogicalPlan) -> bool {
        let mut is_mistaken = false;
        let _never_fails = plan.apply_with_subqueries(|node| {
            node.apply_expressions(|expr| {
                visit(expr, |part| {
                    if let Expr::Placeholder(parameter) = part
                        && let Some(field) = &parameter.field
                        && let Some(known) = self.type_of_parameter(&parameter.id)
                    {
                        is_mistaken |= known.arrow() != *field.data_type();
                    }
                });
                Ok(TreeNodeRecursion::Continue)
            })
        });
        is_mistaken
    }
}
