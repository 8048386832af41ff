# A lease on roles outlasted a suspended machine

**Found by.** Reading the code, by a model. It was not shown on a real machine.

**How it would show.** A node's machine is suspended, a `REVOKE` outwaits its lease, and the node honours the old right for up to 5 s after it wakes.

**Cause.** The lease went by the monotonic clock alone, which stands still in a suspension.

**Fix.** It also ends by the wall clock. A jump of that clock can only end it early, which costs one question to the meta group.

**What is left.** A machine on which every clock stands still cannot tell. Only a question for every statement would help, and each write would then need the meta group.

**Test.** `a_lease_ends_by_whichever_clock_has_gone_on` in `session/src/lease.rs`.
