# A definition outlived a failure if a later statement had needed it

**Found by.** The author of [the earlier fix](known_kw2_block_commits_in_part.md), a model, as what that left open.

**How it showed.** `ALTER TABLE t ADD COLUMN inverse int; UPDATE t SET inverse = 1 / n` failed, and the column stayed.
So did whatever came before a read of a new table or view, a system table, `BEGIN` or `CREATE TABLE AS`, and that table itself.

**Cause.** A query can run only at an epoch, and no epoch had the definitions. So they were made first.

**Fix.** No epoch needs to have them. [The binder](../../crates/sql/src/bind/stand_in.rs) reads a new table as empty, a new column as
NULL, and a new view as its query. The lists of tables show the draft, and rights are checked against it. A correction's rows have
the new column, and an epoch accepts them if the stream has gained just that. `BEGIN` takes the earlier definitions into its block,
as in PostgreSQL. `CREATE TABLE AS`, and `CREATE OR REPLACE` of a view that does not exist, wait for the commit like the others.

**Failed attempt.** A later query read the table of a `CREATE TABLE AS` from the batches that wait for the commit. Running its query again, as for a view, would be wrong for
`random()`, a bare `LIMIT` or a later epoch. The script held, but an independent test found two programs that no longer worked, so it was undone:

- Three tables of 200,000 rows, each made from the last in one text, got `53200` at `1GiB`, as all their rows were now one write.
- A job that staged its rows and copied them under a `write_id` saved that name for the staging table too. Its repeat got `55000`, whose advice of a new name would have doubled the rows.

**Second fix.** The first left a few shapes that took effect early, with a warning. A transaction now has [one commit](../one-commit.md). What cannot wait for it is refused among
other statements. The failed attempt is back, as a named job may now drop its own staging table, and a write that is too large is refused whole.

**Cost.** A query of a new view in its own text computes the view once more, before its fill. A migration's `UPDATE` takes the few more epochs
of a commit with definitions. The rows of several `CREATE TABLE AS` in one text share the limit of one write.

**Test.** `definitions_needed.slt`, and the tests of rights and of racing jobs in the gateway's `definitions.rs`.
