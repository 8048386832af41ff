//! Deciding which of the writes after the common epoch stand. It does no I/O.
//!
//! A write that survives in its region's log, and that its epoch accepted, stands unless a part of
//! it is lost:
//! - its verdict;
//! - a table, a column or a definition of its own transaction;
//! - or a deletion from a stream, be it the intent or the write of the row.
//!
//! What it had read does not matter. The keyed tables are the common epoch's, with the writes that
//! stand in their old order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, RelationId, WriteAt};

/// A keyed table, and a primary key as it is stored.
pub(crate) type Key = (RelationId, Vec<u8>);

/// A surviving write that is guarded, has rows of a keyed table, or has lost a definition.
pub(crate) struct Write {
    pub at: WriteAt,
    /// The first surviving record that covers it, or else the epoch after the newest.
    pub epoch: Epoch,
    /// The records before that one are lost, so it may be of one of their epochs.
    pub is_undated: bool,
    /// It is guarded, and its verdict, one of its intents or a definition is lost.
    pub is_broken: bool,
    /// It goes even from stuck tables.
    pub is_void: bool,
    /// The newest epoch that is known to be before its own.
    pub follows: Epoch,
    pub tables: BTreeSet<RelationId>,
    /// All of those but the streams to which it only adds rows.
    pub edited: BTreeSet<RelationId>,
    pub intents: Vec<WriteAt>,
    /// The writes whose rows it deletes from streams.
    pub claims: BTreeSet<WriteAt>,
    pub truncates: Vec<RelationId>,
    pub rows: Vec<Row>,
}

pub(crate) struct Row {
    pub key: Key,
    /// Absent in a delete.
    pub rest: Option<Vec<u8>>,
    /// It keeps the spelling that its key has in the row that it replaces.
    pub is_merge: bool,
}

/// How a key whose last write is a merge is spelled: as in this rest of a row.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Spelling {
    pub rest: Vec<u8>,
    /// All writes of the key are merges, so a stored row comes first.
    pub yields_to_stored: bool,
}

impl Write {
    pub fn new(at: WriteAt) -> Self {
        let (epoch, is_undated, is_broken, is_void, follows) = Default::default();
        let (tables, edited, intents, claims, truncates, rows) = Default::default();
        Self {
            at,
            epoch,
            is_undated,
            is_broken,
            is_void,
            follows,
            tables,
            edited,
            intents,
            claims,
            truncates,
            rows,
        }
    }
}

#[derive(Default)]
pub(crate) struct Sifted<'a> {
    pub standing: Vec<&'a Write>,
    pub fallen: Vec<&'a Write>,
    /// The tables that a write which stands has emptied.
    pub emptied: BTreeSet<RelationId>,
    /// Each key's last write that stands, and the rest of its row.
    pub rows: BTreeMap<&'a Key, (&'a Write, Option<&'a [u8]>)>,
    pub spellings: BTreeMap<&'a Key, Spelling>,
}

impl<'a> Sifted<'a> {
    /// A `stuck` table keeps its part of a write in any case, so a write to those alone
    /// falls only if it is void.
    pub fn of(writes: &'a [Write], stuck: &BTreeSet<RelationId>) -> Self {
        let (mut sifted, mut fallen) = (Self::default(), BTreeSet::new());
        for write in in_order(writes) {
            let is_whole = !write.is_broken && write.claims.is_disjoint(&fallen);
            if !write.is_void && (is_whole || write.tables.is_subset(stuck)) {
                sifted.take(write);
            } else {
                fallen.insert(write.at);
                sifted.fallen.push(write);
            }
        }
        sifted
    }

