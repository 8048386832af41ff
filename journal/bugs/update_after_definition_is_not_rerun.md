# An `UPDATE` that is sent with a definition is not run again at a conflict

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it showed.** Of six workers that send `CREATE TABLE IF NOT EXISTS ...; UPDATE ...`, five get `40001`. In 8ad98c4 all succeed.

**Cause.** [The definition now waits for the commit](known_kw2_block_commits_in_part.md), so the `UPDATE` is no longer alone in its transaction.

**Fix.** A write that follows nothing but tentative definitions, and ends its text, commits where it can be run again. After a conflict
the definitions are drafted again too. Its turn at the table is kept through the commit.

**Cost.** A write with definitions does not wait for others' turns once it is prepared, since they may be waiting for it.

**Test.** `an_update_that_is_sent_with_definitions_is_run_again_after_a_conflict`.
