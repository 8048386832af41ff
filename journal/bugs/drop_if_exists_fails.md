# `DROP ... IF EXISTS` fails beside another

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** Several connections dropped one view during a long epoch. Some got `42P01`, "relation 3 was dropped", in place of a notice.
It was seen once for a table. The last release has it too.

**Cause.** `carry_out` in the gateway's `define.rs` looks again after a flush, which an epoch that began before the first `DROP` can
satisfy. It would have to wait for the definitions.

**Fix.** It waits for an epoch that has every definition so far.

**Cost.** The loser waits for one more epoch.

**Test.** `drop_if_exists_succeeds_beside_another`.
