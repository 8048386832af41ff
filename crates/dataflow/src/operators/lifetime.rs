//! For how long views need a vertex's rows.

use arrow::array::Array;
use arrow::datatypes::DataType;
use tidemark_base::{Result, Timestamp};
use tidemark_catalog::{Relation, Retention};

use crate::{Batch, Expiry};

/// No view needs a row whose time in `column` is older than `retention`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lifetime {
    pub(crate) column: usize,
    pub(crate) retention: Retention,
}

impl Lifetime {
    pub(crate) fn of(view: &Relation) -> Option<Self> {
        view.time_column.zip(view.retention).map(|(column, retention)| Self { column, retention })
    }

    /// Whether one time is before all that have not expired, but for the microsecond of the cutoff.
    pub(crate) fn begins_from(self, time: &dyn Array, now: Timestamp) -> Result<bool> {
        let is_date = *time.data_type() == DataType::Date32;
        let expiry = Expiry::new(self.column, is_date, self.retention, Timestamp(now.0 + 1));
        Ok(expiry.expired(time)?.value(0))
    }

    /// Those of some rows that have expired by the second time, and had not by the first.
    pub(crate) fn expired_between(self, rows: &Batch, [from, to]: [Timestamp; 2]) -> Result<Batch> {
        let times = &rows.columns[self.column];
        let is_date = *times.data_type() == DataType::Date32;
        let expired =
            |clock| Expiry::new(self.column, is_date, self.retention, clock).expired(times);
        Ok(rows.take(&Vec::from_iter((&expired(to)? & &!&expired(from)?).set_indices_u32())))
    }
}
