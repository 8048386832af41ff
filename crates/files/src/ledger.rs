//! The table `tidemark_loads`, which says how many of each file's rows are saved.
//!
//! Every change to it is in a transaction with an UPDATE or DELETE. Of two that race, the cluster
//! rejects one whole, so any number of commands can work on one load, however long they stall.
//!
//! A load also has a large sample of its values. That is a row of its own, under another
//! `table_id`, so that it is read only when needed. So is the row that its last line has replaced.
//!
//! Each start of a load deletes a *ticket*, and a command with more files puts it back with a token. If
//! it finds that there, it knows that its index has every record.
//!
//! No statement is prepared outside a transaction, where a pooler could run it on another connection.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, ensure};
use tidemark_catalog::access::REPLACED;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Error, Row};

use super::index::Index;
use super::table::Table;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS public.tidemark_loads (table_id text, digest text, \
    table_name text, file text, rows_saved bigint, rows_in_file bigint, sample text, \
    PRIMARY KEY (table_id, digest))";
const DELETE: &str = "DELETE FROM public.tidemark_loads WHERE table_id = $1 AND digest = $2";
const DIGESTS_AT_ONCE: usize = 500;
const MAX_TRIES: u32 = 50;
const PAUSE: Duration = Duration::from_millis(10);

type Parameter<'a> = (&'a (dyn ToSql + Sync), Type);

/// One version of a file, on its way into one table.
#[derive(Clone)]
pub struct Record {
    pub digest: String,
    pub file: String,
    pub rows_saved: i64,
    pub rows_in_file: i64,
    /// Words: hashes of rows, and others that each begin with a mark of their own.
    pub sample: String,
}

/// Before the digest of the load that has taken over, and counts this one's rows from then on.
const SUCCESSOR: char = '>';
/// Says that another edition from the same path has since been loaded with `--again`.
const RETIRED: &str = "!";
/// Says that the table was empty at that time.
const DELETED: &str = "!!";
/// Before each word about another file that was found to have the same rows.
const COPY: char = '&';

impl Record {
    /// The sample's words that have this mark, without it.
    pub fn words(&self, mark: char) -> impl Iterator<Item = &str> {
        self.sample.split(' ').filter_map(move |word| word.strip_prefix(mark))
    }

    pub fn successor(&self) -> Option<&str> {
        self.words(SUCCESSOR).next()
    }

    pub fn is_continued_by(&self, other: &Self) -> bool {
        self.successor() == Some(&other.digest) && other.rows_in_file > self.rows_in_file
    }

    pub fn continued_by(self, longer: &Self) -> Self {
        Self { sample: format!("{SUCCESSOR}{} {}", longer.digest, self.sample), ..self }
    }

    pub fn words_of_copies(&self) -> impl Iterator<Item = &str> {
        self.words(COPY)
    }

    pub fn with_words_of_copy(self, words: impl IntoIterator<Item = String>) -> Self {
        let words: String = words.into_iter().map(|word| format!("{COPY}{word} ")).collect();
        Self { sample: words + &self.sample, ..self }
    }

    pub fn is_retired(&self) -> bool {
        self.sample.split(' ').any(|word| word == RETIRED)
    }

    pub fn is_deleted(&self) -> bool {
        self.sample.split(' ').any(|word| word == DELETED)
    }

    pub fn retired(self, is_deleted: bool) -> Self {
        let marks = if is_deleted { &[RETIRED, DELETED][..] } else { &[RETIRED] };
        Self { sample: format!("{} {}", marks.join(" "), self.sample), ..self }
    }
}

/// How a load's record begins.
#[derive(Default)]
pub struct Opening {
    pub rows_saved: i64,
    /// The load goes by another's record, and gets none.
    pub is_copy: bool,
    /// What it keeps of other files that had its first rows.
    pub words_of_copies: Vec<String>,
    /// Other records, as they are from now on.
    pub changed: Vec<Record>,
    /// The digests of loads that must save no more, and that have no rows or leave them to this one.
    pub dropped: Vec<String>,
}

pub struct Ledger<'a> {
    pub client: &'a Client,
    pub table: &'a Table,
    pub seen: &'a Seen,
}

/// What one command knows of a table's loads.
#[derive(Default)]
pub struct Seen {
    pub index: RefCell<Index>,
    pub has_more_files: Cell<bool>,
    /// The token that it has last left in the ticket.
    token: RefCell<Option<String>>,
}

