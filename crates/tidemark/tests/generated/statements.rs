//! Generated queries, UPDATEs and DELETEs, each judged by PostgreSQL. Some queries also become views.
//!
//! Rows and types must be equal. Either system may fail on a value that the other never computes,
//! so a statement that overflows or has a second row for a scalar is only counted, as is a refusal.
//! Any other error is a fault.

use std::collections::BTreeMap;

use fastrand::Rng;
use futures::{StreamExt, stream};
use itertools::Itertools;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::generator::{self, Generator, Table};
use super::grammar::Grammar;
use super::{judge, row_texts, run};
use crate::harness::Cluster;

const STATEMENTS_PER_SEED: usize = 100;
const SEEDS_AT_ONCE: usize = 8;

/// The ends of each type's range, and values that are equal without being the same.
fn extremes(data_type: &str) -> &'static [&'static str] {
    match data_type {
        "smallint" => &["32767", "-32768", "-1"],
        "int" => &["2147483647", "-2147483648", "32768", "-1"],
        "bigint" => &["9223372036854775807", "-9223372036854775808", "9007199254740993", "-1"],
        "float8" => &["NaN", "Infinity", "-Infinity", "-0", "1.7976931348623157e308", "5e-324"],
        "real" => &["NaN", "Infinity", "-Infinity", "-0", "3.4028235e38"],
        "numeric(8,2)" => &["999999.99", "-999999.99", "0.01"],
        "numeric(4,1)" => &["999.9", "-999.9"],
        "text" => &[" ", "A", "a ", "\u{10ffff}", "NULL"],
        "timestamptz" => {
            &["0001-01-02 00:00Z", "9999-12-30 23:59:59.999999Z", "1969-12-31 23:59:59.999999Z"]
        }
        _ => &[],
    }
}

/// How many statements ended in each way, and what went wrong.
#[derive(Default)]
struct Findings {
    outcomes: BTreeMap<String, usize>,
    faults: Vec<String>,
    /// The shortest statement that PostgreSQL answered, for each other way to end.
    examples: BTreeMap<String, String>,
}

impl Findings {
    fn add(&mut self, outcome: String, count: usize, example: Option<String>) {
        if let Some(example) = example
            .filter(|new| self.examples.get(&outcome).is_none_or(|old| new.len() < old.len()))
        {
            self.examples.insert(outcome.clone(), example);
        }
        *self.outcomes.entry(outcome).or_default() += count;
    }
}

/// The same tables in both systems.
struct Pair {
    ours: Client,
    postgres: Client,
    seed: u64,
    random: Rng,
    is_extreme: bool,
    /// What made the tables as they are, to repeat a fault with.
    writes: Vec<String>,
    findings: Findings,
}

/// The types of a statement's columns, and its rows or their count.
type Answer = Result<(Vec<Type>, Vec<String>), tokio_postgres::Error>;

async fn answer(client: &Client, sql: &str, is_ordered: bool) -> Answer {
    let statement = client.prepare(sql).await?;
    let types = statement.columns().iter().map(|column| column.type_().clone()).collect_vec();
    let messages = client.simple_query(sql).await?;
    let mut rows = match messages.last() {
        Some(SimpleQueryMessage::CommandComplete(count)) if types.is_empty() => {
            vec![count.to_string()]
        }
        _ => row_texts(messages, &types),
    };
    if !is_ordered {
        rows.sort();
    }
    Ok((types, rows))
}

impl Pair {
    async fn insert(&mut self, table: &Table, count: usize) {
        let mut value = |column: usize| {
            let extreme = self.random.choice(extremes(table.columns[column].0));
            let value = match extreme.filter(|_| self.is_extreme && self.random.u8(..4) == 0) {
                Some(extreme) => Some(extreme.to_string()),
                None => table.value(column, &mut self.random, 1_711_846_800_000_000),
            };
            value.map_or("NULL".into(), |text| format!("'{text}'"))
        };
        let rows = (0..count).map(|_| (0..table.columns.len()).map(&mut value).collect_vec());
        let rows = rows
            .unique_by(|row| row[..if table.keys == 0 { row.len() } else { table.keys }].to_vec());
        let rows = rows.map(|row| format!("({})", row.join(", "))).join(", ");
        self.write(format!("INSERT INTO {} VALUES {rows}", table.name)).await;
    }

    async fn write(&mut self, sql: String) {
        run(&self.ours, &sql).await;
        run(&self.postgres, &sql).await;
        self.writes.push(sql);
    }

