//! The definitions of a transaction block, which no one else sees until it commits.
//!
//! Each is checked against the catalog as the earlier ones leave it, and the block's statements are
//! bound against that. A rollback has nothing to undo. The commit checks them all again, with the
//! rights that they and the write need, carries them out in order and then saves the write. So only
//! a fault or a race can stop it halfway.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Code, Error, RelationId, Result, env};
use tidemark_catalog::access::{self, Privilege, RoleId};
use tidemark_catalog::{Catalog, Change, Kind, Relation};
use tidemark_sql::{Zone, plan_view};

use super::{Connection, offload};
use crate::statement::Definition::{self, *};

const MAX_DEFINITIONS: usize = 10_000;
/// Real ids count up from 1, and may be given out while the block lasts.
const FIRST_PROVISIONAL_ID: u32 = u32::MAX - MAX_DEFINITIONS as u32;

/// Whether a relation exists only in a draft.
pub fn is_provisional(relation: RelationId) -> bool {
    relation.0 >= FIRST_PROVISIONAL_ID
}

#[derive(Clone, Default)]
pub struct Draft {
    steps: Vec<Arc<Step>>,
    /// The relations that the steps create, alter, empty or drop, as they leave them.
    relations: BTreeMap<RelationId, Arc<Relation>>,
    /// The roles and grants as the steps found them, and as they leave them.
    access: Option<[Arc<access::Access>; 2]>,
    version: u64,
}

struct Step {
    definition: Definition,
    author: RoleId,
    zone: Zone,
    targets: Vec<RelationId>,
}

impl Step {
    /// The catalog itself checks who creates a relation or changes a right.
    fn authorize(&self, catalog: &Catalog) -> Result<()> {
        let rights = catalog.rights(self.author)?;
        self.targets.iter().try_for_each(|&id| match self.definition {
            Truncate(_) => rights.check(catalog.get(id)?, Privilege::Truncate),
            _ => rights.check_owner(catalog.get(id)?),
        })
    }
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// Differs between any two drafts that differ. An empty one's is 0.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn touches(&self, relation: RelationId) -> bool {
        self.relations.contains_key(&relation)
    }

    /// The catalog as the block sees it.
    pub fn over(&self, mut catalog: Arc<Catalog>) -> Arc<Catalog> {
        if let Some([_, access]) = &self.access {
            let catalog = Arc::make_mut(&mut catalog);
            catalog.relations.extend(self.relations.clone());
            catalog.access = access.clone();
        }
        catalog
    }

    /// The draft with one more step, if that can follow the others in this catalog.
    fn with(mut self, step: Arc<Step>, catalog: Arc<Catalog>) -> Result<Self> {
        let found = catalog.access.clone();
        let (catalog, ids) = (self.over(catalog), step.targets.clone());
        step.authorize(&catalog)?;
        let mut change = match &step.definition {
            CreateTable { table, .. } => Change::Create(table.clone()),
            CreateView { name, query, options, .. } if !options.replaces => {
                let view = plan_view(&catalog, query, None, step.zone)?;
                let kind = Kind::View { query: query.clone(), sources: view.sources };
                Change::Create(Relation::new(name, view.columns, kind))
            }
            Drop { cascade, .. } => Change::Drop { ids, cascade: *cascade },
            AddColumn { column, .. } => Change::AddColumn(ids[0], column.clone()),
            Truncate(_) if !ids.iter().any(|&id| self.touches(id)) => Change::Truncate(ids),
            Access(command) => Change::Access(step.author, command.change.clone()),
            other => {
                return Err(Code::NOT_SUPPORTED.error(format!(
                    "this {} inside a transaction block is not supported; \
                     send it by itself, with autocommit on",
                    other.tag()
                )));
            }
        };
        if let Change::Create(relation) = &mut change {
            relation.id = RelationId(FIRST_PROVISIONAL_ID + self.steps.len() as u32);
            relation.creator = step.author;
            self.relations.insert(relation.id, Arc::new(relation.clone()));
        }
        let altered = catalog.altered(change)?;
        for old in catalog.defined() {
            let new = match altered.relations.get(&old.id).filter(|new| !new.dropped) {
                Some(new) if step.targets.contains(&old.id) => new.clone(),
                Some(_) => continue,
                None => Arc::new(Relation { dropped: true, ..Relation::clone(old) }),
            };
            self.relations.insert(old.id, new);
        }
        self.steps.push(step);
        Ok(Self { access: Some([found, altered.access]), version: env::random().max(1), ..self })
    }

    /// The same steps over a newer catalog, if they still do what the block saw them do.
    fn repeated(&self, catalog: &Arc<Catalog>) -> Result<Self> {
        let mut steps = self.steps.iter().cloned();
        let again =
            steps.try_fold(Self::default(), |draft, step| draft.with(step, catalog.clone()));
        let why = match again {
            Ok(again) if again.relations.keys().eq(self.relations.keys()) => return Ok(again),
            Ok(_) => "other views depend on a relation".into(),
            Err(error) if error.code == Code::INSUFFICIENT_PRIVILEGE => return Err(error),
            Err(error) => error.message,
        };
        Err(Code::RETRY.error(format!("another connection's definition came first: {why}")))
    }
}

