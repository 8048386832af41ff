//! Schemas, who may create in them, and what is granted on new relations.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::release::replays_before;
use tidemark_base::{Code, Error, Result};

use super::change::{Edit, RESERVED_NAME, distinct, include};
use super::{Access, Privilege, RoleId, RoleName};
use crate::names::{PUBLIC, SYSTEM_SCHEMAS, node_of_temporary, undefined_schema};

/// Every node holds them all, in each recent version of the catalog.
const MAX_SCHEMAS: usize = 10_000;
const MAX_DEFAULT_GRANTS: usize = 10_000;
/// Above the OIDs of relations.
const FIRST_OID: u32 = 0x5000_0000;
pub(super) const DUPLICATE_SCHEMA: Code = Code(*b"42P06");

/// Any but `public`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub oid: u32,
    pub owner: RoleId,
    /// Who else may create in it.
    pub creators: BTreeSet<RoleId>,
    pub comment: Option<Arc<str>>,
}

impl Schema {
    pub(super) fn hand_to(&mut self, owner: RoleId) {
        let old = std::mem::replace(&mut self.owner, owner);
        if !replays_before(5) && self.creators.remove(&old) {
            self.creators.insert(owner);
        }
    }
}

/// Who gets a privilege on the relations that a role creates in a schema, or in any.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DefaultGrant {
    pub creator: RoleId,
    pub schema: Option<String>,
    pub grantee: RoleId,
    pub privilege: Privilege,
}

/// `ALTER DEFAULT PRIVILEGES`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DefaultsChange {
    pub creators: Vec<RoleName>,
    /// Without any, it is for all.
    pub schemas: Vec<String>,
    pub privileges: BTreeSet<Privilege>,
    pub grantees: Vec<RoleName>,
    pub is_held: bool,
}

impl Access {
    /// Whoever may create anywhere may have temporary tables too.
    pub(super) fn may_create_in(&self, schema: &str, roles: &BTreeSet<RoleId>) -> bool {
        let admits = |it: &Schema| roles.contains(&it.owner) || !roles.is_disjoint(&it.creators);
        match self.schemas.get(schema) {
            Some(schema) => admits(schema),
            None if !roles.is_disjoint(&self.creators) => true,
            None if node_of_temporary(schema).is_none() => false,
            None => {
                !roles.is_disjoint(&self.temporary_creators) || self.schemas.values().any(admits)
            }
        }
    }

    pub(super) fn default_privileges(
        &self,
        creator: RoleId,
        schema: &str,
    ) -> BTreeMap<RoleId, BTreeSet<Privilege>> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for grant in &self.default_grants {
            if grant.creator == creator && grant.schema.as_ref().is_none_or(|it| it == schema) {
                all.entry(grant.grantee).or_default().insert(grant.privilege);
            }
        }
        all
    }

    /// What a role has privileges on, besides relations.
    pub(super) fn other_privileges_of(&self, role: RoleId) -> Option<String> {
        let schemas = self.schemas.iter().map(|(name, it)| (&**name, &it.creators));
        let schema = schemas.chain([(PUBLIC, &self.creators)]).find(|it| it.1.contains(&role));
        let has_defaults =
            self.default_grants.iter().any(|it| [it.creator, it.grantee].contains(&role));
        let other = (self.temporary_creators.contains(&role)
            || self.schema_creators.contains(&role))
        .then_some("the database");
        let other = other.or(has_defaults.then_some("future tables"));
        schema.map(|(name, _)| format!("schema {name}")).or(other.map(Into::into))
    }

    pub(super) fn revoke_other_privileges(&mut self, role: RoleId) {
        self.creators.remove(&role);
        self.schema_creators.remove(&role);
        self.temporary_creators.remove(&role);
        self.schemas.values_mut().for_each(|it| _ = it.creators.remove(&role));
        self.default_grants.retain(|it| ![it.creator, it.grantee].contains(&role));
    }
}

