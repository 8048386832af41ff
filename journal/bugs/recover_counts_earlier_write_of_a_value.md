# `recover` kept an update of a lost write if the value had been saved twice before

**Found by** an independent test of [the fix for a repeated value](recover_keeps_update_of_repeated_value.md), run by a model.

**How it showed.** A key was set to 0 three times, and raised by one. The third write was lost, and the update stayed with its name. Sending both again then left 0.

**Cause.** The key's states were counted from the second write on, but were set against both surviving writes, though the first had left an earlier state.

**Fix.** Each earlier state of that value uses up one write that may have left it. A write leaves one state at most, so the count still suffices if none is lost.

**Cost.** A sound update is taken back, and counted, if an earlier lost write of the same value overlapped a surviving one.

**Test.** `a_write_that_explains_an_earlier_state_explains_no_later_one` (sifting). Only the finder's script was run without the fix.

**Since then** the matching by hash is gone, with these tests. Such an update stays, and its table is [fenced](../recovery.md).
