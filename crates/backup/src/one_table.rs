//! Restoring one table into a running cluster. It is a new table, whose fence keeps out readers and
//! writers until its rows have been counted. So an unfinished one has nothing
//! that the backup lacks, and the next try drops it and starts over.

use std::sync::Arc;

use crate::Backups;
use itertools::Itertools;
use tidemark_base::release::Since;
use tidemark_base::{BackupId, Code, Epoch, Error, RelationId, Result, Timestamp};
use tidemark_catalog::access::{AccessChange, Commented, RoleId};
use tidemark_catalog::names::{PUBLIC, undefined_schema};
use tidemark_catalog::{Catalog, Change, Relation};
use tidemark_node::restored::{RESTORING, is_being_restored};

use super::restoring::check_count;
use super::{BeginTable, FindRestored, FinishTable, views_over};

/// The fences of 0.3.0 lack this, and let writes in.
const UNWRITTEN: &str = ", and takes no writes";

/// It names the era, since a recovery may lose rows that have been counted.
fn fence_for(backup: BackupId, table: &Relation, epoch: Epoch) -> Option<String> {
    Some(format!(
        "{RESTORING} {} in backup {backup}, in era {}{UNWRITTEN}",
        table.name,
        epoch.era()
    ))
}

impl Backups {
    pub(crate) async fn begin_table(
        self: Arc<Self>,
        asked: BeginTable,
    ) -> Result<(RelationId, Vec<String>)> {
        let BeginTable { outline, table, name, keeps_history } = asked;
        let now = self.node.snapshot(&[]).await?;
        if keeps_history {
            let successors = self.successors(&outline, table)?;
            successors.check_history(&views_over(&outline.catalog, table), &now)?;
        }
        let old = outline.catalog.get(table)?;
        match name.split_once('.') {
            _ if name == old.name => check_schema(&name, &outline.catalog, &now.catalog)?,
            Some((schema, _)) if !now.catalog.access.schemas.contains_key(schema) => {
                return Err(undefined_schema(schema));
            }
            _ => {}
        }
        let fence = fence_for(outline.id, old, now.epoch);
        if let Ok(found) = now.catalog.find(&name) {
            if !found.fence.as_ref().is_some_and(|reason| reason.ends_with(UNWRITTEN)) {
                return Err(Code::DUPLICATE_TABLE.error(format!(
                    "relation \"{name}\" already exists; drop it, or give another name with --as"
                )));
            }
            self.node.drop_relations(vec![found.id], false, &Default::default()).await?;
        }
        self.node
            .create_table(Relation {
                name: name.clone(),
                creator: RoleId::TIDEMARK,
                fence: fence.clone(),
                hold: None,
                held_until: Timestamp(0),
                former_retentions: Vec::new(),
                oid_id: None,
                restored_from: Some((outline.id, table)),
                ..Relation::clone(old)
            })
            .await?;
        let created = self.node.catalog().await?.find(&name)?.clone();
        match created.fence == fence {
            true => Ok((created.id, self.live_addresses()?)),
            false => Err(Code::WRONG_STATE.error(format!("{name} was changed during the restore"))),
        }
    }

    async fn check_table(&self, old: &Relation, new: &Relation, rows: Option<u64>) -> Result<()> {
        if new.truncations != old.truncations {
            return Err(Code::WRONG_STATE.error(format!("{} was truncated meanwhile", new.name)));
        }
        let stats = self.node.cluster()?.relation_stats().await?;
        rows.map_or(Ok(()), |rows| check_count(new, &stats, rows))
    }

    pub(crate) async fn finish_table(self: Arc<Self>, asked: FinishTable) -> Result<Vec<Error>> {
        let FinishTable { outline, old, new, with_views, rows, keeps_history } = asked;
        let now = self.node.flush().await?;
        let (was, table) = (outline.catalog.get(old)?, now.catalog.get(new)?.clone());
        let fence = fence_for(outline.id, was, now.epoch);
        drop(now);
        // Otherwise this is a repeat, and the table may have taken writes.
        if is_being_restored(&table) {
            if table.fence != fence {
                let why =
                    "the cluster was recovered meanwhile, and may have lost rows; run it again";
                return Err(Code::WRONG_STATE.error(why));
            }
            self.check_table(was, &table, rows).await?;
            self.copy_comments(&outline.catalog, was, &table.name).await?;
            match &was.fence {
                None => self.node.accept(new).await?,
                Some(reason) => {
                    let reason = format!("it was so in its backup ({reason})");
                    self.node
                        .define(Change::Refence(new, reason, Since::require("a restore")?))
                        .await?
                }
            }
        }
        match with_views {
            true => self.copy_views(&outline, [old, new], keeps_history).await,
            false => Ok(Vec::new()),
        }
    }

    pub(crate) async fn find_restored(
        self: Arc<Self>,
        FindRestored { outline, table, .. }: FindRestored,
    ) -> Result<Option<(RelationId, Vec<String>)>> {
        let catalog = self.node.flush().await?.catalog.clone();
        let is_missing = |view: &Arc<Relation>| {
            !catalog.find(&view.name).is_ok_and(|it| it.sort() == view.sort())
        };
        let found = catalog.find(&outline.catalog.get(table)?.name).ok().filter(|it| {
            it.restored_from == Some((outline.id, table))
                && !is_being_restored(it)
                && views_over(&outline.catalog, table).iter().any(is_missing)
        });
        found.map(|it| Ok((it.id, self.live_addresses()?))).transpose()
    }

    pub(crate) async fn copy_comments(
        &self,
        backup: &Catalog,
        of: &Relation,
        to: &str,
    ) -> Result<()> {
        for (at, text) in backup.access.comments_on(of).collect_vec() {
            let column = of.declared_columns().find(|it| it.0 == at).map(|it| it.1.name);
            let comment =
                AccessChange::Comment(Commented::Relation(to.into(), column), text.into());
            self.node.change_access(RoleId::TIDEMARK, comment).await?;
        }
        Ok(())
    }
}

/// Fails unless a backup's name is in the same schema here.
pub(crate) fn check_schema(name: &str, backup: &Catalog, catalog: &Catalog) -> Result<()> {
    match (backup.split(name).0, catalog.split(name).0) {
        (was, is) if was == is => Ok(()),
        (PUBLIC, is) => {
            Err(Code::WRONG_STATE.error(format!("\"{name}\" would be in the schema {is}")))
        }
        (was, _) => Err(undefined_schema(was)),
    }
}
