# `load` read `1 500,5 h` as a day and 500.5 hours

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** In one row, `1 500,5` was 1500.5 in a numeric column, and `1 500,5 h` was `1 day 500:30:00`.

**Cause.** A number in an interval ended at a space, and SQL takes a bare number for days.

**Fix.** A group of three digits behind a spacer belongs to the number before it, unless either is part of a time or of years and months.

**Cost.** `1 500 h` cannot mean a day and 500 hours in a file, as it does in `COPY`.

**Test.** `a_quote_or_a_comma_that_would_change_a_value_is_read_or_refused` in `tidemark/tests/commands/files/counting.rs`.
