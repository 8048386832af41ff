# A guarded subquery failed through `trim`, `IN` or `HAVING`

**Found by.** An independent test of clients and connectors, run by a model.

It has the cause, the fix and the test of [the subquery with `coalesce`](guard_misses_lenient_subquery.md).
