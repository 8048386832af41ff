//! Views whose rows are worked out period by period, such as each district's share of a minute's
//! total, or its rank in that minute. One late row can change all of a period's rows.
//!
//! They stay where they are worked out, in the order of period and name. A read by name then skips
//! from period to period.

use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;
use tidemark_dataflow::operators::JoinKind;
use tidemark_dataflow::{Output, VertexId};

use super::copies::has_fixed_width;
use super::{Builder, Copies, Flow, is_name};
use crate::draft::{Node, Spec};
use crate::expr::{as_column, col, is_time_bucket};

impl Builder<'_> {
    /// Whether a column is a timestamp by whose buckets an aggregate has grouped rows.
    fn is_period(&self, vertex: VertexId, column: usize) -> bool {
        let of_input = |input: VertexId, column: usize| {
            column < self.draft.facts(input).types.len() && self.is_period(input, column)
        };
        let is_bucket = match self.draft.node(vertex) {
            Node::Map { input, columns, .. } => {
                as_column(&columns[column]).is_some_and(|column| of_input(*input, column))
            }
            Node::Aggregate(it) => it.keys.get(column).is_some_and(is_time_bucket),
            Node::Rollup(it) => (it.keys.get(column))
                .is_some_and(|key| is_time_bucket(key) || self.is_fact_bucket(it.facts, key)),
            Node::Operator { inputs, operator: Spec::Window(_) | Spec::Join(_) } => {
                of_input(inputs[0], column)
            }
            _ => false,
        };
        is_bucket
            && self.copies == Copies::Spared
            && matches!(self.draft.facts(vertex).types.get(column), DataType::Timestamp(..))
    }

    /// Whether there is one row for each period, and `keys` is that column.
    pub(super) fn is_by_period(&self, rows: VertexId, keys: &[usize]) -> bool {
        matches!(*keys, [key] if self.is_period(rows, key))
            && self.draft.facts(rows).is_unique_on(keys)
    }

    /// The keys by which to store rows that are placed by a period, and are told apart by a `name`.
    pub(super) fn period_and(&self, name: usize, rows: VertexId) -> Option<Vec<usize>> {
        let facts = self.draft.facts(rows);
        let &[period] = facts.placed_by.as_deref()? else { return None };
        let is_key = facts.unique_on.as_ref()?.contains(&name) && is_name(facts.types.get(name));
        (is_key && self.is_period(rows, period)).then(|| vec![period, name])
    }

    /// A view of all that a join of rows with their period's one row gives, or with the one row for them
    /// all, read from its state.
    pub(super) fn pairs_of_join(&self, flow: &Flow, columns: &[Expr]) -> Option<Output> {
        let Node::Operator { inputs, operator: Spec::Join(join) } = self.draft.node(flow.vertex)
        else {
            return None;
        };
        let ([left, right], types) = (&join.sides, &self.draft.facts(flow.vertex).types);
        let is_plain = join.kind == JoinKind::Inner && join.conditions.is_empty();
        // A read copies the right row for each of many left ones.
        let is_narrow = self.draft.facts(inputs[1]).types.iter().all(has_fixed_width);
        let has_one_row = right.keys.is_empty() && right.is_unique && !self.is_of_earlier_release
            || self.is_by_period(inputs[1], &right.keys);
        if !is_plain || !is_narrow || left.is_unique || !has_one_row {
            return None;
        }
        // Reads must be pruned by the column by which the view's own rows would be stored.
        let second =
            (0..self.draft.facts(inputs[0]).types.len()).find(|it| !left.keys.contains(it))?;
        let name = columns.iter().find(|it| types.of(it).is_ok_and(|it| is_name(&it)));
        let is_pruned = name.is_none_or(|name| *name == col(second));
        // Either side's key gives the same value, and a read knows the left one.
        let width = self.draft.facts(inputs[0]).types.len();
        let by_left = |it: &Expr| match right.keys.first() {
            Some(key) if *it == col(width + key) => col(left.keys[0]),
            _ => it.clone(),
        };
        let columns = columns.iter().map(by_left).collect();
        let output = Output { vertex: flow.vertex, filter: Vec::new(), columns, index: None };
        (is_pruned && flow.filter.is_empty()).then_some(output)
    }
}
