# A resent COPY failed as if unsaved

**Found by.** An independent test of storage, run by a model.

**How it showed.** The repeat of a saved `COPY` got `23514` once a row had expired.

**Cause.** Only errors of decoding had the name looked up.

**Fix.** Errors of the rows' checks take the same path.

**Cost.** None.

**Test.** `a_repeat_succeeds_whatever_has_become_of_its_tables`, with a new `CHECK`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
