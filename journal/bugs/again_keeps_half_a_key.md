# After `--again`, a row with half a key stayed

**Found by.** An independent test of fixes to files, run by a model. No release had it.

**How it showed.** The row `10` stayed once its line had become `102`.

**Cause.** A last line whose row is in the table is not recorded as unended, so that the row is never deleted. The second load found the half row itself.

**Fix.** The line is still recorded if an earlier load of the same rows recorded it.

**Test.** `scripts/bugs/mended/again_keeps_half_a_key.py`, which its finder saw fail.

**Cost.** None.
