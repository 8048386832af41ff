//! Generated queries and writes, each judged by PostgreSQL. Some queries also become views.
//!
//! Rows and types must be equal. So must a number's scale and the sign of its zero, unless the
//! statement picks one of several equal values.
//!
//! Either system may fail on a value that the other never computes. So a statement that overflows
//! on extreme values, or has a second row for a scalar, is only counted, as is a refusal that the manual
//! lists. Any other error is a fault.

use std::collections::BTreeMap;

use fastrand::Rng;
use futures::{StreamExt, stream};
use itertools::Itertools;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::generator::{self, Generator, Table};
use super::grammar::{Grammar, names};
use super::parameters::{Text, with_literals, with_parameters};
use super::{cell, judge, run};
use crate::harness::{Cluster, rows};

const STATEMENTS_PER_SEED: usize = 100;
/// These follow the others, and rely on the order of a subquery.
const ORDERED_PER_SEED: usize = 12;
/// So many of the latest views of payloads stay, and are compared again after each write.
const KEPT_VIEWS: usize = 4;
const SEEDS_AT_ONCE: usize = 8;
const ZONES: [&str; 4] = ["UTC", "Europe/Berlin", "America/New_York", "Asia/Kathmandu"];
/// With one of these, either of two equal values may stand for both.
const PICKING: [&str; 15] = [
    "ARRAY(",
    "GROUP BY",
    "DISTINCT",
    "UNION ",
    "INTERSECT",
    "EXCEPT",
    "min(",
    "max(",
    "LIMIT",
    "OFFSET",
    "OVER",
    "USING",
    "FETCH",
    "mode(",
    "greatest(",
];

/// The ends of each type's range, and values that are equal without being the same.
fn extremes(data_type: &str) -> &'static [&'static str] {
    match data_type {
        "smallint" => &["32767", "-32768", "-1"],
        "int" => &["2147483647", "-2147483648", "32768", "-1"],
        "bigint" => &["9223372036854775807", "-9223372036854775808", "9007199254740993", "-1"],
        "float8" => {
            &["NaN", "Infinity", "-Infinity", "-0", "1.7976931348623157e308", "5e-324", "0.1"]
        }
        "real" => &["NaN", "Infinity", "-Infinity", "-0", "3.4028235e38", "0.1", "1.1", "16777216"],
        "numeric(8,2)" => &["999999.99", "-999999.99", "0.01"],
        "numeric(4,1)" => &["999.9", "-999.9"],
        "text" => &[" ", "A", "a ", "\u{10ffff}", "NULL"],
        "timestamptz" => {
            &["0001-01-02 00:00Z", "9999-12-30 23:59:59.999999Z", "1969-12-31 23:59:59.999999Z"]
        }
        _ => &[],
    }
}

/// The limit of the manual's that an error names.
fn known_refusal(error: &tokio_postgres::Error) -> Option<&'static str> {
    let error = error.as_db_error().filter(|it| matches!(it.code().code(), "0A000" | "54001"))?;
    let refusals = [
        "RANGE with an offset over type numeric",
        "RANGE with an offset that has more",
        "a key of grouping sets in two spellings",
        "an expression over a key of grouping sets that",
        "IN for a row with an expression that the query groups by",
        "a window over tied rows in a correlated WITH query",
        "the query needs more than",
        "the view needs more than",
    ];
    refusals.into_iter().find(|refusal| error.message().contains(refusal))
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
    /// The views that stay, oldest first, each with its query.
    views: Vec<(String, Statement)>,
    most_views: usize,
    findings: Findings,
}

#[derive(Default)]
struct Statement {
    sql: String,
    parameters: Vec<Text>,
    is_ordered: bool,
    /// Whether numbers must be written alike, and not only be equal.
    is_exact: bool,
}

impl Statement {
    fn new(sql: &str) -> Self {
        Self { sql: sql.into(), ..Self::default() }
    }

    fn describe(&self) -> String {
        let values = self.parameters.iter().map(|it| &it.0).collect_vec();
        if values.is_empty() { self.sql.clone() } else { format!("{} -- {values:?}", self.sql) }
    }
}

/// The types of a statement's parameters and columns, and its rows or their count.
type Answer = Result<(Vec<Type>, Vec<String>), tokio_postgres::Error>;

