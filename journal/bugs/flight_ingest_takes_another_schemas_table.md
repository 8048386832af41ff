# Flight ingest takes another schemas table

**Found by.** An independent test of the release, run by a model.

**How it showed.** Under `search_path = staging, public`, a replacing ingest dropped `public.live`, and created `staging.live`. One that created a lasting table gave its rows to a temporary namesake.

**Cause.** Its `DROP`, its `CREATE` and its rows each resolved the bare name.

**Fix.** An ingest that may create its table chooses the schema once. One that may append still takes a lasting table from anywhere in the path.

**Cost.** One more question to the meta group for an ingest that creates its table.

**Test.** `an_ingest_fills_the_table_that_it_creates_and_drops_no_other` in `gateway/tests/clients/names.rs`. It was written with the fix, so only the script was seen to fail.
