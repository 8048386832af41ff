# A write whose table was lost could pass for a repeat

**Found by** reading the code, by a model.

**How it showed.** `recover` lost a named write's only table, and the name's region never heard of that. If a statement of the write failed when it was sent again, it succeeded as a repeat without its rows.

**Cause.** The lookup named only the tables that were written so far, which may be none. The region then said that the name is saved, and not with which tables.

**Fix.** A lookup always gets the name's tables, so [the check for lost ones](name_outlives_lost_table.md) applies to it too.

**Test.** `a_name_is_free_though_no_row_shows_that_its_table_is_lost` (healing).
