//! One attempt at a write, in each of the ways in which a client can send it.

use std::io::Write as _;
use std::pin::pin;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures::SinkExt;
use tokio_postgres::SimpleQueryMessage;

use crate::connection::{Connection, within};
use crate::readings::{self, READINGS, Reading};
use crate::record::{Action, Failure, Saved};
use crate::schema::{Change, NULL, Row, STREAMS, Write, counter_table};

/// A stream's rows go by COPY if there are more than this.
const MOST_INSERTED_ROWS: u32 = 20;
const COPY_MESSAGE_BYTES: usize = 64 << 10;
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
/// Binary times count from 2000-01-01.
const POSTGRES_EPOCH_S: i64 = 946_684_800;
/// How long the server gets to take in a COPY that is then cut off.
const CUT_DELAY: Duration = Duration::from_millis(20);
const IN_DOUBT: &str = "40003";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Style {
    /// Without BEGIN wherever that is still one transaction.
    Plain,
    Commit,
    /// Each statement is first run and rolled back to a savepoint, sometimes after an error.
    Savepoints,
    /// In REPEATABLE READ, this long after its first read. An increment writes what it read, plus
    /// one, by an UPDATE or an upsert.
    Repeatable(Duration),
    Rollback,
    /// The connection is cut before COMMIT, or in the middle of a lone COPY.
    Disconnect,
    /// The connection is cut this long after the write is sent, so its outcome is often unknown.
    Impatient(Duration),
    /// Plain, under a `statement_timeout` of so many milliseconds, which often gives `40003`.
    /// The connection is not to be used again.
    Hurried(u32),
}

enum Step {
    Sql(String),
    Copy(usize),
    Readings { rows: u32, at_s: i64 },
}

/// The statement that names a write's transaction, if it has a name.
fn naming(write: &Write) -> String {
    write.name.as_ref().map_or(String::new(), |name| format!("SET LOCAL write_id = '{name}'; "))
}

fn steps(write: &Write) -> Vec<Step> {
    let step = |stream: usize| match write.rows[stream] {
        0 => None,
        1..=MOST_INSERTED_ROWS => Some(Step::Sql(write.insert_sql(stream))),
        _ => Some(Step::Copy(stream)),
    };
    let change = match write.change {
        Some(Change::Meter { rows, at_s }) => Some(Step::Readings { rows, at_s }),
        _ => write.change_sql().map(Step::Sql),
    };
    (0..STREAMS.len()).filter_map(step).chain(change).collect()
}

fn encode(data: &mut Vec<u8>, id: u64, row @ [n, k, v]: Row, is_binary: bool) {
    if !is_binary {
        return writeln!(data, "{id},{n},{k},{v}").expect("a vector takes any text");
    }
    data.put_i16(4);
    data.put_i32(8);
    data.put_u64(id);
    for value in row {
        data.put_i32(4);
        data.put_i32(value as i32);
    }
}

/// Silence proves nothing about a commit, but before one it means that nothing is saved.
pub fn before_commit(failure: Failure) -> Failure {
    match failure {
        Failure::NoAnswer(why) => Failure::Abandoned(why),
        other => other,
    }
}

impl Connection {
    /// Makes and records one attempt. After a failure the connection is not to be used again.
    pub async fn write(&self, write: &Write, style: Style) -> Result<(), Failure> {
        let start_us = self.now_us();
        let attempt = self.attempt(write, style);
        let result = match style {
            Style::Impatient(wait) => tokio::time::timeout(wait, attempt)
                .await
                .unwrap_or_else(|_| Err(Failure::NoAnswer("the client left".into()))),
            Style::Hurried(ms) => self.hurried(ms, attempt).await,
            _ => attempt.await,
        };
        let result = match result {
            Ok(count) => Ok(self.receipt(write, count).await),
            Err(failure) => Err(failure),
        };
        let outcome = result.as_ref().map(drop).map_err(Failure::clone);
        self.record(start_us, Action::Write(write.clone(), result));
        outcome
    }

