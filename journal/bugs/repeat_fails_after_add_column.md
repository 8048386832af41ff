# A named write's repeat fails once a table has gained a column

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** A named `COPY` without a list of columns was saved, its table gained a column, and each resend got `22P04`. A named text that
copies a table with `SELECT *`, and then widens that table, gets `42601` on each resend. Both codes say that the write was not saved.

**Cause.** `ingest` in the gateway's `write.rs` returned an error of decoding without asking `unless_repeat`. Errors of binding never reach that either.

**Fix.** A `COPY` whose data is refused first asks whether its name is saved. If so it drops the rest of its data, and succeeds as a repeat.

**Still open.** [A statement that can no longer be bound fails its repeat](../../scripts/bugs/open/repeat_fails_after_add_column.py). Two ways were
weighed, and neither was built. Excusing class 42 in `unless_repeat` does nothing, as the statement fails while it is prepared. Excusing it there
needs a prepared statement without a plan, which has no types for its parameters and no tables for the question about its name. Its client may
also keep it, and run it later under a name that is not saved.

**Cost.** One more question to a region before a named `COPY` is refused. Such a repeat counts only the rows that were decoded before the error's piece.

**Test.** `a_named_copy_is_a_repeat_even_if_its_table_has_gained_a_column` in the gateway's `clients` suite.
