# `load` did not know a file without a dropped column

**Found by.** An independent test of files, run by a model.

**How it shows.** A later export of the same rows is saved again.

**Cause.** Every hash of the load included that column's values.

**Fix.** A load records a hash of its first 32 rows without each column, and without larger sets of them, up to 64. It also records the sum of all rows' hashes without each set, which is the same in any order. And it records eight runs of 32 rows without each set: the first, the last, and six at even steps, so that any fifth of a large load has one. A file that matches any of these is refused. A hash of each column alone would serve any drop, but gives a constant value away.

**A bug of the fix.** An independent test of it, run by a model, had a new file refused after an unrelated drop: 32 of its rows lacked a reading, and so matched a run without that column. Each set is now recorded by its columns, and counts only if they are all gone (`new_rows_are_not_taken_for_old_ones_without_a_column_that_is_still_there` in `altered.rs`).

**What 0.4.0 left.** A file with only some of those rows, or with more, in another order. The script shows that. Samples of single rows would find it, but a hash of what is left of a row can give a value away. That rest is also often alike by chance, and would refuse new files for good.

**No exact rule exists.** Let a load have `n,volts` for the meters 0 to 999, and let `volts` be dropped. A file with the meters 999 down to 500 is an export of those rows, or the next day's list of the meters that answered.
Both give the same bytes, flags, records and table. The first must be skipped or refused, and the second must load. What told them apart may have been the dropped column itself, as with a date.
A long run in the same order, or the very same set of rows, is evidence. A shared part alone is not. We considered a sample of single rows for each set of columns again, and did not build it: it is one more guess, and refuses the second file.

**Test.** `a_file_is_not_saved_again_without_any_columns_that_were_dropped` and `a_part_of_a_load_is_refused_without_a_dropped_column_and_new_rows_are_not` (`tidemark/tests/commands/files/repeats.rs`), which failed without the fix.

**Cost.** About 8,000 bytes at most for each record, or 125 for each column of a wide table, and as many hashes for each row as there are sets. That was not timed.

**Closed.** [`load` now asks the table](../asking-the-table.md), and refuses the file unless it is told `--new`. The test is `a_file_is_refused_if_only_the_table_shows_its_rows_unless_it_is_said_to_be_new` (`altered.rs`).
