//! The [placement](Placement) of every arrangement that a plan uses.
//!
//! One that declares none counts as local. So an oversight makes a split wait, and loses nothing.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::ArrangementId;

use crate::operators::aggregate::Schema;
use crate::operators::ids::{
    CLAIMS, LAYOUT, SPLIT_CURSOR, VERTEX_ARRANGEMENTS, WATCHES, clocks_of, errors_of, legacy_of,
};
use crate::plan::retention::CURSORS;
use crate::plan::task::{RollupMerge, Task, Work};
use crate::{Placement, Plan, codec};

pub(crate) struct Placements<'a> {
    declared: BTreeMap<ArrangementId, Placement<'a>>,
    /// See [`Plan::states`].
    states: BTreeSet<ArrangementId>,
}

impl<'a> Placements<'a> {
    /// A split that does not copy errors waits for the views that fail.
    pub fn new(plan: &'a Plan, copies_errors: bool) -> Self {
        let mut this = Self { declared: BTreeMap::new(), states: plan.states() };
        this.states.insert(CLAIMS);
        // A correction whose watch is gone starts again.
        for id in [WATCHES, SPLIT_CURSOR, LAYOUT] {
            this.declare(id, [Placement::Nowhere]);
        }
        this.declare(CLAIMS, [by_key_from(size_of::<u64>())]);
        for &cohort in &plan.cohorts {
            this.declare(clocks_of(cohort), [Placement::Everywhere]);
            this.declare(legacy_of(cohort), [Placement::Anywhere]);
            let errors = if copies_errors { Placement::Anywhere } else { Placement::Nowhere };
            this.declare(errors_of(cohort), [errors]);
        }
        for task in &plan.tasks {
            this.declare(task.state, placements_of(task));
        }
        for task in &plan.tasks {
            this.declare(ArrangementId(task.state.0 + CURSORS), [Placement::Nowhere]);
            if has_cursor(&task.work) {
                this.declare(task.state, [Placement::Everywhere]);
            }
        }
        // It also waits until no row is queued or deferred, which their headers tell.
        let deferrals = plan.deferrals.all.iter().map(|it| it.queue);
        for queue in plan.queues().into_iter().chain(deferrals) {
            this.declare(queue, (0..VERTEX_ARRANGEMENTS).map(|_| Placement::Nowhere));
        }
        this
    }

    /// The first declaration of an arrangement counts.
    fn declare(&mut self, first: ArrangementId, all: impl IntoIterator<Item = Placement<'a>>) {
        for (id, placement) in (first.0..).zip(all) {
            self.declared.entry(ArrangementId(id)).or_insert(placement);
        }
    }

    pub fn notes(&self) -> impl Iterator<Item = ArrangementId> {
        self.declared.iter().filter(|(_, it)| matches!(it, Placement::Note)).map(|(id, _)| *id)
    }

    pub fn of(&self, id: ArrangementId) -> &Placement<'a> {
        let is_used = self.states.contains(&ArrangementId(id.0 - id.0 % VERTEX_ARRANGEMENTS));
        self.declared.get(&id).unwrap_or(if is_used {
            &Placement::Local
        } else {
            &Placement::Nowhere
        })
    }
}

fn by_key_from<'a>(start: usize) -> Placement<'a> {
    Placement::by_key(move |keys| {
        keys.iter().map(|key| key.get(start..).ok_or_else(codec::malformed)).collect()
    })
}

/// Whether its vertex may have an [import's](super::import) cursor, or have had one.
fn has_cursor(work: &Work) -> bool {
    use Work::*;
    matches!(work, Stream(_) | Import(_) | SlicedImport(_) | Union | Map(_))
}

/// Those of a task's first few arrangements.
fn placements_of(task: &Task) -> Vec<Placement<'_>> {
    let by_prefix = || task.placed_by.as_ref().map(|it| Placement::by_columns(&task.types, it));
    match &task.work {
        // A grave that stands for another child's keys only makes an upsert conflict.
        Work::Table(_) => by_prefix().into_iter().chain([Placement::Everywhere]).collect(),
        Work::Arrange(_) | Work::Top(_) => by_prefix().into_iter().collect(),
        Work::Merge(merge) => of_groups(&merge.schema),
        Work::RollupMerge(RollupMerge { rollups, member }) => {
            of_groups(&rollups.members[*member].schema)
        }
        Work::Operator(apply) => apply.operator.placements(),
        _ => Vec::new(),
    }
}

/// The groups, the two arrangements of their extremes' values, the aggregate's marks, and its heirlooms.
fn of_groups(schema: &Schema) -> Vec<Placement<'static>> {
    let by_group = || Placement::ByPrefix(schema.key_types[..schema.partition_keys].to_vec());
    vec![by_group(), by_group(), by_group(), Placement::Everywhere, by_group()]
}
