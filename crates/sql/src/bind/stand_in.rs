//! Reading a relation as a transaction has defined it, though no epoch has that definition yet.

use std::sync::Arc;

use tidemark_base::Result;
use tidemark_catalog::Relation;

use super::declared::Modifier;
use super::{Binder, Output, Rows};
use crate::Zone;
use crate::types::Context;

impl Binder<'_> {
    /// The rows that a view would be filled with.
    pub(super) fn written_out(&mut self, view: &Arc<Relation>, query: &str) -> Result<Rows> {
        let zone = view.time_zone.as_deref().map_or(Ok(Zone::UTC), Zone::parse)?;
        let around = (
            std::mem::replace(&mut self.widths, view.source_widths.clone()),
            std::mem::replace(&mut self.zone, zone.without_name()),
            std::mem::replace(&mut self.zone_with_name, zone),
        );
        let rows = self.query_of(view, query);
        (self.widths, self.zone, self.zone_with_name) = around;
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
