//! Dividing a combine's work by when each accumulator gets a deferred row.

use std::sync::Arc;

use super::queue::{Debt, Terms};
use crate::operators::aggregate::{Audience, Layout, Scope, Sending, Slot};
use crate::plan::deferral::{Deferral, Target};

impl Deferral {
    /// What every row gets in its epoch: the targets that are not owed, the mirrors, the parts that are
    /// paid at once, and the owed facts for their rollups.
    pub(super) fn eager_scope(&self, terms: &Terms) -> Scope {
        let (owed, others): (Vec<&Target>, Vec<_>) =
            self.targets.iter().partition(|it| terms.owes(it.state));
        let mut sendings = self
            .sendings(Audience::Others, |it, _| !terms.owes(it.state) || terms.mirrors(it.state));
        let members =
            || owed.iter().filter_map(|it| Some((it, &self.combine.members[it.member()?])));
        // A whole family's letters may go to another partition, which defers other targets.
        for sending in
            sendings.iter_mut().filter(|own| members().all(|it| it.1.family != own.family))
        {
            sending.audience = Audience::All;
        }
        sendings.extend(self.owed_sendings(terms, |debt, slot| debt.paid.contains(&slot)));
        let facts = members().filter(|(target, _)| target.is_facts);
        let kept = facts
            .filter_map(|(it, member)| Some((it.member()?, Arc::clone(&member.schema.layout))));
        let mirrored = owed.iter().copied().filter(|it| terms.mirrors(it.state));
        let tops = tops_of(others, Audience::All).chain(tops_of(mirrored, Audience::Others));
        Scope { sendings, tops: tops.collect(), kept: kept.collect() }
    }

    /// The extremes that later tasks follow. It does no harm that a row reaches them twice.
    pub(super) fn record_scope(&self, terms: &Terms) -> Scope {
        let is_followed = |debt: &Debt, slot| {
            matches!(slot, Slot::Word(_)) && debt.followed.slots.contains(&slot)
        };
        Scope { sendings: self.owed_sendings(terms, is_followed), ..Scope::default() }
    }

    /// All that a waiting row has yet to reach.
    pub(super) fn owed_scope(&self, terms: &Terms) -> Scope {
        let sendings = self.owed_sendings(terms, |debt, slot| !debt.paid.contains(&slot));
        let owed = self.targets.iter().filter(|it| terms.owes(it.state));
        let (mirrored, plain): (Vec<_>, Vec<_>) = owed.partition(|it| terms.mirrors(it.state));
        let tops = tops_of(plain, Audience::All).chain(tops_of(mirrored, Audience::Owed));
        Scope { sendings, tops: tops.collect(), kept: Vec::new() }
    }

    /// The same for one target, whose results are kept if it is an aggregate.
    pub(super) fn read_scope(&self, target: &Target, debt: &Debt) -> Scope {
        let mut parts = Layout::default();
        self.add_parts(&mut parts, target, |slot| !debt.paid.contains(&slot));
        let kept = Vec::from_iter(target.member().map(|member| (member, Arc::new(parts))));
        Scope { sendings: Vec::new(), tops: tops_of([target], Audience::All).collect(), kept }
    }

    fn owed_sendings(&self, terms: &Terms, is_sent: impl Fn(&Debt, Slot) -> bool) -> Vec<Sending> {
        self.sendings(Audience::Owed, |target, slot| {
            terms.debt(target.state).is_some_and(|debt| is_sent(debt, slot))
        })
    }

    /// For each family that has any, the parts of its members that are sent.
    fn sendings(
        &self,
        audience: Audience,
        is_sent: impl Fn(&Target, Slot) -> bool,
    ) -> Vec<Sending> {
        let mut layouts = vec![Layout::default(); self.combine.families.len()];
        for (target, member) in self.targets.iter().filter_map(|it| Some((it, it.member()?))) {
            let parts = &mut layouts[self.combine.members[member].family];
            self.add_parts(parts, target, |slot| is_sent(target, slot));
        }
        let layouts = layouts.into_iter().enumerate().filter(|(_, parts)| !parts.parts.is_empty());
        let sending = |(family, parts): (usize, Layout)| {
            let whole = &self.combine.families[family].layout;
            let is_whole = parts.parts.len() == whole.parts.len();
            Sending {
                family,
                parts: if is_whole { Arc::clone(whole) } else { Arc::new(parts) },
                audience,
            }
        };
        layouts.map(sending).collect()
    }

    fn add_parts(&self, parts: &mut Layout, target: &Target, is_wanted: impl Fn(Slot) -> bool) {
        for (part, _) in self.parts_of(target).iter().filter(|(_, slot)| is_wanted(*slot)) {
            parts.add(part);
        }
    }

    /// An aggregate's accumulators. A top has none.
    pub(super) fn parts_of(&self, target: &Target) -> &[(crate::operators::aggregate::Part, Slot)] {
        target.member().map_or(&[], |member| &self.combine.members[member].schema.layout.parts)
    }
}

fn tops_of<'a>(
    targets: impl IntoIterator<Item = &'a Target>,
    audience: Audience,
) -> impl Iterator<Item = (usize, Audience)> {
    targets.into_iter().filter_map(Target::top).map(move |top| (top, audience))
}