    /// Runs a request under a `statement_timeout`. The errors that it causes are the client's doing.
    pub async fn hurried<T>(
        &self,
        ms: u32,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        self.send(&format!("SET statement_timeout = {ms}")).await.map_err(before_commit)?;
        request.await.map_err(|failure| match failure {
            Failure::Error(code, _) if code == "57014" => Failure::Abandoned(code),
            Failure::Error(code, _) if code == IN_DOUBT => Failure::NoAnswer(code),
            other => other,
        })
    }

    pub async fn attempt(&self, write: &Write, style: Style) -> Result<u64, Failure> {
        if let Style::Repeatable(_) = style {
            // The transaction's epoch must have the rows that a correction names.
            self.flush().await.map_err(|why| Failure::Abandoned(format!("{why:?}")))?;
        }
        let steps = steps(write);
        let texts = steps.iter().map(|step| match step {
            Step::Sql(sql) => Some(sql.as_str()),
            Step::Copy(_) | Step::Readings { .. } => None,
        });
        match (style, &steps[..], texts.collect::<Option<Vec<_>>>()) {
            (Style::Plain | Style::Impatient(_) | Style::Hurried(_), _, Some(texts)) => {
                self.count(&(naming(write) + &texts.join("; "))).await
            }
            (
                Style::Plain | Style::Impatient(_) | Style::Hurried(_) | Style::Disconnect,
                &[Step::Copy(stream)],
                _,
            ) => {
                // This driver sends a COPY by itself, so a name needs a block.
                let is_named = write.name.is_some();
                if is_named {
                    self.send(&format!("BEGIN; {}", naming(write))).await.map_err(before_commit)?;
                }
                match self.copy(write, stream, style == Style::Disconnect).await {
                    Ok(count) if is_named => self.end_block(style).await.map(|()| count),
                    Err(failure) if is_named => Err(before_commit(failure)),
                    outcome => outcome,
                }
            }
            (Style::Repeatable(wait), ..) => {
                let count =
                    self.read_then_write(write, &steps, wait).await.map_err(before_commit)?;
                self.end_block(style).await.map(|()| count)
            }
            _ => self.transaction(write, &steps, style).await,
        }
    }

    async fn transaction(
        &self,
        write: &Write,
        steps: &[Step],
        style: Style,
    ) -> Result<u64, Failure> {
        self.send(&format!("BEGIN; {}", naming(write))).await.map_err(before_commit)?;
        let mut count = 0;
        for step in steps {
            if style == Style::Savepoints {
                self.undo(write, step).await.map_err(before_commit)?;
            }
            count = self.step(write, step).await.map_err(before_commit)?;
        }
        if let (Style::Savepoints, [first, ..], None) = (style, steps, write.change) {
            self.undo(write, first).await.map_err(before_commit)?;
        }
        self.end_block(style).await.map(|()| count)
    }

