# `load` doubled a grown, padded file after an upgrade

**Found by** an independent test of the operator's tools, run by a model. [The fix for a padded `--null` word](load_misses_padded_null_word.md) had caused it.

**How it showed.** 8ad98c4 loaded a compressed CSV with `--null=-999`, and every row had that word between blanks. After the upgrade the file grew to 110 rows, and the same command left 210.

**Cause.** Every row now has other values. A record of format 2 knows only the rows as they were read then, and the hash of the packed bytes.

**Fix.** If a stream has such records, the rows are also hashed as that release read them. A file that has a load's rows in that reading is refused, and the message names `--again`.

**Not chosen.** Loading only the new rows. The old ones would keep -999 as a reading, and nobody would be told.

**Cost.** One more hash of each row, for streams that an earlier release has loaded.

**Test.** `a_load_that_took_a_padded_null_word_for_a_value_is_not_doubled` (commands). Only the finder's script was run without the fix.
