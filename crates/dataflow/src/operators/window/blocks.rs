//! The list of a large window partition's blocks.
//!
//! A block is the rows from one *bound* up to the next. A bound is the start of an entry key, without
//! its partition. An entry is `partition | 0 | end -> start | setting`, or `partition | 1` for the
//! last block. So one seek finds a row's block, and a block's start names the block before it.

use tidemark_base::Result;
use tidemark_state::{KeyRange, Next};

use super::piecewise::{Setting, States};
use crate::{Arrangement, Edits, codec};

#[derive(Clone, Debug, Default)]
pub(super) struct Block {
    /// Empty for the first.
    pub start: Vec<u8>,
    /// Absent for the last.
    pub end: Option<Vec<u8>>,
    /// The one in which its rows' results were passed on.
    pub setting: Setting,
}

/// The key of the block that ends at a bound.
pub(super) fn key_of(partition: &[u8], end: Option<&[u8]>) -> Vec<u8> {
    [partition, &[end.is_none().into()], end.unwrap_or_default()].concat()
}

pub(super) fn put_states(bytes: &mut Vec<u8>, states: &States) {
    codec::put_varint(bytes, states.len() as i64);
    states.iter().for_each(|state| codec::put_bytes(bytes, state));
}

pub(super) fn take_states(bytes: &mut &[u8]) -> Result<States> {
    (0..codec::take_varint(bytes)?).map(|_| Ok(codec::take_bytes(bytes)?.to_vec())).collect()
}

/// The entry keys of the rows from the start of one block to the end of another.
pub(super) fn rows_of(partition: &[u8], first: &Block, last: &Block) -> KeyRange {
    let end = last.end.as_ref().map(|end| [partition, end].concat());
    let end = end.or_else(|| KeyRange::prefix(partition).end);
    KeyRange { start: [partition, &first.start].concat(), end }
}

impl Block {
    pub fn key(&self, partition: &[u8]) -> Vec<u8> {
        key_of(partition, self.end.as_deref())
    }

    /// Those of its setting, which may have a long text.
    pub fn size_bytes(&self) -> usize {
        self.setting.carried.iter().chain(&self.setting.totals).map(Vec::len).sum()
    }

    pub fn save(&self, partition: &[u8], edits: &mut Edits) {
        edits.put_with(&self.key(partition), |value| {
            codec::put_bytes(value, &self.start);
            put_states(value, &self.setting.carried);
            put_states(value, &self.setting.totals);
        });
    }

    pub fn decode(partition: &[u8], key: &[u8], mut value: &[u8]) -> Result<Self> {
        let end = key[partition.len()..].strip_prefix(&[0]).map(<[u8]>::to_vec);
        let start = codec::take_bytes(&mut value)?.to_vec();
        let (carried, totals) = (take_states(&mut value)?, take_states(&mut value)?);
        Ok(Self { start, end, setting: Setting { carried, totals } })
    }

    /// The blocks from a key on, up to the first for which `goes_on` is false.
    pub fn scan(
        list: &Arrangement,
        (partition, start): (&[u8], &[u8]),
        mut goes_on: impl FnMut(&Self) -> bool,
    ) -> Result<Vec<Self>> {
        let mut blocks = Vec::new();
        let range = KeyRange { start: start.to_vec(), ..KeyRange::prefix(partition) };
        list.scan(&[range], |_, key, value| {
            let block = Self::decode(partition, key, value);
            let next =
                if block.as_ref().is_ok_and(&mut goes_on) { Next::Continue } else { Next::Stop };
            blocks.push(block);
            next
        })?;
        blocks.into_iter().collect()
    }

    /// Up to `count` of the blocks just before this one, in order.
    pub fn earlier(&self, list: &Arrangement, partition: &[u8], count: usize) -> Result<Vec<Self>> {
        let mut blocks: Vec<Self> = Vec::new();
        while blocks.len() < count && !blocks.last().unwrap_or(self).start.is_empty() {
            let key = key_of(partition, Some(&blocks.last().unwrap_or(self).start));
            let mut found = None;
            list.get_many(&[&key], |_, value| found = Some(Self::decode(partition, &key, value)))?;
            blocks.push(found.ok_or_else(codec::malformed)??);
        }
        blocks.reverse();
        Ok(blocks)
    }
}
