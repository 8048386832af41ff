//! Restoring one table into a running cluster. It is a new table, whose fence keeps out readers and
//! writers until its rows have been counted. So an unfinished one has nothing
//! that the backup lacks, and the next try drops it and starts over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use tidemark_base::{BackupId, Code, Error, RelationId, Result, Timestamp, release};
use tidemark_catalog::access::RoleId;
use tidemark_catalog::names::{PUBLIC, undefined_schema};
use tidemark_catalog::{Catalog, Change, Kind, Relation};
use tidemark_cluster::Need;
use tidemark_meta::expired;
use tidemark_storage::Bindings;

use super::restoring::{VIEWS_NAMED, check_count};
use super::{BeginTable, FinishTable};
use crate::{NewView, Node};

const RESTORING: &str = "it is being restored from";
/// Only a fence that has kept out every node's writes says so. Nodes of 0.3.0 let them in.
const UNWRITTEN: &str = ", and takes no writes";

fn fence_for(backup: BackupId, table: &Relation) -> String {
    let own = table.fence.as_ref().map(|reason| format!(", where {reason}")).unwrap_or_default();
    let unwritten = if release::in_force() >= 5 { UNWRITTEN } else { "" };
    format!("{RESTORING} {} in backup {backup}{own}{unwritten}", table.name)
}

pub(crate) fn check_writable(table: &Relation) -> Result<()> {
    let name = &table.name;
    (!is_being_restored(table)).then_some(()).ok_or_else(|| {
        Code::WRONG_STATE
            .error(format!("table {name} takes no writes until its restore's fence is lifted"))
    })
}

pub(super) fn is_being_restored(table: &Relation) -> bool {
    table.fence.as_ref().is_some_and(|reason| reason.starts_with(RESTORING))
}

/// A table's views, also through other views.
pub fn views_over(catalog: &Catalog, table: RelationId) -> Vec<Arc<Relation>> {
    let fed = catalog.with_dependents([table].into());
    catalog
        .live()
        .filter(|view| view.is_materialized() && fed.contains(&view.id))
        .cloned()
        .collect()
}

impl Node {
    /// The backup's rows would replace those of such a write, and a rerun would drop them.
    pub(crate) async fn refuse_if_being_restored(&self, bindings: &Bindings) -> Result<()> {
        let find = |catalog: &Catalog| {
            let mut tables = bindings.keys().filter_map(|id| catalog.relations.get(id));
            tables.find(|it| is_being_restored(it) && !catalog.was_dropped(it.id)).cloned()
        };
        if find(&self.known_catalog()).is_some()
            && let Some(table) = find(&*Box::pin(self.catalog()).await?)
        {
            return check_writable(&table);
        }
        Ok(())
    }

    pub(super) async fn begin_table(
        self: Arc<Self>,
        asked: BeginTable,
    ) -> Result<(RelationId, Vec<String>)> {
        let BeginTable { outline, table, name, keeps_history } = asked;
        let now = self.snapshot(&[]).await?;
        if keeps_history {
            let (backed_up, views) = (&outline.catalog, views_over(&outline.catalog, table));
            let expired = expired(backed_up, &outline.stats(), now.pinned_at);
            let all = backed_up.views_with_history(&expired);
            let own = all.filter(|name| views.iter().any(|view| view.name == *name));
            let names = own.take(VIEWS_NAMED).join(", ");
            if !names.is_empty() {
                return Err(Code::WRONG_STATE.error(format!(
                    "views such as {names} keep what expired rows gave them, which only a whole \
                     restore brings back; give --forget-expired to fill them from the rows that are left"
                )));
            }
        }
        let old = outline.catalog.get(table)?;
        match name.split_once('.') {
            _ if name == old.name => check_schema(&name, &outline.catalog, &now.catalog)?,
            Some((schema, _)) if !now.catalog.access.schemas.contains_key(schema) => {
                return Err(undefined_schema(schema));
            }
            _ => {}
        }
        let fence = Some(fence_for(outline.id, old));
        if let Ok(found) = now.catalog.find(&name) {
            if !found.fence.as_ref().is_some_and(|reason| reason.ends_with(UNWRITTEN)) {
                return Err(Code::DUPLICATE_TABLE.error(format!(
                    "relation \"{name}\" already exists; drop it, or give another name with --as"
                )));
            }
            self.drop_relations(vec![found.id], false, &Default::default()).await?;
        }
        self.create_table(Relation {
            name: name.clone(),
            creator: RoleId::TIDEMARK,
            fence: fence.clone(),
            hold: None,
            held_until: Timestamp(0),
            former_retentions: Vec::new(),
            oid_id: None,
            ..Relation::clone(old)
        })
        .await?;
        let created = self.catalog().await?.find(&name)?.clone();
        match created.fence == fence {
            true => Ok((created.id, self.live_addresses()?)),
            false => Err(Code::WRONG_STATE.error(format!("{name} was changed during the restore"))),
        }
    }

    async fn check_table(&self, old: &Relation, new: &Relation, rows: Option<u64>) -> Result<()> {
        if new.truncations != old.truncations {
            return Err(Code::WRONG_STATE.error(format!("{} was truncated meanwhile", new.name)));
        }
        let stats = self.cluster()?.relation_stats().await?;
        rows.map_or(Ok(()), |rows| check_count(new, &stats, rows))
    }

