//! What decides which unit a fragment's row is in. Rows with equal keys are in the same one, so a
//! join, aggregate or window on those keys needs no exchange.

use datafusion::logical_expr::{Expr, LogicalPlan};

use super::hints::rename;

/// For each part of the key, the expressions over the fragment's columns that are equal to it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Keys(pub(crate) Vec<Vec<Expr>>);

impl Keys {
    pub(crate) fn of(exprs: &[Expr]) -> Self {
        Self(exprs.iter().map(|expr| vec![expr.clone().unalias()]).collect())
    }

    /// Whether rows that agree on these expressions are in the same unit.
    pub(crate) fn are_among(&self, exprs: &[Expr]) -> bool {
        let is_among =
            |part: &Vec<Expr>| exprs.iter().any(|it| part.contains(&it.clone().unalias()));
        !self.0.is_empty() && self.0.iter().all(is_among)
    }

    /// Whether they are these expressions, in this order.
    pub(crate) fn are(&self, exprs: &[Expr]) -> bool {
        self.0.len() == exprs.len() && self.0.iter().zip(exprs).all(|(part, it)| part.contains(it))
    }

    /// Adds what an inner join's condition makes equal to them.
    pub(crate) fn equate(&mut self, pairs: &[(Expr, Expr)]) {
        for part in &mut self.0 {
            for (left, right) in pairs {
                match (part.contains(left), part.contains(right)) {
                    (true, false) => part.push(right.clone()),
                    (false, true) => part.push(left.clone()),
                    _ => {}
                }
            }
        }
    }

    /// The keys of an operator's result, given those of its one input.
    pub(crate) fn through(&self, node: &LogicalPlan) -> Self {
        let sources = match node {
            LogicalPlan::Projection(projection) => projection.expr.clone(),
            LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.clone(),
            LogicalPlan::SubqueryAlias(alias) => {
                alias.input.schema().iter().map(Expr::from).collect()
            }
            // A list's name then means its elements, so nothing stands for the list.
            LogicalPlan::Unnest(unnest) => {
                let (input, lists) = (unnest.input.schema(), &unnest.list_type_columns);
                let source = |at: &usize| match lists.iter().any(|(list, _)| list == at) {
                    true => Expr::default(),
                    false => Expr::from(input.qualified_field(*at)),
                };
                unnest.dependency_indices.iter().map(source).collect()
            }
            LogicalPlan::Filter(_)
            | LogicalPlan::Window(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Join(_) => return self.clone(),
            _ => return Self::default(),
        };
        let sources = sources.into_iter().map(Expr::unalias);
        let outputs: Vec<_> = sources.zip(node.schema().iter().map(Expr::from)).collect();
        let outputs_of = |source: Expr| {
            outputs.iter().filter(move |(it, _)| *it == source).map(|(_, output)| output.clone())
        };
        let follow = |key: &Expr| {
            let recomputed = rename(key, |column| outputs_of(Expr::Column(column.clone())).next());
            outputs_of(key.clone()).chain(recomputed.filter(|_| key.try_as_col().is_none()))
        };
        let parts: Vec<Vec<_>> =
            self.0.iter().map(|part| part.iter().flat_map(follow).collect()).collect();
        Self(if parts.iter().any(Vec::is_empty) { Vec::new() } else { parts })
    }
}
