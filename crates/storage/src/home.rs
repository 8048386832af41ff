//! The home of a row: the region that the text of its `shard_by` value hashes to.
//!
//! A producer's writes go to the home of its name, so one that writes under its key lands at home.

use arrow::array::{Array, AsArray, PrimitiveArray};
use arrow::datatypes::ArrowPrimitiveType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use tidemark_base::{Error, RegionId, Result};

use crate::filter::{OnIntegers, with_integers};

/// The home of each value. NULL counts as the empty text.
pub fn homes(keys: &dyn Array, regions: u32) -> Result<Vec<RegionId>> {
    let mut homes = Vec::with_capacity(keys.len());
    visit_homes(keys, regions, |home| {
        homes.push(home);
        true
    })?;
    Ok(homes)
}

/// Whether every value has that home. It stops at the first that has not.
pub fn all_at_home(keys: &dyn Array, region: RegionId, regions: u32) -> Result<bool> {
    visit_homes(keys, regions, |home| home == region)
}

/// Visits the homes in order while `visit` is true, and says whether it always was.
fn visit_homes(
    keys: &dyn Array,
    regions: u32,
    mut visit: impl FnMut(RegionId) -> bool,
) -> Result<bool> {
    if let Some(text) = keys.as_string_opt::<i32>() {
        return Ok(text.iter().all(|key| visit(RegionId::home_of(key.unwrap_or(""), regions))));
    }
    if keys.data_type().is_integer()
        && let Some(all) = with_integers(keys, IntegerHomes { regions, visit: &mut visit })
    {
        return Ok(all);
    }
    let options = FormatOptions::new();
    let text = ArrayFormatter::try_new(keys, &options).map_err(Error::internal)?;
    // A time too far off to be shown counts as NULL.
    let text = |row| text.value(row).try_to_string().unwrap_or_default();
    Ok((0..keys.len()).all(|row| visit(RegionId::home_of(&text(row), regions))))
}

struct IntegerHomes<F> {
    regions: u32,
    visit: F,
}

impl<F: FnMut(RegionId) -> bool> OnIntegers for IntegerHomes<F> {
    type Output = bool;

    /// Equal keys come in runs, and each run is hashed once.
    fn run<T: ArrowPrimitiveType<Native: Into<i64>>>(mut self, keys: &PrimitiveArray<T>) -> bool {
        let (null_home, mut text) = (RegionId::home_of("", self.regions), itoa::Buffer::new());
        let mut last = (None, null_home);
        keys.iter().all(|key| {
            let key = key.map(Into::<i64>::into);
            if key != last.0 {
                let home = key.map(|key| RegionId::home_of(text.format(key), self.regions));
                last = (key, home.unwrap_or(null_home));
            }
            (self.visit)(last.1)
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int16Array, Int64Array, StringArray};
    use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};

    use super::*;

    /// Stored rows lie where these say, and most of the texts are Arrow's.
    #[test]
    fn homes_are_those_of_format_1() {
        assert_eq!(RegionId::home_of("17", 12_000), RegionId(10_414));
        let zoned = DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into()));
        let cases = [
            ("t", DataType::Boolean, "true"),
            ("1e21", DataType::Float32, "1e21"),
            ("2", DataType::Float64, "2.0"),
            ("-1.5", DataType::Decimal128(8, 2), "-1.50"),
            ("2020-02-29", DataType::Date32, "2020-02-29"),
            (
                "2020-02-29 01:02:03.5",
                DataType::Timestamp(TimeUnit::Microsecond, None),
                "2020-02-29T01:02:03.500",
            ),
            ("2020-02-29 01:02:03Z", zoned, "2020-02-29T01:02:03Z"),
            (
                "1 month 2 days 3 seconds",
                DataType::Interval(IntervalUnit::MonthDayNano),
                "1 mons 2 days 3.000000000 secs",
            ),
        ];
        for (value, data_type, text) in cases {
            let key = arrow::compute::cast(&StringArray::from(vec![value]), &data_type).unwrap();
            assert_eq!(homes(&key, 12_000).unwrap(), [RegionId::home_of(text, 12_000)], "{text}");
        }
    }

    #[test]
    fn a_key_has_the_home_of_the_producer_of_that_name() {
        let expected = ["17", "17", "", "-4"].map(|name| RegionId::home_of(name, 12_000));
        let short = Int16Array::from(vec![Some(17), Some(17), None, Some(-4)]);
        let long = Int64Array::from(vec![Some(17), Some(17), None, Some(-4)]);
        let text = StringArray::from(vec![Some("17"), Some("17"), None, Some("-4")]);
        for keys in [&short as &dyn Array, &long, &text] {
            assert_eq!(homes(keys, 12_000).unwrap(), expected);
            assert!(all_at_home(&keys.slice(0, 2), expected[0], 12_000).unwrap());
            assert!(!all_at_home(keys, expected[0], 12_000).unwrap());
        }
    }
}
