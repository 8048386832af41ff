# `recover` did not name a view that lost its history

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A view took in its first expired row while the meta group's survivor was down. `recover` kept that write, and filled the view again without the row.
Its sum fell from 107 to 7, and the report named no view. A view that was created in those epochs was left out too.

**Cause.** The report judged the newest catalog by the survivor's old statistics, in which no row had expired.

**Fix.** If the cluster goes on from beyond the meta group's last epoch, the report counts everything with a retention as having expired rows (`describe` in `recovery/src/lib.rs`).
[The views' fills](recover_forgets_oldest_row.md) had a like gap, and were mended with it.

**Cost.** Views can be named that have lost nothing.

**Test.** The last check of `a_row_counts_as_expired_though_the_epoch_that_took_it_in_is_lost` (healing). The finder's script holds since the fix.