async fn answer(client: &Client, statement: &Statement) -> Answer {
    let Statement { sql, parameters, is_ordered, is_exact } = statement;
    let prepared = client.prepare(sql).await?;
    let types = prepared.columns().iter().map(|column| column.type_().clone()).collect_vec();
    let values = parameters.iter().map(|value| value as _).collect_vec();
    let line = |texts: Vec<Option<&str>>| {
        let cell = |(text, data_type)| cell(text, if *is_exact { &Type::TEXT } else { data_type });
        texts.into_iter().zip(&types).map(cell).join(" ")
    };
    let mut rows = if types.is_empty() {
        vec![client.execute(&prepared, &values).await?.to_string()]
    } else if values.is_empty() {
        let row = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => {
                Some(line((0..row.len()).map(|it| row.get(it)).collect()))
            }
            _ => None,
        };
        client.simple_query(sql).await?.iter().filter_map(row).collect()
    } else {
        // The driver asks for binary values whenever it sends parameters.
        let texts = (0..types.len()).map(|at| format!("c{at}::text")).join(", ");
        let as_text = format!("SELECT {texts} FROM ({sql}) z ({})", names(types.len()));
        let rows = client.query(&as_text, &values).await?;
        rows.iter().map(|row| line((0..row.len()).map(|at| row.get(at)).collect())).collect()
    };
    if !is_ordered {
        rows.sort();
    }
    Ok(([prepared.params(), &types].concat(), rows))
}

