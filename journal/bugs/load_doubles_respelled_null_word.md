# `load` doubled a file whose `--null` text is a spreadsheet's date or number

**Found by** an independent test of [an earlier fix](load_doubles_file_saved_and_read_otherwise.md), run by a model.

**How it showed.** A CSV with `31.12.9999` in every row was loaded with `--null 31.12.9999`, and then as JSON Lines. Every row was there twice.

**Cause.** The hash of the values without `--null` took that text as it stands, and not in SQL's spelling.

**Fix.** The text is spelled as any value of its column would be. It does not teach the file's date order or decimal mark, so what is loaded stays the same.

**Cost.** Each such field is spelled, and kept with its chunk. That was not timed.

**Test.** `a_file_that_is_both_saved_and_read_in_another_way_is_not_added_again` (commands). Only the finder's script was run without the fix.
