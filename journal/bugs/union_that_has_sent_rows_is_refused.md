# A union that has sent rows cannot wait for memory

**Found by** `scripts/all-faults` on five nodes with `1GiB`, run by a model on a busy machine. 0.3.0 has it too.

**How it shows.** In three runs of five, one read of about 20,000 got `53200` within a second: a join needed 1 MB more while other statements held the queries' memory. No answer was wrong. The check counts that as a broken promise, so those runs fail.

**Cause.** A query that is crowded out is run again, unless it has sent rows. Those reads were unions of several queries, and [a union holds back only 64 KiB](sort_beside_large_queries_is_refused.md). That one branch had sent more is inferred: the record does not show it, but the script gets the same refusal that way.

**Open, and no fix was built.** Holding back more would only move the limit past this check's reads. The other ways in that page's table fail for the reasons that it gives.

**Test.** [An expected failure](../../scripts/bugs/open/union_that_has_sent_rows_is_refused.py).
