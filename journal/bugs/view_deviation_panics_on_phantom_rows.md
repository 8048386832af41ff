# A view with `stddev(DISTINCT ...)` flooded the log with panics

**Found by** an independent test of views through the clients, run by a model.

**How it showed.** One `UPDATE` of 10,000 groups wrote 7 MB of contained panics to the log. The view stayed right.

**Cause.** The count, the sum and the sum of squares are three joined aggregates. The join's changes have pairs that cancel, of one new total and another's old one.
For those the variance can be negative, and its root panicked.

**Fix.** A negative spread gives zero, as in PostgreSQL. No set of values has one, so no result changes, and stored views need no new kernel.

**Cost.** None.

**Test.** `totals_that_no_values_have_give_no_spread` (the SQL crate).
