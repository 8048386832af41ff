# A guarded subquery compared all pairs of rows

**Found by.** An independent test of the fixes to SQL, run by a model.

**How it showed.** `flat OR EXISTS (... u.name IS NOT DISTINCT FROM left(t.name, 9))` over 100,000 rows took over 30 s, where 8ad98c4 took 0.2.

**Cause.** [The new guard](guard_misses_lenient_subquery.md) wrapped each term whole, and so hid it from the join, unless it was written with `=`.

**Fix.** `IS NOT DISTINCT FROM`, `IN` with one item and `NOT ... <>` are guarded side by side too.

**Test.** `a_guarded_subquery_keeps_the_key_of_its_join`.
