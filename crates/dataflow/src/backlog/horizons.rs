//! For how long a change may wait, and still reach the readers that it would have reached at once.
//!
//! The readers of a view with a retention get a change only while its row has not expired. So a
//! change that arrives at one time may be taken at any later one, up to its *deadline*: the last
//! moment before a row that it may change expires.
//!
//! A change may also make a view fail, after which no row expires. So where the view's times are
//! buckets, no change waits beyond the next one's expiry, whatever rows it changes.

use std::collections::BTreeMap;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::logical_expr::Expr;
use tidemark_base::{ArrangementId, Error, Result, Timestamp};
use tidemark_sql::value::MICROS_PER_DAY;

use super::Name;
use crate::bucket::Bucket;
use crate::plan::state_of;
use crate::{Batch, Graph, Plan, Vertex, VertexId, position_of};

/// How the rows of a vertex bear on those of one view that has a retention and readers.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Horizon {
    retention_us: i64,
    /// The buckets on which all of the view's times lie, if that is known.
    grid: Option<Bucket>,
    /// Unless a row may change rows of any time.
    lineage: Option<Lineage>,
}

/// The view's time is this column's, put through these buckets from the last to the first.
#[derive(Clone, Debug, PartialEq)]
struct Lineage {
    column: usize,
    buckets: Vec<Bucket>,
}

impl Lineage {
    fn times_in_view(&self, rows: &Batch) -> Result<Vec<Option<i64>>> {
        let times = &rows.columns[self.column];
        let unit = if *times.data_type() == DataType::Date32 { MICROS_PER_DAY } else { 1 };
        let times = cast(times, &DataType::Int64).map_err(Error::internal)?;
        let in_view = |time: i64| {
            self.buckets.iter().rev().fold(time.saturating_mul(unit), |at, it| it.start(at))
        };
        Ok(times.as_primitive::<Int64Type>().iter().map(|time| time.map(in_view)).collect())
    }
}

impl Horizon {
    /// For each change, whether it may reach a row that had expired when it arrived.
    pub fn may_be_late(&self, rows: &Batch, arrival: Timestamp) -> Result<Vec<bool>> {
        let Some(lineage) = &self.lineage else { return Ok(vec![true; rows.len()]) };
        let oldest_kept = arrival.0.saturating_sub(self.retention_us);
        let times = lineage.times_in_view(rows)?.into_iter();
        Ok(times.map(|time| time.is_some_and(|time| time < oldest_kept)).collect())
    }

    /// The deadline of changes that arrived at this time, and of which only some columns are there.
    pub fn deadline(
        &self,
        (rows, is_there): (&Batch, impl Fn(usize) -> bool),
        arrival: Timestamp,
    ) -> Result<Timestamp> {
        let lineage = self.lineage.as_ref().filter(|it| is_there(it.column) && self.grid.is_none());
        let Some(lineage) = lineage else { return Ok(self.deadline_of_any(arrival)) };
        let times = lineage.times_in_view(rows)?.into_iter().flatten();
        let ends = times.map(|time| Timestamp(time.saturating_add(self.retention_us)));
        Ok(ends.filter(|&end| end >= arrival).min().unwrap_or(Timestamp(i64::MAX)))
    }

    /// The same for a change that may reach any row.
    pub fn deadline_of_any(&self, arrival: Timestamp) -> Timestamp {
        let Some(grid) = self.grid else { return arrival };
        let last_expired = arrival.0.saturating_sub(self.retention_us).saturating_sub(1);
        let first_to_expire = grid.start(last_expired).saturating_add(grid.width_micros);
        arrival.max(Timestamp(first_to_expire.saturating_add(self.retention_us)))
    }

    /// The same for the input from which these columns are made.
    fn below(&self, columns: &[Expr], types: &[DataType]) -> Self {
        let lineage = self.lineage.clone().and_then(|Lineage { column, mut buckets }| {
            let time = columns.get(column)?;
            let bucket = Bucket::of(time, types);
            buckets.extend(bucket);
            Some(Lineage { column: position_of(time).or(bucket.map(|it| it.column))?, buckets })
        });
        Self { lineage, ..self.clone() }
    }

