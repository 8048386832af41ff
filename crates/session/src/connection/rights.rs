//! What a connection's user may do. Every protocol's statements pass through here.
//!
//! Rights are looked up anew each time that they are used, so nothing that a connection keeps,
//! such as a prepared statement or a held epoch, outlasts a `REVOKE`. Who may create a relation
//! or change a role is checked by the catalog, as it makes the change.

use std::sync::Arc;

use tidemark_base::{Code, Error, Result};
use tidemark_catalog::access::{AccessChange, Privilege, Rights, User};
use tidemark_catalog::{Catalog, Relation};
use tidemark_node::{Node, ViewOptions};
use tidemark_query::{Action, Prepared as Plan};
use tidemark_sql::sqlparser::ast;
use tidemark_sql::{KeyUse, is_default};

use super::draft::is_provisional;
use super::transaction::Transaction;
use super::{Connection, Prepared, Settings, offload};
use crate::login::{random_key, scram};
use crate::{Sessions, lease, role_limits};
use tidemark_sql::statement::AccessCommand;

impl Sessions {
    /// Fails if the user's role is gone, or if `check` does.
    pub async fn authorize(
        &self,
        user: &User,
        check: impl Fn(&Rights) -> Result<()>,
    ) -> Result<()> {
        if user.is_tidemark() {
            return Ok(());
        }
        let check = |catalog: Arc<Catalog>| check(&catalog.rights(user.role)?);
        match check(self.lease.catalog(&self.node).await?) {
            // This node may have missed a grant.
            Err(_) => check(self.node.catalog().await?),
            allowed => allowed,
        }
    }
}

impl Connection {
    pub(super) async fn authorize(&self, check: impl Fn(&Rights) -> Result<()>) -> Result<()> {
        if self.user.is_tidemark() || !self.transaction.draft.changes_rights() {
            return self.shared.authorize(&self.user, check).await;
        }
        let (draft, catalog) = (self.transaction.draft.clone(), self.shared.node.catalog().await?);
        let catalog = offload(move || Ok(draft.refreshed(&catalog)?.over(catalog))).await?;
        check(&catalog.rights(self.user.role)?)
    }

