//! CREATE TABLE AS: a CREATE TABLE and an INSERT, which is one write. If that fails or is
//! cancelled, the table is dropped again. A gateway that dies in between leaves it empty. In a
//! block, both wait for the commit.

use std::sync::Arc;

use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_node::Node;

use super::{Connection, Prepared, Reply};
use crate::statement::{self, Definition, TableAs, quote};

/// A table that is dropped with this, unless it has been taken out.
struct Unfilled(Arc<Node>, Option<RelationId>);

impl Unfilled {
    fn drop_table(&mut self) -> Option<tokio::task::JoinHandle<Result<()>>> {
        let (node, table) = (self.0.clone(), self.1.take()?);
        Some(tokio::spawn(async move { node.drop_relations(vec![table], false).await }))
    }
}

impl Drop for Unfilled {
    fn drop(&mut self) {
        self.drop_table();
    }
}

impl Connection {
    pub(super) async fn create_table_as(&mut self, command: &TableAs) -> Result<Reply> {
        let follows_write = self.has_unsaved_writes() && !self.transaction.is_drafting;
        if self.settings.write_id.is_some() || follows_write {
            return Err(Error::unsupported(
                "CREATE TABLE AS with a write_id, or after another write",
            ));
        }
        let query = self.prepare_text(&command.query).await?;
        self.authorize_plan(&query, &*query.plan()?).await?;
        let not_a_query =
            || Code::SYNTAX_ERROR.error("CREATE TABLE AS needs a query without parameters");
        let columns =
            query.columns.filter(|_| query.parameters.is_empty()).ok_or_else(not_a_query)?;
        let table = command.table(&columns)?;
        let name = table.name.clone();
        match self.define(&Definition::CreateTable { table, if_not_exists: false }, false).await {
            Err(error) if command.if_not_exists && error.code == Code::DUPLICATE_TABLE => {
                self.skip(error);
                return Ok(Reply::Done("CREATE TABLE AS"));
            }
            outcome => outcome?,
        }
        if self.transaction.is_drafting {
            return self.fill(&name, &command.query).await;
        }
        let node = self.shared.node.clone();
        let mut unfilled = Unfilled(node.clone(), Some(node.catalog().await?.find(&name)?.id));
        let filled = self.fill(&name, &command.query).await;
        match filled {
            Ok(_) => unfilled.1 = None,
            // Waiting lets the client use the name again at once. The first error is the one to tell.
            Err(_) => drop(futures::future::OptionFuture::from(unfilled.drop_table()).await),
        }
        filled
    }

    async fn prepare_text(&mut self, sql: &str) -> Result<Prepared> {
        self.prepare(statement::parse(sql)?.remove(0), &[]).await
    }

    async fn fill(&mut self, table: &str, query: &str) -> Result<Reply> {
        let insert = format!("INSERT INTO {} SELECT * FROM ({query}\n) AS source", quote(table));
        let insert = self.prepare_text(&insert).await?;
        let reply = self.write(&insert, Vec::new(), false).await?;
        if !self.transaction.is_drafting {
            self.save().await?;
        }
        Ok(if let Reply::Wrote(_, rows) = reply { Reply::Wrote("SELECT", rows) } else { reply })
    }
}
