# A transaction read fewer rows after its node was paused

**Found by** an independent test of histories under faults, run by a model.

**How it showed.** A `REPEATABLE READ` transaction counted a million rows in each of two streams. The rows of one
expired and the other was truncated. After a pause of its node, it counted 360,000 at the same epoch, with no error.

**Cause.** Expiry and truncation deleted segments once no reported hold needed them, and kept no record of that. So a right
answer rested on the hold, which ended after 5 s of silence, at a change of coordinator, or after ten minutes.

**Fix.** The horizon now names its epoch. A replica that deletes segments first raises the oldest epoch that it answers for to that
one, and gives `72000` for an older one. The number is saved with the checkpoint that lacks the segments, and travels with it.

**Rejected.** Longer holds pass the scripts that pause, and leave the bug. The epoch that is stored with a stream's remains
is the newest one, so it is no bound.

**Cost.** The number is one for a region. A read whose hold has lapsed may be refused though its own table lost nothing.

**Test.** `an_epoch_whose_rows_were_deleted_is_refused_and_never_read_short` in `storage`. Without the fix it reads 2 rows of 4.
