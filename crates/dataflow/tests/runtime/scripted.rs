//! Conflicts, errors and exactness, case by case.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{ColumnarValue, Expr, Volatility, create_udf, lit};
use tidemark_base::{Code, CohortId, Epoch};
use tidemark_catalog::{ColumnType, Kind, Op, Relation};
use tidemark_dataflow::*;

use crate::cluster::{Cluster, Part};
use crate::generated::call;

/// A table of `(int, value)`, a graph, and the table's vertex in it.
fn setup(value: ColumnType, kind: Kind) -> (Cluster, Arc<Relation>, Graph, VertexId) {
    let (mut cluster, mut graph) = (Cluster::new(3, 1), Graph::new(CohortId(1)));
    let table = cluster.create(&[ColumnType::Int, value], kind);
    let source = graph.add(Vertex::Source(Arc::clone(&table))).unwrap();
    (cluster, table, graph, source)
}

fn keyed() -> Kind {
    Kind::Keyed { primary_key: vec![0] }
}

fn part<V: Into<ScalarValue> + Clone>(table: &Arc<Relation>, op: Op, rows: &[(i32, V)]) -> Part {
    (
        Arc::clone(table),
        op,
        rows.iter().map(|(id, value)| vec![(*id).into(), value.clone().into()]).collect(),
    )
}

fn insert<V: Into<ScalarValue> + Clone>(
    cluster: &mut Cluster,
    table: &Arc<Relation>,
    rows: &[(i32, V)],
) {
    cluster.commit(&[vec![part(table, Op::Insert, rows)]]);
}

fn delete(cluster: &mut Cluster, table: &Arc<Relation>, id: i32) {
    let null = ScalarValue::try_from(table.columns[1].data_type.arrow()).unwrap();
    assert!(
        cluster
            .commit(&[vec![part(table, Op::Delete { read_at: cluster.epoch }, &[(id, null)])]])
            .is_empty()
    );
}

fn total(input: VertexId, calls: Vec<Call>) -> Vertex {
    Vertex::Aggregate(Aggregate { input, keys: Vec::new(), partition_keys: 0, calls })
}

fn sum(argument: Expr, filter: &[Expr]) -> Call {
    call(Function::Sum, Some(argument), filter, DataType::Int64)
}

fn failing(cluster: &Cluster, views: &[Arc<Relation>]) -> Vec<usize> {
    (0..views.len()).filter(|&view| cluster.errors.contains_key(&views[view].id)).collect()
}

#[test]
fn a_conflict_rejects_its_whole_write() {
    let (mut cluster, stream, mut graph, source) =
        setup(ColumnType::Int, Kind::Stream { shard_by: None });
    let table = cluster.create(&[ColumnType::Int; 2], keyed());
    let view = cluster.view(&mut graph, total(source, vec![sum(col(1), &[])])).1;
    cluster.graphs.push(Arc::new(graph));
    insert(&mut cluster, &table, &[(1, 0), (2, 0), (3, 0), (4, 0), (5, 9), (5, 0)]);
    insert(&mut cluster, &table, &[(2, 0)]);
    let update = |id, value| {
        let replace = part(&table, Op::Replace { read_at: Epoch(1) }, &[(id, value)]);
        vec![
            replace,
            part(&table, Op::Insert, &[(value, value)]),
            part(&stream, Op::Insert, &[(0, value)]),
        ]
    };
    let blind = |id| vec![part(&table, Op::Insert, &[(id, -1)])];
    let writes = [
        update(1, 10),
        update(1, 200),
        update(2, 300),
        update(9, 400),
        blind(3),
        update(3, 500),
        update(4, 20),
        blind(4),
    ];
    assert_eq!(cluster.commit(&writes), [1, 2, 3, 5]);
    assert_eq!(cluster.read(&table), ["1 10", "10 10", "2 0", "20 20", "3 -1", "4 -1", "5 0"]);
    assert_eq!(cluster.read(&view), ["30"]);
}

