//! Looking up whole keys. Each is hashed once, and only the layers whose filters it passes are read.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::Result;

use crate::layer::Layer;
use crate::order::same;
use crate::prefetch::{AHEAD, prefetch};
use crate::run::filter::Probe;
use crate::run::{BLOCK_BYTES, Contents, Cursor, Index, filter, is_whole};

/// Stepping over this many entries costs less than a search.
const NEAR_ENTRIES: usize = 8;
/// A value that waits keeps its whole block alive, so those of larger blocks do not.
const MAX_WAITING_BLOCK_BYTES: usize = 2 * BLOCK_BYTES;

/// A key that no layer has had so far.
#[derive(Clone, Copy)]
struct Sought {
    index: u32,
    is_found: bool,
    hash: u64,
}

/// As [`crate::StateRead::get_many`], in layers that are oldest first.
pub fn get_many(
    layers: &[Arc<Layer>],
    keys: &[&[u8]],
    found: &mut dyn FnMut(usize, &[u8]),
) -> Result<()> {
    if layers.is_empty() {
        return Ok(());
    }
    let sought =
        |(key, index): (&&[u8], u32)| Sought { index, is_found: false, hash: filter::hash(key) };
    let mut missing = Vec::from_iter(keys.iter().zip(0..).map(sought));
    let mut places = vec![0; keys.len()];
    let mut waiting = VecDeque::<(usize, Bytes)>::new();
    for layer in layers.iter().rev() {
        if missing.is_empty() {
            break;
        }
        let (count, unasked) = match layer.summaries() {
            (Contents::Whole(index), Some(filters)) => {
                (pass((&index, &filters), keys, &missing, &mut places), None)
            }
            (_, filters) => {
                places.iter_mut().zip(0..).for_each(|(place, at)| *place = at);
                (missing.len(), filters)
            }
        };
        if count == 0 {
            continue;
        }
        let is_dense = layer.entries() <= (count * NEAR_ENTRIES / 2) as u64;
        let (mut cursor, mut has_any) = (Cursor::new(layer.clone())?, false);
        for &place in &places[..count] {
            let sought = &mut missing[place as usize];
            let key = keys[sought.index as usize];
            let order = cursor.approach(key, if is_dense { NEAR_ENTRIES } else { 1 })?;
            sought.is_found = order.is_eq();
            if order.is_lt() {
                cursor.skip_blocks_before(key)?;
                let Some(block) = cursor.block() else { break };
                if unasked.as_ref().is_none_or(|it| block.probe(it, sought.hash).passes()) {
                    cursor.leap(key)?;
                    sought.is_found = cursor.key().is_some_and(|at| same(at, key));
                }
            }
            has_any |= sought.is_found;
            if !sought.is_found {
                continue;
            }
            let index = sought.index as usize;
            let is_large =
                cursor.block().is_some_and(|it| it.raw_bytes() > MAX_WAITING_BLOCK_BYTES);
            match cursor.entry()?.1 {
                None => {}
                Some(value) if is_dense || is_large => found(index, value),
                Some(value) => {
                    prefetch(value);
                    if waiting.len() == AHEAD {
                        waiting.pop_front().inspect(|(index, value)| found(*index, value));
                    }
                    waiting.extend(cursor.shared_value()?.map(|value| (index, value)));
                }
            }
        }
        if has_any {
            missing.retain(|it| !it.is_found);
        }
    }
    waiting.iter().for_each(|(index, value)| found(*index, value));
    Ok(())
}

/// Lists the places in `missing` of the keys that pass a layer's filters, and returns their number.
fn pass(
    (index, filters): (&Index, &[u8]),
    keys: &[&[u8]],
    missing: &[Sought],
    places: &mut [u32],
) -> usize {
    let (mut number, mut count, mut probes) = (0, 0, [Probe::PASSING; Probe::AT_ONCE]);
    for (some, first) in missing.chunks(Probe::AT_ONCE).zip((0..).step_by(Probe::AT_ONCE)) {
        let mut started = 0;
        for (sought, probe) in some.iter().zip(&mut probes) {
            let key = keys[sought.index as usize];
            if number + 1 < index.blocks.len() {
                number = index.find(key, number);
            }
            let Some(block) = index.blocks.get(number) else { break };
            // The index cannot tell which block has a long key.
            *probe = if is_whole(key) { block.probe(filters, sought.hash) } else { Probe::PASSING };
            started += 1;
        }
        for (probe, place) in probes[..started].iter().zip(first..) {
            places[count] = place;
            count += usize::from(probe.passes());
        }
    }
    count
}
