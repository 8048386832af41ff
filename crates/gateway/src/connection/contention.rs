//! What a connection does about conflicts: after a few in a row, it has the other writers wait.

use std::collections::BTreeSet;

use tidemark_base::RelationId;
use tidemark_node::{Node, Renewal, Turn};

/// A single conflict is usually chance, and is not worth holding up a table's writers for.
const CONFLICTS_BEFORE_TURN: u32 = 2;

/// It outlasts a transaction, because it is the client that repeats one.
#[derive(Default)]
pub struct Contention {
    conflicts: u32,
    /// Those of the transactions that it has lost. Which of them it lost at is not known.
    tables: BTreeSet<RelationId>,
    /// One for each of those. All connections take them in the order of the tables' ids, and then
    /// wait for no other, so there is no deadlock.
    turns: Vec<Turn>,
}

impl Contention {
    pub fn has_turn(&self) -> bool {
        !self.turns.is_empty()
    }

    /// Waits for its turns, if it has lost often enough to have any. The result keeps them.
    pub async fn take_turns(&mut self, node: &Node) -> Vec<Renewal> {
        if self.conflicts >= CONFLICTS_BEFORE_TURN && self.turns.len() < self.tables.len() {
            self.turns = self.tables.iter().map(|table| node.turn(*table, true)).collect();
        }
        let mut kept = Vec::new();
        for turn in &self.turns {
            turn.wait().await;
            kept.push(turn.keep());
        }
        kept
    }

    /// Waits until a table may be written. The result keeps this connection's turns, if it has any.
    pub async fn await_turn(&mut self, node: &Node, table: RelationId) -> Vec<Renewal> {
        let kept = self.take_turns(node).await;
        if kept.is_empty() {
            node.turn(table, false).wait().await;
        }
        kept
    }

    pub fn keep_turns(&self) -> Vec<Renewal> {
        self.turns.iter().map(Turn::keep).collect()
    }

    pub fn note_conflict(&mut self, tables: Vec<RelationId>) {
        self.conflicts += 1;
        self.tables.extend(tables);
    }

    /// Its client has succeeded, or has gone on to something else.
    pub fn forget(&mut self) {
        *self = Self::default();
    }
}
