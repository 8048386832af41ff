# A backup that wakes deletes the next one's files

**Found by.** An independent test of backups, run by a model.

**How it shows.** It stalls after its manifest, loses its claim, and then tidies while the next one writes.

**Cause.** Its listing came after the last check of its claim.

**Fix.** The one listing comes first, and the claim is checked after it.

**Test.** `scripts/bugs/mended/backup_that_wakes_deletes_the_next_ones_files.py`.

**Cost.** None.
