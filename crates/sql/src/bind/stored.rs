//! From a table's stored columns to the ones that SQL sees. `catalog`'s `columns` has the rules.

use datafusion::logical_expr::{Case, Expr, LogicalPlan};
use tidemark_base::Result;
use tidemark_catalog::{ColumnType, Fallback, Relation};

use super::coerce::null_of;
use super::declared::Modifier;
use super::{Binder, Output, Rows, Table, Typed, projection};

/// Each `CASE` within another doubles the work of planning. Views that exist have such nests, and their
/// replacements keep their history only if they have the same.
const MAX_NESTED_POSITIONS: usize = 8;

/// A scan, with a value for each position of its table, and then a stream's hidden columns.
pub(super) struct StoredRows {
    pub(super) plan: LogicalPlan,
    pub(super) values: Vec<Expr>,
}

impl Binder<'_> {
    /// The positions that only the reader's transaction has are NULL.
    pub(super) fn scan_stored(&mut self, table: &Table, hint: &str) -> Result<StoredRows> {
        let plan = self.scan_source(table.source.clone(), hint, table.primary_key())?;
        let own = Vec::from_iter(plan.schema().columns().into_iter().map(Expr::Column));
        let both = table.relation.as_ref().zip(table.stored.as_ref());
        let place = |at: usize| match both {
            None => Some(at),
            // Another connection may have added columns too.
            Some((new, old)) if new.schema_version == old.schema_version => {
                old.columns.iter().position(|column| *column == new.columns[at])
            }
            Some((_, old)) => (at < old.columns.len()).then_some(at),
        };
        let value = |at| {
            place(at).map_or_else(|| null_of(table.columns[at].data_type), |it| own[it].clone())
        };
        let hidden = &own[both.map_or(table.columns.len(), |(_, old)| old.columns.len())..];
        let values = (0..table.columns.len()).map(value).chain(hidden.iter().cloned());
        Ok(StoredRows { values: values.collect(), plan })
    }

    /// The visible columns among a table's first `width` positions. The plan also has the `further` values.
    pub(super) fn visible_rows(
        &mut self,
        (table, relation): (&Table, &Relation),
        StoredRows { plan, values }: StoredRows,
        width: usize,
        further: Vec<Expr>,
    ) -> Result<Rows> {
        let (mut exprs, mut outputs) = (Vec::new(), Vec::new());
        let positions = relation.visible().into_iter().filter(|position| *position < width);
        for position in positions.clone() {
            let column = &relation.columns[position];
            outputs.push(Output::of(column));
            exprs.push(match self.value_at(relation, position, &values)? {
                stored @ Expr::Column(_) => stored,
                computed => {
                    let name = self.fresh_name(&column.name);
                    let key = table.primary_key().iter().filter_map(|&at| values[at].try_as_col());
                    self.scans.insert(name.clone(), key.cloned().collect());
                    computed.alias(name)
                }
            });
        }
        exprs.extend(values[relation.columns.len()..].iter().cloned().chain(further));
        let plan = projection(plan, exprs)?;
        for (index, position) in positions.enumerate() {
            self.note_modifier(&plan, index, Modifier::of_column(relation, position));
        }
        Ok(Rows { plan, outputs })
    }

    pub(super) fn value_at(
        &mut self,
        table: &Relation,
        position: usize,
        stored: &[Expr],
    ) -> Result<Expr> {
        let before = |at: &usize| match table.design.fallbacks.get(at) {
            Some(&Fallback::Position(earlier)) => Some(earlier),
            _ => None,
        };
        let positions = Vec::from_iter(std::iter::successors(Some(position), before));
        if positions.len() > MAX_NESTED_POSITIONS && !self.before_5 {
            return self.first_written(table, &positions, stored);
        }
        let earlier = match table.design.fallbacks.get(&position) {
            None => return Ok(stored[position].clone()),
            Some(Fallback::Value(text)) => Typed::untyped(Some(text.clone())),
            Some(&Fallback::Position(at)) => {
                let value = self.nested(|binder| binder.value_at(table, at, stored))?;
                Typed::new(value, table.columns[at].data_type)
            }
        };
        let earlier = self.convert(earlier, table.columns[position].data_type)?;
        let arm = (stored[position + 1].clone().is_null().into(), earlier.into());
        let case = Case::new(None, vec![arm], Some(stored[position].clone().into()));
        self.tell_times_apart(Expr::Case(case))
    }

    /// The same as one `CASE`, for all the positions that a column has had, from the latest on.
    fn first_written(
        &mut self,
        table: &Relation,
        positions: &[usize],
        stored: &[Expr],
    ) -> Result<Expr> {
        let (mut arms, mut oldest, mut later) = (Vec::new(), None, Vec::<ColumnType>::new());
        for &at in positions {
            let (own, is_oldest) = (table.columns[at].data_type, positions.last() == Some(&at));
            let value =
                if is_oldest { self.value_at(table, at, stored)? } else { stored[at].clone() };
            let mut value = Typed::new(value, own);
            for &wider in later.iter().rev() {
                value = Typed::new(self.convert(value, wider)?, wider);
            }
            match is_oldest {
                true => oldest = Some(value.expr.into()),
                false => {
                    arms.push((stored[at + 1].clone().is_not_null().into(), value.expr.into()))
                }
            }
            // Of types that differ only in their digits or length, the widest stands for all.
            if later.last().map(std::mem::discriminant) != Some(std::mem::discriminant(&own)) {
                later.push(own);
            }
        }
        self.tell_times_apart(Expr::Case(Case::new(None, arms, oldest)))
    }
}
