//! The OIDs of relations that exist only in a draft.
//!
//! An OID follows from an id, which a new relation gets only at its commit. So before a statement can
//! show one, the meta group uses up an id for it, and the relation is stored with that one's OID.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{RelationId, Result};
use tidemark_catalog::{Catalog, Change, Relation};

use super::Connection;
use super::draft::{Draft, real_id};
use super::tentative::created_first;
use crate::pg_catalog::may_show_oids;
use tidemark_sql::statement::Statement;

/// The ids that are used up, by their relations' provisional ids and first names. No savepoint undoes them.
#[derive(Default)]
pub struct Oids(Mutex<BTreeMap<(RelationId, String), RelationId>>);

fn key(relation: &Relation) -> (RelationId, String) {
    (relation.id, relation.name.clone())
}

impl Oids {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    fn get(&self, relation: &Relation) -> Option<RelationId> {
        self.0.lock().get(&key(relation)).copied()
    }

    /// Gives their OIDs to the relations that a commit creates, the first of which has `first_id`.
    pub fn assign(&self, changes: &mut [Change], first_id: RelationId) {
        let real = |((id, name), oid_id)| ((real_id(id, first_id), name), oid_id);
        let real: BTreeMap<_, _> = self.0.lock().clone().into_iter().map(real).collect();
        for change in changes {
            if let Change::Create(relation) = change {
                relation.oid_id = real.get(&key(relation)).copied();
            }
        }
    }

    /// Fails if drafting again has lost a relation whose OID the client may have seen.
    pub fn check_kept(&self, old: &Draft, new: &Draft) -> Result<()> {
        let mut kept = new.as_created();
        let mut shown = old.as_created().filter(|it| self.get(it).is_some());
        let lost = shown.find(|old| !kept.any(|new| key(new) == key(old)));
        lost.map_or(Ok(()), |it| Err(created_first(&it.name)))
    }
}

impl Connection {
    /// The catalog of a statement of the transaction, with the OIDs that its new relations will keep.
    pub(super) async fn with_lasting_oids(
        &self,
        statement: &Statement,
        mut catalog: Arc<Catalog>,
    ) -> Result<Arc<Catalog>> {
        let (draft, oids) = (&self.transaction.draft, &self.transaction.oids);
        let lacking = || draft.as_created().filter(|it| oids.get(it).is_none());
        if lacking().next().is_some() && statement.query().is_some_and(may_show_oids) {
            // A transaction that is given up does not return its ids.
            let count = lacking().count() as u32;
            let begun = self.shared.node.begin_transaction(draft.definitions(), count, 0);
            let ids = (Box::pin(begun).await?.first_id.0..).map(RelationId);
            let reserved: Vec<_> = lacking().map(key).zip(ids).collect();
            oids.0.lock().extend(reserved);
        }
        for (id, oid_id) in draft.as_created().filter_map(|it| Some((it.id, oids.get(it)?))) {
            let own = Arc::make_mut(&mut catalog).relations.entry(id);
            own.and_modify(|relation| Arc::make_mut(relation).oid_id = Some(oid_id));
        }
        Ok(catalog)
    }
}
