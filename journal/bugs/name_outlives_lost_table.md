# A write's name outlived the table that `recover` had lost

**Found by** a model that followed a tester's report of `55000` after a late `recover`.

**How it showed.** A named write's only table was lost with the meta group. The table was created again, and the write was sent again. It got `55000`.

**Cause.** A name ends when its region hears that all its tables are dropped. `recover` tells the regions only of the lost tables that rows show.
None do if the writes had no rows, or were guarded and have been flushed.

**Fix.** A gateway that finds a name whose tables are all gone tells the region so, and sends the write again.

**Cost.** One more entry for the first such write. A name that still has rows in some table is refused as before, since those would be doubled.

**Test.** `a_name_is_free_though_no_row_shows_that_its_table_is_lost` (healing), seen to fail without the fix.