#[test]
fn a_float_sum_is_exact_and_returns_to_null() {
    let (mut cluster, table, mut graph, source) = setup(ColumnType::Double, keyed());
    let sum = call(Function::Sum, Some(col(1)), &[], DataType::Float64);
    let view = cluster.view(&mut graph, total(source, vec![sum])).1;
    cluster.graphs.push(Arc::new(graph));
    insert(
        &mut cluster,
        &table,
        &[(0, None), (1, Some(1e-300)), (2, Some(1.0)), (3, Some(1e16)), (4, Some(f64::NAN))],
    );
    for (id, expected) in
        [(4, "NaN"), (3, "1.0000000000000002e16"), (2, "1.0"), (1, "1e-300"), (0, "NULL")]
    {
        assert_eq!(cluster.read(&view), [expected]);
        delete(&mut cluster, &table, id);
    }
    assert_eq!(cluster.read(&view), ["NULL"]);
    // These fit the fixed part one by one, but not together.
    insert(&mut cluster, &table, &(0..1000).map(|id| (id, 1e15 + 0.125)).collect::<Vec<_>>());
    assert_eq!(cluster.read(&view), ["1.0000000000000001e18"]);
}

#[test]
fn a_group_with_more_values_than_a_parcel_holds_keeps_its_extreme() {
    let (mut cluster, table, mut graph, source) = setup(ColumnType::Text, keyed());
    let calls = vec![call(Function::Max, Some(col(1)), &[], DataType::Utf8)];
    let view = cluster.view(&mut graph, total(source, calls)).1;
    cluster.graphs.push(Arc::new(graph));
    let rows: Vec<_> = (0..400).map(|id| (id, format!("{id:03}").repeat(40_000))).collect();
    insert(&mut cluster, &table, &rows);
    cluster.commit(&[vec![part(&table, Op::Delete { read_at: cluster.epoch }, &rows[300..])]]);
    assert!(cluster.read(&view) == [rows[299].1.clone()]);
}

#[test]
fn intervals_add_up_and_keep_their_form() {
    let (mut cluster, table, mut graph, source) = setup(ColumnType::Interval, keyed());
    let calls = [Function::Sum, Function::Max]
        .map(|f| call(f, Some(col(1)), &[], ColumnType::Interval.arrow()));
    let view = cluster.view(&mut graph, total(source, calls.to_vec())).1;
    cluster.graphs.push(Arc::new(graph));
    let interval = |months, days, nanos| {
        ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(months, days, nanos)))
    };
    insert(&mut cluster, &table, &[(0, interval(1, -2, -3000)), (1, interval(0, 45, 0))]);
    assert_eq!(cluster.read_where(&view, &[]).0, [[interval(1, 43, -3000), interval(0, 45, 0)]]);
}

#[test]
fn an_error_fails_only_the_views_that_use_it_and_goes_with_its_row() {
    let (mut cluster, table, mut graph, source) = setup(ColumnType::BigInt, keyed());
    let (inverse, is_safe) = (lit(60i64) / col(1), col(1).not_eq(lit(0i64)));
    let calls = vec![
        sum(inverse.clone(), &[]),
        sum(inverse.clone(), std::slice::from_ref(&is_safe)),
        sum(col(1), &[inverse.clone().gt(lit(0i64))]),
        sum(col(1), &[inverse.clone().gt(lit(0i64)), is_safe]),
        sum(col(1), &[]),
    ];
    let shared = graph.add(total(source, calls)).unwrap();
    let mut views: Vec<_> =
        (0..5).map(|c| cluster.publish(&mut graph, shared, Vec::new(), vec![col(c)])).collect();
    let by_inverse = Aggregate {
        input: source,
        keys: vec![inverse.clone()],
        partition_keys: 1,
        calls: Vec::new(),
    };
    views.push(cluster.view(&mut graph, Vertex::Aggregate(by_inverse)).1);
    let input = graph
        .add(Vertex::Map { input: source, filter: Vec::new(), columns: vec![inverse] })
        .unwrap();
    views.push(
        cluster
            .view(
                &mut graph,
                Vertex::Arrange { input, keys: vec![0], partition_keys: 1, is_unique: false },
            )
            .1,
    );
    views.push(cluster.publish(
        &mut graph,
        shared,
        Vec::new(),
        vec![lit(1i64) / (col(4) - lit(5i64))],
    ));
    cluster.graphs.push(Arc::new(graph));

    insert(&mut cluster, &table, &[(0, 0i64), (1, 2), (2, 3), (3, 0)]);
    assert_eq!(failing(&cluster, &views), [0, 2, 5, 6, 7]);
    assert!(cluster.errors.values().all(|error| error.code == Code::DIVISION_BY_ZERO));
    assert_eq!(cluster.read(&views[1]), ["50"]);
    delete(&mut cluster, &table, 0);
    assert_eq!(failing(&cluster, &views), [0, 2, 5, 6, 7]);
    insert(&mut cluster, &table, &[(3, i64::MAX)]);
    assert_eq!(failing(&cluster, &views), [4, 7]);
    assert_eq!(cluster.errors[&views[4].id].code, Code::OUT_OF_RANGE);
    delete(&mut cluster, &table, 3);
    insert(&mut cluster, &table, &[(2, 4i64)]);
    crate::model::check(&cluster);
}

