//! Views that store nothing. Each statement that names one has its query written out.
//!
//! A plain view is a relation, with a name, an owner and grants. It has no [sources](Relation::sources)
//! and is in no cohort, so epochs, fills, holds and expiry never meet it. A materialized view over it
//! keeps a copy of its definition, and has what that reads as its own sources.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, RelationId, Result};

use crate::{Catalog, Column, Kind, Relation};

/// What a name in a plain view's query meant when the view was defined.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Referent {
    pub id: RelationId,
    /// By `attnum`, which outlasts a change of name.
    pub columns: BTreeMap<i32, Column>,
    /// Those that the query mentions. They cannot be dropped, or get another type.
    pub used: BTreeSet<i32>,
}

impl Referent {
    /// A used column that the relation no longer has as it was.
    fn lost_in(&self, relation: &Relation) -> Option<&Column> {
        let own: BTreeMap<_, _> = relation.declared_columns().collect();
        let is_lost =
            |at: &&i32| own.get(at).is_none_or(|it| it.data_type != self.columns[at].data_type);
        self.used.iter().find(is_lost).map(|at| &self.columns[at])
    }
}

impl Relation {
    pub fn is_plain_view(&self) -> bool {
        matches!(self.kind, Kind::Plain { .. })
    }

    fn referents(&self) -> impl Iterator<Item = &Referent> {
        let own =
            if let Kind::Plain { referents, .. } = &self.kind { Some(referents) } else { None };
        own.into_iter().flat_map(BTreeMap::values)
    }

    /// What each [written](crate::names::written) name in a view's query means.
    pub fn named(&self) -> Vec<(&str, RelationId)> {
        match &self.kind {
            Kind::View { sources, .. } => sources.iter().map(|(name, id)| (&**name, *id)).collect(),
            Kind::Plain { referents, .. } => {
                referents.iter().map(|(name, it)| (&**name, it.id)).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The relations that cannot be dropped without this one.
    pub fn needs(&self) -> BTreeSet<RelationId> {
        let named = self.referents().map(|it| it.id).chain(self.inlined.values().map(|it| it.id));
        named.chain(self.sources()).collect()
    }
}

impl Catalog {
    /// These relations, and all that [need](Relation::needs) them, however indirectly.
    pub fn with_all_dependents(&self, mut reached: BTreeSet<RelationId>) -> BTreeSet<RelationId> {
        loop {
            let known = reached.len();
            for view in self.defined() {
                reached.extend((!view.needs().is_disjoint(&reached)).then_some(view.id));
            }
            if reached.len() == known {
                return reached;
            }
        }
    }

    /// Fails if something has changed since a new view's query was bound. The code is the one that has
    /// it bound again.
    pub(crate) fn check_referents(&self, view: &Relation) -> Result<()> {
        let altered = |it: &Relation| {
            Err(Code::UNDEFINED_TABLE.error(format!("\"{}\" has been altered", it.name)))
        };
        for referent in view.referents() {
            if referent.lost_in(self.get(referent.id)?).is_some() {
                return altered(self.get(referent.id)?);
            }
            self.check_settled(&[referent.id].into())?;
        }
        view.inlined.values().try_for_each(|copy| match self.get(copy.id)? {
            own if own.kind == copy.kind => Ok(()),
            own => altered(own),
        })
    }

    /// Fails if a plain view could not read this version of a relation.
    pub(crate) fn check_plain_readers(&self, new: &Relation) -> Result<()> {
        for view in self.defined() {
            if let Some(lost) =
                view.referents().filter(|it| it.id == new.id).find_map(|it| it.lost_in(new))
            {
                return Err(Code::DEPENDENT_OBJECTS.error(format!(
                    "cannot drop or change column \"{}\" of {} because view {} depends on it",
                    lost.name, new.name, view.name
                )));
            }
        }
        Ok(())
    }

    /// Gives a materialized view's plain readers to its replacement, and its comments to the same columns.
    pub(crate) fn hand_over(&mut self, old: RelationId, new: RelationId) {
        let (was, is) = (&self.relations[&old], &self.relations[&new]);
        if was.columns != is.columns
            && let Some(grants) = Arc::make_mut(&mut self.access).grants.get_mut(&is.name)
        {
            let names: BTreeMap<_, _> = was.declared_columns().collect();
            let moved = |at| names.get(&at).map_or(Some(0), |it| is.attnum_of(&it.name).ok());
            let comments = std::mem::take(&mut grants.comments).into_iter();
            grants.comments = comments.filter_map(|(at, text)| Some((moved(at)?, text))).collect();
        }
        for view in self.relations.values_mut().filter(|it| it.referents().any(|it| it.id == old)) {
            let Kind::Plain { referents, .. } = &mut Arc::make_mut(view).kind else { continue };
            referents.values_mut().filter(|it| it.id == old).for_each(|it| it.id = new);
        }
    }

    /// `CREATE OR REPLACE VIEW` of one that exists. It keeps its id, and can only gain columns.
    pub(crate) fn replace_plain(&mut self, id: RelationId, new: Relation) -> Result<()> {
        let old = self.get(id)?.clone();
        let (name, invalid) =
            (&old.name, |message| Err(Code::INVALID_TABLE_DEFINITION.error(message)));
        self.rights(new.creator)?.check_owner(&old)?;
        let new = Relation { id, name: name.clone(), oid_id: old.oid_id, ..new };
        self.admit(&new)?;
        self.check_referents(&new)?;
        if !new.columns.starts_with(&old.columns) {
            return invalid(format!(
                "cannot drop, rename or change the type of a column of view {name}"
            ));
        }
        let dependents = self.with_all_dependents([id].into());
        if !new.needs().is_disjoint(&dependents) {
            return invalid(format!("view {name} cannot read itself"));
        }
        let has_copy = |view: &&Arc<Relation>| view.inlined.values().any(|copy| copy.id == id);
        let is_same = (&old.kind, &old.time_zone) == (&new.kind, &new.time_zone);
        if let Some(reader) = self.defined().find(has_copy).filter(|_| !is_same) {
            return Err(Code::DEPENDENT_OBJECTS.error(format!(
                "cannot replace view {name} because materialized view {} depends on it",
                reader.name
            )));
        }
        self.relations.insert(id, Arc::new(new));
        Ok(())
    }
}
