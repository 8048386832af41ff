//! Generated joins without an equality, over more text than a query may hold. Each gives PostgreSQL's
//! answer, or `53200` and changes nothing.

use fastrand::Rng;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::{generator, judge, run};
use crate::harness::{Cluster, rows};

const STATEMENTS_PER_SEED: usize = 10;
const TABLES: [&str; 2] = ["spans", "marks"];

/// `@` is the one side, and `%` the other.
const CONDITIONS: [&str; 5] = [
    "%.low BETWEEN @.low AND @.high",
    "@.low < %.low AND %.high < @.high + 9",
    "(@.low = %.low OR @.high = %.low)",
    "abs(@.low - %.high) < 2",
    "@.low > %.low + 2900",
];
/// `~` is a condition. Whatever names `note` makes the join carry it.
const QUERIES: [&str; 9] = [
    "SELECT $ FROM @ JOIN % ON ~",
    "SELECT $ FROM @ LEFT JOIN % ON ~",
    "SELECT $ FROM @ RIGHT JOIN % ON ~",
    "SELECT $ FROM @ FULL JOIN % ON @.kind = %.kind AND ~",
    "SELECT count(*), sum(id), count(note) FROM @ WHERE EXISTS (SELECT FROM % WHERE ~)",
    "SELECT count(*), sum(id), count(note) FROM @ WHERE NOT EXISTS (SELECT FROM % WHERE ~)",
    "SELECT count(*), count(note) FROM @ WHERE id < 9 OR EXISTS (SELECT FROM % WHERE ~)",
    "SELECT count(*), count(note) FROM @ WHERE id NOT IN (SELECT id FROM % WHERE ~)",
    "SELECT sum((SELECT count(*) FROM % WHERE ~)), count(note) FROM @",
];
const TOTALS: [&str; 3] = [
    "count(*), count(@.note), count(%.note)",
    "count(*), count(@.note), sum(%.id)",
    "count(*), max(left(@.note, 8)), count(%.note)",
];
const CHANGES: [&str; 2] = [
    "DELETE FROM @ WHERE id < 40 AND NOT EXISTS (SELECT FROM % WHERE ~)",
    "UPDATE @ SET kind = kind + 1 WHERE id > 1480 AND EXISTS (SELECT FROM % WHERE ~)",
];

fn fill(random: &mut Rng, templates: &[&str]) -> String {
    let mut pick = |choices: &[&str]| choices[random.usize(..choices.len())].to_owned();
    let sql = pick(templates).replace('~', &pick(&CONDITIONS)).replace('$', &pick(&TOTALS));
    let first = random.usize(..2);
    sql.replace('@', TABLES[first]).replace('%', TABLES[1 - first])
}

/// Whether the statement was answered.
async fn compare(ours: &Client, postgres: &Client, sql: &str) -> bool {
    let found = rows(ours, sql).await;
    if found.as_ref().is_err_and(|error| error.code() == Some(&SqlState::OUT_OF_MEMORY)) {
        return false;
    }
    let found = found.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    assert_eq!(found, rows(postgres, sql).await.unwrap(), "{sql}");
    true
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_joins_that_are_short_of_memory_match_postgres() {
    let cluster = Cluster::start(&["--memory", "256MiB"]).await;
    let (ours, postgres) = (cluster.connect(0).await, judge().await);
    for (table, step) in TABLES.into_iter().zip([2, 3]) {
        let definition = format!("TABLE {table} (id int, kind int, low int, high int, note text)");
        run(&ours, &format!("CREATE {definition}")).await;
        run(&postgres, &format!("CREATE TEMP {definition}")).await;
        for first in (0..1500).step_by(100) {
            let insert = format!(
                "INSERT INTO {table} SELECT i, i % 3, nullif(i * {step}, 12), i * {step} + i % 3,
                   repeat(md5(i::text), 1000) FROM generate_series({first}, {first} + 99) i"
            );
            run(&ours, &insert).await;
            run(&postgres, &insert).await;
        }
    }
    let plan = QUERIES[1].replace('~', CONDITIONS[0]).replace('$', TOTALS[0]);
    let plan = format!("EXPLAIN ANALYZE {}", plan.replace('@', TABLES[0]).replace('%', TABLES[1]));
    let plan = rows(&ours, &plan).await.unwrap().join("\n");
    assert!(plan.contains("of buckets"), "the first plan had memory enough:\n{plan}");
    let mut answered = Vec::new();
    for seed in generator::seeds().unwrap_or(0..1) {
        let mut random = Rng::with_seed(seed);
        for _ in 1..STATEMENTS_PER_SEED {
            answered.push(compare(&ours, &postgres, &fill(&mut random, &QUERIES)).await);
        }
        let change = fill(&mut random, &CHANGES);
        answered.push(compare(&ours, &postgres, &change).await);
        for table in TABLES {
            let totals = format!("SELECT count(*), sum(id), sum(kind) FROM {table}");
            assert!(compare(&ours, &postgres, &totals).await, "after {change}");
        }
    }
    let count = answered.iter().filter(|it| **it).count();
    println!("{count} of {} were answered", answered.len());
    assert!(count * 2 > answered.len(), "too few could be judged");
}
