//! `tidemark load`: saves each file's rows exactly once, however often it is interrupted.
//!
//! A file is read twice. The first pass has the server check every chunk, in a transaction that is
//! rolled back, so a wrong value saves nothing and the corrected file starts afresh. It also takes
//! the digest of the rows, which with the table identifies the load. The second pass saves each
//! chunk in one transaction with the load's row in `tidemark_loads`, so that row always says where
//! to go on. Chunks are named writes too, as one may still be in flight from an interrupted run.

use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use futures::SinkExt;
use tokio::runtime::Runtime;
use tokio_postgres::Client;
use tokio_postgres::types::{ToSql, Type};
use xxhash_rust::xxh3::Xxh3;

use super::progress::Progress;
use super::source::{self, Chunk, Format, Options};
use super::table::Table;
use super::{Server, explain};
use crate::process::{say, warn};

const CREATE_LOADS: &str = "CREATE TABLE IF NOT EXISTS tidemark_loads (id text PRIMARY KEY, \
    producer text NOT NULL, table_name text NOT NULL, file text NOT NULL, \
    rows_saved bigint NOT NULL, rows_in_file bigint NOT NULL)";

#[derive(clap::Args)]
pub struct Args {
    /// A table that exists
    table: String,
    /// Files of CSV, JSON Lines or Parquet
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    server: Server,
    /// Loads the rows even if they were loaded into this table before
    #[arg(long)]
    again: bool,
    /// The zone of times that name none, such as Europe/Oslo
    #[arg(long, value_name = "ZONE", default_value = "UTC")]
    time_zone: String,
    #[command(flatten)]
    options: Options,
}

/// One file on its way into the table.
struct Load<'a> {
    runtime: &'a Runtime,
    client: &'a Client,
    table: &'a Table,
    path: &'a Path,
    options: &'a Options,
}

/// A row of `tidemark_loads`.
struct Record {
    id: String,
    producer: String,
    rows_saved: i64,
    rows_in_file: i64,
}

pub fn run(args: Args, runtime: &Runtime) -> anyhow::Result<()> {
    let client = runtime.block_on(args.server.connect())?;
    let table = runtime.block_on(Table::find(&client, &args.table))?;
    let zone = format!("SET TIME ZONE '{}'", args.time_zone.replace('\'', "''"));
    runtime.block_on(client.batch_execute(&zone)).map_err(explain)?;
    for path in &args.files {
        let name = path.display().to_string();
        let load = Load { runtime, client: &client, table: &table, path, options: &args.options };
        let outcome = load.run(args.again).with_context(|| name.clone())?;
        say(format_args!("{name}: {outcome}"));
    }
    Ok(())
}

