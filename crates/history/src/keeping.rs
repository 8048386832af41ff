//! The client that suspends, resumes, replaces and truncates beneath views with history.
//!
//! None of that may change an answer, so reads of these views are judged like any other.

use std::time::Duration;

use tokio::time::sleep;

use crate::connection::Connection;
use crate::record::{Action, Failure, Panel, Slice, When};
use crate::schema::DRAFTED_ROWS;
use crate::shapes::{Shape, Source};
use crate::stamps::RETENTION_S;
use crate::workload::Client;

/// A stream that gives its view nothing, and is truncated.
pub const ASIDES: &str = "history_asides";
/// How long the rows under a replaced view last.
pub const SHORT_RETENTION: Duration = Duration::from_secs(2);

/// A view that only this client alters.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Kept {
    Rows,
    /// Totals of [`Self::Rows`], which stop when that does.
    Reader,
    Joined,
    Extremes,
    /// Totals of the expiring stream and of [`ASIDES`].
    Mixed,
    /// It is offered other queries with the same answer.
    Rewritten,
    Corrected,
    CorrectedTop,
    /// Of the steady stream, whose own client suspends it.
    Metered,
}

impl Kept {
    pub const ALL: [Self; 9] = [
        Self::Rows,
        Self::Reader,
        Self::Joined,
        Self::Extremes,
        Self::Mixed,
        Self::Rewritten,
        Self::Corrected,
        Self::CorrectedTop,
        Self::Metered,
    ];

    pub fn view(self) -> String {
        format!("history_kept_{self:?}").to_lowercase()
    }

    pub fn source(self) -> Source {
        let shape = match self {
            Self::Rows => Shape::StampRows,
            Self::Reader | Self::Mixed | Self::Rewritten => Shape::StampTotals,
            Self::Joined => Shape::StampGroups,
            Self::Extremes => Shape::StampExtremes,
            Self::Corrected => Shape::SampleGroups,
            Self::CorrectedTop => Shape::SampleTop,
            Self::Metered => Shape::Metered(Panel::Over, Slice::Whole),
        };
        Source { shape, view: Some(self.view()) }
    }

    pub fn sql(self) -> String {
        match self {
            Self::Reader => {
                format!("SELECT b a, count(*) b, sum(c) c FROM {} GROUP BY 1", Self::Rows.view())
            }
            Self::Mixed => format!(
                "SELECT k a, count(v) b, sum(v) c FROM (SELECT k, v FROM history_stamps \
                 UNION ALL SELECT k, v FROM {ASIDES}) u GROUP BY k HAVING count(v) > 0"
            ),
            _ => self.source().shape.sql(),
        }
    }

    /// The view whose suspension stops this one.
    pub fn root(self) -> Self {
        if self == Self::Reader { Self::Rows } else { self }
    }

    pub fn resume_sql(self) -> String {
        format!("ALTER MATERIALIZED VIEW {} RESUME", self.view())
    }
}

impl Client {
    pub(crate) async fn keep(&mut self) -> Result<(), Failure> {
        let (connection, id) = (self.connect().await?, self.shared.next_id());
        let kept = Kept::ALL[self.random.usize(..Kept::Metered as usize)];
        let replace = |kept: Kept, sql| {
            format!("CREATE OR REPLACE MATERIALIZED VIEW {} AS {sql}", kept.view())
        };
        let kept = match self.random.u32(..11) {
            0..4 => self.suspend(&connection, kept.root()).await.map(|()| kept)?,
            4..6 if kept != Kept::Rewritten => {
                let describe = |result| Action::Resume(kept, result);
                connection.perform(&replace(kept, kept.sql()), describe).await.map(|()| kept)?
            }
            4..7 => {
                let sql =
                    Kept::Rewritten.sql().replace("sum(v)", &format!("sum(v + {id} * 0 * k)"));
                // It is refused, or else it keeps the history.
                let _ = connection.perform(&replace(Kept::Rewritten, sql), Action::Rewrite).await;
                Kept::Rewritten
            }
            7..9 => {
                connection.statement(&format!("INSERT INTO {ASIDES} VALUES (0, NULL)")).await?;
                connection.statement(&format!("TRUNCATE {ASIDES}")).await.map(|()| Kept::Mixed)?
            }
            9 => return self.replace_beneath(&connection, id).await,
            _ => {
                let outcome = self.hold_beneath(&connection, id).await;
                return self.leave_nothing_suspended(id, outcome).await;
            }
        };
        self.move_on().await;
        self.connect().await?.read(When::Latest, vec![kept.source()]).await.map(drop)
    }

    /// Drops what a fault has cut short. A view that stays suspended would stop every later split.
    pub(crate) async fn leave_nothing_suspended(
        &mut self,
        id: u64,
        outcome: Result<(), Failure>,
    ) -> Result<(), Failure> {
        if outcome.is_err() {
            let table = format!("history_source_{}_{id}", self.shared.run_name);
            self.insist(&format!("DROP TABLE IF EXISTS {table} CASCADE")).await?;
        }
        outcome
    }

