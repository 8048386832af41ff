# A date plus an untyped number added seconds

**Found by.** An independent test of clients, run by a model.

**How it showed.** `signed + $1` with an untyped 30 added 30 seconds, so a `DELETE` removed rows that should
have stayed. `signed + '30'` did the same.

**Cause.** Whatever had no type beside `+` and a time was taken for an interval.

**Fix.** A date plus an open parameter or a quoted bare number gives `42725`, as in PostgreSQL. `day + '1
day'` has only one meaning, and still works. A view that exists keeps the meaning that it had.

**Cost.** A program that sends an interval for `date + $1` without a type must write `$1::interval`.

**Test.** `query_binding.slt` and `an_open_parameter_has_the_type_of_its_first_use`; the old binary accepts
their statements. `a_stored_view_keeps_sql_that_a_new_one_may_not_have` covers views that exist.
