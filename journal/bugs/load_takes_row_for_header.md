# `load` took a row for the header

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** With `--skip-extra-columns`, a row whose values named more of the table's columns than the header did was taken for the
header. The rows above it were left out, with a note and success.

**Cause.** The header is the line that names the most columns, and whatever is above it counts as titles.

**Fix.** With that flag, the file is refused if an earlier line is as wide, is mostly filled, and names a column too.

**Cost.** A title such as `meter,4711` above a header of two columns must be removed, if that flag is given.

**Test.** `a_quote_or_a_comma_that_would_change_a_value_is_read_or_refused` in `tidemark/tests/commands/files/counting.rs`.
