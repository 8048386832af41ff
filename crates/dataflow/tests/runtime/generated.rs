//! Each kind of vertex under random inserts, updates and deletes.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::functions::expr_fn::date_trunc;
use datafusion::logical_expr::{Expr, cast, lit};
use tidemark_base::CohortId;
use tidemark_catalog::{ColumnType, Kind, Op, Relation, UTC};
use tidemark_dataflow::*;

use crate::cluster::{Cluster, Part, Row, show};
use crate::model;

/// Both tables have these columns. `ID` is the keyed one's primary key.
const TYPES: [ColumnType; 7] = {
    use ColumnType::*;
    [Int, Int, SmallInt, TimestampTz, Double, Text, Numeric { precision: 12, scale: 2 }]
};
const ID: usize = 0;
const PARENT: usize = 1;
const SIDE: usize = 2;
const TIME: usize = 3;
const LEVEL: usize = 4;
const LABEL: usize = 5;
const COST: usize = 6;

fn random_row(random: &mut fastrand::Rng) -> Row {
    let level = match random.u32(..300) {
        special @ 0..4 => [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, -0.0][special as usize],
        _ => f64::from(random.i32(-400..400)) / 8.0,
    };
    let mut row = vec![
        random.i32(0..60).into(),
        random.i32(0..40).into(),
        random.i16(0..3).into(),
        ScalarValue::TimestampMicrosecond(
            Some(random.i64(-4..9) * 1_220_000_000),
            Some(UTC.into()),
        ),
        level.into(),
        ["", "a", "ab", "é"][random.usize(..4)].into(),
        ScalarValue::Decimal128(Some(random.i128(-999..999)), 12, 2),
    ];
    for value in row[1..].iter_mut().filter(|_| random.u32(..12) == 0) {
        *value = value.data_type().try_into().unwrap();
    }
    row
}

pub fn call(function: Function, argument: Option<Expr>, filter: &[Expr], output: DataType) -> Call {
    Call { function, argument, filter: filter.to_vec(), output }
}

fn calls(filter: &[Expr]) -> Vec<Call> {
    use Function::*;
    let of =
        |function, column: usize| call(function, Some(col(column)), filter, TYPES[column].arrow());
    let mut calls = vec![call(Count, None, filter, DataType::Int64)];
    calls
        .extend([Sum, Avg, Min, Max, VarPop, VarSamp, StddevPop, StddevSamp].map(|f| of(f, LEVEL)));
    calls.extend([of(Max, LABEL), of(Min, COST), of(Max, TIME), of(Min, SIDE), of(Sum, COST)]);
    calls.extend(
        [(Count, LABEL), (Sum, PARENT)].map(|(f, c)| Call { output: DataType::Int64, ..of(f, c) }),
    );
    calls
}

fn bucket(unit: &str, column: usize) -> Expr {
    date_trunc(lit(unit), col(column))
}

fn aggregate(input: VertexId, keys: Vec<Expr>, calls: Vec<Call>) -> Vertex {
    Vertex::Aggregate(Aggregate { input, partition_keys: keys.len().min(1), keys, calls })
}

struct World {
    cluster: Cluster,
    stream: Arc<Relation>,
    keyed: Arc<Relation>,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut cluster = Cluster::new([1, 3, 4][seed as usize % 3], seed);
        let stream = cluster.create(&TYPES, Kind::Stream { shard_by: None });
        let keyed = cluster.create(&TYPES, Kind::Keyed { primary_key: vec![ID] });
        Self { cluster, stream, keyed }
    }

    /// Adds a cohort, given its vertices for the stream and the keyed table.
    fn cohort(&mut self, build: impl FnOnce(&mut Cluster, &mut Graph, VertexId, VertexId)) {
        let mut graph = Graph::new(CohortId(self.cluster.graphs.len() as u32));
        let [stream, keyed] =
            [&self.stream, &self.keyed].map(|t| graph.add(Vertex::Source(Arc::clone(t))).unwrap());
        build(&mut self.cluster, &mut graph, stream, keyed);
        self.cluster.graphs.push(Arc::new(graph));
    }

    fn run(&mut self, epochs: usize, stream_rows: usize) {
        for _ in 0..epochs {
            let (read_at, random) = (self.cluster.epoch, &mut self.cluster.random);
            let stored = self.cluster.tables.get(&self.keyed.id).cloned().unwrap_or_default();
            let (deleted_percent, upserts) =
                ([0, 5, 5, 70][random.usize(..4)], [0, 2, 40][random.usize(..3)]);
            let deleted =
                stored.into_iter().filter(|_| random.u32(..100) < deleted_percent).collect();
            let mut insert = |table: &Arc<Relation>, rows: usize| -> Part {
                (Arc::clone(table), Op::Insert, (0..rows).map(|_| random_row(random)).collect())
            };
            let writes = [
                vec![
                    (Arc::clone(&self.keyed), Op::Delete { read_at }, deleted),
                    insert(&self.stream, 2),
                ],
                vec![insert(&self.stream, stream_rows), insert(&self.keyed, upserts)],
                vec![insert(&self.keyed, upserts / 2), insert(&self.stream, 7)],
            ];
            assert!(self.cluster.commit(&writes).is_empty());
            model::check(&self.cluster);
        }
    }
}