impl Pair {
    async fn insert(&mut self, table: &Table, count: usize) {
        let mut value = |column: usize| {
            let extreme = self.random.choice(extremes(table.columns[column].0));
            let value = match extreme.filter(|_| self.is_extreme && self.random.u8(..4) == 0) {
                Some(extreme) => Some(extreme.to_string()),
                None => table.value(column, &mut self.random, 1_711_846_800_000_000),
            };
            let is_float = matches!(table.columns[column].0, "float8" | "real");
            let value = value.map(|it| if is_float && it == "-3" { "-0".into() } else { it });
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
        let is_about_data = |error| match &*code(error) {
            "22003" | "22008" | "22015" => self.is_extreme,
            other => other == "21000",
        };
        let outcome = match (&ours, theirs) {
            (Ok(ours), Ok(theirs)) if ours == theirs => "equal".into(),
            (_, Err(error)) if ours.as_ref().err().is_none_or(|it| code(it) != "XX000") => {
                format!("{} in PostgreSQL", code(error))
            }
            (Err(error), _) if is_about_data(error) => format!("{} only here", code(error)),
            (Err(error), _) if let Some(refusal) = known_refusal(error) => refusal.into(),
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

    /// Every other statement has its marked constants as parameters.
    fn statement(&mut self, marked: &str) -> Statement {
        let (sql, parameters) = match self.random.bool() {
            true => with_parameters(marked),
            false => (with_literals(marked), Vec::new()),
        };
        let is_exact = !PICKING.iter().any(|word| sql.contains(word));
        Statement { sql, parameters, is_exact, is_ordered: false }
    }

    /// One query in `views_one_in` becomes a view too, if it can.
    async fn query(&mut self, marked: &str, width: usize, is_ordered: bool, views_one_in: u8) {
        let mut statement = Statement { is_ordered, ..self.statement(marked) };
        statement.is_exact &= !is_ordered;
        let theirs = answer(&self.postgres, &statement).await;
        // Rows that PostgreSQL took too long for would take as long here.
        if theirs.as_ref().is_err_and(|error| error.code().is_some_and(|it| it.code() == "57014")) {
            return;
        }
        let ours = answer(&self.ours, &statement).await;
        let can_keep =
            !is_ordered && statement.parameters.is_empty() && !marked.contains("RECURSIVE");
        if !self.judge(&statement.describe(), ours, &theirs)
            || !can_keep
            || self.random.u8(..views_one_in) > 0
        {
            return;
        }
        let view = format!("v{}_{}", self.seed, self.findings.outcomes["equal"]);
        let (names, sql) = (names(width), &statement.sql);
        let create =
            format!("CREATE MATERIALIZED VIEW {view} AS SELECT * FROM ({sql}) z ({names})");
        let kept = match self.ours.batch_execute(&create).await {
            Ok(()) => self.read(&view, &statement).await,
            Err(error) => Err(error),
        };
        let dropped = if self.judge(&create, kept, &theirs) {
            self.views.push((view, statement));
            (self.views.len() > self.most_views).then(|| self.views.remove(0).0)
        } else {
            Some(view)
        };
        if let Some(view) = dropped {
            run(&self.ours, &format!("DROP MATERIALIZED VIEW IF EXISTS {view}")).await;
        }
    }

    async fn read(&self, view: &str, query: &Statement) -> Answer {
        let all = Statement::new(&format!("TABLE {view}"));
        answer(&self.ours, &Statement { is_exact: query.is_exact, ..all }).await
    }

    async fn compare_views(&mut self) {
        if !self.views.is_empty() {
            run(&self.ours, "FLUSH").await;
        }
        for (view, query) in std::mem::take(&mut self.views) {
            let (ours, theirs) =
                (self.read(&view, &query).await, answer(&self.postgres, &query).await);
            self.judge(&format!("the kept view of {}", query.sql), ours, &theirs);
            self.views.push((view, query));
        }
    }

    async fn change(&mut self, table: &Table, marked: &str) {
        let statement = self.statement(marked);
        let sql = &statement.describe();
        run(&self.postgres, "BEGIN").await;
        let theirs = answer(&self.postgres, &statement).await;
        let ours = if theirs.is_ok() { Some(answer(&self.ours, &statement).await) } else { None };
        run(&self.postgres, if matches!(ours, Some(Ok(_))) { "COMMIT" } else { "ROLLBACK" }).await;
        let Some(ours) = ours else { return };
        self.writes.extend(ours.is_ok().then(|| with_literals(marked)));
        let (all, faults) = (format!("SELECT * FROM {}", table.name), self.findings.faults.len());
        let read = Statement { is_exact: true, ..Statement::new(&all) };
        let (rows, their_rows) =
            (answer(&self.ours, &read).await, answer(&self.postgres, &read).await);
        // Where a statement picked another zero, the tables start anew.
        let is_alike = rows.as_ref().ok() == their_rows.as_ref().ok();
        let (rows, their_rows) = match is_alike || statement.is_exact {
            true => (rows, their_rows),
            false => {
                let read = Statement::new(&all);
                (answer(&self.ours, &read).await, answer(&self.postgres, &read).await)
            }
        };
        let is_short = their_rows.as_ref().is_ok_and(|(_, rows)| rows.len() < 4);
        match rows.as_ref().ok() == their_rows.as_ref().ok() {
            true => self.judge(sql, ours, &theirs),
            false => self.judge(&format!("{sql}; {all}"), rows, &their_rows),
        };
        if is_short || !is_alike || self.findings.faults.len() > faults {
            self.write(format!("DELETE FROM {}", table.name)).await;
            self.insert(table, 8).await;
        }
    }
}

async fn run_seed(cluster: &Cluster, seed: u64, has_payloads: bool) -> Findings {
    let (ours, postgres) =
        (cluster.connect(seed as usize % cluster.nodes.len()).await, judge().await);
    run(&postgres, "SET statement_timeout = '1s'").await;
    let (mut random, is_extreme) = (Rng::with_seed(seed), seed.is_multiple_of(3));
    let mut generator = Generator::new(random.fork(), true).with_payloads(has_payloads);
    generator.tables.iter_mut().for_each(|table| table.name += &format!("_{seed}"));
    let tables = generator.tables.clone();
    let mut grammar = Grammar::new(random.fork(), tables.clone(), is_extreme, has_payloads);
    let mut pair = Pair {
        ours,
        postgres,
        seed,
        random,
        is_extreme,
        writes: Vec::new(),
        views: Vec::new(),
        most_views: if has_payloads { KEPT_VIEWS } else { 0 },
        findings: Findings::default(),
    };
    // Extreme times lie before 1970, where the two systems' zones differ.
    let zone = if is_extreme { "UTC" } else { ZONES[pair.random.usize(..ZONES.len())] };
    pair.write(format!("SET TIME ZONE '{zone}'")).await;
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
                pair.compare_views().await;
            }
            4 if has_payloads => {
                let (query, width) = grammar.recursion();
                pair.query(&query, width, false, 1).await;
            }
            // The queries of generated views, whose sums are exact only for ordinary values.
            3 if !is_extreme => {
                let query =
                    generator.view(number % 2).replace("now()", "timestamptz '2024-03-31 01:00Z'");
                pair.query(&query, 6, false, 8).await;
            }
            _ => {
                let (query, width, is_ordered) = grammar.query();
                pair.query(&query, width, is_ordered, if has_payloads { 3 } else { 8 }).await;
            }
        }
    }
    for _ in 0..ORDERED_PER_SEED {
        let (query, is_ordered) = grammar.relying_on_order(&tables);
        pair.query(&query, 3, is_ordered, 1).await;
    }
    let tables = tables.iter().map(|it| &it.name).join(", ");
    run(&pair.ours, &format!("DROP TABLE {tables} CASCADE")).await;
    pair.findings
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_doubles_match_postgres() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (ours, postgres) = (cluster.connect(0).await, judge().await);
    let calls = [
        "sqrt(x), degrees(x), radians(x)",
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
    let statement = Statement { is_ordered: true, ..Statement::new(&sql) };
    let (_, found) = answer(&ours, &statement).await.unwrap();
    let (_, expected) = answer(&postgres, &statement).await.unwrap();
    found.iter().zip_eq(&expected).for_each(|(found, expected)| assert_eq!(found, expected));
}

/// There the scale hangs on how roughly the result's size is estimated.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_powers_near_a_power_of_ten_have_postgres_scales() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (ours, postgres) = (cluster.connect(0).await, judge().await);
    let query = "SELECT concat_ws(' ', x, y, scale(power(x, y)), power(x, y)::real) FROM (
          SELECT ('1e' || size)::numeric * (1 + off * ('1e-' || place)::numeric) AS x
          FROM generate_series(-9, 12) size, generate_series(5, 12) place, generate_series(-1, 1) off
        ) bases, (VALUES (0.5), (0.25), (1.5), (-0.5), (2.50), (0.1), (0.333333333), (3)) exponents (y)";
    run(&ours, &format!("CREATE MATERIALIZED VIEW powers AS {query}")).await;
    let expected = rows(&postgres, query).await.unwrap().into_iter().sorted().collect_vec();
    for sql in [query, "TABLE powers"] {
        let found = rows(&ours, sql).await.unwrap().into_iter().sorted();
        found.zip_eq(&expected).for_each(|(found, expected)| assert_eq!(&found, expected));
    }
}

