//! Restoring one table into a running cluster. It is a new table, fenced until it has all its rows.
//! The fence names the backup, which is how a restore that was interrupted knows its table again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use tidemark_base::{BackupId, Code, Error, RelationId, Result, Timestamp};
use tidemark_catalog::access::RoleId;
use tidemark_catalog::names::{PUBLIC, undefined_schema};
use tidemark_catalog::{Catalog, Change, Kind, Relation};
use tidemark_meta::expired;

use super::restoring::VIEWS_NAMED;
use super::{BeginTable, FinishTable};
use crate::Node;

fn fence_for(backup: BackupId, table: &Relation) -> String {
    let own = table.fence.as_ref().map(|reason| format!(", where {reason}")).unwrap_or_default();
    format!("it is being restored from {} in backup {backup}{own}", table.name)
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
        if now.catalog.find(&name).is_err() {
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
        }
        let created = self.catalog().await?.find(&name)?.clone();
        match (&created.fence, &created.columns) == (&fence, &old.columns) {
            true => Ok((created.id, self.live_addresses()?)),
            false => Err(Code::DUPLICATE_TABLE.error(format!(
                "relation \"{name}\" already exists; drop it, or give another name with --as"
            ))),
        }
    }

    pub(super) async fn finish_table(self: Arc<Self>, asked: FinishTable) -> Result<Vec<Error>> {
        let FinishTable { outline, old, new, with_views } = asked;
        self.flush().await?;
        if outline.catalog.get(old)?.fence.is_none() {
            self.accept(new).await?;
        }
        let mut views = views_over(&outline.catalog, old);
        views.retain(|_| with_views);
        let mut successors = Successors {
            is_same_cluster: outline.cluster == Some(self.cluster()?.cluster_id()),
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
                let copy = successors.copy(&view, &catalog).map(Change::Create);
                started.push((
                    async { self.add_view(&view.name, copy?, &Default::default()).await }.await,
                    view,
                ));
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
