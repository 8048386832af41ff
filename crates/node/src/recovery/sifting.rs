//! Deciding which of the writes after the common epoch stand. It does no I/O.
//!
//! A write that survives in its region's log, and that its epoch accepted, stands unless
//! - one of its intents is lost, so that only some of its rows could be deleted;
//! - a table, a column or a definition of its own transaction is lost;
//! - it changed a row that a lost write, or one that does not stand, had written;
//! - or one of those, or its verdict, can no longer be told.
//!
//! The keyed tables are the common epoch's, with the writes that stand in their old order.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tidemark_base::{Epoch, RelationId, WriteAt, stable_hash};
use tidemark_dataflow::KeyState;

/// A keyed table, and a primary key as it is stored.
pub(super) type Key = (RelationId, Vec<u8>);

/// A surviving write that is guarded, has rows of a keyed table, or has lost a definition.
pub(super) struct Write {
    pub at: WriteAt,
    /// The first surviving record that covers it, or else the epoch after the newest.
    pub epoch: Epoch,
    /// The records before that one are lost, so it may be of one of their epochs.
    pub is_undated: bool,
    /// It is guarded, and its verdict, one of its intents or a definition is lost.
    pub is_broken: bool,
    /// It goes even from stuck tables.
    pub is_void: bool,
    /// The newest epoch that it read, or that had committed when it was sent. Its own is later.
    pub follows: Epoch,
    pub tables: BTreeSet<RelationId>,
    pub intents: Vec<WriteAt>,
    /// The writes whose rows it deletes from streams.
    pub claims: BTreeSet<WriteAt>,
    pub truncates: Vec<RelationId>,
    pub rows: Vec<Row>,
}

impl Write {
    pub fn new(at: WriteAt) -> Self {
        let (epoch, is_undated, is_broken, is_void, follows) = Default::default();
        let (tables, intents, claims, truncates, rows) = Default::default();
        Self {
            at,
            epoch,
            is_undated,
            is_broken,
            is_void,
            follows,
            tables,
            intents,
            claims,
            truncates,
            rows,
        }
    }
}

pub(super) struct Row {
    pub key: Key,
    /// Absent in a delete.
    pub rest: Option<Vec<u8>>,
    /// The epoch whose row it rests on, if it is guarded.
    pub read_at: Option<Epoch>,
    /// The same, if a lost write may have written that row.
    pub doubted: Option<Epoch>,
}

/// A row as a partition has stored it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Sighting {
    /// The partition has lost that version.
    Unknown,
    Absent,
    Row {
        written_at: Epoch,
        hash: u64,
    },
}

impl Sighting {
    /// What a trail shows at an epoch, if it goes past that or is known to reach it.
    pub fn of(trail: &[KeyState], epoch: Epoch, is_reached: bool) -> Self {
        let count = trail.partition_point(|state| state.since <= epoch);
        match trail[..count].last().filter(|_| is_reached || count < trail.len()) {
            Some(&KeyState { since, hash: Some(hash) }) => Self::Row { written_at: since, hash },
            Some(_) => Self::Absent,
            None => Self::Unknown,
        }
    }
}

/// A key's states from the common epoch on, as far as its partition has come.
pub(super) type Trail = Vec<KeyState>;
pub(super) type Trails = BTreeMap<Key, Trail>;

/// What each key was at some epochs.
pub(super) type Sightings = BTreeMap<(Key, Epoch), Sighting>;

/// What a write that stands has made of a key.
#[derive(Clone, Copy)]
pub(super) struct Edit<'a> {
    pub write: &'a Write,
    pub rest: Option<&'a [u8]>,
    read_at: Option<Epoch>,
}

