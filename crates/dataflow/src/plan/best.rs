//! The leaders of one contest. Millions can be alive at once, so a usual one needs no allocation.

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

const LENGTH_BYTES: usize = size_of::<u32>();

/// Entries in ascending order, which is the best first.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Best {
    /// Each entry follows its length.
    bytes: SmallVec<[u8; 16]>,
    count: u32,
    /// Where the last one's length is.
    last: u32,
}

impl Best {
    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let (length, after) = rest.split_first_chunk()?;
            rest = after;
            rest.split_off(..u32::from_le_bytes(*length) as usize)
        })
    }

    pub fn first(&self) -> Option<&[u8]> {
        self.iter().next()
    }

    pub fn last(&self) -> Option<&[u8]> {
        self.bytes.get(self.last as usize + LENGTH_BYTES..)
    }

    /// Adds an entry that is no better than the others.
    pub fn push(&mut self, entry: &[u8]) {
        (self.count, self.last) = (self.count + 1, self.bytes.len() as u32);
        self.bytes.extend_from_slice(&(entry.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(entry);
    }

    /// Keeps `entry` if it is among the least `limit`.
    pub fn offer(&mut self, entry: &[u8], limit: usize) {
        if self.last().is_some_and(|last| entry < last) {
            let (before, after) =
                (self.iter().filter(|it| *it <= entry), self.iter().filter(|it| *it > entry));
            *self = before.chain([entry]).chain(after).take(limit).collect();
        } else if self.len() < limit {
            self.push(entry);
        }
    }

    pub fn offer_all(&mut self, others: &Self, limit: usize) {
        others.iter().for_each(|entry| self.offer(entry, limit));
    }

    /// Without one copy for each of `others`.
    pub fn without(&self, others: &Self) -> Self {
        let mut others = others.iter().peekable();
        let stays = |entry: &&[u8]| {
            while others.next_if(|other| other < entry).is_some() {}
            others.next_if_eq(entry).is_none()
        };
        self.iter().filter(stays).collect()
    }
}

impl<'a> FromIterator<&'a [u8]> for Best {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(ascending: I) -> Self {
        let mut best = Self::default();
        ascending.into_iter().for_each(|entry| best.push(entry));
        best
    }
}

impl Serialize for Best {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|entry| entries.serialize_element(entry))?;
        entries.end()
    }
}

impl<'de> Deserialize<'de> for Best {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Best {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(entry) = entries.next_element()? {
            self.push(entry);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::codec;

    use super::*;

    #[test]
    fn the_least_entries_are_kept_with_their_copies() {
        let of = |entries: &[&str]| entries.iter().map(|it| it.as_bytes()).collect::<Best>();
        let mut best = Best::default();
        ["m", "z", "b", "", "m", "n"].iter().for_each(|entry| best.offer(entry.as_bytes(), 4));
        assert_eq!((&best, best.last()), (&of(&["", "b", "m", "m"]), Some(&b"m"[..])));
        assert_eq!(best.without(&of(&["a", "b", "m"])), of(&["", "m"]));
        assert_eq!(codec::from_slice::<Best>(&codec::to_vec(&best)), Ok(best));
    }
}
