# A gateway that died in a `TRUNCATE` of several tables held their writers for 30 s

**Found by.** A reading of [the fix that added the lock](truncate_tears_a_transaction.md), by a model.

**How it showed.** The node was lost after it had locked the tables, and before it had prepared its commit.

**Cause.** [Waiters abort only a transaction that is ready](known_kc6_dead_gateway_blocks_writers.md). This one lasted until its deadline.

**Fix.** A gateway renews its transaction: every 1.5 s between the lock and the preparation, and otherwise every 10 s. Waiters abort a lock that
has not been renewed for five seconds and some epochs. A renewal also restarts the deadline, so a migration's `UPDATE` may take as long over its
rescan as one that is sent alone.

**Not taken.** Five seconds without renewals. A live gateway may need longer, as it scans the tables under the lock.

**Cost.** Each renewal is a version of the catalog. The step and its count are new in format 3.

**Test.** `a_lock_is_given_up_after_five_seconds_without_a_renewal`.
