//! `tidemark load`: saves each file's rows exactly once, however often it is interrupted.
//!
//! A file is read twice. The first pass has the server check every chunk, in a transaction that is
//! rolled back, so a wrong value saves nothing and the corrected file starts afresh. It also takes
//! the rows' fingerprint, which with the table identifies the load. The second pass saves each chunk
//! in one transaction with the load's record in the ledger, which so always says where to go on.
//! Rows with a primary key cannot count twice, and may have been changed since, so all are sent again.

use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::SinkExt;
use tokio::runtime::Runtime;
use xxhash_rust::xxh3::xxh3_128;

use super::explain;
use super::fingerprint::Fingerprint;
use super::ledger::{self, Ledger, Opening, Record};
use super::progress::Progress;
use super::session::{Server, Session};
use super::source::{self, Chunk, Findings, Options, Pass};
use super::table::Table;
use crate::process::{say, warn};

#[derive(clap::Args)]
pub struct Args {
    /// A table that exists
    table: String,
    /// Files of CSV, JSON Lines or Parquet. The first two may be compressed, as .gz
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    server: Server,
    /// Loads all the rows, even those that were loaded into this table before
    #[arg(long)]
    again: bool,
    #[command(flatten)]
    options: Options,
}

/// One file on its way into the table.
struct Load<'a> {
    runtime: &'a Runtime,
    session: &'a Session,
    table: &'a Table,
    ledger: &'a Ledger<'a>,
    path: &'a Path,
    options: &'a Options,
}

/// How a file stands to the earlier loads into its table.
enum Start {
    New,
    /// These rows, of which so many are saved.
    Known(i64),
    /// The file has grown, and so many of its first rows are saved.
    Grown(i64),
    /// The file has none of the rows that it had, or the table keeps only one row for each key.
    Changed,
    /// The file has some of the rows that it had, of which so many are saved.
    Edited(i64),
    /// The file is as it was, and so many of its rows are saved, but with other values.
    Reread(i64),
}

pub fn run(args: Args, runtime: &Runtime) -> anyhow::Result<()> {
    let session = &runtime.block_on(args.server.connect())?;
    let client = &session.client;
    let table = runtime.block_on(Table::find(client, &args.table))?;
    let zone = format!("SET TIME ZONE '{}'", args.options.time_zone.replace('\'', "''"));
    runtime.block_on(client.batch_execute(&zone)).map_err(explain)?;
    let ledger = Ledger { client, table: &table };
    runtime.block_on(ledger.create())?;
    for path in &args.files {
        let name = path.display().to_string();
        let (table, ledger, options) = (&table, &ledger, &args.options);
        let load = Load { runtime, session, table, ledger, path, options };
        let outcome = load.run(args.again).with_context(|| name.clone())?;
        say(format_args!("{name}: {outcome}"));
    }
    Ok(())
}

