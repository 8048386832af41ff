//! What a write's plan gives beyond the rows to write.

use std::rc::Rc;

use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, LogicalPlan, Sort};
use datafusion::sql::sqlparser::ast;
use tidemark_base::{Error, Result};
use tidemark_catalog::{ColumnType, Relation};

use super::conflict::case;
use super::ordering::take_order;
use super::scope::{Scope, ScopeColumn, Visibility};
use super::{Binder, Output, Rows, Typed, projection};
use crate::ranking;

/// The last columns of a write's plan, in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Extras {
    pub keys: Option<KeyUse>,
    /// How many columns RETURNING has.
    pub returning: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyUse {
    /// After these two forms of ON CONFLICT, two columns say whether the row is to be written, and
    /// whether its key has a row.
    DoNothing,
    /// It then also gives the whole row as it was proposed.
    DoUpdate,
    /// An UPDATE of the key also gives the whole old row, and whether the new key has a row.
    Change,
    /// A MERGE also gives each row's [`MergeStep`], and whether a row that it inserts has the key of
    /// another. This says which of the steps it has a clause for.
    Merge([bool; 3]),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MergeStep {
    Insert,
    Update,
    Delete,
}

impl MergeStep {
    pub const ALL: [Self; 3] = [Self::Insert, Self::Update, Self::Delete];
}

pub(super) fn flag(value: Expr) -> (Output, Expr) {
    (Output { name: "flag".into(), data_type: ColumnType::Boolean, untyped: None }, value)
}

impl Scope {
    /// The visible columns of a table's whole row.
    pub(super) fn of_row(table: &Relation, name: &str, row: &[Expr]) -> Self {
        let column = |at: usize| ScopeColumn {
            table: Some(name.into()),
            name: table.columns[at].name.clone(),
            value: Typed::new(row[at].clone(), table.columns[at].data_type),
            visibility: Visibility::Plain,
        };
        Self {
            tables: vec![name.into()],
            columns: Rc::new(table.visible().into_iter().map(column).collect()),
        }
    }

    /// The same with a new row in the place of its first table's.
    pub(super) fn with_row(mut self, table: &Relation, row: &[Expr]) -> Result<Self> {
        let name = self.tables.remove(0);
        Rc::make_mut(&mut self.columns).retain(|column| column.table.as_ref() != Some(&name));
        Self::of_row(table, &name, row).beside(self)
    }
}

impl Binder<'_> {
    /// Adds values to a plan's columns, and has them name those, so that each is computed once.
    pub(super) fn compute(
        &mut self,
        plan: LogicalPlan,
        values: &mut [Expr],
    ) -> Result<LogicalPlan> {
        let mut all = Vec::from_iter(plan.schema().iter().map(Expr::from));
        for value in values.iter_mut().filter(|value| value.try_as_col().is_none()) {
            let name = self.fresh_name("");
            let column = Expr::Column(datafusion::common::Column::new_unqualified(&name));
            all.push(std::mem::replace(value, column).alias(name));
        }
        projection(plan, all)
    }

    /// Computes columns for a plan's rows, and then puts those back in the order that they had.
    pub(super) fn named_rows_in_order(
        &mut self,
        mut plan: LogicalPlan,
        columns: impl Iterator<Item = (Output, Expr)>,
    ) -> Result<Rows> {
        self.keep_listed_order(&mut plan, true)?;
        let row_number = ranking("row_number").ok_or_else(|| Error::internal("no row_number"))?;
        let mut place = WindowFunction::new(row_number, Vec::new());
        place.params.order_by = take_order(&mut plan)?;
        let mut place = Expr::from(place);
        plan = self.plan_windows(plan, std::slice::from_mut(&mut place))?;
        let number = Output { name: "place".into(), data_type: ColumnType::BigInt, untyped: None };
        let Rows { plan, mut outputs } = self.named_rows(plan, columns.chain([(number, place)]))?;
        let mut shown = Vec::from_iter(plan.schema().iter().map(Expr::from));
        let expr = Vec::from_iter(shown.pop().map(|place| place.sort(true, false)));
        outputs.pop();
        let sorted = LogicalPlan::Sort(Sort { expr, input: plan.into(), fetch: None });
        Ok(Rows { plan: projection(sorted, shown)?, outputs })
    }

    /// The items of a RETURNING. They must not fail for a row that is not written.
    pub(super) fn returning(
        &mut self,
        list: Option<&[ast::SelectItem]>,
        scope: &Scope,
        is_written: Option<&Expr>,
    ) -> Result<Vec<(Output, Expr)>> {
        let Some(list) = list else { return Ok(Vec::new()) };
        let mut columns = Vec::new();
        for item in self.items(list, scope.at("RETURNING"))? {
            let guard = |value, is_written: &Expr| case(is_written.clone(), value, None);
            columns.push((item.output(), is_written.into_iter().fold(item.value.expr, guard)));
        }
        self.extras.returning = columns.len();
        Ok(columns)
    }
}
