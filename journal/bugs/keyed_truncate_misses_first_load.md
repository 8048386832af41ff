# A keyed table's `TRUNCATE` missed a cluster's first load

**Found by.** A check of [an earlier fix](truncated_keyed_table_keeps_its_loads.md), run by a model.

**How it showed.** The very first `load` ran inside an open `TRUNCATE` of a table with generated keys. Its rows went, its record stayed, and the file was skipped from then on.

**Cause.** The conflict with a load is in `tidemark_loads`, which did not exist when the `TRUNCATE` ran.

**Fix.** Such a transaction looks again just before its write, and gets `40001` if that table is there. This is no definition, so a large table can still be emptied.

**Cost.** A first load into another table causes that too, once. The look is not atomic with the write: a load would have to create that table and save its record between the two.

**Test.** `a_truncated_table_that_makes_up_its_keys_forgets_its_loads` (`tidemark/tests/commands/files/repeats.rs`). It failed without the fix.
