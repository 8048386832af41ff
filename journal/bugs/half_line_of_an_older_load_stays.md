# The half line of an older load stays

**Found by.** An independent test of the fixes to `load` and `export`, run by a model.

**How it shows.** A file with uuids in capitals, which 0.3.0 loaded up to half a line, is refused as edited.

**Cause.** Since [shapes](../known-files.md#tables-that-change), the old text was still read again under today's columns.

**Fix.** It is read under its load's.

**Test.** `a_half_row_is_put_right_though_its_load_had_other_columns`. It was run only with the fix, and the finder's script both ways.

**Cost.** None.
