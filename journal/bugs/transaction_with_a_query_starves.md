# A transaction with a long query starved

**Found by.** An independent test of clients' records, run by a model.

**How it showed.** `BEGIN; UPDATE; SELECT; COMMIT` lost all of 12 tries.

**Cause.** A turn was renewed only during writes and commits.

**Fix.** The transaction renews it whenever its session is at work, or was within a second.

**Cost.** Others can wait for up to 30 s for such a query, and 2 s for an idle client.

**Test.** `a_turn_is_kept_through_a_long_query`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
