# After a keyed `TRUNCATE` in the lost epochs, `recover` keeps part of a lost write

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A keyed table was truncated while the meta group's survivor was down. After `recover` it still had the row of a lost transaction, whose other table did not. It was named.

**Cause.** Without the epochs' records, sifting gave the table up, as it could not order the truncation among the other writes.

**Fix.** It does so only if another region has a surviving write to that table in the same stretch of lost records. Otherwise one log has the order.

**What is left.** That case. The epochs that writes follow give the order only if they did not overlap, which nothing records, and a wrong guess would delete confirmed rows. So it was not built.

**Cost.** None.

**Tests.** `a_lost_write_goes_whole_though_its_table_was_truncated_in_the_lost_epochs` (healing), seen to fail without the fix.
[A script](../../scripts/bugs/open/recover_after_keyed_truncate_keeps_part.py) shows what is left, as an expected failure.
