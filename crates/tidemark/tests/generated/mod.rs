//! Random schemas, views and changes on a running cluster, with every view compared with a real
//! PostgreSQL's after every change. `scripts/with-postgres` provides that server.
//!
//! `TIDEMARK_SEEDS=100..200` runs those seeds instead of the usual few.

mod calendars;
#[path = "../../../views/tests/views/generator.rs"]
mod generator;
mod grammar;
mod groups;
mod joins;
mod orders;
mod parameters;
mod payloads;
mod rewrites;
mod rollups;
mod scripts;
mod statements;
mod windows;

use fastrand::Rng;
use generator::{Generator, Table};
use itertools::Itertools;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::harness::{Cluster, connect, rows};

const VIEWS: usize = 24;
const ROUNDS: usize = 10;

/// The same tables and views in both systems.
struct Pair {
    /// One connection to each node.
    nodes: Vec<Client>,
    postgres: Client,
    generator: Generator,
    random: Rng,
    seed: u64,
    /// Each view's name, query and types.
    views: Vec<(String, String, Vec<Type>)>,
    now_micros: i64,
    rows_compared: usize,
}

async fn run(client: &Client, sql: &str) {
    client.batch_execute(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
}

async fn types_of(client: &Client, view: &str) -> Vec<Type> {
    let statement = client.prepare(&format!("SELECT * FROM {view}")).await.unwrap();
    statement.columns().iter().map(|column| column.type_().clone()).collect()
}

async fn judge() -> Client {
    let url = std::env::var("TIDEMARK_POSTGRES").expect("scripts/with-postgres sets it");
    let postgres = connect(&url).await.unwrap();
    run(&postgres, "SET TIME ZONE 'UTC'").await;
    postgres
}

async fn create_table(ours: &Client, postgres: &Client, table: &Table) {
    let definition = format!("TABLE {} ({})", table.name, table.definition());
    let options = table.shard_by.map(|column| format!("WITH (shard_by = 'c{column}')"));
    run(postgres, &format!("CREATE TEMP {definition}")).await;
    run(ours, &format!("CREATE {definition} {}", options.unwrap_or_default())).await;
}

/// A value as text. A number goes by its value, as either of two equal ones may stand for both.
fn cell(text: Option<&str>, data_type: &Type) -> String {
    match (text, data_type) {
        (Some(text), &Type::FLOAT4 | &Type::FLOAT8) => {
            format!("{:?}", text.parse::<f64>().unwrap() + 0.0)
        }
        (Some(text), &Type::NUMERIC) if text.contains('.') => {
            text.trim_end_matches('0').trim_end_matches('.').into()
        }
        (Some(text), &Type::JSONB | &Type::NUMERIC_ARRAY) => {
            let parts = text.chars().chunk_by(|it| it.is_ascii_digit() || *it == '.');
            let parts = parts.into_iter().map(|(_, part)| String::from_iter(part));
            parts.map(|part| cell(Some(&part), &Type::NUMERIC)).collect()
        }
        (Some(text), &Type::TEXT) => format!("{text:?}"),
        _ => text.unwrap_or("NULL").into(),
    }
}

fn row_texts(messages: Vec<SimpleQueryMessage>, types: &[Type]) -> Vec<String> {
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some(types.iter().enumerate().map(|(at, it)| cell(row.get(at), it)).join(" "))
        }
        _ => None,
    };
    messages.into_iter().filter_map(row).collect()
}

/// A view's rows, sorted.
async fn contents(client: &Client, view: &str, types: &[Type]) -> Result<Vec<String>, String> {
    let messages = client.simple_query(&format!("SELECT * FROM {view}")).await;
    let messages = messages.map_err(|error| format!("{error:?}"))?;
    Ok(row_texts(messages, types).into_iter().sorted().collect())
}

impl Pair {
    async fn new(cluster: &Cluster, seed: u64, has_payloads: bool) -> Self {
        let (postgres, mut nodes) = (judge().await, Vec::new());
        for node in 0..cluster.nodes.len() {
            nodes.push(cluster.connect(node).await);
        }
        let mut random = Rng::with_seed(seed);
        let generator = Generator::new(random.fork(), true).with_payloads(has_payloads);
        run(&postgres, "CREATE TEMP TABLE clock AS SELECT now() AS t").await;
        for table in &generator.tables {
            create_table(&nodes[0], &postgres, table).await;
        }
        let (views, now_micros) = (Vec::new(), chrono::Utc::now().timestamp_micros());
        Self { nodes, postgres, generator, random, seed, views, now_micros, rows_compared: 0 }
    }

    async fn create_view(&mut self, number: usize) {
        let (name, query) = (format!("v{number}"), self.generator.view(number));
        let (node, zone) = (self.random.choice(&self.nodes).unwrap(), self.generator.zone());
        let create = format!("CREATE MATERIALIZED VIEW {name} AS {query}");
        run(node, &format!("SET TIME ZONE '{zone}'")).await;
        let outcome = node.batch_execute(&create).await;
        run(node, "RESET TIME ZONE").await;
        match outcome {
            Err(error) if error.code() == Some(&SqlState::STATEMENT_TOO_COMPLEX) => return,
            outcome => outcome.unwrap_or_else(|error| panic!("{create}: {error:?}")),
        }
        let timeless = query.replace("now()", "(SELECT t FROM clock)");
        // Only a function keeps a zone of its own.
        let script = format!(
            "CREATE TEMP VIEW query_{name} AS {timeless};
             CREATE FUNCTION pg_temp.{name}() RETURNS SETOF query_{name} LANGUAGE sql STABLE
               SET timezone = '{zone}' AS 'TABLE query_{name}';
             CREATE TEMP VIEW {name} AS SELECT * FROM pg_temp.{name}()"
        );
        run(&self.postgres, &script).await;
        let types = types_of(&self.postgres, &name).await;
        assert_eq!(types_of(&self.nodes[0], &name).await, types, "seed {}: {query}", self.seed);
        self.generator.created(&name, &query);
        self.views.push((name, query, types));
    }

