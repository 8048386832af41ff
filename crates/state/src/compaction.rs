//! Decides which layers to merge, and when.
//!
//! - A *sieve* takes a stack's layers from the log, all but the newest, and keeps only the entries
//!   that nothing newer shadows. Hot keys end here; what is left has gone cold.
//! - Large *transient* layers are not sieved. They wait until all their values are deleted, and
//!   then go, oldest first, without a value having been copied.
//! - A *tier* merge takes the top merged layers once they outweigh the one below several times, so
//!   a cold entry is rewritten about once each time its arrangement quadruples. These can be long,
//!   so they share a quota of work for each call, the smallest first.
//! - Before a checkpoint, the merged layers that are not yet on disk become one. It then writes each
//!   key once, and leaves no small layer on disk for the next tier merge to rewrite.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{ArrangementId, Budget, Result};

use crate::files::Files;
use crate::layer::{Layer, Origin};
use crate::ledger::Ledger;
use crate::merge::Merge;
use crate::version::Version;

/// A stack is sieved when it has this many layers from the log.
pub const SIEVE_LAYERS: usize = if cfg!(test) { 3 } else { 8 };
/// Transient layers wait if they are this large on average. Smaller ones cost less to merge than
/// to read one by one.
const MIN_TRANSIENT_BYTES: u64 = if cfg!(test) { 200 } else { 16 << 10 };
/// Past this many, the older half is sieved after all, since every read looks at each.
const MAX_TRANSIENT_LAYERS: usize = if cfg!(test) { 16 } else { 256 };
/// A layer is merged when those above it have this many times its entries.
const TIER_RATIO: u64 = 3;
/// Layers that come to less than this together are always merged, so every sieve may rewrite this
/// much, however little has changed.
const SMALL_BYTES: u64 = if cfg!(test) { 200 } else { 8 << 10 };
/// A call's quota for tier merges: a base, and this much for each byte that came from the log.
const BASE_QUOTA_BYTES: usize = if cfg!(test) { 500 } else { 16 << 20 };
const QUOTA_PER_LOGGED_BYTE: usize = 12;

#[derive(Default)]
pub struct Compaction {
    /// The tier merges that are under way.
    running: Vec<Merge>,
}

/// What merges work with.
pub struct Site<'a> {
    pub ledger: &'a Mutex<Ledger>,
    pub files: &'a mut Files,
    pub budget: &'a Budget,
}

impl Site<'_> {
    /// Sieves every stack that has at least `min_layers` from the log.
    pub fn sieve(&mut self, min_layers: usize) -> Result<()> {
        let (since, version) = self.ledger.lock().committed();
        for (&arrangement, stack) in &version.stacks {
            let merged = count_merged(stack);
            if should_wait(&stack[merged..]) {
                self.drop_transients(arrangement)?;
            } else if stack.len() - merged >= min_layers {
                let mut merge = Merge::new(arrangement, since, stack, merged..stack.len() - 1)?;
                self.advance(&mut merge, &mut { usize::MAX })?;
            }
        }
        Ok(())
    }

    /// Takes out a stack's oldest layers from the log, for as long as they hold no live value.
    fn drop_transients(&mut self, arrangement: ArrangementId) -> Result<()> {
        loop {
            let (since, version) = self.ledger.lock().committed();
            let stack = version.stack(arrangement);
            let merged = count_merged(stack);
            let waiting = stack.len() - merged;
            if waiting <= SIEVE_LAYERS {
                return Ok(());
            }
            let is_crowded = waiting > MAX_TRANSIENT_LAYERS;
            let count = if is_crowded { waiting / 2 } else { SIEVE_LAYERS };
            let mut merge = Merge::new(arrangement, since, stack, merged..merged + count)?;
            if !is_crowded && !merge.pass_dead_values()? {
                return Ok(());
            }
            self.advance(&mut merge, &mut { usize::MAX })?;
        }
    }

    /// Works on a merge, and installs its result if that is the end of it.
    fn advance(&mut self, merge: &mut Merge, quota_bytes: &mut usize) -> Result<bool> {
        let is_done = merge.step(self.files, quota_bytes)?;
        if is_done {
            let output = merge.finish(self.files, self.budget)?;
            self.ledger.lock().install(merge, output);
        }
        Ok(is_done)
    }
}

impl Compaction {
    pub fn merge_tiers(&mut self, site: &mut Site, logged_bytes: usize) -> Result<()> {
        let (since, version) = site.ledger.lock().committed();
        self.running.retain(|merge| version.locate(merge.arrangement, &merge.inputs).is_some());
        for (&arrangement, stack) in &version.stacks {
            let free = self.free_layers(&version, arrangement);
            if let Some(start) =
                free.clone().find(|&start| is_due(&stack[start..free.end], start == 0))
            {
                self.running.push(Merge::new(arrangement, since, stack, start..free.end)?);
            }
        }
        self.running.sort_by_cached_key(|merge| std::cmp::Reverse(merge.input_bytes()));
        let mut quota_bytes = BASE_QUOTA_BYTES + QUOTA_PER_LOGGED_BYTE * logged_bytes;
        while let Some(mut merge) = self.running.pop() {
            if !site.advance(&mut merge, &mut quota_bytes)? {
                self.running.push(merge);
                break;
            }
        }
        Ok(())
    }

    /// Makes one layer of each stack's top merged layers that are only in memory.
    pub fn merge_unsaved(&self, site: &mut Site) -> Result<()> {
        site.sieve(2)?;
        let (since, version) = site.ledger.lock().committed();
        for (&arrangement, stack) in &version.stacks {
            let free = self.free_layers(&version, arrangement);
            let unsaved = stack[free.clone()].iter().rev().take_while(|it| it.extent().is_none());
            if let count @ 2.. = unsaved.count() {
                let mut merge = Merge::new(arrangement, since, stack, free.end - count..free.end)?;
                site.advance(&mut merge, &mut { usize::MAX })?;
            }
        }
        Ok(())
    }

    /// The merged layers of a stack that lie above the inputs of all running merges.
    fn free_layers(&self, version: &Version, arrangement: ArrangementId) -> Range<usize> {
        let running = self.running.iter().filter(|merge| merge.arrangement == arrangement);
        let ends = running.filter_map(|merge| {
            Some(version.locate(arrangement, &merge.inputs)? + merge.inputs.len())
        });
        ends.max().unwrap_or(0)..count_merged(version.stack(arrangement))
    }
}

fn count_merged(stack: &[Arc<Layer>]) -> usize {
    stack.partition_point(|layer| layer.origin == Origin::Merge)
}

/// Whether these layers from the log should be left until their values are deleted.
fn should_wait(layers: &[Arc<Layer>]) -> bool {
    let bytes = || layers.iter().map(|layer| layer.bytes).sum::<u64>();
    layers.iter().any(|layer| layer.origin == Origin::Transient)
        && bytes() >= layers.len() as u64 * MIN_TRANSIENT_BYTES
}

/// Whether these layers should become one.
fn is_due(layers: &[Arc<Layer>], is_bottom: bool) -> bool {
    let [lowest, above @ ..] = layers else { return false };
    let sum = |of: fn(&Layer) -> u64| above.iter().map(|layer| of(layer)).sum::<u64>();
    !above.is_empty()
        && (sum(Layer::entries) >= TIER_RATIO * lowest.entries()
            || sum(|layer| layer.bytes) + lowest.bytes < SMALL_BYTES
            || (is_bottom && 2 * sum(Layer::deletes) >= lowest.entries()))
}
