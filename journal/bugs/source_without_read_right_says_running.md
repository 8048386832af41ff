# A source that could not read said `running`

**Found by** an independent test of sources and sinks, run by a model.

**How it showed.** Its lag grew, with no error.

**Cause.** The library only logs a partition's errors.

**Fix.** `CREATE SOURCE` checks the rights to read and to leave a mark. A reader tries a fetch when it starts, and whenever a partition has stood before its end for 10 s.

**Cost.** A request for the ends every 10 s from each reader, and one more empty group for each `CREATE SOURCE`.

**Test.** `a_source_that_may_not_read_is_refused_or_fails` (`tests/kafka/rights.rs`).
