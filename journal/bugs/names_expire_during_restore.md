# Names expired during a restore

**Found by.** An independent test of backups, run by a model.

**How it showed.** A restore took longer than its names had left. The producer then sent its writes again, and all were saved twice.

**Cause.** The restore's own writes moved the regions' clocks on, while no client could write.

**Fix.** Until a restore has finished, everything is logged at time zero. The first write afterwards moves a region's clock by at most a minute,
which restored names get on top.

**Not chosen.** Loading names last: the views' fill follows, and a restore can be left and taken up again days later.

**Cost.** None in time. Restored names last three minutes longer.

**Test.** `a_saved_name_follows_a_raised_retention_and_loses_no_time_in_a_restore` in `tidemark/tests/keeping/backups.rs`.
