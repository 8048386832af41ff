//! Work that is larger than memory, or comes from many clients at once, spills or takes turns.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};

use crate::documents::node_with;
use crate::harness::{Cluster, rows};
use crate::{CAP_MIB, assert_within_cap, code};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn hundreds_of_clients_wait_for_a_views_rows_within_the_cap() {
    let (cluster, client) = node_with(&[
        "CREATE TABLE t (n int, body text)",
        "CREATE MATERIALIZED VIEW wide AS SELECT n, body FROM t WHERE n > 0",
        "CREATE MATERIALIZED VIEW uneven AS SELECT n, body FROM t",
        "INSERT INTO t SELECT -n, md5(n::text) FROM generate_series(1, 60000) n",
    ])
    .await;
    for first in (1..4000).step_by(400) {
        let numbers = format!("generate_series({first}, {first} + 399) n");
        let insert = format!("INSERT INTO t SELECT n, repeat(md5(n::text), 312) FROM {numbers}");
        client.batch_execute(&insert).await.unwrap();
    }
    for (view, count) in [("wide", 4000), ("uneven", 64_000)] {
        let (query, mut idle) = (format!("SELECT body FROM {view}"), Vec::new());
        client.batch_execute("FLUSH").await.unwrap();
        // A read waits for only 15 s, which connecting the others must not use up.
        let clients = futures::stream::iter(0..300).then(|_| cluster.connect(0));
        for own in clients.collect::<Vec<_>>().await {
            idle.push((own.simple_query_raw(&query).await.unwrap(), own));
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_within_cap(&cluster, view);
        // Those that have waited, and begun again, get each row once.
        let read = async |(rows, _own): (tokio_postgres::SimpleQueryStream, _)| {
            let is_row = |it: &_| matches!(it, tokio_postgres::SimpleQueryMessage::Row(_));
            rows.try_fold(0, async |count, it| Ok(count + usize::from(is_row(&it)))).await
        };
        let outcomes = futures::stream::iter(idle).map(read).buffer_unordered(300);
        let outcomes: Vec<_> = outcomes.collect().await;
        assert!(outcomes.iter().filter(|it| it.is_ok()).count() > 1, "{outcomes:?}");
        for outcome in outcomes {
            outcome.map_or_else(|it| assert_eq!(code(&it), "53200"), |it| assert_eq!(it, count));
        }
        assert_within_cap(&cluster, view);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn long_texts_are_sorted_and_told_apart_on_disk() {
    for (count, width) in [(60_000, 1000), (4000, 15_000)] {
        let texts = format!("rpad(n::text, {width}, 'x') AS s FROM generate_series(1, {count}) n");
        let (cluster, client) = node_with(&["CREATE TABLE t (n int, s text)"]).await;
        for part in 0..20 {
            let insert = format!("INSERT INTO t SELECT n, {texts} WHERE n % 20 = {part}");
            client.batch_execute(&insert).await.unwrap();
        }
        for query in [
            "SELECT count(DISTINCT s) FROM t",
            "SELECT count(n) FROM (SELECT DISTINCT ON (s) n FROM t ORDER BY s, n) q",
            "SELECT max(place) FROM (SELECT row_number() OVER (ORDER BY s) AS place FROM t) q",
        ] {
            assert_eq!(rows(&client, query).await.unwrap(), [count.to_string()], "{query}");
        }
        let mut sorted = Vec::from_iter((1..=count).map(|n| n.to_string()));
        sorted.sort_by_key(|n| format!("{n}x"));
        assert!(rows(&client, "SELECT n FROM t ORDER BY s").await.unwrap() == sorted);
        assert_within_cap(&cluster, "after long texts");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_threads_of_a_sort_leave_room_for_its_merge() {
    let cluster = Cluster::start(&["--memory", "1GiB"]).await;
    let client = cluster.connect(0).await;
    let create = "CREATE TABLE t AS
        SELECT id, repeat(md5(id::text), 11) AS note FROM generate_series(1, 1000000) id";
    client.batch_execute(create).await.unwrap();
    let sorted = client.query_raw("SELECT * FROM t ORDER BY id", [0; 0]).await.unwrap();
    let check = async |last: i32, row: tokio_postgres::Row| {
        assert_eq!(row.get::<_, i32>(0), last + 1);
        Ok(last + 1)
    };
    assert_eq!(sorted.try_fold(0, check).await.unwrap(), 1_000_000);
    let lag = "SELECT id, lag(note) OVER (PARTITION BY id % 100 ORDER BY md5(id::text)) IS NULL
        FROM t ORDER BY id";
    let count_firsts = async |(last, firsts): (i32, i32), row: tokio_postgres::Row| {
        assert_eq!(row.get::<_, i32>(0), last + 1);
        Ok((last + 1, firsts + i32::from(row.get::<_, bool>(1))))
    };
    let lagged = client.query_raw(lag, [0; 0]).await.unwrap();
    assert_eq!(lagged.try_fold((0, 0), count_firsts).await.unwrap(), (1_000_000, 100));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_queries_that_each_fit_alone_all_answer_together() {
    let (cluster, _client) = node_with(&[
        "CREATE TABLE t AS SELECT n, n % 5 AS k FROM generate_series(1::bigint, 500000) n",
        "FLUSH",
    ])
    .await;
    let queries = [
        "SELECT count(*) FROM t x JOIN t y ON y.n = x.n AND y.k = x.k",
        "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY k, n) AS r FROM t) ranked",
        "SELECT count(DISTINCT n) + count(DISTINCT k) - 5 FROM t",
        "SELECT count(*) FROM generate_series(1::bigint, 500000) a
            WHERE a IN (SELECT n FROM t)",
    ];
    let ask = async |query: &&str| {
        assert_eq!(rows(&cluster.connect(0).await, query).await.unwrap(), ["500000"], "{query}");
    };
    join_all(queries.iter().cycle().take(12).map(ask)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
async fn large_statements_go_to_disk_beside_each_other() {
    let cluster = Cluster::start(&["--nodes", "1", "--memory", &format!("{CAP_MIB}MiB")]).await;
    let build = async |table| {
        let client = cluster.connect(0).await;
        let query = "SELECT i, md5(i::text) FROM generate_series(1, 200000) i";
        client.batch_execute(&format!("CREATE TABLE t{table} AS {query}")).await.unwrap();
        let totals = format!("SELECT count(*), sum(i) FROM t{table}");
        assert_eq!(rows(&client, &totals).await.unwrap(), ["200000 20000100000"]);
    };
    join_all((0..6).map(build)).await;
    assert_within_cap(&cluster, "after six statements");
}
