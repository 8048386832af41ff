//! What asyncpg asks before it sends a list: the types of the arrays' elements. Its query is recursive,
//! for domains, ranges and records, so it is answered by one that does without those.

use pgwire::api::Type;

const RECURSIVE_START: &str = "WITH RECURSIVE typeinfo_tree(
    oid, ns, name, kind, basetype, elemtype, elemdelim,
    range_subtype, attrtypoids, attrnames, depth)";

const OF_ARRAYS: &str = "SELECT typarray AS oid, 'pg_catalog' AS ns, '_' || typname AS name, \
    typtype AS kind, NULL::int AS basetype, t.oid AS elemtype, typdelim AS elemdelim, \
    NULL::int AS range_subtype, NULL::text AS attrtypoids, NULL::text AS attrnames, 0 AS depth, \
    NULL::text AS basetype_name, format_type(t.oid, -1) AS elemtype_name, \
    NULL::text AS range_subtype_name FROM pg_catalog.pg_type t WHERE typarray = ANY($1)";

/// The query that stands for that one, and the types of its parameters.
pub fn lookup_of_types(sql: &[u8]) -> Option<(&'static [u8], Vec<i32>)> {
    let parameters = || vec![Type::OID_ARRAY.oid().cast_signed()];
    sql.starts_with(RECURSIVE_START.as_bytes()).then(|| (OF_ARRAYS.as_bytes(), parameters()))
}
