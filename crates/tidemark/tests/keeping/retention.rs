//! No row expires while it is within its retention's interval, by the calendar and its creator's zone.

use tokio_postgres::Client;

use crate::harness::Cluster;
use crate::sampler::{answer, run};

#[tokio::test]
async fn streams_views_and_their_readers_keep_the_rows_within_a_retention() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    for (zone, data_type, retention, kept, gone) in [
        ("UTC", "timestamptz", "1 year", "1 year -1 hour", "367 days"),
        ("UTC", "date", "7 years", "7 years -2 days", "7 years 2 days"),
        ("America/Los_Angeles", "timestamp", "1 day", "22 hours", "34 hours"),
        ("-10", "timestamp", "1 hour", "1 minute", "2 hours"),
    ] {
        let with = format!("WITH (time_column = 'ts', retention = '{retention}')");
        let script = format!(
            "SET TIME ZONE '{zone}';
             CREATE TABLE every (ts {data_type}, n int);
             CREATE TABLE alone (ts {data_type}, n int) {with};
             BEGIN;
             CREATE TABLE in_block (ts {data_type}, n int) {with};
             COMMIT;
             CREATE MATERIALIZED VIEW recent {with} AS SELECT * FROM every;
             CREATE MATERIALIZED VIEW reader AS SELECT n FROM recent;
             INSERT INTO every VALUES (now() - interval '{kept}', 1), (now() - interval '{gone}', 2);
             INSERT INTO alone SELECT * FROM every;
             INSERT INTO in_block SELECT * FROM every;
             CREATE TABLE copied {with} AS SELECT * FROM every"
        );
        run(&client, script.split(';')).await;
        for name in ["alone", "in_block", "copied", "recent", "reader"] {
            let found = answer(&client, &format!("SELECT n FROM {name}")).await;
            assert_eq!(found, ["1"], "{name}, {retention} of {data_type} in {zone}");
        }
        run(&client, ["DROP TABLE every, alone, in_block, copied CASCADE"]).await;
    }
}

#[tokio::test]
async fn a_view_keeps_the_local_times_of_a_zone_that_its_query_or_its_source_names() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    let script = "CREATE TABLE t (ts timestamptz, n int);
        CREATE MATERIALIZED VIEW hours WITH (time_column = 'hour', retention = '3 hours') AS
          SELECT date_trunc('hour', ts AT TIME ZONE 'America/Los_Angeles') AS hour, sum(n) AS n
          FROM t GROUP BY 1;
        CREATE MATERIALIZED VIEW above WITH (time_column = 'hour', retention = '3 hours') AS
          SELECT * FROM hours;
        INSERT INTO t VALUES (now(), 1), (now() - interval '5 hours', 2)";
    run(&client, script.split(';')).await;
    assert_eq!(answer(&client, "SELECT hours.n, above.n FROM hours, above").await, ["1 1"]);
}

#[tokio::test]
async fn a_view_with_history_is_defined_again_from_a_zone_whose_clocks_change() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let client = cluster.connect(0).await;
    let define = "CREATE OR REPLACE MATERIALIZED VIEW recent
        WITH (time_column = 'ts', retention = '1 month') AS SELECT * FROM t";
    let script = format!(
        "CREATE TABLE t (ts timestamptz, n int) WITH (time_column = 'ts', retention = '1 day');
         {define};
         INSERT INTO t VALUES (now() - interval '9 days', 1);
         SET TIME ZONE 'Europe/Oslo';
         {define}"
    );
    run(&client, script.split(';')).await;
    assert_eq!(answer(&client, "SELECT n FROM recent").await, ["1"]);
}

/// Gives the tables of [an archive](crate::under_way) rows that its release would have let expire. Some
/// are behind the cutoff that it had reached.
pub async fn check_stored_retentions(client: &Client) {
    run(client, ["FLUSH"]).await;
    let time = answer(client, "SELECT max(trusted_at) FROM system.epochs").await.remove(0);
    for (table, shown_in, age) in [
        ("yearly", "yearly", "360 days"),
        ("yearly", "monthly", "90 days"),
        ("biennial", "biennial", "720 days"),
        ("zoneless", "zoneless", "1 day"),
        ("yearly", "yearly", "364 days"),
        ("zoneless", "zoneless", "32 hours"),
    ] {
        let time = format!("timestamptz '{time}' - interval '{age}'");
        run(client, [&format!("INSERT INTO {table} VALUES ({time}, 5)"), "FLUSH"]).await;
        let found = answer(client, &format!("SELECT n FROM {shown_in} WHERE ts = {time}")).await;
        assert_eq!(found, ["5"], "{shown_in}");
    }
    let script = format!(
        "CREATE MATERIALIZED VIEW fives AS SELECT sum(n) FROM zoneless WHERE n IN (5, 50);
         UPDATE zoneless SET n = 50 WHERE ts < timestamptz '{time}' - interval '30 hours'"
    );
    run(client, script.split(';')).await;
    assert_eq!(answer(client, "SELECT * FROM fives").await, ["55"]);
}
