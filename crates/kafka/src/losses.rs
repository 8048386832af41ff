//! A reader whose writes keep losing to other writers takes a turn, as a connection does.

use std::collections::BTreeMap;

use tidemark_base::{RelationId, Result};
use tidemark_catalog::Offsets;
use tidemark_node::{CONFLICTS_BEFORE_TURN, LONGEST_TURN, Node, Renewal, Turn};
use tidemark_storage::OffsetStep;

/// The records of a reader's last rejected write.
#[derive(Clone, Default)]
pub struct Losses {
    /// Where they end, by partition.
    ends: BTreeMap<u32, u64>,
    /// How many writes have lost, with no record saved but those of the one before.
    count: u32,
}

/// The table's other writers wait until it is dropped.
pub struct HeldTurn {
    _renewal: Renewal,
    _turn: Turn,
}

impl Losses {
    pub fn note(&mut self, steps: &[OffsetStep]) {
        let is_again = |it: &OffsetStep| {
            self.ends.get(&it.partition).is_some_and(|end| it.from.unwrap_or_default().next <= *end)
        };
        self.count = if steps.iter().any(is_again) { self.count + 1 } else { 1 };
        self.ends = steps.iter().map(|it| (it.partition, it.to.next)).collect();
    }

    /// Waits for a turn, if one is due to the write that follows `saved`. Rows are read only then.
    pub async fn take_turn(
        &self,
        (node, table): (&Node, RelationId),
        saved: &Offsets,
    ) -> Result<Option<HeldTurn>> {
        let is_saved = |(it, end): (&u32, &u64)| saved.get(it).is_some_and(|at| at.next >= *end);
        if self.count < CONFLICTS_BEFORE_TURN || self.ends.iter().all(is_saved) {
            return Ok(None);
        }
        let turn = node.turn(table, true);
        turn.wait().await;
        let held = HeldTurn { _renewal: turn.keep(LONGEST_TURN), _turn: turn };
        // Others may just have passed the queue.
        node.flush().await?;
        Ok(Some(held))
    }
}
