# Waiting read fails at replacement

**Found by.** An independent check of clients' records, run by a model.

**How it showed.** A read that waited for a large transaction got `40001` as soon as its view was replaced.

**Cause.** It waited for the old view, and then read the new one at that epoch.

**Fix.** That of [the prepared insert](prepared_insert_fails_after_default_now.md): it waits again, for the new plan.

**Cost.** Each replacement can start the minute's wait anew, up to eight times.

**Test.** `a_read_that_waits_for_a_large_statement_outlasts_its_views_replacement` in `tidemark/tests/limits/spools.rs`. It fails on 0.3.0.
