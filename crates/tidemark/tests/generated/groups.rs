//! Each kind of accumulator in writes of hundreds of groups, which the generator's tables are too
//! small for. One row, in the last group, divides by zero until it is corrected.

use itertools::iproduct;

use super::{contents, judge, run, types_of};
use crate::harness::Cluster;

const COLUMNS: &str = "k int, x int, f float8, n numeric, w numeric(38,2), s text, v interval";
const ROWS: &str = "SELECT i, i % 700, 700 - i, i % 16 * 2::float8 ^ 200, round(i / 7.0, i % 9), \
                    i * 1e30, md5(i::text), i * interval '1 hour' FROM generate_series(1, 2100) i";
const CALLS: [&str; 3] = [
    "count(*) a, sum(f) b, sum(w) c, sum(v) d, max(s) e, count(DISTINCT x) f",
    "sum(n) a, avg(n) b, variance(n) c, min(n) d, sum(w / 7) e",
    "sum(7000 / x) a, max(7000 / x) b, count(*) FILTER (WHERE 7000 / x > 9) c",
];

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn views_of_many_groups_match_postgres() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (ours, postgres) = (cluster.connect(0).await, judge().await);
    let both = async |sql: &str| {
        run(&ours, sql).await;
        run(&postgres, &sql.replace("MATERIALIZED", "").replace("CREATE", "CREATE TEMP")).await;
    };
    both(&format!("CREATE TABLE stream (id int, {COLUMNS})")).await;
    both(&format!("CREATE TABLE keyed (id int PRIMARY KEY, {COLUMNS})")).await;
    both("CREATE TABLE teams (k int PRIMARY KEY, team int)").await;
    both("INSERT INTO teams SELECT k, k % 200 FROM generate_series(0, 800) k").await;
    let shapes =
        [("k", ""), ("team", "JOIN teams USING (k)"), ("team", "LEFT JOIN teams USING (k)")];
    let mut views = Vec::new();
    for (calls, table, (key, join)) in iproduct!(CALLS, ["stream", "keyed"], shapes) {
        let (name, query) =
            (format!("v{}", views.len()), format!("SELECT {key}, {calls} FROM {table} {join}"));
        both(&format!("CREATE MATERIALIZED VIEW {name} AS {query} GROUP BY {key}")).await;
        views.push((name, query));
    }
    let insert = format!("INSERT INTO # {ROWS}");
    for change in [&insert, "UPDATE # SET x = 9, n = n + 0.125 WHERE x = 0 OR k % 3 = 1"] {
        for table in ["stream", "keyed"] {
            both(&change.replace('#', table)).await;
        }
        for (name, query) in &views {
            let types = types_of(&postgres, name).await;
            let read = async |client| {
                contents(client, name, &types).await.map_err(|error| error.contains("22012"))
            };
            assert_eq!(read(&ours).await, read(&postgres).await, "{query}, after {change}");
        }
    }
}
