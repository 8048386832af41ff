# A NULL over Flight SQL took the type of an earlier value

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** One ADBC cursor ran `SET total = coalesce($1, total)` with 2.5 and then with None. The second run passed a numeric
through double precision, and saved it with digits lost.

**Cause.** A statement is prepared again for its values' types, and that replaced the first preparation. A NULL has no type, so it
matched whatever the last values had left.

**Fix.** The types of the first preparation are kept. Values are compared with those, and the statement is prepared again whenever the
outcome differs from the last. So an execution is planned as it would be on a new cursor.

**Cost.** Values and NULLs in turn prepare the statement each time.

**Test.** `test_a_null_does_not_take_the_type_of_an_earlier_parameter` in `scripts/clients/test_adbc.py`.