    /// Checks the right to write a table, which is checked again when the transaction commits.
    pub(super) async fn authorize_write(
        &mut self,
        table: &Arc<Relation>,
        privilege: Privilege,
    ) -> Result<()> {
        self.use_privilege(table, privilege).await?;
        if privilege != Privilege::Insert || table.is_stream() || self.lacks_update(table) {
            return Ok(());
        }
        match self.use_privilege(table, Privilege::Update).await {
            Err(error) if error.code == Code::INSUFFICIENT_PRIVILEGE => {
                self.transaction.only_adds_to.push(table.clone());
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Whether the transaction's rows must all have new keys, as replacing a row takes `UPDATE`.
    /// One that removes rows may replace any.
    pub(super) fn only_adds_to(&self, table: &Relation) -> bool {
        let mut used = self.transaction.used_privileges.iter().filter(|it| it.0.id == table.id);
        self.lacks_update(table)
            && !used.any(|it| matches!(it.1, Privilege::Delete | Privilege::Truncate))
    }

    fn lacks_update(&self, table: &Relation) -> bool {
        self.transaction.only_adds_to.iter().any(|it| it.id == table.id)
    }

    /// Explains a write that its epoch has rejected, if that may be for a key that exists.
    pub(super) fn blame_rights(&self, error: Error) -> Error {
        let tables = &self.transaction.only_adds_to;
        if tables.is_empty() || error != Node::rejection() {
            return error;
        }
        let names = tables.iter().map(|table| &*table.name).collect::<Vec<_>>().join(" or ");
        let cause = format!("a row's key exists, and replacing it takes UPDATE on table {names}");
        match self.transaction.may_conflict {
            true => error.code.error(format!("{error}, or {cause}")),
            false => Code::INSUFFICIENT_PRIVILEGE.error(format!("permission denied: {cause}")),
        }
    }

    async fn use_privilege(&mut self, table: &Arc<Relation>, privilege: Privilege) -> Result<()> {
        // The commit comes back here with the real table.
        if !is_provisional(table.id) {
            self.authorize(|rights| rights.check(table, privilege)).await?;
        }
        let used = &mut self.transaction.used_privileges;
        if !self.user.is_tidemark()
            && !used.iter().any(|it| (it.0.id, it.1) == (table.id, privilege))
        {
            used.push((table.clone(), privilege));
        }
        Ok(())
    }

    /// The write takes its privileges along, in case a region finds this node's catalog too old. One
    /// with definitions has been checked by the current catalog, and may bring its own grants.
    pub(super) async fn authorize_commit(&mut self) -> Result<()> {
        let used = Vec::from_iter(self.transaction.needed_privileges().cloned());
        self.authorize(|rights| {
            used.iter().try_for_each(|(table, used)| rights.check(table, *used))
        })
        .await?;
        let Transaction { draft, unsaved, .. } = &mut self.transaction;
        let Some(unsaved) = unsaved.as_mut().filter(|_| draft.is_empty()) else { return Ok(()) };
        for (table, used) in used {
            unsaved.bindings.entry(table.id).and_modify(|it| it.needs.push((self.user.role, used)));
        }
        Ok(())
    }

    /// The catalog checks the grants on a new view's sources, but not that they cover all the rows.
    /// This also finds whether there is memory to write out the plain views that it reads.
    pub(super) async fn authorize_sources(
        &self,
        name: &str,
        query: &str,
        options: &ViewOptions,
    ) -> Result<()> {
        let (catalog, zone) = (self.shared.node.catalog().await?, self.settings.zone);
        if self.user.is_tidemark() && !catalog.live().any(|it| it.is_plain_view()) {
            return Ok(());
        }
        let (name, query, options) = (name.to_owned(), query.to_owned(), options.clone());
        let check = move || {
            let view = tidemark_node::describe_view(options, &catalog, &name, &query, zone)?;
            let rights = catalog.rights(view.creator)?;
            view.sources().into_iter().try_for_each(|id| rights.check_all_rows(catalog.get(id)?))
        };
        self.shared.binding.run(false, check).await
    }

    pub(super) async fn authorize_plan(&mut self, prepared: &Prepared, plan: &Plan) -> Result<()> {
        let written = match &plan.action {
            Action::Read => None,
            Action::Insert(table) => Some((table, Privilege::Insert)),
            Action::Update(table) if let Some(KeyUse::Merge(steps)) = plan.extras.keys => {
                let privileges = [Privilege::Insert, Privilege::Update, Privilege::Delete];
                for (privilege, _) in privileges.into_iter().zip(steps).filter(|it| it.1) {
                    self.authorize_write(table, privilege).await?;
                }
                None
            }
            Action::Update(table) => Some((table, Privilege::Update)),
            Action::Delete(table) if prepared.is_truncation => Some((table, Privilege::Truncate)),
            Action::Delete(table) => Some((table, Privilege::Delete)),
        };
        if let Some((table, privilege)) = written {
            self.authorize_write(table, privilege).await?;
        }
        if prepared.statement.query().is_some_and(is_blind) {
            return Ok(());
        }
        self.authorize(|rights| rights.check_reads(&plan.selects)).await
    }

    /// Each role has names of its own, so that none can suppress another's write by using its name.
    pub(super) fn write_name(&self) -> Option<String> {
        self.settings.write_id.as_deref().map(|name| self.scoped(name))
    }

    pub(super) fn scoped(&self, name: &str) -> String {
        match self.user.write_scope() {
            Some(scope) => tidemark_storage::scoped_name(&scope, name),
            None => name.into(),
        }
    }

    /// The change that a command asks for, with its password hashed.
    pub(super) async fn access_change(&mut self, command: &AccessCommand) -> Result<AccessChange> {
        let mut change = command.change.clone();
        if let AccessChange::CreateRole { decoy_key, .. } = &mut change {
            *decoy_key = random_key()?;
        }
        match &mut change {
            AccessChange::CreateRole { options, .. } | AccessChange::AlterRole(_, options) => {
                if let Some(password) = command.password.clone() {
                    let verifier = offload(move || scram::verifier_for(&password.0)).await?;
                    options.verifier = Some(Some(verifier));
                }
            }
            AccessChange::SetDefault { name, .. }
                if matches!(&**name, "write_id" | "read_epoch") =>
            {
                return Err(Error::unsupported(format!("{name} for a role")));
            }
            AccessChange::SetDefault { name, value: Some(value), .. }
                if role_limits::NAMES.contains(&&**name) =>
            {
                role_limits::set(&mut Default::default(), name, value)?
            }
            AccessChange::SetDefault { name, value: Some(value), .. } => {
                Settings::default().set(name, value)?
            }
            AccessChange::SetOwner { .. } => {
                self.catalog().await?.check_handover(self.user.role, &command.change)?
            }
            AccessChange::CreateSchema { name, if_not_exists: true, .. }
                if self.catalog().await?.access.schemas.contains_key(name) =>
            {
                self.skip(Code(*b"42P06").error(format!("schema \"{name}\" already exists")))
            }
            AccessChange::DropRoles { names, if_exists: true } => {
                let catalog = self.catalog().await?;
                let missing = names.iter().filter_map(|name| catalog.access.find(name).err());
                missing.for_each(|error| self.skip(error));
            }
            _ => {}
        }
        Ok(change)
    }

    /// Returns once the change holds on every node.
    pub(super) async fn change_access(&mut self, command: &AccessCommand) -> Result<()> {
        let change = self.access_change(command).await?;
        let only_adds = matches!(
            change,
            AccessChange::Grant(..) | AccessChange::Comment(..) | AccessChange::CreateSchema { .. }
        );
        let node = &self.shared.node;
        node.change_access(self.user.role, change).await?;
        match only_adds {
            true => _ = lease::announce(node, lease::TERM).await,
            false => lease::outlast(node).await?,
        }
        Ok(())
    }
}

/// Whether it is an UPDATE or DELETE that looks at no value, and so needs no right to read.
fn is_blind(statement: &ast::Statement) -> bool {
    match statement {
        ast::Statement::Delete(delete) => {
            delete.selection.is_none() && delete.using.is_none() && delete.returning.is_none()
        }
        ast::Statement::Update(update) => {
            update.selection.is_none()
                && update.from.is_none()
                && update.returning.is_none()
                && update
                    .assignments
                    .iter()
                    .all(|it| is_constant(&it.value) || is_default(&it.value))
        }
        _ => false,
    }
}

fn is_constant(value: &ast::Expr) -> bool {
    use ast::Expr::*;
    match value {
        Value(_) | TypedString(_) => true,
        Nested(expr) | UnaryOp { expr, .. } | Cast { expr, .. } => is_constant(expr),
        Interval(interval) => is_constant(&interval.value),
        Array(ast::Array { elem: parts, .. }) | Tuple(parts) => parts.iter().all(is_constant),
        _ => false,
    }
}
