//! Which schema a relation is in, and what a name means to a connection.
//!
//! A relation has one *full name*, by which everything else knows it: `t` in `public`, and `s.t` in the
//! schema `s`. No schema's name has a dot, and no name in `public` begins with a schema's name and a dot.

use std::borrow::Cow;
use std::sync::Arc;

use tidemark_base::{Code, Error, NodeId, Result};

use crate::{Catalog, Relation};

pub const PUBLIC: &str = "public";
/// The schemas that only the system has tables in.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["system", "pg_catalog", "information_schema"];
/// What a connection calls its own temporary schema.
pub const TEMPORARY: &str = "pg_temp";
/// Ends the schema of a [`written`] name. No SQL has it.
const AFTER_SCHEMA: char = '\0';

/// Where a connection looks for a name that has no schema.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SearchPath {
    /// It comes first, and no other connection can use it.
    pub temporary: Option<Arc<str>>,
    /// `None` is `public` alone.
    pub schemas: Option<Arc<[String]>>,
    /// The table of a running `CREATE TABLE AS`, which must not hide another from its own query.
    pub skipped: Option<String>,
}

impl SearchPath {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn lasting(&self) -> impl Iterator<Item = &str> {
        let own = self.schemas.iter().flat_map(|it| it.iter().map(String::as_str));
        own.chain(self.schemas.is_none().then_some(PUBLIC))
    }
}

/// A name as a statement has it, in one text. With a schema it is no relation's full name.
pub fn written(schema: Option<&str>, own: &str) -> String {
    schema.map_or_else(|| own.into(), |schema| format!("{schema}{AFTER_SCHEMA}{own}"))
}

/// The inverse of [`written`].
pub fn parts_of(written: &str) -> (Option<&str>, &str) {
    written.split_once(AFTER_SCHEMA).map_or((None, written), |(schema, own)| (Some(schema), own))
}

/// A written or a full name, for a message.
pub fn shown(name: &str) -> String {
    name.trim_start_matches(AFTER_SCHEMA).replace(AFTER_SCHEMA, ".")
}

pub fn temporary_schema(node: NodeId, token: u64) -> String {
    format!("{TEMPORARY}_{}_{token:016x}", node.0)
}

/// The node of the connection that a temporary schema belongs to.
pub fn node_of_temporary(schema: &str) -> Option<NodeId> {
    let (node, token) = schema.strip_prefix(TEMPORARY)?.strip_prefix('_')?.split_once('_')?;
    node.parse().ok().filter(|_| token.len() == 16).map(NodeId)
}

pub fn undefined_schema(schema: &str) -> Error {
    Code(*b"3F000").error(format!("schema \"{schema}\" does not exist"))
}

impl Relation {
    pub fn temporary_schema(&self) -> Option<&str> {
        Some(self.name.split_once('.')?.0).filter(|it| node_of_temporary(it).is_some())
    }
}

impl Catalog {
    /// This catalog for a connection with that path.
    pub fn searched_by(&self, path: &SearchPath) -> Cow<'_, Self> {
        match self.search_path == *path {
            true => Cow::Borrowed(self),
            false => Cow::Owned(Self { search_path: path.clone(), ..self.clone() }),
        }
    }

    /// The schema of a full name, and the name within that.
    pub fn split<'n>(&self, name: &'n str) -> (&'n str, &'n str) {
        let exists = |it| self.access.schemas.contains_key(it) || node_of_temporary(it).is_some();
        name.split_once('.').filter(|(schema, _)| exists(*schema)).unwrap_or((PUBLIC, name))
    }

    /// The schemas of the path that exist, but for the temporary one.
    pub fn current_schemas(&self) -> impl Iterator<Item = &str> {
        self.search_path
            .lasting()
            .filter(|it| *it == PUBLIC || self.access.schemas.contains_key(*it))
    }

    /// The live relations, without other connections' temporary tables.
    pub fn listed(&self) -> impl Iterator<Item = &Arc<Relation>> {
        let own = self.search_path.temporary.as_deref();
        self.live().filter(move |it| it.temporary_schema().is_none_or(|schema| Some(schema) == own))
    }

    /// The full name for a relation that is created under a written name.
    pub fn name_for_new(&self, written: &str) -> Result<String> {
        let none = || Code(*b"3F000").error("no schema has been selected to create in");
        let (schema, own) = parts_of(written);
        self.name_in(schema.or_else(|| self.current_schemas().next()).ok_or_else(none)?, own)
    }

    fn name_in(&self, schema: &str, own: &str) -> Result<String> {
        match (schema, self.search_path.temporary.as_deref()) {
            (PUBLIC, _) if self.split(own).0 == PUBLIC => Ok(own.into()),
            (PUBLIC, _) => Err(Error::unsupported(format!(
                "the name \"{own}\", which begins with a schema's name and a dot,"
            ))),
            (_, Some(mine)) if schema == TEMPORARY || schema == mine => Ok(format!("{mine}.{own}")),
            _ if self.access.schemas.contains_key(schema) => Ok(format!("{schema}.{own}")),
            _ => Err(undefined_schema(schema)),
        }
    }

    /// The full name that a written name means. If it means nothing, the result is one that
    /// [`Self::find`] reports as missing.
    pub fn resolve(&self, name: &str) -> String {
        let (schema, own) = parts_of(name);
        let within = |schema| self.name_in(schema, own).ok();
        let found = match schema {
            Some(schema) => within(schema),
            None if self.search_path.is_default() => within(PUBLIC),
            None => {
                let path = self
                    .search_path
                    .temporary
                    .as_deref()
                    .into_iter()
                    .chain(self.search_path.lasting());
                let mut all = path
                    .filter_map(within)
                    .filter(|it| Some(it) != self.search_path.skipped.as_ref());
                all.find(|full| self.defined().any(|it| it.name == *full))
            }
        };
        found.unwrap_or_else(|| written(schema.or(Some("")), own))
    }

    /// The live relation that a query's name means, or `42P01`.
    pub fn look_up(&self, schema: Option<&str>, own: &str) -> Result<&Arc<Relation>> {
        self.find(&self.resolve(&written(schema, own)))
    }
}
