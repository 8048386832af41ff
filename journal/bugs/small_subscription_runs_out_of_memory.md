# A subscription to a few rows ended with `53200`

**Found by** the history check, once it no longer allowed `53200` without a cause. A model ran it.

**How it showed.** Beside a large join and the planning of long statements, a subscriber to a view of a few rows got
"0 more bytes are needed, and 108095350 of 107374180 are in use".

**Cause.** Small operators of queries may overdraw the memory for queries, so that it is the large ones that fail. That rule was
in DataFusion's pool alone. A subscription's changes, a read of deferred rows and a join's filter of keys draw on the same budget
directly, and were refused any amount while it was overdrawn.

**Fix.** The rule is now the budget's, and all of them use it.

**Cost.** None past the quarter that small operators could already overdraw.

**Left.** A query that holds millions of rows still fails if others have taken the memory through both of its attempts. It does not wait for them.

**Test.** `a_few_changes_are_sent_though_large_queries_have_all_the_memory` (gateway) and
`a_few_deferred_rows_are_read_though_large_queries_have_all_the_memory` (views).
