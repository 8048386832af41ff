# A loader could erase others' progress

**Found by.** An independent test of limits and rights, run by a model.

**How it showed.** A role with `CREATE` ran the cluster's first load, and so owned `tidemark_loads`. It dropped the
table, and an administrator's next run doubled his rows. In a block it could also make a view of it.

**Cause.** Dropping asked only for ownership, and a block's views skipped the check of their sources' rows.

**Fix.** Only an administrator may drop or alter that table, or create one of its name in a shape that would escape the
guards. A block checks its views' sources as a single statement does.

**Wrong guesses.** Changing who counts as its owner would change how old grants replay. Letting only administrators
create it would stop loads that work today.

**Test.** The cases that end the section on loads in `tidemark/tests/slt/roles_guards.slt`.
