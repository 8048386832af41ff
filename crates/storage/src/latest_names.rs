//! Each producer's latest run of consecutive numbers, which outlasts the names themselves.
//!
//! A name that comes again after its retention may be a late repeat, or a new write that reuses it. To
//! save it could double rows, and to drop it could lose them, so it is refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Position, stable_hash};

use crate::name_tables::Tables;
use crate::names::split;

/// Beyond so many, a region forgets the half that have been silent for longest.
const MAX_PRODUCERS: usize = 2048;

/// By the hash of the producer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LatestNames(Arc<BTreeMap<u64, NumberRun>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct NumberRun {
    first: u64,
    last: u64,
    tables: Tables,
    at: Position,
}

fn parts(name: &str) -> Option<(u64, u64)> {
    let (producer, number) = split(name);
    number.map(|number| (stable_hash(producer.as_bytes()), number))
}

impl LatestNames {
    pub fn note(&mut self, at: Position, name: &str, tables: &Tables) {
        let Some((producer, last)) = parts(name) else { return };
        let runs = Arc::make_mut(&mut self.0);
        let goes_on =
            |it: &&NumberRun| it.last.checked_add(1) == Some(last) && *it.tables == **tables;
        let first = runs.get(&producer).filter(goes_on).map_or(last, |it| it.first);
        runs.insert(producer, NumberRun { first, last, tables: tables.clone(), at });
        if runs.len() > MAX_PRODUCERS {
            let mut positions = Vec::from_iter(runs.values().map(|it| it.at));
            let (_, middle, _) = positions.select_nth_unstable(MAX_PRODUCERS / 2);
            runs.retain(|_, it| it.at >= *middle);
        }
    }

    /// Ends the run before a name whose write was taken back.
    pub fn revoke(&mut self, name: &str) {
        let Some((producer, number)) = self.find(name).and(parts(name)) else { return };
        let runs = Arc::make_mut(&mut self.0);
        let rest = runs.remove(&producer).filter(|it| it.first < number);
        runs.extend(rest.map(|it| (producer, NumberRun { last: number - 1, ..it })));
    }

    /// The tables of the write that has saved a name, if that is still known.
    pub fn find(&self, name: &str) -> Option<&Tables> {
        let (producer, number) = parts(name)?;
        let run = self.0.get(&producer)?;
        (run.first..=run.last).contains(&number).then_some(&run.tables)
    }
}
