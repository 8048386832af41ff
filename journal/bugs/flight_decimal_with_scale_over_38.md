# A Flight ingest of a decimal with over 38 places was refused

**Found by** an independent test of [the fix to negative scales](flight_decimal_with_negative_scale_panics.md), run by a model. That fix caused it.

**How it showed.** An ingest of `decimal128(3, 40)` into doubles got `22003`, and had been saved before. As a parameter, such a value got `XX000` in every build.

**Cause.** The fix capped the precision at 38 but not the scale, which made an invalid type.

**Fix.** Such a column is left to the ingest's own conversion. As a parameter it gets `0A000`.

**Test.** `test_a_decimal_with_over_38_places_is_ingested_but_no_parameter` (test_adbc.py), which fails without the fix.
