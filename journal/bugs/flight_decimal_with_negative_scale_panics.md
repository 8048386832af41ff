# A Flight parameter that is a decimal with a negative scale panicked

**Found by** an independent test of the clients, run by a model.

**How it showed.** With 12000 sent as Arrow's `decimal128(3, -2)`, `$1::float8` gave `XX000`, `$1 > 100` a false `22003`, and an `INSERT` ended its call without a SQLSTATE.

**Cause.** Arrow's scale was taken for a column's, which is never negative, and never above the precision.

**Fix.** Such a decimal is cast on arrival to one that a column can have, as other Arrow types are.

**Cost.** A value of over 38 digits gets `22003`, even if it is meant for a column of doubles.

**Test.** `test_a_decimal_can_have_a_negative_scale` (test_adbc.py).
