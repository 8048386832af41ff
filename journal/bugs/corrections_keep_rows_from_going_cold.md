# Corrections kept a stream from going cold

**Found by.** An independent test of the cold tier, run by a model.

**How it shows.** One deleted row in each `cold_after` keeps all the others on the nodes.

**Cause.** Rows' age is that of their file, which each correction writes anew.

**Fix.** The new file takes the old one's time.

**Test.** `scripts/bugs/mended/corrections_keep_rows_from_going_cold.py`, with which its finder showed it.

**Cost.** None.