#[test]
fn an_error_below_a_join_counts_only_while_its_row_joins() {
    let (mut cluster, stream, mut graph, source) =
        setup(ColumnType::BigInt, Kind::Stream { shard_by: None });
    let table = cluster.create(&[ColumnType::Int, ColumnType::BigInt], keyed());
    let calls = vec![sum(lit(60i64) / col(1), &[])];
    let facts = graph
        .add(Vertex::Aggregate(Aggregate {
            input: source,
            keys: vec![col(0)],
            partition_keys: 1,
            calls,
        }))
        .unwrap();
    let input = graph.add(Vertex::Source(Arc::clone(&table))).unwrap();
    let dimension = graph
        .add(Vertex::Arrange { input, keys: vec![0], partition_keys: 1, is_unique: false })
        .unwrap();
    let calls = vec![RollupCall { call: 0, filter: vec![(lit(1i64) / col(2)).gt(lit(0i64))] }];
    let rollup = Rollup { facts, dimension, keys: Vec::new(), partition_keys: 0, calls };
    let joined = cluster.view(&mut graph, Vertex::Rollup(rollup)).1;
    let input = graph
        .add(Vertex::Map { input: source, filter: Vec::new(), columns: vec![lit(1i64) / col(1)] })
        .unwrap();
    let views = [
        joined,
        cluster
            .view(
                &mut graph,
                Vertex::Arrange { input, keys: vec![0], partition_keys: 1, is_unique: false },
            )
            .1,
    ];
    cluster.graphs.push(Arc::new(graph));
    insert(&mut cluster, &stream, &[(1, 0i64), (2, 5)]);
    for (row, expected) in [
        ((2, 1i64), &[1][..]),
        ((1, 1), &[0, 1]),
        ((1, -1), &[1]),
        ((2, 0), &[0, 1]),
        ((2, 1), &[1]),
    ] {
        insert(&mut cluster, &table, &[row]);
        assert_eq!(failing(&cluster, &views), expected);
    }
    assert_eq!(cluster.read(&views[0]), ["12"]);
}

#[test]
fn a_failing_key_spares_the_aggregates_that_share_its_grouping() {
    let (mut cluster, stream, mut graph, source) =
        setup(ColumnType::BigInt, Kind::Stream { shard_by: None });
    let views = [col(0), lit(6i64) / col(1)].map(|key| {
        let calls = vec![sum(col(1), &[])];
        cluster
            .view(
                &mut graph,
                Vertex::Aggregate(Aggregate {
                    input: source,
                    keys: vec![key],
                    partition_keys: 1,
                    calls,
                }),
            )
            .1
    });
    cluster.graphs.push(Arc::new(graph));
    insert(
        &mut cluster,
        &stream,
        &(0..=20_000).map(|row| (7, i64::from(row < 20_000))).collect::<Vec<_>>(),
    );
    assert_eq!(failing(&cluster, &views), [1]);
    assert_eq!(cluster.read(&views[0]), ["7 20000"]);
}

#[test]
fn a_panic_in_a_kernel_is_an_error_of_its_rows() {
    let kernel = Arc::new(|arguments: &[ColumnarValue]| {
        let values = arguments[0].to_array(1)?;
        assert!(!values.as_primitive::<Int64Type>().values().contains(&13), "unlucky");
        Ok(ColumnarValue::Array(values))
    });
    let fragile = create_udf(
        "fragile",
        vec![DataType::Int64],
        DataType::Int64,
        Volatility::Immutable,
        kernel,
    );
    let (mut cluster, table, mut graph, source) = setup(ColumnType::BigInt, keyed());
    let view =
        cluster.view(&mut graph, total(source, vec![sum(fragile.call(vec![col(1)]), &[])])).1;
    cluster.graphs.push(Arc::new(graph));
    insert(&mut cluster, &table, &[(0, 13i64), (1, 4)]);
    assert_eq!(cluster.errors[&view.id].code, Code::INTERNAL);
    delete(&mut cluster, &table, 0);
    crate::model::check(&cluster);
}

