//! Which aggregates and tops can have their rows [deferred](crate::runtime::deferral), and what later
//! tasks see of each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::ArrangementId;
use tidemark_catalog::Relation;

use crate::operators::aggregate::{Combine, Interest, Kind as PartKind, Slot, Term};
use crate::plan::derived::Derived;
use crate::plan::gates::Name;
use crate::plan::task::{Rank, Sender, View, Work};
use crate::row::frame::ExprId;
use crate::row::mail::TaskId;
use crate::{Plan, VertexId};

/// Those of a plan.
#[derive(Debug, Default)]
pub(crate) struct Deferrals {
    pub all: Vec<Arc<Deferral>>,
    /// By the first arrangement of each of their targets.
    pub by_target: BTreeMap<ArrangementId, Deferred>,
}

/// The aggregates and tops of one cohort that are straight over a stream, and their queue.
#[derive(Debug)]
pub(crate) struct Deferral {
    pub queue: ArrangementId,
    pub stream: Arc<Relation>,
    /// The task that combines their rows.
    pub task: TaskId,
    pub combine: Arc<Combine>,
    pub targets: Vec<Target>,
}

#[derive(Debug)]
pub(crate) struct Target {
    pub state: ArrangementId,
    pub task: TaskId,
    pub kind: Kind,
    /// The stream's columns that choose its partition, unless it cannot be deferred.
    pub key: Option<Vec<usize>>,
    /// What later tasks see of it in each epoch. A view that is only read sees nothing.
    pub followed: Interest,
    /// Whether a rollup takes its partial results.
    pub is_facts: bool,
    /// Whether later tasks see too much of it for rows to wait, unless it has a mirror.
    pub needs_mirror: bool,
    pub exprs: Vec<ExprId>,
    pub views: Vec<TaskId>,
}

#[derive(Debug)]
pub(crate) enum Kind {
    /// By its position among the combine's members or tops.
    Member(usize),
    Top(usize),
    /// With the position of its top among the targets.
    Derived(Box<(usize, Derived)>),
}

impl Deferral {
    /// The target through which this one gets the stream's rows, which is itself unless it is derived.
    pub fn source_of<'a>(&'a self, target: &'a Target) -> &'a Target {
        if let Kind::Derived(it) = &target.kind { &self.targets[it.0] } else { target }
    }

    /// The distinct keys by which some target can be deferred.
    pub fn keys(&self) -> BTreeSet<&[usize]> {
        self.targets.iter().filter_map(|target| target.key.as_deref()).collect()
    }
}

impl Plan {
    /// Gives each combine over a stream its deferral, once all tasks are known.
    pub(crate) fn index_deferrals(&mut self) {
        let mut followers = vec![Vec::new(); self.tasks.len()];
        for (id, task) in self.tasks.iter().enumerate() {
            task.inputs.iter().for_each(|&input| followers[input].push(id));
        }
        for (task, combining) in self.tasks.iter().enumerate() {
            let Work::Send(Sender::Combine(combine)) = &combining.work else { continue };
            let source = &self.tasks[combining.inputs[0]];
            let (Work::Stream(stream), Some(cohort), Some(vertex)) =
                (&source.work, source.cohort, source.site)
            else {
                continue;
            };
            let takers =
                followers[task].iter().flat_map(|it| [it].into_iter().chain(&followers[*it]));
            let mut targets =
                Vec::from_iter(takers.filter_map(|&it| self.target(combine, it, &followers[it])));
            let tops = targets.iter().enumerate().filter(|it| it.1.key.is_some());
            let derived = tops.flat_map(|top| self.derived_targets(top, &followers));
            targets.extend(Vec::from_iter(derived));
            let deferral = Arc::new(Deferral {
                queue: Name::Deferred(VertexId(vertex as usize)).queue(cohort),
                stream: Arc::clone(&self.streams[stream]),
                task,
                combine: Arc::clone(combine),
                targets,
            });
            for (index, target) in deferral.targets.iter().enumerate() {
                self.deferrals
                    .by_target
                    .insert(target.state, Deferred(Arc::clone(&deferral), index));
            }
            self.deferrals.all.push(deferral);
        }
    }

    fn derived_targets(
        &self,
        (index, top): (usize, &Target),
        followers: &[Vec<TaskId>],
    ) -> Vec<Target> {
        let target = |(task, derived): (TaskId, Derived)| Target {
            state: self.tasks[task].state,
            task,
            kind: Kind::Derived(Box::new((index, derived))),
            key: top.key.clone(),
            followed: Interest::default(),
            is_facts: false,
            needs_mirror: true,
            exprs: Vec::new(),
            views: Vec::new(),
        };
        let firsts = followers[top.task].iter();
        firsts.filter_map(|&first| Derived::of(&self.tasks, followers, first)).map(target).collect()
    }

