# A slow clock lost a block's old rows

**Found by.** An independent test of the fixes to clocks and damage, run by a model.

**How it showed.** Through a node whose clock was 30 days behind, a block created a stream and a rollup of it joined with
an older table, and loaded rows that were a week old. Other nodes refused that block. This one committed it with no
warning, and the rows were nowhere.

**Cause.** The gateway decided by its own clock which rows had expired.

**Fix.** [The view gets every row of its block](rows_that_expire_in_a_block_are_lost.md), so nothing is left to refuse.
The warning about expired rows goes by the newest epoch's time.

**Cost.** That time is up to an epoch old, so a row that has only just expired draws no warning.

**Test.** Those of the fix above. None in CI sets a clock wrong for the warning.
