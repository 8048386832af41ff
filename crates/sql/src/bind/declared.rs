//! Which columns of a result have a scale, a length or digits of a second that someone declared.
//!
//! `1.5` and `sum(price)` are held with one scale, but their type in SQL is plain `numeric`. A table
//! that is made from them must not round the values that it is given later. Likewise `lag(code)` has
//! no limit on its length.

use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::Expr as Sql;
use tidemark_catalog::ColumnType::{self, *};
use tidemark_catalog::Relation;

use super::call::function_name;
use super::{Binder, Rows, Typed};
use crate::types::{is_integer, is_text};
use crate::{column_type, without_digits};

/// Where the scale of a `numeric(p,s)` or the length of a `varchar(n)` comes from.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Modifier {
    Inferred,
    /// The value is a view's, or one of several that may all be declared.
    #[default]
    Unknown,
    Declared,
    /// The value is a `timestamp(p)` or a `time(p)`.
    Digits(u8),
}

impl Modifier {
    /// That of a column that is made of two.
    pub(super) fn common(self, other: Self) -> Self {
        match (self, other) {
            (Self::Digits(a), Self::Digits(b)) if a != b => Self::Inferred,
            _ => self.min(other),
        }
    }

    pub(super) fn of_column(relation: &Relation, position: usize) -> Self {
        match relation.is_view() {
            // A view's columns do not say where their scales come from.
            true => Self::Unknown,
            false => relation.digits_at(position).map_or(Self::Declared, Self::Digits),
        }
    }

    /// That of an expression of this type. A column's name leaves it to the column.
    pub(super) fn of(mut sql: &Sql, of_type: ColumnType) -> Option<Self> {
        while let Sql::Nested(inner) = sql {
            sql = inner;
        }
        let picks = |function: String| {
            matches!(function.as_str(), "coalesce" | "greatest" | "least")
                || function == "nullif" && !is_text(of_type)
        };
        Some(match sql {
            Sql::Identifier(_) | Sql::CompoundIdentifier(_) => return None,
            Sql::Cast { data_type, .. } if let Some(digits) = without_digits(data_type).1 => {
                Self::Digits(digits)
            }
            Sql::Cast { data_type, .. } if column_type(data_type).is_ok_and(has_modifier) => {
                Self::Declared
            }
            Sql::Case { else_result: Some(_), .. } | Sql::Subquery(_) | Sql::Collate { .. } => {
                Self::Unknown
            }
            Sql::Function(call) if function_name(&call.name).is_ok_and(picks) => Self::Unknown,
            _ => Self::Inferred,
        })
    }
}

fn has_modifier(data_type: ColumnType) -> bool {
    matches!(data_type, Numeric { .. } | Varchar { max_chars: Some(_) })
}

fn has_seconds(data_type: ColumnType) -> bool {
    matches!(data_type, Time | Timestamp | TimestampTz)
}

