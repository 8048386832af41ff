# An interval with a decimal comma was misread

**Found by.** An independent test of clients, run by a model.

**How it showed.** With `--decimal comma`, `1,5 h` loaded as 1 day and 5 hours.

**Cause.** Intervals went to the server as they were, and it reads a comma as a space, as PostgreSQL does.

**Fix.** A number with a comma in an interval is read as the file's other numbers are. Behind a colon the comma marks the seconds'
fraction. A comma behind a word, as in `1 day, 2:00`, stays.

**Not chosen.** Holding points to the file's mark too. Programs write `0:00:01.5` in files with decimal commas, and those must still
load. Only what could be thousands there, as in `1.500 h`, is refused.

**Cost.** A file that was misread has other rows now, so loading it again is refused until those are deleted and `--again` is said.

**Test.** `a_quote_or_a_comma_that_would_change_a_value_is_read_or_refused` in `tidemark/tests/commands/files/counting.rs`.
