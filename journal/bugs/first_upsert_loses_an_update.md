# An upsert before a transaction's first read lost another's update

**Found by.** Reading the code, and then a run, by a model.

**How it showed.** In `REPEATABLE READ`, an `INSERT` or `COPY` overwrote a row that another connection had updated after it, and committed.

**Cause.** Only a read took the transaction's epoch, so those rows had no guard.

**Fix.** [A keyed write takes it too.](../one-epoch.md)

**Cost.** Such a transaction asks for an epoch, and can get `40001`.

**Test.** `a_keyed_write_before_the_first_read_overwrites_no_later_change` (gateway).