    fn literal(&mut self, table: &Table, column: usize) -> String {
        let value = table.value(column, &mut self.random, self.now_micros);
        value.map_or("NULL".into(), |text| format!("'{text}'"))
    }

    /// An INSERT for each system. In ours it replaces the row that has its key.
    fn insert(&mut self, table: &Table, count: usize) -> [String; 2] {
        let (name, width) = (&table.name, table.columns.len());
        let mut row = |_| (0..width).map(|column| self.literal(table, column)).collect_vec();
        let rows = (0..count).map(&mut row).collect_vec();
        let insert = |row: &Vec<String>| format!("({})", row.join(", "));
        let replace = |row: &Vec<String>| {
            let key = (0..table.keys).map(|at| format!("c{at} = {}", row[at])).join(" AND ");
            let key = if table.keys == 0 { "false" } else { &key };
            format!("DELETE FROM {name} WHERE {key}; INSERT INTO {name} VALUES {}", insert(row))
        };
        let ours = format!("INSERT INTO {name} VALUES {}", rows.iter().map(insert).join(", "));
        [ours, rows.iter().map(replace).join("; ")]
    }

    /// An UPDATE or a DELETE.
    fn correction(&mut self, table: &Table) -> String {
        let (name, width) = (&table.name, table.columns.len());
        let (tested, set) = (self.random.usize(..width), self.random.usize(table.keys..width));
        let op = ["=", "=", "=", "<", ">="][self.random.usize(..5)];
        let cast = if table.columns[tested].0 == "json" { "::jsonb" } else { "" };
        let condition = format!("c{tested}{cast} {op} {}", self.literal(table, tested));
        match self.random.bool() {
            true => format!("DELETE FROM {name} WHERE {condition}"),
            false => {
                format!("UPDATE {name} SET c{set} = {} WHERE {condition}", self.literal(table, set))
            }
        }
    }

    /// Makes one write, so that no epoch falls between it and the next comparison's.
    async fn change(&mut self, most_rows: usize) {
        let tables = self.generator.tables.clone();
        let [ours, theirs] = if !self.views.is_empty() && self.random.bool() {
            let table = self.random.choice(&tables).unwrap();
            std::array::repeat(self.correction(table))
        } else {
            let mut insert = |table| {
                let count = self.random.usize(1..=most_rows);
                self.insert(table, count)
            };
            let inserts = tables.iter().map(&mut insert).collect_vec();
            [0, 1].map(|side| {
                format!("BEGIN; {}; COMMIT", inserts.iter().map(|it| &it[side]).join("; "))
            })
        };
        run(self.random.choice(&self.nodes).unwrap(), &format!("{ours};")).await;
        run(
            &self.postgres,
            &format!("{theirs}; ANALYZE {}", tables.iter().map(|it| &it.name).join(", ")),
        )
        .await;
    }

    async fn compare(&mut self) {
        let node = self.random.choice(&self.nodes).unwrap();
        run(node, "FLUSH").await;
        run(node, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        let now = rows(node, "SELECT now()").await.unwrap().remove(0);
        run(&self.postgres, &format!("UPDATE clock SET t = '{now}'")).await;
        self.now_micros = chrono::Utc::now().timestamp_micros();
        for (name, query, types) in &self.views {
            let expected = contents(&self.postgres, name, types).await.unwrap();
            let actual = contents(node, name, types).await;
            assert_eq!(actual.as_ref(), Ok(&expected), "seed {}, {name}: {query}", self.seed);
            self.rows_compared += expected.len();
        }
        run(node, "COMMIT").await;
    }
}

async fn check(nodes: &str, usual_seeds: std::ops::Range<u64>, has_payloads: bool) {
    let seeds = generator::seeds().unwrap_or(usual_seeds);
    let cluster = Cluster::start(&["--nodes", nodes]).await;
    let mut rows_compared = Vec::new();
    for seed in seeds {
        let mut pair = Pair::new(&cluster, seed, has_payloads).await;
        pair.change(24).await;
        for round in 0..ROUNDS {
            for number in (0..VIEWS).filter(|number| number * 3 / VIEWS == round) {
                pair.create_view(number).await;
            }
            pair.compare().await;
            pair.change(8).await;
        }
        pair.compare().await;
        rows_compared.push(pair.rows_compared);
        let tables = pair.generator.tables.iter().map(|table| &table.name).join(", ");
        run(&pair.nodes[0], &format!("DROP TABLE {tables} CASCADE")).await;
    }
    assert!(rows_compared.iter().any(|&rows| rows > VIEWS * ROUNDS), "{rows_compared:?}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_views_match_postgres_on_one_node() {
    check("1", 0..3, false).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_views_match_postgres_on_three_nodes() {
    check("3", 3..6, false).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn generated_views_of_payloads_match_postgres() {
    check("3", 6..8, true).await;
}
