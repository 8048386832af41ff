//! The catalog's tables of schemas, views, what depends on what, comments and grants.

use std::collections::BTreeSet;

use tidemark_base::stable_hash;
use tidemark_catalog::access::{Privilege, RoleId};
use tidemark_catalog::names::PUBLIC;
use tidemark_catalog::{Catalog, Relation};

use super::literal;
use super::roles::{self, OWNER_OID};
use super::tables::values;

pub const CATALOG_OID: u64 = 11;
const PUBLIC_OID: u64 = 2200;
/// Above those of other schemas.
const FIRST_TEMPORARY_OID: u64 = 0x6000_0000;
const PG_CLASS: u64 = 1259;
const PG_NAMESPACE: u64 = 2615;
const PG_REWRITE: u64 = 2618;

pub fn schema_oid(catalog: &Catalog, name: &str) -> u64 {
    match catalog.access.schemas.get(name) {
        Some(schema) => schema.oid.into(),
        None if name == PUBLIC => PUBLIC_OID,
        None => FIRST_TEMPORARY_OID + stable_hash(name.as_bytes()) % (1 << 28),
    }
}

/// SQL for a relation's schema, and then for its own name.
pub fn schema_and_name(catalog: &Catalog, relation: &Relation) -> String {
    let (schema, name) = catalog.split(&relation.name);
    format!("{}, {}", literal(schema), literal(name))
}

/// Each one's OID, name, owner's OID, and SQL for its access list.
fn schemas(catalog: &Catalog) -> impl Iterator<Item = (u64, &str, u64, String)> {
    let (access, unlisted) =
        (&*catalog.access, |(oid, name)| (oid, name, OWNER_OID, "NULL".into()));
    let public = (
        PUBLIC_OID,
        PUBLIC,
        OWNER_OID,
        roles::schema_list(access, RoleId::TIDEMARK, &access.creators),
    );
    let own = access.schemas.iter().map(|(name, it)| {
        (it.oid.into(), &**name, it.owner.oid(), roles::schema_list(access, it.owner, &it.creators))
    });
    let temporary =
        catalog.search_path.temporary.as_deref().map(|it| (schema_oid(catalog, it), it));
    let others =
        [(CATALOG_OID, "pg_catalog"), (12, "information_schema")].into_iter().chain(temporary);
    [public].into_iter().chain(others.map(unlisted)).chain(own)
}

/// Each comment, with the OIDs of its object's catalog and of that object, and its column's number or 0.
pub fn comments(catalog: &Catalog) -> impl Iterator<Item = (u64, u64, i32, &str)> {
    let access = &*catalog.access;
    let of_schemas = access
        .schemas
        .values()
        .filter_map(|it| Some((PG_NAMESPACE, it.oid.into(), 0, it.comment.as_deref()?)));
    let of_relations = catalog
        .listed()
        .flat_map(|it| access.comments_on(it).map(|(at, text)| (PG_CLASS, it.oid(), at, text)));
    of_schemas.chain(of_relations)
}

pub fn rows_of(table: &str, catalog: &Catalog) -> Option<String> {
    let views = || catalog.listed().filter(|it| it.is_view());
    let plain = || {
        views().filter(|it| it.is_plain_view()).map(|it| {
            format!("{}, {}", schema_and_name(catalog, it), literal(it.query().unwrap_or_default()))
        })
    };
    Some(match table {
        "pg_namespace" => values(
            "oid nspname:text nspacl:text[] nspowner",
            schemas(catalog).map(|(oid, name, owner, list)| {
                format!("{oid}, {}, {list}, {owner}", literal(name))
            }),
        ),
        "schemata" => values(
            "schema_name:text catalog_name=current_database()",
            schemas(catalog).map(|it| literal(it.1)),
        ),
        "pg_views" => values("schemaname:text viewname:text definition:text", plain()),
        "views" => values(
            "table_catalog=current_database() table_schema:text table_name:text view_definition:text",
            plain(),
        ),
        "pg_description" => values(
            "objoid classoid objsubid description:text",
            comments(catalog)
                .map(|(class, oid, at, text)| format!("{oid}, {class}, {at}, {}", literal(text))),
        ),
        // A view's rule has the OID that a table's key would.
        "pg_rewrite" => values(
            "oid ev_class rulename='_RETURN'",
            views().map(|it| format!("{}, {}", it.oid() + 1, it.oid())),
        ),
        "pg_depend" => values(
            &format!(
                "classid={PG_REWRITE} objid objsubid=0 refclassid={PG_CLASS} refobjid deptype:text"
            ),
            views().flat_map(|view| {
                let needed = view
                    .needs()
                    .into_iter()
                    .filter_map(|id| Some((catalog.get(id).ok()?.oid(), 'n')));
                needed
                    .chain([(view.oid(), 'i')])
                    .map(|(oid, how)| format!("{}, {oid}, '{how}'", view.oid() + 1))
            }),
        ),
        "role_table_grants" | "table_privileges" => values(
            "grantor:text grantee:text table_catalog=current_database() table_schema:text table_name:text privilege_type:text",
            catalog.listed().flat_map(|it| grants(catalog, it)),
        ),
        _ => return None,
    })
}

fn grants(catalog: &Catalog, relation: &Relation) -> Vec<String> {
    let Some(grants) = catalog.access.grants.get(&relation.name) else { return Vec::new() };
    let name = |id: RoleId| match catalog.access.roles.get(&id).filter(|_| id != RoleId::PUBLIC) {
        Some(role) => literal(&role.name),
        None => "'PUBLIC'".into(),
    };
    let granted =
        grants.privileges.iter().flat_map(|(role, held)| held.iter().map(|it| (*role, *it)));
    let all: BTreeSet<_> = granted.chain(Privilege::ALL.map(|it| (grants.owner, it))).collect();
    let row = |(role, privilege): (RoleId, Privilege)| {
        let (table, privilege) =
            (schema_and_name(catalog, relation), privilege.names().0.to_uppercase());
        format!("{}, {}, {table}, '{privilege}'", name(grants.owner), name(role))
    };
    all.into_iter().map(row).collect()
}
