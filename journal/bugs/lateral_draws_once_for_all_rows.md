# A LATERAL drew one random value for all outer rows

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `FROM old, LATERAL (SELECT gen_random_uuid(), old.n)` gave 100 rows one uuid, so a table keyed by it kept one row.

**Cause.** An operator that read no outer column was computed once, and joined to the outer values, even if it drew.

**Fix.** An operator that draws counts as depending on the outer row. A nested subquery that names no outer column still runs once.

**Failed attempt.** The first fix missed draws in an aggregate's argument, which a comparison with PostgreSQL then showed. An independent test of the fix, run by a model, found those in a branch of a `UNION` or a row of `VALUES`.

**Cost.** `ORDER BY random()` there sorts its rows for each outer row, as it must.

**Test.** `orders_draws_and_signs_match_postgres`.
A script showed the bug before the fix. The test was written with the fix, and was not run without it.
