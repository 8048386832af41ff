# Expired rows were served after an outage

**Found by** an independent test of the manual's caveats, run by a model.

**How it showed.** After 75 s without any node, a stream and a view counted a row that was 56 s past their retention.

**Cause.** An outage counts as a leap of the clocks, which delayed hiding rows as well as deleting them.

**Fix.** [Ordinary reads go by `now()`](../hidden-rows.md).

**Cost.** While most clocks are ahead, reads hide rows that will show again. It takes effect when the upgrade finishes.

**Test.** `clocks_that_were_a_month_ahead_lose_no_row_of_a_table_or_view` (`tidemark/tests/crashes/clocks.rs`), which demanded the opposite before.