/// An operator with a bug.
#[derive(Debug)]
struct Broken;

impl Operator for Broken {
    fn shape(&self, inputs: &[Rows]) -> tidemark_base::Result<Shape> {
        Ok(Shape { rows: inputs[0].clone(), needs: vec![Need::Anywhere], placed_by: None })
    }

    fn run(&self, _: &mut Context, _: Vec<Batch>) -> tidemark_base::Result<Batch> {
        panic!("a bug")
    }
}

#[test]
fn a_bug_in_an_operator_can_be_laid_on_its_views_alone() {
    let (mut cluster, table, mut graph, source) = setup(ColumnType::BigInt, keyed());
    let broken = graph.add(Vertex::Operator { inputs: vec![source], operator: Arc::new(Broken) });
    let views = [broken.unwrap(), source]
        .map(|input| cluster.view(&mut graph, total(input, vec![sum(col(1), &[])])).1);
    cluster.graphs.push(Arc::new(graph));
    cluster.duties.isolates_bugs = true;
    insert(&mut cluster, &table, &[(0, 13i64), (1, 4)]);
    assert_eq!(failing(&cluster, &views), [0]);
    assert_eq!(cluster.errors[&views[0].id].code, tidemark_catalog::SUSPENDED);
    assert_eq!(cluster.read(&views[1]), ["17"]);
}

#[test]
fn dropping_everything_frees_all_state() {
    let (mut cluster, table, mut graph, source) = setup(ColumnType::BigInt, keyed());
    let constant = Batch::new(
        crate::cluster::columns(
            &graph.rows(source).types,
            &part(&table, Op::Insert, &[(9, 100i64)]).2,
        ),
        vec![2],
    );
    let constant = graph.add(Vertex::Values(constant)).unwrap();
    let both = graph.add(Vertex::Union(vec![source, constant])).unwrap();
    let kept = cluster.view(&mut graph, total(both, vec![sum(col(1), &[])])).1;
    let dropped = cluster
        .view(
            &mut graph,
            total(
                source,
                vec![call(Function::Max, Some(lit(1i64) / col(1)), &[], DataType::Int64)],
            ),
        )
        .1;
    cluster.graphs.push(Arc::new(graph));
    insert(&mut cluster, &table, &[(0, 0i64), (1, 1)]);
    let arrangements = |cluster: &Cluster| {
        cluster.states.iter().map(|state| state.arrangements.len()).sum::<usize>()
    };
    let before = arrangements(&cluster);
    cluster.drop_relation(dropped.id);
    cluster.commit(&[]);
    assert!(cluster.errors.is_empty() && arrangements(&cluster) < before);
    assert_eq!(cluster.read(&kept), ["201"]);
    cluster.graphs.clear();
    [kept.id, table.id].into_iter().for_each(|id| cluster.drop_relation(id));
    cluster.commit(&[]);
    assert_eq!(arrangements(&cluster), 0);
}

/// The planner's maps over groups all ask for a positive count, and this one does not.
#[test]
fn a_map_of_keys_alone_sees_each_new_group_in_its_epoch_though_rows_are_deferred() {
    let (mut cluster, stream, mut graph, source) =
        setup(ColumnType::Int, Kind::Stream { shard_by: Some(0) });
    cluster.duties.limits.deferral.is_selective = false;
    let count = || vec![call(Function::Count, None, &[], DataType::Int64)];
    let by_key = Aggregate { input: source, keys: vec![col(0)], partition_keys: 1, calls: count() };
    let input = graph.add(Vertex::Aggregate(by_key)).unwrap();
    let keys = graph.add(Vertex::Map { input, filter: Vec::new(), columns: vec![col(0)] }).unwrap();
    let view = cluster.view(&mut graph, total(keys, count())).1;
    cluster.graphs.push(Arc::new(graph));
    for keys in [10, 20, 30] {
        insert(&mut cluster, &stream, &Vec::from_iter((0..3000).map(|n| (n % keys, n))));
        assert_eq!(cluster.read(&view), [keys.to_string()]);
    }
}
