//! How far the epochs' commits are behind the writes. Unlike freshness, it needs no readers.

use std::collections::BTreeMap;

use crate::clock::Micros;
use crate::load::Load;

/// For each epoch with new writes, in order: the age of the oldest of them when it committed.
pub fn commit_lags(load: &Load) -> Vec<Micros> {
    let epochs = load.epochs.lock();
    let mut oldest = BTreeMap::new();
    for entry in load.ledger.entries() {
        if let Some(epoch) = epochs.first_with(entry) {
            let due = oldest.entry(epoch).or_insert(entry.due);
            *due = entry.due.min(*due);
        }
    }
    let lag = |(epoch, due)| Some(epochs.records.get(&epoch)?.committed_at - due);
    oldest.into_iter().filter_map(lag).collect()
}
