# Expired rows were served after an outage

**Found by.** An independent test of the manual's caveats, run by a model.

**How it showed.** After 75 s without any node, a stream and a view counted a row that was 56 s past their retention.

**Cause.** An outage counts as a leap of the clocks, which delayed hiding rows as well as deleting them.

**Fix.** A view hides its rows by `now()`.

**Still open.** A table shows them, since [no server can hide them safely](../hidden-rows.md#why-a-table-shows-them-after-a-leap). Believing an outage that a machine can prove [loses late rows](../hidden-rows.md#why-an-outage-that-is-proved-is-still-a-leap). [The script](../../scripts/bugs/open/expired_rows_are_served_after_outage.py) is expected to fail.

**Cost.** While most clocks are ahead, a view hides rows that it later shows again. Subscribers and sinks get both changes.

**Test.** `clocks_that_were_a_month_ahead_lose_no_row_of_a_table_or_view`. It was written with the fix, and only the script was seen to fail without it.