impl Edit<'_> {
    pub(super) fn create_schema(&mut self, name: String, owner: &RoleName) -> Result<()> {
        if name == PUBLIC
            || SYSTEM_SCHEMAS.contains(&&*name)
            || self.access.schemas.contains_key(&name)
        {
            return Err(DUPLICATE_SCHEMA.error(format!("schema \"{name}\" already exists")));
        }
        let owner = self.role(owner)?;
        if !self.access.schema_creators.iter().any(|it| self.rights.includes(*it)) {
            self.rights.check_administrator("create a schema without CREATE on the database")?;
        }
        if !self.rights.includes(owner) {
            self.rights.check_administrator("create a schema for another role")?;
        }
        if name.starts_with("pg_") || name.contains('.') {
            return Err(RESERVED_NAME.error("a schema's name cannot begin with pg_, or have a dot"));
        }
        let begins_with_it = |other: &&String| other.split_once('.').is_some_and(|it| it.0 == name);
        if let Some(other) = self.catalog.defined().map(|it| &it.name).find(begins_with_it) {
            let message =
                format!("\"{other}\" in public would seem to be in schema {name}; rename it");
            return Err(RESERVED_NAME.error(message));
        }
        if self.access.schemas.len() == MAX_SCHEMAS {
            return Err(
                Code::LIMIT_EXCEEDED.error(format!("a cluster has at most {MAX_SCHEMAS} schemas"))
            );
        }
        let oid = self.access.schemas.values().map(|it| it.oid + 1).max().unwrap_or(FIRST_OID);
        let schema = Schema { oid, owner, creators: BTreeSet::new(), comment: None };
        self.access.schemas.insert(name, schema);
        Ok(())
    }

    pub(super) fn own_schema(&mut self, name: &str) -> Result<&mut Schema> {
        match self.access.schemas.get_mut(name) {
            Some(schema) if self.rights.includes(schema.owner) => Ok(schema),
            Some(_) => {
                Err(Code::INSUFFICIENT_PRIVILEGE.error(format!("must be owner of schema {name}")))
            }
            None if name == PUBLIC => {
                Err(Error::unsupported("dropping or changing the schema public"))
            }
            None => Err(undefined_schema(name)),
        }
    }

    pub(super) fn drop_schema(&mut self, name: &str, cascade: bool) -> Result<()> {
        self.own_schema(name)?;
        if let Some(relation) =
            self.catalog.defined().find(|it| self.catalog.split(&it.name).0 == name)
        {
            if cascade {
                let message = format!("another connection has created \"{}\"", relation.name);
                return Err(Code::RETRY.error(message));
            }
            return Err(Code::DEPENDENT_OBJECTS.error(format!(
                "cannot drop schema {name} because it has {}; use CASCADE to drop that too",
                relation.name
            )));
        }
        self.access.schemas.remove(name);
        self.access.default_grants.retain(|it| it.schema.as_deref() != Some(name));
        Ok(())
    }

    pub(super) fn set_schema_owner(&mut self, name: &str, owner: &RoleName) -> Result<()> {
        self.rights.check_administrator("give a schema to another role")?;
        let owner = self.role(owner)?;
        self.own_schema(name)?.hand_to(owner);
        Ok(())
    }

    pub(super) fn creators_in(&mut self, schema: &str) -> Result<&mut BTreeSet<RoleId>> {
        if schema != PUBLIC {
            return Ok(&mut self.own_schema(schema)?.creators);
        }
        self.rights.check_administrator("say who may create").map(|()| &mut self.access.creators)
    }

    pub(super) fn check_schemas(&self, names: &[String]) -> Result<()> {
        let missing =
            names.iter().find(|it| *it != PUBLIC && !self.access.schemas.contains_key(*it));
        missing.map_or(Ok(()), |name| Err(undefined_schema(name)))
    }

    pub(super) fn set_default_privileges(&mut self, change: &DefaultsChange) -> Result<()> {
        self.check_schemas(&change.schemas)?;
        let schemas = distinct(&change.schemas).cloned().map(Some);
        let schemas: Vec<_> = schemas.chain(change.schemas.is_empty().then_some(None)).collect();
        let grantees: Vec<_> =
            distinct(&change.grantees).map(|it| self.grantee(it)).collect::<Result<_>>()?;
        let kept = if change.is_held { self.access.default_grants.len() } else { 0 };
        if kept + distinct(&change.creators).count() * schemas.len() * grantees.len()
            > MAX_DEFAULT_GRANTS
        {
            let message = format!("a cluster has at most {MAX_DEFAULT_GRANTS} default privileges");
            return Err(Code::LIMIT_EXCEEDED.error(message));
        }
        for creator in distinct(&change.creators) {
            let creator = self.role(creator)?;
            if !self.rights.includes(creator) {
                self.rights.check_administrator("change another role's default privileges")?;
            }
            for (schema, &grantee) in
                schemas.iter().flat_map(|it| grantees.iter().map(move |to| (it, to)))
            {
                for &privilege in &change.privileges {
                    let grant =
                        DefaultGrant { creator, schema: schema.clone(), grantee, privilege };
                    include(&mut self.access.default_grants, grant, change.is_held);
                }
            }
        }
        Ok(())
    }
}
