# `recover` does not notice a lost rename, type or check

**Found by** an independent test, run by a model.

Tables without a fence had rows against their names, lengths and checks.

**Cause.** As for [a dropped column](recover_misses_lost_alter_table.md).

**Fix.** Each node saves the newest catalog and settings that it has heard of, and `recover` takes the newest of all. If every survivor lost power before it could save, the regions still have a note of the `ALTER`, and the table is fenced. So is one whose `ALTER` was about to commit.

**Test.** [Its script](../../scripts/bugs/mended/recover_misses_lost_rename_and_widening.py), which showed the bug before the fix. `a_table_is_fenced_if_only_its_regions_know_that_it_was_altered` tries nine kinds of change. It showed that the regions were not told of a new retention, which they now are.

**Cost.** The same.
