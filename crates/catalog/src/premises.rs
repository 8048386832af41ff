//! What a definition took its names to mean.
//!
//! A change has ids and full names, which its gateway found in an earlier catalog. So the meta group
//! looks at them again in the step that makes the change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, RelationId, Result};

use crate::names::{PUBLIC, undefined_schema};
use crate::{Alteration, Catalog, Change, Definitions};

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
        self.check_schemas_of(after, |name| after.is_taken(name))
    }

    fn check_schemas_of(&self, catalog: &Catalog, is_given: impl Fn(&str) -> bool) -> Result<()> {
        let mut all = self.schemas.iter();
        match all.find(|(name, schema)| catalog.split(name).0 != *schema && is_given(name)) {
            Some((name, schema)) if schema == PUBLIC => {
                Err(Code::RETRY.error(format!("\"{name}\" would seem to be in a new schema")))
            }
            Some((_, schema)) => Err(undefined_schema(schema)),
            None => Ok(()),
        }
    }
}

impl Definitions {
    /// The full names that it gives to relations.
    pub fn given_names(&self) -> impl Iterator<Item = &str> {
        self.changes.iter().flat_map(Change::given_names)
    }
}

impl Change {
    fn renamed(&self) -> impl Iterator<Item = (RelationId, &str)> {
        let steps = if let Self::Alter(it) = self { &it.steps[..] } else { &[] };
        steps.iter().filter_map(|step| match step {
            (id, Alteration::Rename(name)) => Some((*id, &**name)),
            _ => None,
        })
    }

    fn given_names(&self) -> impl Iterator<Item = &str> {
        let created = if let Self::Create(it) = self { Some(&*it.name) } else { None };
        created.into_iter().chain(self.renamed().map(|(_, name)| name))
    }
}
