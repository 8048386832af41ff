# `load` skipped a file whose table 0.1.0 had truncated (partly open)

**Found by.** An independent test of upgrades and `recover`, run by a model.

**How it showed.** After the upgrade the command said that the rows were there already, and ended with 0. The table was empty.

**Cause.** Release 0.1.0 counted no truncations, so a table's loads outlived them.

**Fix.** Such a file is refused while the table is empty. It is not loaded unasked, since its rows may have expired, and views would count them twice.

**What is left.** If the table has other rows, or the role may not read it, the file is still skipped. The changelog says to use `--again`.

**Cost.** A file of 0.1.0 is also refused if all the table's rows have expired or been deleted.

**Test.** `a_file_is_not_skipped_if_the_first_release_may_have_truncated_its_table` (commands).
