//! The filters by `now()` whose bounds may [lag](crate::operators::now).
//!
//! Such a filter compares a time that its views' time is never after. So a row that has expired by the
//! one reaches only rows that have expired by the other, and that no read shows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;
use tidemark_catalog::{Catalog, Relation};

use crate::plan::retention::{Reach, lifetimes_within};
use crate::row::bucket::Bucket;
use crate::{Graph, Lifetime, Output, Vertex, VertexId, position_of};

/// Each such filter that these views rest on, with the lifetime of its time.
pub(crate) fn filters_under(
    graph: &Graph,
    views: &[(&Arc<Relation>, &Output)],
) -> BTreeMap<VertexId, Lifetime> {
    let of_filter = |(id, need): (VertexId, Lifetime)| {
        let Vertex::Operator { operator, .. } = graph.vertex(id) else { return None };
        let column = operator.compared_time()?;
        is_never_after(graph, id, [need.column, column])
            .then_some((id, Lifetime { column, ..need }))
    };
    lifetimes_within(graph, views, Reach::Filters).into_iter().filter_map(of_filter).collect()
}

/// Those of them that are under a view which has readers, or may get another's. Before format 5 none lagged.
pub(crate) fn read_lifetimes(
    catalog: &Catalog,
    graph: &Graph,
    views: &[(&Arc<Relation>, &Output)],
) -> BTreeMap<VertexId, Lifetime> {
    let mut filters = filters_under(graph, views);
    let is_read = |view: &Relation| {
        let mut readers = catalog.defined().filter(|it| it.sources().contains(&view.id));
        view.reviewed_in >= 5
            && (catalog.predecessor(view.id).is_some() || readers.next().is_some())
    };
    let read = views.iter().copied().filter(|(view, _)| !filters.is_empty() && is_read(view));
    let read = filters_under(graph, &Vec::from_iter(read));
    filters.retain(|id, _| read.contains_key(id));
    filters
}

/// The column that a time is never after, as the start of that one's period in some calendar.
pub(super) fn rounded_down(time: &Expr, types: &[DataType]) -> Option<usize> {
    let is_time = |it: &DataType| matches!(it, DataType::Timestamp(..) | DataType::Date32);
    let Expr::ScalarFunction(call) = time else {
        return position_of(time).filter(|at| types.get(*at).is_some_and(is_time));
    };
    match (call.name(), &call.args[..]) {
        ("date_trunc" | "date_trunc_in_zone" | "date_trunc_in_named_zone", [_, time, ..])
        | ("date_bin", [_, time, _]) => rounded_down(time, types),
        ("cast", [time]) if call.func.return_type(&[]).is_ok_and(|it| is_time(&it)) => {
            rounded_down(time, types)
        }
        _ => None,
    }
}

fn is_never_after(graph: &Graph, vertex: VertexId, [early, late]: [usize; 2]) -> bool {
    let (input, columns) = match graph.vertex(vertex) {
        _ if early == late => return true,
        Vertex::Map { input, columns, .. } => (*input, columns),
        Vertex::Aggregate(it) => (it.input, &it.keys),
        Vertex::Operator { inputs, operator } if operator.compared_time().is_some() => {
            return is_never_after(graph, inputs[0], [early, late]);
        }
        _ => return false,
    };
    let Some((early, late)) = columns.get(early).zip(columns.get(late)) else { return false };
    let types = &graph.rows(input).types;
    match rounded_down(early, types).zip(position_of(late)) {
        Some(both) => is_never_after(graph, input, both.into()),
        None => Bucket::of(late, types)
            .zip(Bucket::of(early, types))
            .is_some_and(|(fine, coarse)| fine.nests_in(&coarse)),
    }
}
