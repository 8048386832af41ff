# A block could not use an empty table that it had truncated

**Found by.** An independent test of the fixes to holds and `TRUNCATE`, run by a model.

**How it showed.** After `TRUNCATE` of an empty keyed table, a read or a second `TRUNCATE` got `0A000`. The last release
allowed both, and `ALTER TABLE` and `DROP` too.

**Cause.** [An earlier fix](keyed_truncate_leaves_committed_rows.md) added a part to the write, which made the table count as written.

**Fix.** That part is added at the commit. A read is refused only if it would find rows that others have saved since, or
goes through a view with a retention to one that may have history.

**Cost.** Such a read first looks for one row of the table.

**Test.** The last case of `guards.slt`, which fails on the build before.
