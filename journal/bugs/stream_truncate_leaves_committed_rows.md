# Two reloads of a stream left both loads

**Found by.** An independent test of the core, run by a model.

**How it showed.** As in [keyed_truncate_leaves_committed_rows](keyed_truncate_leaves_committed_rows.md), with a stream
whose view had history from another.

**Cause.** Such a `TRUNCATE` runs as a `DELETE` of the rows that it reads. If it found none, it conflicted with nothing.

**Fix.** It commits only if the stream's count of truncations is still what it was before it read. The later of two
gets `40001`.

**What stays.** A plain `INSERT` that is saved between such a statement and its commit survives. It counts as the later
write, as in PostgreSQL, where it would have waited for the block.

**Cost.** That `40001`.

**Test.** `guards.slt`.
