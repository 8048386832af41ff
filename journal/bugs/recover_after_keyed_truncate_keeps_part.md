# After a keyed `TRUNCATE` in the lost epochs, `recover` keeps part of a lost write

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A keyed table was truncated while the meta group's survivor was down. After `recover` it still had the row of a lost transaction, whose other table did not. It was named.

**Cause.** Without the epochs' records, sifting gave the table up, as it could not order the truncation among the other writes.

**First fix.** It did so only if another region had a surviving write to that table in the same stretch of lost records. That left this case.

**Fix.** A truncation is ordered like any write, by the epoch that it follows, and the table is [fenced](../recovery.md). Only a write that overlapped it in time can
change places with it, and either order was possible for that one.

**Test.** `a_lost_write_goes_whole_though_its_table_was_truncated_in_the_lost_epochs` (healing) writes through three surviving regions.
