//! Several layers read as one: each key once, from the newest layer that has it.

use std::cmp::Ordering;
use std::sync::Arc;

use tidemark_base::Result;

use crate::layer::Layer;
use crate::order::{compare, same};
use crate::run::Cursor;

pub struct Heads {
    /// Newest first.
    cursors: Vec<Cursor<Arc<Layer>>>,
    /// The cursors that are at the least key, newest first.
    least: Vec<usize>,
    /// The cursor with the least key among the others. While the same cursors stay ahead of it,
    /// as they do for long stretches, the others cost nothing.
    runner_up: Option<usize>,
}

impl Heads {
    /// Starts at the first key of `layers`, which are oldest first.
    pub fn new(layers: &[Arc<Layer>]) -> Result<Self> {
        let cursors = layers.iter().rev().cloned().map(Cursor::new).collect::<Result<_>>()?;
        let mut heads = Self { cursors, least: Vec::new(), runner_up: None };
        heads.rank();
        Ok(heads)
    }

    #[inline]
    pub fn key(&self) -> Option<&[u8]> {
        self.cursors[*self.least.first()?].key()
    }

    /// The cursor that holds the current key's newest entry.
    pub fn winner(&mut self) -> &mut Cursor<Arc<Layer>> {
        &mut self.cursors[self.least[0]]
    }

    pub fn rewind(&mut self) -> Result<()> {
        self.cursors.iter_mut().try_for_each(Cursor::rewind).map(|()| self.rank())
    }

    /// Moves forwards, if need be, to the first key at or after `key`.
    #[inline]
    pub fn catch_up(&mut self, key: &[u8]) -> Result<()> {
        if self.key().is_some_and(|least| compare(least, key).is_lt()) {
            self.cursors.iter_mut().try_for_each(|cursor| cursor.catch_up(key).map(drop))?;
            self.rank();
        }
        Ok(())
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        for &cursor in &self.least {
            self.cursors[cursor].advance()?;
        }
        let key_of = |cursor: &usize| self.cursors[*cursor].key();
        let is_rank_unchanged = self.key().is_some_and(|key| {
            let next = self.runner_up.as_ref().and_then(key_of);
            self.least[1..].iter().all(|other| key_of(other).is_some_and(|at| same(at, key)))
                && next.is_none_or(|next| compare(key, next).is_lt())
        });
        if !is_rank_unchanged {
            self.rank();
        }
        Ok(())
    }

    /// The cursor whose whole block starts here, if no other layer has a key inside it.
    pub fn lone_block(&self) -> Option<&Cursor<Arc<Layer>>> {
        let &[cursor] = &self.least[..] else { return None };
        let cursor = &self.cursors[cursor];
        let (_, [_, last]) = cursor.whole_block()?;
        let next = self.runner_up.and_then(|other| self.cursors[other].key());
        next.is_none_or(|next| last < next).then_some(cursor)
    }

    /// Moves past the block that `lone_block` gave.
    pub fn skip_block(&mut self) -> Result<()> {
        self.winner().skip_block().map(|()| self.rank())
    }

    fn rank(&mut self) {
        self.least.clear();
        let (mut least, mut runner_up) = (None::<(&[u8], usize)>, None::<(&[u8], usize)>);
        for (index, cursor) in self.cursors.iter().enumerate() {
            let Some(key) = cursor.key() else { continue };
            match least.map_or(Ordering::Less, |(least, _)| compare(key, least)) {
                Ordering::Less => {
                    runner_up = least.replace((key, index));
                    self.least.clear();
                    self.least.push(index);
                }
                Ordering::Equal => self.least.push(index),
                Ordering::Greater
                    if runner_up.is_none_or(|(next, _)| compare(key, next).is_lt()) =>
                {
                    runner_up = Some((key, index))
                }
                Ordering::Greater => {}
            }
        }
        self.runner_up = runner_up.map(|(_, index)| index);
    }
}
