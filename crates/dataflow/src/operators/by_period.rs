//! What a join does differently if it is one of points to [periods](super::periods).
//!
//! Within a key, points are stored in their order, and periods in that of their ends. So a new point reads
//! only the periods that have not ended before it, and a changed period only the points within it.

use arrow::array::new_null_array;
use tidemark_base::Result;
use tidemark_state::KeyRange;

use super::periods::{Period, PeriodIndex, points};
use crate::row::order::Order;
use crate::{Batch, ByteRows, codec};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ByPeriod {
    pub period: Period,
    /// Nothing else reads a period's end, so the result has NULL there. When only that changes, as
    /// when a next period begins, the pairs of earlier points then stay as they are.
    pub hides_end: bool,
}

impl ByPeriod {
    /// Whether it finds all pairs. Changes of only a period's end are taken to share their start.
    pub fn serves(period: &Period) -> bool {
        !period.may_have_null() && period.start.column != period.end.column
    }

    /// The column by which a side's rows of one key are stored.
    pub(super) fn order_of(&self, side: usize) -> usize {
        if side == self.period.side { self.period.point } else { self.period.end.column }
    }

    /// For each key, the other side's entries that a side's changes can affect.
    pub(super) fn ranges(
        &self,
        side: usize,
        changes: &Batch,
        keys: &ByteRows,
        key_of_change: &[u32],
    ) -> Vec<KeyRange> {
        let encoded = |column: usize| codec::encode_keys(&changes.select(&[column]), changes.len());
        let (mut ranges, ends) = (vec![None::<KeyRange>; keys.len()], encoded(self.order_of(side)));
        // NULL is last, so an open end reaches all points.
        let mut cover = |row: u32, from: &[u8], through: &[u8]| {
            let number = key_of_change[row as usize] as usize;
            let [start, through] = [from, through].map(|it| [keys.get(number), it].concat());
            let new = KeyRange { start, ..KeyRange::prefix(&through) };
            if new.reaches(&new.start) {
                let all = ranges[number].take().unwrap_or_else(|| new.clone());
                let end = all.end.zip(new.end).map(|(a, b)| a.max(b));
                ranges[number] = Some(KeyRange { start: all.start.min(new.start), end });
            }
        };
        if side == self.period.side {
            (0..).zip(ends.iter()).for_each(|(row, point)| cover(row, point, &[]));
        } else {
            let (Period { start, end, .. }, starts) =
                (self.period, encoded(self.period.start.column));
            let others = Vec::from_iter((0..changes.columns.len()).filter(|it| *it != end.column));
            for alike in
                Order::of(&codec::encode_values(&changes.select(&others), changes.len())).groups()
            {
                let rows = || alike.iter().map(|&row| row as usize);
                let cancel = self.hides_end
                    && rows().map(|row| changes.weights[row]).sum::<i64>() == 0
                    && rows().all(|row| {
                        end.is_open_if_null || changes.columns[end.column].is_valid(row)
                    });
                let first = alike[0] as usize;
                let from = if changes.columns[start.column].is_valid(first) {
                    starts.get(first)
                } else {
                    &[]
                };
                let from = rows()
                    .map(|row| ends.get(row))
                    .min()
                    .filter(|_| cancel)
                    .map_or(from, |it| it.max(from));
                rows().for_each(|row| cover(row as u32, from, ends.get(row)));
            }
        }
        let nothing = |key: &[u8]| KeyRange { start: key.into(), end: Some(key.into()) };
        ranges
            .into_iter()
            .zip(keys.iter())
            .map(|(range, key)| range.unwrap_or_else(|| nothing(key)))
            .collect()
    }

    /// The pairs of a changed row and a stored one, each of which comes with the number of its key.
    pub(super) fn pairs(
        &self,
        side: usize,
        mut both: [(&Batch, Vec<u32>); 2],
        key_count: usize,
    ) -> Result<impl Iterator<Item = (u32, u32)> + use<>> {
        let points_change = side == self.period.side;
        both.swap(0, usize::from(!points_change));
        let [(of_points, keys), (periods, keys_of_periods)] = both;
        let index = PeriodIndex::new(
            &self.period,
            &periods.columns,
            keys_of_periods.into_iter().map(Some),
            key_count,
        )?;
        let points = points(&of_points.columns[self.period.point])?;
        let places = points
            .iter()
            .zip(keys)
            .map(|(point, key)| point.map_or(0..0, |it| index.places(key, it)));
        let (mut places, mut row) = (Vec::from_iter(places), 0);
        Ok(std::iter::from_fn(move || {
            loop {
                match index.next_row(places.get_mut(row)?, points.value(row)) {
                    Some(period) if points_change => return Some((row as u32, period)),
                    Some(period) => return Some((period, row as u32)),
                    None => row += 1,
                }
            }
        }))
    }

    /// `left_width` is how many columns the left side has.
    pub(super) fn hide_end(&self, result: &mut Batch, left_width: usize) {
        let at = self.period.end.column + if self.period.side == 0 { left_width } else { 0 };
        if self.hides_end {
            result.columns[at] = new_null_array(result.columns[at].data_type(), result.len());
        }
    }
}
