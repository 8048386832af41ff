//! State in a plain map: the model that the store and the view engine are tested against.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use tidemark_base::{ArrangementId, Result};

use crate::{Changes, KeyRange, Next, StateRead, Visit};

/// One version of a partition. Clone it to keep a version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState {
    /// Holds no empty arrangement.
    pub arrangements: BTreeMap<ArrangementId, BTreeMap<Vec<u8>, Vec<u8>>>,
}

impl MemoryState {
    pub fn apply(&mut self, changes: &Changes) {
        changes.drop_from(&mut self.arrangements);
        for (id, run) in &changes.runs {
            let entries = self.arrangements.entry(*id).or_default();
            run.for_each(|key, value| {
                match value {
                    Some(value) => entries.insert(key.to_vec(), value.to_vec()),
                    None => entries.remove(key),
                };
            })
            .expect("a run that was built in this process decodes");
        }
        self.arrangements.retain(|_, entries| !entries.is_empty());
    }
}

impl StateRead for MemoryState {
    /// Estimated from each arrangement's first entry.
    fn stored_bytes(&self, arrangements: std::ops::Range<ArrangementId>) -> u64 {
        let sizes = self.arrangements.range(arrangements).filter_map(|(_, entries)| {
            entries.first_key_value().map(|(key, value)| (key.len() + value.len()) * entries.len())
        });
        sizes.sum::<usize>() as u64
    }

    fn arrangements(&self) -> Result<Vec<ArrangementId>> {
        Ok(self.arrangements.keys().copied().collect())
    }

    fn get_many(
        &self,
        arrangement: ArrangementId,
        keys: &[&[u8]],
        found: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        assert!(keys.is_sorted(), "keys are looked up in ascending order");
        let Some(entries) = self.arrangements.get(&arrangement) else { return Ok(()) };
        for (index, key) in keys.iter().enumerate() {
            if let Some(value) = entries.get(*key) {
                found(index, value);
            }
        }
        Ok(())
    }

    fn scan(
        &self,
        arrangement: ArrangementId,
        ranges: &[KeyRange],
        visit: &mut Visit,
    ) -> Result<()> {
        let Some(entries) = self.arrangements.get(&arrangement) else { return Ok(()) };
        for (index, range) in ranges.iter().enumerate() {
            let from_start = entries.range::<[u8], _>((Included(&range.start[..]), Unbounded));
            for (key, value) in from_start.take_while(|(key, _)| range.reaches(key)) {
                match visit(index, key, value) {
                    Next::Continue => {}
                    Next::NextRange => break,
                    Next::Stop => return Ok(()),
                }
            }
        }
        Ok(())
    }
}
