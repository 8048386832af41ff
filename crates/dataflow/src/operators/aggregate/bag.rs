//! The best few values of one extreme in one group.
//!
//! A bag is stored as `overflowed weight | count | (value | weight)...`, or with a count of
//! [`MIRROR`] and no values.

use tidemark_base::Result;

use crate::row::codec::{PRESENT, put_bytes, put_varint, take_bytes, take_varint};

/// A bag is refilled to this many values, and cut back to it when it holds twice as many.
pub(super) const BAG_VALUES: usize = 8;
const MIRROR: i64 = -1;

/// The [bytes](super::extreme) of an extreme's value, in a form that is quick to compare.
pub(super) trait Value<'a>: Copy + Ord {
    fn of(bytes: &'a [u8]) -> Self;

    fn with_bytes<T>(self, take: impl FnOnce(&[u8]) -> T) -> T;

    /// The same value of the opposite extreme.
    fn mirrored(self) -> Self;
}

impl<'a> Value<'a> for &'a [u8] {
    fn of(bytes: &'a [u8]) -> Self {
        bytes
    }

    fn with_bytes<T>(self, take: impl FnOnce(&[u8]) -> T) -> T {
        take(self)
    }

    fn mirrored(self) -> Self {
        unreachable!("only words have twins")
    }
}

/// The bytes after the marker, at the top of `bits`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Word {
    bits: u64,
    width: u8,
}

impl Value<'_> for Word {
    #[inline]
    fn of(bytes: &[u8]) -> Self {
        Self { bits: !super::extreme::word_of(bytes), width: bytes.len().clamp(1, 9) as u8 - 1 }
    }

    #[inline]
    fn with_bytes<T>(self, take: impl FnOnce(&[u8]) -> T) -> T {
        let mut bytes = [PRESENT; 9];
        bytes[1..].copy_from_slice(&self.bits.to_be_bytes());
        take(&bytes[..=usize::from(self.width)])
    }

    #[inline]
    fn mirrored(self) -> Self {
        Self { bits: self.bits ^ !u64::MAX.unbounded_shr(8 * u32::from(self.width)), ..self }
    }
}

#[derive(Clone)]
pub(super) struct Bag<V> {
    /// Ascending, with their weights.
    pub values: Vec<(V, i64)>,
    pub overflowed_weight: i64,
    /// Its twin has all of the group's values, so it keeps none.
    pub is_mirror: bool,
}

impl<'a, V: Value<'a>> Bag<V> {
    pub fn new() -> Self {
        Self { values: Vec::new(), overflowed_weight: 0, is_mirror: false }
    }

    /// Replaces its contents with those at the front of `bytes`, if there are any.
    #[inline]
    pub fn decode(&mut self, bytes: &mut &'a [u8], has_twin: bool) -> Result<()> {
        self.values.clear();
        (self.overflowed_weight, self.is_mirror) = (0, has_twin);
        if !bytes.is_empty() {
            self.overflowed_weight = take_varint(bytes)?;
            let count = take_varint(bytes)?;
            self.is_mirror &= count == MIRROR;
            for _ in 0..count {
                self.values.push((V::of(take_bytes(bytes)?), take_varint(bytes)?));
            }
        }
        Ok(())
    }

    #[inline]
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        put_varint(bytes, self.overflowed_weight);
        put_varint(bytes, if self.is_mirror { MIRROR } else { self.values.len() as i64 });
        for &(value, weight) in &self.values {
            value.with_bytes(|value| put_bytes(bytes, value));
            put_varint(bytes, weight);
        }
    }

    pub fn is_drained(&self) -> bool {
        self.values.is_empty() && self.overflowed_weight != 0
    }

    pub fn is_overfull(&self) -> bool {
        self.values.len() > 2 * BAG_VALUES
    }

    /// Adds weights to values. Those that belong after the bag go to `overflow`.
    #[inline]
    pub fn add(
        &mut self,
        changes: impl Iterator<Item = (V, i64)>,
        mut overflow: impl FnMut(V, i64),
    ) {
        let worst = self.values.last().filter(|_| self.overflowed_weight != 0).map(|last| last.0);
        for (value, weight) in changes {
            if worst.is_some_and(|worst| value > worst) {
                self.overflowed_weight += weight;
                overflow(value, weight);
                continue;
            }
            let first = self.values.len().min(2 * BAG_VALUES);
            match self.values[..first].iter_mut().find(|entry| entry.0 == value) {
                Some(entry) => entry.1 += weight,
                None => self.values.push((value, weight)),
            }
        }
        if self.is_overfull() {
            self.values.sort_unstable_by_key(|entry| entry.0);
            self.values.dedup_by(|later, first| {
                first.1 += if later.0 == first.0 { later.1 } else { 0 };
                later.0 == first.0
            });
        }
        self.values.retain(|entry| entry.1 != 0);
        self.values.sort_unstable_by_key(|entry| entry.0);
    }

    /// Cuts it back, if it holds too many values.
    #[inline]
    pub fn trim(&mut self, mut overflow: impl FnMut(V, i64)) {
        if self.is_overfull() {
            for (value, weight) in self.values.drain(BAG_VALUES..) {
                self.overflowed_weight += weight;
                overflow(value, weight);
            }
        }
    }
}
