# One wrong clock at `init` set `now()` ahead for good

**Found by** an independent test of disks and clocks, run by a model.

**How it showed.** A cluster was founded while one of three clocks was 30 days ahead. Rows with the true time were saved, and never seen.

**Cause.** The first epoch had the time of whichever node led the meta group, and later epochs never go back.

**Fix.** That node asks all the founders for their clocks, and takes [a time that most have reached](one_wrong_clock_expires_all_rows.md).

**Rejected.** Founding at time zero, because a query before the first epoch would see 1970.

**Cost.** One call to each founder.

**Test.** The simulator's `one_wrong_clock_never_moves_time`. It fails if the founder takes its own clock.
