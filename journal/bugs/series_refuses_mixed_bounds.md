# A series refused one bound with a zone and one without

**Found by.** An independent test of SQL, run by a model.

**How it showed.** `generate_series(timestamp, timestamptz, interval)` got `42883`.

**Cause.** One `timestamp` bound made it a series of that type, to which the other has no implicit cast.

**Fix.** The series has a zone if either bound has one.

**Test.** `query_keys.slt`.