impl Load<'_> {
    fn run(self, again: bool) -> anyhow::Result<String> {
        let file = self.path.canonicalize()?.display().to_string();
        let earlier = self.runtime.block_on(self.ledger.find(None)).map_err(ledger::explain)?;
        let last = self.runtime.block_on(self.ledger.last_of(&file)).map_err(ledger::explain)?;
        // Opening a pipe would wait for its writer.
        ensure!(self.path.metadata()?.is_file(), "this is not a regular file");
        let mut print = Fingerprint::of(self.path, &earlier, last)?;
        let (chunks, replaced) = self.check(&mut print)?;
        if print.rows == 0 {
            return Ok("no rows".into());
        }
        let (digest, sample, rows_in_file) = (print.digest(), print.sample(), print.rows);
        let new = Record { digest, file, rows_saved: 0, rows_in_file, sample };
        let decide = |earlier| match again {
            true => (Some(Opening::default()), Start::New),
            false => self.compare(&print, &new, earlier),
        };
        let (start, table) =
            (self.runtime.block_on(self.ledger.start(&new, decide))?, &self.table.name);
        let (before, remark) = match start {
            Start::Edited(saved) => bail!(
                "it has been edited since {saved} of its rows were loaded into {table}, and some \
                 of them would be there twice. Nothing is loaded; delete them and say --again"
            ),
            Start::Reread(saved) => bail!(
                "{saved} of its rows were loaded into {table} with other flags or columns, and would \
                 be there twice. Nothing is loaded; delete them and say --again"
            ),
            Start::Known(saved) if saved == rows_in_file => {
                return Ok(format!(
                    "these {saved} rows are in {table} already, unless they have been deleted or \
                     have expired; --again adds them again"
                ));
            }
            Start::New => (0, ""),
            Start::Changed => (0, "; the file has changed, and the rows that it had before stay"),
            Start::Known(saved) => (saved, ""),
            Start::Grown(saved) => (saved, "; the file has grown"),
        };
        if let Some(rows) = print.large_sample().filter(|_| !self.table.is_keyed) {
            self.runtime.block_on(self.ledger.keep_last(&new, rows)).map_err(ledger::explain)?;
        }
        let loaded = self.save(&new.digest, before, &chunks);
        let (loaded, expired) =
            loaded.context("stopped; run it again, without --again, to go on")?;
        let mut outcome = format!("{} rows loaded into {table}", loaded - replaced - expired);
        if loaded < rows_in_file {
            outcome += &format!(", and {} by another run", rows_in_file - loaded);
        }
        if expired > 0 {
            outcome +=
                &format!("; {expired} more had already expired, and only its views have them");
        }
        if replaced > 0 {
            outcome += &format!("; {replaced} more were replaced by later rows with the same key");
        }
        Ok(outcome + remark)
    }

    /// How the load's record begins, if it needs a new one, and what kind of load it is.
    fn compare(
        &self,
        print: &Fingerprint,
        new: &Record,
        earlier: Vec<Record>,
    ) -> (Option<Opening>, Start) {
        let is_related = |record: &Record| {
            record.file == new.file || print.begins_with(record) || print.is_edition_of(record)
        };
        let saved = earlier.iter().find(|it| it.digest == new.digest).map(|it| it.rows_saved);
        let reread =
            earlier.iter().filter(|it| print.has_bytes_of(it)).map(|it| it.rows_saved).max();
        let earlier: Vec<_> = earlier.into_iter().filter(is_related).collect();
        match saved {
            Some(_) if self.table.is_keyed => return (None, Start::New),
            Some(saved) => return (None, Start::Known(saved)),
            None if let Some(saved @ 1..) = reread.filter(|_| !self.table.is_keyed) => {
                return (None, Start::Reread(saved));
            }
            None if earlier.is_empty() => return (Some(Opening::default()), Start::New),
            None if self.table.is_keyed => return (Some(Opening::default()), Start::Changed),
            None => {}
        }
        let (beginnings, others): (Vec<_>, Vec<_>) =
            earlier.into_iter().partition(|record| print.begins_with(record));
        let base = beginnings.into_iter().max_by_key(|record| record.rows_in_file);
        let overlaps = |record: &&Record| {
            // A shorter one that is no beginning was accepted before the base was.
            let is_later = base.as_ref().is_none_or(|base| record.rows_in_file > base.rows_in_file);
            record.rows_saved > 0 && is_later && print.shares_rows_with(record)
        };
        match (others.iter().filter(overlaps).map(|record| record.rows_saved).max(), base) {
            (Some(saved), _) => (None, Start::Edited(saved)),
            (None, None) => (Some(Opening::default()), Start::Changed),
            // The new load takes over whatever the old one has left.
            (None, Some(Record { digest, rows_saved, rows_in_file, .. })) => {
                let replaces = (rows_saved < rows_in_file).then_some(digest);
                (Some(Opening { rows_saved, replaces }), Start::Grown(rows_saved))
            }
        }
    }

    fn read(
        &self,
        pass: Pass,
        mut take: impl AsyncFnMut(Chunk) -> anyhow::Result<()>,
    ) -> anyhow::Result<Findings> {
        let doing = if pass == Pass::Checking { "checking" } else { "loading" };
        let progress = Progress::new(format!("{doing} {}", self.path.display()));
        let take = &mut |chunk| self.runtime.block_on(take(chunk));
        source::read(self.path, self.table, self.options, pass, &progress, take)
    }

    /// Returns the length and the hash of each chunk, and how many rows later ones replace.
    fn check(&self, print: &mut Fingerprint) -> anyhow::Result<(Vec<(usize, u128)>, i64)> {
        let mut chunks = Vec::new();
        let Findings { notes, replaced_rows } = self.read(Pass::Checking, async |chunk| {
            chunk.rows().for_each(|row| print.add(row));
            chunks.push((chunk.data.len(), xxh3_128(&chunk.data)));
            self.session.client.batch_execute("BEGIN").await.map_err(explain)?;
            if let Err(error) = self.copy(chunk.data.into()).await.map_err(explain) {
                return Err(self
                    .locate(&error.to_string(), &chunk.lines)
                    .map_or(error, anyhow::Error::msg));
            }
            self.session.client.batch_execute("ROLLBACK").await.map_err(explain)
        })?;
        for note in notes {
            warn(format_args!("{}: {note}", self.path.display()));
        }
        Ok((chunks, replaced_rows))
    }

    /// Saves the rows that were checked, from row `saved` on, and counts those that no other
    /// command saves first, and those of them that had expired. Rows that have been appended since
    /// are left for another time.
    fn save(
        &self,
        digest: &str,
        mut saved: i64,
        checked: &[(usize, u128)],
    ) -> anyhow::Result<(i64, i64)> {
        const CHANGED: &str = "the file has changed since it was checked";
        let (mut checked, mut start, mut loaded, mut expired) = (checked.iter(), 0, 0, 0);
        self.read(Pass::Loading, async |mut chunk| {
            let Some(&(bytes, hash)) = checked.next() else { return Ok(()) };
            chunk.data.truncate(bytes);
            ensure!(xxh3_128(&chunk.data) == hash, CHANGED);
            let lengths: Vec<_> = chunk.rows().map(<[u8]>::len).collect();
            let (data, end) = (Bytes::from(chunk.data), start + lengths.len() as i64);
            if self.table.is_keyed {
                self.copy(data).await.map_err(explain)?;
                loaded += end - start;
            } else if saved < end {
                let copy = async |from: i64| {
                    let skipped: usize = lengths[..(from - start) as usize].iter().sum();
                    self.copy(data.slice(skipped..)).await
                };
                saved = self.ledger.save(digest, (start, end), copy).await?;
                if saved < end {
                    loaded += end - saved;
                    expired += self.session.take_expired_rows();
                }
            }
            start = end;
            Ok(())
        })?;
        ensure!(checked.next().is_none(), CHANGED);
        Ok((loaded, expired))
    }

    async fn copy(&self, data: Bytes) -> Result<(), tokio_postgres::Error> {
        let sql = format!("COPY \"{}\" FROM STDIN", self.table.name.replace('"', "\"\""));
        // An earlier try may have been rolled back.
        self.session.take_expired_rows();
        let mut sink = pin!(self.session.client.copy_in(&sql).await?);
        // A message is limited in size, and a chunk may be twice its usual size.
        for piece in data.chunks(1 << 20) {
            sink.feed(data.slice_ref(piece)).await?;
        }
        sink.finish().await.map(drop)
    }

    /// Turns a message about a chunk's line into one about the file's.
    fn locate(&self, message: &str, lines: &[u64]) -> Option<String> {
        let rest = message.strip_prefix(&format!("COPY {}, line ", self.table.name))?;
        let (number, cause) = rest.split_once([',', ':'])?;
        let line = lines.get(number.parse::<usize>().ok()?.checked_sub(1)?)?;
        Some(format!("{} {line}:{cause}", self.options.unit_of(self.path)))
    }
}
