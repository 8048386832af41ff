//! `least` and `greatest` of a type whose equal values can differ, as `1 month` and `30 days` do. Of
//! those, they give the first.

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::compute::kernels::{cmp, zip::zip};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType;

use super::{Args, arithmetic, sort_key};

pub(super) fn evaluate(args: &Args, is_least: bool, returns: ColumnType) -> Result<ArrayRef> {
    let keys_of = |values: &ArrayRef| -> Result<ArrayRef> {
        Ok(match returns == ColumnType::Interval || returns.is_nested() {
            true => std::sync::Arc::new(sort_key::keys(values, args.is_for_view)?),
            false => arithmetic::canonical(values, returns),
        })
    };
    let (mut best, beats) = (args.array(0)?, if is_least { cmp::lt } else { cmp::gt });
    for index in 1..args.values.len() {
        let next = args.array(index)?;
        let wins = beats(&keys_of(&next)?, &keys_of(&best)?).map_err(Error::internal)?;
        let wins = wins.iter().enumerate().map(|(row, wins)| wins.or(Some(best.is_null(row))));
        best = zip(&BooleanArray::from_iter(wins), &next, &best).map_err(Error::internal)?;
    }
    Ok(best)
}
