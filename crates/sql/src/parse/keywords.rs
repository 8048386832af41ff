//! The words that PostgreSQL does not take as a name everywhere, as `pg_get_keywords()` lists them.

use std::collections::HashMap;
use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Class {
    Reserved,
    /// It can name a function or a type, but not a table or column.
    FunctionName,
    /// It can name a table or column, and has a syntax of its own as a function or type.
    ColumnName,
}

const RESERVED: &str = "all analyse analyze and any array as asc asymmetric both case cast check \
    collate column constraint create current_catalog current_date current_role current_time \
    current_timestamp current_user default deferrable desc distinct do else end except false fetch \
    for foreign from grant group having in initially intersect into lateral leading limit \
    localtime localtimestamp not null offset on only or order placing primary references returning \
    select session_user some symmetric table then to trailing true union unique user using \
    variadic when where window with";
const FUNCTION_NAMES: &str = "authorization binary collation concurrently cross current_schema \
    freeze full ilike inner is isnull join left like natural notnull outer overlaps right similar \
    tablesample verbose";
const COLUMN_NAMES: &str = "between bigint bit boolean char character coalesce dec decimal exists \
    extract float greatest grouping inout int integer interval least national nchar none normalize \
    nullif numeric out overlay position precision real row setof smallint substring time timestamp \
    treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces \
    xmlparse xmlpi xmlroot xmlserialize xmltable";

/// The words that begin what may follow a select list.
pub(super) const CLAUSES: &[&str] = &[
    "from",
    "where",
    "group",
    "having",
    "window",
    "order",
    "limit",
    "offset",
    "fetch",
    "for",
    "union",
    "intersect",
    "except",
    "into",
    "on",
    "returning",
    "with",
];
/// The other words that name a result column only after AS.
pub(super) const NEED_AS: &[&str] = &[
    "array",
    "as",
    "char",
    "character",
    "create",
    "day",
    "filter",
    "grant",
    "hour",
    "isnull",
    "minute",
    "month",
    "notnull",
    "over",
    "overlaps",
    "precision",
    "second",
    "to",
    "varying",
    "within",
    "without",
    "year",
];

pub(super) fn class(word: &str) -> Option<Class> {
    static CLASSES: LazyLock<HashMap<&str, Class>> = LazyLock::new(|| {
        let lists = [
            (RESERVED, Class::Reserved),
            (FUNCTION_NAMES, Class::FunctionName),
            (COLUMN_NAMES, Class::ColumnName),
        ];
        let each = |(words, class): (&'static str, _)| words.split(' ').map(move |it| (it, class));
        lists.into_iter().flat_map(each).collect()
    });
    CLASSES.get(&*word.to_ascii_lowercase()).copied()
}

/// The words that are names only in quotes, at least in some places.
pub fn keywords() -> impl Iterator<Item = &'static str> {
    [RESERVED, FUNCTION_NAMES, COLUMN_NAMES].into_iter().flat_map(|words| words.split(' '))
}
