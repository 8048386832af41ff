# A descending percentile put NaN last

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** The median of 1, 2, 3, 4 and NaN was 2 downwards and 3 upwards, in queries and views.

**Cause.** A descending order was the ascending one of the negated values, and a negated NaN is still the greatest.

**Fix.** NaN takes the first places as an infinity, and the result is NaN if its own place is among those. That needs
no new aggregate, so stored views compute as they did.

**Not taken.** `1 - fraction`, which rounds.

**Cost.** A descending percentile of floats also counts its values and its NaNs. In a view that is one more aggregate
and a join.

**Test.** `query_corners.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
