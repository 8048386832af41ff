//! CREATE TABLE AS: a CREATE TABLE and an INSERT, which are committed together.

use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType;

use super::draft::{Draft, is_provisional};
use super::tentative::created_first;
use super::transaction::Transaction;
use super::{Connection, Prepared, Reply};
use tidemark_sql::statement::{self, Action, Definition, TableAs, qualified};

/// Of one that has made no table.
const TAG: &str = "CREATE TABLE AS";

impl Connection {
    pub(super) async fn create_table_as(&mut self, command: &TableAs) -> Result<Reply> {
        let mut command = command.clone();
        command.name = self.name_for_new(&command.name).await?;
        let reply = match Box::pin(self.draft_and_fill(&command)).await {
            Ok(reply) => reply,
            Err(error) => Box::pin(self.unless_repeat(error)).await.map(|()| Reply::Done(TAG))?,
        };
        if self.transaction.repeat.is_some() {
            self.begin_write()?;
        }
        Ok(reply)
    }

    async fn draft_and_fill(&mut self, command: &TableAs) -> Result<Reply> {
        // The columns' types outlast the statement, so they must come from the current catalog.
        let catalog = self.catalog().await?;
        let query = self.prepare_text(&command.query).await?;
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
        let rule =
            |&(at, digits): &(usize, u8)| Action::SetDigits(table.columns[at].name.clone(), digits);
        let rules = query.plan()?.declared_digits.iter().map(rule).collect();
        let (name, if_not_exists) = (table.name.clone(), command.if_not_exists);
        let own = |draft: &Draft| {
            draft.tables().find(|it| it.name == name && is_provisional(it.id)).map(|it| it.id)
        };
        let was_own = own(&self.transaction.draft).is_some();
        self.define(&Definition::CreateTable { table: table.into(), rules, if_not_exists }, false)
            .await?;
        if was_own || own(&self.transaction.draft).is_none() {
            return Ok(Reply::Done(TAG));
        }
        self.being_filled = Some(name.clone());
        let reply = self.fill(&qualified(&catalog, &name), &query, &command.query).await;
        self.being_filled = None;
        let reply = reply?;
        let Transaction { draft, unsaved, .. } = &mut self.transaction;
        let filled = own(draft).zip(unsaved.as_mut());
        let Some((id, unsaved)) = filled.filter(|(id, it)| it.bindings.contains_key(id)) else {
            return Err(created_first(&name));
        };
        draft.filled.insert(id, unsaved.batches_of(id)?);
        Ok(reply)
    }

    async fn prepare_text(&mut self, sql: &str) -> Result<Prepared> {
        self.prepare(statement::parse(sql)?.remove(0), &[]).await
    }

    /// `described` is the query as it gave the table its columns.
    async fn fill(&mut self, table: &str, described: &Prepared, query: &str) -> Result<Reply> {
        let insert = format!("INSERT INTO {table} SELECT * FROM ({query}\n) AS source");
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
