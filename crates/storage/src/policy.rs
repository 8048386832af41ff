//! When a region flushes, and which segments it merges.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidemark_base::congestion::CONGESTION;
use tidemark_base::{Budget, Position, env};

use crate::segment::{MAX_ROWS, Workspace};
use crate::tail::Size;

/// A flush of this many rows makes a segment that is never merged, so each row is written once.
const FLUSH_ROWS: usize = 1 << 20;
/// Wide rows flush at this much memory instead.
const FLUSH_BYTES: usize = 32 << 20;
/// A slow region still checkpoints this often, which bounds its log and the replay after a restart.
const FLUSH_AGE: Duration = Duration::from_secs(60);
const MIN_FLUSH_AGE: Duration = Duration::from_secs(1);
/// A smaller flush costs less to encode again than to send.
pub const MIN_SHIPPED_ROWS: usize = 1 << 18;
/// A follower leaves a flush to its leader until it is this many times overdue, or memory is short.
const FOLLOWER_PATIENCE: f64 = 2.0;
/// Small segments are merged once this many are side by side.
const MERGE_FAN_IN: usize = 8;
/// A merge makes every input at least this many times larger, which bounds how often a row moves.
const MIN_MERGE_GROWTH: f64 = 3.0;
/// A merge that leaves no room for the next segment is the last for its rows, so it may gain less.
const MIN_LAST_MERGE_GROWTH: f64 = 1.5;
/// About the least that a flush by size holds. A segment this large is left as it is.
const LARGE_ROWS: usize = FLUSH_ROWS / 2;
/// The bounds of how much memory the writing of one segment may take.
const SEGMENT_BYTES: Range<usize> = 8 << 20..192 << 20;

/// Decides when the next flush is due.
pub struct Schedule {
    /// Scales every threshold, so that regions that fill at one rate still flush at different times.
    jitter: f64,
    waiting_since: Option<Instant>,
    /// The committed end as that wait began.
    pub pinned_earlier: Option<Position>,
    pub expects_shipments: bool,
    /// The least `cold_after` in force. Rows go cold only once they are flushed.
    pub cold_after: Option<Duration>,
}

impl Schedule {
    pub fn new() -> Self {
        let jitter = 0.75 + (env::random() % 1024) as f64 / 2048.0;
        let (waiting_since, pinned_earlier, cold_after) = (None, None, None);
        Self { jitter, waiting_since, pinned_earlier, expects_shipments: false, cold_after }
    }

    /// `flushable` is what a flush would free, and `is_dirty` whether a checkpoint would be news.
    pub fn is_due(
        &mut self,
        flushable: Size,
        is_dirty: bool,
        budget: &Budget,
        now: Instant,
    ) -> bool {
        if flushable.memory_bytes == 0 && !is_dirty {
            (self.waiting_since, self.pinned_earlier) = (None, None);
            return false;
        }
        let age = self.cold_after.map_or(FLUSH_AGE, |it| it.clamp(MIN_FLUSH_AGE, FLUSH_AGE));
        let longest = age.mul_f64(self.scale(flushable));
        self.is_large(flushable, budget) || now - *self.waiting_since.get_or_insert(now) > longest
    }

    /// Whether a flush is due by its size alone.
    pub fn is_large(&self, flushable: Size, budget: &Budget) -> bool {
        // As the budget fills the threshold falls, so the fullest regions go first and make room.
        let headroom = (budget.limit_bytes() / 4 * 3).saturating_sub(budget.used_bytes());
        let scale = self.scale(flushable) * CONGESTION.patience(Instant::now());
        let max_bytes = (FLUSH_BYTES as f64 * scale).min((headroom / 2) as f64 * self.jitter);
        flushable.memory_bytes as f64 > max_bytes
            || flushable.rows as f64 > FLUSH_ROWS as f64 * scale
    }

    fn scale(&self, flushable: Size) -> f64 {
        let is_left = self.expects_shipments && flushable.rows >= MIN_SHIPPED_ROWS;
        if is_left { FOLLOWER_PATIENCE } else { self.jitter }
    }
}

/// The most that goes into one segment. A node with little memory makes smaller ones.
#[derive(Clone, Copy)]
pub struct Capacity {
    pub working_bytes: usize,
}

