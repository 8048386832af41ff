//! Another role's suspended views outstay their holds on a stream and on a view with a retention.

use crate::keeping::SHORT_RETENTION;
use crate::record::{Action, Failure, Lapse};
use crate::run::PATIENCE;
use crate::schema::DRAFTED_ROWS;
use crate::workload::Client;

impl Client {
    pub(crate) async fn outstay_holds(&mut self) -> Result<(), Failure> {
        let id = self.shared.next_id();
        let outcome = self.outstay(id).await;
        self.leave_nothing_suspended(id, outcome).await
    }

    async fn outstay(&mut self, id: u64) -> Result<(), Failure> {
        let connection = self.connect().await?;
        let [role, table, base, running, of_stream, of_view] =
            ["analyst", "source", "base", "running", "copy", "resting"]
                .map(|it| format!("history_{it}_{}_{id}", self.shared.run_name));
        let (start_us, seconds) = (connection.now_us(), SHORT_RETENTION.as_secs());
        let kept = format!("WITH (time_column = 'ts', retention = '{seconds} s')");
        let alter = |how: &str| {
            [&of_stream, &of_view].map(|view| format!("ALTER MATERIALIZED VIEW {view} {how}"))
        };
        let insert = |ahead| {
            format!(
                "INSERT INTO {table} SELECT now() + interval '{ahead}', 1 \
                 FROM generate_series(1, {DRAFTED_ROWS})"
            )
        };
        let definitions = [
            format!("CREATE ROLE {role}"),
            format!("CREATE TABLE {table} (ts timestamptz, v int) {kept}"),
            format!(
                "CREATE MATERIALIZED VIEW {base} {kept} AS SELECT ts, sum(v) v FROM {table} GROUP BY ts"
            ),
            format!("CREATE MATERIALIZED VIEW {running} AS SELECT sum(v) v FROM {base}"),
            format!("CREATE MATERIALIZED VIEW {of_stream} AS SELECT v FROM {table}"),
            format!("CREATE MATERIALIZED VIEW {of_view} AS SELECT v FROM {base}"),
        ];
        let rows = [insert("0 days"), "FLUSH".into()];
        let handover = alter(&format!("OWNER TO {role}"));
        for sql in [&definitions[..], &alter("SUSPEND"), &rows, &handover].concat() {
            connection.statement(&sql).await?;
        }

        // Only answered looks count, so that no fault uses up the patience.
        let (pause, mut looks) = (SHORT_RETENTION / 4, 0);
        let shown = loop {
            self.move_on().await;
            match async { self.connect().await?.total(&base).await }.await {
                _ if !self.shared.is_running() => return Ok(()),
                Ok(shown) if shown == 0 || pause * looks > PATIENCE => break shown,
                answer => looks += u32::from(answer.is_ok()),
            }
            tokio::time::sleep(pause).await;
        };
        let connection = self.connect().await?;
        for sql in alter("RESUME") {
            connection.statement(&sql).await?;
        }
        let reader = connection.integers::<1>(&format!("SELECT sum(v) FROM {of_view}")).await;
        connection.statement(&insert("1 day")).await?;
        let lapse = Lapse {
            shown,
            reader: reader.map(|rows| rows.concat()),
            whole: [connection.total(&running).await?, connection.total(&of_stream).await?],
        };
        connection.record(start_us, Action::Lapsed(lapse));
        connection.statement(&format!("DROP TABLE IF EXISTS {table} CASCADE")).await?;
        connection.statement(&format!("DROP ROLE IF EXISTS {role}")).await
    }
}
