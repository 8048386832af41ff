//! The client that creates, replaces, suspends and drops views, truncates, and adds columns.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use crate::connection::{Connection, within};
use crate::overtaking::Overtaking;
use crate::record::{Action, Failure, When};
use crate::run::MOST_WATCHED_NODES;
use crate::schema::{DRAFTED_ROWS, EVENTS, STREAMS};
use crate::shapes::{Shape, Source, replace_sql};
use crate::workload::Client;
use crate::writing::{Style, before_commit};

impl Client {
    pub(crate) async fn define_somehow(&mut self) -> Result<(), Failure> {
        let (connection, id) = (self.connect().await?, self.shared.next_id());
        let index = self.random.usize(..Shape::VIEWED.len());
        let shape = Shape::VIEWED[index];
        let sql = match self.random.u32(..305) {
            0..30 => return self.define(shape).await,
            30..60 => {
                let describe = |result| Action::Replace(id, result);
                return connection.perform(&replace_sql(id, index), describe).await;
            }
            60..75 => {
                return connection.perform("TRUNCATE history_jottings", Action::Truncate).await;
            }
            75..82 => format!("ALTER TABLE history_samples ADD COLUMN extra_{id} int"),
            82..100 => {
                format!("CREATE OR REPLACE MATERIALIZED VIEW {} AS {}", shape.view(), shape.sql())
            }
            100..125 => return self.draft(&connection, id).await,
            125..145 => return self.widen(&connection, id).await,
            // It changes no value, but would bring its rows back if it outlived a TRUNCATE.
            145..160 => "UPDATE history_jottings SET w = w".to_owned(),
            160..190 => return self.recreate(&connection, id).await,
            190..220 => return self.archive(&connection, id).await,
            220..260 => return self.swap(&connection, id).await,
            260..300 => return self.overtake().await,
            _ => format!(
                "BEGIN; TRUNCATE history_samples; DROP TABLE {} CASCADE; ROLLBACK",
                STREAMS[EVENTS]
            ),
        };
        connection.statement(&sql).await
    }

    async fn define(&mut self, shape: Shape) -> Result<(), Failure> {
        let name = format!("history_late_{}", self.shared.next_id());
        let mut steps = vec![format!("CREATE MATERIALIZED VIEW {name} AS {}", shape.sql())];
        if self.random.u32(..3) == 0 {
            let alter = |how| format!("ALTER MATERIALIZED VIEW {name} {how}");
            steps.extend(["SUSPEND", "RESUME"].map(alter));
        }
        let (connection, mut is_running) = (self.connect().await?, true);
        for sql in steps {
            is_running = is_running && connection.statement(&sql).await.is_ok();
        }
        for _ in 0..if is_running { 8 } else { 0 } {
            self.move_on().await;
            let sources = vec![Source { shape, view: Some(name.clone()) }, Source::view(shape)];
            if let Ok(connection) = self.connect().await {
                // The record has the outcome, and the next turn has a new connection.
                let _ = connection.read(When::Latest, sources).await;
            }
            sleep(Duration::from_millis(self.random.u64(..300))).await;
        }
        self.move_on().await;
        self.connect().await?.statement(&format!("DROP MATERIALIZED VIEW IF EXISTS {name}")).await
    }

    async fn overtake(&mut self) -> Result<(), Failure> {
        let (admin, mut nodes) = (self.any_node(), self.shared.nodes());
        nodes.truncate(MOST_WATCHED_NODES);
        let overtaking = Overtaking::prepare(&self.shared, admin, &nodes, &mut self.random).await?;
        // A fault that begins now meets connections that know the old definition.
        sleep(Duration::from_millis(self.random.u64(..1000))).await;
        overtaking.redefine().await?;
        overtaking.finish().await
    }

    /// Adds a column, gives it a value in the rows so far, and reads it on other nodes.
    async fn widen(&mut self, connection: &Connection, id: u64) -> Result<(), Failure> {
        let column = format!("extra_{id}");
        let add = format!("ALTER TABLE history_jottings ADD COLUMN {column} bigint");
        connection.statement(&add).await?;
        let newest =
            connection.rows_or_record("SELECT coalesce(max(w), 0) FROM history_jottings").await?;
        let is_old = format!("w <= {}", newest.first().map_or(0, |[w]| *w));
        let fill = format!("UPDATE history_jottings SET {column} = w WHERE {is_old}");
        connection.statement(&fill).await?;
        let wrong = format!(
            "SELECT count(*) FROM history_jottings \
             WHERE {column} IS DISTINCT FROM CASE WHEN {is_old} THEN w END"
        );
        for _ in 0..4 {
            self.move_on().await;
            let describe =
                |rows: Vec<[i64; 1]>| Ok(Action::Widened(id, rows.concat().iter().sum()));
            self.connect().await?.observe(&wrong, describe).await?;
        }
        Ok(())
    }

