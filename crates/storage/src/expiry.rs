//! Deleting the segments whose rows have all expired, and keeping their *remains*.
//!
//! Views keep what expired rows gave them, so a correction may need those rows' extremes. The caller
//! sums a segment up as it goes. Each replica has its own remains, which together with its own
//! segments cover every row once, or else have a known gap.
//!
//! The remains cannot give a row back. Corrections and moves take only rows that had not expired
//! when they read, so a segment waits for the [`Doubt`]s about it. One that is logged too late for
//! that turns the remains into a gap.
//!
//! Replicas that come to share objects must share the remains of those positions too. So the log
//! has the leader's, and they take the place of what a replica had summed up by itself.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Cut, Epoch, Position, RegionId, RelationId, Set, Timestamp, WriteAt};
use tidemark_catalog::{ColumnType, Relation};

use crate::checkpoint::Segments;
use crate::filter::{Bounds, Value};
use crate::guests::{self, guests_of};
use crate::region::{Contents, Region};
use crate::scan::Piece;
use crate::segment::Segment;
use crate::upkeep::Oldest;

pub(crate) const MICROS_PER_DAY: i64 = 86_400_000_000;

/// Adds some rows to a summary, which is at first empty, or gives up. It is told the greatest time
/// of all the rows so far.
pub type Summarize<'a> = &'a dyn Fn(&[u8], &[Piece], i64) -> Option<Bytes>;

/// What a replica knows of a stream's rows that retention has deleted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Remains {
    pub summary: Bytes,
    /// The greatest time, in its column's units, and position of the rows that the summary lacks.
    pub gap: Option<(i64, Position)>,
}

/// An epoch that is pinned by `deadline` may take or bring rows that had not expired at `read_at`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub stream: RelationId,
    pub read_at: Timestamp,
    pub deadline: Timestamp,
}

/// How far some expired rows reach.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reach {
    /// In the time column's units.
    newest: i64,
    /// After this, they have all expired.
    pub live_until: Timestamp,
    last: Position,
}

/// One stream's deleted rows, its guests included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Expired {
    summary: Option<(Bytes, Reach)>,
    /// The epoch whose views the summary is for.
    pub epoch: Epoch,
    gap: Option<Reach>,
    /// Where the remains that these go on from were logged.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub based_on: Position,
}

/// Where a stream's time is in its own segments, or in those of its guests.
pub(crate) fn time_column(stream: &Relation, table: RelationId) -> Option<usize> {
    let index = stream.time_column?;
    Some(if table == stream.id { index } else { guests::column(stream, index) })
}

/// For each generation, the time after which a row with this value of the time column has expired.
fn live_until(stream: &Relation, time: i64) -> impl Iterator<Item = Timestamp> {
    let micros = match stream.time_column.map(|index| stream.columns[index].data_type) {
        Some(ColumnType::Date) => (time + 1).saturating_mul(MICROS_PER_DAY),
        _ => time,
    };
    stream.live_until(Timestamp(micros))
}

/// Whether a segment that has expired out of turn should wait to be offloaded with its neighbours.
/// Remains that reach past the objects would become a gap.
fn goes_cold_soon(segment: &Segment, stream: &Relation) -> bool {
    let both = stream.cold_after.zip(stream.retention);
    both.is_some_and(|(age, kept)| age < kept.length() && segment.file.age() / 2 < age)
}

impl Reach {
    /// Absent for rows that never expire, such as those without a time.
    fn of(segment: &Segment, stream: &Relation, region: RegionId) -> Option<Self> {
        let column = &segment.info.columns[time_column(stream, segment.info.table)?];
        let Bounds::Between(_, Value::Int(newest)) = column.bounds else { return None };
        Self::new(stream, newest, WriteAt { region, position: segment.info.last })
            .filter(|_| !column.has_nulls)
    }

    pub fn new(stream: &Relation, newest: i64, last: WriteAt) -> Option<Self> {
        // A guest is of no later generation than its arrival.
        let live_until = live_until(stream, newest).take(stream.generation_of(last) + 1).max()?;
        Some(Self { newest, live_until, last: last.position })
    }

