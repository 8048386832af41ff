# After an outage, `recover` left later writes unsorted and named no table

**Found by** an independent test of [the fix of `recover`'s order](recover_reorders_keyed_writes.md), run by a model.

**How it showed.** The meta group's survivor was down for a while. Then all nodes stopped, and two never returned. `recover` exited with 0, and:

- an earlier write of a key won, for 7 of 20 keys;
- part of a transaction stayed, with its name, if its table or column was lost;
- all later updates were gone, and were not counted.

**Cause.** Only running nodes remember the last epochs. Once they had restarted, the newest known epoch was the survivor's, and no write
past its ends was looked at. The regions kept the plain ones for the first new epoch, which applied them by region, and took back the guarded ones.

**Failed attempt.** A step asked each halted region for those writes, only to count them and name their tables. It reported a table
"whose definition is gone" in `uneven_survivors_keep_no_half_of_a_move`, probably since it took the guest ids of moved rows for unknown tables.

**Fix.** Sifting reaches to each halted region's end, and [takes what lies beyond the records as one more epoch](../recovery.md). A region
keeps the names of its unflushed writes, so that one with a lost table or column can go whole. The command also counts lost tables, and names those that lost columns.

**A trap.** Those names were first charged to the tails' budget without counting towards a flush. `a_cut_has_the_spilled_names_of_its_own_writes_only` then overran that budget.

**Cost.**

- An unflushed named write takes 128 bytes more, and its name's length.
- Views are now also rebuilt if only a region shows that epochs were lost.
- The limits of sifting apply to these writes too. Past 48 MiB of keyed rows the table is named, and a partition that lagged goes without them. They used to be applied again, in any order.

**Tests.** `after_an_outage_the_writes_beyond_every_known_epoch_stay_in_order_or_go_whole` (healing), seen to fail without the fix, and
`an_erased_write_goes_with_its_name_though_a_replica_has_flushed_it` (storage).
