//! The filters by `now()` whose bounds may [lag](crate::operators::now).
//!
//! A view's time is followed down its graph as an expression of each vertex's columns, for as long as a row
//! bears only on rows with that time. So each row of a filter tells when the rows that it reaches expire.

use std::collections::BTreeMap;
use std::iter::zip;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use tidemark_catalog::{Catalog, Relation, Retention};

use crate::operators::{Join, JoinKind, Lifetimes, ViewTime};
use crate::plan::time_bounds;
use crate::row::bucket::Bucket;
use crate::{Graph, Lifetime, Output, Vertex, VertexId, col, columns_of, position_of};

/// A time is followed no further once it has come by this many ways, or has this many parts.
const MAX_WAYS: usize = 16;
const MAX_PARTS: usize = 1024;

/// The filters that a view rests on. Each comes with all the times that one of its rows can reach the
/// view with, if the row tells those.
pub(crate) fn filters_under(
    graph: &Graph,
    view: &Relation,
) -> BTreeMap<VertexId, Option<Vec<ViewTime>>> {
    let Some(output) = graph.outputs.get(&view.id) else { return BTreeMap::new() };
    let own = Lifetime::of(view).map(|it| output.columns[it.column].clone());
    let own = own.map(|time| vec![ViewTime { time, longer_by: Duration::ZERO }]);
    let (mut pending, mut filters) = (BTreeMap::from([(output.vertex, own)]), BTreeMap::new());
    while let Some((id, times)) = pending.pop_last() {
        for (at, input) in graph.vertex(id).inputs().into_iter().enumerate() {
            let known = pending.entry(input).or_insert(Some(Vec::new()));
            *known = known.take().zip(times.as_ref()).and_then(|(mut known, times)| {
                for time in times {
                    let below = below(graph, (id, at), time)?;
                    known.extend(Some(below).filter(|it| !known.contains(it)));
                }
                (known.len() <= MAX_WAYS).then_some(known)
            });
        }
        filters.extend(compared_time(graph, id).map(|_| (id, times)));
    }
    filters
}

impl Graph {
    pub fn follows_clock(&self) -> bool {
        self.vertices().any(|(id, _)| follows_clock(self, id))
    }

    /// Whether `now()` can change a view's rows after they have expired, in a graph of that view alone.
    pub fn changes_expired_rows(&self, view: &Relation) -> bool {
        let filters = filters_under(self, view);
        let lags = |id| filters.get(&id).is_some_and(Option::is_some);
        self.vertices().any(|(id, _)| follows_clock(self, id) && !lags(id))
    }
}

fn follows_clock(graph: &Graph, id: VertexId) -> bool {
    matches!(graph.vertex(id), Vertex::Operator { operator, .. } if operator.follows_clock())
}

fn compared_time(graph: &Graph, id: VertexId) -> Option<usize> {
    let Vertex::Operator { operator, .. } = graph.vertex(id) else { return None };
    operator.compared_time()
}

/// What each filter knows of its views. It lags only if every one that is `computed` hides its expired rows,
/// and one has readers, or may get another's. Before format 5 none did.
pub(crate) fn lifetimes_of_filters(
    catalog: &Catalog,
    graph: &Graph,
    computed: &[(&Arc<Relation>, &Output)],
) -> BTreeMap<VertexId, Lifetimes> {
    let mut filters = BTreeMap::<_, Lifetimes>::new();
    if graph.vertices().all(|(id, _)| compared_time(graph, id).is_none()) {
        return filters;
    }
    let is_read = |view: &Relation| {
        let mut readers = catalog.defined().filter(|it| it.sources().contains(&view.id));
        view.reviewed_in >= 5
            && (catalog.predecessor(view.id).is_some() || readers.next().is_some())
    };
    for view in graph.outputs.keys().filter_map(|id| catalog.relations.get(id)) {
        for (id, times) in filters_under(graph, view) {
            let filter = filters.entry(id).or_default();
            if computed.iter().any(|it| it.0.id == view.id) {
                let is_compared = |it: &ViewTime| {
                    let both =
                        rounded_down(&it.time, &graph.rows(id).types).zip(compared_time(graph, id));
                    both.is_some_and(|both| is_never_after(graph, id, both.into()))
                };
                filter.retentions.extend(view.retention.map(|it| (view.id, it)));
                filter.has_lasting_view |= times.is_none();
                filter.has_other_time |= !times.iter().flatten().all(is_compared);
                filter.is_read |= times.is_some() && is_read(view);
            }
            filter.times.extend(times.map(|it| (view.id, it)));
        }
    }
    filters
}

