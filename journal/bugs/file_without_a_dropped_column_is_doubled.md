# `load` did not know a file without a dropped column

**Found by.** An independent test of files, run by a model.

**How it shows.** A later export of the same rows is saved again.

**Cause.** Every hash of the load included that column's values.

**Fix.** A load records a hash of its first 32 rows without each column, and without larger sets of them, up to 64. A file that begins so is refused. A hash of each column alone would serve any drop, but gives a constant value away.

**What is left.** A file with those rows in another order, or with only later ones.

**Test.** `a_file_is_not_saved_again_without_any_columns_that_were_dropped` (`tidemark/tests/commands/files/repeats.rs`), which failed without the fix.

**Cost.** Up to 800 bytes for each record, or 13 for each column of a wide table.
