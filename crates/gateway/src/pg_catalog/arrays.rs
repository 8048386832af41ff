//! Arrays of names and of numbers, which is all that the catalog has.
//!
//! An array is a text, in which a control character ends each element. There are no NULL elements.

use std::ops::ControlFlow;

use tidemark_base::{Code, Error, Result};
use tidemark_sql::identifier;
use tidemark_sql::sqlparser::ast::*;
use tidemark_sql::{parse_expr, parse_name, parse_table};

use super::tables::{keyed, values};
use super::{Expander, Template, bare, call_of, column_of, literal, parse, text_of};
use crate::value::excerpt;

const END: &str = "chr(31)";
/// The catalog's columns that hold numbers, as `{1,2}` or `1 2`, and the subscript of their first.
const NUMBER_COLUMNS: [(&str, i32); 6] = [
    ("conkey", 1),
    ("confkey", 1),
    ("indclass", 0),
    ("indkey", 0),
    ("indoption", 0),
    ("i_indoption", 0),
];
/// The table that a query's set-returning functions are joined to. Its column `n` counts from 1.
const ELEMENTS: &str = "_elements";

/// The subscript of the first of a column's numbers, if it is such a column.
fn first_number(array: &Expr) -> Option<i32> {
    let name = column_of(array)?;
    NUMBER_COLUMNS.iter().find(|(column, _)| *column == name).map(|(_, first)| *first)
}

/// SQL for the array `$1`.
fn elements(array: &Expr) -> String {
    match first_number(array) {
        Some(_) => format!("(translate(btrim($1, '{{}}'), ', ', repeat({END}, 2)) || {END})"),
        None => "$1".into(),
    }
}

fn length(array: &Expr) -> String {
    format!("(length({0}) - length(replace({0}, {END}, '')))", elements(array))
}

/// SQL for the element of `$1` at a position that counts from 1.
fn element(array: &Expr, position: &str) -> String {
    let (list, length) = (elements(array), length(array));
    let text = format!(
        "CASE WHEN {position} BETWEEN 1 AND {length} \
         THEN split_part({list}, {END}, CAST(greatest({position}, 1) AS int)) END"
    );
    if first_number(array).is_some() { format!("CAST({text} AS int)") } else { text }
}

fn constant<'a>(elements: impl IntoIterator<Item = &'a str>) -> String {
    let ended: String = elements.into_iter().map(|element| format!("{element}\u{1f}")).collect();
    format!("{}::text", literal(&ended))
}

fn makes_array(expr: &Expr) -> bool {
    const MAKERS: &str = "array array_agg current_schemas parse_ident string_to_array";
    call_of(expr).is_some_and(|(name, _)| MAKERS.split(' ').any(|maker| maker == name))
}

