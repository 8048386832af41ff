//! The rule that no row of a stream is deleted twice.
//!
//! Claims are stored as `generation | table | write -> when last claimed | ordinals`. A claim
//! matters only to a correction that read before it was made, so old generations are dropped.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Ordinals, Result, Timestamp, WriteAt, codec as stored};
use tidemark_state::{KeyRange, Next};

use super::{Note, Port};
use crate::row::mail::{Letters, Outbox};
use crate::{Arrangement, Edits, codec};

/// A correction that read longer ago than this is rejected. It is also a generation's length.
pub const LONGEST_CORRECTION: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
struct Claim {
    at: WriteAt,
    read_at: Timestamp,
    ordinals: Ordinals,
}

fn generation(now: Timestamp) -> u64 {
    now.0.max(0) as u64 / LONGEST_CORRECTION.as_micros() as u64 + 1
}

pub(super) fn post(at: WriteAt, note: &Note, outbox: &mut Outbox) {
    for (table, rows) in &note.claims {
        for (write, ordinals) in rows.iter() {
            let key = stored::to_vec(&(table, write));
            let claim = Claim { at, read_at: note.read_at, ordinals: ordinals.clone() };
            let owner = codec::partition_of(&key, outbox.partitions());
            super::post(outbox, Port::Claims, owner, &key, &claim);
        }
    }
}

/// One partition's claims in one epoch, by key and then in the order of their writes.
#[derive(Default)]
pub(super) struct Claims(Vec<(Vec<u8>, Vec<Claim>)>);

impl Claims {
    pub fn open(letters: &Letters) -> Result<Self> {
        let decode = |(key, value)| Ok((key, stored::from_slice::<Claim>(value)?));
        let mut all = letters.open()?.into_iter().map(decode).collect::<Result<Vec<_>>>()?;
        all.sort_unstable_by_key(|(key, claim): &(&[u8], _)| (*key, claim.at));
        let mut claims = Vec::<(Vec<u8>, Vec<Claim>)>::new();
        for (key, claim) in all {
            match claims.last_mut().filter(|last| last.0 == key) {
                Some(last) => last.1.push(claim),
                None => claims.push((key.to_vec(), vec![claim])),
            }
        }
        Ok(Self(claims))
    }

    fn keys(&self, generation: u64) -> Vec<Vec<u8>> {
        self.0.iter().map(|(key, _)| [&generation.to_be_bytes()[..], key].concat()).collect()
    }

    fn stored(
        &self,
        arrangement: &Arrangement,
        generation: u64,
    ) -> Result<Vec<(Timestamp, Ordinals)>> {
        let (keys, mut found) = (self.keys(generation), vec![Ok(Default::default()); self.0.len()]);
        let keys: Vec<&[u8]> = keys.iter().map(Vec::as_slice).collect();
        arrangement.get_many(&keys, |index, value| found[index] = stored::from_slice(value))?;
        found.into_iter().collect()
    }

    /// As for keyed tables, an earlier write of the same epoch counts even if it is rejected.
    pub fn judge(
        &self,
        arrangement: &Arrangement,
        now: Timestamp,
        rejected: &mut BTreeSet<WriteAt>,
    ) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let older = self.stored(arrangement, generation(now) - 1)?;
        let newer = self.stored(arrangement, generation(now))?;
        for ((_, claims), stored) in self.0.iter().zip(older.into_iter().zip(newer)) {
            let mut earlier = Ordinals::default();
            for Claim { at, read_at, ordinals } in claims {
                let clashes =
                    |(time, theirs): &(_, _)| time >= read_at && ordinals.overlaps(theirs);
                if clashes(&stored.0) || clashes(&stored.1) || ordinals.overlaps(&earlier) {
                    rejected.insert(*at);
                }
                earlier = earlier.union(ordinals);
            }
        }
        Ok(())
    }

    pub fn store(
        &self,
        arrangement: &mut Arrangement,
        now: Timestamp,
        rejected: &BTreeSet<WriteAt>,
    ) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let (mut edits, generation) = (Edits::default(), generation(now));
        let outdated =
            KeyRange { start: Vec::new(), end: Some((generation - 1).to_be_bytes().into()) };
        arrangement.scan(&[outdated], |_, key, _| {
            edits.delete(key);
            Next::Continue
        })?;
        let stored = self.keys(generation).into_iter().zip(self.stored(arrangement, generation)?);
        for ((_, claims), (key, (_, old))) in self.0.iter().zip(stored) {
            let mut accepted = claims.iter().filter(|it| !rejected.contains(&it.at)).peekable();
            // A move claims the same token each time, so the time counts even if the rows stay.
            if accepted.peek().is_some() {
                let new = accepted.fold(old, |all, claim| all.union(&claim.ordinals));
                edits.put(&key, &stored::to_vec(&(now, new)));
            }
        }
        arrangement.write(edits);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_base::{Position, RegionId};
    use tidemark_state::{Changes, MemoryState};

    use super::*;
    use crate::operators::arrangement::Overlay;
    use crate::operators::ids::CLAIMS;

    #[test]
    fn a_claim_rejects_those_that_read_before_it_was_last_made() {
        let (mut state, hour) = (MemoryState::default(), LONGEST_CORRECTION.as_micros() as i64);
        let mut is_accepted = |read_at, now, ordinal: u32| {
            let (at, read_at) =
                (WriteAt { region: RegionId(0), position: Position(1) }, Timestamp(read_at));
            let claims = Claims(vec![(
                vec![7],
                vec![Claim { at, read_at, ordinals: [ordinal].into_iter().collect() }],
            )]);
            let (overlay, mut rejected) = (Overlay::new(Arc::new(state.clone())), BTreeSet::new());
            claims.judge(&overlay.arrangement(CLAIMS), Timestamp(now), &mut rejected).unwrap();
            claims.store(&mut overlay.arrangement(CLAIMS), Timestamp(now), &rejected).unwrap();
            state.apply(&Changes { runs: overlay.finish(), ..Changes::default() });
            (rejected.is_empty(), state.arrangements[&CLAIMS].len())
        };
        assert_eq!(is_accepted(1, 2, 0), (true, 1));
        assert_eq!(is_accepted(1, 3, 0), (false, 1));
        assert_eq!(is_accepted(3, 5, 0), (true, 1));
        assert_eq!(is_accepted(4, hour + 1, 0), (false, 1));
        assert_eq!(is_accepted(4, hour + 1, 1), (true, 2));
        assert_eq!(is_accepted(3 * hour, 3 * hour + 1, 0), (true, 1));
    }
}
