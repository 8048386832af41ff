# A block commits in part if its view cannot be filled (open)

**Found by.** An earlier reading of the code, by a model. An independent test of transactions, also run by a model,
gave it a script.

**How it showed.** A block creates a table and a view that passes its `state_limit`: the table stays, and `COMMIT`
gives `40003`. And outside a block, a `CREATE TABLE` stays though an `INSERT` that was sent with it fails.

**Cause.** A new view is filled after the commit. A definition outside a block takes effect at once.

**Fix.** Only in part. A view that reads only what its block creates [now commits with the
block](block_loses_backfilled_rows.md). Both cases of the script still fail.

**Not taken.** Two designs were thought through, and not built. The first fills a view of older tables before the
commit, in a cohort that is held as a `TRUNCATE`'s is. That freezes its streams against the block's own corrections,
makes blocks with views wait for each other, and does not help a view that reads both old and new tables. The second
treats every query of several statements as a block. Then `CREATE TABLE ...; SELECT ...` would be refused, until a
transaction can read its own tables.
