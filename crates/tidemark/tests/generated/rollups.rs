//! Grouping sets whose keys have subqueries, which the generator leaves out: PostgreSQL 15 does not
//! always make such a key NULL in the other sets. Here it gets the keys as columns of a subquery.

use itertools::iproduct;

use super::{contents, judge, run, types_of};
use crate::harness::Cluster;

const KEYS: [&str; 9] = [
    "a.x",
    "(SELECT max(y) FROM b)",
    "(SELECT y FROM b WHERE b.k = a.k)",
    "(SELECT count(*) FROM b WHERE b.y = a.x)",
    "coalesce((SELECT min(y) FROM b WHERE b.k > a.k), 7)",
    "a.x + (SELECT y FROM b WHERE b.k = 1)",
    "EXISTS (SELECT 1 FROM b WHERE b.y = a.k)",
    "a.x IN (SELECT y FROM b)",
    "CASE WHEN a.x > ALL (SELECT y FROM b WHERE b.k < a.k) THEN a.k END",
];
const GROUPINGS: [&str; 4] =
    ["ROLLUP (#1, #2)", "CUBE (#1, #2)", "GROUPING SETS (#1, #2, ())", "#2, ROLLUP (#1)"];
const SCRIPT: [&str; 2] = [
    "INSERT INTO a SELECT i % 9, nullif(i % 4, 3) FROM generate_series(1, 30) i;
     INSERT INTO b SELECT i, nullif(i % 5, 0) FROM generate_series(1, 6) i",
    "DELETE FROM b WHERE k IN (1, 5); DELETE FROM a WHERE k = 2",
];

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn grouping_sets_of_subqueries_match_postgres() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (ours, postgres) = (cluster.connect(0).await, judge().await);
    for table in ["TABLE a (k int, x int)", "TABLE b (k int PRIMARY KEY, y int)"] {
        run(&ours, &format!("CREATE {table}")).await;
        run(&postgres, &format!("CREATE TEMP {table}")).await;
    }
    let pairs = KEYS.into_iter().zip(KEYS.into_iter().cycle().skip(2));
    let mut views = Vec::new();
    for ((first, second), grouping) in iproduct!(pairs, GROUPINGS) {
        let name = format!("v{}", views.len());
        // An expression over an uncorrelated key is refused.
        let tested = if first == KEYS[1] { "#2" } else { "#1" };
        let query = |[first, second]: [&str; 2], from: &str| {
            format!(
                "SELECT #1 AS p, #2 AS q, ({tested}) IS NULL AS r, count(*) AS n, sum(a.k) AS s \
                 FROM {from} GROUP BY {grouping}"
            )
            .replace("#1", &format!("({first})"))
            .replace("#2", &format!("({second})"))
        };
        let columns = format!("(SELECT a.k, {first} AS one, {second} AS two FROM a OFFSET 0) a");
        let (own, judged) = (query([first, second], "a"), query(["one", "two"], &columns));
        run(&ours, &format!("CREATE MATERIALIZED VIEW {name} AS {own}")).await;
        run(&postgres, &format!("CREATE TEMP VIEW {name} AS {judged}")).await;
        views.push((name, own));
    }
    for change in SCRIPT {
        run(&ours, change).await;
        run(&postgres, change).await;
        for (name, query) in &views {
            let types = types_of(&postgres, name).await;
            let expected = contents(&postgres, name, &types).await.unwrap();
            for source in [name.clone(), format!("({query}) q")] {
                let actual = contents(&ours, &source, &types).await;
                assert_eq!(actual.as_ref(), Ok(&expected), "{source}: {query}, after {change}");
            }
        }
    }
}
