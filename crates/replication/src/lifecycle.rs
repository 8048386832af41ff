//! The slow steps in a replica's life: opening, emptying, installing a checkpoint, removal.
//!
//! The replica is closed meanwhile, and messages for it are lost. Each step orders its writes so
//! that a crash at any point leaves something that [`Change::Open`] understands.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::machine::{Checkpoint, StateMachine};
use tidemark_base::{Code, Error, GroupId, NodeId, Position, Result, env};
use tokio::sync::Semaphore;
use tokio::sync::oneshot;

use crate::Machines;
use crate::log::Write;
use crate::membership::{Membership, ReplicaId};
use crate::replica::Life;
use crate::store::{Base, Record};
use crate::wire::{Mark, new_entry};
use crate::writer::Writer;

/// How far a forced membership jumps ahead, past any term or generation that only the lost
/// replicas knew of.
const FORCED_LEAP: u32 = 1 << 16;
/// Empty entries in one write of padding.
const PADDING_ENTRIES: u64 = 65_536;

pub(crate) type Done = oneshot::Sender<Result<()>>;

pub(crate) enum Change {
    /// Opens what is stored. `positions` are those of the entries that the log really has.
    Open {
        record: Record,
        positions: Range<u64>,
    },
    Found {
        nodes: Vec<NodeId>,
        id: ReplicaId,
    },
    /// Drops whatever there is, and starts from a record without entries.
    Empty(Record),
    Install {
        closed: Closed,
        base: Base,
        checkpoint: Checkpoint,
    },
    /// Makes this replica the only member, with a log that reaches at least to `floor`.
    Force {
        closed: Closed,
        floor: Position,
    },
    Remove(ReplicaId),
}

/// A replica that is closed for a moment.
pub(crate) struct Closed {
    pub record: Record,
    pub machine: Arc<dyn StateMachine>,
    /// How far the machine has come.
    pub applied: u64,
    /// `None` starts a new life, on probation.
    pub life: Option<Life>,
}

pub(crate) enum Outcome {
    Opened(Box<Closed>),
    /// A checkpoint could not be installed, and the replica is empty.
    Rejected(Box<Closed>, Error),
    Removed(ReplicaId),
    /// The only copy of a group is damaged. It is left as it is.
    Broken(String),
}

/// Opening a replica takes a thread, and a node that starts opens all that it has.
const OPENED_AT_ONCE: usize = 4;

#[derive(Clone)]
pub(crate) struct Lifecycle {
    pub writer: Writer,
    pub machines: Arc<dyn Machines>,
    openings: Arc<Semaphore>,
}

impl Lifecycle {
    pub fn new(writer: Writer, machines: Arc<dyn Machines>) -> Self {
        Self { writer, machines, openings: Arc::new(Semaphore::new(OPENED_AT_ONCE)) }
    }

    pub async fn run(self, group: GroupId, change: Change) -> Result<Outcome> {
        match change {
            Change::Open { record, .. } if record.is_removed => {
                self.destroy(group).await;
                Ok(Outcome::Removed(record.id))
            }
            Change::Open { record, positions } => self.open(group, record, positions).await,
            Change::Found { nodes, id } => {
                let mut record = Record { term: 1, ..Record::blank(id, Vec::new()) };
                let entries = vec![record.decree(Membership::founding(&nodes))];
                self.writer.save(Write { entries, wipes: true, ..record.to_write(group) }).await;
                Ok(opened(record, self.open_machine(group).await?))
            }
            Change::Empty(record) => self.empty(group, record).await,
            Change::Install { closed, base, checkpoint } => {
                self.install(group, closed, base, checkpoint).await
            }
            Change::Force { closed, floor } => Ok(self.force(group, closed, floor).await),
            Change::Remove(id) => {
                self.wipe(group, &Record::removed(id)).await;
                self.destroy(group).await;
                Ok(Outcome::Removed(id))
            }
        }
    }

