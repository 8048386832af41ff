//! A view's *history* is what expired rows gave it. Only its state has that, so filling the view
//! again loses it.
//!
//! [`Catalog::losses`] is the one judge of that. A statement asks it when it is logged, and again as
//! its fill starts, since rows may expire in between. From then on none can be lost: a fill counts
//! retention from its start. Merges and restores ask it too.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Code, CohortId, Error, RelationId, Result, release};

use crate::{Catalog, Kind, Purpose, Relation, Standing};

const TO_TRUNCATE_ANYWAY: &str =
    "to truncate all the same, end the statement with WITH (forget_expired)";

/// What the meta group has counted, as far as it bears on history.
#[derive(Clone, Debug, Default)]
pub struct Expired {
    /// Each cohort with each of its sources of which it has a row that has expired by now.
    pub sources: BTreeSet<(CohortId, RelationId)>,
    /// Those of them where the source is a view, and some such row came from a table that it no longer reads.
    pub of_former_tables: BTreeSet<(CohortId, RelationId)>,
    /// The views that were too large to be replaced under their readers, in a step of formats 1 to 3.
    pub large_views: BTreeSet<RelationId>,
    /// The step was logged in format 1 or 2, and must be decided as it was then.
    pub is_before_format_3: bool,
    pub is_before_format_4: bool,
}

/// A view that would lose what the expired rows of a stream, or of another view, gave it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Loss {
    pub view: RelationId,
    pub source: RelationId,
}

/// How tables are emptied so that views lose only what those tables gave them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Emptying {
    /// Their views are filled again without them.
    Refill,
    /// Their rows are deleted one by one, and their views take that as any other change.
    Delete,
}

