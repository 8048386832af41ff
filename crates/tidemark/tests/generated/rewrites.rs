//! Rewrites that copy a part of a query, or move it past a filter, must not show in its answer. Each test
//! crosses all its forms, as queries and as views.

use std::collections::BTreeSet;

use itertools::{Itertools, iproduct};

use super::run;
use super::scripts::check;
use crate::harness::{Cluster, rows};

/// A script in which each query runs, and is a view while the tables change.
fn script(setup: &str, queries: impl Iterator<Item = String>, changes: &str) -> String {
    let both = |(at, query)| format!("{query};\nCREATE MATERIALIZED VIEW v{at} AS {query};\n");
    format!("{setup};\n{}{changes};\n", String::from_iter(queries.enumerate().map(both)))
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn orders_draws_and_signs_match_postgres() {
    check("rewrites", include_str!("scripts/rewrites.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn every_form_of_period_matches_postgres_with_nulls_everywhere() {
    let setup = "CREATE TABLE points (p int PRIMARY KEY, t int);
        CREATE TABLE periods (id int PRIMARY KEY, lo int, hi int);
        INSERT INTO points VALUES (1, 5), (2, 15), (3, 25), (4, NULL);
        INSERT INTO periods VALUES (1, 25, 30), (2, NULL, 15), (3, 5, NULL), (4, NULL, NULL)";
    let starts = ["t >= lo", "(lo IS NULL OR t >= lo)"];
    let ends = ["t < hi", "(hi IS NULL OR t < hi)", "t <= lo", "(lo IS NULL OR t <= lo)"];
    let joins = [
        "SELECT p, id FROM points JOIN periods ON @",
        "SELECT p, id FROM points LEFT JOIN periods ON @",
        "SELECT p FROM points WHERE NOT EXISTS (SELECT FROM periods WHERE @)",
    ];
    let queries = iproduct!(starts, ends, joins)
        .map(|(start, end, join)| join.replace('@', &format!("{start} AND {end}")));
    let changes = "UPDATE periods SET lo = NULL WHERE id = 1;
        UPDATE periods SET lo = 15 WHERE id IN (2, 3);
        UPDATE points SET t = nullif(5, t) WHERE p IN (1, 4);
        UPDATE periods SET hi = nullif(30, hi)";
    check("null_periods", &script(setup, queries, changes)).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn no_lateral_fails_on_a_row_that_postgres_drops_first() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY, body jsonb, n int, ts timestamptz);
        CREATE TABLE wanted (w int PRIMARY KEY);
        INSERT INTO t VALUES (1, '[5, 6]', 2, '2999-01-01'), (2, '[]', 5, '2999-01-01'), (3, 'null', 0, '2000-01-01');
        INSERT INTO wanted VALUES (1), (2)";
    let laterals = [
        "CROSS JOIN jsonb_array_elements(body) x",
        "LEFT JOIN LATERAL jsonb_array_elements(body) x ON true",
        "CROSS JOIN LATERAL (SELECT sum(e::int) AS x FROM jsonb_array_elements(body) e) l",
        "LEFT JOIN LATERAL (SELECT 10 / n AS x) l ON true",
        "LEFT JOIN LATERAL (SELECT w AS x FROM wanted ORDER BY w * 10 / n LIMIT 1) l ON true",
    ];
    let conditions = [
        "jsonb_typeof(body) = 'array'",
        "ts > now()",
        "id NOT IN (SELECT w + 2 FROM wanted)",
        "EXISTS (SELECT FROM wanted WHERE w = id OFFSET 0)",
    ];
    let queries = iproduct!(laterals, conditions)
        .map(|(lateral, condition)| format!("SELECT id, x FROM t {lateral} WHERE {condition}"));
    let nested =
        laterals.map(|it| format!("SELECT * FROM (SELECT id, x FROM t {it}) s WHERE id < 3"));
    let joined = format!("SELECT id, x FROM t {} JOIN wanted ON w = id AND w = 1", laterals[0]);
    let listed = "SELECT (SELECT min(w * 10 / n) FROM wanted) FROM t WHERE id IN (TABLE wanted)";
    let nested = nested.into_iter().chain([joined, listed.replace("TABLE", "SELECT w FROM")]);
    let changes = "UPDATE t SET body = '[7]' WHERE id = 2";
    check("filtered_laterals", &script(setup, queries.chain(nested), changes)).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn long_chains_of_laterals_and_widenings_match_postgres() {
    let mut script = "CREATE TABLE t (x0 int, body jsonb, n numeric(5,1));
        INSERT INTO t VALUES (1, '[3, 4]', 1.5), (9, '[]', NULL);\n"
        .to_owned();
    for link in [
        "LEFT JOIN LATERAL (SELECT sum(o.x0) FROM t o WHERE o.x0 < t.x0 + #) l# ON true",
        "CROSS JOIN LATERAL (SELECT count(*) FROM t o WHERE o.x0 < t.x0 + #) l#",
        "LEFT JOIN LATERAL (SELECT e FROM jsonb_array_elements(body) e WHERE e = '#') l# ON true",
        ", LATERAL (SELECT sum(n::float8) FROM t o WHERE o.x0 = t.x0 GROUP BY o.x0) l#",
        "CROSS JOIN LATERAL (SELECT x@ + 1 AS x#) l#",
    ] {
        let link =
            |at: usize| link.replace('#', &at.to_string()).replace('@', &(at - 1).to_string());
        script += &format!("SELECT * FROM t {};\n", (1..=20).map(link).join(" "));
    }
    let total =
        |at| format!("(SELECT sum(n::float8) FROM t o WHERE o.x0 = t.x0 AND n > -{at}) > 0");
    script += &format!("SELECT x0 FROM t WHERE {};\n", (1..=30).map(total).join(" AND "));
    for digits in 6..=36 {
        script += &format!("ALTER TABLE t ALTER n TYPE numeric({digits},{});\n", digits / 4);
        script += &format!("INSERT INTO t (n) VALUES ({digits} / 7.0), (NULL);\n");
    }
    script += "ALTER TABLE t ALTER n TYPE numeric;\nUPDATE t SET n = NULL WHERE x0 = 1;
        SELECT n FROM t WHERE n > 0;\nCREATE MATERIALIZED VIEW v AS SELECT n FROM t;\n";
    check("chains", &script).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn least_and_greatest_give_the_first_of_equal_values() {
    let (mut setup, mut queries) = (Vec::new(), Vec::new());
    let values = [
        ("interval", "'1 month', '30 days', '720 hours', '29 days'"),
        ("numeric", "'1.0', '1.00', '1', '-2', '10'"),
        ("float8", "'0', '-0', 'NaN', '-1'"),
        ("real", "'0', '-0', 'NaN', 'Infinity'"),
        ("numeric[]", "'{1.0}', '{1}', '{}'"),
        ("jsonb", "'[1.0]', '[1]', 'null'"),
    ];
    for (at, (of, values)) in values.into_iter().enumerate() {
        let rows = values.replace(", ", "), (");
        setup.push(format!(
            "CREATE TABLE t{at} (v {of});\nINSERT INTO t{at} VALUES ({rows}), (NULL)"
        ));
        let list =
            "a.v AS a, b.v AS b, c.v AS c, least(a.v, b.v, c.v), greatest(a.v, NULL, b.v, c.v)";
        queries.push(format!("SELECT {list} FROM t{at} a, t{at} b, t{at} c"));
    }
    check(
        "extremes",
        &script(&setup.join(";\n"), queries.into_iter(), "SELECT greatest(1.0, 1.00)"),
    )
    .await;
}

/// Any of the tied rows may be picked, so there is no one answer to compare with.
#[tokio::test]
async fn all_parts_of_a_view_see_the_same_tied_rows() {
    let cluster = Cluster::start(&[]).await;
    let db = cluster.connect(0).await;
    // Whatever rows are picked, `a` and `b` cancel out.
    let setup = "CREATE TABLE t (a int PRIMARY KEY, b int, k int, ts timestamptz);
        INSERT INTO t SELECT 1 << g, -(1 << g), 0, '2999-01-01' FROM generate_series(1, 6) g";
    run(&db, setup).await;
    let choices = [
        "SELECT * FROM t ORDER BY k LIMIT 2",
        "SELECT DISTINCT ON (k) * FROM t",
        "SELECT * FROM (SELECT * FROM t ORDER BY k LIMIT 4) i ORDER BY ts OFFSET 1",
        "SELECT * FROM (SELECT *, ntile(2) OVER (ORDER BY k) AS n FROM t) i WHERE n = 1",
        "SELECT * FROM (SELECT *, row_number() OVER (ORDER BY k) AS n FROM t) i WHERE n < 3",
        "SELECT first_value(a) OVER w AS a, first_value(b) OVER w AS b, k, ts FROM t WINDOW w AS (ORDER BY k)",
        "SELECT r.* FROM t l ASOF JOIN t r ON l.k = r.k AND l.ts >= r.ts",
    ];
    let balances = [
        "SELECT sum(a) + min(s) FROM (SELECT a, sum(b) OVER () AS s FROM @) o",
        "SELECT sum(coalesce(a * n, s)) FROM (SELECT a, count(*) AS n, sum(b) AS s FROM @ GROUP BY ROLLUP (a)) o",
        "SELECT (array_agg(a ORDER BY a))[1] + max(b) FROM @",
        "SELECT sum(DISTINCT a) + sum(DISTINCT b) FROM @",
    ];
    for (at, (choice, balance)) in iproduct!(choices, balances).enumerate() {
        let query = balance.replace('@', &format!("({choice}) c"));
        run(&db, &format!("CREATE MATERIALIZED VIEW v{at} AS {query}")).await;
        for read in [&format!("TABLE v{at}"), &query] {
            assert_eq!(rows(&db, read).await.unwrap(), ["0"], "{read} of {query}");
        }
    }
}

#[tokio::test]
async fn the_last_row_of_a_key_is_saved_whatever_is_returned() {
    let cluster = Cluster::start(&[]).await;
    let db = cluster.connect(0).await;
    run(&db, "CREATE TABLE latest (k int PRIMARY KEY, v int)").await;
    run(&db, "CREATE TABLE t AS SELECT g FROM generate_series(30, 1, -1) g").await;
    let listed = format!("VALUES {}", (1..=30).map(|n| format!("({}, {n})", n % 3)).join(", "));
    let sources = [
        &listed,
        "SELECT g % 3, g FROM t ORDER BY g",
        "SELECT g % 3, g FROM t ORDER BY -g DESC LIMIT 30",
        "SELECT g % 3, g FROM generate_series(1, 30) g",
        "SELECT g % 3, g - 29970 FROM generate_series(1, 30000) g",
    ];
    let lookups = [
        "(SELECT g FROM t WHERE g = v % 7)",
        "k IN (SELECT g FROM t)",
        "EXISTS (SELECT FROM t WHERE g > v + 5)",
    ];
    for (source, lookup) in iproduct!(sources, lookups) {
        let insert = format!("INSERT INTO latest {source} RETURNING {lookup}");
        for statement in ["DELETE FROM latest", &insert, "FLUSH"] {
            run(&db, statement).await;
        }
        let saved = BTreeSet::from_iter(rows(&db, "SELECT v FROM latest").await.unwrap());
        assert_eq!(saved.iter().join(" "), "28 29 30", "{insert}");
    }
}
