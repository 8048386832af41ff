# `recover` lost a keyed write if a lost one repeated an earlier value

**Found by.** An independent test of the latest fixes, run by a model, with a random load.

**How it showed.** A client deleted a key, inserted it and deleted it again, or set it to off, on and off. The third write was lost with its
region. After `recover` the key was as the first had left it, though the rest of the second's transaction stayed. No table was named.

**Cause.** Where the epochs' records are lost, a key's stored states are matched with writes by hash, so the lost write's state was credited
to the first. That overrode the order of the epochs that the writes follow, and even that of one region's log. It was so for the newest
epoch's state, and the sifting of writes beyond every known epoch brought it to recoveries after an outage.

**Fix.** An order that is known comes first. A match by hash counts only if no other write may have come after the matched one
(`may_be_overwritten`). Otherwise the epochs that the writes follow decide, and the table is named.

**Not taken.** Crediting each write with only the earliest state that fits. A write leaves none if another replaces it within its epoch, and
a key's history can lack a deletion, so the earliest can be the lost write's too.

**Cost.** More tables are named. Of two writes of a busy key that overlapped in time, the one that was sent later can win though the
partition shows the other; the table is then named.

**The same mistake elsewhere.** An update that had read the lost write's row was taken to rest on the first write, and stayed. It is now
taken back if the key's history has the first write's value and then another before the row that was read (`is_replaced_by`). That can also
take back a sound update, which is counted and named, if the value came back through a surviving write that overlapped both others.

**Left.** From reading: such an update still stays if the first write left no state of its own, or if the history lacks a deletion between the two.

**Tests.** `a_lost_write_that_repeats_a_value_does_not_bring_back_the_earlier_write` and
`an_update_falls_with_a_lost_write_that_repeated_a_value` in `recovery/sifting.rs`.

**Since then** the matching by hash is gone, with these tests. Such an update stays, and its table is [fenced](../recovery.md).
