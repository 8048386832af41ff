# Each round of `WITH RECURSIVE` found other rows in a `WITH` query

A recursive query that walked an `array_agg` of 30 ids, one for each round, met only 21 of them. A `LIMIT 1` gave five different rows in 30 rounds, and `(SELECT random())` 30 values.
No release had the bug.

**Cause.** PostgreSQL computes such a query once. Here each round is a query of its own and computes it again. Ties were broken only for a `WITH` query whose name is written twice.

**Fix.** The binder breaks the ties of the whole second part. It refuses what cannot be repeated: a random value that is not drawn for the last round's rows, and a window that picks among tied rows.

**Test.** `crates/tidemark/tests/generated/scripts/recursion.sql`, against PostgreSQL.
