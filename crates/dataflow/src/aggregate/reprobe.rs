//! A rollup's changed dimension rows, which meet all the stored facts of their keys.
//!
//! That can be any amount of work, so it has a [backlog](crate::backlog) and can pause at a fact,
//! while the facts and the stored dimension go on changing. Whatever else joins a fact must then use
//! the dimension *as that fact has met it*: the stored rows, less the changes that have not reached it.

use itertools::Itertools;
use tidemark_base::Result;
use tidemark_state::{KeyRange, Next};

use super::Rollups;
use crate::backlog::Untaken;
use crate::mail::Outbox;
use crate::{Batch, ByteRows, Context};

/// What a fact and a changed row are taken to cost. Most such pairs add to a few groups.
const PAIR_BYTES: usize = 64;

impl Rollups {
    /// `F(old) ⋈ ΔD`, as far as there is room.
    pub fn reprobe(
        &self,
        context: &mut Context,
        changes: &Batch,
        task: usize,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let changes = changes.consolidated();
        let (rows, keys) = self.joinable(&changes);
        let ranges = rows.into_iter().map(|row| (KeyRange::prefix(keys.get(row as usize)), row));
        let mut stretch =
            KeyRange { start: context.bookmark.take().unwrap_or_default(), end: None };
        let ranges = within(ranges.sorted_unstable(), &stretch);
        stretch.end = self.first_beyond_room(context, &ranges)?;
        let ranges = within(ranges, &stretch);
        *context.bookmark = stretch.end;
        for (port, sign) in [1, -1].into_iter().enumerate() {
            let has_sign = |it: &&(_, u32)| changes.weights[it.1 as usize].signum() == sign;
            let (own, mut partials) = (ranges.iter().filter(has_sign).cloned(), self.partials());
            self.join_stored(context, &changes, own.collect(), true, &mut |joined| {
                self.add_to(&mut partials, joined)
            })?;
            self.send_all(partials, task, port, outbox);
        }
        Ok(())
    }

    /// The first fact of ascending ranges for whose pairs there is no room. It is never their first.
    fn first_beyond_room(
        &self,
        context: &Context,
        ranges: &[(KeyRange, u32)],
    ) -> Result<Option<Vec<u8>>> {
        let distinct = ranges.iter().map(|(range, _)| range.clone()).dedup_with_count();
        let (partners, ranges): (Vec<usize>, Vec<KeyRange>) = distinct.unzip();
        let (mut is_first, mut beyond) = (true, None);
        context.overlay.arrangement(self.facts.0).scan_committed(
            &ranges,
            &mut |range, key, _| {
                if context.meter.has_room(partners[range] * PAIR_BYTES)
                    | std::mem::take(&mut is_first)
                {
                    return Next::Continue;
                }
                beyond = Some(key.to_vec());
                Next::Stop
            },
        )?;
        Ok(beyond)
    }
}

/// Stored rows of the dimension as the facts have met them, each version with the range of those
/// facts. `keys` are the join keys that the rows were read for.
pub(super) fn as_met(
    stored: Batch,
    keys: &ByteRows,
    untaken: Option<&Untaken>,
) -> Result<Vec<(Batch, KeyRange)>> {
    let Some(untaken) = untaken else { return Ok(vec![(stored, KeyRange::all())]) };
    let without = |rows: &Batch, changes: Batch| {
        Batch::concat(&rows.types(), vec![rows.clone(), changes.negated()]).consolidated()
    };
    let newer = without(&stored, untaken.waiting(keys)?);
    let Some((started, bookmark)) = untaken.started(keys)? else {
        return Ok(vec![(newer, KeyRange::all())]);
    };
    let older = (without(&newer, started), KeyRange { start: bookmark.to_vec(), end: None });
    Ok(vec![older, (newer, KeyRange { start: Vec::new(), end: Some(bookmark.to_vec()) })])
}

/// The parts of the ranges that lie within `bounds`.
pub(super) fn within(
    ranges: impl IntoIterator<Item = (KeyRange, u32)>,
    bounds: &KeyRange,
) -> Vec<(KeyRange, u32)> {
    let clip = |(KeyRange { start, end }, row)| {
        let start = if start < bounds.start { bounds.start.clone() } else { start };
        let end = end.into_iter().chain(bounds.end.clone()).min();
        Some((KeyRange { start, end }, row)).filter(|(range, _)| range.reaches(&range.start))
    };
    ranges.into_iter().filter_map(clip).collect()
}