impl Load<'_> {
    fn run(self, again: bool) -> anyhow::Result<String> {
        let digests = self.check()?;
        let Some(&(rows, digest)) = digests.last() else { return Ok("no rows".into()) };
        let id = format!("{}/{digest:032x}", self.table.id);
        let record = self.runtime.block_on(self.begin(id, rows, again))?;
        let (earlier, table) = (record.rows_saved, &self.table.name);
        if earlier == rows {
            return Ok(format!(
                "these {rows} rows are in {table} already; --again adds them again"
            ));
        }
        self.save(record, &digests).context("stopped; run it again, without --again, to go on")?;
        Ok(match earlier {
            0 => format!("{rows} rows loaded into {table}"),
            _ => format!("{} rows loaded into {table}, after {earlier} earlier", rows - earlier),
        })
    }

    /// Hands over each chunk, with the number and the digest of the rows up to its end.
    fn read(
        &self,
        doing: &'static str,
        mut take: impl AsyncFnMut(Chunk, (i64, u128)) -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<String>> {
        let progress = Progress::new(format!("{doing} {}", self.path.display()));
        let (mut rows, mut digest) = (0, Xxh3::new());
        source::read(self.path, self.table, self.options, &progress, &mut |chunk| {
            rows += chunk.lines.len() as i64;
            digest.update(&chunk.data);
            self.runtime.block_on(take(chunk, (rows, digest.digest128())))
        })
    }

    fn check(&self) -> anyhow::Result<Vec<(i64, u128)>> {
        let mut digests = Vec::new();
        let note = self.read("checking", async |chunk, digest| {
            digests.push(digest);
            self.execute("BEGIN").await?;
            self.copy(chunk).await?;
            self.execute("ROLLBACK").await
        })?;
        if let Some(note) = note {
            warn(format_args!("{}: {note}", self.path.display()));
        }
        Ok(digests)
    }

    /// The load's record, which is saved before any of its rows.
    async fn begin(&self, id: String, rows_in_file: i64, again: bool) -> anyhow::Result<Record> {
        self.execute(CREATE_LOADS).await?;
        let sql = "SELECT producer, rows_saved FROM tidemark_loads WHERE id = $1";
        let found = self.client.query_typed(sql, &[(&id, Type::TEXT)]).await.map_err(explain)?;
        if let Some(row) = found.first().filter(|_| !again) {
            let (producer, rows_saved) = (row.try_get(0)?, row.try_get(1)?);
            return Ok(Record { id, producer, rows_saved, rows_in_file });
        }
        let random = getrandom::u64().map_err(|error| anyhow!("no random numbers: {error}"))?;
        let record =
            Record { id, producer: format!("load-{random:x}"), rows_saved: 0, rows_in_file };
        self.write_record(&record).await?;
        Ok(record)
    }

    fn save(&self, mut record: Record, digests: &[(i64, u128)]) -> anyhow::Result<()> {
        const CHANGED: &str = "the file has changed since it was checked";
        let mut checked = digests.iter().enumerate();
        self.read("loading", async |chunk, digest @ (rows, _)| {
            let (number, _) = checked.next().filter(|(_, own)| **own == digest).context(CHANGED)?;
            if rows <= record.rows_saved {
                return Ok(());
            }
            record.rows_saved = rows;
            self.execute(&format!("BEGIN; SET write_id = '{}:{number}'", record.producer)).await?;
            self.copy(chunk).await?;
            self.write_record(&record).await?;
            self.execute("COMMIT").await
        })?;
        ensure!(checked.next().is_none(), CHANGED);
        Ok(())
    }

    async fn execute(&self, sql: &str) -> anyhow::Result<()> {
        self.client.batch_execute(sql).await.map_err(explain)
    }

    async fn write_record(&self, record: &Record) -> anyhow::Result<()> {
        let file = self.path.display().to_string();
        let values: [(&(dyn ToSql + Sync), _); _] = [
            (&record.id, Type::TEXT),
            (&record.producer, Type::TEXT),
            (&self.table.name, Type::TEXT),
            (&file, Type::TEXT),
            (&record.rows_saved, Type::INT8),
            (&record.rows_in_file, Type::INT8),
        ];
        let sql = "INSERT INTO tidemark_loads VALUES ($1, $2, $3, $4, $5, $6)";
        self.client.query_typed(sql, &values).await.map(drop).map_err(explain)
    }

    async fn copy(&self, Chunk { data, lines }: Chunk) -> anyhow::Result<()> {
        let sql = format!("COPY \"{}\" FROM STDIN", self.table.name.replace('"', "\"\""));
        let copied = async {
            let mut sink = pin!(self.client.copy_in(&sql).await?);
            let data = Bytes::from(data);
            // A message is limited in size, and a chunk may be twice its usual size.
            for piece in data.chunks(1 << 20) {
                sink.feed(data.slice_ref(piece)).await?;
            }
            sink.finish().await
        };
        let Err(error) = copied.await.map_err(explain) else { return Ok(()) };
        Err(self.locate(&error.to_string(), &lines).map_or(error, anyhow::Error::msg))
    }

    /// Turns a message about a chunk's line into one about the file's.
    fn locate(&self, message: &str, lines: &[u64]) -> Option<String> {
        let rest = message.strip_prefix(&format!("COPY {}, line ", self.table.name))?;
        let (number, cause) = rest.split_once([',', ':'])?;
        let line = lines.get(number.parse::<usize>().ok()?.checked_sub(1)?)?;
        let is_parquet = self.options.format_of(self.path) == Format::Parquet;
        Some(format!("{} {line}:{cause}", if is_parquet { "row" } else { "line" }))
    }
}
