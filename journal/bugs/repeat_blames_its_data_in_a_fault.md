# A repeat gets its data's error if its node cannot ask about the name (open)

**Found by** an independent test of [the fix to repeats of `COPY`](repeat_fails_after_add_column.md), run by a model.

**How it shows.** A saved `COPY` whose table has gained a column is sent again to a node that is cut off. It gets `22P04`, and not an error that has it sent again. Nothing is lost or doubled.

**Cause.** A lookup of the name that fails counts as "the name is free".

**Fix.** None was built. Passing on the lookup's error looks simple. But from reading, the lookup also fails for a table that the transaction has yet to create,
so bad rows for such a table could get an error to retry, every time.

**Test.** [The script](../../scripts/bugs/open/repeat_blames_its_data_in_a_fault.py) is an expected failure.
