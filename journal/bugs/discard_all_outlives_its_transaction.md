# DISCARD ALL outlived its transaction

**Found by.** An independent test of clients, run by a model.

**How it showed.** After `DISCARD ALL; SELECT 1 / 0` the temporary table was gone, and its `DELETE` emptied the table which it had hidden.

**Cause.** It acts at once, and was refused only after `BEGIN`.

**Fix.** It gets `25001` unless it is last, in a transaction with nothing to commit.

**Cost.** None.

**Test.** `gateway_blocks.slt`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
