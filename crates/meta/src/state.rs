//! The meta group's commands, and what each does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{CatalogVersion, Code, Error, GroupId, NodeId, RelationId, Result, Timestamp};
use tidemark_catalog::{Catalog, Change};

use crate::epochs::LISTED_FOR;
use crate::{
    Commit, Epochs, Intake, NodeRecord, OpenAttempt, Rebase, RelationStats, Setting, Settings,
    Topology,
};

/// A cohort is filled again, to take in a new view, while its sources have at most this many rows.
const REFILL_ROWS: u64 = 2_000_000;
/// A source counts as having lost rows to its retention this long before it can have.
const EXPIRY_MARGIN: Duration = Duration::from_secs(3600);
/// The outcomes of this many catalog changes are kept for their senders' retries.
const REMEMBERED_CHANGES: usize = 4096;
/// New views are given up once this many attempts in a row have failed to fill them.
const FILL_ATTEMPTS: u32 = 8;

/// An entry of the meta group's log. Each is harmless to send twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Found {
        topology: Topology,
        at: Timestamp,
    },
    Join(NodeRecord),
    Remove(NodeId),
    /// New placements and nodes to forget, as worked out from the topology of `version`.
    Place {
        version: u64,
        groups: Vec<(GroupId, Vec<NodeId>)>,
        forget: Vec<NodeId>,
    },
    Set(Setting, Duration),
    Alter {
        request: u64,
        change: Change,
    },
    Begin {
        now: Timestamp,
    },
    Commit(Commit),
    /// Every region now refuses writes to these dropped tables.
    Fenced(Vec<RelationId>),
    /// On an operator's word, goes on from what survived, and rebuilds every view from it.
    Rebase(Rebase),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Altered(CatalogVersion),
    /// Nothing was created: the name is that of a table that this catalog has dropped, and that
    /// some region may still take writes for. Those writes would seem to go to the new relation.
    Unfenced(CatalogVersion, RelationId),
    Begun(OpenAttempt),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MetaState {
    pub topology: Arc<Topology>,
    pub settings: Settings,
    pub epochs: Epochs,
    pub stats: BTreeMap<RelationId, RelationStats>,
    /// From the version of the oldest listed epoch on. Never empty.
    catalogs: BTreeMap<CatalogVersion, Arc<Catalog>>,
    changes: VecDeque<(u64, Result<Reply>)>,
    unfenced: BTreeMap<String, RelationId>,
    /// How many more attempts may try to fill new cohorts. A rebuild has no limit.
    fill_attempts: Option<u32>,
}

impl Default for MetaState {
    fn default() -> Self {
        Self {
            topology: Arc::default(),
            settings: Settings::default(),
            epochs: Epochs::new(0, 0, Timestamp(0)),
            stats: BTreeMap::new(),
            catalogs: [(CatalogVersion(0), Arc::default())].into(),
            changes: VecDeque::new(),
            unfenced: BTreeMap::new(),
            fill_attempts: Some(FILL_ATTEMPTS),
        }
    }
}

impl MetaState {
    pub fn is_founded(&self) -> bool {
        self.topology.version > 0
    }

    /// The newest catalog, which the next attempt will use.
    pub fn catalog(&self) -> &Arc<Catalog> {
        self.catalogs.values().next_back().expect("there is always a catalog")
    }

    pub fn catalog_at(&self, version: CatalogVersion) -> Option<&Arc<Catalog>> {
        self.catalogs.get(&version)
    }

