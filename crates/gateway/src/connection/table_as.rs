//! CREATE TABLE AS: a CREATE TABLE and an INSERT, which are committed together.

use arrow::array::RecordBatch;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{ColumnType, Op};

use super::draft::{Draft, is_provisional};
use super::tentative::created_first;
use super::transaction::Transaction;
use super::{Connection, Prepared, Reply};
use crate::statement::{self, Definition, TableAs, quote};

impl Connection {
    pub(super) async fn create_table_as(&mut self, command: &TableAs) -> Result<Reply> {
        let Transaction { is_drafting, unsaved, draft, .. } = &self.transaction;
        let mut written = unsaved.iter().flat_map(|it| it.bindings.keys());
        let follows_write = !is_drafting && written.any(|id| !draft.filled.contains_key(id));
        self.note_write(self.settings.write_id.is_some());
        if self.settings.write_id.is_some() || follows_write {
            return Err(Error::unsupported(
                "CREATE TABLE AS with a write_id, or after another write",
            ));
        }
        // The columns' types outlast the statement, so they must come from the current catalog.
        self.catalog().await?;
        let mut query = self.prepare_text(&command.query).await?;
        if self.define_for(&query).await? {
            query = self.prepare_text(&command.query).await?;
        }
        self.authorize_plan(&query, &*query.plan()?).await?;
        let not_a_query =
            || Code::SYNTAX_ERROR.error("CREATE TABLE AS needs a query without parameters");
        let columns = query.columns.as_ref().filter(|_| query.parameters.is_empty());
        let mut columns = columns.ok_or_else(not_a_query)?.clone();
        for &index in &query.plan()?.inferred_modifiers {
            columns[index].data_type = match columns[index].data_type {
                ColumnType::Varchar { .. } => ColumnType::Varchar { max_chars: None },
                _ => ColumnType::AnyNumeric,
            };
        }
        let table = command.table(&columns)?;
        let (name, if_not_exists) = (table.name.clone(), command.if_not_exists);
        let own = |draft: &Draft| {
            draft.tables().find(|it| it.name == name && is_provisional(it.id)).map(|it| it.id)
        };
        let was_own = own(&self.transaction.draft).is_some();
        self.define(&Definition::CreateTable { table, if_not_exists }, false).await?;
        if was_own || own(&self.transaction.draft).is_none() {
            return Ok(Reply::Done("CREATE TABLE AS"));
        }
        let reply = self.fill(&name, &query, &command.query).await?;
        let Transaction { draft, unsaved, .. } = &mut self.transaction;
        let filled = own(draft).zip(unsaved.as_mut());
        let Some((id, unsaved)) = filled.filter(|(id, it)| it.bindings.contains_key(id)) else {
            return Err(created_first(&name));
        };
        draft.filled.insert(id, unsaved.batches_of(id)?);
        Ok(reply)
    }

    /// Drafts again a CREATE TABLE AS that had been waiting with these rows.
    pub(super) async fn draft_table_as(
        &mut self,
        definition: &Definition,
        rows: Vec<RecordBatch>,
    ) -> Result<()> {
        let step = self.transaction.draft.steps().len();
        self.draft_as(definition, true).await?;
        let draft = &self.transaction.draft;
        let table = draft.tables().find(|it| Some(it.id) == draft.created_by(step)).cloned();
        let Some(table) = table else { return Ok(()) };
        let (mut unsaved, target) = (self.take_unsaved(), self.target(&table, Op::Insert));
        unsaved.bind(&table, false);
        rows.into_iter().try_for_each(|rows| unsaved.push(target.clone(), rows))?;
        self.transaction.draft.filled.insert(table.id, unsaved.batches_of(table.id)?);
        self.transaction.unsaved = Some(unsaved);
        Ok(())
    }

    /// Commits such a one by itself.
    pub(super) async fn commit_table_as(
        &mut self,
        definition: &Definition,
        rows: Vec<RecordBatch>,
    ) -> Result<()> {
        self.draft_table_as(definition, rows).await?;
        if self.transaction.draft.is_empty() {
            return Ok(());
        }
        // What follows in the same text is not committed with it.
        let name = self.settings.write_id.take();
        self.commit().await?;
        self.settings.write_id = name;
        self.transaction.note_defined(definition);
        self.transaction.is_committed = false;
        Ok(())
    }

    async fn prepare_text(&mut self, sql: &str) -> Result<Prepared> {
        self.prepare(statement::parse(sql)?.remove(0), &[]).await
    }

    /// `described` is the query as it gave the table its columns.
    async fn fill(&mut self, table: &str, described: &Prepared, query: &str) -> Result<Reply> {
        let insert = format!("INSERT INTO {} SELECT * FROM ({query}\n) AS source", quote(table));
        let insert = self.prepare_text(&insert).await?;
        let reply = self.write(&insert, Vec::new(), false).await?;
        let described = described.plan()?;
        for read in &insert.plan()?.reads {
            if described
                .reads
                .iter()
                .any(|old| old.name == read.name && old.columns != read.columns)
            {
                let message = format!("\"{}\" was changed during the statement", read.name);
                return Err(Code::RETRY.error(message));
            }
        }
        Ok(if let Reply::Wrote(_, rows) = reply { Reply::Wrote("SELECT", rows) } else { reply })
    }
}
