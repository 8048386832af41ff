//! Which values of the outer row a subquery is computed for.
//!
//! Outer rows that agree on these share one result. So they must be values that the subquery cannot
//! tell apart when they are equal, and a subquery with `random()` must share nothing.

use arrow::datatypes::DataType;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Operator, SortExpr, WindowFrame, WindowFrameUnits,
};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::{converted, ranking};

use crate::convert::Converter;
use crate::expr::{
    Bindings, any, as_column, col, is_blurred_as_key, substitute_all, uses_any, uses_only,
};
use crate::guards::is_random;
use crate::tree::{Id, Ids, Op, Tree};

impl Converter {
    /// The columns of `outer` that decide a subquery's rows. It may add some, for the subquery to use.
    pub fn correlate(&mut self, subquery: &mut Tree, outer: &mut Tree) -> Result<Ids> {
        let used = &subquery.outer_references() & &outer.columns();
        if used.is_empty() || self.is_format_1 {
            return Ok(used);
        }
        let mut added = Vec::new();
        if self.is_query {
            self.hoist_keys(subquery, &used, &mut added)?;
        }
        for &id in &(&subquery.outer_references() & &used) {
            self.pass_as_text(subquery, id, &mut added);
        }
        *outer = std::mem::replace(outer, Tree::unit()).map(added);
        let mut columns = &subquery.outer_references() & &outer.columns();
        if draws_at_random(subquery) {
            columns.insert(self.number_rows(outer)?);
        }
        Ok(columns)
    }

    /// Computes the outer side of each equality outside, so that the inner side can stand in for it.
    /// A view does without, as the shape of its state was fixed before.
    fn hoist_keys(
        &mut self,
        tree: &mut Tree,
        outer: &Ids,
        added: &mut Vec<(Id, Expr)>,
    ) -> Result<()> {
        tree.inputs.iter_mut().try_for_each(|input| self.hoist_keys(input, outer, added))?;
        let Op::Filter(terms) = &mut tree.op else { return Ok(()) };
        for term in terms.iter_mut().filter(|term| !uses_only(term, outer)) {
            let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = term else {
                continue;
            };
            for side in [&mut **left, &mut **right] {
                let is_outer = uses_any(side, outer) && uses_only(side, outer);
                if !is_outer || as_column(side).is_some() || side.is_volatile() {
                    continue;
                }
                if added.iter().all(|(_, known)| known != side) {
                    added.push((self.types.add_for(side)?, side.clone()));
                }
                let known = added.iter().find(|(_, known)| known == side);
                *side = known.map(|&(id, _)| col(id)).unwrap_or_default();
            }
        }
        Ok(())
    }

    /// Has the subquery read a column from its text, if equal values of it can give other results.
    fn pass_as_text(&mut self, subquery: &mut Tree, id: Id, added: &mut Vec<(Id, Expr)>) {
        let data_type = self.types.get(id);
        let differs = match data_type.is_floating() {
            true => has_expr(subquery, &|op, expr| self.shows_sign_of_zero(op, expr, id)),
            false => is_blurred_as_key(&col(id), &self.types),
        };
        let Some(own_type) = ColumnType::holding(data_type).filter(|_| differs) else { return };
        let text = self.types.add(DataType::Utf8);
        added.push((text, converted(col(id), ColumnType::Text)));
        substitute_within(subquery, &Bindings::from([(id, converted(col(text), own_type))]));
    }

    /// Whether an operator's result may differ between a float column's 0 and -0.
    fn shows_sign_of_zero(&self, op: &Op, expr: &Expr, id: Id) -> bool {
        let column = Ids::from([id]);
        let is_written = |it: DataType| {
            it == DataType::Utf8
                || !self.before_5 && ColumnType::holding(&it).is_some_and(|it| it.is_nested())
        };
        let gives_values = match op {
            Op::Map(_) | Op::Union { .. } => true,
            Op::Filter(_) | Op::Join { .. } | Op::TopN { .. } => false,
            _ => !self.before_5,
        };
        let tells_apart = |part: &Expr| {
            matches!(part, Expr::ScalarFunction(call) if uses_any(part, &column)
                && (call.name() == "atan2" || self.types.of(part).is_ok_and(is_written)))
        };
        match gives_values && self.types.of(expr).is_ok_and(|it| it.is_floating()) {
            true => uses_any(expr, &column),
            false => any(expr, tells_apart),
        }
    }

    /// Makes each order in a tree total. A copy that reads fewer columns then picks the same rows.
    pub fn break_ties(&self, tree: &mut Tree) {
        tree.inputs.iter_mut().for_each(|input| self.break_ties(input));
        let Some(input) = tree.inputs.first().filter(|_| !self.is_format_1) else { return };
        let complete = |group: &[Expr], order: &mut Vec<SortExpr>| {
            let keys = group.iter().chain(order.iter().map(|key| &key.expr)).cloned();
            if !input.is_unique_on(&keys.collect::<Vec<_>>()) {
                append_keys(order, input.columns().into_iter().map(col));
            }
        };
        match &mut tree.op {
            Op::TopN { group, order, .. } => complete(group, order),
            Op::Window { partition, calls } => {
                for (_, call) in calls {
                    if let Expr::WindowFunction(call) = call
                        && counts_rows(call)
                    {
                        complete(partition, &mut call.params.order_by);
                    }
                }
            }
            _ => {}
        }
    }

    /// Adds a column in which all of a query's outer rows differ.
    fn number_rows(&mut self, outer: &mut Tree) -> Result<Id> {
        if !outer.outer_references().is_empty() {
            return Err(self.refuse("random() in a subquery that is correlated too"));
        }
        let row_number = ranking("row_number").ok_or_else(|| Error::internal("no row_number"))?;
        let number = self.types.add(DataType::Int64);
        let calls = vec![(number, WindowFunction::new(row_number, Vec::new()).into())];
        let rows = std::mem::replace(outer, Tree::unit());
        *outer = self.sealed(Op::Window { partition: Vec::new(), calls }.over(rows))?;
        Ok(number)
    }
}

/// Orders the rows that tie by these values.
pub fn append_keys(order: &mut Vec<SortExpr>, values: impl IntoIterator<Item = Expr>) {
    for value in values {
        if order.iter().all(|key| key.expr != value) {
            order.push(value.sort(true, false));
        }
    }
}

/// Whether a window function treats rows that tie in its order differently.
pub fn counts_rows(call: &WindowFunction) -> bool {
    let frame = &call.params.window_frame;
    match call.fun.name() {
        "row_number" | "ntile" | "lag" | "lead" => true,
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        "first_value" | "last_value" | "nth_value" => frame.units == WindowFrameUnits::Rows,
        _ => frame.units == WindowFrameUnits::Rows && *frame != WindowFrame::new(None),
    }
}

pub fn draws_at_random(tree: &Tree) -> bool {
    has_expr(tree, &|_, expr| any(expr, is_random))
}

pub fn has_expr(tree: &Tree, test: &dyn Fn(&Op, &Expr) -> bool) -> bool {
    tree.op.exprs().into_iter().any(|expr| test(&tree.op, expr))
        || tree.inputs.iter().any(|input| has_expr(input, test))
}

fn substitute_within(tree: &mut Tree, bindings: &Bindings) {
    substitute_all(tree.op.exprs_mut(), bindings);
    tree.inputs.iter_mut().for_each(|input| substitute_within(input, bindings));
}
