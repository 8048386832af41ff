//! Telling which of a stream's rows an earlier backup already has, mostly without reading them.
//!
//! A backup cuts a region's rows into *stretches* of positions, and no file spans two. A stretch can
//! lose rows, by corrections, moves, expiry and `TRUNCATE`, but never gains one. So it is unchanged
//! exactly if it has as many as it had, however it has since been merged, purged or offloaded.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Position, Result};
use tidemark_catalog::Relation;
use tidemark_epoch::compute_off_thread;
use tidemark_storage::{Filter, Piece};

use super::holding::Source;
use super::{Compare, Share};
use crate::Backups;
use tidemark_node::Cutoff;

/// A stretch ends with the piece that brings it to this many rows, or to this many bytes.
const STRETCH_ROWS: u64 = 1 << 18;
const STRETCH_BYTES: u64 = 16 << 20;

/// A region's own rows, or its guests, at the positions `(after, through]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stretch {
    of_guests: bool,
    after: Position,
    through: Position,
}

impl Stretch {
    /// Its parts of some pieces, in the order of their positions.
    fn parts_of(self, pieces: &[Piece]) -> Vec<Piece> {
        let overlaps = |piece: &&Piece| {
            let (first, last) = piece.positions().into_inner();
            piece.holds_guests() == self.of_guests && first <= self.through && last > self.after
        };
        let parts = pieces.iter().filter(overlaps).cloned();
        let mut parts: Vec<_> =
            parts.filter_map(|it| it.within(self.after, self.through)).collect();
        parts.sort_by_key(|piece| piece.positions().into_inner());
        parts
    }

    /// Cuts it between pieces that share no write. The last part keeps its end, if it has one.
    fn cut(self, pieces: &[Piece], stretches: &mut Vec<(Self, Vec<Piece>)>) {
        let mut parts = self.parts_of(pieces).into_iter().peekable();
        let (mut after, mut open, mut size) = (self.after, Vec::new(), (0, 0));
        while let Some(piece) = parts.next() {
            let last = *piece.positions().end();
            let amount = piece.amount_within(after, last);
            size = (size.0 + amount.rows, size.1 + amount.plain_bytes);
            open.push(piece);
            let is_full = size.0 >= STRETCH_ROWS || size.1 >= STRETCH_BYTES;
            let through = match parts.peek() {
                Some(next) if !is_full || *next.positions().start() <= last => continue,
                None if self.through < Position(u64::MAX) => self.through,
                _ => last,
            };
            stretches.push((Self { after, through, ..self }, std::mem::take(&mut open)));
            (after, size) = (through, (0, 0));
        }
    }
}

/// The rows outside the `kept` stretches, which ascend. A new one that may yet gain rows has no name.
pub(crate) fn outside(kept: &[Stretch], pieces: &[Piece]) -> Vec<(Option<Stretch>, Vec<Piece>)> {
    let mut stretches = Vec::new();
    for of_guests in [false, true] {
        let mut after = Position(0);
        for next in kept.iter().filter(|it| it.of_guests == of_guests) {
            if next.after > after {
                Stretch { of_guests, after, through: next.after }.cut(pieces, &mut stretches);
            }
            after = next.through;
        }
        Stretch { of_guests, after, through: Position(u64::MAX) }.cut(pieces, &mut stretches);
    }
    let named = |(stretch, own): (_, Vec<Piece>)| {
        (Some(stretch).filter(|_| !own.iter().any(Piece::may_gain_rows)), own)
    };
    stretches.into_iter().map(named).collect()
}

struct Counter {
    stream: Arc<Relation>,
    pieces: Vec<Piece>,
    cutoff: Option<Cutoff>,
}

impl Counter {
    fn rows_of(&self, piece: &Piece) -> Result<u64> {
        let (stream, all) = (&self.stream, &Filter::default());
        let cutoff = self.cutoff.as_ref().filter(|it| piece.may_match(stream, &it.filter()));
        let batches = match (cutoff, piece.known_rows()) {
            (None, Some(rows)) => return Ok(rows),
            (None, None) => piece.read(stream, &[], all),
            (Some(cutoff), _) => cutoff.read(piece, stream, &[], all),
        };
        batches.map(|batch| Ok(batch?.num_rows() as u64)).sum()
    }

    /// Adjacent stretches are counted together first, since a piece that lies across two must be read.
    fn find_unchanged(&self, run: &[(Stretch, u64)], unchanged: &mut Vec<Stretch>) -> Result<()> {
        let whole = Stretch { through: run[run.len() - 1].0.through, ..run[0].0 };
        let counts = whole.parts_of(&self.pieces).into_iter().map(|piece| self.rows_of(&piece));
        match counts.sum::<Result<u64>>()? {
            0 => {}
            rows if rows == run.iter().map(|it| it.1).sum::<u64>() => {
                unchanged.extend(run.iter().map(|it| it.0))
            }
            _ if run.len() == 1 => {}
            _ => {
                let (first, second) = run.split_at(run.len() / 2);
                self.find_unchanged(first, unchanged)?;
                self.find_unchanged(second, unchanged)?;
            }
        }
        Ok(())
    }
}

impl Backups {
    pub(crate) async fn compare_stretches(self: Arc<Self>, asked: Compare) -> Result<Vec<Stretch>> {
        let Compare { backup, share, earlier, stretches } = asked;
        let held = self.holds.renew(backup)?;
        let (Share::Stream(id, region), Some(Source::Stream(_, pieces))) =
            (share, held.sources.get(&share).cloned())
        else {
            return Ok(Vec::new());
        };
        let stream = held.catalog.get(id)?.clone();
        // A log that has been recovered, or started from an old copy, may have used positions anew.
        if stream.hold.is_some() || !self.node.replicas.region(region)?.follows_backup(earlier) {
            return Ok(Vec::new());
        }
        let cutoff = Cutoff::of_unheld(&stream, held.pinned_at);
        let unchanged = compute_off_thread(move || {
            let (counter, mut unchanged) = (Counter { stream, pieces, cutoff }, Vec::new());
            let adjoin = |a: &(Stretch, u64), b: &(Stretch, u64)| {
                (a.0.of_guests, a.0.through) == (b.0.of_guests, b.0.after)
            };
            for run in stretches.chunk_by(adjoin) {
                counter.find_unchanged(run, &mut unchanged)?;
            }
            Ok(unchanged)
        });
        self.node.replicas.watch_life(share.group(), &held.lives[&share.group()], unchanged.await)
    }
}
