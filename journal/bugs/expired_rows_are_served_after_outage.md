# Expired rows were served after an outage

**Found by** an independent test of the manual's caveats, run by a model.

**How it showed.** After 75 s without any node, a stream and a view counted a row that was 56 s past their retention.

**Cause.** An outage counts as a leap of the clocks, which delayed hiding rows as well as deleting them.

**Still open.** Hiding rows by `now()` [was built, and taken back](../hidden-rows.md#what-failed), since it lost data.

**Test.** [Its script](../../scripts/bugs/open/expired_rows_are_served_after_outage.py), which is expected to fail.
