# A backup of a wide table passed `--memory`

**Found by.** An independent test of backups, run by a model.

**How it shows.** With 1,200 columns, a node of 512 MiB takes more.

**Cause.** Each column has a dictionary, pages and compressors, and only the files were reserved.

**Fix.** Each column is reserved too, and a table of over 200 has no dictionaries. The peak is now 357 MiB.

**Test.** `scripts/bugs/mended/wide_backup_passes_the_cap.py`, with which its finder showed it.

**Cost.** A small node encodes fewer wide files at a time.
