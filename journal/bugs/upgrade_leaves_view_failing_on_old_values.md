# A failing view with a retention is neither replaced nor renewed (partly open)

**Found by** an independent test of the fixes for views, run by a model.

**How it shows.** A view with a retention of a week and a reader fails, and nothing has expired. Replacing it with a `nullif` gets `55000`. So does a block that truncates and refills its table of tariffs, and one that drops the reader first.
A block with two truncations, of which one says `forget_expired`, gets `0A000`. The last release accepted all of these.

If the view fails only by that release's values, as through a `real` in an `IN` list, it gives `22012` after the upgrade too, and is listed as outdated. Its renewal waits for it to heal, and only the renewal would heal it.

**Cause.** [What a failing view owes its readers](fill_loses_row_of_a_failing_view.md) counts as their history, and nothing tells whether those rows have expired.

**Fix.** [One clock for a view](../view-clock.md). It stops when the view fails, so nothing that the view owes has expired, and a replacement takes over its time.

**Still open** for a view that already fails when it is upgraded from format 3 or earlier. Its rows have gone on expiring, and nothing stored tells the oldest time of those that it fails on.

**Test.** `a_failing_view_is_replaced_and_its_readers_get_what_it_owed_them` in `keeping`.

**Open.** [A script](../../scripts/bugs/open/upgrade_leaves_view_failing_on_old_values.py) shows the refused replacement for a view of 0.2.0. The same view of 0.3.0 is replaced.
