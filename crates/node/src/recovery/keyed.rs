//! What a recovery reads and changes in the partitions, which hold the keyed tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{
    Attempt, Code, Epoch, GroupId, PartitionId, RelationId, Result, env, stable_hash,
};
use tidemark_cluster::requests;
use tidemark_dataflow::{rows_of_table, split_keyed_row};
use tidemark_meta::Staged;
use tidemark_state::{Changes, MemoryState, Overrides, StateRead, Store, difference};

use super::sifting::Sighting;
use crate::Node;

/// Asks what some keys were at an epoch, which is that of the `last` version or lies after the
/// `first`. Fails with `72000` if the replica no longer has those.
#[derive(Serialize, Deserialize)]
pub(super) struct Look {
    pub partition: PartitionId,
    pub table: RelationId,
    /// Ascending.
    pub keys: Vec<Vec<u8>>,
    pub epoch: Epoch,
    pub first: Attempt,
    pub last: Attempt,
}

/// Stages some keyed tables as they were in an earlier version, with some later rows, as an attempt
/// like any other.
#[derive(Serialize, Deserialize)]
pub(super) struct TakeBack {
    pub partition: PartitionId,
    pub base: Attempt,
    pub earlier: Attempt,
    pub attempt: Attempt,
    /// Any other table keeps the rows of the base.
    pub returning: BTreeSet<RelationId>,
    pub emptied: BTreeSet<RelationId>,
    pub rows: BTreeMap<RelationId, Overrides>,
}

requests! {
    TakeBack => Staged, 534, Control;
    Look => Vec<Sighting>, 536, Bulk;
}

impl Look {
    fn answer(&self, store: &Store) -> Result<Vec<Sighting>> {
        store.at(self.first)?;
        let mut seen = vec![Sighting::Absent; self.keys.len()];
        let mut open = Vec::from_iter(0..seen.len());
        for version in store.versions_in(self.first..=self.last).into_iter().rev() {
            let (keys, mut rows) = (open.iter().map(|it| &self.keys[*it][..]), Vec::new());
            let mut found = |index: usize, value: &[u8]| {
                let row = split_keyed_row(value);
                rows.push(row.map(|(rest, epoch)| (open[index], epoch, stable_hash(rest))));
            };
            let keys = Vec::from_iter(keys);
            store.at(version)?.get_many(rows_of_table(self.table), &keys, &mut found)?;
            for row in rows {
                let (index, written_at, hash) = row?;
                if written_at <= self.epoch {
                    seen[index] = Sighting::Row { written_at, hash };
                }
            }
            open.retain(|index| seen[*index] == Sighting::Absent);
        }
        Ok(seen)
    }
}

impl TakeBack {
    pub fn changes_nothing(&self) -> bool {
        self.rows.is_empty()
            && self.emptied.is_empty()
            && (self.base == self.earlier || self.returning.is_empty())
    }

    fn changes(mut self, store: &Store) -> Result<Changes> {
        let (base, mut changes) = (store.at(self.base)?, Changes::default());
        let empty: Arc<dyn StateRead> = Arc::new(MemoryState::default());
        for table in &self.returning | &self.rows.keys().copied().collect() {
            let [from, to] = match self.returning.contains(&table) {
                true if self.emptied.contains(&table) => [base.clone(), empty.clone()],
                true if self.earlier != self.base => [base.clone(), store.at(self.earlier)?],
                _ => [empty.clone(), empty.clone()],
            };
            let (id, rows) = (rows_of_table(table), self.rows.remove(&table).unwrap_or_default());
            changes.runs.insert(id, difference([&*from, &*to], id, rows)?);
        }
        Ok(changes)
    }
}

impl Node {
    pub(super) fn serve_keyed_tables(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, request: TakeBack| node.take_back(request));
        self.net.serve_with(self, |node, _, look: Look| async move {
            let store = node.replicas.store(look.partition)?;
            env::blocking(move || look.answer(&store)).await
        });
    }

    async fn take_back(self: Arc<Self>, request: TakeBack) -> Result<Staged> {
        let (TakeBack { partition, attempt, base, .. }, cluster) = (&request, self.cluster()?);
        let (group, attempt, base) = (GroupId::State(*partition), *attempt, *base);
        let store = self.replicas.store(*partition)?;
        let entries = move || request.changes(&store).map(|it| it.entries(attempt, base));
        let entries = env::blocking(entries).await?;
        let applied = cluster.propose(group, &entries).await.map_err(|why| why.cause)?;
        match tidemark_state::Staged::decode(&applied.reply)? {
            tidemark_state::Staged::Yes => {
                Ok(Staged { version: attempt, position: applied.position })
            }
            refusal => Err(Code::RETRY.error(format!("{group} refused changes: {refusal:?}"))),
        }
    }
}
