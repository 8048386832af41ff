# Temp table ignores its place in the path

**Found by.** An independent test of writes and definitions, run by a model.

**How it showed.** With `search_path = public, pg_temp`, rows for the real table went to a temporary one, and were lost with it.

**Cause.** The setting threw `pg_temp` away, and every search began with it.

**Fix.** The path keeps it. It comes first only if it is not listed, and a table that is created with it first is temporary.

**Cost.** A program that lists `pg_temp` now gets PostgreSQL's meaning.

**Test.** `temporary_tables_have_their_place_in_the_path` in `gateway/tests/clients/names.rs`. It was written with the fix, so only the script was seen to fail.