    async fn read_then_write(
        &self,
        write: &Write,
        steps: &[Step],
        wait: Duration,
    ) -> Result<u64, Failure> {
        let counter = match write.change {
            Some(Change::Increment { counter }) => Some(counter),
            _ => None,
        };
        let (table, id) = (counter_table(counter.unwrap_or(0)), counter.unwrap_or(0));
        self.send(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {}", naming(write))).await?;
        let values = self.integers(&format!("SELECT n FROM {table} WHERE id = {id}")).await?;
        let [[value]] = values[..] else {
            return Err(Failure::Malformed(format!("counter {id} is {values:?}")));
        };
        tokio::time::sleep(wait).await;
        if counter.is_some() {
            let sql = match id % 2 == 0 && write.id.is_multiple_of(2) {
                true => format!("INSERT INTO {table} VALUES ({id}, {value} + 1)"),
                false => format!("UPDATE {table} SET n = {value} + 1 WHERE id = {id}"),
            };
            return self.count(&sql).await;
        }
        let mut count = 0;
        for step in steps {
            count = self.step(write, step).await?;
        }
        Ok(count)
    }

    async fn step(&self, write: &Write, step: &Step) -> Result<u64, Failure> {
        match step {
            Step::Sql(sql) => self.count(sql).await,
            Step::Copy(stream) => self.copy(write, *stream, false).await,
            Step::Readings { rows, at_s } => {
                self.copy_readings(readings::rows_of(write.id, *rows, *at_s)).await
            }
        }
    }

    /// Takes a step and takes it back. If too little or too much is undone, the write is not whole.
    async fn undo(&self, write: &Write, step: &Step) -> Result<(), Failure> {
        self.send("SAVEPOINT step").await?;
        self.step(write, step).await?;
        if write.id.is_multiple_of(2) {
            match self.send("SELECT 1 / 0").await {
                Err(Failure::Error(code, _)) if code == "22012" => {}
                other => other.and(Err(Failure::Malformed("1 / 0 has a value".into())))?,
            }
        }
        self.send("ROLLBACK TO SAVEPOINT step").await.map(drop)
    }

    pub async fn end_block(&self, style: Style) -> Result<(), Failure> {
        match style {
            Style::Rollback => {
                self.send("ROLLBACK").await.map_err(before_commit)?;
                Err(Failure::Abandoned("rolled back".into()))
            }
            Style::Disconnect => Err(Failure::Abandoned("disconnected".into())),
            _ => self.send("COMMIT").await.map(drop),
        }
    }

    async fn count(&self, sql: &str) -> Result<u64, Failure> {
        match self.send(sql).await?.last() {
            Some(SimpleQueryMessage::CommandComplete(count)) => Ok(*count),
            _ => Err(Failure::Malformed("no command tag".into())),
        }
    }

    async fn copy(&self, write: &Write, stream: usize, is_cut: bool) -> Result<u64, Failure> {
        let copy = async {
            let is_binary = write.id.is_multiple_of(2);
            let format = if is_binary { "binary" } else { "csv" };
            let sql = format!("COPY {} FROM STDIN (FORMAT {format})", STREAMS[stream]);
            let mut sink = pin!(self.client.copy_in::<_, Bytes>(&sql).await?);
            let mut data = if is_binary { BINARY_HEADER.to_vec() } else { Vec::new() };
            for row in write.rows_of(stream) {
                encode(&mut data, write.id, row, is_binary);
                if data.len() >= COPY_MESSAGE_BYTES {
                    sink.send(std::mem::take(&mut data).into()).await?;
                }
            }
            if is_binary {
                data.put_i16(-1);
            }
            sink.send(data.into()).await?;
            if is_cut {
                tokio::time::sleep(CUT_DELAY).await;
                self.cut();
                return Ok(None);
            }
            sink.finish().await.map(Some)
        };
        within(self.timeout, copy).await?.ok_or_else(|| Failure::Abandoned("disconnected".into()))
    }

    async fn copy_readings(&self, rows: impl Iterator<Item = Reading>) -> Result<u64, Failure> {
        let mut data = BINARY_HEADER.to_vec();
        for Reading { at_s, write, ordinal, key, value } in rows {
            data.put_i16(5);
            data.put_i32(8);
            data.put_i64(write);
            for value in [ordinal, key, value] {
                if value == NULL {
                    data.put_i32(-1);
                } else {
                    data.put_i32(4);
                    data.put_i32(value as i32);
                }
            }
            data.put_i32(8);
            data.put_i64((readings::ORIGIN_S + at_s - POSTGRES_EPOCH_S) * 1_000_000);
        }
        data.put_i16(-1);
        let copy = async {
            let sql = format!("COPY {READINGS} FROM STDIN (FORMAT binary)");
            let mut sink = pin!(self.client.copy_in::<_, Bytes>(&sql).await?);
            sink.send(data.into()).await?;
            sink.finish().await
        };
        within(self.timeout, copy).await
    }

    /// What the connection says about the write that it has just saved.
    pub async fn receipt(&self, write: &Write, count: u64) -> Saved {
        let sql = match write.name {
            Some(_) => "SHOW last_write; SHOW last_write_was_repeat",
            None => "SHOW last_write",
        };
        let messages = self.send(sql).await.unwrap_or_default();
        let mut values = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        });
        let place = values.next().and_then(|text| {
            let (region, position) = text.split_once('/')?;
            Some((region.parse().ok()?, position.parse().ok()?))
        });
        Saved { count, place, is_repeat: values.next().map(|text| text == "on") }
    }
}
