# `load` doubles a file whose `--null` text can be read in two ways

**Found by.** An independent test of fixes to `load`, run by a model.

**How it showed.** Rows were loaded as JSON Lines, and again as CSV with `--null 01/02/1900`. The table had each twice. With `--date-order` too, it had each once.

**Cause.** From reading: the text is hashed as [the value that it spells](load_doubles_respelled_null_word.md) by what the file has shown so far. If it comes before any value that shows the date order, it is hashed as no date (`tidemark/src/files/spelling.rs`).

**Fix.** None was tried.

**Test.** `scripts/bugs/open/load_doubles_ambiguous_null_word.py`, an expected failure.
