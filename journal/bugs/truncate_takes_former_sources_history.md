# `TRUNCATE` took the history that a former source gave

**Found by** an independent test of the core, run by a model.

**How it showed.** A total had history from one table, through a view with a retention. That view was replaced to read another table.
`TRUNCATE` of the second emptied the total.

**Cause.** `Catalog::losses` excused a reader's history if its source now read only the truncated tables.

**Fix.** A replacement marks the history that came through a view which no longer reads one of its tables. No `TRUNCATE` is excused for that,
so it gets `55000` unless it says `forget_expired`. The mark is a least time that no row has, so it follows later replacements and backups, and goes with the reader's state.

**What is left.** Earlier releases did not record which tables a view had read, so their replacements have no mark.

**Cost.** A `TRUNCATE` of the old and the new table together is refused too.

**Test.** `a_truncation_takes_no_history_that_a_former_source_gave` in `meta`, which was seen to fail.