impl Binder<'_> {
    /// The `numeric(p,s)` columns that are neither a table's nor a cast to that type, and the
    /// `varchar(n)` columns that are known to have no limit in SQL.
    pub(super) fn inferred_modifiers(&self, rows: &Rows) -> Vec<usize> {
        let is_inferred = |&index: &usize| match rows.outputs[index].data_type {
            Numeric { .. } => self.modifier(&rows.plan, index) != Modifier::Declared,
            Varchar { .. } => self.modifier(&rows.plan, index) == Modifier::Inferred,
            _ => false,
        };
        (0..rows.outputs.len()).filter(is_inferred).collect()
    }

    /// The `timestamp(p)` and `time(p)` columns, each with its `p`.
    pub(super) fn declared_digits(&self, rows: &Rows) -> Vec<(usize, u8)> {
        let times = (0..rows.outputs.len()).filter(|&at| has_seconds(rows.outputs[at].data_type));
        let digits = |index| match self.modifier(&rows.plan, index) {
            Modifier::Digits(digits) => Some((index, digits)),
            _ => None,
        };
        times.filter_map(digits).collect()
    }

    /// Whether a column of a plan is an integer, or a numeric with a declared scale.
    pub(super) fn has_fixed_scale(&self, plan: &LogicalPlan, column: &Typed) -> bool {
        is_integer(column.type_or_text()) || self.scale(plan, column) == Some(Modifier::Declared)
    }

    /// Whether the type of a plan's column is known to be `numeric` in SQL, however it is held.
    pub(super) fn is_plain_numeric(&self, plan: &LogicalPlan, column: &Typed) -> bool {
        column.data_type == Some(AnyNumeric) || self.scale(plan, column) == Some(Modifier::Inferred)
    }

    /// Whether a side of USING is a plain `numeric` in PostgreSQL, if that is known. Earlier joins have
    /// `merged` some columns into it.
    pub(super) fn needs_no_cast(
        &self,
        plan: &LogicalPlan,
        side: &Typed,
        merged: &[Typed],
    ) -> Option<bool> {
        if is_integer(side.type_or_text()) {
            return Some(false);
        }
        let all = || merged.iter().chain([side]);
        if all().any(|it| it.data_type != side.data_type || self.is_plain_numeric(plan, it)) {
            return Some(true);
        }
        let is_scanned = |it: &Typed| it.expr.try_as_col().is_some_and(|it| it.relation.is_some());
        let hides_none = |it| !self.has_merged_numerics || is_scanned(it);
        all().all(|it| hides_none(it) && self.has_fixed_scale(plan, it)).then_some(false)
    }

    fn scale(&self, plan: &LogicalPlan, column: &Typed) -> Option<Modifier> {
        let index = plan.schema().maybe_index_of_column(column.expr.try_as_col()?)?;
        matches!(column.data_type?, Numeric { .. }).then(|| self.modifier(plan, index))
    }

    /// Notes that of a column of a projection, of a scan or of VALUES.
    pub(super) fn note_modifier(&mut self, plan: &LogicalPlan, index: usize, modifier: Modifier) {
        let held = ColumnType::holding(plan.schema().field(index).data_type());
        if held.is_some_and(|it| has_modifier(it) || is_text(it) || has_seconds(it)) {
            self.declared.insert(definition(plan, index), modifier);
        }
    }

    #[recursive::recursive]
    fn modifier(&self, plan: &LogicalPlan, index: usize) -> Modifier {
        let own = definition(plan, index);
        let noted = self.declared.get(&own).copied();
        let inputs = plan.inputs().into_iter();
        let source = match plan {
            LogicalPlan::TableScan(_) => return noted.unwrap_or(Modifier::Declared),
            LogicalPlan::Projection(_) | LogicalPlan::Values(_) if let Some(noted) = noted => {
                return noted;
            }
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
                let all = inputs.map(|input| self.modifier(input, index));
                return all.reduce(Modifier::common).unwrap_or_default();
            }
            LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.get(index).cloned(),
            LogicalPlan::Distinct(Distinct::On(first)) => first.select_expr.get(index).cloned(),
            _ => Some(own),
        };
        let Some(Expr::Column(column)) = source.map(Expr::unalias) else {
            return Modifier::Unknown;
        };
        let within = |input: &LogicalPlan| {
            Some(self.modifier(input, input.schema().maybe_index_of_column(&column)?))
        };
        match (plan, inputs.filter_map(within).max().unwrap_or_default()) {
            // Its columns have the names of its first part's, but later rounds may give more digits.
            (LogicalPlan::RecursiveQuery(query), first @ Modifier::Digits(_)) => {
                first.common(self.modifier(&query.recursive_term, index))
            }
            (_, found) => found,
        }
    }
}

fn definition(plan: &LogicalPlan, index: usize) -> Expr {
    match plan {
        LogicalPlan::Projection(projection) => projection.expr[index].clone(),
        _ => plan.schema().qualified_field(index).into(),
    }
}