    /// Records how a statement ended, and says whether both systems answered alike.
    fn judge(&mut self, sql: &str, ours: Answer, theirs: &Answer) -> bool {
        let code =
            |error: &tokio_postgres::Error| error.code().map_or("lost", |it| it.code()).to_owned();
        let is_about_data =
            |error| matches!(&*code(error), "21000" | "22003" | "22008" | "22015" | "23502");
        let outcome = match (&ours, theirs) {
            (Ok(ours), Ok(theirs)) if ours == theirs => "equal".into(),
            (_, Err(error)) if ours.as_ref().err().is_none_or(|it| code(it) != "XX000") => {
                format!("{} in PostgreSQL", code(error))
            }
            (Err(error), _) if is_about_data(error) => format!("{} only here", code(error)),
            (Err(error), _) if matches!(&*code(error), "0A000" | "54001") => error
                .as_db_error()
                .map(|it| it.message().chars().take(100).collect())
                .unwrap_or_default(),
            _ => {
                let show = |answer: &Answer| match answer {
                    Ok((types, rows)) => format!(
                        "{types:?}, {} rows: {}",
                        rows.len(),
                        rows.iter().take(20).join("; ")
                    ),
                    Err(error) => {
                        format!("{} {:?}", code(error), error.as_db_error().map(|it| it.message()))
                    }
                };
                let (seed, ours, theirs) = (self.seed, show(&ours), show(theirs));
                let writes = self.writes.join("; ");
                self.findings.faults.push(format!(
                    "seed {seed}: {sql}\n  ours: {ours}\n  PostgreSQL: {theirs}\n  after: {writes}"
                ));
                "fault".into()
            }
        };
        let is_equal = outcome == "equal";
        let example = (!is_equal && theirs.is_ok()).then(|| format!("seed {}: {sql}", self.seed));
        self.findings.add(outcome, 1, example);
        is_equal
    }

    async fn query(&mut self, sql: &str, width: usize, is_ordered: bool) {
        let theirs = answer(&self.postgres, sql, is_ordered).await;
        // Rows that PostgreSQL took too long for would take as long here.
        if theirs.as_ref().is_err_and(|error| error.code().is_some_and(|it| it.code() == "57014")) {
            return;
        }
        let ours = answer(&self.ours, sql, is_ordered).await;
        if !self.judge(sql, ours, &theirs) || is_ordered || self.random.u8(..10) > 0 {
            return;
        }
        let (view, names) =
            (format!("v{}", self.seed), (0..width).map(|at| format!("c{at}")).join(", "));
        let create =
            format!("CREATE MATERIALIZED VIEW {view} AS SELECT * FROM ({sql}) z ({names})");
        let kept = match self.ours.batch_execute(&create).await {
            Ok(()) => answer(&self.ours, &format!("SELECT * FROM {view}"), false).await,
            Err(error) => Err(error),
        };
        self.judge(&create, kept, &theirs);
        run(&self.ours, &format!("DROP MATERIALIZED VIEW IF EXISTS {view}")).await;
    }

    async fn change(&mut self, table: &Table, sql: &str) {
        run(&self.postgres, "BEGIN").await;
        let theirs = answer(&self.postgres, sql, false).await;
        let ours = if theirs.is_ok() { Some(answer(&self.ours, sql, false).await) } else { None };
        run(&self.postgres, if matches!(ours, Some(Ok(_))) { "COMMIT" } else { "ROLLBACK" }).await;
        let Some(ours) = ours else { return };
        self.writes.extend(ours.is_ok().then(|| sql.into()));
        let (all, faults) = (format!("SELECT * FROM {}", table.name), self.findings.faults.len());
        let (rows, their_rows) =
            (answer(&self.ours, &all, false).await, answer(&self.postgres, &all, false).await);
        let is_short = their_rows.as_ref().is_ok_and(|(_, rows)| rows.len() < 4);
        match rows.as_ref().ok() == their_rows.as_ref().ok() {
            true => self.judge(sql, ours, &theirs),
            false => self.judge(&format!("{sql}; {all}"), rows, &their_rows),
        };
        if is_short || self.findings.faults.len() > faults {
            self.write(format!("DELETE FROM {}", table.name)).await;
            self.insert(table, 8).await;
        }
    }
}