    pub fn and(self, other: Option<Self>) -> Self {
        let Self { newest, live_until, last } = other.unwrap_or(self);
        Self {
            newest: self.newest.max(newest),
            live_until: self.live_until.max(live_until),
            last: self.last.max(last),
        }
    }
}

impl Expired {
    /// Whether a write that read at this time may name a row that is in the summary.
    fn is_reached_from(&self, read_at: Timestamp) -> bool {
        self.summary.as_ref().is_some_and(|(_, reach)| read_at <= reach.live_until)
    }

    fn give_up_summary(&mut self) {
        (self.gap, self.summary) = (self.reach(), None);
    }

    /// Gives up the summary if a write that read at this time may name one of its rows.
    pub fn doubt(&mut self, read_at: Timestamp) {
        if self.is_reached_from(read_at) {
            self.give_up_summary();
        }
    }

    /// Gives it up if it has rows after a position, which other replicas may still store.
    pub fn confine_to(&mut self, through: Position) {
        if self.summary.as_ref().is_some_and(|(_, reach)| reach.last > through) {
            self.give_up_summary();
        }
    }

    fn reach(&self) -> Option<Reach> {
        self.summary.as_ref().map(|(_, reach)| reach.and(self.gap)).or(self.gap)
    }

    pub fn last(&self) -> Option<Position> {
        self.reach().map(|reach| reach.last)
    }

    /// Without `summarize`, no view needs any remains.
    pub fn add(&mut self, pieces: &[Piece], reach: Reach, summarize: Option<Summarize>) {
        let Some(summarize) = summarize else { return (self.summary, self.gap) = (None, None) };
        let (so_far, earlier) = self.summary.clone().unzip();
        let all = reach.and(earlier);
        match summarize(&so_far.unwrap_or_default(), pieces, all.newest) {
            Some(summary) => self.summary = Some((summary, all)),
            None => self.gap = Some(reach.and(self.gap)),
        }
    }
}

impl Contents {
    /// A stream's remains: this replica's own, or the log's if those are newer.
    pub(crate) fn expired(&self, stream: RelationId) -> Expired {
        let own = self.segments.expired.get(&stream).filter(|_| self.has_own_remains(stream));
        match (own, self.tail.cold.get(&stream).map(|cold| &cold.expired)) {
            (Some(own), Some(logged)) if own.based_on != logged.based_on => {
                Expired { gap: own.reach().map(|it| it.and(logged.gap)), ..logged.clone() }
            }
            (own, logged) => own.or(logged).cloned().unwrap_or_default(),
        }
    }

    /// Whether this replica has deleted expired rows that the log's remains do not answer for.
    pub(crate) fn has_own_remains(&self, stream: RelationId) -> bool {
        self.segments.expired.get(&stream).is_some_and(|own| {
            self.tail.cold.get(&stream).is_none_or(|cold| {
                own.based_on == cold.expired.based_on || own.last() > Some(cold.list.through)
            })
        })
    }

    pub(crate) fn earliest_doubt(&self, stream: RelationId) -> Timestamp {
        let own = self.tail.intents.doubts.iter().filter(|doubt| doubt.stream == stream);
        own.map(|doubt| doubt.read_at).min().unwrap_or(Timestamp(i64::MAX))
    }

    /// Forgets the doubts that no readable epoch has. The caller holds the disk's lock.
    pub(crate) fn settle_doubts(&mut self, oldest: Timestamp) {
        for doubt in self.tail.intents.doubts.extract_if(.., |doubt| doubt.deadline < oldest) {
            if let Some(cold) = self.tail.cold.get_mut(&doubt.stream) {
                cold.expired.doubt(doubt.read_at);
            }
            let expired = self.segments.expired.get(&doubt.stream);
            if expired.is_some_and(|it| it.is_reached_from(doubt.read_at)) {
                let all = &mut Arc::make_mut(&mut self.segments).expired;
                all.entry(doubt.stream).and_modify(Expired::give_up_summary);
            }
        }
    }
}

