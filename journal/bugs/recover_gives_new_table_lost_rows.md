# After `recover`, a new table had a lost table's rows

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** The meta group's survivor had missed a `CREATE TABLE`. Another role's next table got the same id,
and the rows.

**Cause.** Ids were skipped only when views were rebuilt.

**Fix.** Every recovery skips the ids of relations, cohorts and roles, and adopts the newest catalog that any node
has.

**Cost.** Ids jump by 100,000 or more.

**Test.** `a_survivor_that_is_behind_halts_and_then_uses_no_lost_number_again` and
`uneven_survivors_keep_no_part_of_a_write_and_a_resent_one_counts_once`.
