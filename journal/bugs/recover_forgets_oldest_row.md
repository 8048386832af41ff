# After `recover`, a view showed an expired row that it had never taken

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A stream got its first expired row while the meta group's survivor was down, and `recover` kept that write. Views were then filled without the row,
but a `DELETE` of their maximum made it the new one. The command also did not name a view that had lost that row.

**Cause.** The meta group keeps the least time of each stream's rows, and the survivor lacked the commit that had lowered it. A fill records which rows it leaves out only if that time has expired.

**Fix.** If the cluster goes on from beyond the meta group's last epoch, every stream with a retention counts as having rows, and expired ones. The command then names every view that would lose something by those, as one that may.
Finding the true time would take a scan of the regions, some of which have deleted such rows.

**Cost.** Views can be named that have lost nothing. Cohorts that read those streams are no longer merged, as is so anyway once a row has expired.

**Test.** `a_row_counts_as_expired_though_the_epoch_that_took_it_in_is_lost` (healing), seen to fail without the fix.
