# One long row failed every backup

**Found by.** An independent test of backups, run by a model.

**How it shows.** A file with a row of 60 MiB does not fit a message.

**Cause.** The row was added to a file that already had up to 16 MiB.

**Fix.** A row that is longer than a row group begins a file.

**Test.** `scripts/bugs/mended/long_row_stops_all_backups.py`, with which its finder showed it.

**Cost.** None. A row within a few kilobytes of 64 MiB that does not compress at all would still not fit.
