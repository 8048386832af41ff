# A default doubles a file

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** Rows that were loaded without a column come again with its default filled in, and are saved twice.

**Cause.** A defaulted cell was hashed as NULL.

**Fix.** [A load's shape](../known-files.md#tables-that-change) has the value that each default gave, and in a later file that value counts as left out.

**Test.** `rows_that_spell_out_their_default_are_known_and_those_with_another_value_are_new`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** None.
