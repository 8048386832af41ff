# Parameters skipped the checks that constants get

**Found by.** An independent test of answers against PostgreSQL, run by a model.

**How it showed.** A `timestamptz` parameter was shown as a `timestamp` one of the same number. `lag(x, $1)` with NULL
gave the row's own value, `WITH TIES` with NULL gave no row, and `nth_value(x, -1)` answered. Values of scalar
subqueries did the same.

**Cause.** The binder checked and marked constants. Parameters and the values of subqueries were pasted in later.

**Fix.** A count that is not a constant is checked by the plan itself, so it does not matter when its value comes.
After each pasting, one pass folds constants, hides wide texts and tells the two kinds of time apart.

**Cost.** None.

**Test.** `parameters_mean_what_constants_do`, and `query_rewrites.slt` for subqueries, which differs on the old
binary.
