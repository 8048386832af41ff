//! A table that is being restored into a running cluster takes no writes.

use tidemark_base::{Code, Result};
use tidemark_catalog::{Catalog, Relation};
use tidemark_storage::Bindings;

use crate::Node;

/// How the reason for its fence begins.
pub const RESTORING: &str = "it is being restored from";

pub fn is_being_restored(table: &Relation) -> bool {
    table.fence.as_ref().is_some_and(|reason| reason.starts_with(RESTORING))
}

pub(crate) fn check_writable(table: &Relation) -> Result<()> {
    let name = &table.name;
    (!is_being_restored(table)).then_some(()).ok_or_else(|| {
        Code::WRONG_STATE
            .error(format!("table {name} takes no writes until its restore's fence is lifted"))
    })
}

impl Node {
    /// The backup's rows would replace those of such a write, and a rerun would drop them.
    pub(crate) async fn refuse_if_being_restored(&self, bindings: &Bindings) -> Result<()> {
        let find = |catalog: &Catalog| {
            let mut tables = bindings.keys().filter_map(|id| catalog.relations.get(id));
            tables.find(|it| is_being_restored(it) && !catalog.was_dropped(it.id)).cloned()
        };
        if find(&self.known_catalog()).is_some()
            && let Some(table) = find(&*Box::pin(self.catalog()).await?)
        {
            return check_writable(&table);
        }
        Ok(())
    }
}
