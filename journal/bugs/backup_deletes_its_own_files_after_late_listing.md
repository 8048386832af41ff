# A backup deletes its own files after a late listing

**Found by.** An independent test of backups, run by a model.

**How it shows.** A store lists the new manifest a second late. The command deletes its files, and exits 0.

**Cause.** It listed the place again, and took every folder without a listed manifest for unfinished.

**Fix.** A backup deletes only what was listed before it began. A manifest that is not listed is also asked for by its name.

**Test.** `scripts/bugs/mended/backup_deletes_its_own_files_after_late_listing.py`.

**Cost.** One request for each folder without a manifest.
