# After `RENAME COLUMN`, an unchanged job of `load` emptied that column

**Found by.** An independent test of files, run by a model.

**How it showed.** With `--skip-extra-columns`, the old field counted as extra. A keyed table got NULL in every row of the file, and a stream's job stopped at its first old file.

**Cause.** Fields were matched only with the columns' present names.

**Fix.** A field also fills the column that had its name at an earlier load, unless another field has that column's present name. Each load's record already had those names.

**Not chosen.** The catalog's own list of former names, which sources use. No client can read it.

**Cost.** Each command reads its table's records once more. A name is not known if only an earlier release has loaded under it, or if `TRUNCATE` has removed the records.

**Test.** `a_field_goes_on_filling_a_column_that_is_renamed` (`tidemark/tests/commands/files/altered.rs`), which failed without the fix.
