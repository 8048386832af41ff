//! The check of another engine's views.

use anyhow::anyhow;

use super::input::Input;
use super::model::Model;
use super::pooled::view;
use crate::check::expected::{ROUNDED_OFTEN, compare};
use crate::check::written::Written;
use crate::clock::Micros;
use crate::load::Entry;
use crate::value::Row;
use crate::workload::halvard::Halvard;

pub struct Outside {
    model: Model,
    now: Micros,
}

impl Outside {
    pub fn new(workload: &Halvard, entries: &[Entry], now: Micros) -> Self {
        Self { model: Input::new(workload, Written::of(entries.iter())).model(), now }
    }

    /// Returns the number of rows, if they are right. Sums may be rounded at each step.
    pub fn compare(&self, name: &str, rows: Vec<Row>) -> anyhow::Result<usize> {
        let size = rows.len();
        let compared = compare(view(&self.model, name, self.now, Vec::new()), rows, ROUNDED_OFTEN);
        compared.map(|()| size).map_err(|difference| anyhow!("{difference}"))
    }
}
