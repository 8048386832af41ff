//! Taking cohorts' state out of a partition as it is stored, and putting it into another cluster's.
//!
//! It arrives in an ordinary epoch, so it is replicated and committed like any other change. No task
//! touches it meanwhile, because its cohorts are not yet in the catalog.
//!
//! A large value travels in pieces, which may come in any order and any epochs. They are entries of an
//! arrangement of their own, until the last has come.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Parcel, PartitionId, Result};
use tidemark_catalog::Catalog;
use tidemark_state::{KeyRange, Next, Run, RunBuilder, StateRead};

use crate::Step;
use crate::operators::ids::{PIECES, TABLE_BIT, cohort_of};
use crate::row::codec::malformed;
use crate::row::mail::{Inbox, Outbox, Port};

const PIECE_BYTES: usize = if cfg!(test) { 4 } else { 4 << 20 };

/// Visits the entries that an entry travels as. A piece's key is `arrangement | key's length | key |
/// how many there are | its number`.
pub fn cut(
    (arrangement, key, value): (ArrangementId, &[u8], &[u8]),
    mut visit: impl FnMut(ArrangementId, &[u8], &[u8]) -> Result<()>,
) -> Result<()> {
    if value.len() <= PIECE_BYTES {
        return visit(arrangement, key, value);
    }
    let [length, count] = [key.len(), value.len().div_ceil(PIECE_BYTES)].map(|it| it as u32);
    let stem = [&arrangement.0.to_be_bytes()[..], &length.to_be_bytes(), key, &count.to_be_bytes()]
        .concat();
    let mut pieces = (0u32..).zip(value.chunks(PIECE_BYTES));
    pieces
        .try_for_each(|(at, piece)| visit(PIECES, &[&stem[..], &at.to_be_bytes()].concat(), piece))
}

/// The arrangements that hold a catalog's cohorts. Fails if this version has given some up.
pub fn arrangements(catalog: &Catalog, state: &dyn StateRead) -> Result<Vec<ArrangementId>> {
    let mut all = state.arrangements()?;
    all.retain(|id| id.0 < TABLE_BIT && catalog.cohorts.contains_key(&cohort_of(*id)));
    Ok(all)
}

/// Some keys and values of one partition.
#[derive(Serialize, Deserialize)]
pub struct Transplant {
    pub partition: PartitionId,
    pub entries: Vec<(ArrangementId, Bytes, Bytes)>,
}

impl Transplant {
    pub fn parcels(&self, step: &Step) -> Vec<Parcel> {
        let mut outbox = Outbox::new(step.partitions);
        for (arrangement, key, value) in &self.entries {
            let key = [&arrangement.0.to_be_bytes(), &key[..]].concat();
            outbox.post(Port::Transplants.into(), self.partition, &key, |bytes| {
                bytes.extend_from_slice(value)
            });
        }
        outbox.take_all()
    }
}

/// The state that has been sent to a partition in this epoch, given what it had before.
pub(crate) fn receive(
    inbox: &mut Inbox,
    state: &dyn StateRead,
) -> Result<BTreeMap<ArrangementId, Run>> {
    let (letters, mut entries) = (inbox.take(Port::Transplants.into()), BTreeMap::new());
    for (key, value) in letters.open()? {
        let (arrangement, key) = key.split_first_chunk().ok_or_else(malformed)?;
        entries.insert((ArrangementId(u64::from_be_bytes(*arrangement)), key), value);
    }
    runs_of(&entries, state)
}

fn runs_of(
    entries: &BTreeMap<(ArrangementId, &[u8]), &[u8]>,
    state: &dyn StateRead,
) -> Result<BTreeMap<ArrangementId, Run>> {
    let pieces = entries.keys().filter(|(arrangement, _)| *arrangement == PIECES);
    let stems = pieces.map(|(_, key)| key.split_last_chunk::<4>().map(|(stem, _)| stem));
    let (mut wholes, mut spent) = (Vec::new(), Vec::new());
    for stem in stems.collect::<Option<BTreeSet<_>>>().ok_or_else(malformed)? {
        let (rest, count) = stem.split_last_chunk().ok_or_else(malformed)?;
        let (arrangement, rest) = rest.split_first_chunk().ok_or_else(malformed)?;
        let (_length, key) = rest.split_first_chunk::<4>().ok_or_else(malformed)?;
        let new = entries.range((PIECES, stem)..).take_while(|(at, _)| at.1.starts_with(stem));
        let mut pieces = BTreeMap::from_iter(new.map(|(at, it)| (at.1.to_vec(), it.to_vec())));
        state.scan(PIECES, &[KeyRange::prefix(stem)], &mut |_, key, piece| {
            pieces.insert(key.to_vec(), piece.to_vec());
            Next::Continue
        })?;
        if pieces.len() == u32::from_be_bytes(*count) as usize {
            spent.extend(pieces.keys().cloned());
            let arrangement = ArrangementId(u64::from_be_bytes(*arrangement));
            wholes.push(((arrangement, key), Vec::from_iter(pieces.into_values()).concat()));
        }
    }
    let mut edits = BTreeMap::from_iter(entries.iter().map(|(at, value)| (*at, Some(*value))));
    edits.extend(spent.iter().map(|key| ((PIECES, &key[..]), None)));
    edits.extend(wholes.iter().map(|(at, value)| (*at, Some(&value[..]))));
    let mut runs = BTreeMap::<_, RunBuilder>::new();
    edits.into_iter().for_each(|((id, key), value)| runs.entry(id).or_default().push(key, value));
    Ok(runs.into_iter().map(|(id, run)| (id, run.finish())).collect())
}

#[cfg(test)]
mod tests {
    use tidemark_state::{Changes, MemoryState};

    use super::*;

    #[test]
    fn a_value_is_joined_when_its_last_piece_has_come() {
        let (id, mut state, mut sent) = (ArrangementId(8), MemoryState::default(), Vec::new());
        let wanted = [("k", "a value of six pieces"), ("k1", "another"), ("l", "one")];
        for (key, value) in wanted {
            cut((id, key.as_bytes(), value.as_bytes()), |id, key, value| {
                sent.push((id, key.to_vec(), value.to_vec()));
                Ok(())
            })
            .unwrap();
        }
        assert_eq!(sent.len(), 9);
        for epoch in sent.chunks(2).rev() {
            let entries = epoch.iter().map(|(id, key, value)| ((*id, &key[..]), &value[..]));
            let runs = runs_of(&entries.collect(), &state).unwrap();
            state.apply(&Changes { runs, ..Changes::default() });
        }
        state.arrangements.retain(|_, entries| !entries.is_empty());
        let wanted = wanted.map(|(key, value)| (key.into(), value.into()));
        assert_eq!(state.arrangements, [(id, wanted.into())].into());
    }
}