impl Connection {
    /// The current catalog, with the block's own definitions.
    pub async fn catalog(&self) -> Result<Arc<Catalog>> {
        Ok(self.transaction.draft.over(self.shared.node.catalog().await?))
    }

    /// Makes the transaction's later definitions wait for its commit.
    pub fn draft_definitions(&mut self) {
        self.transaction.is_drafting = true;
    }

    pub(super) async fn draft(&mut self, definition: &Definition) -> Result<()> {
        if self.transaction.draft.steps.len() == MAX_DEFINITIONS {
            let message = format!("a transaction can have at most {MAX_DEFINITIONS} definitions");
            return Err(Code::LIMIT_EXCEEDED.error(message));
        }
        let targets = self.find_targets(definition).await?;
        if matches!(definition, Drop { .. }) && targets.is_empty() {
            return Ok(());
        }
        let mut own = definition.clone();
        if let Access(command) = &mut own {
            (command.change, command.password) = (self.access_change(command).await?, None);
        }
        let step =
            Step { definition: own, author: self.user.role, zone: self.settings.zone, targets };
        let (draft, catalog) = (self.transaction.draft.clone(), self.shared.node.catalog().await?);
        let outcome = offload(move || match &draft.access {
            Some([found, _]) if *found != catalog.access => {
                draft.repeated(&catalog)?.with(Arc::new(step), catalog)
            }
            _ => draft.with(Arc::new(step), catalog),
        });
        let outcome = outcome.await;
        if let Some(draft) = self.unless_skipped(definition, outcome)? {
            self.transaction.draft = draft;
            self.draft_definitions();
        }
        Ok(())
    }

    pub(super) async fn commit_draft(&mut self) -> Result<()> {
        let draft = std::mem::take(&mut self.transaction.draft);
        // Sent again, it would remove the rows of its first try, and its name would skip the new.
        let is_named = self.settings.write_id.is_some() && self.has_unsaved_writes();
        if is_named && draft.steps.iter().any(|step| step.definition.removes_rows()) {
            return Err(Error::unsupported("a write_id for a transaction with DROP or TRUNCATE"));
        }
        let (catalog, steps) = (self.shared.node.catalog().await?, draft.steps.clone());
        let after = offload(move || Ok(draft.repeated(&catalog)?.over(catalog))).await?;
        for (table, privilege) in self.transaction.needed_privileges() {
            after.rights(self.user.role)?.check(table, *privilege)?;
        }
        self.carry_out_and_save(&steps).await.map_err(|error| match self.transaction.has_defined {
            true => Code::OUTCOME_UNKNOWN.error(format!("the commit stopped halfway: {error}")),
            false => error,
        })
    }

    async fn carry_out_and_save(&mut self, steps: &[Arc<Step>]) -> Result<()> {
        let (unsaved, zone) = (self.transaction.unsaved.take(), self.settings.zone);
        let notices = self.take_notices();
        for step in steps {
            self.settings.zone = step.zone;
            self.carry_out(&step.definition).await?;
        }
        (self.settings.zone, self.notices) = (zone, notices);
        let Some(mut unsaved) = unsaved else { return Ok(()) };
        let catalog = self.shared.node.catalog().await?;
        let place = move || unsaved.place_drafted(&catalog).map(|tables| (unsaved, tables));
        let (unsaved, tables) = offload(place).await?;
        self.transaction.unsaved = Some(unsaved);
        for table in tables {
            self.authorize_write(&table, Privilege::Insert).await?;
        }
        self.save().await
    }
}
