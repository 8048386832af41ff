# On full disks, dropping a keyed table freed no room

**Found by.** An independent test of the core, run by a model.

**How it showed.** Writes still got `53100` minutes after the `DROP`.

**Cause.** [The drop stayed pending](dropped_keyed_table_stays_on_disk.md), and on full disks no write could give the partition a next version.

**Fix.** The same empty version. It is small enough for the log's reserve.

**Cost.** As there.

**Test.** As there. Full disks were tried only by the script that first showed it.