    fn take(&mut self, write: &'a Write) {
        for table in &write.truncates {
            self.emptied.insert(*table);
            self.rows.retain(|key, _| key.0 != *table);
            self.spellings.retain(|key, _| key.0 != *table);
        }
        for Row { key, rest, is_merge } in &write.rows {
            let before = self.rows.insert(key, (write, rest.as_deref())).map(|(_, rest)| rest);
            let earlier = self.spellings.remove(key);
            if *is_merge && let Some(rest) = before.unwrap_or(rest.as_deref()) {
                let yields_to_stored = before.is_none() && !self.emptied.contains(&key.0);
                let own = || Spelling { rest: rest.to_vec(), yields_to_stored };
                self.spellings.insert(key, earlier.unwrap_or_else(own));
            }
        }
        self.standing.push(write);
    }
}

/// Writes are ordered by the epochs that they follow, and then as an epoch orders them. Even where
/// the records are lost, one that has read another's row, or was sent after that one returned,
/// follows the other's own epoch.
fn in_order(writes: &[Write]) -> impl Iterator<Item = &Write> {
    let mut logged = Vec::from_iter(writes);
    logged.sort_by_key(|write| write.at);
    let mut ordered = BTreeMap::new();
    for of_region in logged.chunk_by(|a, b| a.at.region == b.at.region) {
        let mut follows = Epoch(0);
        for &write in of_region {
            follows = follows.max(write.follows);
            ordered.insert((follows, write.at), write);
        }
    }
    ordered.into_values()
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Position, RegionId};

    use super::*;

    const TABLE: RelationId = RelationId(1);

    /// Gives a key the value that is the number of the write's region.
    fn write(region: u8, follows: u64, key: u8) -> Write {
        Write {
            follows: Epoch(follows),
            tables: [TABLE].into(),
            rows: vec![Row { key: (TABLE, vec![key]), rest: Some(vec![region]), is_merge: false }],
            ..Write::new(WriteAt { region: RegionId(region.into()), position: Position(1) })
        }
    }

    /// The regions of the writes that fall, and each key with its value.
    fn sift(writes: &[Write], stuck: &[RelationId]) -> (Vec<u32>, Vec<(u8, u8)>) {
        let sifted = Sifted::of(writes, &stuck.iter().copied().collect());
        let values = sifted.rows.iter().map(|(key, (_, rest))| (key.1[0], rest.unwrap()[0]));
        (sifted.fallen.iter().map(|it| it.at.region.0).collect(), values.collect())
    }

    #[test]
    fn a_correction_falls_with_its_intent_and_with_the_write_of_its_rows() {
        let mut writes = [1, 2, 3].map(|it| write(it, 10 + u64::from(it), it));
        (writes[0].is_broken, writes[1].claims) = (true, [writes[0].at].into());
        assert_eq!(sift(&writes, &[]), (vec![1, 2], vec![(3, 3)]));
    }

    #[test]
    fn a_broken_write_falls_unless_all_its_tables_are_stuck() {
        let (mut writes, other) = ([write(1, 11, 1)], RelationId(2));
        (writes[0].is_broken, writes[0].tables) = (true, [TABLE, other].into());
        assert_eq!(sift(&writes, &[TABLE]).0, [1]);
        assert_eq!(sift(&writes, &[other]), (vec![1], vec![]));
        assert_eq!(sift(&writes, &[TABLE, other]), (vec![], vec![(1, 1)]));
    }

    #[test]
    fn writes_are_ordered_by_the_epochs_that_they_follow_and_by_their_logs() {
        let mut writes = [write(1, 13, 1), write(2, 15, 1), write(3, 11, 1)];
        assert_eq!(sift(&writes, &[]).1, [(1, 2)]);
        writes[2].at = WriteAt { position: Position(2), ..writes[1].at };
        assert_eq!(sift(&writes, &[]).1, [(1, 3)]);
    }

    #[test]
    fn a_truncation_takes_only_the_earlier_rows() {
        let mut writes = [3, 2, 1].map(|it| write(it, 14 - u64::from(it), it));
        writes[1].truncates.push(TABLE);
        assert_eq!(sift(&writes, &[]).1, [(1, 1), (2, 2)]);
    }
}
