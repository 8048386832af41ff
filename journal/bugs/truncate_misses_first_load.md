# A TRUNCATE missed a cluster's first load

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** A `TRUNCATE` that ran as a `DELETE` committed after the very first load. That load's rows stayed and its record was forgotten, so the file could be loaded twice.

**Cause.** The conflict with a load is in `tidemark_loads`, which did not exist when the `TRUNCATE` read.

**Fix.** If it did not exist then, the commit checks that it still does not, or gets `40001`.

**Cost.** A first load into another table causes that too, once.

**Test.** `a_truncate_that_runs_as_a_delete_does_not_forget_rows_that_it_has_missed` in `tidemark/tests/commands/files/overlaps.rs`.
