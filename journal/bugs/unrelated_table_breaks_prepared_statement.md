# An unrelated table broke a prepared statement

**Found by.** An independent test of clients, run by a model.

**How it showed.** `coalesce($1, varchar_column)` got `cached plan must not change result type`. In `RETURNING`, that doubled the write.

**Cause.** An open parameter gives `varchar` there. Bound again, with the parameter known as `text`, it gives `text`.

**Fix.** The two are sent alike, and now count as the same result. The check also [comes before the commit](returning_write_is_saved_twice.md).

**Cost.** A prepared query now outlives a change from `varchar` to `text`, where PostgreSQL refuses it.

**Test.** `an_unrelated_definition_changes_no_statements_result`, over twelve types and six constructs.
The script showed the bug on 0.3.0. The test was written with the fix, and was not run without it.