    pub fn apply(&mut self, command: Command) -> Result<Reply> {
        match command {
            Command::Found { topology, at } if !self.is_founded() => {
                self.epochs = Epochs::new(topology.regions, topology.partitions, at);
                self.topology = Arc::new(topology);
            }
            Command::Found { .. } => {}
            _ if !self.is_founded() => {
                return Err(Code::NOT_READY.error("the cluster is being founded"));
            }
            Command::Join(node) => {
                self.reshape().join(node);
            }
            Command::Remove(node) => self.reshape().start_leaving(node)?,
            Command::Place { version, groups, forget } if version == self.topology.version => {
                let topology = self.reshape();
                topology.placement.extend(groups);
                forget.into_iter().for_each(|node| topology.forget(node));
            }
            Command::Place { .. } => {}
            Command::Set(setting, value) => self.settings.set(setting, value)?,
            Command::Alter { request, change } => {
                return self.alter_once(request, change);
            }
            Command::Begin { now } => {
                self.count_fill_attempt();
                let catalog = self.catalog().version;
                return Ok(Reply::Begun(self.epochs.begin(now, catalog)));
            }
            Command::Commit(commit) => self.commit(&commit)?,
            Command::Fenced(tables) => self.unfenced.retain(|_, id| !tables.contains(id)),
            Command::Rebase(rebase) => self.rebase(&rebase),
        }
        Ok(Reply::Done)
    }

    fn reshape(&mut self) -> &mut Topology {
        let topology = Arc::make_mut(&mut self.topology);
        topology.version += 1;
        topology
    }

    fn alter_once(&mut self, request: u64, change: Change) -> Result<Reply> {
        if let Some((_, outcome)) = self.changes.iter().find(|(seen, _)| *seen == request) {
            return outcome.clone();
        }
        let outcome = self.alter(change);
        if self.changes.len() == REMEMBERED_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back((request, outcome.clone()));
        outcome
    }

    fn alter(&mut self, change: Change) -> Result<Reply> {
        let old = self.catalog().clone();
        if let Change::Create(relation) = &change
            && let Some(table) = self.unfenced.get(&relation.name)
        {
            return Ok(Reply::Unfenced(old.version, *table));
        }
        let new = Arc::new(old.with(change, |sources| self.can_refill(sources))?);
        let dropped = old.live().filter(|table| !table.is_view() && new.was_dropped(table.id));
        self.unfenced.extend(dropped.map(|table| (table.name.clone(), table.id)));
        self.catalogs.insert(new.version, new.clone());
        Ok(Reply::Altered(new.version))
    }

    /// A view that cannot be filled must not hold the others back, even if it takes down the nodes
    /// that try, and whoever created it is gone.
    fn count_fill_attempt(&mut self) {
        let filled = &self.catalogs[&self.epochs.current().catalog];
        match self.fill_attempts.filter(|_| self.catalog().needs_filling_after(filled)) {
            None => {}
            Some(0) => {
                let next = self.catalog().without_unfilled(filled);
                self.catalogs.insert(next.version, Arc::new(next));
                self.fill_attempts = Some(FILL_ATTEMPTS);
            }
            Some(left) => self.fill_attempts = Some(left - 1),
        }
    }

    /// Views keep what expired rows gave them, so they are never refilled once a row has expired.
    fn can_refill(&self, sources: &[RelationId]) -> bool {
        // Filling needs every region.
        if self.epochs.current().lagging_regions > 0 {
            return false;
        }
        let now = self.epochs.current().pinned_at;
        let mut rows = 0;
        for id in sources {
            let stats = self.stats.get(id).cloned().unwrap_or_default();
            let source = &self.catalog().relations[id];
            let has_expired = |retention| {
                source.is_view()
                    || stats
                        .intake
                        .oldest
                        .is_some_and(|at| now.since(at) + EXPIRY_MARGIN > retention)
            };
            if source.retention.is_some_and(has_expired) {
                return false;
            }
            rows += stats.rows();
        }
        rows <= REFILL_ROWS
    }

    fn rebase(&mut self, rebase: &Rebase) {
        let rebuilding = Code::RETRY.error("the view is being rebuilt after a loss of data");
        let views = self.catalogs.values().flat_map(|catalog| catalog.live());
        let errors = views.filter(|r| r.is_view()).map(|view| (view.id, rebuilding.clone()));
        self.epochs.rebase(rebase, errors.collect());
        self.fill_attempts = None;
        let refilled = self.catalog().refilled();
        self.catalogs.insert(refilled.version, Arc::new(refilled));
    }

