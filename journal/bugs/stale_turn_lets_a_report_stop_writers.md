# A report stopped another table's writers

**Found by.** An independent test of the core, run by a model.

**How it showed.** A connection lost twice and gave up. Its read-only report, 35 s later, held up that table's writers until it ended.

**Cause.** Any transaction that holds an epoch takes its connection's turns first, and [an earlier fix](transaction_with_a_query_starves.md) had it keep them.

**Fix.** A read-only transaction takes none. One that comes over 10 s after the conflict keeps them only once it writes.

**Cost.** A report that is not declared read-only, and follows within 10 s, still holds up the writers, for at most 30 s.

**Test.** `a_report_holds_no_turn_of_a_write_that_was_given_up`. It fails without the fix.