    /// Stays away for long enough that some rows arrive and expire meanwhile.
    pub(crate) async fn suspend(
        &mut self,
        connection: &Connection,
        kept: Kept,
    ) -> Result<(), Failure> {
        let sql = format!("ALTER MATERIALIZED VIEW {} SUSPEND", kept.view());
        // Whatever its outcome, the view is resumed.
        let _ = connection.perform(&sql, |result| Action::Suspend(kept, result)).await;
        sleep(Duration::from_millis(self.random.u64(..RETENTION_S as u64 * 500))).await;
        loop {
            self.move_on().await;
            let result = async { self.connect().await?.resume(kept).await }.await;
            if result.is_ok() || !self.shared.is_running() {
                return result;
            }
        }
    }

    /// Sends late rows to a view with a retention while one of its readers is suspended, and afterwards.
    async fn hold_beneath(&mut self, connection: &Connection, id: u64) -> Result<(), Failure> {
        let [table, base, running, resting] = ["source", "base", "running", "resting"]
            .map(|it| format!("history_{it}_{}_{id}", self.shared.run_name));
        let (start_us, kept) = (connection.now_us(), format!("'{} s'", SHORT_RETENTION.as_secs()));
        let late = format!(
            "INSERT INTO {table} SELECT ts, 1 FROM {table}, generate_series(1, {DRAFTED_ROWS}) \
             WHERE v = 0"
        );
        for sql in [
            format!("CREATE TABLE {table} (ts timestamptz, v int)"),
            format!(
                "CREATE MATERIALIZED VIEW {base} WITH (time_column = 'ts', retention = {kept}) AS \
                 SELECT ts, sum(v) v FROM {table} GROUP BY ts"
            ),
            format!("CREATE MATERIALIZED VIEW {running} AS SELECT sum(v) v FROM {base}"),
            format!("CREATE MATERIALIZED VIEW {resting} AS SELECT v FROM {base}"),
            format!("ALTER MATERIALIZED VIEW {resting} SUSPEND"),
            format!("INSERT INTO {table} SELECT now() - interval {kept}, 0 FROM {running}"),
            late.clone(),
            "FLUSH".into(),
        ] {
            connection.statement(&sql).await?;
        }
        self.move_on().await;
        let connection = self.connect().await?;
        let total = |view| connection.total(view);
        let shown = total(&base).await?;
        connection.statement(&format!("ALTER MATERIALIZED VIEW {resting} RESUME")).await?;
        while total(&base).await? != 0 && self.shared.is_running() {
            sleep(SHORT_RETENTION / 4).await;
        }
        if self.shared.is_running() {
            connection.statement(&late).await?;
            let totals = [shown, total(&running).await?, total(&resting).await?];
            connection.record(start_us, Action::HeldBeneath(totals));
        }
        connection.statement(&format!("DROP TABLE IF EXISTS {table} CASCADE")).await
    }

    /// Replaces a view whose rows have expired, beneath one that has their sum.
    async fn replace_beneath(&mut self, connection: &Connection, id: u64) -> Result<(), Failure> {
        let [table, base, top] = ["source", "base", "top"]
            .map(|it| format!("history_{it}_{}_{id}", self.shared.run_name));
        let seconds = SHORT_RETENTION.as_secs();
        let define = |value| {
            format!(
                "CREATE OR REPLACE MATERIALIZED VIEW {base} WITH (time_column = 'ts', \
                 retention = '{seconds} seconds') AS SELECT ts, sum({value}) v FROM {table} GROUP BY ts"
            )
        };
        let insert = |ahead| {
            format!(
                "INSERT INTO {table} SELECT now() + interval '{ahead}', 1 \
                 FROM generate_series(1, {DRAFTED_ROWS})"
            )
        };
        for sql in [
            format!("CREATE TABLE {table} (ts timestamptz, v int)"),
            define("v"),
            format!("CREATE MATERIALIZED VIEW {top} AS SELECT sum(v) v FROM {base}"),
            insert("1 day"),
            insert("0 days"),
        ] {
            connection.statement(&sql).await?;
        }
        let total = async |connection: &Connection| {
            let rows = connection.rows_or_record::<1>(&format!("SELECT v FROM {top}")).await?;
            Ok::<_, Failure>(rows.concat().iter().sum())
        };
        let before = total(connection).await?;
        let live = format!("SET LOCAL read_held = on; SELECT count(*) FROM {base}");
        while connection.rows_or_record(&live).await? != [[1]] && self.shared.is_running() {
            sleep(SHORT_RETENTION / 4).await;
        }
        let (start_us, sql) = (connection.now_us(), define("2 * v"));
        let outcome = connection.statement(&sql).await;
        self.move_on().await;
        let connection = self.connect().await?;
        if self.shared.is_running() {
            let totals = [before, total(&connection).await?];
            connection.record(start_us, Action::ReplacedBeneath(outcome, totals));
        }
        connection.statement(&format!("DROP TABLE IF EXISTS {table} CASCADE")).await
    }
}

impl Connection {
    /// A view's sum, with the rows that a hold keeps.
    pub async fn total(&self, view: &str) -> Result<i64, Failure> {
        let sql = format!("SET LOCAL read_held = on; SELECT coalesce(sum(v), 0) FROM {view}");
        Ok(self.rows_or_record::<1>(&sql).await?.concat().iter().sum())
    }

    pub async fn resume(&self, kept: Kept) -> Result<(), Failure> {
        self.perform(&kept.resume_sql(), |result| Action::Resume(kept, result)).await
    }
}
