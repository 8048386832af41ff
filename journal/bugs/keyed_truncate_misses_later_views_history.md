# A keyed TRUNCATE missed views that were created before its commit

**Found by.** An independent test of the fixes to holds and `TRUNCATE`, run by a model.

**How it showed.** A view with a retention and a rollup over it were created between a block's `TRUNCATE` and its
`COMMIT`. A row expired there, and the rollup kept it though the table was empty.

**Cause.** The statement decided that deleting the rows was enough, and nothing looked again.

**Fix.** The epoch that takes the write does. If the table has gained a view with a retention that another reads, the commit
gets `40001`, and the next try fills those views again. A block's own new views do not count.

**Not taken.** Committing every keyed `TRUNCATE` as a definition. Each would take several epochs, and wait for others' fills.

**Cost.** The `40001` comes even if no row has expired yet.

**Test.** The blocks `plain` and `defining` in `view_keyed_history.slt`, which fails on the build before.
