# After `RENAME COLUMN`, an unchanged job of `load` emptied that column

**Found by.** An independent test of files, run by a model.

**How it showed.** With `--skip-extra-columns`, the old field counted as extra. A keyed table got NULL in every row of the file, and a stream's job stopped at its first old file.

**Cause.** Fields were matched only with the columns' present names.

**Fix.** A field also fills the column that has had its name, unless another field has that column's present name.

**A bug of the fix.** An independent test of it, run by a model, found that a load by a former name was not known once the column was dropped, or another had taken the name. A load now records its columns' former names too, and a file is compared with it under those (`a_load_by_a_former_name_is_known_after_the_next_change`).

**Wrong guess.** That the records of loads would do as the list of names. [They did not](load_forgets_a_former_name.md).

**Test.** `a_field_goes_on_filling_a_column_that_is_renamed` (`tidemark/tests/commands/files/altered.rs`), which failed without the fix.
