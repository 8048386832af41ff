# `load` did not know an older load once its column was wider

**Found by.** The model that made [the fix for older loads](known_older_loads_are_misjudged.md).

**How it showed.** 0.3.0 loaded numbers into a `real`, which rounded them. The column became `float8`, and the same numbers with a zero more were saved again.

**Cause.** Earlier releases recorded no types, and we took their loads to have had today's.

**Wrong guess.** That former types cannot be listed. A widened column keeps its old position and type in the catalog, and positions rise with time. So the table has had one set of types before each widening.

**Fix.** The listing beneath `pg_attribute` shows those types. An older load is tried under each set (`files/shape.rs`), and judged under the one that shows its rows best, as if it had recorded that.
Widenings of integers do not count, since they change no hash.

**Cost.** If a table has older loads, each file is read once more for each widening, or twice if a column has been dropped. That was not timed.

**What 0.4.0 left.** Only the first four widenings are tried: one `ALTER` of 96 columns would otherwise cost every later file 96 passes. A load that came after those and before another is not known in another spelling.
Nor is one that came between two drops and before a widening. `scripts/bugs/open/older_load_is_doubled_after_a_widening.py` shows the first.

**Test.** `a_load_by_an_earlier_release_is_known_between_any_widenings` (`tidemark/tests/commands/files/altered.rs`), which failed without the fix.

**Closed.** [`load` now asks the table](../asking-the-table.md), and refuses the file unless it is told `--new`. The test is `a_file_is_refused_if_only_the_table_shows_its_rows_unless_it_is_said_to_be_new` (`altered.rs`).
