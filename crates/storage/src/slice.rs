//! Cutting a region's history into slices of a chosen size, from the newest rows back.

use std::iter::Sum;

use tidemark_base::{Position, Result};

use crate::Piece;

/// So many objects are sent for before a slice needs them.
const OBJECTS_AHEAD: usize = 4;

/// About how much some rows are, or how much is allowed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amount {
    pub rows: u64,
    /// Once decoded.
    pub plain_bytes: u64,
}

impl Amount {
    fn exceeds(self, limit: Self) -> bool {
        self.rows > limit.rows || self.plain_bytes > limit.plain_bytes
    }

    /// What is left of this after `used`, if anything.
    pub fn less(self, used: Self) -> Option<Self> {
        let (rows, plain_bytes) =
            (self.rows.checked_sub(used.rows)?, self.plain_bytes.checked_sub(used.plain_bytes)?);
        Some(Self { rows, plain_bytes })
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::default(), |a, b| Self {
            rows: a.rows + b.rows,
            plain_bytes: a.plain_bytes + b.plain_bytes,
        })
    }
}

/// The lowest `start` for which the pieces' rows in `(start, end]` are within the limit. It is
/// below `end`, which must not be zero, however large the write at `end` is.
pub fn slice_start<'a>(
    pieces: impl Iterator<Item = &'a Piece> + Clone,
    end: Position,
    limit: Amount,
) -> Position {
    let (mut low, mut high) = (0, end.0 - 1);
    while low < high {
        let start = Position(low.midpoint(high));
        let amount: Amount = pieces.clone().map(|piece| piece.amount_within(start, end)).sum();
        (low, high) = if amount.exceeds(limit) { (start.0 + 1, high) } else { (low, start.0) };
    }
    Position(high)
}

/// The lowest position from `start` on after which the pieces' rows, up to `end`, can be read
/// without waiting for the cold store. It sends for the objects that are in the way, and a few more.
pub fn at_hand_after<'a>(
    pieces: impl Iterator<Item = &'a mut Piece>,
    start: Position,
    end: Position,
) -> Result<Position> {
    let mut cold: Vec<_> = pieces.filter(|piece| piece.is_cold() && piece.first <= end).collect();
    cold.sort_by_key(|piece| std::cmp::Reverse(*piece.positions().end()));
    let (mut lowest, mut ahead) = (start, 0);
    for piece in cold {
        let last = end.min(*piece.positions().end());
        // All the objects that have a part of the last write are needed at once.
        ahead += usize::from(last <= lowest && last < end);
        if ahead > OBJECTS_AHEAD {
            break;
        }
        if !piece.poll()? {
            lowest = lowest.max(last);
        }
    }
    Ok(lowest)
}
