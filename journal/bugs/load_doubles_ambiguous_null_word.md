# `load` doubled a file whose `--null` text can be read in two ways

**Found by.** An independent test of fixes to `load`, run by a model.

**How it showed.** Rows were loaded as JSON Lines, and again as CSV with `--null 01/02/1900`. The table had each twice. With `--date-order` too, it had each once.

**Cause.** The text was hashed as [the value that it spells](load_doubles_respelled_null_word.md) by what the file had shown so far. If it came before any value that shows the date order, it was hashed as no date.

**Fix.** The rows are [hashed in each date order and with each decimal mark](load_doubles_file_in_another_format_and_reading.md), and that text with them. The file is refused.

**Not chosen.** Settling the text by what the whole file shows. A file need never show it.

**Test.** `a_file_in_another_format_is_not_added_with_another_date_order_or_decimal_mark` (commands). Of this bug's cases, only the finder's script was run without the fix.
