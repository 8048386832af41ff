# A load of format 2 was not known in another format

**Found by.** A lead from an independent test of clients and files, run by a model.

**How it showed.** Rows that an earlier release had loaded from CSV were loaded again from Parquet.

**Cause.** Its record has only hashes of the rows' spelling.

**Fix.** While a table has such a record, a file's rows are also hashed as each format of `export` spells them.

**Not chosen.** Refusing every unknown file of the same length: daily files often are.

**Cost.** The first pass converts such a table's rows three times more, which was not measured. A hash of any other spelling says nothing about its values.

**Test.** `a_load_that_has_recorded_no_values_is_known_in_each_format_of_export` in `tidemark/tests/commands/files/doubts.rs`.