/// Runs a cohort from the start, and a second copy that is filled from the rows already there.
fn exercise(seeds: u64, build: impl Fn(&mut Cluster, &mut Graph, VertexId, VertexId)) {
    for seed in 0..seeds {
        let mut world = World::new(seed);
        world.cohort(&build);
        world.run(9, 25);
        world.cohort(&build);
        world.run(3, 25);
    }
}

fn many_aggregates(cluster: &mut Cluster, graph: &mut Graph, input: VertexId) {
    let (high, late) = (col(LEVEL).gt(lit(20.0)), col(ID).gt(lit(50)));
    let keys = [
        vec![],
        vec![col(PARENT)],
        vec![col(PARENT), bucket("minute", TIME)],
        vec![col(PARENT), bucket("hour", TIME)],
        vec![col(PARENT), col(SIDE), bucket("minute", TIME)],
        vec![col(SIDE), bucket("week", TIME)],
        vec![bucket("day", TIME)],
        vec![col(LABEL)],
        vec![col(LEVEL), col(COST)],
        vec![col(PARENT) / lit(2) + cast(col(SIDE), DataType::Int32), bucket("hour", TIME)],
    ];
    for (index, keys) in keys.into_iter().enumerate() {
        let filter = [vec![], vec![high.clone()], vec![late.clone(), high.clone()]];
        let calls = [calls(&filter[index % 3]), calls(&filter[2][..1])].concat();
        cluster.view(graph, aggregate(input, keys, calls));
    }
    cluster.view(graph, aggregate(input, vec![col(SIDE), col(LABEL)], Vec::new()));
}

#[test]
fn aggregates_of_a_stream() {
    exercise(3, |cluster, graph, stream, _| many_aggregates(cluster, graph, stream));
}

#[test]
fn aggregates_of_batches_large_enough_to_share_groupings() {
    let mut world = World::new(1);
    world.cohort(|cluster, graph, stream, _| many_aggregates(cluster, graph, stream));
    world.run(2, 1500);
}

#[test]
fn aggregates_of_rows_that_change() {
    exercise(6, |cluster, graph, _, keyed| many_aggregates(cluster, graph, keyed));
}

#[test]
fn rollups_follow_their_dimension() {
    exercise(4, |cluster, graph, stream, keyed| {
        let fact_calls = [calls(&[]), calls(&[col(LEVEL).gt(lit(20.0))])].concat();
        let fact_keys = vec![col(PARENT), col(SIDE), bucket("minute", TIME)];
        let facts = graph.add(aggregate(stream, fact_keys, fact_calls.clone())).unwrap();
        let of_dimension = |column: usize| col(3 + column);
        // The second dimension has several rows for a key, and NULL keys.
        for key in [ID, PARENT] {
            let dimension = graph
                .add(Vertex::Arrange {
                    input: keyed,
                    keys: vec![key],
                    partition_keys: 1,
                    is_unique: false,
                })
                .unwrap();
            let keys = [
                vec![],
                vec![of_dimension(LABEL), col(2)],
                vec![of_dimension(SIDE), col(1), bucket("hour", 2)],
                vec![col(0), bucket("day", 2)],
                vec![of_dimension(SIDE) + col(1)],
            ];
            for keys in keys {
                let filters =
                    [vec![of_dimension(ID).lt(lit(45))], vec![of_dimension(SIDE).gt_eq(col(1))]];
                let calls = (0..fact_calls.len())
                    .map(|call| RollupCall { call, filter: filters[call % 2].clone() });
                let (partition_keys, calls) = (keys.len().min(1), calls.collect());
                cluster.view(
                    graph,
                    Vertex::Rollup(Rollup { facts, dimension, keys, partition_keys, calls }),
                );
            }
        }
    });
}

