# A repeat gets its data's error if its node cannot ask about the name

**Found by** an independent test of [the fix to repeats of `COPY`](repeat_fails_after_add_column.md), run by a model.

**How it shows.** A saved `COPY` whose table has gained a column is sent again to a node that is cut off. It gets `22P04`, and not an error that has it sent again. Nothing is lost or doubled.

**Cause.** A lookup of the name that fails counts as "the name is free".

**Fix.** The lookup's error is reported. It was feared that a lookup always fails for a table that the transaction has yet to create. It does not.

**Test.** `a_repeats_rows_are_not_blamed_while_its_name_cannot_be_looked_up` (crashes).
