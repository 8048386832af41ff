//! What a connection does about conflicts: after a few in a row, it has the other writers wait, and
//! keeps the rows of keyed tables from expiring.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::RelationId;
use tidemark_node::{Node, Renewal, Turn};
use tokio::time::{Instant, timeout};

/// A single conflict is usually chance, and is not worth holding up a table's writers for.
const CONFLICTS_BEFORE_TURN: u32 = 2;
/// A hold lasts for this many tries and the slack. The first may read an epoch from before the hold.
const TRIES_PER_HOLD: u32 = 3;
const HOLD_SLACK: Duration = Duration::from_secs(1);
const HOLD_PATIENCE: Duration = Duration::from_secs(2);

/// It outlasts a transaction, because it is the client that repeats one.
#[derive(Default)]
pub struct Contention {
    conflicts: u32,
    last_conflict_at: Option<Instant>,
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

    pub async fn note_conflict(&mut self, node: &Node, tables: Vec<RelationId>) {
        if let Some(last) = self.last_conflict_at.replace(Instant::now()) {
            let length = last.elapsed() * TRIES_PER_HOLD + HOLD_SLACK;
            // Without the hold, the next try at worst conflicts too.
            _ = timeout(HOLD_PATIENCE, Box::pin(node.hold_clocks(&tables, length))).await;
        }
        self.conflicts += 1;
        self.tables.extend(tables);
    }

    /// Its client has succeeded, or has gone on to something else.
    pub fn forget(&mut self) {
        *self = Self::default();
    }
}
