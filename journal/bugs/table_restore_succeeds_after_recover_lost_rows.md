# `restore --table` succeeded though `recover` had lost rows of it

**Found by.** An independent test of backups, run by a model.

**How it shows.** The table is served with a part of its rows.

**Cause.** The count is of all the rows that were ever taken in.

**Fix.** The fence names the era in which the restore began, and it cannot end in another.

**Test.** `scripts/bugs/mended/table_restore_succeeds_after_recover_lost_rows.py`, with which its finder showed it.

**Cost.** After any `recover`, an unfinished table is restored anew.
