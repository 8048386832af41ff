//! Changes to stored rows that another region's write decides.
//!
//! A correction is one write, but the rows that it deletes lie in many regions. So each of those
//! first logs an *intent*, which does nothing. The epoch that accepts the write *enacts* its
//! intents, and epoch records list them until the region has logged that decision and an epoch has
//! pinned it. An intent that no record lists by its deadline never will be, and is abandoned.
//!
//! An enacted intent leaves *tombstones*. They carry its epoch, so that older epochs still see the
//! rows, and last until this replica has rewritten the segments without them.
//!
//! The write that brings moved rows is an intent too, the other way round: its rows are hidden
//! before the epoch that enacts it, and for good if it is abandoned.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, Ordinals, Position, RegionId, RelationId, RowSet, Timestamp, WriteAt};

use crate::segment::WriteSpan;

/// A move's deadline is at most this long after the epoch that it read.
pub const MOVE_LIFE: Duration = Duration::from_secs(120);

/// One region as one epoch has it.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    pub epoch: Epoch,
    pub end: Position,
    /// The rejected writes whose settle entry may come after `end`.
    pub rejected: Vec<Position>,
    /// The enacted intents whose decision may come after `end`. So may the intents themselves.
    pub enacted: Vec<Position>,
}

impl Cut {
    /// Everything that the log has decided, in the writes up to `end`.
    pub fn through(end: Position) -> Self {
        Self { epoch: Epoch(u64::MAX), end, ..Self::default() }
    }

    /// How far a replica must have applied its log to be read at this cut.
    pub fn reach(&self) -> Position {
        self.enacted.iter().copied().fold(self.end, Position::max)
    }
}

/// Rows that a write will delete, if an epoch that is pinned by `deadline` accepts it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub table: RelationId,
    pub rows: Arc<RowSet>,
    pub deadline: Timestamp,
}

/// What an epoch record says of a region's intents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Decision {
    pub enacted: Vec<(Position, Epoch)>,
    /// When the record's epoch was pinned. Other intents with an earlier deadline are abandoned.
    pub pinned_at: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    pub epoch: Epoch,
    /// No earlier than when that epoch was pinned.
    pub decided_at: Timestamp,
    pub ordinals: Ordinals,
}

/// One table's tombstones, by the write of their rows.
pub(crate) type Tombstones = BTreeMap<WriteAt, Vec<Tombstone>>;

/// A write of guests that some readable epoch may not see.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Arrival {
    table: RelationId,
    fate: Fate,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Fate {
    Open { deadline: Timestamp },
    Enacted { epoch: Epoch, decided_at: Timestamp },
    Abandoned,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Intents {
    open: BTreeMap<Position, Intent>,
    arrivals: BTreeMap<Position, Arrival>,
    /// None is empty.
    pub tombstones: BTreeMap<RelationId, Arc<Tombstones>>,
    /// Rows that earlier epochs had are gone from this replica.
    pub oldest_whole: Epoch,
}

impl Intents {
    pub fn open(&mut self, position: Position, intent: Intent) {
        self.open.insert(position, intent);
    }

    pub fn expect(&mut self, position: Position, table: RelationId, deadline: Timestamp) {
        self.arrivals.insert(position, Arrival { table, fate: Fate::Open { deadline } });
    }

    pub fn has_overdue(&self, pinned_at: Timestamp) -> bool {
        self.open.values().any(|intent| intent.deadline < pinned_at)
            || self
                .arrivals
                .values()
                .any(|it| matches!(it.fate, Fate::Open { deadline } if deadline < pinned_at))
    }

    /// The first decision on an intent stands, so a repeated or late entry changes nothing.
    pub fn decide(&mut self, Decision { enacted, pinned_at }: &Decision) {
        for &(position, epoch) in enacted {
            if let Some(Arrival { fate: fate @ Fate::Open { .. }, .. }) =
                self.arrivals.get_mut(&position)
            {
                *fate = Fate::Enacted { epoch, decided_at: *pinned_at };
            }
            let Some(Intent { table, rows, .. }) = self.open.remove(&position) else { continue };
            for (at, ordinals) in Arc::unwrap_or_clone(rows) {
                let own = Arc::make_mut(self.tombstones.entry(table).or_default());
                let tombstone = Tombstone { epoch, decided_at: *pinned_at, ordinals };
                own.entry(at).or_default().push(tombstone);
            }
        }
        self.open.retain(|_, intent| intent.deadline >= *pinned_at);
        for Arrival { fate, .. } in self.arrivals.values_mut() {
            if matches!(fate, Fate::Open { deadline } if *deadline < *pinned_at) {
                *fate = Fate::Abandoned;
            }
        }
    }

    /// Forgets the arrivals that every readable epoch has, and buries those that none has.
    pub fn age(&mut self, region: RegionId, oldest: Timestamp) {
        self.arrivals.retain(|&position, &mut Arrival { table, fate }| {
            match fate {
                Fate::Enacted { epoch, decided_at } if decided_at < oldest => {
                    self.oldest_whole = self.oldest_whole.max(epoch);
                }
                Fate::Abandoned => {
                    let all = Tombstone {
                        epoch: Epoch(0),
                        decided_at: Timestamp(0),
                        ordinals: Ordinals::all(),
                    };
                    let own = Arc::make_mut(self.tombstones.entry(table).or_default());
                    own.entry(WriteAt { region, position }).or_default().push(all);
                }
                _ => return true,
            }
            false
        });
    }

    /// Drops the tombstones of rows that are gone from the disk: those of these writes that were
    /// decided before some time. One that was logged meanwhile may be as old, but is of a later epoch.
    pub fn forget(&mut self, table: RelationId, writes: &RowSet, epoch: Epoch, before: Timestamp) {
        self.oldest_whole = self.oldest_whole.max(epoch);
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
        let enacted = cut.enacted.iter().filter_map(|position| self.open.get(position));
        let sets = enacted.filter(|intent| intent.table == table).map(|intent| intent.rows.clone());
        let tombstones = self.tombstones.get(&table).cloned();
        let is_hidden = |(position, arrival): &(&Position, &Arrival)| match arrival.fate {
            _ if arrival.table != table => false,
            Fate::Open { .. } => !cut.enacted.contains(position),
            Fate::Enacted { epoch, .. } => epoch > cut.epoch,
            Fate::Abandoned => true,
        };
        let hidden = self.arrivals.iter().filter(is_hidden);
        let hidden: RowSet =
            hidden.map(|(&position, _)| (WriteAt { region, position }, Ordinals::all())).collect();
        let hidden = (!hidden.is_empty()).then(|| Arc::new(hidden));
        Deleted { tombstones, epoch: cut.epoch, sets: sets.chain(hidden).collect() }
    }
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
