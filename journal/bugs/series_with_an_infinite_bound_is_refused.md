# A series with an infinite bound was refused

**Found by.** A test of SQL, run by a model.

**How it showed.** `generate_series('infinity'::timestamp, '2024-01-01', '1 day')` got `0A000` with an internal message. PostgreSQL gives no rows.

**Cause.** The length of a series of constants is computed from its bounds' seconds, which an infinite time does not have.

**Fix.** Such a series is made step by step, as one over columns is. So it is empty, or gets `54000` at a million rows, also under a `LIMIT`.

**Cost.** None known.

**Test.** The end of `series.sql`, which PostgreSQL judges. It was seen to fail without the fix.