async fn run_seed(cluster: &Cluster, seed: u64) -> Findings {
    let (ours, postgres) =
        (cluster.connect(seed as usize % cluster.nodes.len()).await, judge().await);
    run(&postgres, "SET statement_timeout = '1s'").await;
    let (mut random, is_extreme) = (Rng::with_seed(seed), seed.is_multiple_of(3));
    let mut generator = Generator::new(random.fork(), true);
    generator.tables.iter_mut().for_each(|table| table.name += &format!("_{seed}"));
    let tables = generator.tables.clone();
    let mut grammar = Grammar::new(random.fork(), tables.clone(), is_extreme);
    let mut pair = Pair {
        ours,
        postgres,
        seed,
        random,
        is_extreme,
        writes: Vec::new(),
        findings: Findings::default(),
    };
    for table in &tables {
        super::create_table(&pair.ours, &pair.postgres, table).await;
        pair.writes.push(format!("CREATE TABLE {} ({})", table.name, table.definition()));
        let count = pair.random.usize(4..12);
        pair.insert(table, count).await;
    }
    for number in 0..STATEMENTS_PER_SEED {
        match pair.random.u8(..20) {
            0..3 => {
                let table = pair.random.choice(&tables).unwrap();
                pair.change(table, &grammar.change(table)).await;
            }
            // The queries of generated views, whose sums are exact only for ordinary values.
            3 if !is_extreme => {
                let query =
                    generator.view(number % 2).replace("now()", "timestamptz '2024-03-31 01:00Z'");
                pair.query(&query, 6, false).await;
            }
            _ => {
                let (query, width, is_ordered) = grammar.query();
                pair.query(&query, width, is_ordered).await;
            }
        }
    }
    run(&pair.ours, &format!("DROP TABLE {}", tables.iter().map(|it| &it.name).join(", "))).await;
    pair.findings
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_doubles_match_postgres() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (ours, postgres) = (cluster.connect(0).await, judge().await);
    let calls = [
        "cbrt(n * n * n), ||/ -x, sqrt(x), exp(x), ln(x), log(x), power(x, x), sin(x), cos(x), tan(x)",
        "asin(x / 143), acos(x / 143), atan(x), atan2(x, 3), degrees(x), radians(x)",
        "(2 ^ (n - 500))::text, (1e15::float8 + n / 4.0)::text, (n * 1e20::float8)::text",
        "(3e7 + n * 5002)::real::text, (1e6 + n / 8.0)::real::text, (x / 1e9)::real::text",
        "to_char(x, '990.99'), to_char('NaN' * x, '990.99'), to_char('inf' * x, '999999990.99')",
        "t, date_part('second', t), date_part('ms', t), date_part('epoch', t)",
        "date_part('second', v), date_part('ms', v), date_part('epoch', v)",
    ];
    let sql = format!(
        "SELECT {} FROM (SELECT *, to_timestamp(1.8e9 + x) AS t, interval '-13 mons 3 days 1 s' * x AS v
           FROM (SELECT n, n / 7.001::float8 AS x FROM generate_series(1, 999) n) y) z ORDER BY n",
        calls.join(", ")
    );
    let (_, found) = answer(&ours, &sql, true).await.unwrap();
    let (_, expected) = answer(&postgres, &sql, true).await.unwrap();
    found.iter().zip_eq(&expected).for_each(|(found, expected)| assert_eq!(found, expected));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_statements_match_postgres() {
    let cluster = Cluster::start(&[]).await;
    run(&cluster.connect(0).await, "ALTER SYSTEM SET epoch_interval = '100ms'").await;
    let seeds = stream::iter(generator::seeds().unwrap_or(0..8));
    let mut runs = seeds.map(|seed| run_seed(&cluster, seed)).buffer_unordered(SEEDS_AT_ONCE);
    let mut all = Findings::default();
    while let Some(mut findings) = runs.next().await {
        findings.faults.iter().for_each(|fault| println!("{fault}"));
        for (outcome, count) in findings.outcomes {
            let example = findings.examples.remove(&outcome);
            all.add(outcome, count, example);
        }
    }
    let Findings { outcomes, examples, .. } = all;
    examples.iter().for_each(|(outcome, example)| println!("{outcome}, as in {example}"));
    println!("{outcomes:#?}");
    assert!(!outcomes.contains_key("fault"), "the faults are printed above");
    assert!(
        outcomes["equal"] * 5 > outcomes.values().sum::<usize>() * 4,
        "too few could be judged"
    );
}
