# A cold store that was away failed statements on other tables

**Found by** an independent test of backups and the cold tier, run by a model.

**How it showed.** `CREATE MATERIALIZED VIEW` and `TRUNCATE` of a table without cold rows waited for the store, or got `58P01`.

**Cause.** Their fill took along the newest cohort's views, one of which read a small cold stream.

**Fix.** In a cluster that has had a cold store, a fill takes along no cohort whose streams have rows. The meta group does not know which rows are cold.

**Cost.** Such views share their work only after the next merge. It applies from format 5 on.

**Test.** `a_missing_object_fails_no_statement_on_another_table` (keeping). The finder's script showed the bug without the fix, and held with it. The test was written with the fix, and not run without it.
