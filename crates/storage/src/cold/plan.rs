//! Choosing a leader's next change to a stream's objects. Nothing here reads a row.

use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::compute::{cast, max};
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use tidemark_base::{Cut, Epoch, Error, Position, RelationId, Result, Timestamp, WriteAt, env};
use tidemark_catalog::{ColumnType, Relation};

use super::list::{ColdStream, List, MAX_NAMES, Replacement, Step};
use super::object::Object;
use super::tombstones::Buried;
use super::upload::{Group, Plan};
use crate::checkpoint::Segments;
use crate::entry::Entry;
use crate::expiry::{MICROS_PER_DAY, Reach, time_column};
use crate::filter::{Bounds, Value};
use crate::guests::guests_of;
use crate::policy::Capacity;
use crate::region::Region;
use crate::scan::Piece;
use crate::segment::{MAX_ROWS, Segment};
use crate::upkeep::Oldest;

/// An offload ends with the segment that brings it to this many rows, or to this many segments.
const OFFLOAD_ROWS: usize = 4 * MAX_ROWS;
const OFFLOAD_SEGMENTS: usize = 256;
/// A smaller object is merged with the next rows, once it is at most this many times as large.
const SMALL_ROWS: usize = 1 << 18;
const MERGE_RATIO: usize = 2;
/// One step reads at most this many objects.
const OBJECTS_READ: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Goal {
    /// Moves the segments that are due into objects, and with `merges` the last small objects too.
    Offload { merges: bool },
    /// Writes objects again without their deleted and truncated rows.
    Purge,
    /// Removes the objects that have only truncated rows.
    Truncate,
    /// Removes those that have only expired rows. Views may need them to be [summed up](Plan::sum_up).
    Expire { sums_up: bool },
}

/// What the leader knows of the cluster.
#[derive(Clone, Debug)]
pub struct Moment {
    /// The region in the newest epoch, and when that was pinned.
    pub cut: Cut,
    pub now: Timestamp,
    pub oldest: Oldest,
    pub homes: tidemark_base::Homes,
}

/// When a value of a stream's time column begins.
pub(super) fn instant_of(stream: &Relation, time: i64) -> Timestamp {
    let is_date = |index: usize| stream.columns[index].data_type == ColumnType::Date;
    let unit = if stream.time_column.is_some_and(is_date) { MICROS_PER_DAY } else { 1 };
    Timestamp(time.saturating_mul(unit))
}

/// Whether rows up to this value of a stream's time column are old enough to go cold.
pub fn is_old(stream: &Relation, newest: i64, now: Timestamp) -> bool {
    let end = instant_of(stream, newest.saturating_add(1));
    stream.cold_after.is_some_and(|age| now.since(end) >= age)
}

/// The greatest of some values of a time column, in its units.
pub fn newest_of(times: &dyn Array) -> Result<Option<i64>> {
    let times = cast(times, &DataType::Int64).map_err(Error::internal)?;
    Ok(max(times.as_primitive::<Int64Type>()))
}

/// How many of a stream's segments are next to go cold. None of them should take in a row that is
/// not due, as all its rows would wait for that one.
pub(crate) fn count_due(segments: &[Arc<Segment>], stream: &Relation, now: Timestamp) -> usize {
    segments.iter().take_while(|segment| is_due(segment, stream, now)).count()
}

/// Its rows are old by their times, or else by how long they have been stored.
fn is_due(segment: &Segment, stream: &Relation, now: Timestamp) -> bool {
    let time = time_column(stream, segment.info.table).and_then(|it| segment.info.columns.get(it));
    let newest = time.and_then(|column| match column.bounds {
        Bounds::Between(_, Value::Int(newest)) => Some(newest),
        _ => None,
    });
    newest.is_some_and(|it| is_old(stream, it, now))
        || stream.cold_after.is_some_and(|age| segment.file.age() >= age)
}

impl Segments {
    fn after(&self, table: RelationId, position: Position) -> &[Arc<Segment>] {
        let own = self.tables.get(&table).map_or(&[][..], Vec::as_slice);
        &own[own.partition_point(|segment| segment.info.last <= position)..]
    }
}

/// How far one offload may go in these segments, if they stop it anywhere.
fn due_through(segments: &[Arc<Segment>], stream: &Relation, now: Timestamp) -> Option<Position> {
    let mut rows = 0;
    for (count, segment) in (1..).zip(segments) {
        if !is_due(segment, stream, now) {
            return Some(Position(segment.info.first.0 - 1));
        }
        rows += segment.info.rows;
        if rows >= OFFLOAD_ROWS || count >= OFFLOAD_SEGMENTS {
            return Some(segment.info.last);
        }
    }
    None
}

impl Region {
    /// Where a stream's objects were last written.
    pub fn last_cold_folder(&self, stream: RelationId) -> Option<String> {
        let contents = self.contents.lock();
        let cold = contents.tail.cold.get(&stream)?;
        cold.list.folders.get(cold.folder as usize).cloned()
    }

