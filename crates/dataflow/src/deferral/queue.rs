//! The stored form of one partition's deferred rows.
//!
//! ```text
//! HEADER               -> header
//! stripe | chunk number -> rows (varint) | each of the terms' columns, with its length
//! ```
//! A *chunk* is what one epoch added to one stripe. Its columns are packed as in a region's log.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Result, Timestamp, codec as stored};
use tidemark_catalog::ColumnType;
use tidemark_state::{KeyRange, Next, StateRead};
use tidemark_storage::column;

use super::STRIPES;
use crate::aggregate::Interest;
use crate::task::BATCH_ROWS;
use crate::{ByteRows, Edits, codec};

const HEADER: &[u8] = &[u8::MAX];

/// What all of a queue's rows have in common. It changes only while the queue is empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Terms {
    /// The stream's columns that choose a row's partition and stripe.
    pub key: Vec<usize>,
    /// The stream's columns that a chunk has, ascending.
    pub columns: Vec<(usize, ColumnType)>,
    /// The column of which stripes know a least value, in microseconds.
    pub time: Option<usize>,
    /// The targets that lack the rows, each with what the rows cannot change.
    pub owed: Vec<(ArrangementId, Interest)>,
    /// The targets that were left out for a passing reason.
    pub excluded: Vec<ArrangementId>,
}

impl Terms {
    pub fn owes(&self, target: ArrangementId) -> bool {
        self.owed.iter().any(|(state, _)| *state == target)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Stripe {
    pub rows: u64,
    pub bytes: u64,
    /// When its first row came.
    pub since: Timestamp,
    pub least_time: i64,
}

/// Stripes of a key, as bits, whose rows are prompt for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Hold {
    pub key: Vec<usize>,
    pub stripes: u64,
    pub until: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Header {
    /// Present while any row waits. Then there are `STRIPES` stripes, and else none.
    pub terms: Option<Terms>,
    pub stripes: Vec<Stripe>,
    next_chunk: u32,
    pub holds: Vec<Hold>,
}

impl Header {
    pub fn load(state: &dyn StateRead, queue: ArrangementId) -> Result<Self> {
        let mut header = Ok(Self::default());
        state.get_many(queue, &[HEADER], &mut |_, value| header = stored::from_slice(value))?;
        header
    }

    /// Adds itself to `edits` unless it is as it was.
    pub fn save(&mut self, before: &Self, edits: &mut Edits) {
        if self.waiting() == 0 {
            (self.terms, self.stripes) = (None, Vec::new());
            self.next_chunk = 0;
        }
        match self {
            _ if self == before => {}
            _ if *self == Self::default() => edits.delete(HEADER),
            _ => edits.put(HEADER, &stored::to_vec(self)),
        }
    }

    /// The stripes that have rows, as bits.
    pub fn waiting(&self) -> u64 {
        self.stripes.iter().zip(0..).fold(0, |bits, (it, at)| bits | u64::from(it.rows > 0) << at)
    }

    pub fn held(&self, key: &[usize]) -> u64 {
        self.holds.iter().filter(|it| it.key == key).fold(0, |bits, it| bits | it.stripes)
    }

    /// Appends one epoch's rows. `columns` are the terms', and stripe `s` has the rows from
    /// `starts[s]` to `starts[s + 1]`.
    pub fn append(
        &mut self,
        terms: &Terms,
        (columns, starts): (&[ArrayRef], &[usize]),
        (now, least_time): (Timestamp, i64),
        edits: &mut Edits,
    ) {
        self.terms.get_or_insert_with(|| terms.clone());
        self.stripes.resize(STRIPES, Stripe::default());
        let mut packed = Vec::new();
        for ((stripe, ends), number) in self.stripes.iter_mut().zip(starts.windows(2)).zip(0u8..) {
            let rows = ends[1] - ends[0];
            if rows == 0 {
                continue;
            }
            if stripe.rows == 0 {
                *stripe = Stripe { since: now, least_time, ..Stripe::default() };
            }
            stripe.rows += rows as u64;
            stripe.least_time = stripe.least_time.min(least_time);
            edits.put_with(&[&[number][..], &self.next_chunk.to_be_bytes()].concat(), |value| {
                let start = value.len();
                codec::put_varint(value, rows as i64);
                for (column, &(_, data_type)) in columns.iter().zip(&terms.columns) {
                    packed.clear();
                    column::encode(&column.slice(ends[0], rows), data_type, &mut packed);
                    codec::put_bytes(value, &packed);
                }
                stripe.bytes += (value.len() - start) as u64;
            });
        }
        // No stripe waits for so long that its numbers come round again.
        self.next_chunk = self.next_chunk.wrapping_add(1);
    }
}

/// The chunks of one stripe.
#[derive(Default)]
pub(super) struct Chunks {
    pub keys: ByteRows,
    values: ByteRows,
}

/// Some chunks whose columns can be decoded one at a time.
pub(super) struct Packed<'a> {
    terms: &'a Terms,
    pub rows: usize,
    /// For each of the terms' columns, its part of each chunk.
    columns: Vec<Vec<(&'a [u8], usize)>>,
}

impl Chunks {
    pub fn load(
        state: &dyn StateRead,
        queue: ArrangementId,
        (number, stripe): (usize, &Stripe),
    ) -> Result<Self> {
        let values = ByteRows::with_capacity(0, stripe.bytes as usize);
        let mut chunks = Self { values, ..Self::default() };
        state.scan(queue, &[KeyRange::prefix(&[number as u8])], &mut |_, key, value| {
            chunks.keys.push(key);
            chunks.values.push(value);
            Next::Continue
        })?;
        Ok(chunks)
    }

    /// Gives `visit` about a batch of rows at a time.
    pub fn for_each(
        &self,
        terms: &Terms,
        mut visit: impl FnMut(&Packed) -> Result<()>,
    ) -> Result<()> {
        let mut packed = Packed { terms, rows: 0, columns: vec![Vec::new(); terms.columns.len()] };
        for (index, mut value) in self.values.iter().enumerate() {
            let rows = usize::try_from(codec::take_varint(&mut value)?);
            let rows = rows.map_err(|_| codec::malformed())?;
            for column in &mut packed.columns {
                column.push((codec::take_bytes(&mut value)?, rows));
            }
            packed.rows += rows;
            if packed.rows >= BATCH_ROWS * 3 / 4 || index + 1 == self.values.len() {
                visit(&packed)?;
                packed.rows = 0;
                packed.columns.iter_mut().for_each(Vec::clear);
            }
        }
        Ok(())
    }
}

impl Packed<'_> {
    /// One of the stream's columns.
    pub fn column(&self, column: usize) -> Result<ArrayRef> {
        let place = self.terms.columns.binary_search_by_key(&column, |it| it.0);
        let place = place.map_err(|_| codec::malformed())?;
        let parse = |&(bytes, rows)| column::Encoded::parse(bytes, rows);
        let parts = self.columns[place].iter().map(parse).collect::<Result<Vec<_>>>()?;
        column::decode(&parts, self.terms.columns[place].1)
    }

    /// The stream's columns up to the last of the ascending `reads`. The others are placeholders.
    pub fn columns(&self, reads: &[usize]) -> Result<Vec<ArrayRef>> {
        let placeholder: ArrayRef = Arc::new(NullArray::new(0));
        let mut columns = vec![placeholder; reads.last().map_or(0, |last| last + 1)];
        for &read in reads {
            columns[read] = self.column(read)?;
        }
        Ok(columns)
    }
}
