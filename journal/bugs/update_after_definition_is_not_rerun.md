# An `UPDATE` that is sent with a definition is not run again at a conflict

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it showed.** Of six workers that send `CREATE TABLE IF NOT EXISTS ...; UPDATE ...`, five get `40001`. In 8ad98c4 all succeed.

**Cause.** [The definition now waits for the commit](known_kw2_block_commits_in_part.md), so the `UPDATE` is no longer alone in its transaction.

**Not fixed.** No attempt was made. The earlier fix stays, since a definition that outlives a failure is worse than an error that can be retried.
[The script](../../scripts/bugs/open/update_after_definition_is_not_rerun.py) is an expected failure.
