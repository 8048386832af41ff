# A block could not fill the column that it had added

**Found by** running dbt on an incremental model that gained a column.

**How it showed.** `BEGIN; ALTER TABLE t ADD n int; UPDATE t SET n = 1` gave `0A000`, though the same worked without `BEGIN`, or with a `DEFAULT`.

**Cause.** Adding one plain column is a definition of its own, older than the other alterations. It was left among those that close their table to the block.

**Fix.** It is not. If another connection adds a column first, the block gets `40001`.

**Test.** `a_block_fills_its_new_column_and_never_anothers` (`gateway/tests/clients/overtaken.rs`) puts that rival before each step. The dbt project gains a column too.