impl Expander<'_> {
    pub(super) fn of_arrays(&mut self, expr: &Expr) -> Result<Option<Template>> {
        Ok(match expr {
            _ if !self.has_arrays => None,
            Expr::CompoundFieldAccess { root, access_chain } => access(root, access_chain),
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. }
                if first_number(right).is_some() || makes_array(right) =>
            {
                let sql = format!("strpos({END} || {}, {END} || $2 || {END}) > 0", elements(right));
                Some(Template::new(sql, [&**right, left]))
            }
            Expr::Function(function) if let Some((name, arguments)) = call_of(expr) => {
                match (name.as_str(), &function.args) {
                    ("array_agg", _) => self.aggregate(function)?,
                    ("array", FunctionArguments::Subquery(query)) => self.collect(query)?,
                    ("current_schemas", _) if arguments.len() == 1 => {
                        let named = || self.catalog.current_schemas();
                        let implied = self
                            .catalog
                            .search_path
                            .temporary
                            .as_deref()
                            .into_iter()
                            .chain(["pg_catalog"]);
                        let (all, named) = (constant(implied.chain(named())), constant(named()));
                        Some(Template::new(
                            format!("CASE WHEN $1 THEN {all} ELSE {named} END"),
                            arguments,
                        ))
                    }
                    _ => call(&name, &arguments)?.map(|sql| Template::new(sql, arguments)),
                }
            }
            _ => None,
        })
    }

    /// `array_agg`, with the clauses that it has.
    fn aggregate(&mut self, function: &Function) -> Result<Option<Template>> {
        let mut function = function.clone();
        let FunctionArguments::List(list) = &mut function.args else { return Ok(None) };
        let [FunctionArg::Unnamed(FunctionArgExpr::Expr(value))] = &mut list.args[..] else {
            return Ok(None);
        };
        *value = self.fill(Template::new(format!("$1::text || {END}"), [&*value]))?;
        let nothing = Expr::value(Value::SingleQuotedString(String::new()));
        list.args.push(FunctionArg::Unnamed(FunctionArgExpr::Expr(nothing)));
        function.name = ObjectName::from(vec![Ident::new("string_agg")]);
        Ok(Some(Template("$1".into(), vec![Expr::Function(function)])))
    }

    /// `ARRAY(query)`, for a query that is in no order or in that of its one column.
    fn collect(&mut self, query: &Query) -> Result<Option<Template>> {
        let mut query = query.clone();
        let is_sorted = query.order_by.take().is_none_or(|order| order.to_string() == "ORDER BY 1");
        let SetExpr::Select(select) = &mut *query.body else { return Ok(None) };
        let is_plain = query.limit_clause.is_none() && select.distinct.is_none();
        let (
            [SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }],
            true,
        ) = (&mut select.projection[..], is_sorted && is_plain)
        else {
            return Ok(None);
        };
        *value = self.fill(Template::new("array_agg($1 ORDER BY $1)", [&*value]))?;
        Ok(Some(Template("coalesce($1, '')".into(), vec![Expr::Subquery(Box::new(query))])))
    }

    /// Has the arrays of a result spelled as clients expect, and returns their places.
    pub(super) fn show_arrays(&mut self, query: &mut Query) -> Result<Vec<usize>> {
        let (SetExpr::Select(select), true) = (&mut *query.body, self.has_arrays) else {
            return Ok(Vec::new());
        };
        let escaped = r#"replace(replace(left($1, -1), '\', '\\'), '"', '\"')"#;
        let quoted = format!(r#"'"' || replace({escaped}, {END}, '","') || '"'"#);
        let sql = format!(
            "'{{' || CASE WHEN $1 ~ '^([a-z0-9_]+\u{1f})*$' AND $1 !~ 'null' \
             THEN array_to_string($1, ',') ELSE {quoted} END || '}}'"
        );
        let mut places = Vec::new();
        for (index, item) in select.projection.iter_mut().enumerate() {
            super::keep_name(item);
            match item {
                SelectItem::ExprWithAlias { expr, .. } if makes_array(expr) => {
                    *expr = self.fill(Template::new(&sql, [&*expr]))?;
                    places.push(index);
                }
                SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..) => break,
                _ => {}
            }
        }
        Ok(places)
    }

    /// A function in FROM that gives one array becomes a query of it.
    pub(super) fn select_array(&mut self, factor: &mut TableFactor) -> Result<()> {
        if let TableFactor::Table { name, args: Some(list), alias: Some(alias), .. } = factor
            && let arguments = list.args.iter().map(ToString::to_string).collect::<Vec<_>>()
            && let call = format!("{name}({})", arguments.join(", "))
            && makes_array(&parse(&call, parse_expr)?)
        {
            let sql = format!("(SELECT {call} AS {0}) AS {0}", alias.name);
            *factor = parse(&sql, parse_table)?.relation;
        }
        Ok(())
    }

    /// Gives a select that unnests a key's columns one row for each of them. The records of
    /// `_pg_expandarray` become the two columns `name.x` and `name.n`.
    pub(super) fn join_elements(&mut self, select: &mut Select) -> Result<()> {
        let unnested = visit_expressions(&select.projection, |expr| match unnested(expr) {
            Some(array) => ControlFlow::Break(array.clone()),
            None => ControlFlow::Continue(()),
        });
        let ControlFlow::Break(array) = unnested else { return Ok(()) };
        let longest = keyed(self.catalog).map(|(_, key)| key.len()).max().unwrap_or(1);
        let positions = values("n", (1..=longest).map(|n| n.to_string()));
        let positions = format!("({positions}) AS {ELEMENTS}");
        select.from.push(parse(&positions, parse_table)?);
        let condition = select.selection.take().unwrap_or(Expr::value(Value::Boolean(true)));
        let sql = format!("$2 AND {ELEMENTS}.n <= {}", length(&array));
        select.selection = Some(self.fill(Template(sql, vec![array, condition]))?);
        for item in std::mem::take(&mut select.projection) {
            match &item {
                SelectItem::ExprWithAlias { expr, alias }
                    if call_of(expr).is_some_and(|(name, _)| name == "_pg_expandarray") =>
                {
                    for field in ["x", "n"] {
                        let expr = self.fill(Template::new(format!("($1).{field}"), [expr]))?;
                        let alias = field_column(alias, field);
                        select.projection.push(SelectItem::ExprWithAlias { expr, alias });
                    }
                }
                _ => select.projection.push(item),
            }
        }
        Ok(())
    }
}

