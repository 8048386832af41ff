//! Input that arrived after the [time](super::Times) that its task has come to, in order of arrival.
//!
//! An entry is `arrival | number -> deadline | entries of the gate's queue`. It moves to that queue
//! once the task's time has reached its arrival.

use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Result, Timestamp};
use tidemark_state::{KeyRange, Next};

use super::queue::Extent;
use super::{Gate, Queued};
use crate::arrangement::Overlay;
use crate::{Edits, codec};

const ENTRY_BYTES: usize = 128 << 10;
/// So much is looked at for the next deadline. The arrival of what follows stands in for its own.
const LOOKAHEAD_BYTES: usize = 32 << 20;
const LOOKAHEAD_ENTRIES: usize = 16 << 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Later {
    pub size: Extent,
    /// No entry has an earlier one.
    pub deadline: Option<Timestamp>,
    /// No entry arrived earlier, so no scan goes over what was deleted.
    first_arrival: Timestamp,
    next_number: u64,
    /// Of the sum of its rows, if the gate keeps that.
    sum: Extent,
}

pub(super) fn log_of(gate: &Gate) -> ArrangementId {
    ArrangementId(gate.queue.0 + 2)
}

/// A queue with the same rows, in which they can be looked up.
pub(super) fn sum_of(gate: &Gate) -> ArrangementId {
    ArrangementId(gate.queue.0 + 3)
}

pub(super) fn key_of(arrival: Timestamp, number: u64) -> Vec<u8> {
    [(arrival.0 ^ i64::MIN).to_be_bytes(), number.to_be_bytes()].concat()
}

pub(super) fn arrival_in(key: &[u8]) -> Result<Timestamp> {
    Ok(Timestamp(i64::from_be_bytes(*key.first_chunk().ok_or_else(codec::malformed)?) ^ i64::MIN))
}

impl Later {
    pub fn is_empty(&self) -> bool {
        self.size.rows == 0
    }

    /// No entry arrived before this, if there are any.
    pub fn first_arrival(&self) -> Option<Timestamp> {
        (!self.is_empty()).then_some(self.first_arrival)
    }

    /// Whether it may have rows that had arrived by then.
    pub fn has_any_of(&self, time: Timestamp) -> bool {
        !self.is_empty() && self.first_arrival <= time
    }

    pub fn add(
        &mut self,
        (overlay, gate): (&Overlay, &Gate),
        [arrival, deadline]: [Timestamp; 2],
        queued: &Queued,
    ) -> Result<()> {
        let (mut edits, mut rows) = (Edits::default(), queued.iter().peekable());
        while rows.peek().is_some() {
            if self.is_empty() || arrival < self.first_arrival {
                self.first_arrival = arrival;
            }
            let mut value = Vec::new();
            codec::put_varint(&mut value, deadline.0);
            while let Some((key, long_row, weight)) = rows.next_if(|_| value.len() < ENTRY_BYTES) {
                codec::put_varint(&mut value, weight);
                [key, long_row].into_iter().for_each(|it| codec::put_bytes(&mut value, it));
                self.size.rows += 1;
            }
            edits.put(&key_of(arrival, self.next_number), &value);
            self.size.bytes += value.len() as u64;
            self.next_number += 1;
            self.deadline = Some(self.deadline.map_or(deadline, |known| known.min(deadline)));
        }
        overlay.arrangement(log_of(gate)).write(edits);
        self.add_to_sum((overlay, gate), queued)
    }

    /// Removes about so many bytes of the rows that had arrived by `time`, and at least one entry.
    pub fn take(
        &mut self,
        (overlay, gate): (&Overlay, &Gate),
        time: Timestamp,
        bytes: usize,
    ) -> Result<Queued> {
        let (mut taken, mut edits, mut taken_bytes) = (Queued::default(), Edits::default(), 0);
        let (mut first, mut deadline, mut seen) = (None, Timestamp(i64::MAX), (0, 0));
        let mut visit = |key: &[u8], mut value: &[u8]| {
            let (arrival, size) = (arrival_in(key)?, value.len());
            let own = Timestamp(codec::take_varint(&mut value)?);
            if first.is_none() && arrival <= time && (taken_bytes == 0 || taken_bytes < bytes) {
                while !value.is_empty() {
                    let weight = codec::take_varint(&mut value)?;
                    let key = codec::take_bytes(&mut value)?;
                    taken.push(key, codec::take_bytes(&mut value)?, weight);
                }
                edits.delete(key);
                taken_bytes += size;
                return Ok(Next::Continue);
            }
            first.get_or_insert(arrival);
            seen = (seen.0 + 1, seen.1 + size);
            let is_last = arrival >= deadline
                || arrival <= time
                || seen.0 > LOOKAHEAD_ENTRIES
                || seen.1 > LOOKAHEAD_BYTES;
            deadline = deadline.min(if is_last { arrival.max(time) } else { own });
            Ok(if is_last { Next::Stop } else { Next::Continue })
        };
        let (range, mut next): (_, Result<Next>) =
            (KeyRange { start: key_of(self.first_arrival, 0), end: None }, Ok(Next::Stop));
        overlay.arrangement(log_of(gate)).scan(&[range], |_, key, value| {
            next = visit(key, value);
            next.as_ref().map_or(Next::Stop, |next| *next)
        })?;
        next?;
        overlay.arrangement(log_of(gate)).write(edits);
        self.size.rows -= taken.len() as u64;
        self.size.bytes -= taken_bytes as u64;
        (self.first_arrival, self.deadline) = (first.unwrap_or(time), first.map(|_| deadline));
        taken.negate();
        self.add_to_sum((overlay, gate), &taken)?;
        taken.negate();
        Ok(taken)
    }

    fn add_to_sum(&mut self, (overlay, gate): (&Overlay, &Gate), queued: &Queued) -> Result<()> {
        match gate.is_looked_into {
            true => self.sum.add(&mut overlay.arrangement(sum_of(gate)), queued),
            false => Ok(()),
        }
    }
}
