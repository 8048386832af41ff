//! A replica's background work: flushing the tail, merging small segments, and deleting the
//! segments of dropped tables and of truncated rows. Each replica can do it by itself. It refuses
//! the epochs whose rows it may have deleted, and no reader of a later one can tell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidemark_base::{Epoch, Position, RelationId, Result, Timestamp};
use tidemark_catalog::{Catalog, Op, Relation};

use crate::checkpoint::Segments;
use crate::cold::{count_due, is_old, newest_of};
use crate::guests;
use crate::policy::{Capacity, Schedule};
use crate::region::{Disk, Region};
use crate::rows::{Part, decode_column};
use crate::segment::{Merged, Segment, Source, Unflushed, Workspace, WriteSpan};
use crate::ship::Flush;
use crate::spool;
use crate::tail::SavedWrite;

/// Tombstones that were not due are looked at again after this long.
const PURGE_EVERY: Duration = Duration::from_secs(2);
/// Segments that together take less memory than this to write never wait for each other.
const MIN_WORKSPACE_BYTES: usize = 64 << 20;

/// The oldest epoch that must stay readable. Rows that only earlier ones have may be deleted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Oldest {
    pub epoch: Epoch,
    /// No later than that epoch was pinned.
    pub pinned_at: Timestamp,
}

pub(crate) type Streams = Arc<BTreeMap<RelationId, Arc<Relation>>>;

/// What is known of a table. The catalog may be older or newer than the region.
/// Whether the times of a part's rows let them go cold.
fn is_due(part: &Part, stream: &Relation) -> bool {
    let newest = stream.time_column.and_then(|at| {
        newest_of(&decode_column([part].into_iter(), at, stream.columns[at].data_type).ok()?)
            .ok()?
    });
    newest.is_some_and(|it| is_old(stream, it, Timestamp::now()))
}

enum Fate {
    Live(Arc<Relation>),
    /// Dropped, but a readable epoch may have it. It may have gained columns that this one lacks.
    Readable(Arc<Relation>),
    Dropped,
    /// Created after this catalog.
    Unknown,
}

struct Tables<'a> {
    catalog: &'a Catalog,
    dropped: BTreeSet<RelationId>,
    readable: Streams,
}

impl Tables<'_> {
    fn fate(&self, id: RelationId) -> Fate {
        if let Some(id) = spool::spool_of(id) {
            // Its segments are read once, so they are not worth merging.
            let is_kept = self.catalog.keeps_spool(id);
            return if is_kept { Fate::Readable(spool::table(id).into()) } else { Fate::Dropped };
        }
        if let Some(stream) = guests::host_of(id) {
            return match self.fate(stream) {
                Fate::Live(stream) => Fate::Live(Arc::new(guests::table(&stream))),
                Fate::Readable(stream) => Fate::Readable(Arc::new(guests::table(&stream))),
                other => other,
            };
        }
        if self.dropped.contains(&id) || self.catalog.was_dropped(id) {
            return self.readable.get(&id).cloned().map_or(Fate::Dropped, Fate::Readable);
        }
        self.catalog.get(id).cloned().map_or(Fate::Unknown, Fate::Live)
    }

    /// Whether the catalog has a part's table and all its columns, so that a flush loses none.
    fn know(&self, part: &Part) -> bool {
        match self.fate(part.table) {
            Fate::Live(table) => part.width() <= table.columns.len(),
            Fate::Readable(_) | Fate::Dropped => true,
            Fate::Unknown => false,
        }
    }

    /// Whether a part is of a dropped stream, and has columns that will never be known here.
    fn is_too_wide(&self, part: &Part) -> bool {
        matches!(self.fate(part.table), Fate::Readable(it) if part.width() > it.columns.len())
    }
}

impl Region {
    /// Says which streams a readable epoch may have. Their rows stay even if they have been dropped.
    pub fn keep_readable(&self, streams: Streams) {
        *self.readable.lock() = streams;
    }

    /// Says whether epochs have stopped. No write then grows old, for a recovery may need the last
    /// ones however long the operator takes.
    pub fn note_stall(&self, is_stalled: bool) {
        self.is_stalled.store(is_stalled, SeqCst);
    }