    /// What a task is to the combine's deferral, if it stores one of the combine's results.
    fn target(&self, combine: &Combine, task: TaskId, followers: &[TaskId]) -> Option<Target> {
        let (kind, keys, partition_keys, exprs) = match &self.tasks[task].work {
            Work::Merge(merge) => {
                let mut members = combine.members.iter();
                let index = members.position(|it| Arc::ptr_eq(&it.schema, &merge.schema))?;
                let (keys, parts) = (combine.members[index].keys.all(), &merge.schema.layout.parts);
                let exprs = parts.iter().flat_map(|(it, _)| it.filter.iter().chain(&it.argument));
                // Its letters have the keys of its family, whichever of these that is in a later plan.
                let kin = combine
                    .members
                    .iter()
                    .filter(|it| it.keys.leading == combine.members[index].keys.leading);
                let exprs = exprs.copied().chain(kin.flat_map(|it| it.keys.all())).collect();
                (Kind::Member(index), keys, merge.schema.partition_keys, exprs)
            }
            Work::Top(Rank { ranking, .. }) => {
                let index = combine.tops.iter().position(|it| Arc::ptr_eq(&it.ranking, ranking))?;
                let top = &combine.tops[index];
                let exprs = [&top.filter[..], &top.columns].concat();
                (Kind::Top(index), top.keys(), ranking.partition_keys, exprs)
            }
            _ => return None,
        };
        let key = keys[..partition_keys].iter().map(|&key| combine.program.column_of(key));
        let mut target = Target {
            state: self.tasks[task].state,
            task,
            kind,
            key: key.collect::<Option<Vec<_>>>().filter(|key| !key.is_empty()),
            followed: Interest::default(),
            is_facts: false,
            needs_mirror: false,
            exprs,
            views: Vec::new(),
        };
        let mut can_wait = !self.retentions.sweeps.contains_key(&target.state)
            // A drain cannot be stopped.
            && target.exprs.iter().all(|&it| combine.program.scalar(it).is_quick());
        let mut sees_all = false;
        for &follower in followers {
            match (&self.tasks[follower].work, &target.kind) {
                (Work::View(View { stored, .. }), _) if stored.index.is_some() => can_wait = false,
                (Work::View(View { stored, .. }), _) if !stored.mapper.is_tame => sees_all = true,
                (Work::View(View { is_imported: false, .. }), _) => target.views.push(follower),
                (Work::Probe(_), _) => target.is_facts = true,
                (work, &Kind::Member(member)) if let Some((mapper, wanted)) = work.mapping() => {
                    mapper.follow_groups(
                        &wanted,
                        &combine.members[member].schema,
                        &mut target.followed,
                    );
                }
                _ => sees_all = true,
            }
        }
        sees_all |= target.followed.slots.iter().any(|slot| matches!(slot, Slot::Long(_)));
        let member = target.member().map(|member| &combine.members[member]);
        let mut parts = member.iter().flat_map(|it| &it.schema.layout.parts);
        // A few million ordinary intervals add up to more than one can hold.
        can_wait &= parts.clone().all(|(part, _)| part.kind != PartKind::Sum(Term::Nanos));
        let sees_each_row =
            parts.any(|(part, slot)| part.filter.is_empty() && target.followed.adds_up(*slot));
        // The groups of past times would soon make a mirror too large.
        let can_mirror = !target.is_facts && member.is_none_or(|it| it.keys.time.is_none());
        if can_mirror && (sees_all || sees_each_row) {
            (target.needs_mirror, target.followed) = (true, Interest::default());
        } else {
            can_wait &= !sees_all;
        }
        target.key.take_if(|_| !can_wait);
        Some(target)
    }
}

impl Target {
    pub fn top(&self) -> Option<usize> {
        if let Kind::Top(top) = self.kind { Some(top) } else { None }
    }

    pub fn derived(&self) -> Option<&Derived> {
        if let Kind::Derived(it) = &self.kind { Some(&it.1) } else { None }
    }

    pub fn member(&self) -> Option<usize> {
        if let Kind::Member(member) = self.kind { Some(member) } else { None }
    }
}

/// One target of a deferral.
#[derive(Clone, Debug)]
pub(crate) struct Deferred(pub Arc<Deferral>, pub usize);

impl Deferred {
    pub fn target(&self) -> &Target {
        &self.0.targets[self.1]
    }
}
