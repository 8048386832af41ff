//! What the tests of both models share.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;

use super::expected::Expected;
use crate::args::Settings;
use crate::client::{Client, Connection, Execute, Failure, Nodes, Request, Select};
use crate::clock::{self, Micros};
use crate::load::{Bench, Content, Ledger};
use crate::team::Team;
use crate::value::Row;
use crate::workload::{self, Question};

pub fn bench(settings: Settings, url: &str, now: Micros) -> Bench {
    Bench::new(settings, Nodes::parse(&[url.into()]).unwrap(), Team::alone(), now)
}

pub fn result(expected: &[Expected]) -> Vec<Row> {
    expected.iter().map(|row| row.values().cloned().collect()).collect()
}

/// A COPY with its data, and no name.
struct Copy<'a>(&'a str, Bytes);

impl Request for Copy<'_> {
    type Reply = ();

    async fn send(&self, connection: &mut Connection) -> Result<(), Failure> {
        let mut sink = pin!(connection.client.copy_in(self.0).await?);
        sink.send(self.1.clone()).await?;
        sink.finish().await?;
        Ok(())
    }
}

/// A connection that has the workload in temporary tables.
pub struct Postgres(Client);

impl Postgres {
    pub fn url() -> String {
        std::env::var("TIDEMARK_POSTGRES").unwrap()
    }

    /// Once it has been sent every write of the ledger.
    pub async fn after(bench: &Bench, ledger: &Ledger) -> Self {
        let (mut this, workload) =
            (Self(bench.nodes.client(0, Duration::from_secs(600))), &bench.workload);
        this.execute("SET TIME ZONE 'UTC'; SET work_mem = '256MB'").await;
        for table in workload::tables(&bench.settings) {
            let table = table.split(" WITH (").next().unwrap();
            this.execute(&table.replace("CREATE", "CREATE TEMPORARY")).await;
        }
        for filling in workload.fillings() {
            let sql = format!("COPY {} FROM STDIN (FORMAT csv)", filling.table);
            this.0.attempt(&Copy(&sql, workload.csv(&filling).into())).await.unwrap();
        }
        let mut entries: Vec<_> = ledger.entries().collect();
        entries.sort_by_key(|entry| entry.due);
        let copy = format!("COPY {} FROM STDIN (FORMAT binary)", workload.stream());
        for entry in entries {
            match &entry.content {
                Content::Readings(batch) => {
                    this.0.attempt(&Copy(&copy, workload.copy(batch))).await.unwrap();
                }
                Content::Statement(statement) => this.execute(&statement.sql()).await,
            }
        }
        for table in workload.fillings().iter().map(|it| it.table).chain([workload.stream()]) {
            this.execute(&format!("ANALYZE {table}")).await;
        }
        this
    }

    async fn execute(&mut self, sql: &str) {
        self.0.attempt(&Execute(sql)).await.unwrap();
    }

    pub async fn rows(&mut self, sql: &str) -> Vec<Row> {
        let rows = self.0.attempt(&Select(sql, &[])).await.unwrap().rows;
        assert!(!rows.is_empty(), "{sql} has no rows, which proves nothing");
        rows
    }

    /// Creates the view, and reads it.
    pub async fn view(&mut self, name: &str, create: &str) -> Vec<Row> {
        self.execute(&create.replace("MATERIALIZED", "TEMPORARY")).await;
        self.rows(&format!("SELECT * FROM {name}")).await
    }

    pub async fn answer(&mut self, bench: &Bench, question: &Question) -> Vec<Row> {
        let &Question { query, key, group, from, to } = question;
        let values = [key.to_string(), group.to_string(), clock::literal(from), clock::literal(to)];
        let mut sql = bench.workload.queries()[query].sql.clone();
        for (number, value) in (1..).zip(values) {
            sql = sql.replace(&format!("${number}"), &value);
        }
        self.rows(&sql).await
    }
}
