# The history check took the wrong epoch for a backup that began again

**Found by** an independent check of clients' records under faults, run by a model.

**How it showed.** After all nodes restarted during a backup, the check called the restored cluster wrong. With the manifest's epoch, the same record broke no promise.

**Cause.** The check read the first epoch that the command printed. A backup [now begins again](backup_fails_in_rolling_restart.md) with a new one.

**Fix.** It reads the epoch from the command's last line. Its comparisons are unchanged.

**Test.** None aims at it. The history tests meet it when all nodes restart during a backup.
