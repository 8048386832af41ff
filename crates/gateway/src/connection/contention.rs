//! What a connection does about conflicts: after a few in a row, it has the other writers wait.

use tidemark_base::RelationId;
use tidemark_node::{Node, Renewal, Turn};

/// A single conflict is usually chance, and is not worth holding up a table's writers for.
const CONFLICTS_BEFORE_TURN: u32 = 2;

/// It outlasts a transaction, because it is the client that repeats one.
#[derive(Default)]
pub struct Contention {
    conflicts: u32,
    /// A connection holds one turn at most and then waits for no other, so there is no deadlock.
    turn: Option<Turn>,
}

impl Contention {
    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    /// Waits until a table may be written. The result keeps this connection's turn, if it has one.
    pub async fn await_turn(&mut self, node: &Node, table: RelationId) -> Option<Renewal> {
        if self.turn.is_none() && self.conflicts >= CONFLICTS_BEFORE_TURN {
            self.turn = Some(node.turn(table, true));
        }
        match &self.turn {
            Some(turn) => turn.wait().await,
            None => node.turn(table, false).wait().await,
        }
        self.keep_turn()
    }

    pub fn keep_turn(&self) -> Option<Renewal> {
        self.turn.as_ref().map(Turn::keep)
    }

    /// Notes how a transaction ended.
    pub fn conclude(&mut self, was_conflict: bool) {
        match was_conflict {
            true => self.conflicts += 1,
            false => *self = Self::default(),
        }
    }
}
