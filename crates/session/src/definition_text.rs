//! `SHOW CREATE`: the statement that would make a table or view as it is now.

use std::ops::ControlFlow;

use itertools::Itertools;
use tidemark_catalog::{Catalog, Check, Kind, Relation};
use tidemark_sql::sqlparser::ast::{Expr, Ident, visit_expressions_mut};

use crate::connection::duration_text;
use crate::pg_catalog::{literal, shown};

pub fn of(relation: &Relation, catalog: &Catalog) -> String {
    let (schema, name) = catalog.split(&relation.name);
    let start = format!(
        "CREATE {} {}.{}",
        relation.sort().name().to_uppercase(),
        shown(schema),
        shown(name)
    );
    let options =
        options(relation).map(|(name, value)| format!("{name} = {}", literal(&value))).join(", ");
    let with = if options.is_empty() { options } else { format!(" WITH ({options})") };
    match relation.query() {
        Some(query) => format!("{start}{with} AS {query}"),
        None => format!("{start} (\n  {}\n){with}", elements(relation).join(",\n  ")),
    }
}

fn elements(table: &Relation) -> Vec<String> {
    let column = |at: usize| {
        let column = table.declared(at);
        let default = table.default_at(at).map(|sql| format!(" DEFAULT {sql}")).unwrap_or_default();
        let required = if column.nullable { "" } else { " NOT NULL" };
        format!(
            "{} {}{required}{default}",
            shown(&column.name),
            column.data_type.with_digits(table.digits_at(at))
        )
    };
    let mut elements: Vec<_> = table.visible().into_iter().map(column).collect();
    if let Kind::Keyed { primary_key } = &table.kind {
        let name = table.design.key_name.as_ref().map(|it| format!("CONSTRAINT {} ", shown(it)));
        elements.push(format!(
            "{}PRIMARY KEY ({})",
            name.unwrap_or_default(),
            primary_key.iter().map(|&at| shown(&table.columns[at].name)).join(", ")
        ));
    }
    let constraint = |it: &Check| format!("CONSTRAINT {} {}", shown(&it.name), of_check(table, it));
    elements.extend(table.design.checks.iter().map(constraint));
    elements
}

/// A check, with the names that its columns have now.
pub fn of_check(table: &Relation, check: &Check) -> String {
    let renamed = tidemark_sql::parse_expr(&check.sql).map(|mut expr| {
        let _ = visit_expressions_mut(&mut expr, |part| {
            if let Expr::Identifier(name) = part
                && let Some(&id) = check.columns.get(&tidemark_sql::identifier(name))
            {
                *name = Ident::new(shown(&table.columns[table.position_of_id(id)].name));
            }
            ControlFlow::<()>::Continue(())
        });
        expr.to_string()
    });
    format!("CHECK ({})", renamed.as_ref().unwrap_or(&check.sql))
}

fn options(relation: &Relation) -> impl Iterator<Item = (&'static str, String)> {
    let column = |at: Option<usize>| at.map(|at| relation.columns[at].name.clone());
    let all = [
        ("shard_by", column(relation.shard_by())),
        ("time_column", column(relation.time_column)),
        ("retention", relation.retention.and_then(|it| it.interval())),
        ("cold_after", relation.cold_after.map(duration_text)),
        ("state_limit", relation.state_limit_bytes.map(|bytes| format!("{bytes}B"))),
    ];
    all.into_iter().filter_map(|(name, value)| Some((name, value?)))
}
