//! What a connection does about conflicts: after a few in a row, it has the other writers wait, and
//! keeps the rows of keyed tables from expiring.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{RelationId, Result};
use tidemark_catalog::access::RoleId;
use tidemark_node::{Node, Renewal, Turn};
use tokio::time::{Instant, timeout};

use super::Connection;
use super::draft::is_provisional;

/// A single conflict is usually chance, and is not worth holding up a table's writers for.
const CONFLICTS_BEFORE_TURN: u32 = 2;
/// A hold lasts for this many tries and the slack. The first may read an epoch from before the hold.
const TRIES_PER_HOLD: u32 = 3;
const HOLD_SLACK: Duration = Duration::from_secs(1);
const HOLD_PATIENCE: Duration = Duration::from_secs(5);
/// A clock that a failed spool has stopped runs again within so many epochs.
const EPOCHS_TO_RESTART: usize = 4;
/// A transaction stops renewing its turns while its client has been silent for this long.
const MAX_REST: Duration = Duration::from_secs(1);
/// For so long a lost transaction is expected back on another connection.
const RETRY_WITHIN: Duration = Duration::from_secs(10);

/// It outlasts a transaction, because it is the client that repeats one.
#[derive(Clone, Default)]
pub struct Contention {
    conflicts: u32,
    last_conflict_at: Option<Instant>,
    /// Those of the transactions that it has lost. Which of them it lost at is not known.
    tables: BTreeSet<RelationId>,
    /// One for each of those. All connections take them in the order of the tables' ids, and then
    /// wait for no other, so there is no deadlock.
    turns: Vec<Arc<Turn>>,
}

/// The part of that which ends with a transaction.
#[derive(Default)]
pub struct Attempt {
    renewals: Vec<Renewal>,
    /// When it first read rows to change them, if only its client can run it again.
    exposed_since: Option<Instant>,
}

/// What a commit could lose at.
pub struct Stake {
    tables: Vec<RelationId>,
    exposed_for: Option<Duration>,
    is_spooled: bool,
}

/// The conflicts that a node's clients have been told of. A pool gives their next try any connection.
#[derive(Default)]
pub struct Losses(Mutex<BTreeMap<(RoleId, RelationId), Loss>>);

struct Loss {
    contention: Contention,
    exposed_for: Duration,
    at: Instant,
}

impl Losses {
    fn note(&self, role: RoleId, stake: &Stake, loser: Option<&Contention>) {
        let Some(exposed_for) = stake.exposed_for else { return };
        let mut all = self.0.lock();
        all.retain(|_, it| it.at.elapsed() < RETRY_WITHIN + 2 * it.exposed_for);
        for key in stake.tables.iter().map(|table| (role, *table)) {
            // A far quicker transaction is one of the loser's rivals, and not its next try.
            if all.get(&key).is_some_and(|it| 2 * exposed_for < it.exposed_for) {
                continue;
            }
            let conflicts = all.remove(&key).map_or(0, |it| it.contention.conflicts) + 1;
            if let Some(loser) = loser {
                let contention = Contention { conflicts, ..loser.clone() };
                all.insert(key, Loss { contention, exposed_for, at: Instant::now() });
            }
        }
    }

    /// That of a transaction which is due its turns, and may be the one that now changes this table.
    fn due(&self, role: RoleId, table: RelationId) -> Option<Contention> {
        let all = self.0.lock();
        let loss = all.get(&(role, table)).filter(|it| it.at.elapsed() < RETRY_WITHIN)?;
        (loss.contention.conflicts >= CONFLICTS_BEFORE_TURN).then(|| loss.contention.clone())
    }
}

/// A hold begins only while the clock runs, and a spool that has just failed has stopped it.
async fn hold_clocks(node: &Node, stake: &Stake, length: Duration) -> Result<()> {
    for _ in 0..if stake.is_spooled { EPOCHS_TO_RESTART } else { 0 } {
        let catalog = node.flush().await?.catalog.clone();
        let mut tables = stake.tables.iter().filter_map(|id| catalog.get(*id).ok());
        if tables.all(|it| it.clock.stopped_at().is_none()) {
            break;
        }
    }
    node.hold_clocks(&stake.tables, length).await
}

impl Connection {
    pub(super) fn has_turn(&self) -> bool {
        !self.contention.turns.is_empty()
    }

    /// Waits for its turns, if it has lost often enough to have any. The transaction keeps them.
    pub(super) async fn take_turns(&mut self) {
        self.transaction.attempt.renewals.clear();
        let (Contention { conflicts, tables, turns, .. }, node) =
            (&mut self.contention, &self.shared.node);
        if *conflicts >= CONFLICTS_BEFORE_TURN && turns.len() < tables.len() {
            *turns = tables.iter().map(|table| node.turn(*table, true).into()).collect();
        }
        let mut renewals = Vec::new();
        for turn in turns {
            turn.wait().await;
            let session = tidemark_query::Session::clone(&self.admitted.session);
            renewals.push(turn.keep(move || session.rest().is_none_or(|it| it.lasted < MAX_REST)));
        }
        self.transaction.attempt.renewals = renewals;
    }

    /// Waits until a table may be written.
    async fn await_turn(&mut self, table: RelationId) {
        self.take_turns().await;
        if !self.has_turn() {
            self.shared.node.turn(table, false).wait().await;
        }
    }

    /// Comes before a statement reads the rows that it changes.
    pub(super) async fn await_turn_to_read(&mut self, table: RelationId, is_alone: bool) {
        // Once an epoch is held, a turn comes too late.
        let may_have_moved = !is_alone && self.transaction.held.is_none();
        if may_have_moved
            && !self.has_turn()
            && let Some(contention) = self.shared.losses.due(self.user.role, table)
        {
            self.contention = contention;
        }
        self.await_turn(table).await;
        if may_have_moved {
            self.transaction.attempt.exposed_since.get_or_insert_with(Instant::now);
        }
    }

    /// Comes before a commit locks anything, as whoever has a turn would wait for that lock.
    pub(super) async fn await_turns_to_commit(&mut self) -> Option<Stake> {
        let unsaved = self.transaction.unsaved.as_ref()?;
        let corrects = |table| !unsaved.deletions.rows_of(table).is_empty();
        let tables = unsaved.tables.iter().filter(|(id, is_keyed)| **is_keyed || corrects(**id));
        let tables = Vec::from_iter(tables.map(|it| *it.0).filter(|id| !is_provisional(*id)));
        let exposed_for = self.transaction.attempt.exposed_since.map(|it| it.elapsed());
        for table in &tables {
            Box::pin(self.await_turn(*table)).await;
        }
        Some(Stake { tables, exposed_for, is_spooled: self.spool().is_some() })
    }

    pub(super) async fn note_verdict(&mut self, stake: Stake, has_lost: bool) {
        if !has_lost {
            self.shared.losses.note(self.user.role, &stake, None);
            return self.forget_conflicts();
        }
        let (own, node) = (&mut self.contention, &self.shared.node);
        own.conflicts += 1;
        own.tables.extend(&stake.tables);
        let last = own.last_conflict_at.replace(Instant::now());
        self.shared.losses.note(self.user.role, &stake, Some(own));
        if let Some(last) = last {
            let length = last.elapsed() * TRIES_PER_HOLD + HOLD_SLACK;
            // Without the hold, the next try at worst conflicts too.
            _ = timeout(HOLD_PATIENCE, Box::pin(hold_clocks(node, &stake, length))).await;
        }
    }

    /// Its client has succeeded, or has gone on to something else.
    pub(super) fn forget_conflicts(&mut self) {
        (self.transaction.attempt, self.contention) = Default::default();
    }
}
