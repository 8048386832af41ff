# A new short file was refused as an edited one

**Found by.** An independent test of the fixes to SQL and clients, run by a model.

**How it showed.** After a long file whose rows repeat, most new short files from the same source were refused as edited.
8ad98c4 loaded them.

**Cause.** [An earlier fix](load_doubles_edited_copy.md) took the shared rows as a share of the shorter file, but judged
chance by the new file's repeats alone. A long file of repeating rows has every row of a short one.

**Fix.** A load's sample also records how many of its rows have a twin. The share is of the new file only if that rate
cannot explain the shared rows. Otherwise it is of the earlier load.

**Cost.** As in 8ad98c4, a short excerpt under another name goes unnoticed if the earlier load's rows often repeat, or if
its record lacks the rate, unless both open with the same 32 distinct rows.

**Test.** `a_short_file_is_new_though_a_long_one_of_repeating_rows_has_them_all` in
`tidemark/tests/commands/files/counting.rs`. Its first form had files of 150 rows without any repeat, a quarter of all
that the long file had. Those count as edited by the documented rule, so it now uses 50, as the report did.
