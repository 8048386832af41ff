//! Replacing a view that has history in its groups: to renew it, to give it columns, or to erase some.
//!
//! Its successor is an *heir*. That one's cohort is filled under both the old and the new
//! expressions, and then adds the old view's groups, less what the old expressions made of the
//! same rows. So every row that the fill got counts by the new rules, and every other as it did.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, CohortId, RelationId, Result, release};

use crate::access::RoleId;
use crate::change::wrong_state;
use crate::{Catalog, Expired, Purpose, Relation, Standing};

/// What a statement asks for its view. The planner has found that the view can take it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Inheritance {
    All,
    AllBut(Erasure),
}

/// The rows of a view that are to lose their history, as a query of that view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    pub query: String,
    /// The view's name as the query has [written](crate::names::written) it.
    pub name: String,
    pub zone: String,
}

impl Inheritance {
    pub fn erasure(&self) -> Option<&Erasure> {
        if let Self::AllBut(erasure) = self { Some(erasure) } else { None }
    }
}

impl Catalog {
    /// The heir that a cohort is being filled for, and the view whose history it takes.
    pub fn heir_in(&self, cohort: CohortId) -> Option<[RelationId; 2]> {
        self.filling(cohort)?.heir
    }

    /// Whether a view has history that it can pass on to a successor, in a fill with these others.
    pub(crate) fn can_bequeath(
        &self,
        view: RelationId,
        others: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> bool {
        self.relations[&view].adds_up
            && self
                .source_of_history(view, expired)
                .is_some_and(|it| self.obstacle(it, others).is_none())
    }

    fn source_of_history(&self, view: RelationId, expired: &Expired) -> Option<RelationId> {
        self.losses(&[view].into(), &BTreeSet::new(), expired).first().map(|loss| loss.source)
    }

    /// What keeps a fill with these other views from having an heir to history from a stream.
    fn obstacle(&self, stream: RelationId, others: &BTreeSet<RelationId>) -> Option<String> {
        let Relation { name, hold, .. } = &*self.relations[&stream];
        // Another view of the stream could share the heir's groups.
        if let Some(other) = others.iter().find(|id| self.names(**id, stream)) {
            let other = &self.relations[other].name;
            return Some(format!("{other} reads {name} too, and would be filled with it"));
        }
        if !self.truncating.is_empty() {
            return Some("a TRUNCATE is under way".into());
        }
        // A held row may yet be corrected, and the heir could not take back what that gave.
        hold.as_ref().map(|_| format!("a view of {name} fails, is behind or is being filled"))
    }

    /// Fails if a view has history, and cannot pass it on to a statement's view in a fill with these others.
    pub(crate) fn check_bequest(
        &self,
        view: RelationId,
        others: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Result<()> {
        let Some(stream) = self.source_of_history(view, expired) else { return Ok(()) };
        // An heir would have the same faults, and nothing to say so.
        self.check_unfenced(view)?;
        let Relation { name, standing, .. } = &*self.relations[&view];
        let obstacle = match standing {
            _ if self.suspended.contains_key(&view) => Some("it is suspended".into()),
            Standing::Current => self.obstacle(stream, others),
            _ => Some("it is outdated".into()),
        };
        obstacle.map_or(Ok(()), |why| {
            Err(wrong_state(format!(
                "the history of materialized view {name} cannot be carried over: {why}"
            )))
        })
    }

    /// Fails if a statement has asked for an heir, and something has come between since it was logged.
    pub(crate) fn check_inheritance(
        &self,
        statement: RelationId,
        views: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Result<()> {
        let old = self.unfilled.get(&statement).and_then(Purpose::replaces);
        let is_passed_over = self.relations[&statement].inherits.is_some()
            && old.is_some_and(|old| self.source_of_history(old, expired).is_some())
            && self.heir_among(views, expired).is_none_or(|[new, _]| new != statement);
        match is_passed_over {
            true => {
                Err(Code::RETRY
                    .error("another view began to be filled at the same time; try again"))
            }
            false => Ok(()),
        }
    }

    /// As [`Self::heir_in`], for a fill of these views that is about to start.
    pub(crate) fn heir_among(
        &self,
        views: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Option<[RelationId; 2]> {
        views.iter().find_map(|&new| {
            let &Purpose::Create { statement, replaces: Some(old) } = self.unfilled.get(&new)?
            else {
                return None;
            };
            let others = views - &[new].into();
            let is_heir = match self.relations[&new].inherits {
                Some(_) => {
                    self.source_of_history(old, expired).is_some()
                        && self.check_bequest(old, &others, expired).is_ok()
                }
                None => {
                    self.renewals.get(&old)?.statement == statement
                        && self.can_bequeath(old, &others, expired)
                }
            };
            is_heir.then_some([new, old])
        })
    }

    /// A view without history stays as it is.
    pub(crate) fn erase(
        &mut self,
        (view, version): (RelationId, u32),
        erasure: Erasure,
        author: RoleId,
        expired: &Expired,
    ) -> Result<()> {
        self.check_versions(&[(view, version)].into())?;
        if self.source_of_history(view, expired).is_none() {
            return self.check_settled(&[view].into());
        }
        let (inherits, old) =
            (Some(Inheritance::AllBut(erasure)), Relation::clone(self.get(view)?));
        let (creator, source_versions) = (old.creator, old.source_versions.clone());
        let heir = Relation { inherits, creator: author, source_versions: [].into(), ..old };
        self.replace(heir, false, expired)?;
        // It takes the eraser's rights, and its sources may have been altered. But its query keeps its author,
        // and the release by whose rules it is read.
        if let Some(heir) = self.replacement_of(view).filter(|_| !release::replays_before(5)) {
            self.relations.entry(heir).and_modify(|it| {
                let it = Arc::make_mut(it);
                (it.creator, it.source_versions) = (creator, source_versions);
            });
        }
        Ok(())
    }

    /// An erasure names whom it was for, so the catalog keeps it no longer than its fill.
    pub(crate) fn settle_inheritance(&mut self, cohort: CohortId) {
        let has_inherited = self.heir_in(cohort).is_some();
        self.cohorts.entry(cohort).and_modify(|it| it.has_inherited = has_inherited);
        for id in Vec::from_iter(self.members(cohort)) {
            if let Some(view) = self.relations.get_mut(&id).filter(|it| it.inherits.is_some()) {
                Arc::make_mut(view).inherits = None;
            }
        }
    }
}
