//! A keyed table with a retention gets each row twice, and is updated whole while its rows expire.
//!
//! Such an update conflicts until it stops the table's clock, which must then start again.

use tokio_postgres::SimpleQueryMessage;

use super::scripts::Script;
use super::{Actor, range};
use crate::keeping::SHORT_RETENTION;
use crate::record::Failure;

const ROUNDS: i64 = 3;
const ROWS: i64 = 200;
/// Far less than an epoch, so that some row expires in each.
const ROW_GAP_US: i64 = 10_000;

pub fn script() -> Script {
    let seconds = SHORT_RETENTION.as_secs();
    Script {
        definitions: vec![
            format!(
                "CREATE TABLE t (k int, ts timestamptz, a int, PRIMARY KEY (k, ts)) \
                 WITH (time_column = 'ts', retention = '{seconds} s')"
            ),
            "CREATE MATERIALIZED VIEW v AS SELECT k, sum(a) a FROM t GROUP BY k".into(),
            "CREATE MATERIALIZED VIEW w AS SELECT ts, a FROM t".into(),
        ],
        count: "SELECT coalesce(sum(a), 0) FROM v UNION ALL SELECT coalesce(sum(a), 0) FROM w"
            .into(),
        ..Script::default()
    }
}

impl Actor<'_> {
    pub(super) async fn resend_and_update(&mut self) -> Result<(), Failure> {
        let mut last = None;
        for round in 1..=ROUNDS {
            let clock = "SELECT (extract(epoch FROM max(trusted_at)) * 1000000)::bigint \
                         FROM system.epochs";
            let now_us = self.connect().await?.rows_or_record::<1>(clock).await?.concat();
            let first_us =
                now_us.iter().sum::<i64>() - self.random.i64(0..SHORT_RETENTION.as_micros() as i64);
            let insert = format!(
                "INSERT INTO t SELECT {round}, to_timestamp(({first_us} + n * {ROW_GAP_US}) / 1e6), 1 \
                 FROM generate_series(1, {ROWS}) n"
            );
            let is_saved = self.change(&insert, ROWS).await?;
            if self.change(&insert, if is_saved { 0 } else { ROWS }).await? || is_saved {
                last = Some(insert);
            }
            self.change("UPDATE t SET a = a + 1", round * ROWS).await?;
        }
        self.await_zero("SET LOCAL read_held = on; SELECT count(*) FROM t").await?;
        match last {
            Some(insert) => self.change(&insert, 0).await.map(drop),
            None => Ok(()),
        }
    }

    /// Sends a write that adds one for each of its rows, up to `most`, and says whether it is saved.
    /// Fails if that is in doubt.
    async fn change(&mut self, sql: &str, most: i64) -> Result<bool, Failure> {
        self.scenario.pause().await?;
        let connection = self.connect().await?;
        let start_us = connection.now_us();
        let send = async {
            match connection.send(sql).await {
                Err(Failure::Error(code, why)) if code == "23514" => Err(Failure::Abandoned(why)),
                answer => match answer?.pop() {
                    Some(SimpleQueryMessage::CommandComplete(rows)) => Ok(most.min(rows as i64)),
                    _ => Err(Failure::Malformed("a write has no tag".into())),
                },
            }
        };
        let outcome = connection.or_record(sql, send).await;
        self.note_added(start_us, range(&outcome, most));
        match outcome {
            Err(failure) if failure.is_in_doubt() => Err(failure),
            outcome => Ok(outcome.is_ok()),
        }
    }
}
