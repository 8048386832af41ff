# A new view got the held rows of a replacement that it was backfilled with

**Found by** a review of [the fix for new views](new_reader_counts_held_rows.md), run by a model.

**How it showed.** From reading, and then in a test of the meta group: a new view and the replacement of a held view waited at the same moment. The new view was given the stream's held rows, which its query does not count.

**Cause.** The replacement needs those rows for its readers, and a cohort gives all its views the same rows. The test for views that must not share a backfill lacked this case.

**Fix.** The new view waits for the next backfill (`catalog/src/holding.rs`).

**Cost.** That wait. It takes effect when the upgrade finishes.

**Test.** `a_new_view_gets_no_held_rows_though_a_replacement_that_waits_with_it_does` (`meta/src/tests/history.rs`), which fails without the fix.
