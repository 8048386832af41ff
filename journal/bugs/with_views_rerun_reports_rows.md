# A rerun of `--with-views` reported rows that it had not restored

**Found by.** An independent test of fixes to files, run by a model. No release had it.

**How it showed.** It ended with "restored s with 2 rows", though the table had been truncated and stayed empty.

**Cause.** The last line gave the backup's count, also when only views were created.

**Fix.** Such a run says that it restored views and no rows.

**Test.** `scripts/bugs/mended/with_views_rerun_reports_rows.py`, which was not run without the fix.

**Cost.** None.
