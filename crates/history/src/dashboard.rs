//! The client that prepares a statement for each of a few views, and runs them again and again.
//!
//! Other reads are unions with `current_epoch()`. These are a filter of one view, which is planned
//! another way, and they outlive the view's replacement.

use std::time::Duration;

use tokio::time::sleep;
use tokio_postgres::Statement;

use crate::connection::{Connection, within};
use crate::record::{Action, Failure, Reading, When};
use crate::schema::NULL;
use crate::shapes::{CHANGING, Shape, Source};
use crate::workload::Client;

const REFRESHES: usize = 10;

impl Client {
    pub(crate) async fn refresh_panels(&mut self) -> Result<(), Failure> {
        let (connection, random) = (self.connect().await?, &mut self.random);
        let sources = [
            Source::view(Shape::VIEWED[random.usize(..Shape::VIEWED.len())]),
            Source::view(match Shape::TIMED[random.usize(..Shape::TIMED.len())] {
                // A panel is an ordinary read, which sees no held rows.
                Shape::FadingHeld => Shape::Fading,
                shape => shape,
            }),
            Source::changing(CHANGING[random.usize(..CHANGING.len())]),
        ];
        let mut panels = Vec::new();
        for source in sources {
            let sql = format!(
                "SELECT a::bigint, b::bigint, c::bigint FROM {} WHERE a IS NULL OR a > $1::bigint",
                source.view.as_deref().expect("a panel shows a view")
            );
            let prepare = within(connection.timeout, connection.client.prepare(&sql));
            panels.push((source, connection.or_record(&sql, prepare).await?));
        }
        for _ in 0..REFRESHES {
            for (source, statement) in &panels {
                let start_us = connection.now_us();
                let (source, result) = match refresh(&connection, source, statement).await {
                    Ok((source, reading)) => (source, Ok(reading)),
                    Err(failure) => (source.clone(), Err(failure)),
                };
                connection
                    .record(start_us, Action::Read(When::Latest, vec![source], result.clone()));
                result?;
            }
            sleep(Duration::from_millis(random.u64(..200))).await;
        }
        Ok(())
    }
}

async fn refresh(
    connection: &Connection,
    source: &Source,
    statement: &Statement,
) -> Result<(Source, Reading), Failure> {
    let rows = within(connection.timeout, connection.client.query(statement, &[&NULL])).await?;
    let values = |row: &tokio_postgres::Row| {
        [0, 1, 2].map(|index: usize| row.get::<_, Option<i64>>(index).unwrap_or(NULL))
    };
    let (source, answer) = source.resolve(rows.iter().map(values).collect())?;
    match connection.integers("SHOW last_read_epoch").await?[..] {
        [[epoch]] => Ok((source, Reading { epoch, answers: vec![answer] })),
        ref rows => Err(Failure::Malformed(format!("last_read_epoch is {rows:?}"))),
    }
}
