# Newer types doubled a file

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** The same rows as CSV and as Parquet are saved twice, if a `jsonb`, array, `uuid` or `timestamptz(0)` is not spelled as the server spells it.

**Cause.** `load` had its own list of types, and hashed all others as text.

**Fix.** It reads them as values, and rounds times by the precision that `pg_attribute` now gives. Older records keep their meaning, as [their shape](../known-files.md#tables-that-change) has those columns as text or unrounded.

**Test.** `documents_arrays_and_uuids_are_known_in_any_spelling` and `times_are_known_as_their_columns_round_them`. The original script fails on 0.3.0 and holds now; these tests were run only with the fix.

**Cost.** The command parses those values too.
