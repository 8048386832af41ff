# After `recover`, a flushed write kept its name without its lost table's rows

**Found by** reading `recover`, by a model.

**How it showed.** A write had rows for two tables, and was flushed. One table's definition was then lost. The other served its half, and sending the write again got `55000`.

**Cause.** A segment does not know which of its writes had other tables, or their names. A region knows only the newest table that shared a flushed write with each.

**Fix.** The surviving table is fenced. That is so even if the newest such table was dropped again, which could hide a lost one. The `55000` stays, since the rows that
survive would be doubled, and [the manual](../../docs/troubleshooting.md#two-nodes-are-lost-for-good) says to send the lost table's rows under a new name.

**Test.** `a_table_is_fenced_if_a_flush_leaves_it_with_part_of_a_write` (healing).
