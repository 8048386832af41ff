//! Dividing the aggregates over one input by the expressions that can hold them up.
//!
//! Accumulators add up in any order, so those of one group need not get a row at the same time. A
//! *unit* is all accumulators that need exactly the same costly expressions, in their keys, filter
//! and argument. One that is too slow queues its rows, and the others in the same groups go on.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::logical_expr::Expr;
use tidemark_base::{Map, Result};

use crate::operators::aggregate::{Combine, Use};
use crate::plan::demand::{Consumer, Consumers, Demand};
use crate::row::bucket::Bucket;
use crate::row::frame::{ExprId, Frame};
use crate::row::scalar::only_compares;
use crate::{Function, Graph, Vertex, VertexId};

#[derive(Debug, Default)]
pub(crate) struct Unit {
    pub exprs: BTreeSet<ExprId>,
    pub has_extremes: bool,
    /// Empty unless one of the expressions is lazy.
    uses: BTreeSet<Use>,
}

impl Unit {
    /// Evaluates its expressions, the lazy ones for the rows that its accumulators take.
    pub fn evaluate(&self, frame: &Frame) {
        for &expr in self.exprs.iter().filter(|&&expr| !frame.program.scalar(expr).is_lazy()) {
            frame.whole(expr);
        }
        for Use { keys, filter, argument } in &self.uses {
            let taken = frame.select(filter);
            keys.iter().chain(argument).for_each(|&expr| drop(frame.values(expr, &taken)));
        }
    }
}

/// The units that something reads, each with its readers and a number that is the same in every
/// plan of the graph. Also tells the combine which of its expressions are costly.
pub(crate) fn units_of(
    (graph, is_live, demand): (&Graph, &[bool], &Demand),
    input: VertexId,
    combine: &mut Combine,
) -> Result<Vec<(usize, Unit, Consumers)>> {
    let types = &graph.rows(input).types;
    let is_costly = |expr: &&Expr| !only_compares(expr) && Bucket::of(expr, types).is_none();
    let (mut names, mut next_number) = (Map::<&Expr, usize>::default(), 0);
    let mut units = BTreeMap::<BTreeSet<usize>, (usize, Unit, Consumers)>::new();
    for (id, vertex) in graph.vertices() {
        let Vertex::Aggregate(aggregate) = vertex else { continue };
        let first_number = next_number;
        next_number += 1 + 2 * aggregate.calls.len();
        if aggregate.input != input {
            continue;
        }
        // Whether a group exists is told by its counts, which a view need not read.
        let all = Consumers::from([Consumer::Vertex(id)]);
        let mut kinds = vec![(Vec::new(), false, all)];
        for (column, call) in (aggregate.keys.len()..).zip(&aggregate.calls) {
            let is_extreme = matches!(call.function, Function::Min | Function::Max);
            let (filter, readers) = (call.filter.iter(), demand.of(id, column));
            kinds.push((filter.clone().collect(), false, readers.clone()));
            kinds.push((filter.chain(&call.argument).collect(), is_extreme, readers));
        }
        for (number, (own, is_extreme, readers)) in (first_number..).zip(kinds) {
            let exprs: Vec<&Expr> = aggregate.keys.iter().chain(own).filter(is_costly).collect();
            let mut name = |expr| {
                let next = names.len();
                *names.entry(expr).or_insert(next)
            };
            let signature = exprs.iter().map(|&expr| name(expr)).collect();
            let (_, unit, consumers) =
                units.entry(signature).or_insert((number, Unit::default(), Consumers::new()));
            if is_live[id.0] {
                unit.exprs =
                    exprs.iter().map(|it| combine.program.add(it)).collect::<Result<_>>()?;
                combine.costly.extend(&unit.exprs);
                unit.has_extremes |= is_extreme && !readers.is_empty();
                consumers.extend(readers);
            }
        }
    }
    for (_, unit, _) in units.values_mut() {
        if unit.exprs.iter().any(|&expr| combine.program.scalar(expr).is_lazy()) {
            unit.uses = combine.uses(&unit.exprs);
        }
    }
    Ok(units.into_values().filter(|it| !it.1.exprs.is_empty() && !it.2.is_empty()).collect())
}