    fn commit(&mut self, commit: &Commit) -> Result<()> {
        let before = self.epochs.current().catalog;
        if !self.epochs.commit(commit)? {
            return Ok(());
        }
        self.fill_attempts = Some(FILL_ATTEMPTS);
        let catalog = |version| {
            self.catalog_at(version).cloned().ok_or_else(|| Error::internal("a catalog is missing"))
        };
        let (before, after) = (catalog(before)?, catalog(self.epochs.current().catalog)?);
        let refilled = after.cohorts.iter().filter(|(id, _)| !before.cohorts.contains_key(id));
        for view in refilled.flat_map(|(_, cohort)| &cohort.views) {
            self.stats.entry(*view).or_default().view_rows = 0;
        }
        for (table, intake) in &commit.intake {
            let totals = Intake { strays: Default::default(), ..*intake };
            self.stats.entry(*table).or_default().intake.add(totals);
        }
        for change in commit.owners.iter().flat_map(|owner| &owner.views) {
            let stats = self.stats.entry(change.id).or_default();
            stats.view_rows += change.row_delta;
            stats.cpu += change.cpu;
        }
        self.stats.retain(|id, _| after.get(*id).is_ok());
        self.epochs.retain_tables(|id| !after.was_dropped(id));
        self.epochs.trim(LISTED_FOR.max(self.settings.get(Setting::EpochHistory)));
        self.catalogs = self.catalogs.split_off(&self.epochs.listed()[0].catalog);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::{Kind, Relation};

    use super::*;
    use crate::digest;

    fn alter(state: &mut MetaState, change: Change) -> Reply {
        let request = state.changes.len() as u64;
        state.apply(Command::Alter { request, change }).unwrap()
    }

    fn table() -> Change {
        Change::Create(Relation::new("t", vec![], Kind::Stream { shard_by: None }))
    }

    fn view(name: &str) -> Change {
        let sources = [("t".into(), RelationId(1))].into();
        Change::Create(Relation::new(name, vec![], Kind::View { query: String::new(), sources }))
    }

    fn begin(state: &mut MetaState) -> OpenAttempt {
        match state.apply(Command::Begin { now: Timestamp(0) }) {
            Ok(Reply::Begun(open)) => open,
            other => panic!("{other:?}"),
        }
    }

    /// A cluster with no regions and one partition, a table `t` and a filled view `old`.
    fn founded() -> MetaState {
        let mut state = MetaState::default();
        let topology = Topology::found(vec![NodeRecord::new("a:1", "")], 0, 1);
        state.apply(Command::Found { topology, at: Timestamp(0) }).unwrap();
        alter(&mut state, table());
        alter(&mut state, view("old"));
        let OpenAttempt { attempt, epoch, .. } = begin(&mut state);
        let owners = vec![crate::OwnerReport { consumed: digest([]), ..Default::default() }];
        state
            .apply(Command::Commit(Commit { attempt, epoch, owners, ..Commit::default() }))
            .unwrap();
        state
    }

    #[test]
    fn a_view_that_no_attempt_fills_is_given_up_and_the_old_state_stays() {
        let mut state = founded();
        let filled = state.catalog().clone();
        alter(&mut state, view("new"));
        for _ in 0..FILL_ATTEMPTS {
            let open = begin(&mut state);
            assert!(state.catalogs[&open.catalog].find("new").is_ok());
        }
        let open = begin(&mut state);
        let catalog = &state.catalogs[&open.catalog];
        assert_eq!((&catalog.cohorts, &catalog.relations), (&filled.cohorts, &filled.relations));
    }

    #[test]
    fn a_dropped_tables_name_waits_for_the_fence() {
        let mut state = founded();
        alter(&mut state, Change::Drop { ids: vec![RelationId(1)], cascade: true });
        assert!(matches!(alter(&mut state, table()), Reply::Unfenced(_, RelationId(1))));
        state.apply(Command::Fenced(vec![RelationId(1)])).unwrap();
        assert!(matches!(alter(&mut state, table()), Reply::Altered(_)));
    }
}
