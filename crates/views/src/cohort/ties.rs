//! Operators that pick among tied rows, and that a view has several copies of.
//!
//! Such an operator orders tied rows by the columns that it keeps. So each copy keeps those of all
//! copies. They are then one vertex, and every reader sees the same choice.

use std::collections::BTreeMap;

use datafusion::logical_expr::{Expr, SortExpr};

use crate::correlation::counts_rows;
use crate::expr::as_column;
use crate::tree::{Id, Ids, Op, Tree};

/// What the copies of one view's operators have been asked for.
#[derive(Clone, Default, PartialEq)]
pub struct Ties {
    /// The columns beyond the operator's keys, by its [`identity`].
    kept: BTreeMap<(Option<Id>, usize), Ids>,
    /// Whether two copies were asked for different ones.
    pub differ: bool,
}

impl Ties {
    /// The columns that a tree's last operator must keep, of which its reader wants the `needed` ones.
    pub fn kept_by(&mut self, tree: &Tree, needed: &Ids) -> Ids {
        let Some(keys) = keys_that_may_tie(tree) else { return needed.clone() };
        let own = &(needed & &tree.columns()) - &keys.iter().filter_map(as_column).collect();
        let shows_choice = match &tree.op {
            Op::Window { calls, .. } => calls.iter().any(|(id, _)| own.contains(id)),
            _ => !own.is_empty(),
        };
        if !shows_choice {
            return needed.clone();
        }
        let kept = self.kept.entry(identity(tree)).or_insert_with(|| own.clone());
        self.differ |= *kept != own;
        kept.extend(own);
        needed | &(&*kept & &tree.columns())
    }
}

/// What all copies of such an operator have in common, and no other has.
fn identity(tree: &Tree) -> (Option<Id>, usize) {
    match &tree.op {
        Op::Window { calls, .. } => (calls.first().map(|(id, _)| *id), 0),
        _ => (tree.columns().first().copied(), choices_in(tree)),
    }
}

/// How many of a tree's operators may pick among tied rows.
pub fn choices_in(tree: &Tree) -> usize {
    usize::from(keys_that_may_tie(tree).is_some())
        + tree.inputs.iter().map(choices_in).sum::<usize>()
}

/// The keys of an operator that tells rows apart though they may agree on those.
fn keys_that_may_tie(tree: &Tree) -> Option<Vec<Expr>> {
    let (group, orders) = match &tree.op {
        Op::TopN { group, order, .. } => (group, vec![&order[..]]),
        Op::Window { partition, calls } => {
            (partition, calls.iter().filter_map(|(_, call)| order_shown_by(call)).collect())
        }
        _ => return None,
    };
    let keys = |order: &[SortExpr]| {
        Vec::from_iter(group.iter().chain(order.iter().map(|key| &key.expr)).cloned())
    };
    orders.into_iter().map(keys).find(|keys| !tree.inputs[0].is_unique_on(keys))
}

/// The order of a call whose result depends on that of tied rows.
pub fn order_shown_by(call: &Expr) -> Option<&[SortExpr]> {
    let picks = |name| matches!(name, "string_agg" | "first_value" | "last_value" | "nth_value");
    match call {
        Expr::WindowFunction(it) if picks(it.fun.name()) || counts_rows(it) => {
            Some(&it.params.order_by)
        }
        Expr::AggregateFunction(it) if picks(it.func.name()) => Some(&it.params.order_by),
        _ => None,
    }
}
