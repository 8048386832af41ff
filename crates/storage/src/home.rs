//! The home of a row: the region that the text of its `shard_by` value hashes to.
//!
//! A producer's writes go to the home of its name, so one that writes under its key lands at home.

use arrow::array::{Array, AsArray, PrimitiveArray};
use arrow::datatypes::ArrowPrimitiveType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use tidemark_base::{Error, HomeKey, Homes, RegionId, RelationId, Result};

use crate::filter::{OnIntegers, with_integers};

/// The newest home of each value. NULL counts as the empty text.
pub fn homes(keys: &dyn Array, homes: &Homes) -> Result<Vec<RegionId>> {
    map_keys(keys, |key| homes.of(key))
}

/// What a function gives for the hash of each value.
pub fn map_keys<T: Copy>(keys: &dyn Array, of: impl Fn(HomeKey) -> T) -> Result<Vec<T>> {
    let mut found = Vec::with_capacity(keys.len());
    visit_keys(keys, |key, rows| {
        found.resize(found.len() + rows, of(key));
        true
    })?;
    Ok(found)
}

/// Whether a region is a home of all these values of a table. It stops at the first that it is not.
pub fn all_at_home(
    keys: &dyn Array,
    (table, region): (RelationId, RegionId),
    homes: &Homes,
) -> Result<bool> {
    visit_keys(keys, |key, _| homes.all_of(key, table).any(|home| home == region))
}

/// Visits runs of equal values in order while `visit` is true, and says whether it always was.
fn visit_keys(keys: &dyn Array, mut visit: impl FnMut(HomeKey, usize) -> bool) -> Result<bool> {
    if let Some(text) = keys.as_string_opt::<i32>() {
        return Ok(text.iter().all(|key| visit(HomeKey::of(key.unwrap_or("")), 1)));
    }
    if keys.data_type().is_integer()
        && let Some(all) = with_integers(keys, IntegerKeys(&mut visit))
    {
        return Ok(all);
    }
    let options = FormatOptions::new();
    let text = ArrayFormatter::try_new(keys, &options).map_err(Error::internal)?;
    // A time too far off to be shown counts as NULL.
    let text = |row| {
        let mut text = text.value(row).try_to_string().unwrap_or_default();
        if keys.as_fixed_size_binary_opt().is_some() && keys.is_valid(row) {
            // Arrow leaves out the hyphens of a uuid.
            [8, 13, 18, 23].into_iter().for_each(|at| text.insert(at, '-'));
        }
        text
    };
    Ok((0..keys.len()).all(|row| visit(HomeKey::of(&text(row)), 1)))
}

struct IntegerKeys<F>(F);

impl<F: FnMut(HomeKey, usize) -> bool> OnIntegers for IntegerKeys<F> {
    type Output = bool;

    /// Equal keys come in runs, and each run is hashed once.
    fn run<T: ArrowPrimitiveType<Native: Into<i64>>>(mut self, keys: &PrimitiveArray<T>) -> bool {
        let (mut keys, mut text) = (keys.iter().peekable(), itoa::Buffer::new());
        while let Some(key) = keys.next() {
            let rows = 1 + std::iter::from_fn(|| keys.next_if_eq(&key)).count();
            if !self.0(HomeKey::of(key.map_or("", |key| text.format(key.into()))), rows) {
                return false;
            }
        }
        true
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
            assert_eq!(
                homes(&key, &12_000.into()).unwrap(),
                [RegionId::home_of(text, 12_000)],
                "{text}"
            );
        }
    }

    #[test]
    fn a_key_has_the_home_of_the_producer_of_that_name() {
        let expected = ["17", "17", "", "-4"].map(|name| RegionId::home_of(name, 12_000));
        let short = Int16Array::from(vec![Some(17), Some(17), None, Some(-4)]);
        let long = Int64Array::from(vec![Some(17), Some(17), None, Some(-4)]);
        let text = StringArray::from(vec![Some("17"), Some("17"), None, Some("-4")]);
        for keys in [&short as &dyn Array, &long, &text] {
            assert_eq!(homes(keys, &12_000.into()).unwrap(), expected);
            assert!(
                all_at_home(&keys.slice(0, 2), (RelationId(1), expected[0]), &12_000.into())
                    .unwrap()
            );
            assert!(!all_at_home(keys, (RelationId(1), expected[0]), &12_000.into()).unwrap());
        }
    }
}
