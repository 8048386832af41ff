//! Hides the rows that a top-N or a `now()` filter has no use for yet, so that it need not store them.
//!
//! Only the rows that sort at or before a *cutoff* are shown. When the next operator needs more, the
//! cutoff is moved, and the rows that cross it are found by a scan of the input's [origin](Origin).
//!
//! A scan is paid for by the changes since the last one. If it comes too soon, it shows more *spare*
//! rows than the last did, so at worst all rows are shown, as they are without a threshold. So are
//! all rows of an origin that is too large to scan in one epoch.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, TimestampMicrosecondArray, UInt32Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{SortOptions, take};
use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;
use serde::{Deserialize, Serialize};
use tidemark_base::{Error, Result, codec as stored};

use super::{Describe, Origin, reweighted};
use crate::row::byte_rows::{compare, same};
use crate::{
    Batch, ByteRows, Context, Edits, Need, Operator, Placement, Rows, Scalar, Shape, codec,
};

/// One change pays for a scan of this much, which is about one entry.
const SCANNED_BYTES_PER_CHANGE: u64 = 32;
/// A change that is shown is stored, which costs several times as much.
const CHANGES_PER_SHOWN: u64 = 4;
/// The factor by which a scan changes the number of spare rows.
const SPARE_FACTOR: u64 = 4;
/// A child of a split has its parent's cutoff, and does not know how many of its rows that shows.
const UNCOUNTED: i64 = i64::MIN / 2;
/// A NULL time is never hidden.
const BY_TIME: SortOptions = SortOptions { descending: false, nulls_first: true };

#[derive(Clone, Debug, PartialEq)]
pub struct Threshold {
    pub wanted: Wanted,
    /// The columns by which the input is placed.
    pub placed_by: Option<Vec<usize>>,
}

/// The rows that must be shown.
#[derive(Clone, Debug, PartialEq)]
pub enum Wanted {
    /// Each partition's first `limit`. A hidden row is left out.
    First { order: Vec<(usize, SortOptions)>, limit: usize },
    /// Those whose timestamp `time` is not after all of `bounds`, at this epoch's `now()`. A hidden
    /// row has its columns `kept`, the last possible time, and NULL for the rest.
    Due { time: usize, bounds: Vec<Expr>, kept: Vec<usize> },
}

#[derive(Debug)]
struct Hider {
    spec: Threshold,
    types: Vec<DataType>,
    origins: Vec<Origin>,
}

/// The one entry of a partition.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct State {
    /// The last sort key that is shown, unless all are.
    cutoff: Option<Vec<u8>>,
    shown_rows: i64,
    spare_rows: u64,
    /// Since the last scan: all changes, and those that were shown.
    changes: u64,
    shown_changes: u64,
}

/// What the cutoff must be at or after.
enum Least {
    Rows(usize),
    Key(Vec<u8>),
    /// No row may be hidden.
    All,
}

impl Describe for Threshold {
    fn build(&self, inputs: &[Rows]) -> Result<Arc<dyn Operator>> {
        let types = inputs[0].types.clone();
        Ok(Arc::new(Hider { spec: self.clone(), types, origins: Vec::new() }))
    }
}

impl Operator for Hider {
    fn shape(&self, _: &[Rows]) -> Result<Shape> {
        let rows = Rows { types: self.types.clone(), append_only: false };
        Ok(Shape { rows, needs: vec![Need::Anywhere], placed_by: self.spec.placed_by.clone() })
    }

