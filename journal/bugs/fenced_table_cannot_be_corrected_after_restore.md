# A table that was fenced in its backup counted as unfinished for good

**Found by.** An independent test of backups, run by a model.

**How it shows.** It takes no write, and another restore to its name drops it.

**Cause.** It kept the restore's fence in place of its own. Since restores start over, that fence marks an unfinished table.

**Fix.** The end of the restore gives the fence its own reason back.

**Test.** `scripts/bugs/mended/fenced_table_cannot_be_corrected_after_restore.py`, with which its finder showed it.

**Cost.** A new kind of entry.
