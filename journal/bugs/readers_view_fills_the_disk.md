# A reader's views can fill the disks

**Found by** an independent test of roles, run by a model.

**How it showed.** A role with only `SELECT` and `CREATE` made wide copies of a stream, and its writes got `53100`.

**Cause.** There is no quota of disk.

**Fix.** None for that: a quota is a feature, and the manual states the limit. What was mended is that [the views can always be dropped](views_changes_take_the_logs_last_room.md), and give their room back.

**Cost.** None.

**Test.** `an_administrator_drops_the_views_with_which_a_reader_has_filled_the_disks` (limits).
