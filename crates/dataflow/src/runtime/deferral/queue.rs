//! The stored form of one partition's deferred rows.
//!
//! ```text
//! HEADER               -> header
//! stripe | chunk number -> chunk
//! ```
//! A *chunk* is what one epoch added to one stripe. It has the terms' columns, [packed](crate::row::packed).

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Result, Timestamp, codec as stored};
use tidemark_catalog::ColumnType;
use tidemark_state::{RunBuilder, StateRead};

use super::split::Split;
use crate::operators::aggregate::{Interest, Slot};
use crate::row::limits::{BATCH_ROWS, STRIPES};
use crate::row::packed::{Packed, pack};
use crate::{ByteRows, codec};

/// A row counts as at least this much, so that a limit on bytes bounds the rows too.
const LEAST_ROW_BYTES: usize = 8;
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
    pub owed: Vec<Debt>,
    /// The targets that were left out for a passing reason.
    pub excluded: Vec<ArrangementId>,
}

/// What one target lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Debt {
    pub state: ArrangementId,
    /// What the rows cannot change.
    pub followed: Interest,
    /// The counts and sums that have had the rows already.
    pub paid: Vec<Slot>,
    /// Whether later tasks have had the rows, through a [mirror](super::mirrors).
    pub is_mirrored: bool,
}

impl Terms {
    pub fn reads(&self) -> Vec<usize> {
        self.columns.iter().map(|column| column.0).collect()
    }

    pub fn debt(&self, target: ArrangementId) -> Option<&Debt> {
        self.owed.iter().find(|debt| debt.state == target)
    }

    pub fn owes(&self, target: ArrangementId) -> bool {
        self.debt(target).is_some()
    }