impl Edit<'_> {
    /// Whether a region's log, or the epochs that both have read, put it after another.
    fn follows(&self, other: &Edit) -> bool {
        let (own, at) = (self.write.at, other.write.at);
        own.region == at.region && own.position >= at.position
            || other.read_at.is_some() && self.read_at > other.read_at
    }

    fn may_have_left(&self, state: &KeyState) -> bool {
        self.write.follows < state.since && self.rest.map(stable_hash) == state.hash
    }

    /// Whether a trail has its value and then another by some epoch, or has it more often than the
    /// key's `edits` do. The same value later on may then be a lost write's.
    fn is_replaced_by(&self, epoch: Epoch, trail: &[KeyState], edits: &[Edit]) -> bool {
        if !self.write.is_undated {
            return false;
        }
        let hash = self.rest.map(stable_hash);
        let (earlier, later) =
            trail.split_at(trail.partition_point(|state| state.since <= self.write.follows));
        let alike = edits.iter().filter(|it| it.rest == self.rest);
        let mut authors = alike.map(|it| it.write.follows).sorted().peekable();
        // An edit leaves one state at most, so those that explain an earlier one are used up.
        for state in earlier.iter().filter(|it| it.hash == hash) {
            authors.next_if(|follows| *follows < state.since);
        }
        let states = later.iter().take_while(|state| state.since <= epoch);
        let mut from_own = states.skip_while(|it| it.hash != hash);
        from_own.any(|it| it.hash != hash || authors.next().is_none())
    }

    fn explains(&self, sighting: Sighting) -> bool {
        match (sighting, self.rest) {
            (Sighting::Row { hash, .. }, Some(rest)) if self.write.is_undated => {
                hash == stable_hash(rest)
            }
            (Sighting::Row { written_at, .. }, Some(_)) => written_at == self.write.epoch,
            (sighting, rest) => sighting == Sighting::Absent && rest.is_none(),
        }
    }
}

#[derive(Default)]
pub(super) struct Sifted<'a> {
    pub standing: Vec<&'a Write>,
    pub fallen: Vec<&'a Write>,
    /// The tables that a write which stands has emptied.
    pub emptied: BTreeSet<RelationId>,
    edits: BTreeMap<&'a Key, Vec<Edit<'a>>>,
}

impl<'a> Sifted<'a> {
    /// A `stuck` table keeps its part of a write in any case, so a write to those alone
    /// falls only if it is void.
    pub fn of(
        writes: &'a [Write],
        common: Epoch,
        stuck: &BTreeSet<RelationId>,
        sightings: &Sightings,
        trails: &Trails,
    ) -> Self {
        let (mut sifted, mut fallen) = (Self::default(), BTreeSet::new());
        for write in in_order(writes) {
            let is_sound = |row: &Row| {
                let Some(read_at) = row.doubted.filter(|_| !stuck.contains(&row.key.0)) else {
                    return true;
                };
                match sightings[&(row.key.clone(), read_at)] {
                    Sighting::Unknown => false,
                    Sighting::Absent => true,
                    Sighting::Row { written_at, .. } if written_at <= common => true,
                    read @ Sighting::Row { written_at, .. } => {
                        let trail = trails.get(&row.key).map_or(&[][..], Vec::as_slice);
                        let trail = &trail[trail.partition_point(|state| state.since <= common)..];
                        let edits = sifted.edits_of(&row.key);
                        let mut authors = edits.iter().rev().filter(|it| it.explains(read));
                        authors.any(|it| !it.is_replaced_by(written_at, trail, edits))
                    }
                }
            };
            let is_whole = !write.is_broken && write.claims.is_disjoint(&fallen);
            let may_stand = !write.is_void && (is_whole || write.tables.is_subset(stuck));
            if may_stand && write.rows.iter().all(is_sound) {
                sifted.take(write);
            } else {
                fallen.insert(write.at);
                sifted.fallen.push(write);
            }
        }
        sifted
    }

    fn edits_of(&self, key: &Key) -> &[Edit<'a>] {
        self.edits.get(key).map_or(&[], Vec::as_slice)
    }

