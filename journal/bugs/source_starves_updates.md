# A source starved updates

**Found by.** An independent test of Kafka, run by a model.

**How it showed.** An `UPDATE` of a source's keyed table got `40001` after 30 s.

**Cause.** Only connections waited for turns.

**Fix.** A source's write waits too. A connection still waits before it hands its write over, so that a timeout there leaves no doubt.

**Cost.** One call for each batch of keyed rows.

**Test.** `a_source_waits_for_a_transaction_that_keeps_losing_to_it`.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
