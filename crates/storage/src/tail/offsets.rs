//! How far each source has read the partitions whose rows come to this region.
//!
//! A source's write says where it begins, and is saved only if that is where the last one ended.
//! So two nodes that read the same partition, or one that sends a write again, cost only work.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidemark_base::{Cut, Position, RelationId, Result};
use tidemark_catalog::{EarlierOffsets, Offset, Offsets};

use crate::region::Region;

/// By source.
pub type SourceOffsets = BTreeMap<RelationId, Offsets>;

/// The records that a write stands for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advance {
    pub source: RelationId,
    pub steps: Vec<OffsetStep>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OffsetStep {
    pub partition: u32,
    /// What the region has for the partition, which is nothing before its first write.
    pub from: Option<Offset>,
    pub to: Offset,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SavedOffsets {
    /// Those of a dropped source stay, since a backup's epoch may still have it.
    newest: SourceOffsets,
    /// The writes since a backup began to look for its epoch.
    watched: Vec<(Position, Advance)>,
    /// Those of the tail's writes, which a recovery may take back.
    unflushed: VecDeque<(Position, Advance)>,
}

impl SavedOffsets {
    pub fn is_continued_by(&self, Advance { source, steps }: &Advance) -> bool {
        let saved = |partition| self.newest.get(source)?.get(&partition).copied();
        steps.iter().all(|step| saved(step.partition) == step.from)
    }

    pub fn advance(&mut self, position: Position, advance: Advance, is_watched: bool) {
        let steps = advance.steps.iter().map(|step| (step.partition, step.to));
        self.newest.entry(advance.source).or_default().extend(steps);
        self.unflushed.push_back((position, advance.clone()));
        match is_watched {
            true => self.watched.push((position, advance)),
            false => self.watched = Vec::new(),
        }
    }

    pub fn note_flushed(&mut self, end: Position) {
        self.unflushed.retain(|(at, _)| *at > end);
    }

    pub fn return_to(&mut self, earlier: EarlierOffsets) {
        for (source, partitions) in earlier {
            let offsets = self.newest.entry(source).or_default();
            offsets.retain(|partition, _| !partitions.contains_key(partition));
            offsets.extend(partitions.into_iter().filter_map(|(it, offset)| Some((it, offset?))));
        }
    }

    /// What they were at a position since which they have been watched.
    fn through(&self, end: Position) -> SourceOffsets {
        let mut all = self.newest.clone();
        for (_, later) in self.watched.iter().rev().take_while(|(at, _)| *at > end) {
            let offsets = all.entry(later.source).or_default();
            for step in &later.steps {
                offsets.remove(&step.partition);
                offsets.extend(step.from.map(|from| (step.partition, from)));
            }
        }
        all
    }
}

impl Region {
    /// The offsets as far as this replica has applied its log.
    pub fn offsets(&self) -> Result<SourceOffsets> {
        let tail = &self.contents.lock().tail;
        tail.check_applied(Position(0)).map(|()| tail.offsets.newest.clone())
    }

    /// Those of the sources' writes that are not flushed.
    pub fn advances(&self) -> BTreeMap<Position, Advance> {
        self.contents.lock().tail.offsets.unflushed.iter().cloned().collect()
    }

    /// The offsets at a cut, on the terms of [`Self::names`].
    pub fn offsets_at(&self, cut: &Cut) -> Result<SourceOffsets> {
        let tail = &self.contents.lock().tail;
        tail.names_at(cut).map(|_| tail.offsets.through(cut.end))
    }
}
