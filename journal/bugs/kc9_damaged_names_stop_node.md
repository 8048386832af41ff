# A damaged file of write names stopped its node

**Found by** a review of the journal, and shown by an independent test of disks, run by a model.

**How it showed.** A write was sent again while a file of names was damaged, and the node aborted.

**Cause.** The look-up is part of applying an entry, which had no way to fail. A guess would have parted the replica from the others.

**Fix.** A region reads the name's page before it changes anything, and may fail. That replica then takes no more entries
[until it is mended](../damage.md), and the node goes on. A write that it was leading for is in doubt, and is sent again.

**Test.** `a_write_whose_name_cannot_be_looked_up_is_not_applied_and_changes_nothing` in `storage`, and `a_machine_that_cannot_apply_an_entry_is_mended` in `replication`.
