//! Queries that would be simplest to answer by bringing a whole table to the gateway.

use fastrand::Rng;

use crate::harness::rows;
use crate::{FACTS, LITTLE_MEMORY, expected, load, pick, random_source, start};

/// Each gives the same sum of `w * v` however ties are broken.
const WINDOWS: [&str; 21] = [
    "count(a) OVER ()",
    "max(v) FILTER (WHERE id % 3 = 0) OVER (ORDER BY a ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
    "rank() OVER (ORDER BY a)",
    "rank() OVER (ORDER BY a DESC, v)",
    "dense_rank() OVER (ORDER BY a NULLS FIRST)",
    "dense_rank() OVER (ORDER BY a DESC NULLS LAST)",
    "row_number() OVER (ORDER BY v DESC, id)",
    "ntile(7) OVER (ORDER BY v)",
    "ntile(1000000) OVER (ORDER BY v)",
    "floor(997 * percent_rank() OVER (ORDER BY a))",
    "floor(997 * cume_dist() OVER (ORDER BY a DESC))",
    "sum(v) FILTER (WHERE id > 100000) OVER (ORDER BY a)",
    "count(a) OVER (ORDER BY id % 1000)",
    "max(id - v * 999) OVER (ORDER BY id / 7)",
    "min(id) FILTER (WHERE v > 90) OVER (ORDER BY a DESC)",
    "lag(v) OVER (ORDER BY v DESC, id)",
    "lead(id, 5, 7) OVER (ORDER BY v DESC, id)",
    "lag(id, -2) OVER (ORDER BY id, v)",
    "sum(v) OVER (ORDER BY id, v ROWS BETWEEN 3 PRECEDING AND 9 FOLLOWING)",
    "first_value(id) OVER (ORDER BY v, id ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING)",
    "lag(v, 2) OVER (ORDER BY v)",
];

const AGGREGATES: [&str; 10] = [
    "count(*)",
    "count(DISTINCT f.id)",
    "count(DISTINCT f.id / 2) FILTER (WHERE f.v > 30)",
    "sum(DISTINCT f.k)",
    "bit_or(f.v) + bit_and(f.k)",
    "regr_count(f.v, f.k)",
    "CAST(round(1000000 * regr_slope(f.v, f.id % 11) FILTER (WHERE f.k > 9)) AS bigint)",
    "CAST(round(1000000 * corr(f.v, f.k + f.v)) AS bigint)",
    "CAST(round(1000 * var_pop(CAST(f.v AS double precision))) AS bigint)",
    "length(string_agg(f.s, ', '))",
];

/// Conditions on a stream `f` that become mark joins.
const MARKS: [&str; 4] = [
    "f.v < 3 OR f.k IN (SELECT k FROM d WHERE g > 20)",
    "f.v < 3 OR NOT EXISTS (SELECT 1 FROM h e WHERE e.id = f.id + 1 AND e.v > 9)",
    "EXISTS (SELECT 1 FROM h e WHERE e.k = f.k AND e.v = f.v + 1) OR f.id IN (SELECT k FROM d)",
    "f.s = 'a' OR EXISTS (SELECT 1 FROM d e WHERE e.k < 4 AND e.g > f.v)",
];

fn windowed(windows: [&str; 2], key: &str, rest: &str) -> String {
    let [w, x] = windows.map(|window| format!("CAST({window} AS bigint)"));
    format!(
        "SELECT sum(w * v), count(w), sum(x * v) FROM (SELECT v, {w} AS w, {x} AS x \
         FROM (SELECT {key} AS a, f.v, f.id {rest}) named) windowed"
    )
}

/// Joins without an equality, of a stream and a few rows that are kept.
fn unequal_joins(stream: &str, few: usize, most: usize) -> [String; 6] {
    let small = format!("(SELECT g, t FROM d WHERE k < {few}) d");
    let on = format!("f.v > d.g * 5 AND f.id < {most}");
    let sums = "SELECT count(*), count(f.id), sum(d.g), count(d.t), sum(f.v) FROM";
    let tested = format!("SELECT count(*), sum(d.g) FROM {small} WHERE");
    let exists = format!("EXISTS (SELECT 1 FROM {stream} f WHERE {on})");
    [
        format!("{sums} {small} LEFT JOIN {stream} f ON {on}"),
        format!("{sums} {stream} f RIGHT JOIN {small} ON {on}"),
        format!("{sums} {stream} f FULL JOIN {small} ON {on}"),
        format!("{tested} {exists}"),
        format!("{tested} NOT {exists}"),
        format!("{tested} d.t = 'a' OR {exists}"),
    ]
}

/// Its smaller side has few rows, but too many bytes to be broadcast with little memory.
fn wide_unequal_join(kind: &str, on: &str) -> String {
    format!(
        "SELECT count(*), sum(f.v), sum(length(d.wide)) FROM (SELECT * FROM f WHERE id % 999 < 2) f \
         {kind} JOIN (SELECT k, lpad(CAST(g AS text), 900) AS wide FROM d) d ON {on}"
    )
}

