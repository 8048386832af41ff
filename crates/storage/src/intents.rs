//! A region's [intents](tidemark_base::intents), and the rows that they hide.
//!
//! An enacted intent to delete leaves *tombstones*. They carry its epoch, so that older epochs still
//! see the rows, and last until this replica has rewritten the segments without them.
//!
//! The write that brings moved rows is an intent too, the other way round: its rows are hidden
//! before the epoch that enacts it, and for good if it is abandoned.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Cut, Decision, Epoch, Fate, Ordinals, Position, RegionId, RelationId, RowSet, Timestamp,
    WriteAt,
};

use crate::expiry::Doubt;
use crate::guests::host_of;
use crate::segment::WriteSpan;

/// A move's deadline is this long after the epoch that it read.
pub const MOVE_LIFE: Duration = Duration::from_secs(120);

/// Rows that a write will delete, if an epoch that is pinned by `deadline` accepts it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub table: RelationId,
    pub rows: Arc<RowSet>,
    /// None of the rows had expired by then.
    pub read_at: Timestamp,
    pub deadline: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    pub epoch: Epoch,
    /// No earlier than when that epoch was pinned.
    pub decided_at: Timestamp,
    pub ordinals: Ordinals,
    /// Where its intent was logged.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_3")]
    pub intent: Position,
}

/// One table's tombstones, by the write of their rows.
pub(crate) type Tombstones = BTreeMap<WriteAt, Vec<Tombstone>>;

/// An intent that has not been turned into tombstones or forgotten yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Logged {
    table: RelationId,
    /// The rows to delete. Absent for an arrival.
    rows: Option<Arc<RowSet>>,
    fate: Fate,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Intents {
    logged: BTreeMap<Position, Logged>,
    /// None is empty.
    pub tombstones: BTreeMap<RelationId, Arc<Tombstones>>,
    /// Rows that earlier epochs had are gone from this replica.
    pub oldest_whole: Epoch,
    pub doubts: Vec<Doubt>,
    /// Each stream's last epoch whose deletions or moves this replica can no longer undo.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_3")]
    pub final_epochs: BTreeMap<RelationId, Epoch>,
}

impl Intents {
    pub fn open(&mut self, position: Position, intent: Intent) {
        let Intent { table, rows, read_at, deadline } = intent;
        self.doubt(table, read_at, deadline);
        self.logged
            .insert(position, Logged { table, rows: Some(rows), fate: Fate::Open { deadline } });
    }

    pub fn expect(&mut self, position: Position, table: RelationId, deadline: Timestamp) {
        let read_at = Timestamp(deadline.0.saturating_sub(MOVE_LIFE.as_micros() as i64));
        self.doubt(table, read_at, deadline);
        self.logged.insert(position, Logged { table, rows: None, fate: Fate::Open { deadline } });
    }

    fn doubt(&mut self, table: RelationId, read_at: Timestamp, deadline: Timestamp) {
        self.doubts.push(Doubt { stream: host_of(table).unwrap_or(table), read_at, deadline });
    }

    pub fn refuse_before(&mut self, epoch: Epoch) {
        self.oldest_whole = self.oldest_whole.max(epoch);
    }

    /// The first write of guests that is not yet in every readable epoch, or in none.
    pub fn first_arrival(&self, table: RelationId) -> Option<Position> {
        let is_arrival = |logged: &Logged| logged.table == table && logged.rows.is_none();
        self.logged.iter().find(|(_, logged)| is_arrival(logged)).map(|(position, _)| *position)
    }

    /// Whether a cut has enacted an intent to delete some of a table's rows that is still open here.
    pub fn is_deleting(&self, table: RelationId, cut: &Cut) -> bool {
        let mut enacted = cut.enacted.iter().filter_map(|position| self.logged.get(position));
        enacted.any(|logged| logged.table == table && logged.rows.is_some())
    }

    pub fn has_overdue(&self, pinned_at: Timestamp) -> bool {
        self.logged.values().any(|logged| logged.fate.is_overdue(pinned_at))
    }