    fn run(&self, context: &mut Context, mut inputs: Vec<Batch>) -> Result<Batch> {
        let (changes, mut before) = (inputs.remove(0), Ok(State::default()));
        context.arrangement(0).get_many(&[&[]], |_, value| before = stored::from_slice(value))?;
        let before = before?;
        let mut state = before.clone();
        let keys = self.sort_keys(&changes);
        let is_shown: Vec<_> = keys.iter().map(|key| shows(&state.cutoff, key)).collect();
        for (weight, _) in changes.weights.iter().zip(&is_shown).filter(|it| *it.1) {
            state.shown_rows += weight;
            state.shown_changes += 1;
        }
        state.changes += changes.len() as u64;
        let mut output = self.present(&changes, &is_shown)?;
        if let Some(least) = self.plan_move(context, &mut state)? {
            let moved = self.move_cutoff(context, &mut state, &least)?;
            output = Batch::concat(&self.types, [vec![output], moved].concat()).consolidated();
        }
        if context.is_closing && state.cutoff.is_some() && self.is_of_top() {
            state.shown_rows = UNCOUNTED;
        }
        if state != before || context.is_closing {
            let mut edits = Edits::default();
            edits.put(&[], &stored::to_vec(&state));
            context.arrangement(0).write(edits);
        }
        Ok(output)
    }

    fn placements(&self) -> Vec<Placement<'_>> {
        vec![Placement::Note]
    }

    fn reads_origins(&self) -> bool {
        true
    }

    fn with_origins(&self, origins: Vec<Origin>) -> Option<Arc<dyn Operator>> {
        Some(Arc::new(Self { spec: self.spec.clone(), types: self.types.clone(), origins }))
    }
}

#[inline]
fn shows(cutoff: &Option<Vec<u8>>, key: &[u8]) -> bool {
    cutoff.as_ref().is_none_or(|cutoff| compare(key, cutoff).is_le())
}

impl Hider {
    fn is_of_top(&self) -> bool {
        matches!(self.spec.wanted, Wanted::First { .. })
    }

    fn sort_keys(&self, rows: &Batch) -> ByteRows {
        let (columns, options): (Vec<_>, Vec<_>) = match &self.spec.wanted {
            Wanted::First { order, .. } => order.iter().copied().unzip(),
            Wanted::Due { time, .. } => (vec![*time], vec![BY_TIME]),
        };
        codec::encode_ordered(&rows.select(&columns), &options, rows.len())
    }

    fn least(&self, context: &Context) -> Result<Least> {
        let bounds = match &self.spec.wanted {
            Wanted::First { limit, .. } => return Ok(Least::Rows(*limit)),
            Wanted::Due { bounds, .. } => bounds,
        };
        let mut last = Vec::new();
        for bound in bounds {
            let value = Scalar::at(bound, &self.types, context.now())?.evaluate(&[], 1).values;
            if value.logical_null_count() > 0 {
                return Ok(Least::All);
            }
            last = last.max(codec::encode_ordered(&[value], &[BY_TIME], 1).get(0).to_vec());
        }
        Ok(Least::Key(last))
    }

    /// Decides whether the cutoff moves in this epoch, and with how many spare rows.
    fn plan_move(&self, context: &Context, state: &mut State) -> Result<Option<Least>> {
        if context.lacks_room && matches!(self.spec.wanted, Wanted::Due { .. }) {
            return Ok(None);
        }
        let limits = &context.meter.allowance().limits;
        let max_bytes = (limits.free_bytes + limits.bytes) as u64;
        let (least, bytes) = (self.least(context)?, self.origins[0].stored_bytes(context));
        let pays = |changes: u64| changes * SCANNED_BYTES_PER_CHANGE >= bytes;
        let (is_short, limit) = match (&least, &state.cutoff) {
            (Least::All, cutoff) => return Ok(cutoff.is_some().then_some(Least::All)),
            (_, Some(_)) if bytes > max_bytes => return Ok(Some(Least::All)),
            (Least::Rows(limit), cutoff) => (
                cutoff.is_some() && (state.shown_rows.max(0) as u64) < *limit as u64,
                *limit as u64,
            ),
            (Least::Key(key), cutoff) => (!shows(cutoff, key), 0),
        };
        let spare_rows = state.spare_rows;
        let is_wasteful = pays(state.shown_changes * CHANGES_PER_SHOWN)
            && state.shown_rows as u64 > limit.saturating_mul(2)
            && state.shown_changes > limit.saturating_add(spare_rows)
            && bytes <= max_bytes / 2;
        state.spare_rows = match is_short {
            true if !pays(state.changes) => spare_rows.saturating_mul(SPARE_FACTOR),
            true => spare_rows,
            false if is_wasteful => (spare_rows / SPARE_FACTOR).max(limit / 2).max(1),
            false => return Ok(None),
        };
        Ok(Some(least))
    }

