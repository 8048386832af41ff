# Five small gaps in transactions

**Found by.** Independent tests of transactions and of earlier testers' leads, run by a model.

**How it showed.** `READ ONLY` outlived `ROLLBACK TO`. `ROLLBACK TO` closed a portal that was older than its
savepoint. A block that dropped its own view by `CASCADE` got `40003`. Replacing a view resumed a suspended reader. A
Flight SQL parameter could store a NUL.

**Cause.** A savepoint did not keep the mode. Every `ROLLBACK` tag closed all portals. `COMMIT` waited for each new
view that no `DROP` named. A reader's copy did not know that the original was suspended. Arrow's values pass no reader
of text.

**Fix.** A savepoint keeps the mode, and a portal knows how many savepoints preceded it. `COMMIT` waits only for the
views that the block leaves. A reader that was [suspended itself](resume_strands_other_readers.md) stays so. Text
parameters are checked when a statement starts, whichever protocol brought them.

**Cost.** Text parameters of the PostgreSQL protocol are checked twice.

**Test.** In order: `guards.slt`, `going_back_to_a_savepoint_closes_only_the_portals_that_came_after_it`,
`view_blocks.slt`, `a_replacement_resumes_its_view_but_no_reader_that_was_suspended_itself`, and
`a_text_parameter_with_a_nul_is_refused`.
