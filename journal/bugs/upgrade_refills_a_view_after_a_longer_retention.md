# The upgrade backfilled a view whose stream had been given a longer retention

**Found by** an independent test of [the fix for shared filters](upgraded_view_with_a_shared_filter_loses_history.md), run by a model. That fix caused it, and no release had it.

**How it showed.** A view kept 30 days of a stream that kept 5, and later 100. The upgrade backfilled it, and it fell from 84 rows to 15, as did its reader's sum.

**Cause.** The fix took a stream's expired rows for harmless if its retention was no shorter than the view's. It compared only today's retentions.

**Fix.** That rule is taken back. Such a view is backfilled only if it has no history, by the test that all statements use.

**Other ways.** Comparing the former retentions too would mend this case. But a stream's hold can lapse while the view's clock stands, which may lose rows in the same way.

**Cost.** A view with history keeps its shared filter, which is a known issue.

**Test.** A case of `a_view_with_a_retention_that_shares_a_condition_on_now_is_renewed_if_that_loses_nothing` (`views/tests/views/rewritten.rs`). The test had demanded the backfill there, and now forbids it.