impl Segments {
    /// A stream's segments whose rows had all expired at a time.
    fn expired_at<'a>(
        &'a self,
        (stream, region): (&'a Relation, RegionId),
        time: Timestamp,
    ) -> impl Iterator<Item = (&'a Arc<Segment>, Reach)> {
        let has_expired = move |end| live_until(stream, end).any(|until| until < time);
        let own = [stream.id, guests_of(stream.id)].into_iter().flat_map(move |id| {
            let column = time_column(stream, id);
            self.on_shelves(id, move |shelf| {
                column.is_some_and(|it| shelf.may_end(it, has_expired))
            })
        });
        let all = own.filter_map(move |it| Some((it, Reach::of(it, stream, region)?)));
        all.filter(move |(_, reach)| reach.live_until < time)
    }
}

impl Region {
    /// Whether [`Self::expire`] may have something to do.
    pub fn has_expired_rows(&self, stream: &Relation, oldest: Timestamp) -> bool {
        self.segments().expired_at((stream, self.id), oldest).next().is_some()
    }

    /// Deletes the segments that have expired for every readable epoch. Blocks. It goes by
    /// when the oldest of those was pinned, so that no node's own clock deletes rows. `cut` is the
    /// newest's. Without `summarize`, none of that epoch's views needs any remains.
    pub fn expire(
        &self,
        stream: &Relation,
        cut: &Cut,
        Oldest { epoch: oldest_epoch, pinned_at: oldest }: Oldest,
        summarize: Option<Summarize>,
    ) {
        let _disk = self.disk.lock();
        let contents = self.contents.lock();
        let before = contents.segments.clone();
        let mut expired = contents.expired(stream.id);
        if contents.tail.applied < cut.reach() || cut.epoch < expired.epoch {
            return;
        }
        let undoubted =
            summarize.map_or(oldest, |_| oldest.min(contents.earliest_doubt(stream.id)));
        let decided = Cut { epoch: Epoch(u64::MAX), ..cut.clone() };
        let (mut dead, mut pieces, mut reach) = (Set::default(), Vec::new(), None);
        let cold = contents.tail.cold_through(stream.id);
        let is_left_to_go_cold = |it: &Segment| cold > Position(0) && goes_cold_soon(it, stream);
        let all =
            before.expired_at((stream, self.id), undoubted).filter(|it| !is_left_to_go_cold(it.0));
        for (segment, own) in all.filter(|it| cold < it.1.last && it.1.last <= cut.end) {
            let deleted = contents.tail.intents.deleted(self.id, segment.info.table, &decided);
            let piece = Piece::of_segment(self.id, segment, cut.end).with_deleted(deleted);
            pieces.extend(piece.within(stream.start_in(self.id).max(cold), cut.end));
            dead.insert(Arc::as_ptr(segment));
            reach = Some(own.and(reach));
        }
        drop(contents);
        let Some(reach) = reach else { return };
        expired.add(&pieces, reach, summarize);
        let mut segments = Segments::clone(&before);
        segments.expired.insert(stream.id, Expired { epoch: cut.epoch, ..expired });
        segments.remove(|segment| dead.contains(&Arc::as_ptr(segment)));
        self.set_thinned_segments(segments, oldest_epoch);
    }

    /// The remains of a stream, as far as a correction that read at this time can trust them.
    pub fn remains(&self, stream: &Relation, read_at: Timestamp) -> Remains {
        let contents = self.contents.lock();
        let mut expired = contents.expired(stream.id);
        if expired.is_reached_from(read_at.min(contents.earliest_doubt(stream.id))) {
            expired.give_up_summary();
        }
        let gap = expired.gap.filter(|gap| gap.last > stream.start_in(self.id));
        let summary = expired.summary.map(|(summary, _)| summary).unwrap_or_default();
        Remains { summary, gap: gap.map(|gap| (gap.newest, gap.last)) }
    }
}