/// The column of numbers that a set-returning function goes through.
fn unnested(expr: &Expr) -> Option<&Expr> {
    let (name, arguments) = call_of(expr)?;
    let returns_set = matches!(&*name, "unnest" | "generate_subscripts" | "_pg_expandarray");
    arguments.first().copied().filter(|array| returns_set && first_number(array).is_some())
}

fn field_column(record: &Ident, field: &str) -> Ident {
    Ident::with_quote('"', format!("{}.{field}", identifier(record)))
}

/// `array[index]`, `table.array[index]` or `(record).field`.
fn access(root: &Expr, chain: &[AccessExpr]) -> Option<Template> {
    let position = format!("{ELEMENTS}.n");
    match (bare(root), chain) {
        (array, [AccessExpr::Subscript(Subscript::Index { index })]) => {
            let position = format!("($2 + {})", 1 - first_number(array).unwrap_or(1));
            Some(Template::new(element(array, &position), [array, index]))
        }
        (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column)), index]) => {
            let column = Expr::CompoundIdentifier(vec![table.clone(), column.clone()]);
            access(&column, std::slice::from_ref(index))
        }
        (record, [AccessExpr::Dot(field)]) => match (record, column_of(field)?.as_str()) {
            (Expr::CompoundIdentifier(parts), field) if let [table, record] = &parts[..] => {
                Some(Template::new(format!("{table}.{}", field_column(record, field)), []))
            }
            (_, "n") => unnested(record).map(|_| Template::new(position, [])),
            (_, "x") => unnested(record).map(|it| Template::new(element(it, &position), [it])),
            _ => None,
        },
        _ => None,
    }
}

fn call(name: &str, arguments: &[&Expr]) -> Result<Option<String>> {
    let first = arguments.first().and_then(|array| first_number(array));
    let last = |array| format!("nullif({}, 0)", length(array));
    Ok(Some(match (name, arguments) {
        ("array_length", [array, _]) => last(array),
        ("array_upper", [array, _]) => format!("{} - {}", last(array), 1 - first.unwrap_or(1)),
        ("array_lower", [array, _]) => format!("{} * 0 + {}", last(array), first.unwrap_or(1)),
        // psql joins the options of a table to those of its TOAST table, and we have neither.
        ("array_to_string", [array, _]) if array.to_string().contains("reloptions") => {
            "NULL::text".into()
        }
        ("array_to_string", [array, _]) => {
            format!("replace(left({}, -1), {END}, $2)", elements(array))
        }
        ("string_to_array", [_, _]) => {
            format!("CASE $1 WHEN '' THEN '' ELSE replace($1, $2, {END}) || {END} END")
        }
        ("parse_ident", [name]) => parts_of(name)?,
        ("unnest", [array]) if first.is_some() => element(array, &format!("{ELEMENTS}.n")),
        ("generate_subscripts", [_, _]) if let Some(first) = first => {
            format!("{ELEMENTS}.n - {}", 1 - first)
        }
        _ => return Ok(None),
    }))
}

fn parts_of(name: &Expr) -> Result<String> {
    let text = text_of(name).ok_or_else(|| Error::unsupported("parse_ident of a variable"))?;
    let parts = parse_name(text).map_err(|_| {
        Code::INVALID_PARAMETER
            .error(format!("string is not a valid identifier: {}", excerpt(text)))
    })?;
    Ok(constant(parts.iter().map(identifier).collect::<Vec<_>>().iter().map(String::as_str)))
}
