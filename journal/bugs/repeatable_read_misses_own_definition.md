# A query missed a column that its own text had added

**Found by.** An independent test of the fixes to transactions, run by a model.

**How it showed.** At `REPEATABLE READ`, `ALTER TABLE t ADD COLUMN m int; SELECT * FROM other; SELECT * FROM t` gave `t` without `m`.

**Cause.** [Definitions now wait for the commit](known_kw2_block_commits_in_part.md) unless a statement needs them. The first query did
not, but it fixed the transaction's epoch.

**Fix.** Where a transaction holds an epoch, any statement that takes one needs the definitions.

**Cost.** Such a definition outlives a later failure, as every one did before.

**Test.** The end of `definitions_together.slt`. The finder's script showed the same statements failing before.
