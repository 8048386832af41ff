//! Runs each `tests/slt/*.slt` as a test, against its own cluster of three nodes.
//!
//! The first connection goes to the first node, and each further `connection NAME` to the next.
//! Values are in PostgreSQL's text form, with `NULL` and `(empty)`. An error reads `SQLSTATE:
//! message`, so `statement error 42P01` and `statement error (42P01)` both match.
//! The statement `\connect USER PASSWORD` logs a connection in anew, on the same node.

mod harness;

use std::path::{Path, PathBuf};
use std::time::Duration;

use harness::{Cluster, Node, PATIENCE};
use libtest_mimic::{Arguments, Failed, Trial};
use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};
use tidemark_base::{Code, Error};
use tokio_postgres::{Client, SimpleQueryMessage};

struct Connection(Client, Node);

fn coded(error: tokio_postgres::Error) -> Error {
    let Some(error) = error.as_db_error() else {
        return Code::CONNECTION_FAILURE.error(format!("{error:?}"));
    };
    let code = Code(error.code().code().as_bytes().try_into().expect("five characters"));
    code.error(format!("{code:?}: {}", error.message()))
}

#[async_trait::async_trait]
impl AsyncDB for Connection {
    type Error = Error;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Error> {
        if let Some((user, password)) =
            sql.strip_prefix("\\connect ").and_then(|it| it.split_once(' '))
        {
            self.0 = harness::connect(&self.1.url_for(user, password)).await.map_err(coded)?;
            return Ok(DBOutput::StatementComplete(0));
        }
        let messages = tokio::time::timeout(PATIENCE, self.0.simple_query(sql)).await;
        let messages = messages.unwrap_or_else(|_| panic!("no answer to {sql}")).map_err(coded)?;
        let (mut types, mut rows, mut count) = (None, Vec::new(), 0);
        for message in messages {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    types = Some(vec![DefaultColumnType::Any; columns.len()]);
                }
                SimpleQueryMessage::Row(row) => {
                    let value = |index| match row.get(index) {
                        Some("") => "(empty)".to_owned(),
                        value => value.unwrap_or("NULL").to_owned(),
                    };
                    rows.push((0..row.len()).map(value).collect());
                }
                SimpleQueryMessage::CommandComplete(affected) => count = affected,
                _ => {}
            }
        }
        Ok(types.map_or(DBOutput::StatementComplete(count), |types| DBOutput::Rows { types, rows }))
    }

    async fn shutdown(&mut self) {}

    async fn sleep(duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn error_sql_state(error: &Error) -> Option<String> {
        Some(error.code.as_str().to_owned())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run(script: PathBuf) -> Result<(), Failed> {
    let cluster = Cluster::start(&[]).await;
    let mut nodes = cluster.nodes.iter().cycle();
    let mut runner = Runner::new(|| {
        let node = nodes.next().expect("a cycle has no end").clone();
        async move { Ok(Connection(harness::connect(&node.sql).await.map_err(coded)?, node)) }
    });
    let outcome = runner.run_file_async(script).await;
    Ok(outcome.inspect_err(|_| cluster.print_logs()).map_err(|e| e.display(false).to_string())?)
}

fn main() {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/slt");
    let mut scripts: Vec<_> = dir.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    scripts.retain(|path| path.extension().is_some_and(|extension| extension == "slt"));
    scripts.sort();
    let trial = |script: PathBuf| {
        let name = script.file_name().unwrap().to_string_lossy().into_owned();
        Trial::test(name, || run(script))
    };
    libtest_mimic::run(&Arguments::from_args(), scripts.into_iter().map(trial).collect()).exit();
}
