# `load` did not know older loads whose table had had other columns

**Found by.** Independent tests of files and a review of the code, run by models.

**How it showed.** A file that 0.1.0 had skipped as a copy was saved after `ADD COLUMN`. So was another spelling of a file that 0.3.0 had loaded between two drops.

**Cause.** Those releases recorded no columns. We took such a load to have come before all drops or after all of them, and one by 0.1.0 to have had all of today's columns.

**Fix.** Every set of columns that the table may have had is tried, with up to 16 sets of dropped ones (`files/guesses.rs`). The checking pass puts each row into each set, and seeks its hash among those that the older loads have sampled.
The file is read again only under a set that has given one, and is then judged as under a recorded shape.

**A bug of the fix.** An independent test of it, run by a model, had a new day's file refused: a few rows of a load by 0.1.0 ended in NULL, and so looked like rows of a narrower table. A guessed number of columns now counts only if the file begins with all the load's rows.

**Not chosen.** Reading the file under each set, which takes a pass for each column, for every file from then on.

**Cost.** In a table with such loads, each row is hashed twice for each set. That was not timed. Two tests expected a refusal for the path, and now get one for the rows.

**What 0.4.0 left.** The old records do not say how values were read. [Former types](older_load_is_doubled_after_a_widening.md) can be listed, but flags cannot.

- An excerpt of a load by 0.1.0 that fills a column which came later. Its rows are those of a new file that has the same values in the older columns, and the record does not say which columns there were.
- A file that 0.1.0 loaded with `--null`, which comes in another spelling without it, if nearly every row has that word before its last value: `scripts/bugs/open/known_older_loads_are_misjudged.py`.

**No exact rule exists for the second.** We had 0.1.0 load `1,-999,1` and 99 such rows with `--null=-999`, and into a second table `1,,1` and so on without a flag. The two records and the two tables were equal in every byte.
Now a file comes with `1;-999;1`. After the first load its rows are old. After the second they are new, since they have values that no file had. Trying each of a file's values as the word would refuse both.

**Test.** `a_load_by_an_earlier_release_is_known_between_any_drops` and `a_load_by_the_first_release_is_known_though_a_file_fills_columns_that_came_later` (`tidemark/tests/commands/files/altered.rs`), which failed without the fix.

**Closed.** [`load` now asks the table](../asking-the-table.md), and refuses the file unless it is told `--new`. After a load by 0.1.0, NULL in the table counts as any value. The test is `new_rows_are_not_taken_for_old_ones_without_a_column_that_is_still_there` (`altered.rs`).
