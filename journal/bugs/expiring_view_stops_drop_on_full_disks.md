# A view over a window of time stops all epochs on nearly full disks

**Found by** an independent test of the core, run by a model. It had been a suspected bug. It is open.

**How it shows.** Rows leave a view with `WHERE ts > now() - interval ...` while under a quarter of the limit is free. No epoch commits any more, so `DROP` gets `40003`,
and nothing expires, until somebody frees space by hand. No data is lost.

**Cause.** The attempt that pins no rows still has a new `pinned_at`, so the view must lose those rows. That is over the 4 KiB that a partition then takes, and each later attempt is larger.

**Tried: a higher limit.** With 1 MiB in place of 4 KiB, this script holds, and so do those of [many regions](many_regions_stop_drop_on_full_disks.md) and
[forced drains](deferred_rows_stop_drop_on_full_disks.md). But the limit is for one proposal, and nothing bounds their sum. In one run of each build, with 10,000 rows a second leaving a view, half of the last 20 MiB went in the
first 30 s, and none with the old limit. The rest went within a minute in both builds. It was not kept: a disk without a free byte silences its node, which is worse than a stall.

**Rejected without a build: holding the time still.** An empty attempt could take the last epoch's `pinned_at`. But the meta group gives no attempt an earlier time than an aborted one, since a fill may have
relied on that, and the refused attempt has just had the later time. So this changes what a logged entry does. Rows would not expire either.

**Test.** [The script](../../scripts/bugs/open/expiring_view_stops_drop_on_full_disks.py), as an expected failure.
