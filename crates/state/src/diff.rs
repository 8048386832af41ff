//! How versions differ.

use std::collections::BTreeMap;

use tidemark_base::{ArrangementId, Result};

use crate::heads::Heads;
use crate::version::{Version, has};
use crate::{KeyRange, Next, Run, RunBuilder, StateRead, incoming};

/// Versions are compared in pieces of about this size.
const PIECE_BYTES: usize = if cfg!(test) { 100 } else { 1 << 20 };

/// Visits in order, from `start` on and while `visit` is true, at least the keys in which `version`
/// differs from the `base` that it was built on, or from what it has promoted of that.
pub fn changed_keys(
    [base, version]: [&Version; 2],
    arrangement: ArrangementId,
    start: &[u8],
    visit: &mut dyn FnMut(&[u8]) -> bool,
) -> Result<()> {
    let (old, new) = (base.stack(arrangement), version.stack(arrangement));
    let is_gone = version.stack(incoming(arrangement)).is_empty();
    let promoted = if is_gone { base.stack(incoming(arrangement)) } else { &[] };
    // An attempt puts one layer on top. Once that is merged, any layer but the shared ones may tell.
    let candidates = match new.last() {
        Some(top) if top.is_from_log() => vec![top],
        _ => old.iter().chain(promoted).chain(new).collect(),
    };
    let own = candidates.into_iter().filter(|layer| !(has(old, layer) && has(new, layer)));
    let own = own.map(|layer| layer.open().map(|()| layer.clone()));
    let mut heads = Heads::new(&own.collect::<Result<Vec<_>>>()?)?;
    heads.catch_up(start)?;
    while heads.key().is_some_and(&mut *visit) {
        heads.advance()?;
    }
    Ok(())
}

/// Keys with the values that they are to have, or with none if they are to be absent.
pub type Overrides = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// The run that turns an arrangement as it is in `from` into what it is in `to`, but for the
/// `overrides`. It reads both whole.
pub fn difference(
    [from, to]: [&dyn StateRead; 2],
    arrangement: ArrangementId,
    overrides: Overrides,
) -> Result<Run> {
    let mut edits = BTreeMap::new();
    visit_unshared([from, to], arrangement, |key, _| drop(edits.insert(key, None)))?;
    visit_unshared([to, from], arrangement, |key, value| drop(edits.insert(key, Some(value))))?;
    edits.extend(overrides);
    let mut run = RunBuilder::new();
    edits.iter().for_each(|(key, value)| run.push(key, value.as_deref()));
    Ok(run.finish())
}

/// Visits the entries of one version that the other lacks, or has with another value.
fn visit_unshared(
    [one, other]: [&dyn StateRead; 2],
    arrangement: ArrangementId,
    mut visit: impl FnMut(Vec<u8>, Vec<u8>),
) -> Result<()> {
    let mut start = Vec::new();
    loop {
        let (mut piece, mut bytes) = (Vec::new(), 0);
        one.scan(arrangement, &[KeyRange { start, end: None }], &mut |_, key, value| {
            piece.push((key.to_vec(), value.to_vec()));
            bytes += key.len() + value.len();
            if bytes < PIECE_BYTES { Next::Continue } else { Next::Stop }
        })?;
        let Some((last, _)) = piece.last() else { return Ok(()) };
        start = [last, &[0][..]].concat();
        let keys: Vec<_> = piece.iter().map(|(key, _)| &key[..]).collect();
        let mut is_shared = vec![false; keys.len()];
        other.get_many(arrangement, &keys, &mut |index, value| {
            is_shared[index] = value == piece[index].1;
        })?;
        let unshared = piece.into_iter().zip(is_shared).filter(|(_, is_shared)| !is_shared);
        unshared.for_each(|((key, value), _)| visit(key, value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Changes, MemoryState};

    #[test]
    fn a_difference_has_exactly_the_keys_that_differ() {
        let id = ArrangementId(1);
        let state = |keys: std::ops::Range<u8>, changed: u8| {
            let entries = keys.map(|key| (vec![key], vec![u8::from(key == changed); 9]));
            MemoryState { arrangements: [(id, entries.collect())].into() }
        };
        let (mut from, to) = (state(0..90, 40), state(3..100, 41));
        let run = difference([&from, &to], id, Overrides::new()).unwrap();
        assert_eq!(run.len(), 3 + 2 + 10);
        from.apply(&Changes { runs: [(id, run)].into(), ..Changes::default() });
        assert_eq!(from.arrangements, to.arrangements);
    }
}