/// PostgreSQL takes these from the C library, which may miss the nearest double by one. Where it also
/// computes them as numerics, ours must be the nearest to that.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_sines_and_logarithms_are_the_nearest_doubles() {
    let cluster = Cluster::start(&["--nodes", "1"]).await;
    let (ours, postgres) = (cluster.connect(0).await, judge().await);
    let bits = async |client: &Client, call: &str, of_type: &str| {
        let sql = format!(
            "SELECT ({call})::float8 FROM (SELECT n, (n * 0.0625)::{of_type} AS x, n / 7.001::float8 AS z
               FROM generate_series(1, 999) n) y ORDER BY n"
        );
        let rows = client.query(&sql, &[]).await.unwrap();
        rows.iter().map(|row| row.get::<_, f64>(0).to_bits()).collect_vec()
    };
    for call in ["exp(x)", "ln(x)", "log(x)", "power(x, x / 4)"] {
        let exact = bits(&postgres, call, "numeric(70,60)").await;
        assert_eq!(bits(&ours, call, "float8").await, exact, "{call}");
    }
    for (call, exact) in [("cbrt(n * n * n)", "n"), ("||/ -x", "-exp(ln(x) / 3)")] {
        let exact = bits(&postgres, exact, "numeric(70,60)").await;
        assert_eq!(bits(&ours, call, "float8").await, exact, "{call}");
    }
    let circular =
        ["sin(z)", "cos(z)", "tan(z)", "asin(z / 143)", "acos(z / 143)", "atan(z)", "atan2(z, 3)"];
    for call in circular.into_iter().chain(["exp(z)", "ln(z)", "power(z, z)"]) {
        let (found, theirs) =
            (bits(&ours, call, "float8").await, bits(&postgres, call, "float8").await);
        let distances = found.iter().zip_eq(theirs).map(|(a, b)| a.abs_diff(b)).collect_vec();
        assert!(
            distances.iter().all(|it| *it <= 1) && distances.iter().sum::<u64>() <= 10,
            "{call}"
        );
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_statements_match_postgres_on_three_nodes() {
    check("3", 0..8, false).await;
}

/// No node has every region, so even small tables are read in stages.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_statements_match_postgres_on_five_nodes() {
    check("5", 8..16, false).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_statements_of_payloads_match_postgres() {
    check("5", 16..20, true).await;
}

async fn check(nodes: &str, usual_seeds: std::ops::Range<u64>, has_payloads: bool) {
    let cluster = Cluster::start(&["--nodes", nodes]).await;
    run(&cluster.connect(0).await, "ALTER SYSTEM SET epoch_interval = '100ms'").await;
    let seeds = stream::iter(generator::seeds().unwrap_or(usual_seeds));
    let mut runs =
        seeds.map(|seed| run_seed(&cluster, seed, has_payloads)).buffer_unordered(SEEDS_AT_ONCE);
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
    let total = outcomes.values().sum::<usize>();
    assert!(outcomes["equal"] * 10 > total * 9, "too few could be judged");
    let only_here = outcomes.iter().filter(|(outcome, _)| outcome.ends_with("only here"));
    assert!(
        only_here.map(|(_, count)| count).sum::<usize>() * 50 < total,
        "too many fail only here"
    );
}