    /// Where the intents to delete that are open or enacted were logged, and the open ones' deadlines.
    pub fn deletions(&self) -> BTreeMap<Position, Option<Timestamp>> {
        let open = self.logged.iter().filter_map(|(position, logged)| match logged.fate {
            Fate::Open { deadline } if logged.rows.is_some() => Some((*position, Some(deadline))),
            _ => None,
        });
        let enacted = self.tombstones.values().flat_map(|own| own.values().flatten());
        enacted.filter(|it| it.epoch > Epoch(0)).map(|it| (it.intent, None)).chain(open).collect()
    }

    pub fn decide(&mut self, decision: &Decision) {
        self.logged
            .iter_mut()
            .for_each(|(position, logged)| logged.fate.decide(*position, decision));
        let is_decided =
            |_: &_, it: &mut Logged| it.rows.is_some() && !matches!(it.fate, Fate::Open { .. });
        for (intent, Logged { table, rows, fate }) in
            self.logged.extract_if(.., is_decided).collect::<Vec<_>>()
        {
            if let (Some(rows), Fate::Enacted { epoch, decided_at }) = (rows, fate) {
                self.bury(table, (intent, Arc::unwrap_or_clone(rows)), epoch, decided_at);
            }
        }
    }

    fn bury(
        &mut self,
        table: RelationId,
        (intent, rows): (Position, RowSet),
        epoch: Epoch,
        decided_at: Timestamp,
    ) {
        for (at, ordinals) in rows {
            let own = Arc::make_mut(self.tombstones.entry(table).or_default());
            own.entry(at).or_default().push(Tombstone { epoch, decided_at, ordinals, intent });
        }
    }

    /// Hides all that a write added to a table, at every epoch.
    pub fn bury_write(&mut self, table: RelationId, region: RegionId, position: Position) {
        self.bury(table, (position, [whole(region, position)].into()), Epoch(0), Timestamp(0));
    }

    /// Leaves in effect only what was enacted by an epoch, the `spared` intents, and what has been
    /// decided for the `stuck` streams. No intent stays open.
    pub fn rewind(
        &mut self,
        (kept, spared): (Epoch, &[Position]),
        decision: &Decision,
        stuck: &BTreeSet<RelationId>,
    ) {
        self.decide(decision);
        self.decide(&Decision { enacted: Vec::new(), pinned_at: Timestamp(i64::MAX) });
        let is_undone = |table: RelationId| !stuck.contains(&host_of(table).unwrap_or(table));
        for arrival in self.logged.values_mut().filter(|logged| is_undone(logged.table)) {
            if matches!(arrival.fate, Fate::Enacted { epoch, .. } if epoch > kept) {
                arrival.fate = Fate::Abandoned;
            }
        }
        self.tombstones.retain(|table, own| {
            if is_undone(*table) {
                Arc::make_mut(own).retain(|_, own| {
                    own.retain(|it| it.epoch <= kept || spared.binary_search(&it.intent).is_ok());
                    !own.is_empty()
                });
            }
            !own.is_empty()
        });
    }

    pub fn finalize(&mut self, table: RelationId, epoch: Epoch) {
        self.refuse_before(epoch);
        let last = self.final_epochs.entry(host_of(table).unwrap_or(table)).or_default();
        *last = epoch.max(*last);
    }

    /// Forgets the arrivals that every readable epoch has, and buries those that none has.
    pub fn age(&mut self, region: RegionId, oldest: Timestamp) {
        let is_past = |_: &_, logged: &mut Logged| match logged.fate {
            Fate::Enacted { decided_at, .. } => decided_at < oldest,
            fate => fate == Fate::Abandoned,
        };
        for (position, logged) in self.logged.extract_if(.., is_past).collect::<Vec<_>>() {
            match logged.fate {
                Fate::Enacted { epoch, .. } => self.finalize(logged.table, epoch),
                _ => self.bury_write(logged.table, region, position),
            }
        }
    }

