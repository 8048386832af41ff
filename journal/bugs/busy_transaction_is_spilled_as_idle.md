# A busy transaction was moved to disk as idle, and then got 53200

**Found by** CI: `large_statements_go_to_disk_beside_each_other` failed in about one run of 15 on a busy machine.

**Cause.** A writer that is short of memory waits for others to become idle, and its own parked rows become idle meanwhile. Another writer could move them to disk after it had last checked them, and before its thread took them back. Taking back does not wait for memory.

**Fix.** The last check also renews their idle time, under their lock. A writer that adds rows takes its own back at once.

**Cost.** A transaction that adds small batches is parked anew after each.

**Test.** That test, which shows the race only now and then.
