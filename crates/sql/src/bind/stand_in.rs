//! Reading a relation as a transaction has defined it, though no epoch has that definition yet.

use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::Statement;
use tidemark_base::{Error, Result};
use tidemark_catalog::Relation;

use super::coerce::null_of;
use super::declared::Modifier;
use super::{Binder, Output, Rows, Table, projection};
use crate::Zone;
use crate::types::Context;

impl Binder<'_> {
    /// The rows of a table whose source has other columns than its reader sees. Those that the source
    /// lacks are NULL.
    pub(super) fn reshaped(&mut self, table: &Table, width: usize, hint: &str) -> Result<Rows> {
        let scan = self.scan_source(table.source.clone(), hint, table.primary_key())?;
        let stored = table.stored_columns.as_ref().unwrap_or(&table.columns);
        let (own, wanted) = (scan.schema().columns(), &table.columns[..width]);
        let mut values = Vec::new();
        for column in wanted {
            values.push(match stored.iter().position(|it| it == column) {
                Some(index) => Expr::Column(own[index].clone()),
                None => {
                    let name = self.fresh_name(&column.name);
                    let key = table.primary_key().iter().map(|&index| own[index].clone());
                    self.scans.insert(name.clone(), key.collect());
                    null_of(column.data_type).alias(name)
                }
            });
        }
        values.extend(own[stored.len()..].iter().cloned().map(Expr::Column));
        let plan = projection(scan, values)?;
        (0..width).for_each(|index| self.note_modifier(&plan, index, Modifier::Declared));
        Ok(Rows { plan, outputs: wanted.iter().map(Output::of).collect() })
    }

    /// The rows that a view would be filled with. Its query sees nothing of the statement around it.
    pub(super) fn written_out(&mut self, view: &Relation, query: &str) -> Result<Rows> {
        let statements = crate::parse(query)?;
        let [Statement::Query(query)] = statements.as_slice() else {
            return Err(Error::internal("a view is not one query"));
        };
        let zone = view.time_zone.as_deref().map_or(Ok(Zone::UTC), Zone::parse)?;
        let around = (
            std::mem::take(&mut self.named_queries),
            std::mem::take(&mut self.outer),
            std::mem::replace(&mut self.widths, view.source_widths.clone()),
            std::mem::replace(&mut self.zone, zone.without_name()),
            std::mem::replace(&mut self.zone_with_name, zone),
        );
        let rows = self.query(query);
        (self.named_queries, self.outer, self.widths, self.zone, self.zone_with_name) = around;
        let (rows, mut values) = (rows?, Vec::new());
        for (value, column) in rows.values().into_iter().zip(&view.columns) {
            let value = self.convert_in(value, column.data_type, Context::Assignment)?;
            values.push((column.name.as_str(), value));
        }
        let plan = self.project(rows.plan, values)?;
        (0..view.columns.len())
            .for_each(|index| self.note_modifier(&plan, index, Modifier::Unknown));
        Ok(Rows { plan, outputs: view.columns.iter().map(Output::of).collect() })
    }
}
