# RANGE in days ignored the time zone

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** In Berlin, `RANGE '1 day' PRECEDING` had 24 hours on the day that has 25. A month in Shanghai was a
day off. Views too.

**Cause.** DataFusion adds the offset, in UTC.

**Fix.** The binder marks an offset that DataFusion would add wrongly, with its zone. Queries and views both turn a
marked call into one function of the whole partition (`sql/src/functions/ranges.rs`). It moves the frame's ends as
PostgreSQL does: never back, though a day before a later time may be earlier. A stored graph has no marks, and
computes as it did.

**Not taken.** Refusing it: a rolling day is ordinary. Ordering by local time: an hour repeats. Computing it in
blocks: that needs bounds that never fall.

**Cost.** A view computes such a window's whole partition at each change, as it did for months. A query keeps a task's
rows in memory for it.

**Test.** `query_ranges.slt`, whose answers come from PostgreSQL 15. The old binary gives other answers to these
statements.
