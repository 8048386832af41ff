//! Three nodes in one process, on real sockets and disks, used without SQL connections.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use tidemark_base::{Code, GroupId, PartitionId, RegionId, Result, WriteAt};
use tidemark_catalog::access::{Privilege, RoleId};
use tidemark_catalog::{Change, Column, ColumnType, Definitions, Kind, Op, Relation};
use tidemark_node::{Config, Founding, Node, Snapshot, ViewOptions, found};
use tidemark_storage::{Binding, WriteBuilder};

const SECRET: &[u8] = b"a secret of sufficient length";

async fn create_view(node: &Node, name: &str, query: &str) {
    let view = node
        .start_view(name, query, tidemark_sql::Zone::UTC, ViewOptions::default())
        .await
        .unwrap();
    node.await_view(view).await.unwrap();
}

async fn start_node(dir: std::path::PathBuf, others: &[Arc<Node>]) -> Arc<Node> {
    let config = Config {
        dir,
        listen: "127.0.0.1:0".into(),
        advertise: None,
        join: others.iter().map(|node| node.net().address().into()).collect(),
        zone: "test".into(),
        memory_bytes: 1 << 30,
        instance_credentials: false,
        secret: SECRET.into(),
    };
    Node::start(config, tokio::runtime::Handle::current()).await.unwrap()
}

/// Starts the nodes, with a stream `events`, a keyed table `accounts` and a view `total`.
async fn start() -> (tempfile::TempDir, Vec<Arc<Node>>) {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes: Vec<Arc<Node>> = Vec::new();
    for n in 0..3 {
        nodes.push(start_node(dir.path().join(n.to_string()), &nodes).await);
    }
    let founder = nodes[2].net().address();
    found(founder, SECRET, Founding { is_private: true, ..Founding::default() }).await.unwrap();
    let again = found(founder, SECRET, Founding::default()).await;
    assert_eq!(again.unwrap_err().code, Code::WRONG_STATE);
    futures::future::join_all(nodes.iter().map(|node| node.joined())).await;

    let columns = ["id", "amount"].map(|name| Column::new(name, ColumnType::BigInt, false));
    let table = |name, kind| nodes[0].create_table(Relation::new(name, columns.to_vec(), kind));
    table("events", Kind::Stream { shard_by: None }).await.unwrap();
    table("accounts", Kind::Keyed { primary_key: vec![0] }).await.unwrap();
    let query = "SELECT id, max(amount) AS most, count(*) AS n FROM events GROUP BY id";
    create_view(&nodes[1], "total", query).await;
    (dir, nodes)
}

async fn save(node: &Node, name: &str, parts: &[(&str, Op, [i64; 2])]) -> Result<WriteAt> {
    let (catalog, mut write) = (node.catalog().await?, WriteBuilder::new());
    for (table, op, row) in parts {
        let table = catalog.find(table)?;
        let columns = row.map(|value| Arc::new(Int64Array::from(vec![value])) as _);
        write.push(table, *op, &RecordBatch::try_new(table.schema(), columns.into()).unwrap())?;
    }
    node.save(write.finish(), Some(name.into()), "").await.map(|saved| saved.at)
}

async fn rows(node: &Node, snapshot: &Snapshot, name: &str) -> Vec<Vec<i64>> {
    let relation = snapshot.catalog.find(name).unwrap();
    let columns: Vec<_> = (0..relation.columns.len()).collect();
    let plan = node.plan(snapshot).unwrap();
    let read =
        plan.read(relation.id, &columns, &[], snapshot.partitions(), snapshot.pinned_at).unwrap();
    let mut rows = Vec::new();
    for partition in read.partitions() {
        let state = node.read_partition(snapshot, partition).await.unwrap();
        let mut keep = |batch: RecordBatch| {
            let values = || batch.columns().iter().map(|c| c.as_primitive::<Int64Type>());
            rows.extend((0..batch.num_rows()).map(|row| values().map(|c| c.value(row)).collect()));
            true
        };
        read.rows(&*state, &mut keep).unwrap();
    }
    rows.sort();
    rows
}

