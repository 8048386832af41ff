//! Reads of views and keyed tables that skip entries, or take the shortest path, give the rows of a
//! full scan.

use tokio_postgres::Client;

use crate::harness::{Cluster, rows};

/// In one partition, so many make a layer that is sketched.
const ROWS: usize = 21_000;
const COLUMNS: &str = "i, 'site ' || i % 7, timestamptz '2020-01-01' + i / 7 * interval '1 minute', \
    nullif(i * 31 % 1009, 5), (i * 17 % 2003 - 1000) / 8.0, i * 13 % 997 / 100.0, i % 501 / 10.0, i % 900 = 0";
const VIEWS: [&str; 5] = [
    "SELECT * FROM t WHERE id % 50 <> 0",
    "SELECT min(id) AS id, site, date_trunc('minute', ts) AS ts, sum(n) / nullif(count(n), 0) AS n, \
     max(r) AS r, sum(d) AS d, min(e) AS e, bool_or(flag) AS flag FROM t GROUP BY 2, 3",
    "SELECT DISTINCT ON (site, ts) * FROM t ORDER BY site, ts, id",
    "SELECT id, site, ts, n, r, d, e, flag FROM \
     (SELECT *, row_number() OVER (PARTITION BY greatest(id, 99) ORDER BY id) AS place FROM t) ranked WHERE place < 4",
    "SELECT * FROM t WHERE id < 300",
];
const CONDITIONS: [&str; 22] = [
    "id = 1",
    "id = 77 AND n > 2000",
    "id IN (3, 4, 20999, -1) AND flag = false",
    "id BETWEEN 100 AND 103",
    "site = 'site 3' AND ts = '2020-01-01 00:05'",
    "site IN ('site 1', 'none') AND ts < '2020-01-01 00:09'",
    "site > 'site 4' AND ts BETWEEN '2020-01-02' AND '2020-01-02 00:03'",
    "ts > '2020-01-03 01:30'",
    "ts = '2020-01-02' OR ts = '2020-01-03'",
    "n = 17",
    "n IS NULL",
    "n > 1006.5",
    "n IN (1, 2) AND site = 'site 2'",
    "n = 4000",
    "r = 0",
    "r IN (-0.0, 0.125)",
    "r < -124.876",
    "r > 125.1",
    "d BETWEEN 1.005 AND 1.025",
    "e = 2.50",
    "e > 49.85 AND n < 500",
    "flag",
];

async fn sorted(client: &Client, sql: &str) -> Vec<String> {
    let mut rows = rows(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    rows.sort();
    rows
}

async fn compare(client: &Client) {
    for name in (0..VIEWS.len()).map(|number| format!("v{number}")).chain(["t".into()]) {
        // No read can skip anything by conditions that are only computed.
        let verdicts = CONDITIONS.map(|it| format!("coalesce({it}, false)::int"));
        let all = format!("SELECT id, d, {} FROM {name}", verdicts.join(" || '' || "));
        let all = sorted(client, &format!("{all} WHERE {} > 0", verdicts.join(" + "))).await;
        for (index, condition) in CONDITIONS.iter().enumerate() {
            let split = all.iter().filter_map(|row| row.rsplit_once(' '));
            let passed = split.filter(|(_, verdicts)| verdicts.as_bytes()[index] == b'1');
            let sql = format!("SELECT id, d FROM {name} WHERE {condition}");
            let expected: Vec<_> = passed.map(|(row, _)| row).collect();
            assert_eq!(sorted(client, &sql).await, expected, "{sql}");
            // Under a `HAVING`, totals take the general path.
            let totals = "count(*), count(n), sum(n), min(ts), max(d), sum(r::float8) / 4";
            let totals = format!("SELECT {totals} FROM {name} WHERE {condition}");
            let general = sorted(client, &format!("{totals} HAVING count(*) >= 0")).await;
            assert_eq!(sorted(client, &totals).await, general, "{totals}");
            let some = sorted(client, &format!("{sql} LIMIT 2 OFFSET 1")).await;
            assert_eq!(some.len(), expected.len().saturating_sub(1).min(2), "{sql}");
        }
    }
}

#[tokio::test]
async fn a_filter_on_any_column_gives_the_rows_of_a_full_scan() {
    let cluster = Cluster::start(&["--nodes", "1", "--partitions", "1", "--memory", "4GiB"]).await;
    let client = cluster.connect(0).await;
    let run = async |sql: &str| client.batch_execute(sql).await.unwrap();
    run("CREATE TABLE t (id int PRIMARY KEY, site text, ts timestamptz, n int, r real, \
         d numeric(8, 2), e numeric, flag bool)")
    .await;
    for (number, query) in VIEWS.iter().enumerate() {
        run(&format!("CREATE MATERIALIZED VIEW v{number} AS {query}")).await;
    }
    run(&format!("INSERT INTO t SELECT {COLUMNS} FROM generate_series(1, {ROWS}) s (i)")).await;
    compare(&client).await;
    // Newer layers now hide rows that the sketches have, and have rows that the sketches lack.
    run("UPDATE t SET n = 4000, r = 'NaN', flag = NOT flag WHERE n = 17 OR id = 1").await;
    run("DELETE FROM t WHERE id % 3 = 0 AND (r = 0 OR n IS NULL OR id < 10)").await;
    compare(&client).await;
}
