//! Rewriting segments without their deleted rows, after which the tombstones can go too.
//!
//! Each replica does it by itself, once no readable epoch has the rows. A few deleted rows are not
//! worth rewriting large segments for, so those wait for others to join them, but not for ever.
//!
//! The tombstone of another region's row is for a guest that may be here, or may yet come with a
//! move that read it before it was deleted. It stays until no such move can be enacted.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use tidemark_base::{Epoch, Error, Ordinals, Position, Result, RowSet, Timestamp, WriteAt};
use tidemark_catalog::Relation;

use crate::checkpoint::Segments;
use crate::guests::{self, IDENTITY_COLUMNS};
use crate::intents::{Deleted, MOVE_LIFE, Tombstone};
use crate::region::Region;
use crate::rows::fixed::Fixed;
use crate::segment::{Merged, Segment, Source, WriteSpan};

/// Segments are rewritten once one row in this many is deleted,
const DELETED_ONE_IN: u64 = 8;
/// or if they have no more rows than this,
const CHEAP_ROWS: u64 = 1 << 18;
/// or when a deleted row has been unreadable for this long.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
/// A round ends before a write that takes it past this many segments, so that flushes go on.
const SEGMENTS_A_ROUND: usize = 4;

/// Neighbouring writes with rows that no readable epoch has, and the segments that they may lie in.
#[derive(Default)]
struct Round {
    rows: RowSet,
    /// The newest epoch that deleted one of the rows.
    epoch: Epoch,
    segments: BTreeSet<usize>,
    is_overdue: bool,
}

impl Round {
    fn is_due(&self, segments: &[Arc<Segment>]) -> bool {
        let rows: u64 = self.segments.iter().map(|&at| segments[at].info.rows as u64).sum();
        let deleted: u64 = self.rows.values().map(Ordinals::count).sum();
        let is_worth_it = rows <= CHEAP_ROWS || deleted * DELETED_ONE_IN >= rows;
        !self.rows.is_empty() && (is_worth_it || self.is_overdue)
    }

    /// The first round that is due, of the tombstones that were decided before `ripe_before`.
    fn first_due<'a>(
        writes: impl Iterator<Item = (&'a WriteAt, &'a Vec<Tombstone>)>,
        (segments, holders_of): (&[Arc<Segment>], impl Fn(WriteAt) -> BTreeSet<usize>),
        ripe_before: Timestamp,
    ) -> Option<Self> {
        let mut round = Self::default();
        for (at, own) in writes {
            let ripe = own.iter().filter(|tombstone| tombstone.decided_at < ripe_before);
            let Some(first) = ripe.clone().map(|tombstone| tombstone.decided_at).min() else {
                continue;
            };
            let holders = holders_of(*at);
            let is_full =
                round.segments.len() >= SEGMENTS_A_ROUND && !holders.is_subset(&round.segments);
            let is_apart = holders.is_disjoint(&round.segments) && holders != round.segments;
            if is_apart || is_full {
                if round.is_due(segments) {
                    return Some(round);
                }
                round = Self::default();
            }
            let runs = ripe.clone().flat_map(|tombstone| tombstone.ordinals.runs());
            round.rows.insert(*at, Ordinals::of_runs(runs.cloned()));
            round.epoch = ripe.map(|tombstone| tombstone.epoch).fold(round.epoch, Epoch::max);
            round.segments.extend(holders);
            round.is_overdue |= ripe_before.since(first) > LONGEST_WAIT;
        }
        round.is_due(segments).then_some(round)
    }
}

/// The segments of guests whose bounds admit a write's rows.
fn hosts_of(at: WriteAt, segments: &[Arc<Segment>]) -> BTreeSet<usize> {
    let filter = guests::filter_of_write(at);
    (0..segments.len()).filter(|&index| segments[index].may_match(&filter, usize::MAX)).collect()
}

