# Flight cut nanoseconds off, where COPY and load round them

**Found by.** An independent test of clients, run by a model.

**How it showed.** An ingested time 900 ns before 1970 became midnight.

**Cause.** Arrow's cast divides towards zero.

**Fix.** Times, durations and intervals are rounded first, by the function that rounds their text. So are parameters.

**Cost.** Such a value can differ by a microsecond from what an earlier release saved for it, which matters if it is a key.

**Test.** `an_ingest_rounds_nanoseconds_as_their_text_is_rounded`.
