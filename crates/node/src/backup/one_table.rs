//! Restoring one table into a running cluster. It is a new table, fenced until it has all its rows.
//! The fence names the backup, which is how a restore that was interrupted knows its table again.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use tidemark_base::{BackupId, Code, Error, RelationId, Result, Timestamp};
use tidemark_catalog::access::RoleId;
use tidemark_catalog::{Catalog, Kind, Relation};
use tidemark_meta::expired;
use tidemark_sql::Zone;

use super::restoring::VIEWS_NAMED;
use super::{BeginTable, FinishTable};
use crate::{NewView, Node, ViewOptions};

fn fence_for(backup: BackupId, table: &Relation) -> String {
    let own = table.fence.as_ref().map(|reason| format!(", where {reason}")).unwrap_or_default();
    format!("it is being restored from {} in backup {backup}{own}", table.name)
}

/// A table's views, also through other views, each after its sources.
pub fn views_over(catalog: &Catalog, table: RelationId) -> Vec<Arc<Relation>> {
    let mut reached = BTreeSet::from([table]);
    let mut reads = |view: &Relation| {
        view.sources().iter().any(|source| reached.contains(source)) && reached.insert(view.id)
    };
    catalog.live().filter(|view| reads(view)).cloned().collect()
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
        let FinishTable { table, lifts_fence, mut views } = asked;
        self.flush().await?;
        if lifts_fence {
            self.accept(table).await?;
        }
        let mut failures = Vec::new();
        while !views.is_empty() {
            // Views that are started together are filled together.
            let waiting: BTreeSet<_> = views.iter().map(|view| view.id).collect();
            let is_ready =
                |view: &mut Arc<Relation>| !view.sources().iter().any(|it| waiting.contains(it));
            let mut started = Vec::new();
            for view in Vec::from_iter(views.extract_if(.., is_ready)) {
                started.push((self.start_like(&view).await, view));
            }
            for (new, view) in started {
                if let Err(error) = async { self.await_view(new?).await }.await {
                    failures
                        .push(error.code.error(format!("cannot create {}: {error}", view.name)));
                }
            }
        }
        Ok(failures)
    }

    async fn start_like(&self, view: &Relation) -> Result<NewView> {
        let Kind::View { query, .. } = &view.kind else { return Err(Error::internal("no view")) };
        let zone = view.time_zone.as_deref().map_or(Ok(Zone::UTC), Zone::parse)?;
        let options = ViewOptions {
            time_column: view.time_column.map(|index| view.columns[index].name.clone()),
            retention: view.retention,
            state_limit_bytes: view.state_limit_bytes,
            creator: RoleId::TIDEMARK,
            ..ViewOptions::default()
        };
        self.start_view(&view.name, query, zone, options).await
    }
}
