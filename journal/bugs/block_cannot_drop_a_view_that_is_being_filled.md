# A transaction could not drop a view that was being backfilled

**How it showed.** In the history check, a node died during a `CREATE MATERIALIZED VIEW`. `DROP SCHEMA ... CASCADE` then failed with
`42P01: relation 71 was dropped`. So did any `DROP` of such a view among other statements.

**Cause.** A transaction checked the right to each target by looking it up among the live relations.

**Fix.** A `DROP` also finds one that is being created, as it does when it is sent alone.

**Test.** `a_fill_is_cancelled_or_dropped_and_separate_fills_end_up_sharing`.
