# Deferred rows stopped all epochs on nearly full disks

**Found by** an independent test of the core, run by a model.

**How it showed.** Free space fell below a quarter of the limit while rows were [deferred](../../docs/views.md#deferred-rows). No epoch committed any more,
so the `DROP` of another table got `40003`, and nothing expired, until somebody freed space by hand. No data was lost.

**Cause.** An attempt that finds the disks full is followed by one that pins no rows. Its owners still drained the stripes that were due, which
is over the 4 KiB that a partition then takes. The stripes stayed due, so every later attempt failed in the same way.

**Fix.** An attempt that reads no region drains only the stripes in which no row may wait. The others change no answer by waiting, and such an
attempt adds nothing to them. An owner knows it by its empty list of readings, so no message or stored type has changed.

**Cost.** Rows stay deferred, and reads go on combining them, for as long as the disks are full or no region can be read.

**Test.** `an_epoch_on_full_disks_drains_only_the_rows_that_may_not_wait` in `views`, which fails without the fix. It does not cover the way from the attempt
to the owner. The finder's script did, on three nodes: it failed without the fix, and held in 4 runs of 4 with it. In one of those the view was compared with its query,
on the full disks and after space was freed.

**A second cause.** Whatever closed a queue still forced a drain, such as the `DROP` of one of two views that the rows waited for.
An attempt that [lacks room](../full-disks.md) now lets them wait. `rows_stay_deferred_whichever_of_their_views_are_dropped` in `views` fails without that.
