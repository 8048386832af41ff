# COPY dropped blank lines

**Found by.** A reading of the code, and then an independent test, both by a model.

**How it showed.** Three lines, the second blank, gave `COPY 2` and no word of the third. PostgreSQL refuses them.

**Cause.** Blank lines were skipped on purpose, as a convenience.

**Fix.** A blank line that a row follows gets `22P04`, with its number. Blank lines at the very end still pass: editors
leave them, and no row can have been there.

**Cost.** Data with gaps must be cleaned, or go through `tidemark load`.

**Test.** Cases of `a_bad_row_is_named_by_line_column_and_cause` in `gateway/src/copy/tests.rs`.