    fn take(&mut self, write: &'a Write) {
        for table in &write.truncates {
            self.emptied.insert(*table);
            self.edits.retain(|key, _| key.0 != *table);
        }
        for row in &write.rows {
            let edits = self.edits.entry(&row.key).or_default();
            edits.push(Edit { write, rest: row.rest.as_deref(), read_at: row.read_at });
        }
        self.standing.push(write);
    }

    /// Each key's last edit, and whether it is sure to be that. Where the records are lost, it is one
    /// that is known to follow all that differ, or else the one that the `newest` epoch or the key's
    /// trail shows beyond doubt, or else the last by the epochs that they follow.
    pub fn last_edits(
        &self,
        newest: Epoch,
        sightings: &Sightings,
        trails: &Trails,
    ) -> impl Iterator<Item = (&'a Key, Edit<'a>, bool)> {
        self.edits.iter().map(move |(&key, edits)| {
            let last = &edits[edits.len() - 1];
            let is_earlier = |it: &Edit| !it.write.is_undated || it.write.epoch < last.write.epoch;
            let dated = edits.iter().rposition(is_earlier);
            let undated = &edits[dated.map_or(0, |index| index + 1)..];
            let shown =
                sightings.get(&(key.clone(), newest)).filter(|_| last.write.epoch <= newest);
            let shown = shown.and_then(|shown| undated.iter().rfind(|it| it.explains(*shown)));
            let is_last =
                |edit: &&Edit| undated.iter().all(|it| it.rest == edit.rest || edit.follows(it));
            let last_logged = undated.iter().max_by_key(|it| it.write.at);
            let sure = last_logged.into_iter().chain([last]).find(is_last);
            let traced = || {
                let trail = trails.get(key).map_or(&[][..], Vec::as_slice);
                let found = shown.map(|it| (it, true)).or_else(|| last_in_trail(undated, trail));
                found.filter(|(edit, _)| !may_be_overwritten(edit, undated, trail))
            };
            let (edit, is_sure) =
                sure.map(|it| (it, true)).or_else(traced).unwrap_or((last, false));
            (key, *edit, is_sure)
        })
    }
}

/// The last of some edits that a trail shows, unless another is known to be later. It is sure to be
/// the last of all if the trail has the others too.
fn last_in_trail<'a, 'b>(
    edits: &'b [Edit<'a>],
    trail: &[KeyState],
) -> Option<(&'b Edit<'a>, bool)> {
    let author = |state| edits.iter().rfind(|it| it.may_have_left(state));
    let (since, last) = trail.iter().rev().find_map(|it| Some((it.since, author(it)?)))?;
    let mut others = edits.iter().filter(|it| it.rest != last.rest && !last.follows(it));
    let is_overtaken = others.clone().any(|it| it.write.follows >= since || it.follows(last));
    let latest = BTreeMap::from_iter(trail.iter().map(|state| (state.hash, state)));
    let is_shown =
        |it: &Edit| latest.get(&it.rest.map(stable_hash)).is_some_and(|own| it.may_have_left(own));
    (!is_overtaken).then(|| (last, others.all(is_shown)))
}

/// Whether another of the `edits` may have come after one whose value the key had last. States are
/// known only by their hashes, so a lost write may have brought that value back.
fn may_be_overwritten(edit: &Edit, edits: &[Edit], trail: &[KeyState]) -> bool {
    let hash = edit.rest.map(stable_hash);
    let from_first = trail.iter().skip_while(|state| !edit.may_have_left(state));
    let later = BTreeMap::from_iter(from_first.map(|state| (state.hash, state)));
    // It leaves no state if another replaces it within its epoch, and a trail can lack a deletion.
    let may_be_in = |epoch: Epoch| {
        let state = trail[..trail.partition_point(|state| state.since <= epoch)].last();
        let may_hide = |state: &KeyState| state.since > edit.write.follows || state.hash == hash;
        edit.write.follows < epoch && (hash.is_none() || state.is_some_and(may_hide))
    };
    edits.iter().filter(|it| it.rest != edit.rest && !edit.follows(it)).any(|it| {
        it.follows(edit)
            || may_be_in(it.write.follows)
            || later.get(&it.rest.map(stable_hash)).is_some_and(|state| it.may_have_left(state))
    })
}

