//! Deferral: a stream's rows wait at their key's owner, and reach large aggregates and tops in bulk.
//!
//! A short epoch touches nearly every busy key, and rewriting a stored group costs far more than
//! storing the few rows that changed it. So an owner that is [forwarded](crate::runtime::forward) many rows
//! appends them to a [queue](queue), divided into *stripes* by their key. Each stripe is *drained*
//! into the stored groups once a cycle, a few stripes an epoch. The queue is view state like any
//! other: it is staged, replicated, kept in history and backed up.
//!
//! | step | see |
//! |---|---|
//! | Choosing what is deferred, and splitting an epoch's rows | [`split`] |
//! | Telling the rows that a later task could notice | [`prefilter`] |
//! | Which accumulators get a row when | [`scopes`] |
//! | An owner's turn: corrections, what is due, and appending | [`turn`] |
//! | Combining the rows that are due | [`drain`] |
//! | Targets of which later tasks see every change | [`mirrors`] |
//! | Reading stored groups together with the rows that wait | [`read`] |
//!
//! Invariants:
//!
//! 1. A target that is *owed* the queue holds its stored state plus all of the queue's rows. Every
//!    other target has had those rows. Whatever reads an owed target's state [adds them](read).
//! 2. No waiting row can change what a later task sees of a target. A row that starts a followed
//!    group is *prompt*: it is merged in its epoch, and does not wait. A followed extreme gets a row
//!    that beats it at once, and again with the drain. A followed count or sum is *paid* at once.
//!    A *mirrored* target is exempt: later tasks see its mirror, which gets every row at once.
//! 3. A rollup gets each row's partial results in the row's epoch, and never from a drain.
//! 4. No row is retracted while rows of its stripe wait. Its correction is postponed, the stripe is
//!    drained, and it is *held*: its rows are prompt until the correction has had time to return.
//! 5. A row whose expressions fail does not wait, nor does any row of a view whose last expressions
//!    [can fail](tame), nor a number that is near the end of its type's range, nor any row of an
//!    aggregate that has had such a sum.
//!
//! What an owner remembers between epochs ([`Resident`]) only saves work. Without it more rows are prompt, and mirrors are made again.

mod drain;
mod mirrors;
mod prefilter;
mod queue;
mod read;
mod scopes;
mod split;
mod tame;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{ArrangementId, Budget, PartitionId, Reservation, Timestamp};
use tidemark_catalog::Relation;

use crate::operators::aggregate::{Combine, Interest, Kind as PartKind, Partners, Slot, Term};
use crate::operators::arrangement::Mirror;
use crate::plan::task::{Sender, TaskId, Work};
use crate::row::frame::ExprId;
use crate::runtime::backlog::Name;
use crate::{Batch, Plan, VertexId, codec};

pub(crate) use drain::{Drain, Drained};
pub(crate) use read::{Deferred, Source};
pub(crate) use split::Splitter;
pub(crate) use tame::{is_tame, marks_of, note_near_limit};
pub(crate) use turn::{Deferring, Owed, Splitters, post_retractions};

/// A partition's queue has this many stripes. It is part of the stored format.
const STRIPES: usize = 64;
/// What a row takes as it is drained, if it is a group of its own. One epoch may have to drain them all.
const DRAINED_ROW_BYTES: usize = 128;

/// When rows are deferred, and for how long. `journal/deferral.md` has the figures.
#[derive(Clone, Debug)]
pub struct DeferralPolicy {
    /// Each stripe is drained this often. A longer cycle stores less, and makes reads dearer.
    pub cycle: Duration,
    /// A stripe is drained early at this many rows, which bounds a drain and a key's read.
    pub stripe_rows: u64,
    /// The most that one queue holds in one partition.
    pub bytes: u64,
    /// Whether rows are deferred only where that is seen to pay. Otherwise all that can be are.
    pub is_selective: bool,
}

impl DeferralPolicy {
    /// For an owner whose epoch has this much memory for each partition.
    pub fn within(memory_bytes: usize) -> Self {
        Self {
            cycle: Duration::from_secs(12),
            stripe_rows: (memory_bytes / STRIPES / DRAINED_ROW_BYTES).clamp(1 << 10, 64 << 10)
                as u64,
            bytes: (memory_bytes / 4).min(64 << 20) as u64,
            is_selective: true,
        }
    }
}

/// The aggregates and tops of one cohort that are straight over a stream, and their queue.
#[derive(Debug)]
pub(crate) struct Deferral {
    pub queue: ArrangementId,
    pub stream: Arc<Relation>,
    /// The task that combines their rows.
    pub task: TaskId,
    combine: Arc<Combine>,
    targets: Vec<Target>,
}

#[derive(Debug)]
struct Target {
    state: ArrangementId,
    task: TaskId,
    kind: Kind,
    /// The stream's columns that choose its partition, unless it cannot be deferred.
    key: Option<Vec<usize>>,
    /// What later tasks see of it in each epoch. A view that is only read sees nothing.
    followed: Interest,
    /// Whether a rollup takes its partial results.
    is_facts: bool,
    /// Whether later tasks see too much of it for rows to wait, unless it has a mirror.
    needs_mirror: bool,
    exprs: Vec<ExprId>,
    views: Vec<TaskId>,
}

