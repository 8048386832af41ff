//! What a recovery reads and changes in the partitions, which hold the keyed tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Attempt, Code, GroupId, PartitionId, RelationId, Result, env};
use tidemark_cluster::requests;
use tidemark_dataflow::{KeyState, key_states, rows_of_table};
use tidemark_meta::Staged;
use tidemark_state::{Changes, MemoryState, Overrides, StateRead, Store, difference};

use super::sifting::Trail;
use crate::Node;

/// Asks what became of some keys from the `first` version to the `last`. Fails with `72000` if the
/// replica no longer has the first.
#[derive(Serialize, Deserialize)]
pub(super) struct Look {
    pub partition: PartitionId,
    pub table: RelationId,
    /// Ascending.
    pub keys: Vec<Vec<u8>>,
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
    Look => Vec<Trail>, 536, Bulk;
}

/// A key's index, and its states at the two ends of some versions.
type Change = (usize, Option<KeyState>, Option<KeyState>);

impl Look {
    fn answer(&self, store: &Store) -> Result<Vec<Trail>> {
        store.at(self.first)?;
        let versions = store.versions_in(self.first..=self.last);
        let mut trails = vec![Trail::new(); self.keys.len()];
        let Some((&oldest, &newest)) = versions.first().zip(versions.last()) else {
            return Ok(trails);
        };
        let all = 0..self.keys.len();
        let [from, to] = [oldest, newest].map(|it| self.states(store, it, all.clone()));
        let changes = Vec::from_iter(all.zip(from?).zip(to?).map(|((at, a), b)| (at, a, b)));
        for &(index, from, _) in &changes {
            // No one asks what a key was before the first.
            trails[index].extend(from.or((oldest == self.first).then(KeyState::default)));
        }
        self.bisect(store, &versions, changes, &mut trails)?;
        Ok(trails)
    }

    /// Adds the states that keys came to after the first of some versions. No state comes twice, so
    /// a key that has the same at both ends has had no other.
    fn bisect(
        &self,
        store: &Store,
        versions: &[Attempt],
        mut changes: Vec<Change>,
        trails: &mut [Trail],
    ) -> Result<()> {
        changes.retain(|(_, from, to)| from != to || from.is_none());
        if versions.len() <= 2 || changes.is_empty() {
            changes.into_iter().for_each(|(index, _, to)| trails[index].extend(to));
            return Ok(());
        }
        let middle = versions.len() / 2;
        let between = self.states(store, versions[middle], changes.iter().map(|it| it.0))?;
        let halve = |((index, from, to), between)| ((index, from, between), (index, between, to));
        let (earlier, later) = changes.into_iter().zip(between).map(halve).unzip();
        self.bisect(store, &versions[..=middle], earlier, trails)?;
        self.bisect(store, &versions[middle..], later, trails)
    }

    fn states(
        &self,
        store: &Store,
        version: Attempt,
        indexes: impl Iterator<Item = usize>,
    ) -> Result<Vec<Option<KeyState>>> {
        let keys = Vec::from_iter(indexes.map(|index| &self.keys[index][..]));
        key_states(store.at(version)?, self.table, &keys)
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
