//! Temporary tables. They are ordinary tables, in a schema that belongs to one connection.
//!
//! One rule ends them, whatever has ended that connection: a node drops the tables of its own schemas
//! that no connection has, and those of nodes that have left the cluster.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{RelationId, env};
use tidemark_catalog::names::{node_of_temporary, temporary_schema};

use crate::Sessions;

const SWEEP_EVERY: Duration = Duration::from_secs(2);

/// The temporary schemas of a node's connections.
pub type InUse = Mutex<HashSet<Arc<str>>>;

/// Its tables are dropped some time after it is.
pub struct TemporarySchema {
    pub name: Arc<str>,
    shared: Arc<Sessions>,
}

impl TemporarySchema {
    pub fn new(shared: Arc<Sessions>) -> Self {
        let name: Arc<str> = temporary_schema(shared.node.id(), env::random()).into();
        shared.temporary_schemas.lock().insert(name.clone());
        Self { name, shared }
    }
}

impl Drop for TemporarySchema {
    fn drop(&mut self) {
        self.shared.temporary_schemas.lock().remove(&self.name);
    }
}

pub async fn keep_sweeping(shared: Arc<Sessions>) {
    let sweeps = async {
        loop {
            tokio::time::sleep(SWEEP_EVERY).await;
            let tables = abandoned(&shared);
            if !tables.is_empty()
                && let Err(error) =
                    shared.node.drop_relations(tables, false, &Default::default()).await
            {
                tracing::debug!(%error, "temporary tables cannot be dropped yet");
            }
        }
    };
    shared.closing.run_until_cancelled(sweeps).await;
}

fn abandoned(shared: &Sessions) -> Vec<RelationId> {
    // A schema is in use before its first table exists, so the catalog is read first.
    let (catalog, in_use) = (shared.node.known_catalog(), shared.temporary_schemas.lock());
    let is_abandoned = |schema: &str| match node_of_temporary(schema) {
        Some(node) if node == shared.node.id() => !in_use.contains(schema),
        other => other.is_some_and(|node| shared.node.has_left(node)),
    };
    let tables = catalog.live().filter(|it| it.temporary_schema().is_some_and(is_abandoned));
    tables.map(|table| table.id).collect()
}
