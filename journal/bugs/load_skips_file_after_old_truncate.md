# `load` skipped a file whose table 0.1.0 had truncated

**Found by.** An independent test of upgrades and `recover`, run by a model.

**How it showed.** After the upgrade the command said that the rows were there already, and ended with 0. The table was empty.

**Cause.** Release 0.1.0 counted no truncations, so a table's loads outlived them.

**Fix.** Such a file is refused. It is not loaded unasked, since its rows may have expired, and views would count them twice.

**Tried first.** Refusing it only while the table is empty. It was still skipped if the table had other rows, or the role could not read it.

**Cost.** A file of 0.1.0 is also refused if its rows are there.

**Test.** `a_file_is_not_skipped_if_the_first_release_may_have_truncated_its_table` (commands).
