# After an outage, `recover` leaves later writes unsorted and names no table

**Found by** an independent test of [the fix of `recover`'s order](recover_reorders_keyed_writes.md), run by a model.

**How it shows.** The meta group's survivor was down for a while. Then all nodes stop, and two never return. `recover` exits with 0, and:

- [an earlier write of a key wins](../../scripts/bugs/open/recover_after_restart_reorders_keyed_writes.py), for 7 of 20 keys;
- [part of a transaction stays](../../scripts/bugs/open/recover_keeps_part_of_write_to_lost_table.py), with its name, if its table or column was lost;
- [all later updates are gone](../../scripts/bugs/open/recover_drops_updates_in_silence.py), and are not counted.

**Cause.** Only running nodes remember the last epochs. Once they have restarted, the newest known epoch is the survivor's, and `node/src/recovery/later.rs` looks at no write
past its ends. `storage/src/tail/rewind.rs` then keeps the plain ones for the first new epoch, which applies them by region, and takes back the guarded ones.

**Failed attempt.** A step asked each halted region for its writes past that epoch, only to count them and name their tables. It reported a table
"whose definition is gone" in `uneven_survivors_keep_no_half_of_a_move`, probably since it took the guest ids of moved rows for unknown tables. It was not kept.
To take back a plain write with its name, a region would have to remember that name, as it does only for guarded ones.

**Not tried yet.** The sifting should reach to each halted region's end. There it can order keyed writes by the epoch that each has logged, take back whole those that
name an unknown table or column, and count and name what it takes back.
