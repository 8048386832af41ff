//! Which writes a result must reflect.

use std::sync::Arc;

use tokio::task::spawn_blocking;

use crate::clock::Micros;
use crate::load::{Content, Entry, Epochs, Load, Presence};
use crate::workload::{Batch, Statement};

/// One share's readings, and all shares' statements.
#[derive(Default)]
pub struct Written {
    pub batches: Vec<Batch>,
    /// Each with the time when it was due. Those of each lane are in order.
    pub statements: Vec<(Micros, Statement)>,
}

impl Written {
    pub fn of<'e>(entries: impl Iterator<Item = &'e Entry>) -> Self {
        let mut written = Self::default();
        for Entry { due, content, .. } in entries {
            match content {
                Content::Readings(batch) => written.batches.push(*batch),
                Content::Statement(it) => written.statements.push((*due, (**it).clone())),
            }
        }
        written
    }

    /// All saved writes. `None` if some share has a write that may or may not be saved.
    pub async fn saved(load: &Arc<Load>) -> anyhow::Result<Option<Self>> {
        Self::agreed(load, |_, entry| match entry.saved.get() {
            Some(_) => Presence::In,
            None if entry.is_in_doubt() => Presence::Unknown,
            None => Presence::Out,
        })
        .await
    }

    /// `None` if some write may or may not be in the epoch, which had committed by `seen_at`.
    pub async fn at(load: &Arc<Load>, epoch: u64, seen_at: Micros) -> anyhow::Result<Option<Self>> {
        Self::agreed(load, move |epochs, entry| match epoch <= epochs.through {
            true => epochs.presence(entry, epoch, seen_at),
            false => Presence::Unknown,
        })
        .await
    }

    async fn agreed(
        load: &Arc<Load>,
        presence: impl Fn(&Epochs, &Entry) -> Presence + Send + 'static,
    ) -> anyhow::Result<Option<Self>> {
        let owned = load.clone();
        let own = spawn_blocking(move || {
            let (epochs, mut is_certain) = (owned.epochs.lock(), true);
            let mut parts = Vec::new();
            let Self { mut batches, statements } = Self::of(owned.entries().filter(|entry| {
                let presence = presence(&epochs, entry);
                is_certain &= presence != Presence::Unknown;
                if let (Presence::Part(rows), Content::Readings(batch)) = (presence, &entry.content)
                {
                    parts.push(Batch { left_out: batch.rows - rows, ..*batch });
                }
                presence == Presence::In
            }));
            batches.extend(parts);
            (batches, is_certain.then_some(statements))
        });
        let (batches, statements) = own.await?;
        let all: Option<Vec<_>> = load.bench.team.swap(statements).await?.into_iter().collect();
        Ok(all.map(|all| Self { batches, statements: all.concat() }))
    }
}
