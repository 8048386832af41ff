//! What the operator is told of a source that a recovery has stopped for good.

use itertools::Itertools;
use tidemark_base::{Code, RelationId, Result};
use tidemark_catalog::{Catalog, Relation, Source};
use tidemark_sql::lexer::quote;

/// Fails with the steps to take, if a recovery has stopped a source.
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