    async fn open(&self, group: GroupId, record: Record, positions: Range<u64>) -> Result<Outcome> {
        let damage = match self.open_machine(group).await {
            Err(error) if error.code == Code::CORRUPTED => error.message,
            Err(error) => return Err(error),
            Ok(machine) => {
                let (at, expected) = (machine.durable_position().0, record.shape.positions());
                if let Some(base) = record.installing.clone().filter(|it| it.mark.position == at) {
                    let record = record.rebased(base);
                    self.wipe(group, &record).await;
                    return Ok(opened(record, machine));
                }
                let is_logged = positions.start <= expected.start && expected.end <= positions.end;
                if !is_logged && !expected.is_empty() {
                    format!("the log has entries {positions:?} instead of {expected:?}")
                } else if !(record.shape.start.position..=record.shape.last).contains(&at) {
                    format!("the checkpoint at {at} does not meet the log's entries {expected:?}")
                } else {
                    // What is left over need not meet the next entry.
                    if expected.is_empty() && !positions.is_empty() {
                        self.wipe(group, &record).await;
                    }
                    return Ok(opened(record, machine));
                }
            }
        };
        if record.membership.is_alone(record.id) {
            tracing::error!(%group, damage, "the only replica is damaged");
            return Ok(Outcome::Broken(format!("its only replica is damaged: {damage}")));
        }
        tracing::warn!(%group, damage, "a replica has lost data, and is fetched again");
        self.empty(group, record.emptied()).await
    }

    async fn empty(&self, group: GroupId, record: Record) -> Result<Outcome> {
        self.wipe(group, &record).await;
        self.destroy(group).await;
        Ok(opened(record, self.open_machine(group).await?))
    }

    async fn install(
        &self,
        group: GroupId,
        closed: Closed,
        base: Base,
        checkpoint: Checkpoint,
    ) -> Result<Outcome> {
        // Without this, a crash between the next two steps would look like lost data.
        let intent = Record { installing: Some(base.clone()), ..closed.record.clone() };
        self.writer.save(intent.to_write(group)).await;
        let machine = closed.machine.clone();
        if let Err(error) = env::blocking(move || machine.restore(checkpoint)).await {
            tracing::warn!(%group, %error, "a checkpoint could not be installed");
            drop(closed.machine);
            return Ok(match self.empty(group, closed.record.emptied()).await? {
                Outcome::Opened(empty) => Outcome::Rejected(empty, error),
                other => other,
            });
        }
        let (applied, record) = (base.mark.position, closed.record.rebased(base));
        self.wipe(group, &record).await;
        Ok(Outcome::Opened(Box::new(Closed { record, applied, ..closed })))
    }

    async fn force(&self, group: GroupId, mut closed: Closed, floor: Position) -> Outcome {
        let record = &mut closed.record;
        (record.term, record.vote) = (record.term + u64::from(FORCED_LEAP), 0);
        while record.shape.last < floor.0 {
            let positions =
                record.shape.last + 1..=floor.0.min(record.shape.last + PADDING_ENTRIES);
            let pad =
                |position| new_entry(Mark { position, term: record.term }, false, Bytes::new());
            let entries: Vec<_> = positions.map(pad).collect();
            entries.iter().for_each(|entry| record.shape.push(entry));
            self.writer.save(Write { entries, ..record.to_write(group) }).await;
        }
        let entries = vec![record.decree(Membership {
            position: record.shape.last + 1,
            generation: record.membership.generation.max(record.id.generation) + FORCED_LEAP,
            voters: vec![record.id],
            ..Membership::default()
        })];
        self.writer.save(Write { entries, ..record.to_write(group) }).await;
        Outcome::Opened(Box::new(closed))
    }

    async fn wipe(&self, group: GroupId, record: &Record) {
        self.writer.save(Write { wipes: true, ..record.to_write(group) }).await;
    }

    async fn open_machine(&self, group: GroupId) -> Result<Arc<dyn StateMachine>> {
        let (machines, _turn) = (self.machines.clone(), self.openings.acquire().await);
        env::blocking(move || machines.open(group)).await
    }

    async fn destroy(&self, group: GroupId) {
        let machines = self.machines.clone();
        env::blocking(move || machines.destroy(group)).await;
    }
}

fn opened(record: Record, machine: Arc<dyn StateMachine>) -> Outcome {
    let applied = machine.durable_position().0;
    Outcome::Opened(Box::new(Closed { record, applied, machine, life: None }))
}
