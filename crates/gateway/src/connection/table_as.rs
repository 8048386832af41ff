//! CREATE TABLE AS: a CREATE TABLE and an INSERT, which are committed together.

use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::{Connection, Prepared, Reply};
use crate::statement::{self, Definition, TableAs, quote};

impl Connection {
    pub(super) async fn create_table_as(&mut self, command: &TableAs) -> Result<Reply> {
        let is_alone = !self.transaction.is_drafting;
        self.note_write(self.settings.write_id.is_some());
        if self.settings.write_id.is_some() || is_alone && self.has_unsaved_writes() {
            return Err(Error::unsupported(
                "CREATE TABLE AS with a write_id, or after another write",
            ));
        }
        // The columns' types outlast the statement, so they must come from the current catalog.
        let catalog = self.catalog().await?;
        let query = self.prepare_text(&command.query).await?;
        self.authorize_plan(&query, &*query.plan()?).await?;
        let not_a_query =
            || Code::SYNTAX_ERROR.error("CREATE TABLE AS needs a query without parameters");
        let columns = query.columns.as_ref().filter(|_| query.parameters.is_empty());
        let mut columns = columns.ok_or_else(not_a_query)?.clone();
        for &index in &query.plan()?.inferred_scales {
            columns[index].data_type = ColumnType::AnyNumeric;
        }
        let table = command.table(&columns)?;
        let (name, if_not_exists) = (table.name.clone(), command.if_not_exists);
        let steps = self.transaction.draft.steps().len();
        self.draft_definitions();
        self.define(&Definition::CreateTable { table, if_not_exists }, false).await?;
        if self.transaction.draft.steps().len() == steps {
            self.transaction.is_drafting = !is_alone;
            return Ok(Reply::Done("CREATE TABLE AS"));
        }
        let reply = self.fill(&name, &query, &command.query).await?;
        if !is_alone {
            return Ok(reply);
        }
        self.transaction.is_drafting = false;
        match Box::pin(self.commit_draft()).await {
            // What follows in the same text is not committed with it.
            Ok(()) => (self.transaction.has_defined, self.transaction.is_committed) = (true, false),
            Err(error) if error.code == Code::RETRY && catalog.find(&name).is_err() => {
                if !self.shared.node.await_relation(&name).await? {
                    return Err(error);
                }
                let taken =
                    Code::DUPLICATE_TABLE.error(format!("relation \"{name}\" already exists"));
                if !if_not_exists {
                    return Err(taken);
                }
                self.transaction.unsaved = None;
                self.skip(taken);
                return Ok(Reply::Done("CREATE TABLE AS"));
            }
            Err(error) => return Err(error),
        }
        Ok(reply)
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
