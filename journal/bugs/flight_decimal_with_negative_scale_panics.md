# A Flight parameter that is a decimal with a negative scale panicked

**Found by** an independent test of the clients, run by a model.

**How it showed.** With 12000 sent as Arrow's `decimal128(3, -2)`, `$1::float8` gave `XX000`, `$1 > 100` a false `22003`, and an `INSERT` ended its call without a SQLSTATE.

**Cause.** Arrow's scale was taken for a column's, which is never negative, and never above the precision.

**Fix.** Such a decimal is cast on arrival to one that a column can have, as other Arrow types are.

**A second try.** The first version made a scale of over 38 an invalid type, so an ingest of it into doubles got `22003`. An independent test of the fix, run by a model, found that.
Such a column is again left to the ingest's own conversion, and as a parameter it gets `0A000` instead of `XX000`.

**Cost.** A value of over 38 digits gets `22003`, even if it is meant for a column of doubles.

**Tests.** `test_a_decimal_can_have_a_negative_scale` and `test_a_decimal_with_over_38_places_is_ingested_but_no_parameter` (test_adbc.py).
