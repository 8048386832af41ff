//! The versions before the last committed one, each as a *step* from the one before.
//!
//! A step usually puts the attempt's own runs on their stacks. Those are on disk already, in the log,
//! whereas the layers that merges made in between would have to be written only to be deleted. So a
//! version of history has deeper stacks than it had when it was new, and reads the same. A step
//! gives a stack as it really was only at a checkpoint, or when it would grow too deep.
//!
//! Invariant: the first step is whole, and no committed version after it is missing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::slice;
use std::sync::Arc;

use tidemark_base::{ArrangementId, Attempt};

use crate::layer::Layer;
use crate::version::{Stack, Version};

/// The most layers that steps put on one real stack. A read may look at each.
const MAX_PUSHES: u32 = if cfg!(test) { 7 } else { 384 };

#[derive(Clone)]
pub enum Edit {
    Push(Arc<Layer>),
    /// It is empty if the stack is gone.
    Set(Stack),
}

pub struct Step {
    /// It starts from nothing, and not from the version before.
    pub is_whole: bool,
    pub edits: Vec<(ArrangementId, Edit)>,
    /// See [`Version::internal`].
    pub internal: Vec<ArrangementId>,
}

/// What an attempt did to the version before it.
pub struct Effect {
    pub dropped: Vec<Range<ArrangementId>>,
    pub layers: BTreeMap<ArrangementId, Arc<Layer>>,
}

pub type Steps = BTreeMap<Attempt, Arc<Step>>;

#[derive(Default)]
pub struct History {
    pub steps: Steps,
    /// The stacks as of the last step, and how many layers have been pushed on each.
    pushes: BTreeMap<ArrangementId, u32>,
}

impl Step {
    pub fn whole(version: &Version) -> Self {
        let edits = version.stacks.iter().map(|(id, stack)| (*id, Edit::Set(stack.clone())));
        Self { is_whole: true, edits: edits.collect(), internal: version.internal.clone() }
    }

    pub fn layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.edits.iter().flat_map(|(_, edit)| match edit {
            Edit::Push(layer) => slice::from_ref(layer),
            Edit::Set(stack) => stack,
        })
    }

    /// What a checkpoint would have to write for it.
    fn unsaved_bytes(&self) -> u64 {
        self.layers().filter(|layer| layer.needs_writing()).map(|layer| layer.bytes).sum()
    }
}

/// The version that some steps lead to, from nothing.
pub fn replay<'a>(steps: impl IntoIterator<Item = &'a Arc<Step>>) -> Version {
    let (mut stacks, mut internal) = (BTreeMap::<_, Vec<_>>::new(), &[][..]);
    for step in steps {
        if step.is_whole {
            stacks.clear();
        }
        for (id, edit) in &step.edits {
            match edit {
                Edit::Push(layer) => stacks.entry(*id).or_default().push(layer),
                Edit::Set(stack) if stack.is_empty() => drop(stacks.remove(id)),
                Edit::Set(stack) => drop(stacks.insert(*id, stack.iter().collect())),
            }
        }
        internal = &step.internal;
    }
    let stacks = stacks.into_iter().map(|(id, stack)| (id, stack.into_iter().cloned().collect()));
    Version { stacks: stacks.collect(), internal: internal.into() }
}

impl History {
    /// The next step must be recorded without an effect.
    pub fn of(steps: Steps) -> Self {
        Self { steps, pushes: BTreeMap::new() }
    }

    pub fn last(&self) -> Option<Attempt> {
        self.steps.keys().next_back().copied()
    }

    /// Adds the version that follows the last one. Without its `effect`, its step is whole.
    pub fn record(&mut self, attempt: Attempt, version: &Version, effect: Option<Effect>) {
        let mut effect = effect.filter(|_| !self.steps.is_empty());
        let (is_whole, mut edits) = (effect.is_none(), Vec::new());
        let is_kept = |id: &_| version.stacks.contains_key(id) && !version.internal.contains(id);
        self.pushes.retain(|id, _| {
            let Some(Effect { dropped, .. }) = &effect else { return false };
            let is_gone = !is_kept(id);
            edits.extend(is_gone.then(|| (*id, Edit::Set(Stack::default()))));
            !is_gone && !dropped.iter().any(|range| range.contains(id))
        });
        for (id, stack) in version.stacks.iter().filter(|(id, _)| !version.internal.contains(id)) {
            let own = effect.as_mut().and_then(|effect| effect.layers.remove(id));
            match (self.pushes.get_mut(id), own) {
                (Some(_), None) => {}
                (Some(pushes), Some(own)) if *pushes < MAX_PUSHES => {
                    *pushes += 1;
                    edits.push((*id, Edit::Push(own)));
                }
                _ => {
                    self.pushes.insert(*id, 0);
                    edits.push((*id, Edit::Set(stack.clone())));
                }
            }
        }
        let internal = version.internal.clone();
        self.steps.insert(attempt, Arc::new(Step { is_whole, edits, internal }));
    }

    /// The steps that lead to a version, if it is here. They may start from a `known` earlier one.
    pub fn path_to(
        &self,
        attempt: Attempt,
        known: Option<(&Attempt, &Arc<Version>)>,
    ) -> Option<Vec<Arc<Step>>> {
        self.steps.get(&attempt)?;
        let mut path = Vec::new();
        for (at, step) in self.steps.range(..=attempt).rev() {
            let step = match known {
                Some((known, version)) if known == at => Step::whole(&version.as_history()).into(),
                _ => step.clone(),
            };
            if path.push_mut(step).is_whole {
                break;
            }
        }
        path.reverse();
        Some(path)
    }

    /// Gives `visit` one stack as the steps have it at each version.
    pub fn trace(&self, arrangement: ArrangementId, mut visit: impl FnMut(Attempt, &[Arc<Layer>])) {
        let mut stack = Vec::new();
        for (at, step) in &self.steps {
            if step.is_whole {
                stack.clear();
            }
            for (_, edit) in step.edits.iter().filter(|(id, _)| *id == arrangement) {
                match edit {
                    Edit::Push(layer) => stack.push(layer.clone()),
                    Edit::Set(all) => stack = all.to_vec(),
                }
            }
            visit(*at, &stack);
        }
    }

    /// Starts at the version that was current at `oldest`, and returns the steps that have gone.
    /// It starts with the `real` form of that version unless more of it would have to be written.
    pub fn start_at(&mut self, oldest: Attempt, real: Option<&Arc<Version>>) -> Steps {
        let Some((&first, step)) = self.steps.range(..=oldest).next_back() else {
            return Steps::new();
        };
        if !step.is_whole {
            let replayed = Step::whole(&replay(self.path_to(first, None).iter().flatten()));
            let forms = real.map(|it| Step::whole(&it.as_history())).into_iter().chain([replayed]);
            self.steps.extend(forms.min_by_key(Step::unsaved_bytes).map(|it| (first, it.into())));
        }
        let kept = self.steps.split_off(&first);
        std::mem::replace(&mut self.steps, kept)
    }
}