    /// The entry that names `count` new objects, in a folder or else the stream's last. With none, it
    /// only lets the replicas forget more tombstones, and is absent if there are no more.
    pub fn begin_entry(
        &self,
        stream: RelationId,
        (folder, count): (Option<String>, usize),
        moment: &Moment,
    ) -> Option<Bytes> {
        let folder = folder.or_else(|| self.last_cold_folder(stream))?;
        let contents = self.contents.lock();
        let cold = contents.tail.cold.get(&stream);
        let (version, before) = cold.map(|it| (it.version, it.promised)).unwrap_or_default();
        let buried = Buried::of(self.id, &contents.tail, stream);
        drop(contents);
        let promised = buried.ripe(moment.oldest.pinned_at);
        let ids = std::iter::repeat_with(env::random).take(count).collect();
        let (at, step) = (moment.now, Step::Begin { folder, ids, promised });
        (count > 0 || promised > before)
            .then(|| Entry::Cold { stream, version, at, step }.seal(&[]))
    }

    /// The entry that removes some objects of a stream that no readable epoch has, if any are left.
    pub fn drop_cold_entry(&self, stream: RelationId, moment: &Moment) -> Result<Option<Bytes>> {
        let contents = self.contents.lock();
        let is_noted = contents.tail.dropped.contains(&stream);
        let cold =
            contents.tail.cold.get(&stream).filter(|it| it.list.objects.len() > 0 || !is_noted);
        let Some((list, version)) = cold.map(|it| (it.list.clone(), it.version)) else {
            return Ok(None);
        };
        drop(contents);
        let step = Step::Replace(Box::new(Replacement {
            through: list.through,
            removed: list
                .objects
                .read(|_| true)?
                .iter()
                .map(|it| it.key())
                .take(MAX_NAMES)
                .collect(),
            oldest_whole: moment.oldest.epoch,
            is_dropped: true,
            ..Replacement::default()
        }));
        Ok(Some(Entry::Cold { stream, version, at: moment.now, step }.seal(&[])))
    }

    /// What there is to do towards a goal, if anything. A plan that writes objects must be made
    /// again after a [`Self::begin_entry`] has named them. Blocks.
    pub fn plan_cold(
        &self,
        goal: Goal,
        stream: &Arc<Relation>,
        moment: &Moment,
    ) -> Result<Option<Plan>> {
        let Moment { cut, oldest, .. } = moment;
        let contents = self.contents.lock();
        let (tail, unenrolled) = (&contents.tail, ColdStream::default());
        let cold = tail.cold.get(&stream.id).unwrap_or(&unenrolled);
        let list = self.hold_list(tail, stream.id).unwrap_or_default();
        let (promised, enrolled_at) = (cold.promised, cold.enrolled_at);
        let is_truncated = stream.truncated.as_ref().is_some_and(|it| it.at < oldest.pinned_at);
        let mut plan = Plan {
            stream: stream.clone(),
            moment: moment.clone(),
            version: cold.version,
            names: cold.announced.clone(),
            start: if is_truncated { stream.start_in(self.id) } else { Position(0) },
            buried: Buried::of(self.id, tail, stream.id),
            purges_through: promised,
            has_purged: false,
            expired: contents.expired(stream.id),
            has_own_remains: contents.has_own_remains(stream.id),
            expiring: None,
            groups: Vec::new(),
            replacement: Replacement {
                through: list.through,
                oldest_whole: tail.intents.oldest_whole,
                truncations: is_truncated.then_some(stream.truncations),
                ..Replacement::default()
            },
            list,
        };
        // Until an arrival is decided and old, each replica may hide its rows from some epochs.
        let arrival = tail.intents.first_arrival(guests_of(stream.id));
        let limit = arrival.map_or(tail.flushed, |it| tail.flushed.min(Position(it.0 - 1)));
        let (segments, doubted) = (contents.segments.clone(), contents.earliest_doubt(stream.id));
        let decided = Cut { epoch: Epoch(u64::MAX), ..cut.clone() };
        let deleted = |id| tail.intents.deleted(self.id, id, &decided);
        let deleted = [stream.id, guests_of(stream.id)].map(deleted);
        let is_current = tail.applied >= cut.reach() && cut.epoch >= plan.expired.epoch;
        drop(contents);

        match goal {
            Goal::Offload { .. } | Goal::Purge => {
                let ripe = plan.buried.ripe(oldest.pinned_at);
                if plan.buried.is_behind(ripe, promised, enrolled_at) {
                    return Ok(None);
                }
                plan.purges_through = ripe.max(promised);
                match goal {
                    Goal::Offload { merges } => {
                        let plan = self.plan_offload(plan, &segments, limit);
                        plan.map(|it| if merges { self.merge_small(it) } else { Ok(it) })
                            .transpose()
                    }
                    _ => self.plan_purge(plan),
                }
            }
            Goal::Truncate => {
                let early = plan.list.objects.read(|page| page.first <= plan.start)?;
                let dead = early.iter().filter(|object| object.last <= plan.start);
                plan.replacement.removed = dead.map(|it| it.key()).take(MAX_NAMES).collect();
                Ok((!plan.replacement.removed.is_empty()).then_some(plan))
            }
            Goal::Expire { .. } if !is_current => Ok(None),
            Goal::Expire { sums_up } => {
                let piece = |list: &Arc<List>, object: &Arc<Object>| {
                    let piece = Piece::of_object(self.id, self.cold_piece(list, object), cut.end);
                    let deleted = deleted[usize::from(object.holds_guests)].clone();
                    piece.with_deleted(deleted).within(stream.start_in(self.id), cut.end)
                };
                match sums_up {
                    true => plan.expiry(oldest.pinned_at.min(doubted), OBJECTS_READ, piece),
                    false => plan.expiry(oldest.pinned_at, MAX_NAMES, |_, _| None),
                }
            }
        }
    }

