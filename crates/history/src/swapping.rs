//! A block swaps a stream's rows for others and notes that in a second table, while others read.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::connection::{Connection, RETRY_PAUSE};
use crate::record::{Action, Failure};
use crate::schema::DRAFTED_ROWS;
use crate::workload::Client;

impl Client {
    pub(crate) async fn swap(&mut self, connection: &Connection, id: u64) -> Result<(), Failure> {
        let [table, marks, view] = ["swapped", "marks", "counted"]
            .map(|it| format!("history_{it}_{}_{id}", self.shared.run_name));
        let create = format!("CREATE TABLE {table} (life int)");
        let fill = |life| {
            format!("INSERT INTO {table} SELECT {life} FROM generate_series(1, {DRAFTED_ROWS})")
        };
        let totals = format!("SELECT count(*) n, sum(life) s FROM {table}");
        let key = if self.random.bool() { "PRIMARY KEY" } else { "" };
        let mut steps =
            vec![create.clone(), format!("CREATE TABLE {marks} (n int {key})"), fill(0)];
        let (empty, counted) = match self.random.u32(..3) {
            0 => (format!("DROP TABLE {table}; {create}"), format!("({totals})")),
            1 => (format!("TRUNCATE {table}"), format!("({totals})")),
            _ => {
                steps.push(format!("CREATE MATERIALIZED VIEW {view} AS {totals}"));
                (format!("TRUNCATE {table}"), view)
            }
        };
        for sql in steps {
            connection.statement(&sql).await?;
        }
        connection.flush().await?;
        let look = format!(
            "SELECT t.n, t.s, v.n, v.s, (SELECT count(*) FROM {marks}) FROM ({totals}) t, {counted} v"
        );
        let block = format!("BEGIN; {empty}; {}; INSERT INTO {marks} VALUES (1); COMMIT", fill(1));
        let hurry_ms = (self.random.u32(..3) == 0).then(|| 1 << self.random.u32(2..9));
        self.move_on().await;
        let (reader, start_us) = (self.connect().await?, connection.now_us());

        let is_done = AtomicBool::new(false);
        let commit = async {
            let outcome = match hurry_ms {
                Some(ms) => connection.hurried(ms, connection.send(&block)).await.map(drop),
                None => connection.statement(&block).await,
            };
            is_done.store(true, Ordering::Relaxed);
            outcome
        };
        let watch = async {
            let mut seen = Vec::new();
            while !is_done.load(Ordering::Relaxed) {
                seen.extend(reader.rows_or_record(&look).await.unwrap_or_default());
                tokio::time::sleep(RETRY_PAUSE / 5).await;
            }
            seen
        };
        let (outcome, mut seen) = tokio::join!(commit, watch);
        connection.cut();
        self.move_on().await;

        let connection = self.connect().await?;
        connection.flush().await?;
        seen.extend(connection.rows_or_record(&look).await?);
        seen.dedup();
        connection.record(start_us, Action::Swapped(outcome, seen));
        connection.statement(&format!("DROP TABLE IF EXISTS {table}, {marks} CASCADE")).await
    }
}
