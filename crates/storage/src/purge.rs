//! Rewriting segments without their deleted rows, after which the tombstones can go too.
//!
//! Each replica does it by itself, once no readable epoch has the rows. A few deleted rows are not
//! worth rewriting large segments for, so those wait for others to join them, but not for ever.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, BooleanArray};
use tidemark_base::{Epoch, Error, Ordinals, Position, Result, RowSet, Timestamp, WriteAt};
use tidemark_catalog::Relation;

use crate::checkpoint::Segments;
use crate::intents::{Deleted, Tombstone, Tombstones};
use crate::region::Region;
use crate::rows::fixed::Fixed;
use crate::segment::{Merged, Segment, Source, WriteSpan};

/// Segments are rewritten once one row in this many is deleted,
const DELETED_ONE_IN: u64 = 8;
/// or if they have no more rows than this,
const CHEAP_ROWS: u64 = 1 << 18;
/// or when a deleted row has been unreadable for this long.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
/// A round ends with the first write that takes it past this many segments, so that flushes go on.
const SEGMENTS_A_ROUND: usize = 4;

/// Neighbouring writes with rows that no readable epoch has, and the segments that they lie in.
#[derive(Default)]
struct Round {
    writes: Vec<WriteAt>,
    segments: std::ops::Range<usize>,
    deleted_rows: u64,
    is_overdue: bool,
}

impl Round {
    fn is_due(&self, segments: &[Arc<Segment>]) -> bool {
        let rows: u64 = segments[self.segments.clone()].iter().map(|s| s.info.rows as u64).sum();
        let is_worth_it = rows <= CHEAP_ROWS || self.deleted_rows * DELETED_ONE_IN >= rows;
        !self.writes.is_empty() && (is_worth_it || self.is_overdue)
    }
}

/// The tombstones whose epoch is older than the oldest readable one, which was pinned at `oldest`.
fn ripe(tombstones: &[Tombstone], oldest: Timestamp) -> impl Iterator<Item = &Tombstone> {
    tombstones.iter().filter(move |tombstone| tombstone.decided_at < oldest)
}

fn first_due<'a>(
    writes: impl Iterator<Item = (&'a WriteAt, &'a Vec<Tombstone>)>,
    segments: &[Arc<Segment>],
    oldest: Timestamp,
) -> Option<Round> {
    let mut round = Round::default();
    for (at, own) in writes.filter(|(_, own)| ripe(own, oldest).next().is_some()) {
        let start = segments.partition_point(|segment| segment.info.last < at.position);
        let end = segments.partition_point(|segment| segment.info.first <= at.position);
        let is_full = round.segments.len() >= SEGMENTS_A_ROUND && end > round.segments.end;
        if start >= round.segments.end || is_full {
            if round.is_due(segments) {
                return Some(round);
            }
            round = Round { segments: start..end, ..Round::default() };
        }
        round.writes.push(*at);
        round.segments.end = end;
        for tombstone in ripe(own, oldest) {
            round.deleted_rows += tombstone.ordinals.count();
            round.is_overdue |= oldest.since(tombstone.decided_at) > LONGEST_WAIT;
        }
    }
    round.is_due(segments).then_some(round)
}

/// The rows that a round removes, and the newest epoch that deleted one of them.
fn doomed(round: &Round, tombstones: &Tombstones, oldest: Timestamp) -> (RowSet, Epoch) {
    let own = |at| ripe(&tombstones[at], oldest);
    let rows = round.writes.iter().map(|at| {
        let runs = own(at).flat_map(|tombstone| tombstone.ordinals.runs());
        (*at, Ordinals::of_runs(runs.cloned()))
    });
    let epochs = round.writes.iter().flat_map(own).map(|tombstone| tombstone.epoch);
    (rows.collect(), epochs.max().unwrap_or_default())
}

impl Region {
    /// Does at most one round for a table. The caller holds the disk's lock.
    pub(crate) fn purge(&self, table: &Relation, oldest: Timestamp) -> Result<()> {
        let contents = self.contents.lock();
        let Some(tombstones) = contents.tail.intents.tombstones.get(&table.id).cloned() else {
            return Ok(());
        };
        let (flushed, before) = (contents.tail.flushed, contents.segments.clone());
        drop(contents);
        let own = before.tables.get(&table.id).map_or(&[][..], Vec::as_slice);
        let at = |position| WriteAt { region: self.id, position };
        let writes = tombstones.range(at(Position(0))..=at(flushed));
        let Some(round) = first_due(writes, own, oldest) else { return Ok(()) };

        let (rows, epoch) = doomed(&round, &tombstones, oldest);
        let mut deleted = Deleted::default();
        deleted.add(Arc::new(rows));
        let mut rewritten = Vec::new();
        for segment in &own[round.segments.clone()] {
            let spans = segment.read_writes()?;
            match deleted.survivors(self.id, &spans) {
                None => rewritten.push(segment.clone()),
                Some(kept) => rewritten.extend(self.rewrite(table, segment, kept.into())?),
            }
        }
        let mut segments = Segments::clone(&before);
        segments.tables.entry(table.id).or_default().splice(round.segments, rewritten);
        segments.tables.retain(|_, own| !own.is_empty());

        drop(tombstones);
        let mut contents = self.contents.lock();
        contents.segments = Arc::new(segments);
        let intents = &mut contents.tail.intents;
        intents.oldest_whole = intents.oldest_whole.max(epoch);
        let left = Arc::make_mut(intents.tombstones.entry(table.id).or_default());
        for at in &round.writes {
            // One that was logged meanwhile may be as old, but is of a later epoch.
            let is_gone = |own: &Tombstone| own.decided_at < oldest && own.epoch <= epoch;
            left.entry(*at).or_default().retain(|own| !is_gone(own));
        }
        left.retain(|_, own| !own.is_empty());
        intents.tombstones.retain(|_, own| !own.is_empty());
        Ok(())
    }

    /// A segment of the rows that are `kept`, which is in log order, unless there are none.
    pub(crate) fn rewrite(
        &self,
        table: &Relation,
        segment: &Arc<Segment>,
        kept: BooleanArray,
    ) -> Result<Option<Arc<Segment>>> {
        if kept.true_count() == 0 {
            return Ok(None);
        }
        let _workspace = self.workspace(segment.info.rows, segment.info.plain_bytes);
        let all = Merged::new(table, std::slice::from_ref(segment))?;
        Segment::write(&self.dir, table, &Survivors { all, kept }).map(Arc::new).map(Some)
    }
}

/// Some of a segment's rows, with the identities that they had.
struct Survivors<'a> {
    all: Merged<'a>,
    kept: BooleanArray,
}

impl Source for Survivors<'_> {
    fn writes(&self) -> Result<Vec<WriteSpan>> {
        let (mut spans, mut first) = (Vec::new(), 0);
        for WriteSpan { position, first_ordinal, rows } in self.all.writes()? {
            for (start, end) in self.kept.values().slice(first, rows as usize).set_slices() {
                let (first_ordinal, rows) = (first_ordinal + start as u32, (end - start) as u32);
                spans.push(WriteSpan { position, first_ordinal, rows });
            }
            first += rows as usize;
        }
        Ok(spans)
    }

    fn plain_bytes(&self) -> usize {
        self.all.plain_bytes().div_ceil(self.kept.len()) * self.kept.true_count()
    }

    fn fixed(&self, index: usize) -> Option<Fixed> {
        self.all.fixed(index)
    }

    fn column(&self, table: &Relation, index: usize) -> Result<ArrayRef> {
        arrow::compute::filter(&self.all.column(table, index)?, &self.kept).map_err(Error::internal)
    }
}
