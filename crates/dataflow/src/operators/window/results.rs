//! The calls' values for one side of a revision, and the difference between two sides.

use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat;
use itertools::Itertools;
use tidemark_base::{Code, Error, Result};
use tidemark_sql::batch::{batch_of, can_be_long, values_bytes};
use tidemark_sql::repeats::RESULT_COPIES;

use super::{Computed, Windower};
use crate::operators::sorted::Revision;
use crate::row::meter::Meter;
use crate::{Batch, Context, codec, take_rows};

/// So many rows are computed in memory at once, with a row for each copy.
const MAX_PIECE_ROWS: usize = 4_000_000;

/// A revision's rows before or after its change, each as often as its weight says.
pub(super) struct Copies {
    pub rows: RecordBatch,
    /// For each, its row in the revision.
    pub places: Vec<u32>,
    /// Where the copies of each of the revision's rows start, and then where the last ones end.
    pub starts: Vec<usize>,
}

impl Copies {
    pub fn both(window: &Windower, revision: &Revision) -> Result<[Self; 2]> {
        let of = |weights| Self::of(window, revision, weights);
        Ok([of(&revision.before)?, of(&revision.after)?])
    }

    pub fn of(window: &Windower, revision: &Revision, weights: &[i64]) -> Result<Self> {
        let (mut places, mut starts) = (Vec::with_capacity(weights.len()), vec![0]);
        for (row, &weight) in (0..).zip(weights) {
            let copies = (weight.max(0) as usize).min(MAX_PIECE_ROWS + 1);
            places.extend(std::iter::repeat_n(row, copies));
            starts.push(places.len());
        }
        let rows = batch_of(&window.schema, take_rows(&revision.columns, &places), places.len())?;
        Ok(Self { rows, places, starts })
    }

    /// The copies of some of the revision's rows.
    pub fn span(&self, rows: &Range<usize>) -> Range<usize> {
        self.starts[rows.start]..self.starts[rows.end]
    }
}

/// The calls' values for some of a revision's rows, which are ascending and may repeat.
pub(super) struct Results {
    sign: i64,
    rows: Vec<u32>,
    pieces: Vec<Vec<ArrayRef>>,
    pub text_bytes: usize,
    /// How often an error has been raised.
    pub failures: usize,
}

impl Results {
    /// For the rows before a change, and for those after it.
    pub fn pair() -> [Self; 2] {
        [-1, 1].map(|sign| Self {
            sign,
            rows: Vec::new(),
            pieces: Vec::new(),
            text_bytes: 0,
            failures: 0,
        })
    }

    /// Adds what `compute` gives for these rows, or for the first of them, and says whether it has.
    /// If it fails they give no rows, and an error. Lack of memory stops the meter instead.
    pub fn add(
        &mut self,
        context: &mut Context,
        places: &[u32],
        compute: impl FnOnce() -> Computed<Vec<ArrayRef>>,
    ) -> bool {
        let added = self.try_add(context.meter, places, compute);
        self.failures += usize::from(added.is_err());
        added.map_err(|error| context.raise(error, self.sign)).unwrap_or(false)
    }

    /// The same, but a failure leaves no trace.
    pub fn try_add(
        &mut self,
        meter: &Meter,
        places: &[u32],
        compute: impl FnOnce() -> Computed<Vec<ArrayRef>>,
    ) -> Result<bool> {
        let values = match places.len() {
            0 => return Ok(false),
            1..=MAX_PIECE_ROWS => match meter.repeating(compute) {
                Some(values) => values.map_err(tidemark_sql::error),
                None => return Ok(false),
            },
            _ => Err(Code::LIMIT_EXCEEDED
                .error(format!("a window partition or group has over {MAX_PIECE_ROWS} rows"))),
        }?;
        let texts = values.iter().filter(|it| can_be_long(it.data_type()));
        let text_bytes: usize = texts.map(|it| values_bytes(it, 0..it.len())).sum();
        self.text_bytes += text_bytes;
        meter.hold(text_bytes * RESULT_COPIES);
        self.rows.extend_from_slice(&places[..values[0].len()]);
        self.pieces.push(values);
        Ok(true)
    }

    /// The rows that are lost, and those that are gained.
    pub fn difference(
        window: &Windower,
        revision: &Revision,
        sides: [Self; 2],
    ) -> Result<[Batch; 2]> {
        let values = [sides[0].values(window)?, sides[1].values(window)?];
        let [old, new] = [0, 1].map(|it| codec::encode_values(&values[it], sides[it].rows.len()));
        let mut picks = [Vec::new(), Vec::new()];
        let [old_rows, new_rows] = sides.each_ref().map(|side| side.rows.iter().zip(0..));
        for pair in old_rows.merge_join_by(new_rows, |a, b| a.0.cmp(b.0)) {
            let (was, is) = pair.map_any(|(_, at)| at, |(_, at)| at).left_and_right();
            if was.map(|at: u32| old.get(at as usize)) != is.map(|at: u32| new.get(at as usize)) {
                picks[0].extend(was);
                picks[1].extend(is);
            }
        }
        Ok([0, 1].map(|it| {
            let (side, picks) = (&sides[it], &picks[it]);
            let rows = picks.iter().map(|&pick| side.rows[pick as usize]).collect_vec();
            let columns = [take_rows(&revision.columns, &rows), take_rows(&values[it], picks)];
            Batch::new(columns.concat(), vec![side.sign; picks.len()])
        }))
    }

    /// All of its rows, which are among these `columns`.
    pub fn into_rows(self, window: &Windower, columns: &[ArrayRef]) -> Result<Batch> {
        let columns = [take_rows(columns, &self.rows), self.values(window)?].concat();
        Ok(Batch::new(columns, vec![self.sign; self.rows.len()]))
    }

    fn values(&self, window: &Windower) -> Result<Vec<ArrayRef>> {
        if self.pieces.is_empty() {
            return Ok(Batch::empty(window.result_types()).columns);
        }
        let column = |call: usize| concat(&self.pieces.iter().map(|it| &*it[call]).collect_vec());
        (0..window.calls.len()).map(column).try_collect().map_err(Error::internal)
    }
}