#[test]
fn tops_keep_the_first_rows() {
    exercise(6, |cluster, graph, stream, _| {
        for (keys, limit, first) in [
            (vec![PARENT], 1, TIME),
            (vec![LABEL, SIDE], 3, LEVEL),
            (vec![], 5, LABEL),
            (vec![SIDE], 2, PARENT),
        ] {
            let (filter, columns) =
                (vec![col(ID).gt(lit(10))], (0..TYPES.len()).map(col).collect());
            let input = graph.add(Vertex::Map { input: stream, filter, columns }).unwrap();
            let columns = [first, LEVEL].into_iter().chain(0..TYPES.len());
            let order = columns
                .map(|c| (c, SortOptions::new(cluster.random.bool(), cluster.random.bool())))
                .collect();
            let partition_keys = keys.len().min(1);
            let top = cluster
                .view(graph, Vertex::Top(Top { input, keys, partition_keys, order, limit }))
                .0;
            cluster.view(graph, aggregate(top, vec![col(SIDE)], calls(&[])));
        }
    });
}

#[test]
fn views_rest_on_views_of_earlier_cohorts() {
    for seed in 0..6 {
        let mut world = World::new(seed);
        let mut views = Vec::new();
        world.cohort(|cluster, graph, stream, keyed| {
            let both = graph.add(Vertex::Union(vec![stream, keyed])).unwrap();
            let (filter, columns) =
                (vec![col(LEVEL).gt(lit(0.0))], vec![col(SIDE), col(LEVEL) * lit(0.0)]);
            let input = graph.add(Vertex::Map { input: both, filter, columns }).unwrap();
            views.push(
                cluster
                    .view(
                        graph,
                        Vertex::Arrange {
                            input,
                            keys: vec![1],
                            partition_keys: 1,
                            is_unique: false,
                        },
                    )
                    .1,
            );
            let groups =
                graph.add(aggregate(both, vec![col(PARENT), col(SIDE)], calls(&[]))).unwrap();
            views.push(cluster.publish(
                graph,
                groups,
                vec![col(2).gt(lit(1i64))],
                vec![col(1), col(3) + col(6)],
            ));
        });
        world.run(3, 25);
        world.cohort(|cluster, graph, _, _| {
            let inputs = views
                .iter()
                .map(|view| graph.add(Vertex::Source(Arc::clone(view))).unwrap())
                .collect();
            let input = graph.add(Vertex::Union(inputs)).unwrap();
            cluster.view(
                graph,
                Vertex::Arrange { input, keys: Vec::new(), partition_keys: 0, is_unique: false },
            );
        });
        world.run(6, 25);
    }
}

#[test]
fn pruned_reads_miss_nothing() {
    let (mut world, mut view) = (World::new(2), None);
    world.cohort(|cluster, graph, stream, _| {
        let groups = graph.add(aggregate(stream, vec![col(PARENT), col(ID)], calls(&[]))).unwrap();
        view = Some(cluster.publish(graph, groups, Vec::new(), vec![col(1), col(0)]));
    });
    world.run(1, 900);
    let (cluster, view) = (&world.cluster, view.unwrap());
    let all = cluster.read_where(&view, &[]).0;
    let check = |filter: Expr, most_partitions: usize, is_wanted: &dyn Fn(i32, i32) -> bool| {
        let is_wanted = |row: &&Row| matches!(row[..], [ScalarValue::Int32(Some(id)), ScalarValue::Int32(Some(parent))] if is_wanted(parent, id));
        let (rows, partitions) = cluster.read_where(&view, &[filter]);
        assert_eq!(show(&rows), show(&all.iter().filter(is_wanted).cloned().collect::<Vec<_>>()));
        assert!(!rows.is_empty() && partitions <= most_partitions);
    };
    check(col(1).eq(lit(7i64)), 1, &|parent, _| parent == 7);
    check(lit(7).eq(col(1)).or(col(1).in_list(vec![lit(3), lit(7)], false)), 2, &|parent, _| {
        [3, 7].contains(&parent)
    });
    check(
        col(1).eq(lit(7)).and(col(0).gt_eq(lit(9))).and(lit(40).gt_eq(col(0))),
        1,
        &|parent, id| parent == 7 && (9..=40).contains(&id),
    );
    check(col(1).lt_eq(lit(3)), 4, &|parent, _| parent <= 3);
    assert_eq!(
        cluster.read_where(&view, &[col(1).eq(lit(7)).or(col(0).eq(lit(1)))]).0.len(),
        all.len()
    );
}
