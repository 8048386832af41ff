# An UPDATE that was run again dropped its pipeline's TRUNCATE

**Found by.** An independent test of definitions in texts, run by a model. No release has the bug.

**How it showed.** `CREATE TABLE IF NOT EXISTS t; TRUNCATE t; UPDATE hot` succeeded and left the rows of `t`, if another connection created `t` first and the UPDATE met two conflicts.

**Cause.** Drafting again turns the TRUNCATE of a new table into a deletion among the transaction's rows. The next try dropped those rows, but began from the new draft, which no longer had the TRUNCATE.

**Fix.** Each try begins from the first draft.

**Cost.** If drafting again has had to carry out definitions, for a `CREATE OR REPLACE` that was overtaken too, a further try may fail on them as duplicates.

**Test.** `an_update_that_is_run_again_keeps_the_truncate_of_its_pipeline`.
