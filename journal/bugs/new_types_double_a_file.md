# Newer types double a file (open for times with a precision)

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** The same rows as CSV and as Parquet are saved twice, if a `jsonb`, array, `uuid` or `timestamptz(0)` is not spelled as the server spells it.

**Cause.** `load` had its own list of types, and hashed all others as text.

**Fix.** It reads the first three as values. Older records keep their meaning, as [their shape](../known-files.md#tables-that-change) has those columns as text. A time's precision is still unknown to `load`, since `pg_attribute` does not give it.

**Test.** `documents_arrays_and_uuids_are_known_in_any_spelling`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** The command parses those values too.
