# A failing view with a retention is neither replaced nor renewed (open)

**Found by** an independent test of the fixes for views, run by a model.

**How it shows.** A view with a retention of a week and a reader fails, and nothing has expired. Replacing it with a `nullif` gets `55000`. So does a block that truncates and refills its table of tariffs, and one that drops the reader first.
A block with two truncations, of which one says `forget_expired`, gets `0A000`. The last release accepted all of these.

If the view fails only by that release's values, as through a `real` in an `IN` list, it gives `22012` after the upgrade too, and is listed as outdated. Its renewal waits for it to heal, and only the renewal would heal it.

**Cause.** [What a failing view owes its readers](fill_loses_row_of_a_failing_view.md) counts as their history, and nothing tells whether those rows have expired.

**Not fixed.** Without that rule these statements and the renewal can lose a row in silence, which is worse. A fix needs the oldest time of the rows that a view fails on.

**Test.** [The script](../../scripts/bugs/open/failing_view_cannot_be_replaced.py) shows the refused replacement, as an expected failure. The upgrade has none: it needs the last release's program, or a backup of its own.
