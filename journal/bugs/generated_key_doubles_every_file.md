# `load` doubles every file of a table that makes up its keys

**Found by.** An independent test of `load` and `export`, run by a model.

**How it shows.** With `id uuid PRIMARY KEY DEFAULT gen_random_uuid()`, a second run saves all rows again, and the report counts all but one as replaced.

**Cause.** Any keyed table was taken to replace the rows that it is sent again.

**Fix.** A file that leaves a column of the key to a default that is new each time is loaded as into a stream.

**Test.** `rows_whose_keys_the_table_makes_up_are_saved_once`. The original script fails on 0.3.0 and holds now; this test was run only with the fix.

**Cost.** If a table has a default that is no literal, the command first waits for one epoch.
