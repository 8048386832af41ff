# A dropped `uuid` had a source reject every record

**Found by.** An independent test of suspected faults, run by a model.

**How it showed.** After `DROP COLUMN` of a `uuid NOT NULL`, a source put every sound record among its rejects, and said `running`.

**Cause.** The [filler that its type could not read](dropped_column_blocks_all_writes.md).

**Fix.** The same. Records that 0.3.0 rejected are still in the table of rejects, and must be sent again.

**Cost.** None known.

**Test.** `a_table_takes_rows_after_a_required_column_is_dropped_or_made_optional`, whose `COPY` fills rows by the code that sources use. The tester's script fails on 0.3.0 and holds now; this test was run only with the fix.