impl Catalog {
    /// What these views would lose by being filled again. What came from the `truncated` streams is
    /// meant to go, and does not count.
    pub fn losses(
        &self,
        views: &BTreeSet<RelationId>,
        truncated: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Vec<Loss> {
        let mut losses = Vec::new();
        for &view in views {
            let Some(home) = self.home(view) else { continue };
            for source in self.relations[&view].sources() {
                if expired.sources.contains(&(home, source))
                    && !self.relations[&view].expires_with.contains(&source)
                    && (!self.rests_on(source, truncated, expired)
                        || expired.of_former_tables.contains(&(home, source)))
                {
                    losses.push(Loss { view, source });
                }
            }
        }
        losses
    }

    /// Whether a view's query, bound today, gives exactly its rows. Such a view can have no history.
    pub fn can_recompute(&self, view: RelationId) -> bool {
        let view = &self.relations[&view];
        let is_plain = |id: &RelationId| {
            let source = &self.relations[id];
            source.retention.is_none()
                && !source.is_load_ledger()
                && view.source_versions.get(id) == Some(&source.schema_version)
        };
        view.standing == Standing::Current
            && view.retention.is_none()
            && view.seen_columns.is_empty()
            && view.sources().iter().all(is_plain)
    }

    /// The names of the views that would lose something if all were filled again.
    pub fn views_with_history(&self, expired: &Expired) -> impl Iterator<Item = &str> {
        let views = self.live().map(|relation| relation.id).collect();
        let losses = self.losses(&views, &BTreeSet::new(), expired);
        let views: BTreeSet<_> = losses.iter().map(|loss| loss.view).collect();
        views.into_iter().map(|view| self.relations[&view].name.as_str())
    }

    /// Whether a relation is made of some of these tables, and of no other.
    fn rests_on(
        &self,
        relation: RelationId,
        tables: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> bool {
        let mut own = self.with_sources([relation]);
        own.retain(|id| match expired.is_before_format_3 {
            true => self.relations[id].is_stream(),
            false => !self.relations[id].is_view(),
        });
        !own.is_empty() && own.is_subset(tables)
    }

    /// Why a view cannot be filled again at all, if that is so. It runs only under its stored graph.
    pub fn refusal_to_fill(&self, view: RelationId) -> Option<Error> {
        let view = &self.relations[&view];
        let Standing::Refused(why) = &view.standing else { return None };
        Some(Code::WRONG_STATE.error(format!(
            "materialized view {} cannot be filled again, as its query is refused now: {why}; \
             replace it or drop it",
            view.name
        )))
    }

    /// Fails if one of these views has state that no fill could make again.
    fn check_fillable(&self, views: &BTreeSet<RelationId>) -> Result<()> {
        let mut served = views.iter().filter(|view| self.home(**view).is_some());
        served.find_map(|view| self.refusal_to_fill(*view)).map_or(Ok(()), Err)
    }

    /// The views with a retention through which these tables may give other views history, and the
    /// keyed ones among them that have a retention and a reader. Each comes
    /// with the views to fill again to be rid of that: all on the way to it, and their readers.
    pub fn chains_of_history(
        &self,
        tables: &BTreeSet<RelationId>,
    ) -> BTreeMap<RelationId, BTreeSet<RelationId>> {
        let fed = &self.with_dependents(tables.clone()) - tables;
        let mut read: BTreeSet<_> =
            fed.iter().flat_map(|id| self.relations[id].sources()).collect();
        read.retain(|id| {
            (fed.contains(id) || tables.contains(id)) && self.relations[id].has_clock()
        });
        let chain = |source| {
            let way = &(&self.with_sources([source]) & &fed) | &[source].into();
            &self.with_dependents(way) - tables
        };
        read.into_iter().map(|view| (view, chain(view))).collect()
    }

    /// What the truncation of these tables fills again.
    ///
    /// The rows of a keyed table are deleted, which is enough for most of its views. A chain is filled
    /// if it has given history, or if it may do so before the commit and has nothing else to lose.
    pub fn refilled_by(
        &self,
        tables: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> BTreeSet<RelationId> {
        let (keyed, streams) = tables.iter().partition(|id| self.is_keyed(**id));
        let mut views = self.with_dependents(streams);
        for (source, chain) in self.chains_of_history(&keyed) {
            let history = self.losses(&chain, &BTreeSet::new(), expired);
            if history.iter().any(|loss| loss.source == source)
                || self.rests_on(source, tables, expired)
                    && self.losses(&chain, tables, expired).is_empty()
                    && self.check_fillable(&chain).is_ok()
            {
                views.extend(chain);
            }
        }
        views
    }

    pub(crate) fn is_keyed(&self, table: RelationId) -> bool {
        self.relations.get(&table).is_some_and(|it| matches!(it.kind, Kind::Keyed { .. }))
    }

    /// Fails if a view has history from these tables that neither the deletion of their rows takes
    /// back, nor the new state of the `refilled` views. It has come since the `TRUNCATE` was planned.
    pub(crate) fn check_no_history_from(
        &self,
        tables: &BTreeSet<RelationId>,
        refilled: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Result<()> {
        let fed = &self.with_dependents(tables.clone()) - tables;
        let mut losses = self.losses(&fed, &BTreeSet::new(), expired).into_iter();
        let left = losses.find(|it| match tables.contains(&it.source) {
            true => self.is_keyed(it.source) && !refilled.contains(&it.view),
            false => fed.contains(&it.source) && !refilled.contains(&it.source),
        });
        let Some(Loss { source, .. }) = left else { return Ok(()) };
        let name = &self.relations[&source].name;
        Err(Code::RETRY.error(format!("rows of {name} have expired during the TRUNCATE")))
    }

    /// How `TRUNCATE` keeps the history that views have from other tables, or why it cannot.
    /// `has_rows` says whether a stream may have had any since it was last truncated.
    pub fn emptying(
        &self,
        tables: &BTreeSet<RelationId>,
        forgets_expired: bool,
        has_rows: impl Fn(RelationId) -> bool,
        expired: &Expired,
    ) -> Result<Emptying> {
        if tables.iter().any(|id| self.is_keyed(*id)) {
            let outcome = match forgets_expired {
                true => self.check_fillable(&self.refilled_by(tables, expired)),
                false => self.check_truncation(tables, expired),
            };
            return outcome.map(|()| Emptying::Delete);
        }
        let (streams, nothing) = (tables, Expired::default());
        let counted = if forgets_expired { &nothing } else { expired };
        let Err(refusal) = self.check_truncation(streams, counted) else {
            return Ok(Emptying::Refill);
        };
        // A deletion cannot take back what expired rows gave.
        let written = streams.iter().copied().filter(|id| has_rows(*id)).collect();
        let fed = &self.with_dependents(written) | streams;
        let kept = self.losses(&self.with_dependents(streams.clone()), &BTreeSet::new(), expired);
        match kept.iter().any(|loss| fed.contains(&loss.source)) {
            true => Err(refusal),
            false => Ok(Emptying::Delete),
        }
    }

    pub(crate) fn check_truncation(
        &self,
        tables: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Result<()> {
        let views = self.refilled_by(tables, expired);
        if !expired.is_before_format_3 {
            self.check_fillable(&views)?;
        }
        let Some(&loss) = self.losses(&views, tables, expired).first() else { return Ok(()) };
        Err(match tables.iter().all(|id| self.is_keyed(*id)) {
            true => self.refusal(loss, &format!("DELETE keeps that, and {TO_TRUNCATE_ANYWAY}")),
            false => self.refusal(loss, TO_TRUNCATE_ANYWAY),
        })
    }

    pub(crate) fn check_replacement(
        &self,
        replaced: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Result<()> {
        let losses = self.losses(replaced, &BTreeSet::new(), expired);
        let advice = "to start from the rows that are left, put WITH (forget_expired) before AS";
        losses.first().map_or(Ok(()), |loss| Err(self.refusal(*loss, advice)))
    }

    /// As its fill starts. A reader that has gained history since could be rewired by a new statement.
    fn check_logged_replacement(
        &self,
        statement: RelationId,
        replaced: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Result<()> {
        if release::replays_before(5) {
            return self.check_replacement(replaced, expired);
        }
        let named = self.unfilled.get(&statement).and_then(Purpose::replaces);
        self.check_replacement(&(replaced & &named.into_iter().collect()), expired)?;
        self.check_no_new_history(replaced, expired)
    }

    /// The same if a view is the first of a statement with `forget_expired`, which takes only the history
    /// of readers that cannot be rewired. It fails only where a new statement would rewire more of them.
    fn check_forgetful_replacement(&self, view: RelationId, expired: &Expired) -> Result<()> {
        let Some(&Purpose::Create { statement, replaces: Some(old) }) = self.unfilled.get(&view)
        else {
            return Ok(());
        };
        let [old, new] = [old, view].map(|id| &self.relations[&id]);
        if release::replays_before(5)
            || statement != view
            || self.must_keep_history(view)
            || old.columns != new.columns
        {
            return Ok(());
        }
        // What an earlier release's view may owe counts only for a fill, and not for such a statement.
        let mut expired = expired.clone();
        let is_exact = |it: &Relation| !it.has_clock() || it.keeps_what_it_owes();
        expired
            .sources
            .retain(|(_, source)| self.relations.get(source).is_some_and(|it| is_exact(it)));
        let affected = self.with_dependents([old.id].into());
        let staying = self.readers_to_rewire(old, new, &affected, &expired).unwrap_or_default();
        self.check_no_new_history(&(&staying & &self.replaced_by(view)), &expired)
    }

    fn check_no_new_history(
        &self,
        readers: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> Result<()> {
        self.losses(readers, &BTreeSet::new(), expired).first().map_or(Ok(()), |loss| {
            let name = &self.relations[&loss.source].name;
            Err(Code::RETRY.error(format!("rows of {name} have expired during the replacement")))
        })
    }

    fn refusal(&self, Loss { view, source }: Loss, advice: &str) -> Error {
        let (view, source) = (&self.relations[&view].name, &self.relations[&source].name);
        Code::WRONG_STATE.error(format!(
            "materialized view {view} would lose what the expired rows of {source} gave it; {advice}"
        ))
    }

    /// What the truncations that are under way and must keep history would lose by a fill that starts
    /// now. What only one with `forget_expired` would lose is no reason to fail another.
    pub fn forbidden_losses(&self, expired: &Expired) -> Vec<Loss> {
        let own = self.refilled_by(&(&self.truncating & &self.keeps_history), expired);
        self.losses(&own, &self.truncating, expired)
    }

    /// Gives up the statements that must keep history, and would lose some if these views were
    /// filled now. Returns whether there were any.
    pub(crate) fn fail_lossy_statements(
        &mut self,
        views: &BTreeSet<RelationId>,
        expired: &Expired,
    ) -> bool {
        let mut has_failed = false;
        for &id in views {
            if let Err(retry) = self.check_forgetful_replacement(id, expired) {
                self.note_failure(id, retry);
                self.withdraw(id);
                has_failed = true;
            }
        }
        for id in self.keeps_history.clone() {
            let loses_nothing = || self.forbidden_losses(expired).is_empty();
            let outcome = match self.truncating.contains(&id) {
                true if !expired.is_before_format_3 && loses_nothing() => {
                    self.check_fillable(&self.refilled_by(&self.truncating, expired))
                }
                true => self.check_truncation(&self.truncating, expired),
                false if views.contains(&id) => {
                    let (mut replaced, heir) =
                        (self.replaced_by(id), self.heir_among(views, expired));
                    replaced.retain(|view| heir.is_none_or(|[_, old]| old != *view));
                    self.check_inheritance(id, views, expired)
                        .and(self.check_logged_replacement(id, &replaced, expired))
                }
                false => Ok(()),
            };
            let Err(refusal) = outcome else { continue };
            let failed = match self.truncating.contains(&id) {
                true => &self.truncating & &self.keeps_history,
                false => [id].into(),
            };
            // The streams of one statement fail together, and which those are is not known here.
            let is_bystander = |id: RelationId| {
                let views = self.refilled_by(&[id].into(), expired);
                self.truncating.contains(&id)
                    && self.losses(&views, &self.truncating, expired).is_empty()
            };
            let failed: Vec<_> = failed.into_iter().map(|id| (id, is_bystander(id))).collect();
            for (id, is_bystander) in failed {
                let retry = || Code::RETRY.error("a concurrent TRUNCATE was refused; try again");
                self.note_failure(id, if is_bystander { retry() } else { refusal.clone() });
                self.truncating.remove(&id);
                self.withdraw(id);
            }
            has_failed = true;
        }
        self.forget_unused();
        has_failed
    }

    /// Whether a statement that is under way must fail rather than lose history.
    pub fn must_keep_history(&self, statement: RelationId) -> bool {
        self.keeps_history.contains(&statement)
    }

    /// The views whose places a statement's views are to take.
    fn replaced_by(&self, statement: RelationId) -> BTreeSet<RelationId> {
        let own = self.unfilled.values().filter(|purpose| purpose.statement() == Some(statement));
        own.filter_map(Purpose::replaces).collect()
    }
}
