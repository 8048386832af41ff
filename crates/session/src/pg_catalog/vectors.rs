//! The catalog's `int2vector` and `oidvector`, and its functions that give arrays.
//!
//! A vector is a text such as `1 2`. Where a query takes it for an array it becomes one, whose
//! subscripts are higher by one.

use tidemark_base::{Code, Error, Result};
use tidemark_sql::sqlparser::ast::*;
use tidemark_sql::{identifier, parse_name, parse_table};

use super::{Expander, Template, bare, builtin_name, call_of, column_of, literal, parse, text_of};
use tidemark_sql::value::excerpt;

const VECTORS: [&str; 4] = ["indclass", "indkey", "indoption", "i_indoption"];
/// SQL for the vector `$1` as an array.
const ARRAY: &str = "CAST(string_to_array($1, ' ') AS smallint[])";

fn constant<'a>(elements: impl IntoIterator<Item = &'a str>) -> String {
    format!("ARRAY[{}]::text[]", Vec::from_iter(elements.into_iter().map(literal)).join(", "))
}

impl Expander<'_> {
    fn is_vector(&self, expr: &Expr) -> bool {
        self.reads_only_catalog && column_of(expr).is_some_and(|name| VECTORS.contains(&&*name))
    }

    pub(super) fn of_vectors(&self, expr: &Expr) -> Result<Option<Template>> {
        Ok(match expr {
            Expr::CompoundFieldAccess { root, access_chain } => {
                self.access(bare(root), access_chain)
            }
            Expr::AnyOp { left, compare_op, right, .. } if self.is_vector(right) => {
                Some(Template::new(format!("$2 {compare_op} ANY ({ARRAY})"), [&**right, left]))
            }
            Expr::Function(_) if let Some((name, arguments)) = call_of(expr) => {
                self.call_of_arrays(&name, &arguments)?.map(|sql| Template::new(sql, arguments))
            }
            _ => None,
        })
    }

    fn call_of_arrays(&self, name: &str, arguments: &[&Expr]) -> Result<Option<String>> {
        Ok(Some(match (name, arguments) {
            ("current_schemas", [_]) => {
                let named = || self.catalog.current_schemas();
                let temporary = self.catalog.search_path.temporary.as_deref();
                let all = constant(temporary.into_iter().chain(["pg_catalog"]).chain(named()));
                format!("CASE WHEN $1 THEN {all} ELSE {} END", constant(named()))
            }
            ("parse_ident", [name]) => parts_of(name)?,
            (_, [first, ..]) if !self.is_vector(first) => return Ok(None),
            ("unnest" | "cardinality", [_]) => format!("{name}({ARRAY})"),
            ("array_length" | "array_to_string", [_, _]) => format!("{name}({ARRAY}, $2)"),
            ("array_lower" | "array_upper" | "generate_subscripts", [_, _]) => {
                format!("{name}({ARRAY}, $2) - 1")
            }
            _ => return Ok(None),
        }))
    }

    /// `vector[index]`, or a field of the record that `_pg_expandarray` gives.
    fn access(&self, root: &Expr, chain: &[AccessExpr]) -> Option<Template> {
        let field = match chain {
            [AccessExpr::Subscript(Subscript::Index { index })] if self.is_vector(root) => {
                return Some(Template::new(format!("({ARRAY})[$2 + 1]"), [root, index]));
            }
            [AccessExpr::Dot(field)] => column_of(field)?,
            _ => return None,
        };
        if let Expr::CompoundIdentifier(parts) = root
            && let [table, record] = &parts[..]
        {
            return Some(Template::new(format!("{table}.{}", field_column(record, &field)), []));
        }
        let whole = expanded(root)?;
        let array = if self.is_vector(whole) { ARRAY } else { "$1" };
        match &*field {
            "x" => Some(Template::new(format!("unnest({array})"), [whole])),
            "n" => Some(Template::new(format!("generate_subscripts({array}, 1)"), [whole])),
            _ => None,
        }
    }

    /// In FROM, a function that gives one array becomes a query of it, and a vector becomes an array.
    pub(super) fn of_function_in_from(&mut self, factor: &mut TableFactor) -> Result<()> {
        let TableFactor::Table { name, args: Some(list), alias, .. } = factor else {
            return Ok(());
        };
        let own = builtin_name(name).map(|(name, _)| name).unwrap_or_default();
        if let ("current_schemas" | "parse_ident" | "string_to_array", Some(alias)) = (&*own, alias)
        {
            let arguments = Vec::from_iter(list.args.iter().map(ToString::to_string)).join(", ");
            let sql = format!("(SELECT {own}({arguments}) AS {0}) AS {0}", alias.name);
            *factor = parse(&sql, parse_table)?.relation;
            return Ok(());
        }
        for argument in list.args.iter_mut().filter(|_| own == "unnest") {
            if let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = argument
                && self.is_vector(value)
            {
                *value = self.fill(Template::new(ARRAY, [&*value]))?;
            }
        }
        Ok(())
    }

    /// A record of `_pg_expandarray` becomes the two columns `name.x` and `name.n`.
    pub(super) fn split_records(&mut self, select: &mut Select) -> Result<()> {
        for item in std::mem::take(&mut select.projection) {
            match &item {
                SelectItem::ExprWithAlias { expr, alias } if expanded(expr).is_some() => {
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

/// The argument, if this is a call of `_pg_expandarray`.
fn expanded(expr: &Expr) -> Option<&Expr> {
    let (name, arguments) = call_of(expr)?;
    arguments.first().copied().filter(|_| name == "_pg_expandarray")
}

fn field_column(record: &Ident, field: &str) -> Ident {
    Ident::with_quote('"', format!("{}.{field}", identifier(record)))
}

fn parts_of(name: &Expr) -> Result<String> {
    let text = text_of(name).ok_or_else(|| Error::unsupported("parse_ident of a variable"))?;
    let parts = parse_name(text).map_err(|_| {
        Code::INVALID_PARAMETER
            .error(format!("string is not a valid identifier: {}", excerpt(text)))
    })?;
    Ok(constant(parts.iter().map(identifier).collect::<Vec<_>>().iter().map(String::as_str)))
}