    /// Writes a table through several nodes, drops it, creates it again, and writes it again.
    /// A node that still knows the old one must not take a row for it, nor a name.
    async fn recreate(&mut self, connection: &Connection, id: u64) -> Result<(), Failure> {
        let table = format!("history_recreated_{}_{id}", self.shared.run_name);
        let nodes = self.shared.nodes().into_iter().take(MOST_WATCHED_NODES);
        let writers = nodes.map(|node| Connection::open(&self.shared, node, connection.timeout));
        let writers: Vec<_> = join_all(writers).await.into_iter().flatten().collect();
        let mut outcomes = [Vec::new(), Vec::new()];
        for life in 0..2 {
            sleep(Duration::from_millis(self.random.u64(..1000))).await;
            connection.statement(&format!("DROP TABLE IF EXISTS {table}")).await?;
            connection.statement(&format!("CREATE TABLE {table} (life int, writer int)")).await?;
            let insert = |index| {
                // A write that is still in doubt may yet take its name to the new table.
                let turn = u8::from(matches!(outcomes[0].get(index), Some(Err(_))));
                let name = format!("SET write_id = '{table}-{index}:{turn}';");
                let name = if id.is_multiple_of(2) { &name } else { "" };
                format!("{name} INSERT INTO {table} VALUES ({life}, {index})")
            };
            let inserts: Vec<_> = (0..writers.len()).map(insert).collect();
            let inserts = writers.iter().zip(&inserts).map(|(writer, sql)| writer.statement(sql));
            outcomes[life] = join_all(inserts).await;
        }
        connection.flush().await?;
        let describe = |rows| Ok(Action::Recreated(outcomes, rows));
        connection.observe(&format!("SELECT life, writer FROM {table}"), describe).await?;
        connection.statement(&format!("DROP TABLE IF EXISTS {table}")).await
    }

    /// Copies another connection's rows to a second table, and removes them from the first, in a block.
    async fn archive(&mut self, connection: &Connection, id: u64) -> Result<(), Failure> {
        let [from, to] =
            ["inbox", "done"].map(|it| format!("history_{it}_{}_{id}", self.shared.run_name));
        for table in [&from, &to] {
            connection.statement(&format!("CREATE TABLE {table} (n bigint)")).await?;
        }
        let fill = format!("INSERT INTO {from} SELECT * FROM generate_series(1, {DRAFTED_ROWS})");
        connection.statement(&fill).await?;
        self.move_on().await;

        let (connection, truncates) = (self.connect().await?, self.random.bool());
        let remove = if truncates { "TRUNCATE" } else { "DELETE FROM" };
        let sql = format!("BEGIN; INSERT INTO {to} SELECT * FROM {from}; {remove} {from}; COMMIT");
        let outcome = match self.random.u32(..4) {
            0 => {
                within(
                    Duration::from_millis(self.random.u64(..300)),
                    connection.client.batch_execute(&sql),
                )
                .await
            }
            _ => connection.statement(&sql).await,
        };
        connection.cut();
        self.move_on().await;

        let connection = self.connect().await?;
        connection.flush().await?;
        let counts = format!("SELECT (SELECT count(*) FROM {from}), (SELECT count(*) FROM {to})");
        let describe = |rows: Vec<[i64; 2]>| {
            Ok(Action::Archived { truncates, outcome, counts: rows.concat() })
        };
        connection.observe(&counts, describe).await?;
        connection.statement(&format!("DROP TABLE IF EXISTS {from}, {to}")).await
    }

    /// Creates and fills a table in a block, and then looks for it from another connection.
    async fn draft(&mut self, connection: &Connection, id: u64) -> Result<(), Failure> {
        let table = format!("history_drafted_{}_{id}", self.shared.run_name);
        let style = [Style::Rollback, Style::Disconnect, Style::Commit, Style::Commit];
        let (style, start_us) = (style[self.random.usize(..style.len())], connection.now_us());
        let block = async {
            let create = format!("CREATE TABLE {table} (n bigint)");
            let fill =
                format!("INSERT INTO {table} SELECT * FROM generate_series(1, {DRAFTED_ROWS})");
            for sql in ["BEGIN", &create, &fill] {
                connection.send(sql).await.map_err(before_commit)?;
            }
            connection.end_block(style).await
        };
        connection.record(start_us, Action::Draft(id, block.await));
        connection.cut();
        self.move_on().await;

        let connection = self.connect().await?;
        connection.flush().await?;
        let start_us = connection.now_us();
        let sql = format!("SELECT count(*) FROM {table}");
        let count = async {
            match connection.integers(&sql).await {
                Err(Failure::Error(code, _)) if code == "42P01" => Ok(None),
                rows => Ok(Some(rows?.iter().map(|[count]| count).sum())),
            }
        };
        let rows = connection.or_record(&sql, count).await?;
        connection.record(start_us, Action::Drafted(id, rows));
        connection.statement(&format!("DROP TABLE IF EXISTS {table}")).await
    }
}