    /// Sets the cutoff anew, and returns what that changes of the output.
    fn move_cutoff(
        &self,
        context: &Context,
        state: &mut State,
        least: &Least,
    ) -> Result<Vec<Batch>> {
        let rows = self.origins[0].scan(context)?;
        let keys = self.sort_keys(&rows);
        let spare_rows = state.spare_rows as usize;
        let (mut candidates, place) = match least {
            Least::Rows(limit) => (keys.slices(), limit.saturating_add(spare_rows) - 1),
            Least::Key(last) => (keys.iter().filter(|key| *key > &last[..]).collect(), spare_rows),
            Least::All => (Vec::new(), 0),
        };
        let cutoff =
            (place < candidates.len()).then(|| candidates.select_nth_unstable(place).1.to_vec());
        let (mut crossing, mut was_shown, mut shown_rows) = (Vec::new(), Vec::new(), 0);
        for (key, row) in keys.iter().zip(0..) {
            let (was, is) = (shows(&state.cutoff, key), shows(&cutoff, key));
            shown_rows += if is { rows.weights[row as usize] } else { 0 };
            if was != is {
                crossing.push(row);
                was_shown.push(was);
            }
        }
        let spare_rows = state.spare_rows.min(rows.len() as u64);
        *state = State { cutoff, shown_rows, spare_rows, changes: 0, shown_changes: 0 };
        let (crossing, is_shown) = (rows.take(&crossing), was_shown.iter().map(|was| !was));
        let gained = self.present(&crossing, &is_shown.collect::<Vec<_>>())?;
        Ok(vec![self.present(&crossing, &was_shown)?.negated(), gained])
    }

    /// The output for some rows.
    fn present(&self, rows: &Batch, is_shown: &[bool]) -> Result<Batch> {
        let mut weights = rows.weights.clone();
        let Wanted::Due { time, kept, .. } = &self.spec.wanted else {
            return Ok(reweighted(rows, (0..).zip(weights).filter(|it| is_shown[it.0 as usize])));
        };
        // A row and the one that replaces it are neighbours, and cancel if both are hidden.
        let names = codec::encode_values(&rows.select(kept), rows.len());
        for row in 1..rows.len() {
            if !is_shown[row] && !is_shown[row - 1] && same(names.get(row), names.get(row - 1)) {
                weights[row] += std::mem::take(&mut weights[row - 1]);
            }
        }
        let left: Vec<u32> = (0..).zip(&weights).filter(|it| *it.1 != 0).map(|it| it.0).collect();
        let is_shown = BooleanArray::from_iter(left.iter().map(|&row| is_shown[row as usize]));
        let if_shown = left.iter().zip(is_shown.values()).map(|(&row, is)| is.then_some(row));
        let (if_shown, all) = (UInt32Array::from_iter(if_shown), UInt32Array::from(left.clone()));
        let column = |(at, column): (usize, &ArrayRef)| match at == *time {
            true => {
                let last = TimestampMicrosecondArray::from(vec![i64::MAX]);
                let last = arrow::array::Scalar::new(last.with_data_type(self.types[at].clone()));
                zip(&is_shown, &take(column, &all, None)?, &last)
            }
            false => take(column, if kept.contains(&at) { &all } else { &if_shown }, None),
        };
        let columns = rows.columns.iter().enumerate().map(column).collect::<Result<_, _>>();
        weights.retain(|weight| *weight != 0);
        Ok(Batch::new(columns.map_err(Error::internal)?, weights))
    }
}
