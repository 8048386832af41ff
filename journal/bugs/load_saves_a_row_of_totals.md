# `load` saved a spreadsheet's row of totals

**Found by.** An independent test of files, run by a model. 0.3.0 has it too.

**How it showed.** A last line `Total,,3734.5,1203` was saved as a row, and every sum doubled.

**Cause.** It is a valid row, and nothing looked at it.

**Fix.** A CSV file is refused if only its last row has a label such as `Total`, and each of that row's numbers is the sum of two or more rows above (`files/totals.rs`). A file that has been loaded is not judged again.

**Not chosen.** Leaving the row out, since it may be wanted. Sums without a label, since `1`, `2`, `3` is a sound file.

**Cost.** An export of a `ROLLUP` with that label needs `--keep-totals`. A file with such a label is read once more.

**What is left.** Subtotals, other labels, and a row with a mean or a sum of rounded values are rows like any other.

**Test.** `a_last_row_of_totals_is_refused_and_one_that_only_looks_so_is_not` (`tidemark/tests/commands/files/doubts.rs`). It was written with the fix, and only the finder's script was seen to fail without it.
