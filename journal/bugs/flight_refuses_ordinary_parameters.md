# Flight refused ordinary parameters

**Found by** an independent test of Flight SQL, run by a model.

**How it showed.** `round(x, $1)`, `= ANY($1)` and a string for a `jsonb` all failed.

**Cause.** ADBC sends each integer as a `bigint`, and that was taken as a declaration. A list's type was taken for its elements'.

**Fix.** If the statement does not bind so, strings and integers get the types of their places where they fit.

**Other ways.** Doing that always would make `$1 * 1000000` overflow, which worked.

**Cost.** Such a statement is bound once more for each call.

**Test.** `test_a_parameter_fits_where_a_literal_would` (`scripts/clients/test_adbc.py`). It was seen to fail without the fix.