/// Where the records are lost, writes are ordered by the epochs that they follow. One that has read
/// another's row, or was sent after that one returned, follows the other's own epoch.
fn in_order(writes: &[Write]) -> impl Iterator<Item = &Write> {
    let mut logged = Vec::from_iter(writes);
    logged.sort_by_key(|write| write.at);
    let mut ordered = BTreeMap::new();
    for of_region in logged.chunk_by(|a, b| a.at.region == b.at.region) {
        let mut follows = Epoch(0);
        for &write in of_region {
            follows = follows.max(write.follows);
            ordered.insert((write.epoch, write.is_undated.then_some(follows), write.at), write);
        }
    }
    ordered.into_values()
}

/// The sightings that sifting needs.
pub(super) fn questions(writes: &[Write], newest: Epoch) -> BTreeSet<(&Key, Epoch)> {
    let (mut questions, mut undated) = (BTreeSet::new(), BTreeSet::new());
    for write in writes {
        for row in &write.rows {
            questions.extend(row.doubted.map(|read_at| (&row.key, read_at)));
            if write.is_undated && !undated.insert(&row.key) {
                questions.insert((&row.key, newest));
            }
        }
    }
    questions
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Position, RegionId};

    use super::*;

    const TABLE: RelationId = RelationId(1);
    const COMMON: Epoch = Epoch(10);
    const NEWEST: Epoch = Epoch(20);

    /// Gives a key the value that is the number of the write's region.
    fn write(region: u8, epoch: u64, key: u8, read_at: Option<u64>) -> Write {
        let (doubted, rest) = (read_at.map(Epoch), Some(vec![region]));
        Write {
            epoch: Epoch(epoch),
            follows: doubted.unwrap_or_default(),
            tables: [TABLE].into(),
            rows: vec![Row { key: (TABLE, vec![key]), rest, read_at: doubted, doubted }],
            ..Write::new(WriteAt { region: RegionId(region.into()), position: Position(1) })
        }
    }

    fn row(written_at: u64, value: u8) -> Sighting {
        Sighting::Row { written_at: Epoch(written_at), hash: stable_hash(&[value]) }
    }

    /// The regions of the writes that fall, and each key with its value.
    fn sift(
        writes: &[Write],
        stuck: &[RelationId],
        seen: &[(u8, u64, Sighting)],
    ) -> (Vec<u32>, Vec<(u8, u8)>) {
        let seen = seen.iter().map(|&(key, at, row)| (((TABLE, vec![key]), Epoch(at)), row));
        let seen = Sightings::from_iter(seen);
        assert!(questions(writes, NEWEST).into_iter().eq(seen.keys().map(|it| (&it.0, it.1))));
        let sifted =
            Sifted::of(writes, COMMON, &stuck.iter().copied().collect(), &seen, &Trails::new());
        let trails = Trails::new();
        let values = sifted.last_edits(NEWEST, &seen, &trails);
        let values = values.map(|(key, edit, _)| (key.1[0], edit.rest.unwrap()[0]));
        (sifted.fallen.iter().map(|it| it.at.region.0).collect(), values.collect())
    }

    #[test]
    fn only_the_writes_that_rest_on_a_lost_one_fall() {
        let writes = [
            write(9, 12, 1, Some(11)),
            write(8, 14, 1, Some(13)),
            // A write that is lost has changed this key in epoch 11.
            write(7, 12, 2, Some(11)),
            write(6, 14, 2, Some(13)),
            write(5, 15, 2, None),
            write(4, 17, 2, Some(16)),
            write(3, 17, 3, Some(16)),
        ];
        let seen = [
            (1, 11, row(3, 0)),
            (1, 13, row(12, 9)),
            (2, 11, row(11, 0)),
            (2, 13, row(12, 7)),
            (2, 16, row(15, 5)),
            (3, 16, Sighting::Unknown),
        ];
        assert_eq!(sift(&writes, &[], &seen), (vec![7, 6, 3], vec![(1, 8), (2, 4)]));
        assert_eq!(sift(&writes, &[TABLE], &seen).0, [0; 0]);
    }

    #[test]
    fn a_correction_falls_with_its_intent_and_with_the_write_of_its_rows() {
        let mut writes = [1, 2, 3].map(|it| write(it, 10 + u64::from(it), it, None));
        (writes[0].is_broken, writes[1].claims) = (true, [writes[0].at].into());
        assert_eq!(sift(&writes, &[], &[]), (vec![1, 2], vec![(3, 3)]));
    }

    #[test]
    fn a_broken_write_falls_unless_all_its_tables_are_stuck() {
        let (mut writes, other) = ([write(1, 11, 1, None)], RelationId(2));
        (writes[0].is_broken, writes[0].tables) = (true, [TABLE, other].into());
        assert_eq!(sift(&writes, &[TABLE], &[]).0, [1]);
        assert_eq!(sift(&writes, &[other], &[]), (vec![1], vec![]));
        assert_eq!(sift(&writes, &[TABLE, other], &[]), (vec![], vec![(1, 1)]));
    }

    /// The value that some undated writes leave in key 1, unless that is a guess.
    fn sure_value(writes: [Write; 2], newest: Sighting) -> Option<u8> {
        let writes = writes.map(|mut write| {
            (write.is_undated, write.rows[0].doubted) = (true, None);
            write
        });
        let seen = Sightings::from([(((TABLE, vec![1]), NEWEST), newest)]);
        let sifted = Sifted::of(&writes, COMMON, &BTreeSet::new(), &seen, &Trails::new());
        let (_, edit, is_sure) = sifted.last_edits(NEWEST, &seen, &Trails::new()).next().unwrap();
        is_sure.then_some(edit.rest.unwrap()[0])
    }

    #[test]
    fn an_order_that_nothing_tells_is_known_as_a_guess() {
        let pair = |first, second| [write(1, 20, 1, first), write(2, 20, 1, second)];
        assert_eq!(sure_value(pair(None, None), row(19, 1)), Some(1));
        assert_eq!(sure_value(pair(None, None), Sighting::Unknown), None);
        // The newest value is a lost write's.
        assert_eq!(sure_value(pair(None, None), row(19, 7)), None);
        assert_eq!(sure_value(pair(Some(12), None), Sighting::Unknown), None);
        assert_eq!(sure_value(pair(Some(15), Some(12)), Sighting::Unknown), Some(1));
        let mut alike = pair(None, None);
        alike[1].rows[0].rest = Some(vec![1]);
        assert_eq!(sure_value(alike, Sighting::Unknown), Some(1));
    }

    fn trail(states: &[(u64, u8)]) -> Trail {
        let state = |&(since, value): &(u64, u8)| KeyState {
            since: Epoch(since),
            hash: (value > 0).then(|| stable_hash(&[value])),
        };
        states.iter().map(state).collect()
    }

    #[test]
    fn a_trail_shows_only_the_epochs_that_it_reaches() {
        let trail = trail(&[(3, 1), (12, 0), (15, 2)]);
        let at = |epoch, is_reached| Sighting::of(&trail, Epoch(epoch), is_reached);
        assert_eq!([at(11, false), at(14, false)], [row(3, 1), Sighting::Absent]);
        assert_eq!([at(15, false), at(15, true)], [Sighting::Unknown, row(15, 2)]);
        assert_eq!(at(2, true), Sighting::Unknown);
    }

    #[test]
    fn writes_that_overlapped_are_ordered_by_their_keys_trail() {
        for epoch in [NEWEST, NEWEST.next()] {
            let insert = |region, follows| Write {
                is_undated: true,
                follows: Epoch(follows),
                ..write(region, epoch.0, 1, None)
            };
            let (writes, seen) = ([insert(1, 11), insert(2, 12)], Sightings::new());
            let sifted = Sifted::of(&writes, COMMON, &BTreeSet::new(), &seen, &Trails::new());
            let last = |states| {
                let trails = Trails::from([((TABLE, vec![1]), trail(states))]);
                let (_, edit, is_sure) = sifted.last_edits(NEWEST, &seen, &trails).next().unwrap();
                (edit.rest.unwrap()[0], is_sure)
            };
            // The newest value is a lost write's.
            assert_eq!(last(&[(13, 2), (14, 1), (15, 7)][..]), (1, true));
            assert_eq!(last(&[(13, 1)]), (1, false));
            // The partition has missed the second.
            assert_eq!(last(&[(12, 1)]), (2, false));
        }
    }

    #[test]
    fn a_lost_write_that_repeats_a_value_does_not_bring_back_the_earlier_write() {
        for epoch in [NEWEST, NEWEST.next()] {
            // Each write is a region, the epoch that it follows, and a value. That of a deletion is 0.
            let last = |writes: &[(u8, u64, u8)], states: &[(u64, u8)]| {
                let writes = Vec::from_iter(writes.iter().map(|&(region, follows, value)| {
                    let mut write = write(region, epoch.0, 1, None);
                    write.rows[0].rest = (value > 0).then(|| vec![value]);
                    write.at.position = Position(follows);
                    Write { is_undated: true, follows: Epoch(follows), ..write }
                }));
                let (key, trail) = ((TABLE, vec![1]), trail(states));
                let seen = [((key.clone(), NEWEST), Sighting::of(&trail, NEWEST, true))].into();
                let trails = Trails::from([(key, trail)]);
                let sifted = Sifted::of(&writes, COMMON, &BTreeSet::new(), &seen, &Trails::new());
                let (_, edit, is_sure) = sifted.last_edits(NEWEST, &seen, &trails).next().unwrap();
                (edit.rest.map_or(0, |rest| rest[0]), is_sure)
            };
            for first in [0, 1] {
                let states = [(3, 9), (12, first), (14, 2), (16, first)];
                let writes = [(2, 11, first), (1, 13, 2), (3, 15, first)];
                assert_eq!(last(&writes[..2], &states), (2, false));
                assert_eq!(last(&writes, &states), (first, true));
                assert_eq!(last(&[(1, 11, first), (1, 13, 2)], &states), (2, true));
                assert_eq!(last(&[(1, 11, first), (2, 11, 2)], &states), (2, false));
                // Another lost write has replaced the first within its epoch.
                assert_eq!(last(&writes[..2], &[(12, 7), (14, 2), (16, first)]), (2, false));
            }
            assert_eq!(last(&[(2, 11, 0), (1, 13, 2)], &[(3, 9), (14, 2), (16, 0)]), (2, false));
        }
    }

    #[test]
    fn an_update_falls_with_a_lost_write_that_repeated_a_value() {
        let writes = [write(1, 20, 1, None), write(3, 20, 1, Some(17))];
        let writes = writes.map(|write| Write { is_undated: true, ..write });
        let fallen = |states: &[(u64, u8)]| {
            let seen = [(((TABLE, vec![1]), Epoch(17)), row(16, 1))].into();
            let trails = [((TABLE, vec![1]), trail(states))].into();
            let sifted = Sifted::of(&writes, COMMON, &BTreeSet::new(), &seen, &trails);
            Vec::from_iter(sifted.fallen.iter().map(|it| it.at.region.0))
        };
        assert_eq!(fallen(&[(12, 1), (14, 2), (16, 1), (18, 3)]), [3]);
        assert_eq!(fallen(&[(14, 2), (16, 1), (18, 3)]), [0; 0]);
    }

    #[test]
    fn a_value_that_a_key_had_twice_needs_two_surviving_writes() {
        for (inserts, fallen) in [(1, &[3][..]), (2, &[])] {
            let insert = |position| Write {
                at: WriteAt { region: RegionId(1), position: Position(position) },
                ..write(1, 20, 1, None)
            };
            let writes = (0..inserts).map(insert).chain([write(3, 20, 1, Some(17))]);
            let writes = Vec::from_iter(writes.map(|write| Write { is_undated: true, ..write }));
            let seen = [(((TABLE, vec![1]), Epoch(17)), row(16, 1))].into();
            let trails = [((TABLE, vec![1]), trail(&[(9, 1), (12, 1), (16, 1), (18, 3)]))].into();
            let sifted = Sifted::of(&writes, COMMON, &BTreeSet::new(), &seen, &trails);
            assert_eq!(Vec::from_iter(sifted.fallen.iter().map(|it| it.at.region.0)), fallen);
        }
    }

    #[test]
    fn a_write_that_explains_an_earlier_state_explains_no_later_one() {
        // The inserts of epochs 12, 14 and 16 follow the epochs before. Those that are left out are lost.
        for (inserts, fallen) in
            [(&[11, 13][..], &[3][..]), (&[11, 15], &[]), (&[13, 15], &[]), (&[11, 13, 15], &[])]
        {
            let insert = |&follows: &u64| Write {
                at: WriteAt { region: RegionId(1), position: Position(follows) },
                follows: Epoch(follows),
                ..write(1, 20, 1, None)
            };
            let writes = inserts.iter().map(insert).chain([write(3, 20, 1, Some(17))]);
            let writes = Vec::from_iter(writes.map(|write| Write { is_undated: true, ..write }));
            let seen = [(((TABLE, vec![1]), Epoch(17)), row(16, 1))].into();
            let trails = [((TABLE, vec![1]), trail(&[(12, 1), (14, 1), (16, 1), (18, 3)]))].into();
            let sifted = Sifted::of(&writes, COMMON, &BTreeSet::new(), &seen, &trails);
            let found = Vec::from_iter(sifted.fallen.iter().map(|it| it.at.region.0));
            assert_eq!(found, fallen, "{inserts:?}");
        }
    }

    #[test]
    fn an_undated_insert_follows_an_earlier_update_in_its_region() {
        let mut writes = [write(1, 20, 1, Some(12)), write(2, 20, 1, None)];
        writes[1].at = WriteAt { position: Position(2), ..writes[0].at };
        assert_eq!(sure_value(writes, Sighting::Unknown), Some(2));
    }

    #[test]
    fn undated_inserts_are_ordered_by_the_epochs_that_they_follow_and_by_their_logs() {
        let insert = |region, follows| Write {
            is_undated: true,
            follows: Epoch(follows),
            ..write(region, 20, 1, None)
        };
        let seen = [(1, 20, Sighting::Unknown)];
        let mut writes = [insert(1, 13), insert(2, 15), insert(3, 11)];
        assert_eq!(sift(&writes, &[], &seen).1, [(1, 2)]);
        writes[2].at = WriteAt { position: Position(2), ..writes[1].at };
        assert_eq!(sift(&writes, &[], &seen).1, [(1, 3)]);
    }

    #[test]
    fn a_truncation_takes_only_the_earlier_rows() {
        let mut writes = [3, 2, 1].map(|it| write(it, 14 - u64::from(it), it, None));
        writes[1].truncates.push(TABLE);
        assert_eq!(sift(&writes, &[], &[]).1, [(1, 1), (2, 2)]);
    }

    #[test]
    fn writes_whose_records_are_lost_are_ordered_by_what_they_read_and_left() {
        let writes = [
            write(1, 20, 1, Some(15)),
            write(2, 20, 1, Some(12)),
            write(3, 20, 2, None),
            write(4, 20, 2, None),
        ];
        let writes = writes.map(|write| Write { is_undated: true, ..write });
        let seen = [
            (1, 12, row(3, 0)),
            (1, 15, row(13, 2)),
            (1, 20, Sighting::Unknown),
            (2, 20, row(19, 3)),
        ];
        assert_eq!(sift(&writes, &[], &seen), (vec![], vec![(1, 1), (2, 3)]));
    }
}
