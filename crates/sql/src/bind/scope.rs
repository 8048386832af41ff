//! What the names of columns mean in a clause.

use std::rc::Rc;

use arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast;
use tidemark_base::{Code, Error, Result};

use super::{Binder, Typed};
use crate::{error, refusal};

/// The hidden column that a function's alias stands for, if it gives one value a row. No name has a NUL.
const WHOLE: &str = "\0whole";

/// The tables and columns of a FROM clause.
#[derive(Clone, Default)]
pub(super) struct Scope {
    pub(super) tables: Vec<String>,
    pub(super) columns: Rc<Vec<ScopeColumn>>,
}

#[derive(Clone)]
pub(super) struct ScopeColumn {
    pub(super) table: Option<String>,
    pub(super) name: String,
    pub(super) value: Typed,
    pub(super) visibility: Visibility,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Visibility {
    Plain,
    /// Can be named, but is in no `*`.
    Hidden,
    /// Merged with another by USING, so it can be reached only through its table.
    Merged,
    /// Made by USING of two numerics, and it is not known whose scale PostgreSQL would show.
    Refused,
}

impl ScopeColumn {
    fn unless_refused(&self) -> Result<&Self> {
        if self.visibility != Visibility::Refused {
            return Ok(self);
        }
        let construct = format!("the USING column \"{}\" of numbers with these scales", self.name);
        Err(refusal(construct, "name it with one of its tables"))
    }
}

/// Where an expression stands.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub(super) scope: &'a Scope,
    /// For messages.
    pub(super) clause: &'static str,
    pub(super) allows_aggregates: bool,
    /// The WINDOW clause, where window functions are allowed.
    pub(super) windows: Option<&'a [ast::NamedWindowDefinition]>,
}

impl Scope {
    /// A place that allows neither aggregates nor window functions.
    pub(super) fn at(&self, clause: &'static str) -> Place<'_> {
        Place { scope: self, clause, allows_aggregates: false, windows: None }
    }

    pub(super) fn find(&self, table: Option<&str>, name: &str) -> Result<Option<&ScopeColumn>> {
        let mut matches = self.columns.iter().filter(|column| {
            column.name == name
                && match table {
                    Some(_) => column.table.as_deref() == table,
                    None => column.visibility != Visibility::Merged,
                }
        });
        match (matches.next(), matches.next()) {
            (_, Some(_)) => Err(ambiguous("column reference", name)),
            (column, None) => column.map(ScopeColumn::unless_refused).transpose(),
        }
    }

    /// Lets the name of its one table stand for the first column.
    pub(super) fn with_first_as_whole(mut self) -> Self {
        let whole = ScopeColumn {
            name: WHOLE.into(),
            visibility: Visibility::Hidden,
            ..self.columns[0].clone()
        };
        Rc::make_mut(&mut self.columns).push(whole);
        self
    }

    /// The columns of `*` or `table.*`.
    pub(super) fn star(&self, table: Option<&str>) -> Result<Vec<&ScopeColumn>> {
        if let Some(table) = table.filter(|&table| !self.has_table(table)) {
            return Err(missing_table(table));
        }
        let included = |column: &&ScopeColumn| match table {
            Some(_) => column.table.as_deref() == table && column.visibility != Visibility::Hidden,
            None => matches!(column.visibility, Visibility::Plain | Visibility::Refused),
        };
        self.columns.iter().filter(included).map(ScopeColumn::unless_refused).collect()
    }

    /// This scope's columns, then another's.
    pub(super) fn beside(mut self, other: Self) -> Result<Self> {
        if let Some(table) = other.tables.iter().find(|table| self.has_table(table)) {
            let message = format!("table name \"{table}\" specified more than once");
            return Err(Code(*b"42712").error(message));
        }
        self.tables.extend(other.tables);
        Rc::make_mut(&mut self.columns).extend(other.columns.iter().cloned());
        Ok(self)
    }

    /// Whether a column of the plan is one of these.
    pub(super) fn has(&self, column: &datafusion::common::Column) -> bool {
        self.columns.iter().any(|known| known.value.expr.try_as_col() == Some(column))
    }

    fn has_table(&self, table: &str) -> bool {
        self.tables.iter().any(|name| name == table)
    }
}

impl Binder<'_> {
    pub(super) fn column(&self, scope: &Scope, table: Option<&str>, name: &str) -> Result<Typed> {
        let scopes = [scope].into_iter().chain(self.outer.iter().rev().map(|query| &query.scope));
        for (level, scope) in scopes.clone().enumerate() {
            match (scope.find(table, name)?, table) {
                (Some(column), _) if level == 0 => return Ok(column.value.clone()),
                (Some(column), _) => return seen_from_inside(column.value.clone()),
                (None, Some(table)) if scope.has_table(table) => {
                    refuse_system_column(name)?;
                    let message = format!("column {table}.{name} does not exist");
                    return Err(Code::UNDEFINED_COLUMN.error(message));
                }
                (None, _) => {}
            }
        }
        let named = scopes.clone().find(|scope| table.is_none() && scope.has_table(name));
        if named.is_some_and(|scope| matches!(scope.find(Some(name), WHOLE), Ok(Some(_)))) {
            return self.column(scope, Some(name), WHOLE);
        }
        if table.is_none() && scopes.clone().any(|scope| !scope.tables.is_empty()) {
            refuse_system_column(name)?;
        }
        Err(match table {
            Some(table) => missing_table(table),
            None if { scopes }.any(|scope| scope.has_table(name)) => {
                refusal(format!("the whole row \"{name}\" as a value"), "name its columns")
            }
            None if matches!(name, "_region" | "_position" | "_ordinal") && self.for_view => {
                Error::unsupported(format!("{name} in a view"))
            }
            None => Code::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist")),
        })
    }
}

fn refuse_system_column(name: &str) -> Result<()> {
    match matches!(name, "ctid" | "tableoid" | "xmin" | "xmax" | "cmin" | "cmax") {
        true => Err(Error::unsupported(format!("the system column {name}"))),
        false => Ok(()),
    }
}

/// A value of a query as its subqueries refer to it. Names are unique, so they tell the levels apart.
pub(super) fn seen_from_inside(value: Typed) -> Result<Typed> {
    let data_type = value.type_or_text();
    let outer = value.expr.transform_up(|expr| match expr {
        Expr::Column(column) => {
            let field = Field::new(&column.name, data_type.arrow(), true);
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field.into(), column)))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(Typed::new(outer.map_err(error)?.data, data_type))
}

pub(super) fn ambiguous(what: &str, name: &str) -> Error {
    Code::AMBIGUOUS_COLUMN.error(format!("{what} \"{name}\" is ambiguous"))
}

fn missing_table(table: &str) -> Error {
    Code::UNDEFINED_TABLE.error(format!("missing FROM-clause entry for table \"{table}\""))
}
