# One load that used a default refuses later files

**Found by.** An independent test of the fixes to `load` and `export`, run by a model.

**How it shows.** Files that differ from it only in that column are refused.

**Cause.** [The first fix for defaults](default_doubles_a_file.md) left such a column out of the comparison.

**Fix.** The load records its default's value, and other values make other rows.

**Test.** `rows_that_spell_out_their_default_are_known_and_those_with_another_value_are_new`. It was run only with the fix, and the finder's script both ways.

**Cost.** A pass for each recorded value, over a file that fills the column.
