# `recover` does not notice a lost `ALTER TABLE`

**Found by** an independent test of upgrades and recovery, run by a model.

A dropped column came back with zeros that no one wrote, and rows expired by the earlier retention.

**Cause.** It took the catalog of the meta group's survivor, and noticed a later one only by wider rows or unknown tables.

**Fix.** Each node saves the newest catalog and settings that it has heard of, and `recover` takes the newest of all. If every survivor lost power before it could save, the regions still have a note of the `ALTER`, and the table is fenced. So is one whose `ALTER` was about to commit.

**Test.** [Its script](../../scripts/bugs/mended/recover_misses_lost_alter_table.py), which showed the bug before the fix. `a_table_is_fenced_if_only_its_regions_know_that_it_was_altered` tries nine kinds of change. It showed that the regions were not told of a new retention, which they now are.

**Cost.** A change of retention needs every region, as other changes do.
