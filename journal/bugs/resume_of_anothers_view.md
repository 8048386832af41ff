# A role resumed a view that was not its own

**Found by.** An independent test of limits and rights, run by a model.

**How it showed.** An administrator suspended a view. A role resumed its own view of that one, and both ran again.

**Cause.** `RESUME` reached all sources and readers, and only the named view's owner was checked.

**Fix.** It [changes only the named view's own suspension](resume_strands_other_readers.md).

**Not taken.** Checking the sources' owners in the gateway: `CREATE OR REPLACE` resumes too, and so did resuming a
source for its readers.

**Cost.** None beyond that entry's.

**Test.** `a_view_runs_exactly_while_neither_it_nor_a_source_has_been_suspended`.
