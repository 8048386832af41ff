//! Merges neighbouring layers into one, a step at a time.
//!
//! An entry is left out if a newer input has its key, or if one of the *shadows* does: committed
//! layers that lie above the inputs and stay there. Shadows are never rewritten and only their
//! keys are read, so keys that change every epoch cost a comparison and nothing else. The result
//! is right in every version that has the shadows, or layers that replaced them.

use std::sync::Arc;

use tidemark_base::{ArrangementId, Attempt, Budget, Result};

use crate::compaction::Site;
use crate::files::Files;
use crate::heads::Heads;
use crate::layer::{Identity, Layer};
use crate::order::same;
use crate::run::Cursor;
use crate::run::filter::FilterKind;
use crate::writer::RunWriter;

/// The work of passing an entry, beside that of copying its bytes.
const ENTRY_WORK_BYTES: usize = 32;

pub struct Merge {
    pub arrangement: ArrangementId,
    pub inputs: Vec<Arc<Layer>>,
    /// The committed version that it was planned on.
    pub since: Attempt,
    heads: Heads,
    /// Oldest first. The one that shadowed the last key is asked first, and then the newer ones.
    shadows: Vec<Cursor<Layer>>,
    last_shadow: usize,
    /// No shadow has a key from here on whose head is less than this.
    next_shadow: u128,
    /// With nothing below them, deletes have no more to hide.
    drops_deletes: bool,
    output: RunWriter,
}

impl Merge {
    /// Merges `stack[inputs]`, under the shadow of the layers from the log that lie above them.
    pub fn new(
        arrangement: ArrangementId,
        since: Attempt,
        stack: &[Arc<Layer>],
        inputs: std::ops::Range<usize>,
        site: &Site,
    ) -> Result<Self> {
        let shadows = stack[inputs.end..].iter().filter(|layer| layer.is_from_log());
        let input_bytes: u64 = stack[inputs.clone()].iter().map(|layer| layer.bytes).sum();
        Ok(Self {
            arrangement,
            since,
            heads: Heads::new(&stack[inputs.clone()])?,
            shadows: shadows.cloned().map(Cursor::new).collect::<Result<_>>()?,
            last_shadow: 0,
            next_shadow: 0,
            drops_deletes: inputs.start == 0,
            inputs: stack[inputs].to_vec(),
            output: RunWriter::new(input_bytes, site.files, site.budget),
        })
    }

    pub fn input_bytes(&self) -> u64 {
        self.inputs.iter().map(|layer| layer.bytes).sum()
    }

    /// Works until `quota_bytes` is used up, and returns whether it is ready to finish.
    pub fn step(&mut self, files: &mut Files, quota_bytes: &mut usize) -> Result<bool> {
        while self.heads.key().is_some() {
            if *quota_bytes == 0 {
                return Ok(false);
            }
            let work_bytes = match self.copy_block()? {
                Some(bytes) => bytes,
                None => self.pass_entry()?,
            };
            *quota_bytes = quota_bytes.saturating_sub(work_bytes);
            self.output.write_if_due(files)?;
        }
        Ok(true)
    }

    /// Passes entries until one has a value that must be kept, and returns whether none had.
    pub fn pass_dead_values(&mut self) -> Result<bool> {
        while self.heads.key().is_some() {
            let is_delete = self.heads.winner().is_delete()?;
            if !(is_delete && self.drops_deletes || self.is_shadowed()?) {
                if !is_delete {
                    return Ok(false);
                }
                self.output.builder.try_push(self.heads.key().expect("there is an entry"), None)?;
            }
            self.heads.advance()?;
        }
        Ok(true)
    }

    /// The merged layer, unless nothing is left.
    pub fn finish(&mut self, files: &mut Files, budget: &Budget) -> Result<Option<Arc<Layer>>> {
        let identity = Identity::new(self.inputs.last().and_then(|layer| layer.identity.newest));
        let output = std::mem::take(&mut self.output).finish(identity, files, budget)?;
        // The look-ups that found their keys in the inputs will come here.
        let heat = self.inputs.iter().map(|layer| layer.heat()).sum();
        Ok(output.inspect(|layer| layer.warm(heat)))
    }

    /// Copies the next block as it is, if nothing in it can change. Returns its size.
    fn copy_block(&mut self) -> Result<Option<usize>> {
        let Some(cursor) = self.heads.lone_block() else { return Ok(None) };
        let Some((block, [first, last])) = cursor.whole_block() else { return Ok(None) };
        // Blocks of earlier formats are rewritten to get new filters.
        if !self.output.builder.suits(block)
            || block.shape.filter != FilterKind::Mixed
            || (self.drops_deletes && block.shape.deletes > 0)
        {
            return Ok(None);
        }
        for shadow in &mut self.shadows {
            if shadow.catch_up(first)?.is_some_and(|key| key <= last) {
                return Ok(None);
            }
        }
        let cursor = self.heads.winner();
        let filter = match cursor.source().filters_in_memory().zip(cursor.filter_at()) {
            Some((filters, at)) => filters.slice(at),
            None => cursor.make_filter()?.into(),
        };
        let stored = cursor.stored_block()?;
        let (block, bounds) = cursor.whole_block().expect("it has not moved");
        self.output.builder.push_block((block.shape, bounds), &stored, &filter);
        self.heads.skip_block()?;
        Ok(Some(stored.len()))
    }

    /// Writes the next entry or leaves it out. Returns the work done.
    fn pass_entry(&mut self) -> Result<usize> {
        let mut work_bytes = ENTRY_WORK_BYTES;
        if !self.is_shadowed()? {
            let (key, value) = self.heads.winner().entry()?;
            if value.is_some() || !self.drops_deletes {
                self.output.builder.try_push(key, value)?;
            }
            work_bytes += key.len() + value.map_or(0, <[u8]>::len);
        }
        self.heads.advance()?;
        Ok(work_bytes)
    }

    #[inline]
    fn is_shadowed(&mut self) -> Result<bool> {
        if self.heads.head() < self.next_shadow { Ok(false) } else { self.ask_shadows() }
    }

    fn ask_shadows(&mut self) -> Result<bool> {
        let (head, mut next) = (self.heads.head(), u128::MAX);
        let key = self.heads.key().expect("there is an entry");
        for shadow in (self.last_shadow..self.shadows.len()).chain(0..self.last_shadow) {
            let cursor = &mut self.shadows[shadow];
            if cursor.head() <= head && cursor.catch_up(key)?.is_some_and(|it| same(it, key)) {
                self.last_shadow = shadow;
                return Ok(true);
            }
            next = next.min(cursor.head());
        }
        self.next_shadow = next;
        Ok(false)
    }
}