impl Capacity {
    pub fn new(budget: &Budget) -> Self {
        let share = budget.limit_bytes() / 2;
        Self { working_bytes: share.clamp(SEGMENT_BYTES.start, SEGMENT_BYTES.end) }
    }

    pub fn holds(self, rows: usize, plain_bytes: usize) -> bool {
        rows <= MAX_ROWS && Workspace::bytes(rows, plain_bytes) <= self.working_bytes
    }

    /// Neighbours worth merging, given the rows and decoded bytes of a table's segments in order.
    pub fn pick_merge(self, segments: &[(usize, usize)]) -> Option<Range<usize>> {
        (0..segments.len()).find_map(|start| {
            let (mut end, mut rows, mut bytes, mut largest) = (start, 0, 0, (0, 0));
            while let Some(next) = segments.get(end).filter(|s| self.holds(rows + s.0, bytes + s.1))
            {
                (end, rows, bytes) = (end + 1, rows + next.0, bytes + next.1);
                largest = (next.0.max(largest.0), next.1.max(largest.1));
            }
            let can_grow = end == segments.len();
            let is_ripe = end - start >= MERGE_FAN_IN || (!can_grow && end - start > 1);
            let is_large = largest.0 >= LARGE_ROWS || largest.1 >= FLUSH_BYTES;
            let growth =
                if can_grow || is_large { MIN_MERGE_GROWTH } else { MIN_LAST_MERGE_GROWTH };
            (is_ripe && largest.1 as f64 * growth <= bytes as f64).then_some(start..end)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Flushes `rows` at a time. Returns how often a row was written, and the most small segments.
    fn amplification(rows: usize, flushes: usize) -> (f64, usize) {
        let capacity = Capacity::new(&Budget::new("tests", 1 << 30));
        let (mut segments, mut written, mut most_small) = (Vec::new(), 0, 0);
        for _ in 0..flushes {
            segments.push((rows, rows * 50));
            written += rows;
            if let Some(range) = capacity.pick_merge(&segments) {
                let rows: usize = segments[range.clone()].iter().map(|segment| segment.0).sum();
                segments.splice(range, [(rows, rows * 50)]);
                written += rows;
            }
            let small = segments.iter().filter(|segment| segment.0 < MAX_ROWS / 8);
            most_small = small.count().max(most_small);
        }
        (written as f64 / (rows * flushes) as f64, most_small)
    }

    #[test]
    fn merges_keep_files_few_and_rewrite_rows_rarely() {
        assert_eq!(amplification(FLUSH_ROWS * 3 / 4, 100), (1.0, 0));
        for (rows, most_writes) in [(200_000, 2.0), (15_000, 4.0), (10, 6.0)] {
            let (writes, small) = amplification(rows, 2000);
            println!("{rows} rows a flush: {writes:.2} writes a row, {small} small segments");
            assert!(writes <= most_writes && small <= 32, "{rows}: {writes}, {small}");
        }
    }

    #[test]
    fn a_small_node_merges_uneven_flushes_of_which_few_fit_together() {
        let capacity = Capacity::new(&Budget::new("tests", 38 << 20));
        let segments = [120_000, 85_000, 110_000, 95_000].map(|rows| (rows, rows * 50));
        assert_eq!(capacity.pick_merge(&segments), Some(0..3));
        assert_eq!(capacity.pick_merge(&[(315_000, 315_000 * 50), segments[3]]), None);
    }

    #[test]
    fn a_flush_is_due_by_size_age_or_pressure() {
        let (budget, now) = (Budget::new("tests", 1 << 30), Instant::now());
        let little = Size { rows: 10, memory_bytes: 1000 };
        let mut schedule = Schedule::new();
        assert!(!schedule.is_due(little, true, &budget, now));
        assert!(schedule.is_due(Size { rows: 2 * FLUSH_ROWS, ..little }, true, &budget, now));
        assert!(schedule.is_due(little, true, &budget, now + 2 * FLUSH_AGE));
        schedule.expects_shipments = true;
        assert!(!schedule.is_due(Size { rows: 2 * FLUSH_ROWS, ..little }, true, &budget, now));
        assert!(schedule.is_due(Size { rows: 3 * FLUSH_ROWS, ..little }, true, &budget, now));
        let _pressure = budget.charge(1 << 30);
        assert!(schedule.is_due(little, true, &budget, now));
        assert!(!schedule.is_due(Size::default(), false, &budget, now + 9 * FLUSH_AGE));
    }
}