    /// What [`Self::note_stall`] has last said.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled.load(SeqCst)
    }

    /// Flushes, checkpoints, merges and purges whatever is due. Blocks, but costs an idle region
    /// no I/O. After an error nothing is lost, and the next call tries again. Returns the flush, if any.
    ///
    /// `pinned` is a committed end.
    pub fn maintain(
        &self,
        pinned: Position,
        catalog: &Catalog,
        oldest: Oldest,
    ) -> Result<Option<Flush>> {
        self.maintain_at(Instant::now(), pinned, catalog, oldest)
    }

    /// As [`Self::maintain`], at a given time.
    pub fn maintain_at(
        &self,
        now: Instant,
        pinned: Position,
        catalog: &Catalog,
        oldest: Oldest,
    ) -> Result<Option<Flush>> {
        let mut disk = self.disk.lock();
        let tables = self.tables(catalog);
        self.delete_segments(&tables, oldest);
        self.delete_offloaded();
        let purged = self.purge_all(&mut disk, &tables, pinned, oldest.pinned_at);
        let purged = purged.and(self.maintain_names(&mut disk)).and(self.maintain_pages());

        let tiered = catalog.cold.store.iter().flat_map(|_| catalog.live());
        disk.schedule.cold_after = tiered.filter_map(|stream| stream.cold_after).min();
        let is_dirty = self.is_dirty(&disk);
        let contents = self.contents.lock();
        let flushable = contents.tail.size_through(contents.tail.flushable(pinned));
        drop(contents);
        let earlier = *disk.schedule.pinned_earlier.get_or_insert(pinned);
        if disk.schedule.is_due(flushable, is_dirty, &self.budget, now) {
            let end = match disk.schedule.is_large(flushable, &self.budget) {
                true => pinned,
                false if self.is_stalled() => Position(0),
                false => self.before_keyed_rows(earlier, pinned, &tables),
            };
            let flush = self.flush_and_save(&mut disk, end, &tables)?;
            return purged.map(|()| Some(flush));
        }
        let merged = self.merge(&tables);
        if self.has_new_segments(&disk) {
            self.save_soon(&mut disk)?;
        }
        merged.and(purged).map(|()| None)
    }

    /// A flush drops the rows of keyed tables and the notes of corrections, which a recovery needs. So
    /// one that is in no hurry ends before the first write with any in `(earlier, pinned]`.
    fn before_keyed_rows(&self, earlier: Position, pinned: Position, tables: &Tables) -> Position {
        let is_keyed =
            |part: &Part| tables.catalog.get(part.table).is_ok_and(|table| !table.is_stream());
        let contents = self.contents.lock();
        let mut recent = contents.tail.writes_through(pinned).filter(|it| it.position > earlier);
        let first = recent.find(|write| match write.guarded {
            true => !write.tables().is_empty(),
            false => write.parts.iter().any(is_keyed),
        });
        first.map_or(pinned, |write| Position(write.position.0 - 1))
    }

    fn purge_all(
        &self,
        disk: &mut Disk,
        tables: &Tables,
        pinned: Position,
        oldest: Timestamp,
    ) -> Result<()> {
        let mut contents = self.contents.lock();
        contents.tail.intents.age(self.id, oldest);
        contents.settle_doubts(oldest);
        let ids: Vec<_> = contents.tail.intents.tombstones.keys().copied().collect();
        drop(contents);
        if ids.is_empty() || disk.nothing_due_at.is_some_and(|at| oldest.since(at) < PURGE_EVERY) {
            return Ok(());
        }
        disk.nothing_due_at = Some(oldest);
        for id in ids {
            match tables.fate(id) {
                Fate::Live(table) if self.purge(&table, pinned, oldest)? => {
                    disk.nothing_due_at = None
                }
                // Until a scan of the table fails, it needs them for the rows in the tail.
                Fate::Dropped if self.segments().purged.contains(&id) => {
                    self.contents.lock().tail.intents.tombstones.remove(&id);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Flushes what is pinned and settled, whether or not that is due. Unless much is left, it saves a checkpoint.
    pub fn flush(&self, pinned: Position, catalog: &Catalog) -> Result<Flush> {
        self.flush_and_save(&mut self.disk.lock(), pinned, &self.tables(catalog))
    }

    fn tables<'a>(&self, catalog: &'a Catalog) -> Tables<'a> {
        let readable = self.readable.lock().clone();
        Tables { catalog, dropped: self.contents.lock().tail.dropped.clone(), readable }
    }

    pub(crate) fn workspace(&self, rows: usize, plain_bytes: usize) -> Workspace {
        // Flushes that fall due together take turns, in the same memory, unless the tails pile up.
        let wanted_bytes = self.budget.used_bytes().max(2 * MIN_WORKSPACE_BYTES);
        Workspace::take(rows, plain_bytes, self.budget.limit_bytes().min(wanted_bytes) / 2)
    }

    /// Also returns the file's contents.
    pub(crate) fn write_segment(
        &self,
        table: &Relation,
        source: &dyn Source,
    ) -> Result<(Arc<Segment>, Bytes)> {
        let (segment, file) = Segment::write(&self.dir, table, source, self.caching())?;
        Ok((Arc::new(segment), file))
    }

    pub(crate) fn segments(&self) -> Arc<Segments> {
        self.contents.lock().segments.clone()
    }

    pub(crate) fn set_segments(&self, segments: Segments) {
        let replaced = std::mem::replace(&mut self.contents.lock().segments, Arc::new(segments));
        // This may delete files, so it happens after the lock is released.
        drop(replaced);
    }

    /// Takes segments that lack rows which epochs before `oldest` had, and refuses those epochs.
    /// A reader's hold on its epoch can lapse without its knowing, so no answer may rest on that.
    pub(crate) fn set_thinned_segments(&self, segments: Segments, oldest: Epoch) {
        self.contents.lock().tail.intents.refuse_before(oldest);
        self.set_segments(segments);
    }

    fn flush_and_save(&self, disk: &mut Disk, pinned: Position, tables: &Tables) -> Result<Flush> {
        let contents = self.contents.lock();
        let start = contents.tail.flushed;
        let mut end = contents.tail.flushable(pinned);
        let mut writes: Vec<_> = contents.tail.writes_through(end).cloned().collect();
        drop(contents);
        let is_unknown = |write: &SavedWrite| !write.parts.iter().all(|part| tables.know(part));
        if let Some(index) = writes.iter().position(is_unknown) {
            end = Position(writes[index].position.0 - 1);
            writes.truncate(index);
        }

        let mut flush =
            Flush { start, end, segments: Vec::new(), files: Vec::new(), purged: BTreeSet::new() };
        let parts = writes.iter().flat_map(|write| &write.parts);
        flush.purged.extend(parts.filter(|part| tables.is_too_wide(part)).map(|part| part.table));
        for (id, sources) in self.cut(&writes, tables) {
            match tables.fate(id) {
                _ if flush.purged.contains(&id) => {}
                Fate::Live(table) | Fate::Readable(table) if table.is_stream() => {
                    for source in sources {
                        let _workspace = self.workspace(source.rows(), source.plain_bytes());
                        let (segment, file) = self.write_segment(&table, &source)?;
                        flush.segments.push(segment);
                        let memory = self.budget.try_reserve(file.len());
                        flush.files.extend(memory.map(|memory| memory.attach(file)));
                    }
                }
                // The rows of keyed tables are in view state, now that their epoch has committed.
                Fate::Live(_) => {}
                _ => drop(flush.purged.insert(id)),
            }
        }
        drop(writes);
        self.install(disk, &flush);

        // A region that flushes at every call must still get to merge.
        let merged = self.merge(tables);
        self.save_soon(disk)?;
        merged.map(|()| flush)
    }

    /// Puts a flush's segments in the place of its writes.
    pub(crate) fn install(&self, disk: &mut Disk, flush: &Flush) {
        let before = self.segments();
        let mut segments = Segments::clone(&before);
        segments.purged.extend(&flush.purged);
        for segment in &flush.segments {
            segments.tables.entry(segment.info.table).or_default().push(segment.clone());
        }
        let mut contents = self.contents.lock();
        let forgotten = contents.tail.forget_through(flush.end);
        // The rows of keyed tables are now only in view state, and cannot be pinned again.
        let mut stored = segments.purged.clone();
        stored.extend(flush.segments.iter().map(|segment| segment.info.table));
        for write in forgotten.iter().filter(|write| !write.guarded) {
            let is_keyed = |part: &&Part| part.op == Op::Insert && !stored.contains(&part.table);
            let keyed = write.parts.iter().filter(is_keyed);
            keyed.for_each(|part| contents.tail.finalize(part.table, write.position));
        }
        contents.segments = Arc::new(segments);
        contents.account();
        drop(contents);
        drop(forgotten);
        disk.schedule = Schedule::new();
    }

    /// The streams whose segments are all due to go cold, if they have any.
    fn going_cold<'a>(&self, tables: &Tables<'a>) -> BTreeMap<RelationId, &'a Arc<Relation>> {
        let (segments, catalog) = (self.segments(), tables.catalog);
        let is_going = |stream: &&Arc<Relation>| {
            let own = segments.tables.get(&stream.id).map_or(&[][..], Vec::as_slice);
            stream.cold_after.is_some() && count_due(own, stream, Timestamp::now()) == own.len()
        };
        let tiered = catalog.cold.store.iter().flat_map(|_| catalog.live());
        tiered.filter(is_going).map(|stream| (stream.id, stream)).collect()
    }

    /// Sorts the parts by table, and cuts each table's into segments. One ends before the first
    /// rows that cannot go cold yet.
    fn cut(&self, writes: &[SavedWrite], known: &Tables) -> BTreeMap<RelationId, Vec<Unflushed>> {
        let (capacity, mut going_cold) = (Capacity::new(&self.budget), self.going_cold(known));
        let mut tables = BTreeMap::<_, Vec<Unflushed>>::new();
        let mut ordinals = BTreeMap::new();
        for SavedWrite { position, parts, .. } in writes {
            ordinals.clear();
            for part in parts.iter().filter(|part| part.op.adds_rows()) {
                let ordinal = ordinals.entry(part.table).or_insert(0);
                let span =
                    WriteSpan { position: *position, first_ordinal: *ordinal, rows: part.rows };
                *ordinal += part.rows;
                let must_wait = going_cold.get(&part.table).is_some_and(|it| !is_due(part, it));
                if must_wait {
                    going_cold.remove(&part.table);
                }
                let has_room = |open: &Unflushed| {
                    let rows = open.rows() + part.rows as usize;
                    !must_wait && capacity.holds(rows, open.plain_bytes() + part.plain_bytes())
                };
                let sources = tables.entry(part.table).or_default();
                match sources.last_mut().filter(|open| has_room(open)) {
                    Some(open) => open.push(span, part),
                    None => sources.push_mut(Unflushed::default()).push(span, part),
                }
            }
        }
        tables
    }

    /// Does at most one merge for each table.
    fn merge(&self, tables: &Tables) -> Result<()> {
        let (capacity, before) = (Capacity::new(&self.budget), self.segments());
        let is_merged = &before.survey().is_merged;
        if is_merged.load(SeqCst) {
            return Ok(());
        }
        let mut knows_all = true;
        for (id, own) in &before.tables {
            let Fate::Live(table) = tables.fate(*id) else {
                knows_all = false;
                continue;
            };
            let size = |segment: &Arc<Segment>| match segment.is_damaged.load(SeqCst) {
                true => (usize::MAX / 2, 0),
                false => (segment.info.rows, segment.info.plain_bytes),
            };
            let sizes: Vec<_> = own.iter().map(size).collect();
            let has_store = tables.catalog.cold.store.is_some();
            let due = if has_store { count_due(own, &table, Timestamp::now()) } else { 0 };
            let later =
                || capacity.pick_merge(&sizes[due..]).map(|it| due + it.start..due + it.end);
            let Some(range) = capacity.pick_merge(&sizes[..due]).or_else(later) else { continue };
            let (rows, bytes) =
                sizes[range.clone()].iter().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
            let _workspace = self.workspace(rows, bytes);
            let (merged, _) =
                self.write_segment(&table, &Merged::new(&table, &own[range.clone()])?)?;
            let mut segments = Segments::clone(&self.segments());
            segments.tables.entry(*id).or_default().splice(range, [merged]);
            self.set_segments(segments);
        }
        // After a merge, this is said of a list that is no longer the region's.
        is_merged.store(knows_all, SeqCst);
        Ok(())
    }

    /// Deletes the segments whose rows are all in objects.
    fn delete_offloaded(&self) {
        let contents = self.contents.lock();
        let (before, cold) = (contents.segments.clone(), contents.tail.cold.iter());
        let through: BTreeMap<_, _> = cold.map(|(id, cold)| (*id, cold.list.through)).collect();
        drop(contents);
        let is_dead = |segment: &Arc<Segment>| {
            let stream = guests::host_of(segment.info.table).unwrap_or(segment.info.table);
            through.get(&stream).is_some_and(|through| segment.info.last <= *through)
        };
        if before.tables.values().filter_map(|own| own.first()).any(is_dead) {
            let mut segments = Segments::clone(&before);
            segments.remove(is_dead);
            self.set_segments(segments);
        }
    }

    fn delete_segments(&self, tables: &Tables, oldest: Oldest) {
        let is_dead = |segment: &Arc<Segment>| match tables.fate(segment.info.table) {
            Fate::Live(table) => {
                table.truncated.as_ref().is_some_and(|it| it.at < oldest.pinned_at)
                    && segment.info.last <= table.start_in(self.id)
            }
            Fate::Dropped => true,
            Fate::Readable(_) | Fate::Unknown => false,
        };
        let before = self.segments();
        let is_dropped = |id: &RelationId| matches!(tables.fate(*id), Fate::Dropped);
        // The dead segments of a table are its first.
        let firsts = before.tables.values().filter_map(|own| own.first());
        let dead = Vec::from_iter(firsts.filter(|it| is_dead(it)));
        if dead.is_empty() && !before.expired.keys().any(is_dropped) {
            return;
        }
        for segment in dead {
            if let Fate::Live(stream) = tables.fate(segment.info.table) {
                let id = guests::host_of(stream.id).unwrap_or(stream.id);
                self.contents.lock().tail.note_truncations(id, stream.truncations);
            }
        }
        let mut segments = Segments::clone(&before);
        segments.purged.extend(before.tables.keys().copied().filter(is_dropped));
        segments.expired.retain(|id, _| !is_dropped(id));
        segments.remove(is_dead);
        self.set_thinned_segments(segments, oldest.epoch);
    }
}