    fn moved(&self, to: impl FnOnce(usize) -> Option<usize>) -> Self {
        let lineage = self.lineage.clone();
        let lineage = lineage.and_then(|it| Some(Lineage { column: to(it.column)?, ..it }));
        Self { lineage, ..self.clone() }
    }
}

type Place<'a> = (&'a Graph, VertexId, Horizon);

/// The horizons of each vertex's rows by its first arrangement, and of a source's by its queue.
pub(crate) fn horizons(plan: &Plan) -> BTreeMap<ArrangementId, Vec<Horizon>> {
    let (mut all, mut pending) = (BTreeMap::<_, Vec<Horizon>>::new(), Vec::new());
    for graph in plan.graphs.iter().map(|it| &**it) {
        for (id, vertex) in graph.vertices() {
            let state = state_of(graph.cohort, id);
            if let Vertex::Operator { inputs, operator } = vertex
                && let Some(lifetime) = operator.lifetime()
                && plan.expiries.keys().any(|&task| plan.tasks[task].state == state)
            {
                let lineage = Some(Lineage { column: lifetime.column, buckets: Vec::new() });
                let own = Horizon { retention_us: lifetime.micros(), grid: None, lineage };
                let grid = grid_of(plan, (graph, inputs[0], own.clone()));
                pending.push((graph, inputs[0], Horizon { grid, ..own }));
            }
        }
    }
    while let Some(place) = pending.pop() {
        let state = state_of(place.0.cohort, place.1);
        let known = all.entry(state).or_default();
        if known.contains(&place.2) {
            continue;
        }
        known.push(place.2.clone());
        if let Some((source, _)) = plan.imports.get(&state) {
            let queue = Name::Source(*source).queue(place.0.cohort);
            all.entry(queue).or_default().push(place.2.clone());
        }
        pending.extend(inputs_of(plan, &place));
    }
    all
}

/// The last bucket that the view's time goes through, if every row's does.
fn grid_of<'a>(plan: &'a Plan, mut place: Place<'a>) -> Option<Bucket> {
    loop {
        if let Some(bucket) = place.2.lineage.as_ref()?.buckets.first() {
            return Some(*bucket);
        }
        let mut inputs = inputs_of(plan, &place);
        inputs.retain(|input| input.2.lineage.is_some());
        [place] = inputs.try_into().ok()?;
    }
}

fn inputs_of<'a>(plan: &'a Plan, (graph, id, horizon): &Place<'a>) -> Vec<Place<'a>> {
    let graph = *graph;
    let below = |graph: &'a Graph, input, columns: &[Expr]| {
        (graph, input, horizon.below(columns, &graph.rows(input).types))
    };
    match graph.vertex(*id) {
        Vertex::Source(_) => {
            let Some((source, _)) = plan.imports.get(&state_of(graph.cohort, *id)) else {
                return Vec::new();
            };
            let outputs = plan.graphs.iter().filter_map(|it| Some((it, it.outputs.get(source)?)));
            outputs.map(|(home, output)| below(home, output.vertex, &output.columns)).collect()
        }
        Vertex::Map { input, columns, .. } => vec![below(graph, *input, columns)],
        Vertex::Aggregate(it) => vec![below(graph, it.input, &it.keys)],
        Vertex::Rollup(it) => {
            let Vertex::Aggregate(facts) = graph.vertex(it.facts) else { return Vec::new() };
            let of_facts = horizon.below(&it.keys, &graph.rows(it.facts).types[..facts.keys.len()]);
            vec![
                (graph, it.facts, of_facts.moved(|at| (at < facts.keys.len()).then_some(at))),
                (graph, it.dimension, horizon.moved(|_| None)),
            ]
        }
        Vertex::Operator { inputs, operator } => {
            let own = |at| horizon.moved(|column| operator.carries(at, column));
            inputs.iter().enumerate().map(|(at, &input)| (graph, input, own(at))).collect()
        }
        Vertex::Top(top) => vec![(graph, top.input, horizon.moved(|_| None))],
        vertex @ (Vertex::Values(_) | Vertex::Union(_) | Vertex::Arrange { .. }) => {
            vertex.inputs().into_iter().map(|input| (graph, input, horizon.clone())).collect()
        }
    }
}
