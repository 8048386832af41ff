//! The tables that a source or sink names, and who may have them.

use serde_json::json;
use tokio_postgres::Client;

use crate::broker::{BROKER, Topic, variable};
use crate::sinks::Mirror;
use crate::*;

async fn address() -> (Topic, String) {
    let topic = Topic::new(1).await;
    let options =
        format!("brokers = '{}', topic = '{}', format = 'json'", variable(""), topic.name);
    (topic, options)
}

/// A new role that may create in `public`.
async fn analyst(cluster: &Cluster, name: &str) -> Client {
    let create =
        format!("CREATE USER {name} PASSWORD 'own'; GRANT CREATE ON SCHEMA public TO {name}");
    run(cluster, &[&create]).await;
    harness::connect(&cluster.nodes[0].url_for(name, "own")).await.unwrap()
}

/// Sends each statement, and checks its error's code. That is empty if it succeeds.
async fn expect(client: &Client, steps: &[(&str, &str)]) {
    for (sql, expected) in steps {
        let error = client.batch_execute(sql).await.err();
        assert_eq!(
            error.as_ref().map_or("", |it| it.code().unwrap().code()),
            *expected,
            "{sql}: {error:?}"
        );
    }
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn rejects_are_found_by_the_path_and_stay_fit_and_private() {
    let _broker = BROKER.read().await;
    let (cluster, (topic, options)) = (one_node().await, address().await);
    let (admin, _) = (cluster.connect(0).await, analyst(&cluster, "ann").await);
    let create = |more| format!("CREATE SOURCE s INTO t FROM KAFKA ({options}{more})");
    expect(
        &admin,
        &[("CREATE SCHEMA hr; SET search_path = hr, public; CREATE TABLE t (n int)", "")],
    )
    .await;
    for more in
        ["", ", rejects = 'a'", ", rejects = 'public.b'", ", rejects = 'b'", ", rejects = 'hr.c'"]
    {
        expect(&admin, &[(&create(more), ""), ("DROP SOURCE s", "")]).await;
    }
    let tables = "SELECT schemaname || '.' || tablename FROM pg_tables ORDER BY 1";
    assert_eq!(
        answer(&cluster, tables).await,
        ["hr.a", "hr.c", "hr.s_rejects", "hr.t", "public.b"]
    );
    let steps = [
        ("ALTER TABLE s_rejects OWNER TO ann", ""),
        (&create(""), "42501"),
        ("ALTER TABLE t OWNER TO ann", ""),
        (&create(""), ""),
        ("ALTER TABLE s_rejects RENAME COLUMN value TO record", "2BP01"),
        ("ALTER TABLE s_rejects DROP COLUMN key", "2BP01"),
        ("ALTER TABLE s_rejects ALTER COLUMN key SET NOT NULL", "2BP01"),
        ("ALTER TABLE s_rejects ADD COLUMN note text NOT NULL", "2BP01"),
        ("ALTER TABLE s_rejects ADD CHECK (kafka_offset > 9)", "2BP01"),
        ("ALTER TABLE s_rejects ADD COLUMN note text NOT NULL DEFAULT 'new'", ""),
    ];
    expect(&admin, &steps).await;
    topic.send([topic.record("bad")]).await;
    await_text(&cluster, "SELECT note || ' ' || value FROM hr.s_rejects", "new bad").await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn the_name_that_a_sink_follows_is_kept_for_its_owner() {
    let _broker = BROKER.read().await;
    let (cluster, (_topic, options)) = (one_node().await, address().await);
    let (ann, bo) = (analyst(&cluster, "ann").await, analyst(&cluster, "bo").await);
    let create = "CREATE TABLE IF NOT EXISTS v (n int PRIMARY KEY)";
    expect(&ann, &[(create, "")]).await;
    run(&cluster, &[&format!("CREATE SINK k FROM v INTO KAFKA ({options})")]).await;
    expect(&bo, &[(create, ""), ("CREATE TABLE own (n int PRIMARY KEY)", "")]).await;
    expect(&ann, &[("ALTER TABLE v RENAME TO old", "")]).await;
    expect(&bo, &[(create, "42501"), ("ALTER TABLE own RENAME TO v", "42501")]).await;
    expect(&ann, &[(create, ""), ("ALTER TABLE v RENAME TO older", "")]).await;
    run(&cluster, &["DROP SINK k"]).await;
    expect(&bo, &[(create, "")]).await;
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_sink_outlasts_a_transaction_that_drops_its_view_and_makes_it_again() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let (ann, admin) = (analyst(&cluster, "ann").await, cluster.connect(0).await);
    let view = |n| format!("CREATE MATERIALIZED VIEW v AS SELECT sum(n) + {n} AS n FROM t");
    let again = |n| format!("DROP MATERIALIZED VIEW v CASCADE; {}", view(n));
    expect(
        &ann,
        &[("CREATE TABLE t (n int)", ""), ("INSERT INTO t VALUES (1)", ""), (&view(0), "")],
    )
    .await;
    run(&cluster, &[&topic.sink()]).await;
    let mut mirror = Mirror::of(&topic).await;
    mirror.await_row(json!({"n": 1})).await;
    for (client, n) in [(&ann, 10), (&admin, 20)] {
        expect(client, &[(&again(n), "")]).await;
        mirror.await_row(json!({"n": n + 1})).await;
    }
    // The view is no longer hers, though she can drop it with her table.
    let taken = "DROP TABLE t CASCADE; CREATE TABLE v (n int PRIMARY KEY)";
    expect(&ann, &[(taken, "42501"), ("INSERT INTO t VALUES (1)", "")]).await;
    mirror.await_row(json!({"n": 22})).await;
    let plain = "DROP MATERIALIZED VIEW v CASCADE; CREATE VIEW v AS SELECT 1";
    expect(&admin, &[("DROP MATERIALIZED VIEW v", "2BP01"), (plain, "")]).await;
    assert!(answer(&cluster, "SELECT name FROM system.sinks").await.is_empty());
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_sink_waits_for_a_view_that_went_only_as_its_source_was_made_again() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let (ann, bob) = (analyst(&cluster, "ann").await, analyst(&cluster, "bob").await);
    let source = |name, n| format!("CREATE MATERIALIZED VIEW {name} AS SELECT n + {n} AS n FROM t");
    let reader = "CREATE MATERIALIZED VIEW v AS SELECT sum(n) AS n FROM a";
    expect(&ann, &[("CREATE TABLE t (n int); INSERT INTO t VALUES (1)", "")]).await;
    expect(&ann, &[(&source("a", 0), ""), (reader, "")]).await;
    run(&cluster, &[&topic.sink()]).await;
    let mut mirror = Mirror::of(&topic).await;
    mirror.await_row(json!({"n": 1})).await;
    let drop = "DROP MATERIALIZED VIEW a CASCADE";
    for (again, n) in [
        (format!("{drop}; {}", source("a", 10)), 11),
        (format!("{}; {drop}; ALTER MATERIALIZED VIEW new RENAME TO a", source("new", 20)), 21),
    ] {
        expect(&ann, &[(&again, ""), ("TABLE v", "42P01")]).await;
        expect(&bob, &[("CREATE TABLE v (n int PRIMARY KEY)", "42501")]).await;
        expect(&ann, &[(reader, "")]).await;
        mirror.await_row(json!({"n": n})).await;
    }
    // Whoever names the view means its sink too.
    let both = format!("DROP MATERIALIZED VIEW v, a CASCADE; {}", source("a", 0));
    expect(&ann, &[(&both, "")]).await;
    assert!(answer(&cluster, "SELECT name FROM system.sinks").await.is_empty());
}
