//! One version of a partition: a stack of layers for each arrangement.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{ArrangementId, Code, Error, Result, Set};

use crate::layer::Layer;
use crate::{KeyRange, Search, StateRead, Visit, probe};

/// Oldest first. The layers that come from merges lie below those that come from the log.
pub type Stack = Arc<[Arc<Layer>]>;

#[derive(Clone, Default)]
pub struct Version {
    pub stacks: BTreeMap<ArrangementId, Stack>,
    /// The arrangements that it gives up when it becomes history. Reading one then is an error.
    pub internal: Vec<ArrangementId>,
}

impl Version {
    pub fn layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.stacks.values().flat_map(|stack| stack.iter())
    }

    pub fn stack(&self, arrangement: ArrangementId) -> &[Arc<Layer>] {
        self.stacks.get(&arrangement).map_or(&[], |stack| stack)
    }

    /// Whether it still has arrangements to give up.
    pub fn has_internal(&self) -> bool {
        self.internal.iter().any(|id| self.stacks.contains_key(id))
    }

    pub fn as_history(self: &Arc<Self>) -> Arc<Self> {
        let mut version = self.clone();
        if self.has_internal() {
            Arc::make_mut(&mut version).stacks.retain(|id, _| !self.internal.contains(id));
        }
        version
    }

    /// Opens an arrangement's layers, unless they have been given up.
    pub fn readable(&self, arrangement: ArrangementId) -> Result<&[Arc<Layer>]> {
        match self.stack(arrangement) {
            [] if self.internal.contains(&arrangement) => Err(too_old()),
            stack => stack.iter().try_for_each(|layer| layer.open()).map(|()| stack),
        }
    }

    pub fn push(&mut self, arrangement: ArrangementId, layer: Arc<Layer>) {
        let stack = self.stack(arrangement).iter().cloned().chain([layer]).collect();
        self.stacks.insert(arrangement, stack);
    }

    /// Where these layers lie, next to each other, in an arrangement's stack.
    pub fn locate(&self, arrangement: ArrangementId, layers: &[Arc<Layer>]) -> Option<usize> {
        let is_match = |window: &[_]| window.iter().zip(layers).all(|(a, b)| Arc::ptr_eq(a, b));
        self.stack(arrangement).windows(layers.len()).position(is_match)
    }

    /// Replaces `count` layers from `start` on.
    pub fn replace(
        &mut self,
        arrangement: ArrangementId,
        start: usize,
        count: usize,
        with: &[Arc<Layer>],
    ) {
        let mut stack = self.stack(arrangement).to_vec();
        stack.splice(start..start + count, with.iter().cloned());
        match stack.is_empty() {
            true => {
                self.internal.retain(|id| *id != arrangement);
                self.stacks.remove(&arrangement)
            }
            false => self.stacks.insert(arrangement, stack.into()),
        };
    }
}

impl StateRead for Version {
    fn stored_bytes(&self, arrangements: std::ops::Range<ArrangementId>) -> u64 {
        self.stacks.range(arrangements).flat_map(|(_, stack)| stack.iter()).map(|it| it.bytes).sum()
    }

    fn is_in_memory(&self, arrangement: ArrangementId) -> bool {
        self.stack(arrangement).iter().all(|layer| layer.is_in_memory())
    }

    fn arrangements(&self) -> Result<Vec<ArrangementId>> {
        self.internal.iter().try_for_each(|id| self.readable(*id).map(drop))?;
        Ok(self.stacks.keys().copied().collect())
    }

    fn get_many(
        &self,
        arrangement: ArrangementId,
        keys: &[&[u8]],
        found: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        probe::get_many(self.readable(arrangement)?, keys, found)
    }

    fn scan(
        &self,
        arrangement: ArrangementId,
        ranges: &[KeyRange],
        visit: &mut Visit,
    ) -> Result<()> {
        Search::default().scan(self.readable(arrangement)?, ranges, visit)
    }

    fn search(
        &self,
        arrangement: ArrangementId,
        ranges: &[KeyRange],
        search: Search,
        visit: &mut Visit,
    ) -> Result<()> {
        search.run(self.readable(arrangement)?, ranges, visit)
    }
}

pub fn has(stack: &[Arc<Layer>], layer: &Arc<Layer>) -> bool {
    stack.iter().any(|other| Arc::ptr_eq(other, layer))
}

pub fn too_old() -> Error {
    Code::EPOCH_TOO_OLD.error("this replica no longer has the views at that epoch")
}

/// The layers of some versions, each once.
pub fn distinct_layers<'a>(versions: impl Iterator<Item = &'a Arc<Version>>) -> Vec<Arc<Layer>> {
    let mut seen = Set::default();
    let layers = versions.flat_map(|version| version.layers());
    layers.filter(|layer| seen.insert(Arc::as_ptr(layer))).cloned().collect()
}
