# `load` doubled a file that had another format and another reading

**Found by** a check of [an earlier fix](load_doubles_file_saved_and_read_otherwise.md), run by a model.

**How it showed.** A CSV was loaded with `--date-order dmy`, saved with semicolons, and loaded with `mdy`. Every row was there twice. `--decimal` did the same.

**Cause.** `load` knew a file by its text or by its rows, and here both differ in every row.

**Fix.** Each value that can be read in two ways is noted with both, and the rows are hashed in all four readings (`files/src/literal.rs`).
A file that begins with a whole earlier load in the same reading, but not with its rows, is refused. These hashes never make `load` skip a row.

**Not chosen.** Comparing a file's other readings with the rows that were loaded. That records nothing, but refuses the file of `02/01` after that of `01/02` if their other values are alike.

**Cost.** A new file is refused, and needs `--again`, if it begins with a whole earlier load but for values such as `1.500` in place of `1500`, or `01/02/2027` in place of `2027-01-02`.
A record has up to four more words. Chunks with such values are converted up to three more times. For 200,000 rows with three decimals each, a debug build of the command took 1.6 s of CPU in place of 0.7 s,
and with two decimals 0.9 s in place of 0.8 s. That is one run each.

**Left.** [Another `--time-zone`](load_doubles_file_in_another_format_and_zone.md).

**Test.** `a_file_in_another_format_is_not_added_with_another_date_order_or_decimal_mark` (commands), which fails without the fix. `files_whose_day_and_month_are_swapped_are_both_new` guards against the rule that was not chosen.
