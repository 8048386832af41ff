# An UPDATE that widened its rows passed the cap

**Found by.** An independent test of crashes, hangs and memory, run by a model.

**How it showed.** Giving a million rows 1,900 bytes each took 2 GiB at `1GiB`.

**Cause.** `Spared` meant to keep the deleted rows' identities, but its slice ran on through the new rows' columns.

**Fix.** It copies the identities, so it shares no buffer with any row.

**Cost.** Eight more bytes for each row.

**Test.** `an_update_does_not_keep_the_rows_that_it_has_widened`. Without the fix its node of 256 MiB took 444.