impl Region {
    /// Does at most one round for a table, and says whether it did. The caller holds the disk's
    /// lock. The oldest readable epoch was pinned at `oldest`, and no later than the one that ends
    /// at `pinned`.
    pub(crate) fn purge(
        &self,
        table: &Relation,
        pinned: Position,
        oldest: Timestamp,
    ) -> Result<bool> {
        let contents = self.contents.lock();
        let tail = &contents.tail;
        let Some(tombstones) = tail.intents.tombstones.get(&table.id).cloned() else {
            return Ok(false);
        };
        let (flushed, before) = (tail.flushed, contents.segments.clone());
        let unflushed = || tail.writes_through(tail.applied).flat_map(|write| &write.parts);
        let has_all_guests = guests::host_of(table.id).is_some()
            && tail.applied >= pinned
            && unflushed().all(|part| part.table != table.id);
        let cold = tail.restraint(self.id, table.id);
        drop(contents);

        let cold = cold.map(|read| read(&tombstones)).transpose()?;
        let oldest = cold.as_ref().map_or(oldest, |cold| cold.horizon(&tombstones, oldest));
        let is_free = |(at, own): &(&WriteAt, &Vec<Tombstone>)| {
            !cold.as_ref().is_some_and(|cold| cold.keeps(**at, own, oldest))
        };
        let own = before.tables.get(&table.id).map_or(&[][..], Vec::as_slice);
        let at = |position| WriteAt { region: self.id, position };
        let holders_of = |at: WriteAt| {
            let first = own.partition_point(|segment| segment.info.last < at.position);
            (first..own.partition_point(|segment| segment.info.first <= at.position)).collect()
        };
        let local = tombstones.range(at(Position(0))..=at(flushed)).filter(is_free);
        let foreign =
            tombstones.iter().take_while(|_| has_all_guests).filter(|(at, _)| at.region != self.id);
        let foreign = foreign.filter(is_free);
        let unmovable = Timestamp(oldest.0.saturating_sub(MOVE_LIFE.as_micros() as i64));
        let due = Round::first_due(local, (own, holders_of), oldest).map(|round| (round, oldest));
        let due = due.or_else(|| {
            Some((Round::first_due(foreign, (own, |at| hosts_of(at, own)), unmovable)?, unmovable))
        });
        drop(tombstones);
        let Some((round, ripe_before)) = due else { return Ok(false) };
        let segments = self.rewrite_all(table, &before, &round)?;

        let mut contents = self.contents.lock();
        contents.segments = Arc::new(segments);
        contents.tail.intents.forget(table.id, &round.rows, round.epoch, ripe_before);
        Ok(true)
    }

    fn rewrite_all(&self, table: &Relation, before: &Segments, round: &Round) -> Result<Segments> {
        let (mut segments, mut deleted) = (before.clone(), Deleted::default());
        deleted.add(Arc::new(round.rows.clone()));
        let own = segments.tables.entry(table.id).or_default();
        for &index in round.segments.iter().rev() {
            let segment = own[index].clone();
            let _workspace = self.workspace(segment.info.rows, segment.info.plain_bytes);
            let read = || Merged::new(table, std::slice::from_ref(&segment));
            let kept = match deleted.has_foreign(self.id) {
                true => Some(surviving_guests(table, &read()?, &deleted)?),
                false => deleted.survivors(self.id, &segment.read_writes()?),
            };
            match kept.map(BooleanArray::from).filter(|kept| kept.false_count() > 0) {
                None => {}
                Some(kept) if kept.true_count() == 0 => drop(own.remove(index)),
                Some(kept) => {
                    own[index] = self.write_segment(table, &Survivors { all: read()?, kept })?.0;
                    own[index].file.take_age_of(&segment.file);
                }
            }
        }
        segments.tables.retain(|_, own| !own.is_empty());
        Ok(segments)
    }
}

pub(crate) fn surviving_guests(
    table: &Relation,
    rows: &Merged,
    deleted: &Deleted,
) -> Result<BooleanBuffer> {
    let identities = (0..IDENTITY_COLUMNS).map(|index| rows.column(table, index));
    Ok(guests::survivors(deleted, &identities.collect::<Result<Vec<_>>>()?))
}

/// Some of a segment's rows, with the identities that they had.
pub(crate) struct Survivors<'a> {
    pub all: Merged<'a>,
    pub kept: BooleanArray,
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
