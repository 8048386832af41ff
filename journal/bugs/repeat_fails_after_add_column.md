# A named write's repeat fails once a table has gained a column

**Found by.** An independent test of the core under faults, run by a model.

**How it showed.** A named `COPY` without a list of columns was saved, its table gained a column, and each resend got `22P04`. A named text that
copies a table with `SELECT *`, and then widens that table, gets `42601` on each resend. Both codes say that the write was not saved.

**Cause.** `ingest` in the gateway's `write.rs` returned an error of decoding without asking `unless_repeat`. Errors of binding never reach that either.

**Fix.** A `COPY` whose data is refused first asks whether its name is saved. If so it drops the rest of its data, and succeeds as a repeat.

**Second fix.** A statement that can no longer be bound is prepared without a plan if its name is saved. It keeps its error, which a repeat excuses and any other run gets.
A Flight ingest's batches are excused as a `COPY`'s data is.

**Cost.** One more question to a region before a named `COPY` is refused. Such a repeat counts only the rows that were decoded before the error's piece.

**Test.** `a_named_copy_is_a_repeat_even_if_its_table_has_gained_a_column` and `a_statement_that_no_longer_fits_can_be_prepared_and_run_only_as_a_repeat` in the gateway's `clients` suite, and `archive:1` in `write_names.slt`.
