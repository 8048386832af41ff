//! Functions of a time and a zone whose name may differ from row to row.

use std::cell::RefCell;
use std::collections::HashMap;

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::datatypes::TimestampMicrosecondType as Micros;
use datafusion::common::ScalarValue;
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType::{self, TimestampTz};

use super::time::{Unit, truncated};
use super::{Args, finish_as};
use crate::Zone;

/// `AT TIME ZONE`.
pub(super) fn convert(args: &Args, returns: ColumnType) -> Result<ArrayRef> {
    let convert = if returns == TimestampTz { Zone::to_instant } else { Zone::to_local };
    in_zones(args, 0, returns, convert)
}

pub(super) fn date_trunc(args: &Args) -> Result<ArrayRef> {
    let unit = match args.constant(0) {
        Some(ScalarValue::Utf8(Some(name))) => Unit::parse(name)?,
        Some(_) => return Ok(new_null_array(&TimestampTz.arrow(), args.rows)),
        None => return Err(Error::unsupported("date_trunc with a unit that varies by row")),
    };
    in_zones(args, 1, TimestampTz, |zone, time| truncated(time, unit, zone))
}

/// Applies `f` to the time at the argument `at`, and the zone that the next one names.
fn in_zones(
    args: &Args,
    at: usize,
    returns: ColumnType,
    f: impl Fn(Zone, i64) -> Result<i64>,
) -> Result<ArrayRef> {
    let ((times, nulls), names) = (args.values::<i64>(at)?, args.array(at + 1)?);
    let (names, known) = (names.as_string::<i32>(), RefCell::new(HashMap::new()));
    let results = args.build::<Micros>(&[nulls, names.nulls().cloned()], |row| {
        let (name, mut known) = (names.value(row), known.borrow_mut());
        let zone = known.entry(name).or_insert_with(|| Zone::of_argument(name, false));
        f(zone.clone()?, times[row])
    });
    Ok(finish_as(results?, returns))
}