    /// Drops the tombstones of rows that are gone from the disk: those of these writes that were
    /// decided before some time. One that was logged meanwhile may be as old, but is of a later epoch.
    pub fn forget(&mut self, table: RelationId, writes: &RowSet, epoch: Epoch, before: Timestamp) {
        self.finalize(table, epoch);
        let left = Arc::make_mut(self.tombstones.entry(table).or_default());
        for at in writes.keys() {
            left.entry(*at)
                .or_default()
                .retain(|own| own.decided_at >= before || own.epoch > epoch);
        }
        left.retain(|_, own| !own.is_empty());
        self.tombstones.retain(|_, own| !own.is_empty());
    }

    /// The rows of a table that are deleted at a cut.
    pub fn deleted(&self, region: RegionId, table: RelationId, cut: &Cut) -> Deleted {
        let (mut sets, mut absent) = (Vec::new(), RowSet::new());
        for (&position, logged) in self.logged.iter().filter(|(_, it)| it.table == table) {
            match (&logged.rows, logged.fate.is_in_effect(position, cut)) {
                (Some(rows), true) => sets.push(rows.clone()),
                (None, false) => absent.extend([whole(region, position)]),
                _ => {}
            }
        }
        sets.extend((!absent.is_empty()).then(|| Arc::new(absent)));
        Deleted { tombstones: self.tombstones.get(&table).cloned(), epoch: cut.epoch, sets }
    }
}

fn whole(region: RegionId, position: Position) -> (WriteAt, Ordinals) {
    (WriteAt { region, position }, Ordinals::all())
}

/// The rows that a scan leaves out.
#[derive(Clone, Debug, Default)]
pub(crate) struct Deleted {
    tombstones: Option<Arc<Tombstones>>,
    /// Later tombstones do not count.
    epoch: Epoch,
    sets: Vec<Arc<RowSet>>,
}

impl Deleted {
    pub fn by_tombstones(tombstones: Option<Arc<Tombstones>>, epoch: Epoch) -> Self {
        Self { tombstones, epoch, sets: Vec::new() }
    }

    pub fn add(&mut self, rows: Arc<RowSet>) {
        self.sets.push(rows);
    }

    /// Whether any of the rows may have been written in another region than this one.
    pub fn has_foreign(&self, region: RegionId) -> bool {
        let logged =
            self.tombstones.iter().flat_map(|all| [all.keys().next(), all.keys().next_back()]);
        let others =
            self.sets.iter().flat_map(|rows| [rows.keys().next(), rows.keys().next_back()]);
        logged.chain(others).flatten().any(|at| at.region != region)
    }

    /// The deleted rows of the writes from `first` to `last`.
    pub fn between(&self, first: WriteAt, last: WriteAt) -> impl Iterator<Item = &Ordinals> {
        let logged = self.tombstones.iter().flat_map(move |all| all.range(first..=last));
        let logged = logged.flat_map(|(_, own)| own).filter(|own| own.epoch <= self.epoch);
        let others = self.sets.iter().flat_map(move |rows| rows.range(first..=last));
        logged.map(|own| &own.ordinals).chain(others.map(|(_, ordinals)| ordinals))
    }

    /// Whether an intent that is not final hides any rows of those writes.
    pub fn hides_between(&self, first: WriteAt, last: WriteAt) -> bool {
        self.sets.iter().any(|rows| rows.range(first..=last).next().is_some())
    }

    /// Whether each row of these spans, in their order, is left. Absent if they all are.
    pub fn survivors(&self, region: RegionId, spans: &[WriteSpan]) -> Option<BooleanBuffer> {
        let (mut dead, mut rows) = (Vec::<Range<usize>>::new(), 0);
        for &WriteSpan { position, first_ordinal, rows: count } in spans {
            let at = WriteAt { region, position };
            let number = |ordinal: u32| rows + (ordinal - first_ordinal) as usize;
            for ordinals in self.between(at, at) {
                let runs = ordinals.within(first_ordinal..first_ordinal + count);
                dead.extend(runs.map(|run| number(run.start)..number(run.end)));
            }
            rows += count as usize;
        }
        if dead.is_empty() {
            return None;
        }
        let mut survivors = BooleanBufferBuilder::new(rows);
        survivors.append_n(rows, true);
        dead.into_iter().flatten().for_each(|row| survivors.set_bit(row, false));
        Some(survivors.finish())
    }
}
