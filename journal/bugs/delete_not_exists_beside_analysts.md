# A DELETE that matched nothing emptied a small table beside large queries

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** Four clients ran large queries on the node. A `DELETE ... WHERE NOT EXISTS` on a range then removed
all 2,000 rows.

**Cause.** That of [the join that spills](range_join_that_spills.md). The others had the memory, so even 3 MB spilled.

**Fix.** The same. The `DELETE` is right, or gets `53200` and changes nothing.

**Cost.** As there.

**Test.** `a_range_join_that_is_short_of_memory_is_right_or_refused`. It fills the memory with the join's own rows, so
that it needs no race.
