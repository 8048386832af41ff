# `load` doubled a file that was both saved and read in another way

**Found by.** Tests and checks of other fixes, run by models.

**How it showed.** A loaded CSV was saved as Latin-1, and loaded with a `--null` that matches a value in every row. The stream then had 200 rows for 100.
Another format did the same.

**Cause.** `load` knew a file by its bytes or by its values, and here both differ.

**Fix.** A text is also hashed as UTF-8, so that it is known in any encoding and with any flags (`files/beginnings.rs`). And the values are also hashed
as they would be without `--null`, which is the same in any format (`files/literal.rs`). A file that begins with either, but not with the load's rows, is refused.
Both compare the whole of the earlier load, so a new file cannot match by chance.

**Not covered.** [A file in another format or with another delimiter](load_doubles_file_in_another_format_and_reading.md), whose every row also changes by another flag, had a later fix. A load with `--null` by an earlier release has no such hash.

**Cost.** A text for a stream is read once more. The chunks in which `--null` matches are converted once more. Neither was timed. A sample has up to two more words.

**Test.** `a_file_that_is_both_saved_and_read_in_another_way_is_not_added_again` in `tidemark/tests/commands/files/counting.rs`.
