# A series with an infinite bound was refused

**Found by.** A test of SQL, run by a model.

**How it showed.** `generate_series('infinity'::timestamp, '2024-01-01', '1 day')` got `0A000` with an internal message. PostgreSQL gives no rows.

**Cause.** The length of a series of constants is computed from its bounds' seconds, which an infinite time does not have.

**Fix.** Such a series is made step by step, as one over columns is. So it is empty, or gets `54000` at a million rows, also under a `LIMIT`.

The same message hid any error in a length or a `LIMIT` that had a parameter, such as a division by zero. When a plan is refused, its limits are now evaluated for their own error. So an infinite bound that comes as a parameter is still refused, but in plain words, and a step of zero there gets `22012`, where PostgreSQL has `22023`.

**Cost.** None known.

**Test.** The end of `series.sql`, which PostgreSQL judges. It was seen to fail without the fix. `a_limit_that_fails_on_its_parameter_gives_that_error` was written with its fix, after its first statement had been seen to fail.
