# A reader that was filled while suspended lost its later history

**Found by** fresh seeds of the test of views' lives.

**How it showed.** A view read a stream and a suspended view with a retention. The stream was truncated, a row of the source expired, and the stream was truncated again. After `RESUME` the reader had 1 for 101.

**Cause.** [The fix of endless fills](fill_with_backlog_never_ends.md) took the order from a fill's gates. The same flag let a suspended reader's rows go on as far as the end of the retention, where their times are noted.
They now waited before it, so the second `TRUNCATE` saw no history and filled the reader again. Backups and restores were suspected first, and played no part.

**Fix.** Those rows go on in a fill too.

[Rows that expire in a true backlog](fill_loses_backlogs_expired_rows.md) were mended later.

**Cost.** None.

**Test.** `a_reader_that_is_filled_while_suspended_keeps_its_later_history` (keeping).