pub fn random_query(rng: &mut Rng) -> String {
    let (from, columns) = random_source(rng);
    let filter = if rng.bool() { "true".into() } else { pick(rng, &MARKS) };
    let (rest, a) = (format!("FROM {from} WHERE {filter}"), pick(rng, columns));
    let [x, y, z] = [(); 3].map(|()| pick(rng, &AGGREGATES));
    match rng.u8(..10) {
        0..4 => windowed([&pick(rng, &WINDOWS), &pick(rng, &WINDOWS)], &a, &rest),
        4..6 => format!("SELECT {x} AS x, {y} AS y, {z} AS z {rest}"),
        6 => format!("SELECT f.v AS a, {x} AS x, {y} AS y {rest} GROUP BY f.v ORDER BY a"),
        7 => wide_unequal_join(
            &pick(rng, &["INNER", "LEFT", "RIGHT", "FULL"]),
            &format!("f.k + {} < d.k AND d.k < f.id", rng.usize(..1999)),
        ),
        _ => {
            let joins = unequal_joins(&pick(rng, &["f", "h"]), rng.usize(..9), rng.usize(..FACTS));
            pick(rng, &joins.each_ref().map(String::as_str))
        }
    }
}

/// How many rows the stages of a report gave to the gateway, or it gave to them.
fn rows_through_gateway(report: &[String]) -> usize {
    let passes = |lines: &&[String]| lines[0].starts_with("stage_") && lines[0].contains("gateway");
    let rows = |lines: &[String]| lines[1].split_whitespace().nth(1).unwrap().parse::<usize>();
    report.windows(2).filter(passes).map(|lines| rows(lines).unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_table_passes_through_the_gateway() {
    let cluster = start("4", LITTLE_MEMORY).await;
    let (single, client) = (load(&cluster).await, cluster.connect(0).await);
    let mut queries = Vec::from(unequal_joins("f", 12, FACTS));
    queries.extend(WINDOWS.map(|window| windowed([window; 2], "f.k", "FROM f")));
    queries.extend(MARKS.map(|mark| format!("SELECT count(*), sum(f.id) FROM h f WHERE {mark}")));
    queries.push(format!("SELECT {} FROM f", AGGREGATES.join(", ")));
    queries.push(format!("SELECT {}, {} FROM f", AGGREGATES[1], AGGREGATES[7]));
    let median =
        "CAST(2 * percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(v AS double precision)) AS int)";
    queries.push(format!("SELECT {median}, {}, count(*) FROM f", AGGREGATES[1]));
    queries.push(wide_unequal_join("LEFT", "f.k + 1000 < d.k"));
    queries.push("SELECT string_agg(DISTINCT s, ',' ORDER BY s DESC) FROM f".into());
    let numbered = "SELECT CAST(row_number() OVER () AS bigint) AS n, lag(1) OVER () AS p FROM f";
    queries.push(format!("SELECT count(DISTINCT n), max(n), count(p) FROM ({numbered}) numbered"));
    for query in queries {
        assert_eq!(
            rows(&client, &query).await.unwrap(),
            expected(&single, &query).await,
            "{query}"
        );
        let report = rows(&client, &format!("EXPLAIN ANALYZE {query}")).await.unwrap();
        assert!(rows_through_gateway(&report) < FACTS / 100, "{query}: {report:#?}");
        rows(&client, &format!("EXPLAIN {query}")).await.unwrap();
    }
    // DataFusion lacks these two, so a window over each value's count finds their answers.
    let picks = "SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY v DESC), \
        mode() WITHIN GROUP (ORDER BY v) FILTER (WHERE v > 40) FROM f";
    let by_counts = "SELECT max(v) FILTER (WHERE upto >= 0.3 * whole), \
        first_value(v ORDER BY n DESC, v) FILTER (WHERE v > 40) \
        FROM (SELECT *, sum(n) OVER (ORDER BY v DESC) AS upto, sum(n) OVER () AS whole \
        FROM (SELECT v, count(*) AS n FROM f WHERE v IS NOT NULL GROUP BY v))";
    assert_eq!(rows(&client, picks).await.unwrap(), expected(&single, by_counts).await);
    let report = rows(&client, &format!("EXPLAIN ANALYZE {picks}")).await.unwrap();
    assert!(rows_through_gateway(&report) < FACTS / 100, "{report:#?}");
    let in_order = "SELECT max(w) FROM (SELECT string_agg(CAST(id AS text), ',') \
        FILTER (WHERE id % 60000 = 7) OVER (ORDER BY id DESC \
        ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS w FROM f) windowed";
    assert_eq!(rows(&client, in_order).await.unwrap(), ["180007,120007,60007,7"]);
    // This one has to, and would keep more rows than there is memory for.
    let hoarding = "SELECT max(w) FROM (SELECT last_value(lpad(s, 400)) OVER (ORDER BY id \
        ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS w \
        FROM (SELECT id, lpad(s, 300) AS s FROM f) wide) windowed";
    assert_eq!(rows(&client, hoarding).await.unwrap_err().code().unwrap().code(), "53200");
}
