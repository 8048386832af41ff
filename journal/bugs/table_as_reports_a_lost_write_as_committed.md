# An error after CREATE TABLE AS said that a lost write was committed

**Found by.** An independent test of the core, run by a model.

**How it showed.** One text had `CREATE TABLE AS`, an `INSERT`, and a statement that failed. The client got `40003`,
"the transaction is committed", but the row was not saved.

**Cause.** Outside a block, `CREATE TABLE AS` commits by itself. That left the whole transaction marked as committed.

**Fix.** The mark is cleared once the statement has succeeded.

**Cost.** None.

**Test.** `gateway_commits.slt`.
