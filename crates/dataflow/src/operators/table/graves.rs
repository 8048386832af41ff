//! When the keys of a keyed table were deleted, in a bounded space that needs no sweeping.
//!
//! A partition has 65,536 graves for each table, and a key's hash chooses one. A grave names the last
//! key that was deleted there, and of all the others it knows only the latest epoch. So an answer is
//! never too early, and is too late only if two other keys of the grave have been deleted since.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, Result, codec as stored, stable_hash};

use crate::{Arrangement, Edits};

type Plot = [u8; 2];

#[derive(Default, Serialize, Deserialize)]
struct Grave {
    last_hash: u64,
    last: Epoch,
    others: Epoch,
}

/// Some of a table's graves.
pub(super) struct Graves(BTreeMap<Plot, Grave>);

/// The high half of the hash has chosen the partition.
fn plot(hash: u64) -> Plot {
    (hash as u16).to_be_bytes()
}

impl Graves {
    /// The graves that these keys would be in. They follow the table's `rows`.
    pub fn near(rows: &Arrangement, keys: &[&[u8]]) -> Result<Self> {
        let plots: BTreeSet<_> = keys.iter().map(|key| plot(stable_hash(key))).collect();
        let (plots, mut found) = (Vec::from_iter(plots), Vec::new());
        let keys: Vec<&[u8]> = plots.iter().map(Plot::as_slice).collect();
        rows.following().get_many(&keys, |index, value| {
            found.push(stored::from_slice(value).map(|grave| (plots[index], grave)))
        })?;
        found.into_iter().collect::<Result<_>>().map(Self)
    }

    /// The key has not been deleted after this epoch.
    pub fn deleted_at(&self, key: &[u8]) -> Epoch {
        let hash = stable_hash(key);
        match self.0.get(&plot(hash)) {
            Some(grave) if grave.last_hash == hash => grave.last,
            Some(grave) => grave.others,
            None => Epoch(0),
        }
    }

    pub fn bury(rows: &Arrangement, keys: &[&[u8]], epoch: Epoch) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let (Self(mut graves), mut edits) = (Self::near(rows, keys)?, Edits::default());
        for hash in keys.iter().map(|key| stable_hash(key)) {
            let grave = graves.entry(plot(hash)).or_default();
            let others = if grave.last_hash == hash { grave.others } else { grave.last };
            *grave = Grave { last_hash: hash, last: epoch, others };
        }
        graves.iter().for_each(|(plot, grave)| edits.put(plot, &stored::to_vec(grave)));
        rows.following().write(edits);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_base::ArrangementId;
    use tidemark_state::{Changes, MemoryState};

    use super::*;
    use crate::operators::arrangement::Overlay;

    #[test]
    fn a_deletion_is_remembered_when_other_keys_share_its_grave() {
        let all = (0u32..).map(u32::to_be_bytes);
        let keys: Vec<_> = all.filter(|key| plot(stable_hash(key)) == [0, 7]).take(3).collect();
        let keys: Vec<&[u8]> = keys.iter().map(|key| key.as_slice()).collect();
        let (mut state, table) = (MemoryState::default(), ArrangementId(8));
        let mut delete = |key: usize, epoch| {
            let overlay = Overlay::new(Arc::new(state.clone()));
            Graves::bury(&overlay.arrangement(table), &[keys[key]], Epoch(epoch)).unwrap();
            state.apply(&Changes { runs: overlay.finish(), ..Changes::default() });
            let overlay = Overlay::new(Arc::new(state.clone()));
            let graves = Graves::near(&overlay.arrangement(table), &keys).unwrap();
            keys.iter().map(|key| graves.deleted_at(key).0).collect::<Vec<_>>()
        };
        assert_eq!(delete(0, 3), [3, 0, 0]);
        assert_eq!(delete(0, 4), [4, 0, 0]);
        assert_eq!(delete(1, 5), [4, 5, 4]);
        assert_eq!(delete(2, 6), [5, 5, 6]);
    }
}
