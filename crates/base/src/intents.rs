//! How a region learns the fate of a change that another region's write decides.
//!
//! A correction or a move is one write, but it changes the stored rows of many regions. So each of
//! those first logs an *intent*, which does nothing. The epoch that accepts the write *enacts* its
//! intents, and epoch records list them until the region has logged that decision and an epoch has
//! pinned it. An intent that no record lists by its deadline never will be, and is abandoned.
//!
//! Deadlines are compared with `pinned_at` alone, which never goes back, so no clock can make a
//! region and an epoch disagree.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Position, Timestamp};

/// One region as one epoch has it.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    pub epoch: Epoch,
    pub end: Position,
    /// The rejected writes whose settle entry may come after `end`.
    pub rejected: Vec<Position>,
    /// The enacted intents whose decision may come after `end`. So may the intents themselves.
    pub enacted: Vec<Position>,
}

impl Cut {
    /// Everything that the log has decided, in the writes up to `end`.
    pub fn through(end: Position) -> Self {
        Self { epoch: Epoch(u64::MAX), end, ..Self::default() }
    }

    /// How far a replica must have applied its log to be read at this cut.
    pub fn reach(&self) -> Position {
        self.enacted.iter().copied().fold(self.end, Position::max)
    }
}

/// What an epoch record says of a region's intents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Decision {
    /// Ascending.
    pub enacted: Vec<(Position, Epoch)>,
    /// When the record's epoch was pinned. Other intents with an earlier deadline are abandoned.
    pub pinned_at: Timestamp,
}

/// What a region's log says of an intent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    /// An epoch that is pinned by the deadline may still enact it.
    Open {
        deadline: Timestamp,
    },
    /// That epoch was pinned no later than `decided_at`.
    Enacted {
        epoch: Epoch,
        decided_at: Timestamp,
    },
    Abandoned,
}

impl Fate {
    pub fn is_overdue(self, pinned_at: Timestamp) -> bool {
        matches!(self, Self::Open { deadline } if deadline < pinned_at)
    }

    /// The first decision stands, so a repeated or late one changes nothing.
    pub fn decide(&mut self, position: Position, Decision { enacted, pinned_at }: &Decision) {
        let listed = enacted.binary_search_by_key(&position, |(position, _)| *position);
        match (*self, listed) {
            (Self::Open { .. }, Ok(index)) => {
                *self = Self::Enacted { epoch: enacted[index].1, decided_at: *pinned_at };
            }
            (fate, _) if fate.is_overdue(*pinned_at) => *self = Self::Abandoned,
            _ => {}
        }
    }

    /// Whether the intent at `position` counts at a cut, on a replica that has reached that.
    pub fn is_in_effect(self, position: Position, cut: &Cut) -> bool {
        match self {
            Self::Open { .. } => cut.enacted.contains(&position),
            Self::Enacted { epoch, .. } => epoch <= cut.epoch,
            Self::Abandoned => false,
        }
    }
}