    fn plan_offload(&self, mut plan: Plan, segments: &Segments, limit: Position) -> Option<Plan> {
        let (stream, after) = (plan.stream.clone(), plan.list.through);
        let hot = [stream.id, guests_of(stream.id)].map(|id| segments.after(id, after));
        let ends = hot.iter().filter_map(|own| due_through(own, &stream, plan.moment.now));
        let through = Some(ends.fold(limit, Position::min)).filter(|through| *through > after)?;
        let capacity = Capacity::new(&self.budget);
        for (holds_guests, own) in [false, true].into_iter().zip(hot) {
            let mut groups = Vec::<Group>::new();
            for segment in own.iter().take_while(|segment| segment.info.first <= through) {
                let size = (segment.info.rows, segment.info.plain_bytes);
                if !groups.last_mut().is_some_and(|open| open.grow(size, capacity)) {
                    groups.push(Group::new(holds_guests, size));
                }
                groups.last_mut()?.segments.push(segment.clone());
            }
            plan.groups.extend(groups);
        }
        plan.replacement.through = through;
        // Segments that expired before they could go must not keep the replicas' remains apart.
        let shares_remains = plan.version > Position(0)
            && plan.expired.last().is_some_and(|last| after < last && last <= through);
        (!plan.groups.is_empty() || shares_remains).then_some(plan)
    }

    /// Has an offload's first objects take in the small ones before them.
    fn merge_small(&self, mut plan: Plan) -> Result<Plan> {
        let capacity = Capacity::new(&self.budget);
        for alike in plan.groups.chunk_by_mut(|a, b| a.holds_guests == b.holds_guests) {
            let first = &mut alike[0];
            for object in plan.list.objects.latest(first.holds_guests)?.iter().rev() {
                let is_small = object.rows <= SMALL_ROWS.min(first.rows * MERGE_RATIO);
                if !is_small || !first.grow((object.rows, object.plain_bytes), capacity) {
                    break;
                }
                first.objects.insert(0, self.cold_piece(&plan.list, object));
            }
        }
        Ok(plan)
    }

    fn plan_purge(&self, mut plan: Plan) -> Result<Option<Plan>> {
        let objects = (plan.list.objects).read(|page| {
            page.first <= plan.start || plan.buried.reaches(page, plan.purges_through)
        })?;
        let stale = plan.buried.stale(&objects, plan.purges_through);
        let is_stale = |it: &&Arc<Object>| stale.contains(&it.name) || it.first <= plan.start;
        let left = objects.iter().filter(|object| object.last > plan.start);
        let mut stale: Vec<_> = left.filter(is_stale).collect();
        // One that cannot be read must not keep the others waiting for ever.
        stale.sort_by_cached_key(|_| env::random());
        let count = stale.len().div_ceil(OBJECTS_READ).min(OBJECTS_READ);
        let group = |object: &Arc<Object>| Group {
            objects: vec![self.cold_piece(&plan.list, object)],
            ..Group::new(object.holds_guests, (object.rows, object.plain_bytes))
        };
        plan.groups = stale.into_iter().take(count).map(group).collect();
        Ok((!plan.groups.is_empty()).then_some(plan))
    }
}

impl Plan {
    /// Removes at most `count` objects whose rows had all expired at a time.
    fn expiry(
        mut self,
        time: Timestamp,
        count: usize,
        piece: impl Fn(&Arc<List>, &Arc<Object>) -> Option<Piece>,
    ) -> Result<Option<Self>> {
        let at = |position| WriteAt { region: self.buried.region, position };
        let expired = |newest: Option<i64>, position| {
            Reach::new(&self.stream, newest?, at(position)).filter(|it| it.live_until < time)
        };
        let objects = self.list.objects.read(|page| expired(page.newest, page.first).is_some())?;
        let pinned = objects.iter().filter(|object| object.last <= self.moment.cut.end);
        let all = pinned.filter_map(|it| Some((it, expired(it.newest, it.last)?)));
        let (mut pieces, mut reach) = (Vec::new(), None);
        for (object, own) in all.take(count) {
            self.replacement.removed.push(object.key());
            pieces.extend(piece(&self.list, object));
            reach = Some(own.and(reach));
        }
        Ok(reach.map(|reach| Self { expiring: Some((pieces, reach)), ..self }))
    }
}
