# The manual's `isfinite` guarded nothing

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `WHERE isfinite(ts) AND extract(year FROM ts) = 2024` got `0A000` from an infinite row. So did a cast to `time`, a tested NaN that is cast to `numeric`, and views with such a `FILTER` or subquery.

**Cause.** A query tried an AND's operands one by one only after an error of class 22. Views [took `extract` never to fail](guarded_infinite_time_fails_view.md).

**Fix.** `Code::is_of_values` counts `0A000` too, for AND, OR and a subquery that no row may need. The code itself stays, as views have stored it.

**Cost.** None known.

**Test.** query_time_fields.slt, which fails on 0.3.0.