/// A position among the combine's members or tops.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Member(usize),
    Top(usize),
}

impl Deferral {
    /// The distinct keys by which some target can be deferred.
    pub fn keys(&self) -> BTreeSet<&[usize]> {
        self.targets.iter().filter_map(|target| target.key.as_deref()).collect()
    }
}

/// The partition and stripe of each row's key.
fn stripes_of(keys: &Batch, partitions: u32) -> impl Iterator<Item = (PartitionId, usize)> {
    // Partitions are ranges of a hash, so narrower ranges nest in them.
    let places = codec::partitions_of(&keys.columns, keys.len(), partitions * STRIPES as u32);
    places.into_iter().map(|it| (PartitionId(it.0 / STRIPES as u32), it.index() % STRIPES))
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
            let deferral = Arc::new(Deferral {
                queue: Name::Deferred(VertexId(vertex as usize)).queue(cohort),
                stream: Arc::clone(&self.streams[stream]),
                task,
                combine: Arc::clone(combine),
                targets: takers
                    .filter_map(|&it| self.target(combine, it, &followers[it]))
                    .collect(),
            });
            for (index, target) in deferral.targets.iter().enumerate() {
                self.deferred.insert(target.state, Deferred::new(&deferral, index));
            }
            self.deferrals.push(deferral);
        }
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
            Work::Top(ranking, _) => {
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
        let mut can_wait = !self.sweeps.contains_key(&target.state)
            // A drain cannot be stopped, and one value of text can take any time.
            && target.exprs.iter().map(|&it| combine.program.scalar(it)).all(|it| it.is_trivial() || !it.handles_text() && !it.is_lazy());
        let mut sees_all = false;
        for &follower in followers {
            match (&self.tasks[follower].work, kind) {
                (Work::View { stored, .. }, _) if stored.index.is_some() => can_wait = false,
                (Work::View { stored, .. }, _) if !stored.mapper.is_tame => sees_all = true,
                (Work::View { is_imported: false, .. }, _) => target.views.push(follower),
                (Work::Probe(_), _) => target.is_facts = true,
                (work, Kind::Member(member)) if let Some((mapper, wanted)) = work.mapping() => {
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

/// What a partition's owner remembers from one epoch to the very next. It is of use only if that
/// epoch was committed.
#[derive(Default)]
pub struct Resident {
    /// By queue.
    queues: BTreeMap<ArrangementId, Remembered>,
    /// By the task that probes them: the arrangement of a rollup's dimension, and its rows.
    pub(crate) partners: Mutex<BTreeMap<TaskId, (ArrangementId, Partners)>>,
    pub(crate) mirrors: BTreeMap<ArrangementId, Mirror>,
    /// No mirror is made before this, since memory was short.
    mirrorless_until: Timestamp,
    reserved: Option<Reservation>,
}

#[derive(Default)]
struct Remembered {
    prefilter: Option<prefilter::Prefilter>,
    /// How many rows the epoch left waiting.
    rows: u64,
    /// Deferring did not pay, and is not tried again before this.
    paused_until: Timestamp,
    /// For how many epochs in a row there have been enough rows to defer.
    streak: u32,
    /// For how many epochs in a row it has not paid.
    strikes: u32,
    /// The targets whose views had errors or that could not have a mirror, and until when they are not deferred.
    excluded: BTreeMap<ArrangementId, Timestamp>,
}

impl Resident {
    pub fn deferred_rows(&self) -> u64 {
        self.queues.values().map(|queue| queue.rows).sum()
    }

    /// What still holds if the next epoch has other tasks.
    pub(crate) fn for_another_plan(self) -> Self {
        Self { queues: BTreeMap::new(), partners: Mutex::default(), ..self }
    }

    /// Reserves its memory, or forgets what there is no room for.
    pub(crate) fn settle(&mut self, memory: &Budget, now: Timestamp) {
        let prefilters = self.queues.values().filter_map(|it| it.prefilter.as_ref());
        let partners = self.partners.get_mut().values().map(|it| it.1.size_bytes());
        let bytes: usize = prefilters
            .map(prefilter::Prefilter::size_bytes)
            .chain(partners)
            .chain(self.mirrors.values().map(Mirror::size_bytes))
            .sum();
        self.reserved = None;
        // The rest of the budget is for what the epoch's tasks make.
        let has_room = memory.used_bytes() + bytes <= memory.limit_bytes() / 2;
        self.reserved = memory.try_reserve(bytes).ok().filter(|_| has_room);
        if self.reserved.is_none() {
            if !std::mem::take(&mut self.mirrors).is_empty() {
                self.mirrorless_until = now + mirrors::PAUSE;
            }
            self.partners.get_mut().clear();
            self.queues.values_mut().for_each(|it| it.prefilter = None);
        }
    }
}
