# A block got `42P01` for a table that was dropped and created again

**Found by.** An independent test of transactions, run by a model.

**How it showed.** `TRUNCATE`, `ADD COLUMN` or `CREATE` in a block failed with "relation N was dropped", though the name was never free.

**Cause.** A statement looked the name up, and used the id in a later catalog. So did the commit of a truncation.

**Fix.** A definition whose table has gone looks the name up again. A truncation and a commit give `40001`.

**Cost.** None.

**Test.** `a_block_never_misses_a_table_that_is_dropped_and_created_in_one_step`.