    pub fn mirrors(&self, target: ArrangementId) -> bool {
        self.debt(target).is_some_and(|debt| debt.is_mirrored)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Stripe {
    pub rows: u64,
    pub bytes: u64,
    /// When its first row came.
    pub since: Timestamp,
    pub least_time: i64,
    /// The numbers of its first and last chunk.
    chunks: (u64, u64),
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
    next_chunk: u64,
    pub holds: Vec<Hold>,
}

impl Header {
    pub fn load(state: &dyn StateRead, queue: ArrangementId) -> Result<Self> {
        let mut header = Ok(Self::default());
        state.get_many(queue, &[HEADER], &mut |_, value| header = stored::from_slice(value))?;
        header
    }

    /// Takes stripes' chunks away and appends the epoch's rows. Returns those edits, and the header's
    /// own unless it is as it was `before`.
    pub fn update(
        &mut self,
        before: &Self,
        drained: &BTreeMap<usize, ByteRows>,
        (split, now): (Option<&Split>, Timestamp),
    ) -> RunBuilder {
        let mut run =
            RunBuilder::transient(split.map_or(0, |it| it.starts[STRIPES] * 2 * it.columns.len()));
        if let Some(split) = split {
            self.terms.get_or_insert_with(|| split.terms.clone());
            self.stripes.resize(STRIPES, Stripe::default());
        }
        for (number, stripe) in self.stripes.iter_mut().enumerate() {
            if let Some(keys) = drained.get(&number) {
                keys.iter().for_each(|key| run.delete(key));
                *stripe = Stripe::default();
            }
            if let Some(split) = split.filter(|it| it.starts[number] < it.starts[number + 1]) {
                let chunk = self.next_chunk;
                run.put_with(&key_of(number, chunk), |value| {
                    stripe.append((split, number, chunk), now, value)
                });
            }
        }
        self.next_chunk += u64::from(split.is_some());
        if self.waiting() == 0 {
            *self = Self { holds: std::mem::take(&mut self.holds), ..Self::default() };
        }
        match self {
            _ if self == before => {}
            _ if *self == Self::default() => run.delete(HEADER),
            _ => run.push(HEADER, Some(&stored::to_vec(self))),
        }
        run
    }

    /// The stripes that have rows, as bits.
    pub fn waiting(&self) -> u64 {
        self.stripes.iter().zip(0..).fold(0, |bits, (it, at)| bits | u64::from(it.rows > 0) << at)
    }

    pub fn held(&self, key: &[usize]) -> u64 {
        self.holds.iter().filter(|it| it.key == key).fold(0, |bits, it| bits | it.stripes)
    }
}

impl Stripe {
    /// Takes its part of an epoch's rows, and writes their chunk.
    fn append(
        &mut self,
        (split, number, chunk): (&Split, usize, u64),
        now: Timestamp,
        out: &mut Vec<u8>,
    ) {
        let (first, least_time, start) = (split.starts[number], split.least_time, out.len());
        let rows = split.starts[number + 1] - first;
        if self.rows == 0 {
            *self = Self { since: now, least_time, chunks: (chunk, chunk), ..Self::default() };
        }
        let columns = split.columns.iter().zip(&split.terms.columns);
        pack(rows, columns.map(|(values, column)| (values.slice(first, rows), column.1)), out);
        self.rows += rows as u64;
        self.chunks.1 = chunk;
        self.bytes += (out.len() - start).max(rows * LEAST_ROW_BYTES) as u64;
        self.least_time = self.least_time.min(least_time);
    }
}

fn key_of(stripe: usize, chunk: u64) -> [u8; 9] {
    let mut key = [stripe as u8; 9];
    key[1..].copy_from_slice(&chunk.to_be_bytes());
    key
}

/// The chunks of one stripe.
#[derive(Default)]
pub(super) struct Chunks {
    /// Ascending.
    pub keys: ByteRows,
    /// In no order.
    values: ByteRows,
}

impl Chunks {
    pub fn load(
        state: &dyn StateRead,
        queue: ArrangementId,
        (number, stripe): (usize, &Stripe),
    ) -> Result<Self> {
        // Each is in a layer of its own, so a scan would compare all layers for every chunk.
        let keys = Vec::from_iter((stripe.chunks.0..=stripe.chunks.1).map(|it| key_of(number, it)));
        let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
        let (mut values, mut found) =
            (ByteRows::with_capacity(keys.len(), stripe.bytes as usize), Vec::new());
        state.get_many(queue, &keys, &mut |index, value| {
            found.push(index);
            values.push(value);
        })?;
        found.sort_unstable();
        Ok(Self { keys: found.into_iter().map(|index| keys[index]).collect(), values })
    }

    /// Gives `visit` about a batch of rows at a time, and their number. It gets the stream's columns
    /// up to the last of the ascending `reads`. The others are placeholders.
    pub fn for_each(
        &self,
        (terms, reads): (&Terms, &[usize]),
        mut visit: impl FnMut(Vec<ArrayRef>, usize) -> Result<()>,
    ) -> Result<()> {
        let mut packed = Packed::default();
        for (index, value) in self.values.iter().enumerate() {
            packed.push(value)?;
            if packed.rows < BATCH_ROWS * 3 / 4 && index + 1 < self.values.len() {
                continue;
            }
            let decode = |&read: &usize| {
                let place = terms.columns.binary_search_by_key(&read, |it| it.0);
                let place = place.map_err(|_| codec::malformed())?;
                packed.column(place, terms.columns[place].1)
            };
            visit(
                in_place(reads, reads.iter().map(decode).collect::<Result<Vec<_>>>()?),
                packed.rows,
            )?;
            packed.clear();
        }
        Ok(())
    }
}

/// Puts the columns `reads` of a stream at their positions, among placeholders.
pub(super) fn in_place(
    reads: &[usize],
    columns: impl IntoIterator<Item = ArrayRef>,
) -> Vec<ArrayRef> {
    let placeholder: ArrayRef = Arc::new(NullArray::new(0));
    let mut all = vec![placeholder; reads.last().map_or(0, |last| last + 1)];
    reads.iter().zip(columns).for_each(|(&read, column)| all[read] = column);
    all
}
