# `recover` took back confirmed writes of healthy regions

**Found by** an independent test of the first repair of `recover`, run by a model. It was never released.

**How it showed.** Two of seven nodes were lost, and the survivor of two regions lacked a few rows of a stream. Clients wrote on through other regions. `recover` undid their `UPDATE` and `DELETE`, emptied a new table, and let the third of six inserts of one key win.

**Cause.** It returned the whole cluster to the last epoch that all survivors had whole, whatever the lost entries were of. Later inserts were pinned again in one epoch, in the order of regions.

**Fix.** Each later write is judged by itself, and those that stand are applied again in their old order. [The design](../recovery.md) has the rule, and the two that were weighed and dropped.

**Cost.** A slow region holds updates and deletions in its tail for up to two minutes, as it did keyed inserts. A table whose later updates have been flushed is now left as it is and named, where it was taken back.

**Tests.** `writes_that_survive_whole_stay_in_order_and_their_tables_are_fenced` (healing), those of `recovery/sifting.rs`, and `only_the_revoked_writes_go_and_spared_deletions_stay` (storage).
