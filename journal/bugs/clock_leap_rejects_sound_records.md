# A leap of the clocks rejected fresh records

**Found by** an independent test of Kafka, run by a model.

**How it showed.** Two clocks of three were two hours ahead for 11 s. A source into a keyed table with an hour's retention kept 131 of 300 records.

**Cause.** Writers refused keys that had expired by `now()`, though the table forgets them by the trusted time.

**Fix.** They go by the trusted time. Clients' writes pass the same check.

**Cost.** None.

**Test.** `a_leap_refuses_no_fresh_key` (`tidemark/tests/crashes/clocks.rs`). It failed without the fix.