#[tokio::test(flavor = "multi_thread")]
async fn each_write_counts_once_and_old_epochs_stay_as_they_were() {
    let (_dir, nodes) = start().await;
    let mut snapshots = Vec::new();
    for n in 1..=3 {
        for node in &nodes {
            save(node, &format!("p:{n}"), &[("events", Op::Insert, [7, n])]).await.unwrap();
        }
        snapshots.push(nodes[0].flush().await.unwrap());
    }
    for (n, snapshot) in (1..).zip(snapshots) {
        let elsewhere = nodes[2].snapshot_at(snapshot.epoch).await.unwrap();
        assert_eq!(rows(&nodes[2], &elsewhere, "total").await, [[7, n, n]]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rejected_write_is_invisible_as_a_whole_and_frees_its_name() {
    let (_dir, nodes) = start().await;
    let node = &nodes[1];
    let transfer = async |name, read_at, amount| {
        let update = ("accounts", Op::Replace { read_at }, [1, amount]);
        save(node, name, &[update, ("events", Op::Insert, [1, amount])]).await
    };
    save(node, "open", &[("accounts", Op::Insert, [1, 0])]).await.unwrap();
    let before = node.snapshot(&[]).await.unwrap().epoch;
    transfer("a", before, 10).await.unwrap();
    assert_eq!(transfer("b", before, 99).await.unwrap_err().code, Code::RETRY);
    transfer("b", node.snapshot(&[]).await.unwrap().epoch, 20).await.unwrap();
    transfer("b", node.snapshot(&[]).await.unwrap().epoch, 30).await.unwrap();

    let now = node.flush().await.unwrap();
    assert_eq!(rows(node, &now, "accounts").await, [[1, 20]]);
    assert_eq!(rows(node, &now, "total").await, [[1, 20, 2]]);
    let query = "SELECT max(amount) AS most, count(*) AS n FROM events";
    create_view(node, "late", query).await;
    assert_eq!(rows(node, &node.snapshot(&[]).await.unwrap(), "late").await, [[20, 2]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_was_live_has_been_created_whatever_became_of_it_since() {
    let (_dir, nodes) = start().await;
    let (node, utc) = (&nodes[0], tidemark_sql::Zone::UTC);
    let report = node.start_view("report", "SELECT sum(n) FROM total", utc, ViewOptions::default());
    let (report, replaces) = (report.await.unwrap(), true);
    assert!(node.await_relation("report").await.unwrap());
    let query = "SELECT id, min(amount) AS most, count(*) AS n FROM events GROUP BY id";
    let options = ViewOptions { replaces, ..ViewOptions::default() };
    node.await_view(node.start_view("total", query, utc, options).await.unwrap()).await.unwrap();
    assert_ne!(node.catalog().await.unwrap().find("report").unwrap().id, report.id);
    assert_eq!(node.cancel_view(report.id).await, Ok(false));
    assert_eq!(node.await_view(report).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_bound_to_a_dropped_table_is_refused() {
    let (_dir, nodes) = start().await;
    let events = nodes[0].catalog().await.unwrap().find("events").unwrap().clone();
    let mut write = WriteBuilder::new();
    let columns = [1, 1].map(|value| Arc::new(Int64Array::from(vec![value])) as _);
    let batch = RecordBatch::try_new(events.schema(), columns.into()).unwrap();
    write.push(&events, Op::Insert, &batch).unwrap();
    nodes[1].drop_relations(vec![events.id], true, &Default::default()).await.unwrap();
    assert_eq!(nodes[0].save(write.finish(), None, "c").await.unwrap_err().code, Code::RETRY);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_checked_again_by_the_catalog_that_it_is_sent_with() {
    let (_dir, nodes) = start().await;
    let events = nodes[0].catalog().await.unwrap().find("events").unwrap().clone();
    for (role, name_before, refusal) in [
        (RoleId::TIDEMARK, "free", None),
        (RoleId::TIDEMARK, "accounts", Some(Code::RETRY)),
        (RoleId::PUBLIC, "free", Some(Code::INSUFFICIENT_PRIVILEGE)),
    ] {
        let (needs, names_before) = (vec![(role, Privilege::Insert)], [name_before.into()].into());
        let mut write = WriteBuilder::new().finish();
        write.bindings.insert(events.id, Binding { needs, names_before, ..Binding::to(&events) });
        assert_eq!(nodes[0].save(write, None, "c").await.err().map(|it| it.code), refusal);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_write_whose_table_a_transaction_would_hide_waits_for_that() {
    let (_dir, nodes) = start().await;
    let events = nodes[0].catalog().await.unwrap().find("events").unwrap().clone();
    let mut open = nodes[1].begin_transaction(Definitions::default(), 1, 0).await.unwrap();
    let new = Relation::new("first", events.columns.clone(), events.kind.clone());
    let changes = vec![Change::Create(Relation { id: open.first_id, ..new })];
    open.prepare(Definitions { changes, ..Definitions::default() }).await.unwrap();
    nodes[0].catalog().await.unwrap();
    let save = |name_before: &str| {
        let (mut write, names_before) = (WriteBuilder::new().finish(), [name_before.into()].into());
        write.bindings.insert(events.id, Binding { names_before, ..Binding::to(&events) });
        nodes[0].save(write, None, "c")
    };
    save("other").await.unwrap();
    assert!(nodes[0].catalog().await.unwrap().transactions.open.contains_key(&open.id));
    // It never commits, so the write gives it up in the end.
    save("first").await.unwrap();
    assert!(nodes[0].catalog().await.unwrap().transactions.open.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_grows_a_cluster_to_three_is_ready_only_with_a_copy_of_everything() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = vec![start_node(dir.path().join("0"), &[]).await];
    let founding =
        Founding { regions: Some(4), partitions: Some(2), nodes: None, is_private: true };
    found(nodes[0].net().address(), SECRET, founding).await.unwrap();
    for n in 1..3 {
        let node = start_node(dir.path().join(n.to_string()), &nodes).await;
        while !node.is_ready() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        let regions = (0..4).map(|id| GroupId::Region(RegionId(id)));
        let partitions = (0..2).map(|id| GroupId::State(PartitionId(id)));
        for group in regions.chain(partitions).chain([GroupId::Meta]) {
            assert!(node.is_fit_to_read(group), "node {n} is ready without {group}");
        }
        nodes.push(node);
    }
}
