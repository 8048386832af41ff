//! One view's use of a model that holds only one share's substations.
//!
//! A view that groups by substation needs nothing more: each share checks its own rows of it. Any
//! other view rests on a few sums by group, and those add up over the shares. So every share works
//! the view out and lends the sums that it took on the way. The first share takes the same sums in
//! the same order, adds the lent ones to each, and so arrives at the whole view.

use std::cell::RefCell;
use std::ops::Deref;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::model::{Grain, Group, Grouping, Model, Traits};
use super::tally::{Measure, Stat};
use super::{families, singles};
use crate::check::expected::Expected;
use crate::clock::Micros;

/// Groups, and as many stats for each.
#[derive(Serialize, Deserialize)]
pub struct Sums(Vec<Group>, Vec<Stat>);

/// What one share lends for one view.
pub type Lent = Vec<Sums>;

enum Role {
    Lends(Lent),
    Takes(Vec<std::vec::IntoIter<Sums>>),
}

pub struct Pooled<'a> {
    model: &'a Model,
    role: RefCell<Role>,
}

impl Deref for Pooled<'_> {
    type Target = Model;

    fn deref(&self) -> &Model {
        self.model
    }
}

/// Whether each row of the view follows from the readings of the substation that it names.
pub fn is_by_substation(name: &str) -> bool {
    families::is_by_substation(name) || singles::is_by_substation(name)
}

/// The view's rows, given what the other shares lent for it.
pub fn view(model: &Model, name: &str, now: Micros, lent: Vec<Lent>) -> Vec<Expected> {
    let role = Role::Takes(lent.into_iter().map(Vec::into_iter).collect());
    Pooled { model, role: role.into() }.rows(name, now)
}

pub fn lend(model: &Model, name: &str, now: Micros) -> Lent {
    let pooled = Pooled { model, role: Role::Lends(Vec::new()).into() };
    pooled.rows(name, now);
    match pooled.role.into_inner() {
        Role::Lends(lent) => lent,
        Role::Takes(_) => unreachable!("a role does not change"),
    }
}

impl Pooled<'_> {
    fn rows(&self, name: &str, now: Micros) -> Vec<Expected> {
        let rows = families::view(self, name).or_else(|| singles::view(self, name, now));
        rows.unwrap_or_else(|| panic!("the model has no view {name}"))
    }

    fn pool<const N: usize>(&self, groups: &mut HashMap<Group, [Stat; N]>) {
        match &mut *self.role.borrow_mut() {
            Role::Lends(lent) => {
                let stats = groups.values().flatten().copied().collect();
                lent.push(Sums(groups.keys().copied().collect(), stats));
            }
            Role::Takes(shares) => {
                for Sums(keys, stats) in shares.iter_mut().flat_map(Iterator::next) {
                    for (group, theirs) in keys.into_iter().zip(stats.chunks(N)) {
                        let own = groups.entry(group).or_insert([Stat::default(); N]);
                        own.iter_mut().zip(theirs).for_each(|(own, theirs)| own.merge(theirs));
                    }
                }
            }
        }
    }

    /// The measures for each group that has a value of the first.
    pub fn roll_up<const N: usize>(
        &self,
        grain: Grain,
        grouping: Grouping,
        filter: impl Fn(&Traits) -> bool,
        measures: [Measure; N],
    ) -> HashMap<Group, [Stat; N]> {
        let mut groups = HashMap::new();
        for (traits, tally) in self.tallies(grain) {
            if filter(traits) && tally.get(measures[0]).n > 0 {
                let stats = groups.entry(grouping.group(traits)).or_insert([Stat::default(); N]);
                stats.iter_mut().zip(measures).for_each(|(stat, of)| stat.merge(tally.get(of)));
            }
        }
        self.pool(&mut groups);
        groups
    }

    /// The sum of the weights for each group.
    pub fn count(
        &self,
        weights: impl Iterator<Item = (Group, i64)>,
    ) -> impl Iterator<Item = (Group, i64)> {
        let mut groups = HashMap::<_, [Stat; 1]>::new();
        weights.for_each(|(group, weight)| groups.entry(group).or_default()[0].n += weight);
        self.pool(&mut groups);
        groups.into_iter().map(|(group, [stat])| (group, stat.n))
    }
}