    pub(super) async fn finish_table(self: Arc<Self>, asked: FinishTable) -> Result<Vec<Error>> {
        let FinishTable { outline, old, new, with_views, rows } = asked;
        let table = self.flush().await?.catalog.get(new)?.clone();
        // Otherwise this is a repeat, and the table may have taken writes.
        if is_being_restored(&table) {
            self.check_table(outline.catalog.get(old)?, &table, rows).await?;
        }
        if outline.catalog.get(old)?.fence.is_none() {
            self.accept(new).await?;
        }
        let mut views = views_over(&outline.catalog, old);
        views.retain(|_| with_views);
        let mut successors = Successors {
            is_same_cluster: outline.cluster == Some(self.name_in_backups()?),
            backup: outline.catalog,
            restored: views.iter().map(|view| (view.id, None)).chain([(old, Some(new))]).collect(),
        };
        let mut failures = Vec::new();
        while !views.is_empty() {
            // Views that are started together are filled together.
            let waiting: BTreeSet<_> = views.iter().map(|view| view.id).collect();
            let is_ready =
                |view: &mut Arc<Relation>| !view.sources().iter().any(|it| waiting.contains(it));
            let (catalog, mut started) = (self.catalog().await?, Vec::new());
            for view in Vec::from_iter(views.extract_if(.., is_ready)) {
                let copy = successors.copy(&view, &catalog);
                started.push((async { self.add_copy(copy?).await }.await, view));
            }
            for (started, view) in started {
                let id = started.as_ref().ok().map(|new| new.id);
                match async { self.await_view(started?).await }.await {
                    Ok(()) => _ = successors.restored.insert(view.id, id),
                    Err(Error { code, message }) => {
                        failures.push(code.error(format!("cannot create {}: {message}", view.name)))
                    }
                }
            }
        }
        Ok(failures)
    }

    /// Creates a view, or finds the one that the same request has made on a node which then failed.
    async fn add_copy(&self, copy: Relation) -> Result<NewView> {
        let (name, kind) = (copy.name.clone(), copy.kind.clone());
        let taken = match self.add_view(&name, Change::Create(copy), &Default::default()).await {
            Err(error) if [Code::DUPLICATE_TABLE, Code::OUTCOME_UNKNOWN].contains(&error.code) => {
                error
            }
            outcome => return outcome,
        };
        self.await_definitions().await?;
        let catalog = self.catalog().await?;
        let own = catalog.defined().find(|it| it.name == name && it.kind == kind).ok_or(taken)?;
        let need = Need { catalog: catalog.version, ..Need::default() };
        Ok(NewView { id: own.id, need, without_history: Vec::new() })
    }
}

/// Fails unless a backup's name is in the same schema here.
fn check_schema(name: &str, backup: &Catalog, catalog: &Catalog) -> Result<()> {
    match (backup.split(name).0, catalog.split(name).0) {
        (was, is) if was == is => Ok(()),
        (PUBLIC, is) => {
            Err(Code::WRONG_STATE.error(format!("\"{name}\" would be in the schema {is}")))
        }
        (was, _) => Err(undefined_schema(was)),
    }
}

/// What a backup's relations are in this cluster.
struct Successors {
    backup: Catalog,
    is_same_cluster: bool,
    /// The table and its views, each with its new id once it has one.
    restored: BTreeMap<RelationId, Option<RelationId>>,
}

impl Successors {
    /// A source that is not restored is the same relation, or if that has gone the one with its name.
    fn of(&self, id: RelationId, catalog: &Catalog) -> Result<Arc<Relation>> {
        let old = &self.backup.relations[&id];
        let new = match self.restored.get(&id) {
            Some(new) => new.and_then(|id| catalog.get(id).ok()),
            None => (catalog.get(id).ok().filter(|_| self.is_same_cluster))
                .or_else(|| catalog.find(&old.name).ok()),
        };
        let is_alike = |new: &&Arc<Relation>| {
            let (was, is) = (&old.design, &new.design);
            new.columns.starts_with(&old.columns)
                && (&is.hidden, &is.fallbacks) == (&was.hidden, &was.fallbacks)
                && match old.is_materialized() {
                    true => new.is_materialized() && new.columns == old.columns,
                    false => new.kind == old.kind,
                }
        };
        let changed = || format!("it reads {}, which is missing or has changed", old.name);
        new.filter(is_alike).cloned().ok_or_else(|| Code::WRONG_STATE.error(changed()))
    }

    /// A view with all that its names meant. Its SQL alone may mean something else by now.
    fn copy(&self, view: &Relation, catalog: &Catalog) -> Result<Relation> {
        check_schema(&view.name, &self.backup, catalog)?;
        self.backup.refusal_to_fill(view.id).map_or(Ok(()), Err)?;
        if let Some(plain) = view.inlined.values().next() {
            return Err(Error::unsupported(format!(
                "restoring a reader of the plain view {}",
                plain.name
            )));
        }
        let mut copy = Relation {
            time_column: view.time_column,
            retention: view.retention,
            state_limit_bytes: view.state_limit_bytes,
            time_zone: view.time_zone.clone(),
            design: view.design.clone(),
            ..Relation::new(&view.name, view.columns.clone(), view.kind.clone())
        };
        let Kind::View { sources, .. } = &mut copy.kind else {
            return Err(Error::internal("no view"));
        };
        for id in sources.values_mut() {
            let new = self.of(*id, catalog)?;
            copy.source_versions.insert(new.id, new.schema_version);
            copy.source_widths.extend(view.source_widths.get(id).map(|width| (new.id, *width)));
            copy.seen_columns.extend(view.seen_columns.get(id).map(|seen| (new.id, seen.clone())));
            *id = new.id;
        }
        Ok(copy)
    }
}
