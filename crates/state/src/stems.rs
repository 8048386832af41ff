//! Scans of the entries that share a *stem*: the start of a key, such as a join's columns.
//!
//! Where stems seldom repeat, nearly all layers lack a given one, and finding that out takes a seek
//! in each. So a layer gets a filter of its stems, which is kept only in memory. Seeks in vain pay
//! for it: each adds a few entries, until it has all. No call takes much longer for that, replicas
//! that are never asked pay nothing, and nor do layers that have every stem.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidemark_base::Result;

use crate::heads::Heads;
use crate::layer::Layer;
use crate::order::compare;
use crate::run::filter::Probe;
use crate::run::{Cursor, filter};
use crate::scout;
use crate::{KeyRange, Next, Visit};

/// Adding this many entries to a filter takes about as long as a seek.
const ENTRIES_PER_MISS: usize = if cfg!(test) { 4 } else { 16 };

/// How many of a key's first bytes are its stem.
#[derive(Clone, Debug, PartialEq)]
pub struct Stem(pub Vec<Field>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Field {
    Bytes(usize),
    /// Up to and including a zero.
    Terminated,
}

impl Stem {
    /// Absent if the key ends too early.
    #[inline]
    pub fn of<'k>(&self, key: &'k [u8]) -> Option<&'k [u8]> {
        let end = self.0.iter().try_fold(0, |at, field| match field {
            Field::Bytes(bytes) => Some(at + bytes),
            Field::Terminated => Some(at + 1 + key.get(at..)?.iter().position(|it| *it == 0)?),
        });
        key.get(..end?)
    }

    /// The hash of each range's stem, if they ascend and each has keys of only one.
    pub(crate) fn hashes(&self, ranges: &[KeyRange]) -> Option<Vec<u64>> {
        let (mut hashes, mut passed) = (Vec::with_capacity(ranges.len()), &[][..]);
        for KeyRange { start, end } in ranges {
            let (stem, end) = (self.of(start)?, end.as_deref()?);
            let (last, front) = end.split_last()?;
            let is_next = |rest: &[u8]| {
                rest.split_first().is_some_and(|(own, rest)| {
                    own.checked_add(1) == Some(*last) && rest.iter().all(|it| *it == u8::MAX)
                })
            };
            let is_within = stem.strip_prefix(front).is_some_and(is_next) || end.starts_with(stem);
            if !is_within || compare(start, std::mem::replace(&mut passed, end)).is_lt() {
                return None;
            }
            hashes.push(filter::hash(stem));
        }
        Some(hashes)
    }

    /// Scans ranges that have these [hashes](Self::hashes), in no more layers than a word has bits.
    pub(crate) fn scan(
        &self,
        layers: &[Arc<Layer>],
        (ranges, hashes): (&[KeyRange], &[u64]),
        visit: &mut Visit,
    ) -> Result<()> {
        // For each range, the layers that may have it. The newest is the lowest bit.
        let (mut masks, mut unfiltered) = (vec![0u64; ranges.len()], 0);
        for (bit, layer) in layers.iter().rev().enumerate() {
            layer.add_toll(ranges.len());
            let stems = layer.stems(self);
            let Some(words) = stems.as_ref().and_then(|it| it.whole.get()) else {
                unfiltered |= 1 << bit;
                continue;
            };
            let mut probes = [Probe::PASSING; Probe::AT_ONCE];
            for (masks, hashes) in masks.chunks_mut(probes.len()).zip(hashes.chunks(probes.len())) {
                probes
                    .iter_mut()
                    .zip(hashes)
                    .for_each(|(it, &hash)| *it = Probe::start(words, hash));
                masks
                    .iter_mut()
                    .zip(&probes)
                    .for_each(|(mask, it)| *mask |= u64::from(it.passes()) << bit);
            }
        }
        let (mut heads, mut misses) = (Heads::new(layers)?, vec![0; layers.len()]);
        masks.iter_mut().for_each(|mask| *mask |= unfiltered);
        let mut scouts = Vec::new();
        for (bit, layer) in layers.iter().rev().enumerate() {
            let passing = ranges.iter().zip(&masks).filter(move |(_, mask)| *mask >> bit & 1 == 1);
            let starts = passing.map(|(range, _)| &range.start[..]);
            scouts
                .extend(scout::of_keys(layer, starts.clone().count(), starts).map(|it| (bit, it)));
        }
        'ranges: for (index, (range, &mask)) in ranges.iter().zip(&masks).enumerate() {
            let passing = scouts.iter_mut().filter(|(bit, _)| mask >> bit & 1 == 1);
            passing.for_each(|(_, scout)| scout.step());
            heads.focus(mask, range, &mut misses)?;
            while heads.key().is_some_and(|key| range.reaches(key)) {
                let (key, value) = heads.winner().entry()?;
                match value.map_or(Next::Continue, |value| visit(index, key, value)) {
                    Next::Continue => heads.advance()?,
                    Next::NextRange => break,
                    Next::Stop => break 'ranges,
                }
            }
        }
        for (bit, (layer, misses)) in layers.iter().rev().zip(misses).enumerate() {
            // A filter would spare few seeks where most find something.
            if unfiltered >> bit & 1 == 1
                && 2 * misses > ranges.len()
                && let Some(filter) = layer.start_stems(self)
            {
                filter.extend(layer, misses * ENTRIES_PER_MISS)?;
            }
        }
        Ok(())
    }
}

/// The stems of one layer's puts and deletes.
pub(crate) struct StemFilter {
    pub stem: Stem,
    pub size_bytes: usize,
    /// Until it is whole: the first key that it lacks, and its words.
    growing: Mutex<(Vec<u8>, Vec<u8>)>,
    whole: OnceLock<Vec<u8>>,
}

impl StemFilter {
    pub fn new(stem: &Stem, size_bytes: usize) -> Self {
        let growing = Mutex::new((Vec::new(), vec![0; size_bytes]));
        Self { stem: stem.clone(), size_bytes, growing, whole: OnceLock::new() }
    }

    fn extend(&self, layer: &Arc<Layer>, entries: usize) -> Result<()> {
        let growing = self.growing.try_lock().filter(|_| self.whole.get().is_none());
        let Some(mut growing) = growing else { return Ok(()) };
        let (next, words) = &mut *growing;
        let (mut cursor, mut hashes) = (Cursor::new(layer.clone())?, Vec::new());
        cursor.catch_up(next)?;
        for _ in 0..entries {
            let Some(key) = cursor.key() else { break };
            hashes.extend(self.stem.of(key).map(filter::hash));
            cursor.advance()?;
        }
        filter::insert(words, &hashes);
        match cursor.key() {
            Some(key) => key.clone_into(next),
            None => _ = self.whole.set(std::mem::take(words)),
        }
        Ok(())
    }
}