/// A time of a vertex's rows, in terms of one of its inputs.
fn below(graph: &Graph, (id, input): (VertexId, usize), own: &ViewTime) -> Option<ViewTime> {
    let of = |columns: &[Expr]| own.rewritten(|at| columns.get(at).cloned());
    match graph.vertex(id) {
        Vertex::Map { columns, .. } => of(columns),
        Vertex::Aggregate(it) => of(&it.keys),
        Vertex::Arrange { .. } | Vertex::Union(_) => Some(own.clone()),
        Vertex::Rollup(it) => {
            let Vertex::Aggregate(facts) = graph.vertex(it.facts) else { return None };
            let of_facts =
                of(&it.keys)?.rewritten(|at| (at < facts.keys.len()).then(|| col(at)))?;
            match graph.vertex(id).inputs()[input] == it.facts {
                true => Some(of_facts),
                false => of_facts.bounded(&graph.rows(it.facts).types, |need| {
                    time_bounds::of_dimension(graph, it, need)
                }),
            }
        }
        Vertex::Operator { inputs, operator } if let Some((join, _)) = operator.join() => {
            let bound = |need| time_bounds::of_join(graph, (join, inputs), need)[input];
            of_side(join, graph.rows(inputs[0]).types.len(), input, own)
                .or_else(|| own.bounded(&graph.rows(id).types, bound))
        }
        Vertex::Operator { operator, .. } if operator.compared_time().is_some() => {
            Some(own.clone())
        }
        Vertex::Operator { inputs, operator } => {
            follows_from(graph, inputs[0], own, operator.grouped_by()).then(|| own.clone())
        }
        _ => None,
    }
}

/// Whether those rows of a vertex that agree in some columns have one time.
fn follows_from(graph: &Graph, vertex: VertexId, own: &ViewTime, keys: &[usize]) -> bool {
    let columns = match graph.vertex(vertex) {
        Vertex::Map { columns, .. } => columns.clone(),
        _ => (0..graph.rows(vertex).types.len()).map(col).collect(),
    };
    let Some(own) = own.rewritten(|at| columns.get(at).cloned()) else { return false };
    let mut reads_more = keys.is_empty();
    let walked = own.time.apply(|part| {
        let is_key = keys.iter().any(|at| columns[*at] == *part);
        reads_more |= !is_key && position_of(part).is_some();
        Ok(if is_key { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    });
    walked.is_ok() && !reads_more
}

/// The same for a join with so many left columns, from a side's own columns and from keys that equal those.
fn of_side(join: &Join, width: usize, side: usize, own: &ViewTime) -> Option<ViewTime> {
    own.rewritten(|at| {
        let (of, at) = at.checked_sub(width).map_or((0, at), |at| (1, at));
        // The columns of a side that may have no match tell nothing of the other's rows.
        if join.kind == JoinKind::Full || of == 1 && join.kind != JoinKind::Inner {
            return None;
        }
        let mut keys = zip(&join.sides[of].keys, &join.sides[side].keys);
        if of == side { Some(col(at)) } else { keys.find(|it| *it.0 == at).map(|it| col(*it.1)) }
    })
}

impl ViewTime {
    /// With an expression in place of each column that it reads, if there is one.
    fn rewritten(&self, column: impl Fn(usize) -> Option<Expr>) -> Option<Self> {
        let columns = columns_of([&self.time]).into_iter().map(|at| Some((at, column(at)?)));
        let (columns, mut parts) = (columns.collect::<Option<BTreeMap<_, _>>>()?, 0);
        let time = self.time.clone().transform_up(|part| {
            let new = position_of(&part).map(|at| columns[&at].clone());
            Ok(new.map_or(Transformed::no(part), Transformed::yes))
        });
        let time = time.ok()?.data;
        let count = |_: &Expr| {
            parts += 1;
            Ok(TreeNodeRecursion::Continue)
        };
        time.apply(count).ok()?;
        (parts <= MAX_PARTS).then_some(Self { time, longer_by: self.longer_by })
    }

    /// The column of another vertex that bounds it, given what `bound` makes of a lifetime.
    fn bounded(
        &self,
        types: &[DataType],
        bound: impl Fn(Lifetime) -> Option<Lifetime>,
    ) -> Option<Self> {
        let retention = Retention::from(self.longer_by);
        let other = bound(Lifetime { column: rounded_down(&self.time, types)?, retention })?;
        Some(Self { time: col(other.column), longer_by: other.retention.length() })
    }
}

/// The column that a time is never after, as the start of that one's period in some calendar.
fn rounded_down(time: &Expr, types: &[DataType]) -> Option<usize> {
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
