//! Several layers read as one: each key once, from the newest layer that has it.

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
    /// The others that are not at their end, descending by key and then oldest first. While the same
    /// cursors stay ahead of the last, as they do for long stretches, these cost nothing.
    waiting: Vec<usize>,
}

impl Heads {
    /// Starts at the first key of `layers`, which are oldest first.
    pub fn new(layers: &[Arc<Layer>]) -> Result<Self> {
        let cursors = layers.iter().rev().cloned().map(Cursor::new).collect::<Result<_>>()?;
        let mut heads = Self {
            cursors,
            least: (0..layers.len()).collect(),
            waiting: Vec::with_capacity(layers.len()),
        };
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
        self.waiting.clear();
        self.least.clear();
        self.least.extend(0..self.cursors.len());
        self.cursors.iter_mut().try_for_each(Cursor::rewind).map(|()| self.rank())
    }

    /// Moves forwards, if need be, to the first key at or after `key`.
    #[inline]
    pub fn catch_up(&mut self, key: &[u8]) -> Result<()> {
        if self.key().is_some_and(|least| compare(least, key).is_lt()) {
            let Self { cursors, least, waiting } = self;
            least.extend(std::iter::from_fn(|| waiting.pop_if(|it| cursors[*it].is_before(key))));
            least.iter().try_for_each(|&cursor| cursors[cursor].catch_up(key).map(drop))?;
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
            let next = self.waiting.last().and_then(key_of);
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
        let next = self.waiting.last().and_then(|&other| self.cursors[other].key());
        next.is_none_or(|next| last < next).then_some(cursor)
    }

    /// Moves past the block that `lone_block` gave.
    pub fn skip_block(&mut self) -> Result<()> {
        self.winner().skip_block().map(|()| self.rank())
    }

    /// Gives the cursors in `least` their new places, and finds those that are now the least.
    fn rank(&mut self) {
        let Self { cursors, least, waiting } = self;
        for index in least.drain(..) {
            let Some(key) = cursors[index].key() else { continue };
            let is_earlier = |other: usize| {
                cursors[other]
                    .key()
                    .is_some_and(|at| compare(at, key).then(other.cmp(&index)).is_lt())
            };
            // The largest layer moves most often, and seldom goes far back.
            let mut place = waiting.len();
            waiting.push(index);
            while place > 0 && is_earlier(waiting[place - 1]) {
                waiting[place] = waiting[place - 1];
                place -= 1;
            }
            waiting[place] = index;
        }
        let Some(key) = waiting.last().and_then(|&first| cursors[first].key()) else { return };
        least.extend(waiting.pop());
        while let Some(tied) =
            waiting.pop_if(|it| cursors[*it].key().is_some_and(|at| same(at, key)))
        {
            least.push(tied);
        }
    }
}
