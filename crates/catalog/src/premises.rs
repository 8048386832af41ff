//! What a definition took its names to mean.
//!
//! A change has ids and full names, which its gateway found in an earlier catalog. So the meta group
//! looks at them again in the step that makes the change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, RelationId, Result};

use crate::access::AccessChange;
use crate::names::{PUBLIC, undefined_schema};
use crate::{Alteration, Catalog, Change, Definitions, Transaction, TransactionStep};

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

    /// For a change that has yet to be logged. It is false while that must wait for a transaction.
    pub fn hold_ahead(&self, change: &Change, catalog: &Catalog) -> Result<bool> {
        self.check_names(catalog)?;
        self.check_schemas_of(catalog, |_| true)?;
        Ok(!catalog.transactions.open.values().any(|it| self.cross(change, it)))
    }

    /// Whether a transaction may change what a change's names mean, or the other way round.
    pub fn cross(&self, change: &Change, transaction: &Transaction) -> bool {
        let is_within = |name: &str, of: &Change| {
            name.split_once('.').is_some_and(|(schema, _)| of.schema() == Some(schema))
        };
        transaction.definitions.changes.iter().any(|other| {
            other.renamed().any(|(id, _)| self.names.contains_key(&id))
                || self.schemas.keys().any(|name| is_within(name, other))
                || other
                    .given_names()
                    .any(|name| change.parts().iter().any(|it| is_within(name, it)))
        })
    }
}

impl Definitions {
    /// The full names that it gives to relations.
    pub fn given_names(&self) -> impl Iterator<Item = &str> {
        self.changes.iter().flat_map(Change::given_names)
    }

    /// Its premises about schemas that it leaves as they are, and which so must hold before it too.
    pub fn lasting_premises(&self) -> Premises {
        let is_changed = |schema: &str| self.changes.iter().any(|it| it.schema() == Some(schema));
        let mut schemas = self.premises.schemas.clone();
        schemas.retain(|name, _| name.split_once('.').is_some_and(|it| !is_changed(it.0)));
        Premises { schemas, ..Premises::default() }
    }
}

impl Change {
    /// Whether it may break another's [`Premises`], or prepares what may.
    pub fn changes_names(&self) -> bool {
        self.parts().iter().any(|it| it.renamed().next().is_some() || it.schema().is_some())
    }

    fn parts(&self) -> &[Self] {
        match self {
            Self::Transaction(TransactionStep::Prepare(_, it)) => &it.changes,
            _ => std::slice::from_ref(self),
        }
    }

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

    /// The schema that it creates or drops.
    fn schema(&self) -> Option<&str> {
        use AccessChange::{CreateSchema, DropSchema};
        match self {
            Self::Access(_, CreateSchema { name, .. } | DropSchema { name, .. }) => Some(name),
            _ => None,
        }
    }
}
