//! What a definition took its names to mean.
//!
//! A change has ids and full names, which its gateway found in an earlier catalog. So the meta group
//! looks at them again in the step that makes the change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, RelationId, Result};

use crate::Catalog;
use crate::names::{PUBLIC, undefined_schema};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Premises {
    /// The full name by which it found each relation.
    pub names: BTreeMap<RelationId, String>,
    /// The schema of each full name that it gives, since `s.t` is in `public` if there is no `s`.
    pub schemas: BTreeMap<String, String>,
}

impl Premises {
    /// Fails if a relation has another name in the catalog before the change. The code is the one that
    /// has its statement look again.
    pub fn check_names(&self, before: &Catalog) -> Result<()> {
        let is_renamed = |&(id, name): &(&RelationId, &String)| {
            match before.relations.get(id).filter(|it| !it.dropped) {
                Some(own) => own.name != *name,
                // Only a view's replacement, which has its grants, may stand in for it.
                None => before.is_taken(name) && before.grants_on(name, *id).is_err(),
            }
        };
        match self.names.iter().find(is_renamed) {
            Some((_, name)) => Err(Code::UNDEFINED_TABLE
                .error(format!("relation \"{name}\" has been renamed or dropped"))),
            None => Ok(()),
        }
    }

    /// Fails if a new relation is in another schema in the catalog after the change.
    pub fn check_schemas(&self, after: &Catalog) -> Result<()> {
        let mut all = self.schemas.iter();
        match all.find(|(name, schema)| after.split(name).0 != *schema && after.is_taken(name)) {
            Some((name, schema)) if schema == PUBLIC => {
                Err(Code::RETRY.error(format!("\"{name}\" would seem to be in a new schema")))
            }
            Some((_, schema)) => Err(undefined_schema(schema)),
            None => Ok(()),
        }
    }
}
