# A fill with a backlog never ended while writes went on

**Found by.** The model that mended [late changes of `now()`](backlog_counts_late_sliding.md), from reading. It was reproduced in the engine's tests, and not on a cluster.

**How it showed.** A view with a retention was replaced, and its reader filled again with it. The fill fell behind, and a price changed in every epoch. It never took over.

**Cause.** Such a view takes its backlog in order, at worst an epoch's input in each epoch. It gains only because every other epoch repeats its time, and none does so for a fill.

**Fix.** No row expires in a fill, so its gates keep no order.

**Cost.** None.

**Test.** `a_fill_that_has_fallen_behind_ends_though_every_epoch_brings_a_price` in `views`.
