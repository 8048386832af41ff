# A file in which only some rows had their date was saved again

**Found by.** A check of [the earlier fix](slow_default_gives_new_keys.md), run by a model.

**How it showed.** Some rows of a JSON Lines file left a column of the key to `current_date`. The untouched file was loaded again on the next day, and those rows were there twice.

**Cause.** The default's value was recorded as part of the load's shape, which has it only if no row fills the column.

**Fix.** A load records the value of each such column that any row leaves out (`Pins` in `files/dated.rs`).

**Cost.** About 30 bytes for each record.

**Test.** `a_file_is_dated_if_any_of_its_rows_leaves_the_date_out` (`tidemark/tests/commands/files/repeats.rs`), which failed without the fix.
