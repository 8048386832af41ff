# A reader got what `now()` did to an expired row, while its source was behind

**Found by.** The model that mended [late changes at other gates](known_kw1_backlog_counts_late_change.md), as a case that it left.

**How it showed.** A view with a retention and a `now()` filter was behind. One of its rows expired, and then slid out. Its reader lost the row, where an unbroken one keeps it.

**Cause.** The filter ran at the epoch's `now()`, and its changes were judged at the view's older time.

**Fix.** Each epoch's `now()` is input like any other. The filter's gate logs those *ticks*, and the filter runs at the last one that its time has reached.
It then looks for the next tick at which a bound passes one of its rows, and the time may jump to that.

**Not taken.** Running the filter at its task's time, without a log. That time is often the moment of an expiry and of no epoch. A row that slides out just as
it expires would count as in time, though an unbroken view finds it late.

**Cost.** A key for each epoch, filter and partition while such a view is behind. Catching up takes an epoch for each one in which a row slid, unless the view's
buckets are made after the filter. If a bound can go back, as one in months can, an epoch passes at most 24 ticks. None of it was measured.

**Tests.** `sliding.rs` in `views` compares eight shapes with an unbroken engine, and demands that idle epochs are passed quickly.