/// The digests of the loads that a file is compared with.
pub type Wanted = RefCell<BTreeSet<String>>;

/// The same as [`super::explain`], but says how to get the right to the ledger.
pub fn explain(error: Error) -> anyhow::Error {
    let is_denied = error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE);
    match super::explain(error) {
        error if is_denied && error.to_string().ends_with("tidemark_loads") => anyhow::anyhow!(
            "{error}, which keeps the progress of loads; \
             this role needs GRANT SELECT, INSERT, UPDATE, DELETE ON tidemark_loads"
        ),
        error => error,
    }
}

impl Ledger<'_> {
    pub async fn create(&self) -> anyhow::Result<()> {
        let is_there = "SELECT 1 WHERE to_regclass('public.tidemark_loads') IS NOT NULL";
        // Even IF NOT EXISTS needs the right to create.
        if self.client.query_typed(is_there, &[]).await.map_err(explain)?.is_empty() {
            self.client.batch_execute(CREATE).await.map_err(explain).context(
                "cannot create tidemark_loads, which keeps the progress of loads; \
                 any load by an administrator does, even of an empty file",
            )?;
        }
        Ok(())
    }

    /// Reads all loads into the index, and gives the digests of those that have come or changed.
    pub async fn refresh(&self) -> Result<Vec<String>, Error> {
        let all = self.records("digest <> ''", &[(&self.table.id, Type::TEXT)]).await?;
        let mut index = self.seen.index.borrow_mut();
        Ok(all.into_iter().filter(|it| index.add(it)).map(|it| it.digest).collect())
    }

    /// These loads, and those that have taken them over.
    pub async fn find(&self, wanted: &Wanted) -> Result<Vec<Record>, Error> {
        let (mut lacking, mut found) =
            (Vec::from_iter(wanted.borrow().iter().cloned()), Vec::new());
        while !lacking.is_empty() {
            let some = lacking.split_off(lacking.len().saturating_sub(DIGESTS_AT_ONCE));
            let values: [Parameter; _] = [(&self.table.id, Type::TEXT), (&some, Type::TEXT_ARRAY)];
            for record in self.records("digest = ANY($2)", &values).await? {
                let next = record.successor().map(String::from);
                lacking.extend(next.filter(|it| wanted.borrow_mut().insert(it.clone())));
                found.push(record);
            }
        }
        found.sort_by(|one, other| one.digest.cmp(&other.digest));
        Ok(found)
    }

    /// The large sample of a load's values, if it has one.
    pub async fn values_of(&self, load: &Record) -> Result<Option<String>, Error> {
        self.sample_under(&self.values_id(), &load.digest).await
    }

    /// The sealed row that a load's last line has replaced. It is empty if the key was new.
    pub async fn replaced_by(&self, digest: &str) -> Result<Option<String>, Error> {
        self.sample_under(&self.replaced_id(), digest).await
    }

    /// Notes that row, in the client's transaction.
    pub async fn keep_replaced(&self, digest: &str, sample: String) -> Result<u64, Error> {
        let (digest, file) = (digest.into(), String::new());
        let record = Record { digest, file, rows_saved: 0, rows_in_file: 0, sample };
        self.insert(&self.replaced_id(), &record).await
    }

    /// Forgets it, in the client's transaction.
    pub async fn forget_replaced(&self, digest: &str) -> Result<u64, Error> {
        self.client.execute(DELETE, &[&self.replaced_id(), &digest]).await
    }

    async fn sample_under(&self, id: &str, digest: &str) -> Result<Option<String>, Error> {
        Ok(self.record(id, digest).await?.map(|it| it.sample))
    }

    async fn record(&self, id: &str, digest: &str) -> Result<Option<Record>, Error> {
        Ok(self.records("digest = $2", &[(&id, Type::TEXT), (&digest, Type::TEXT)]).await?.pop())
    }

    pub async fn forget_values(&self, load: &Record) -> anyhow::Result<()> {
        self.until_committed(async || {
            self.client.batch_execute("BEGIN").await?;
            self.client.execute(DELETE, &[&self.values_id(), &load.digest]).await?;
            Ok(Some(()))
        })
        .await
    }

    /// Notes that a load into a keyed table has sent all its rows.
    pub async fn complete(&self, digest: &str) -> anyhow::Result<()> {
        let sql = "UPDATE public.tidemark_loads SET rows_saved = rows_in_file \
            WHERE table_id = $1 AND digest = $2 AND rows_saved < rows_in_file";
        self.until_committed(async || {
            self.client.batch_execute("BEGIN").await?;
            self.client.execute(sql, &[&self.table.id, &digest]).await?;
            Ok(Some(()))
        })
        .await
    }

    fn values_id(&self) -> String {
        format!("{} values", self.table.id)
    }

    fn replaced_id(&self) -> String {
        format!("{}{REPLACED}", self.table.id)
    }

    /// The first parameter is the `table_id`.
    async fn records(
        &self,
        condition: &str,
        values: &[Parameter<'_>],
    ) -> Result<Vec<Record>, Error> {
        let sql = format!(
            "SELECT digest, file, rows_saved, rows_in_file, sample FROM public.tidemark_loads \
             WHERE table_id = $1 AND {condition}"
        );
        let record = |row: &Row| {
            Ok(Record {
                digest: row.try_get(0)?,
                file: row.try_get(1)?,
                rows_saved: row.try_get(2)?,
                rows_in_file: row.try_get(3)?,
                sample: row.try_get(4)?,
            })
        };
        self.client.query_typed(&sql, values).await?.iter().map(record).collect()
    }

    /// Shows `decide` the wanted records and any that are news, and writes the new one, with its large sample, if it says so.
    /// No other load starts in between. What `correct` does to the table commits with it.
    ///
    /// A row that does not exist cannot be guarded, so each start makes sure of the ticket, and deletes it.
    pub async fn start<T>(
        &self,
        (new, large_sample): (&Record, Option<String>),
        wanted: &Wanted,
        decide: impl Fn(Vec<Record>) -> (Option<Opening>, T),
        correct: impl AsyncFn(&T) -> anyhow::Result<()>,
    ) -> anyhow::Result<T> {
        let ticket = "INSERT INTO public.tidemark_loads (table_id, digest) VALUES ($1, '')";
        self.until_committed(async || {
            let own = self.seen.token.take();
            if own.is_none() {
                self.client.execute_typed(ticket, &[(&self.table.id, Type::TEXT)]).await?;
            }
            self.client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
            if own.is_none() || self.token().await? != own {
                let news = self.refresh().await?;
                wanted.borrow_mut().extend(news);
            }
            let (opening, outcome) = decide(self.find(wanted).await?);
            // It may read this table, which a transaction cannot once it has written it.
            if opening.is_some() {
                correct(&outcome).await?;
            }
            if self.client.execute(DELETE, &[&self.table.id, &""]).await? == 0 {
                return Ok(None);
            }
            let Some(Opening { rows_saved, is_copy, words_of_copies, mut changed, dropped }) =
                opening
            else {
                return self.leave_token().await.map(|()| Some(outcome));
            };
            let own = Record { rows_saved, ..new.clone() }.with_words_of_copy(words_of_copies);
            changed.extend((!is_copy).then_some(own));
            // The DELETE also guards against a command that is saving rows of those loads.
            for digest in changed.iter().map(|it| &it.digest).chain(&dropped) {
                self.client.execute(DELETE, &[&self.table.id, digest]).await?;
            }
            for record in &changed {
                self.insert(&self.table.id, record).await?;
                self.seen.index.borrow_mut().add(record);
                // If a rival commits the same record first, the next try does not find that to be news.
                wanted.borrow_mut().insert(record.digest.clone());
            }
            if let Some(sample) = large_sample.clone().filter(|_| !is_copy) {
                self.insert(&self.values_id(), &Record { sample, ..new.clone() }).await?;
            }
            self.leave_token().await.map(|()| Some(outcome))
        })
        .await
    }

    /// In the client's transaction. If that does not commit, the ticket will not have it.
    async fn leave_token(&self) -> anyhow::Result<()> {
        if !self.seen.has_more_files.get() {
            return Ok(());
        }
        let sql =
            "INSERT INTO public.tidemark_loads (sample, table_id, digest) VALUES ($1, $2, '')";
        let token = format!("{:x}", getrandom::u64().map_err(anyhow::Error::msg)?);
        self.client
            .execute_typed(sql, &[(&token, Type::TEXT), (&self.table.id, Type::TEXT)])
            .await?;
        self.seen.token.replace(Some(token));
        Ok(())
    }

    async fn token(&self) -> Result<Option<String>, Error> {
        let sql = "SELECT sample FROM public.tidemark_loads WHERE table_id = $1 AND digest = ''";
        let found = self.client.query_typed(sql, &[(&self.table.id, Type::TEXT)]).await?;
        found.first().map_or(Ok(None), |it| it.try_get(0))
    }

    /// Has `copy` add the rows from those that are saved up to `end`, and commits them with their
    /// count. Returns how many were saved before.
    ///
    /// The cluster rejects the commit if the table has been truncated or dropped, or is being so.
    /// The transaction holds no epoch, whose catalog would hide that it was so before the COPY.
    pub async fn save(
        &self,
        digest: &str,
        (start, end): (i64, i64),
        copy: impl AsyncFn(i64) -> Result<(), Error>,
    ) -> anyhow::Result<i64> {
        self.until_committed(async || {
            self.client.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED").await?;
            let holder = self.holder(digest).await?;
            let saved = holder.as_ref().map(|record| record.rows_saved);
            let next = holder.filter(|it| (start..end).contains(&it.rows_saved));
            if let Some(next) = &next {
                copy(next.rows_saved).await?;
            }
            // COPY goes by name, so only now is it known which table that has reached.
            ensure!(self.table.is_unchanged(self.client).await?, self.table.overtaken());
            if let Some(next) = &next
                && !self.advance(next, end).await?
            {
                return Ok(None);
            }
            let saved = saved.filter(|saved| *saved >= start);
            Ok(Some(saved.context("another command has started this load again")?))
        })
        .await
    }

    /// The record that counts a load's rows: its own, or that of the longer file that took it over.
    async fn holder(&self, digest: &str) -> Result<Option<Record>, Error> {
        let mut holder = self.record(&self.table.id, digest).await?;
        while let Some(own) = &holder
            && let Some(digest) = own.successor()
        {
            match self.record(&self.table.id, digest).await?.filter(|it| own.is_continued_by(it)) {
                Some(next) => holder = Some(next),
                // It was dropped before it had saved a row.
                None => break,
            }
        }
        Ok(holder)
    }

    /// Says whether the record was still as it was read.
    async fn advance(&self, record: &Record, end: i64) -> Result<bool, Error> {
        let sql = "UPDATE public.tidemark_loads SET rows_saved = $5 \
            WHERE table_id = $1 AND digest = $2 AND rows_saved = $3 AND sample = $4";
        let Record { digest, rows_saved, sample, .. } = record;
        Ok(self.client.execute(sql, &[&self.table.id, digest, rows_saved, sample, &end]).await? > 0)
    }

    async fn insert(&self, id: &str, record: &Record) -> Result<u64, Error> {
        let Record { digest, file, rows_saved, rows_in_file, sample } = record;
        let name = &self.table.name;
        let sql = "INSERT INTO public.tidemark_loads VALUES ($1, $2, $3, $4, $5, $6, $7)";
        let values: [Parameter; _] = [
            (&id, Type::TEXT),
            (digest, Type::TEXT),
            (name, Type::TEXT),
            (file, Type::TEXT),
            (rows_saved, Type::INT8),
            (rows_in_file, Type::INT8),
            (sample, Type::TEXT),
        ];
        self.client.execute_typed(sql, &values).await
    }

    /// Runs a transaction that `attempt` begins, again if that gives `None` or meets a conflict.
    async fn until_committed<T>(
        &self,
        attempt: impl AsyncFn() -> anyhow::Result<Option<T>>,
    ) -> anyhow::Result<T> {
        let mut cause = anyhow::anyhow!("other loads keep getting in the way");
        for tries in 0..MAX_TRIES {
            let committed = match attempt().await {
                Ok(Some(outcome)) => self
                    .client
                    .batch_execute("COMMIT")
                    .await
                    .map(|()| Some(outcome))
                    .map_err(Into::into),
                other => other,
            };
            match committed.map_err(anyhow::Error::downcast::<Error>) {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) => {}
                Err(Ok(error)) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => {
                    cause = explain(error)
                }
                Err(error) => return Err(explain(error?)),
            }
            self.client.batch_execute("ROLLBACK").await.map_err(explain)?;
            // Commands that met once would meet again if they all came back together.
            let share = f64::from(getrandom::u32().unwrap_or(u32::MAX)) / f64::from(u32::MAX);
            tokio::time::sleep((PAUSE * tries).mul_f64(share)).await;
        }
        Err(cause)
    }
}
