# A prepared upsert failed after its table gained a column

**Found by.** The test of a woken node, which still expected the refusal that partial updates used to get. No release had it.

**How it showed.** `XX000`, once for each prepared statement.

**Cause.** An `ON CONFLICT` that sets every column reads nothing, so it takes no epoch. Bound again for the wider table, it had to read the column that it keeps.

**Fix.** It takes an epoch then.

**Test.** `a_prepared_upsert_keeps_a_column_that_its_table_has_gained`. The woken node's test now expects success, and checks both columns.
