# A view over a window of time stopped all epochs on nearly full disks

**Found by** an independent test of the core, run by a model.

**How it showed.** Rows left a view with `WHERE ts > now() - interval ...` while under a quarter of the limit was free. No epoch committed any more, so `DROP` got `40003`,
and nothing expired, until somebody freed space by hand. No data was lost.

**Cause.** The attempt that pins no rows still has a new `pinned_at`, so the view had to lose those rows. That was over the 4 KiB that a partition then takes, and each later attempt was larger.

**Fix.** The next attempt [leaves such views behind](../full-disks.md).

**Cost.** They give `40001` until there is room. They used to answer as of the last epoch, however old.

**Test.** `drop_and_expiry_free_room_while_views_of_now_have_none` in `limits`, and `views_that_follow_the_clock_fall_behind_and_catch_up` in `views`.
