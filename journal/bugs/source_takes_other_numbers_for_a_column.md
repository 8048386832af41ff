# A source took `PM1.0` for `pm10`

**Found by** a review of the code, done by a model.

**How it showed.** By reading: a record with only that field filled that column.

**Cause.** Names were compared without their marks.

**Fix.** A closer field wins. Without one the record is rejected, as `load` refuses such a file.

**Other ways.** Nothing tells it from `PM2.5` for `pm25`, which is meant.

**Cost.** That is refused too. So a source that format 4 created keeps the old rule, lest an upgrade reject all its records.

**Test.** `a_field_fills_the_closest_column_or_is_refused` (`ingest/src/records/tests/crossed.rs`). It was not run without the fix.
