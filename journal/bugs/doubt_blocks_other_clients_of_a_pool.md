# One client's doubt blocked the others of its pool

**Found by.** An independent test of clients, run by a model.

**How it showed.** After a `40003` under `SET LOCAL write_id`, that connection refused everyone's unnamed writes.

**Cause.** The guard against a retry without its name was set for local names too.

**Fix.** It is not. Such a client sends its name with each try, on any connection.

**Cost.** None.

**Test.** `doubt_under_a_local_name_leaves_the_connection_to_others`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
