//! Sources that wait for an operator.
//!
//! What one reader meets stops all, through the catalog. So the offsets stand still while the
//! operator decides, and a source that starts from them repeats nothing.

use std::sync::Arc;

use itertools::Itertools;
use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_catalog::{Catalog, Relation, Source, SourceChange, SourceStop};
use tidemark_node::Node;
use tidemark_sql::lexer::quote;

use crate::topic::Topic;

/// Why a reader has ended.
pub enum Failure {
    /// It tries again by itself.
    Passing(Error),
    /// The log does not go on from its place. That stops the source if it lasts.
    Broken(Error),
    Stop(SourceStop),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Passing(error)
    }
}

impl Failure {
    /// A stop whose `ACCEPT` covers all records that the topic has now.
    pub async fn for_all_so_far(error: Error, source: &Source, topic: &Topic) -> Result<Self> {
        let ends = topic.log_ends(0..topic.partitions(source.topic_id).await?).await?;
        Ok(Self::Stop(SourceStop::new(error, ends.into())))
    }
}

/// Stops all readers of a source, unless it has been altered.
pub async fn stop(node: &Node, source: &Arc<Source>, stop: SourceStop) -> Result<()> {
    let new = Arc::new(Source { stop: Some(stop), ..Source::clone(source) });
    node.change_source(SourceChange::Replace { old: source.clone(), new }).await
}

/// Fails with the steps to take, if a recovery has stopped a source for good.
pub fn check_not_stopped(catalog: &Catalog, source: &Source) -> Result<()> {
    let Some(stuck) = source.stuck_table else { return Ok(()) };
    Err(Code::WRONG_STATE.error(format!(
        "source {} has stopped, since `tidemark recover` could not tell which of its records are \
         in {}. Restore a backup. Or, if Kafka still has every row of {}, run these one by one \
         and then create the dropped sources again: {}",
        source.name,
        catalog.get(stuck)?.name,
        catalog.get(source.table)?.name,
        steps_to_empty(catalog, source.table)?.join("; "),
    )))
}

/// The statements that remove a table's sources and all that they have written.
fn steps_to_empty(catalog: &Catalog, table: RelationId) -> Result<Vec<String>> {
    let quoted = |table: &Relation| {
        let (schema, name) = catalog.split(&table.name);
        format!("{}.{}", quote(schema), quote(name))
    };
    let sources = || catalog.sources.values().filter(|it| it.table == table);
    let mut steps = sources().map(|it| format!("DROP SOURCE {}", quote(&it.name))).collect_vec();
    steps.push(format!("TRUNCATE {}", quoted(catalog.get(table)?)));
    let is_written = |id| id == table || sources().any(|it| it.rejects == id);
    let fenced = catalog.fenced().filter(|it| is_written(it.id));
    steps.extend(fenced.map(|it| format!("ALTER TABLE {} ACCEPT", quoted(it))));
    for source in sources() {
        let (rejects, name) = (catalog.get(source.rejects)?, source.name.replace('\'', "''"));
        steps.push(format!("DELETE FROM {} WHERE source = '{name}'", quoted(rejects)));
    }
    Ok(steps)
}
