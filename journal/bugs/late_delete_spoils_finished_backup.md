# A late delete spoils a finished backup

**Found by.** An independent test of backups, run by a model.

**How it shows.** A store carries out a failed delete after the file has been written again.

**Cause.** Every try of a share used the same names.

**Fix.** Each try has names of its own.

**Test.** `scripts/bugs/mended/late_delete_spoils_finished_backup.py`.

**Cost.** None.
