//! How far each source has read the partitions whose rows come to this region.
//!
//! A source's write says where it begins, and is saved only if that is where the last one ended.
//! So two nodes that read the same partition, or one that sends a write again, cost only work.
//!
//! A guarded write moves the offsets once its epoch has accepted it. The source's next write waits for that.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidemark_base::{Cut, Position, RelationId, Result};
use tidemark_catalog::{EarlierOffsets, Offset, Offsets};

use crate::entry::Outcome;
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
    /// Those of the writes that await a verdict, of which a source has at most one.
    pub unsettled: BTreeMap<Position, Advance>,
}

impl SavedOffsets {
    pub fn refusal(&self, Advance { source, steps }: &Advance) -> Option<Outcome> {
        if self.unsettled.values().any(|earlier| earlier.source == *source) {
            return Some(Outcome::Undecided);
        }
        let saved = |partition| self.newest.get(source)?.get(&partition).copied();
        steps
            .iter()
            .any(|step| saved(step.partition) != step.from)
            .then_some(Outcome::OutOfSequence)
    }

    pub fn advance(&mut self, position: Position, advance: Advance, is_watched: bool) {
        take(&mut self.newest, &advance);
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

    /// Returns to before a write, unless they are further back already.
    pub fn take_back(&mut self, advance: &Advance) {
        take_back(&mut self.newest, advance);
    }

    /// What they were at a cut since which they have been watched.
    fn at(&self, cut: &Cut) -> SourceOffsets {
        let mut all = self.newest.clone();
        for (_, later) in self.watched.iter().filter(|(at, _)| *at > cut.end) {
            take_back(&mut all, later);
        }
        let judged = self.unsettled.range(..=cut.end);
        for (_, accepted) in judged.filter(|(at, _)| !cut.rejected.contains(at)) {
            take(&mut all, accepted);
        }
        all
    }
}

fn take(all: &mut SourceOffsets, Advance { source, steps }: &Advance) {
    all.entry(*source).or_default().extend(steps.iter().map(|step| (step.partition, step.to)));
}

fn take_back(all: &mut SourceOffsets, Advance { source, steps }: &Advance) {
    let offsets = all.entry(*source).or_default();
    for step in steps {
        let earlier = offsets.remove(&step.partition).min(step.from);
        offsets.extend(earlier.map(|from| (step.partition, from)));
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
        let offsets = &self.contents.lock().tail.offsets;
        offsets.unflushed.iter().cloned().chain(offsets.unsettled.clone()).collect()
    }

    /// The offsets at a cut, on the terms of [`Self::names`].
    pub fn offsets_at(&self, cut: &Cut) -> Result<SourceOffsets> {
        let tail = &self.contents.lock().tail;
        tail.names_at(cut).map(|_| tail.offsets.at(cut))
    }
}
