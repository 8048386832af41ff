# A replaced column stopped the loading of a folder

**Found by.** An independent test of files, run by a model.

**How it showed.** A stream's column was replaced by one of the same name and another type. Every file that had been loaded was then refused, and none behind it was loaded. 0.3.0 went on.

**Cause.** Since loads [record their columns](../known-files.md#tables-that-change), a file is refused if it has values that its load left out. That went by columns' ids, though the file was read by their names.

**Fix.** A field whose name a new column has taken counts for the old column, unless another field fills that.

**Cost.** If the new column was not filled by `UPDATE`, the old rows keep their NULL, as their files are skipped.

**Test.** `a_folder_goes_on_loading_after_a_column_is_replaced` (`tidemark/tests/commands/files/altered.rs`). It was written with the fix, and only the finder's script was seen to fail without it.
`a_load_by_a_former_name_is_known_after_the_next_change` had demanded the refusal, and now demands that the file is skipped.
