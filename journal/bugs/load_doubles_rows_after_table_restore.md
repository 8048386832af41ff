# `load` saved all files again after `restore --table`

**Found by.** An independent test of files, run by a model.

**How it shows.** The daily job doubles the rows of each old file.

**Cause.** Loads are recorded under the id of their table, and a restored one has a new id.

**Fix.** The restore copies the table's records from the backup's `tidemark_loads`, behind its fence. The cluster's own records would not do, as they also have later loads, whose rows are not restored.

**Test.** `a_restored_table_knows_just_the_loads_whose_rows_it_has` (`tidemark/tests/keeping/one_table.rs`), which failed without the fix.

**Cost.** A new request. A restore of one table also reads the backup's records of all loads.
